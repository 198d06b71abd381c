# A SYN proxy at the victim's member hid a flood

Found by an independent tester (a model). With SYNPROXY on the victim's router and ten clients a second, an alert named
no entry.

**Cause.** If every edge link had a probe and any packet left toward the victim, the inbound probes were never asked.

**Fix.** The victim samples wherever its member sees the flood. At most once a second, it compares the inbound rate with
the outbound one in the background, and surveys both directions while a quarter more enters than leaves.

**Rejected.** Always surveying both directions in series would let any frozen probe of the member delay every round by a
second.

**Cost.** One rate request per probe, incident and second. The first round still has only the outbound samples.

**Test.** `VictimSamplingTest.FindsAFloodThatTheMemberFiltersBeforeTheCustomerLink`.
