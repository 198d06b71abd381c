# Tests were eased while the product stayed the same

**Found by:** independent reviewers and testers (models), in the history of the tests.

**Symptom:** Each test below had been made to pass by a weaker expectation or another workload.

**Fix:** Each was run in its earlier form.

| Earlier form | Result | Now |
|---|---|---|
| `FindsOwnEntryThatIsSampledOnlyOnItsExitLink` names exactly one link | Passes, on 20 of 20 traffic seeds | Restored |
| `CopiesAmongManyLegitimatePacketsAreLimited` with 250 pps; `MisbehavingMemberTest` without a fixed TTL | The same | Restored |
| The enforcer tests wait 5 s for a result; a full disk loses no audit record | Pass | Restored |
| 97% of the SYN-ACK capture is covered | 95.7% | An expected failure in `SignaturesCoverFloodAndSpareOrdinaryTraffic` |
| 95% of the clients behind two rules connect | 51%. The second rule cannot tell a retransmission from a first SYN | `KnownIssueNewClientsBehindTwoRulesTimeOut` |
| `ReentryAtSameMemberIsOrderedByTtl` without a fixed TTL | Wrong label on 3 of 20 seeds | `KnownIssueMixedTtlsSwapEntryAndReentry` shows it reliably |
| A flood that moves to an unprobed edge before a reentry is limited there | Only the reentry is limited | `KnownIssueUnprobedEntryBehindReentryIsNotLimited` |
| A sole protector gets samples despite `share_samples = false` | Wrong: docs/security.md forbids it | `SoleProtectorSamplesHiddenLinkItself` with the default policy, and `SoleProtectorGetsNoSamplesFromMemberThatSharesNone` |
| `LinkSamplesOfLegitimateTrafficPlaceNoLimit` with all delivered packets | Wrong: they include the flood, whose true entry was limited | The filtered form, and the earlier workload in `LinkSamplesOfDeliveredTrafficLimitNoInnocentLink` |
| `ReentryIsReleasedWhenFirstEntryAnswers` without legitimate traffic | Wrong: what the first rule passes still reenters, and a reentry is limited like any entry | Unchanged |

No fix was tried for the four expected failures.

**Missing tests:** `RuleThatEndsJustBeforeItsLeaseIsNotInstalledAgain`, `BacklogOfEndedFloodDoesNotRestartHoldTime`,
`HiddenAnswerTest` and `WipedVictimProbeDoesNotReplaceProfile` fail with their fixes disabled. `nftables_tables_fuzz` gives
`read_nftables_tables` the names and user data that another application can choose.
