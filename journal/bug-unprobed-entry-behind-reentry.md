# An unprobed entry behind a reentry was not named

Found by a review of the release's known bugs (a model). A flood entered a member on an unprobed link, left the alliance,
returned at another member and crossed the first again. Only the reentry was listed, as the ingress. Release 0.3.0 had
named the exit from mean TTLs, which also named transit links; see [attribution-failures.md](attribution-failures.md).

**Cause.** Such a packet has the same matches as one that entered on the probed link, left, and returned unprobed.

**Fix.** A limit on the probed link separates the two. Its dropped packets have already crossed the exit in the first case,
and never reach it in the second. The link is now sampled before its limit if its packets also cross an exit of a member
with unprobed edge links. Those samples name the exit by the usual evidence test, and the link is then listed as a reentry.

**Cost.** One more round per interval for such floods. The exit is named only once the reentry is limited.

**Open.** In these cases the flood is limited at the reentry, and only the listing is wrong.

| Case | Why it remains |
|---|---|
| The exit and the reentry belong to one member | Even a dropped packet has an arrival and a departure there, exactly as transit does. That member could not verify an order for the exit |
| The exit's ceiling is over 500 pps, and its member's counts do not balance | Link samples prove no higher rate. Only the reentry's member could state one, and could then have a busy innocent exit limited |
| Two probed entries have no limit between them | Both orders give the same matches. Digests lack the TTL, and a link's mean TTL includes other packets |

**Test.** `DetourTest.UnprobedEntryOfAMemberThatIsCrossedTwiceIsNamed` and `ExitBeforeAnUnprobedReentryIsNotNamed`. The open
cases are that fixture's expected failures.
