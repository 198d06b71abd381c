# Two schedules that the stricter checker rejects

**Found by** the simulator: `overrides` 88133 (`clients`) and `focused` 990100192 (`rate`). Both were taken for regressions.

Both first fail at the commit that [removed the checker's exemptions](bug-checker-exemptions.md), which changes no product code.
Their histories before and after it are byte for byte the same. The violations are real, and older.

## 88133: each rule with classes costs a new client one retransmission

**Cause:** A rule remembers only the SYNs that earlier rules passed. Alerts for a /22 and for a /24 in it put two rules on the victim's
link, behind one at the ingress. A client from an unverified network then needs a fourth SYN, and 45% time out.

With the checker's narrower exemptions for overrides, 16 of 1,000 `overrides` schedules from seed 88100000 failed `clients`. Ten were
read. Nine have the rules of a host and of its prefix on one link, which suggests this cause. One was an error of the checker.

**Attempt:** With a lab router whose rules on one link all record a SYN before any drops it, three timings of three pass.
That confirms the cause, but was not kept: nftables, XDP and the [socket protocol](../docs/socket-protocol.md) would have to
change too, or the simulator would test a router that does not exist. Rules on different links would still add up.

**Two ground truths:** To the second router, a client's retransmission whose first SYN the first router dropped is a new SYN from an unverified
network. So is each SYN of the flood that enters between them. No rule there passes one without the other.

**Planning cannot avoid it** (reasoned, not run). The second rule is there for a flood that enters between the two, so L4 needs both. Without classes
in the first, its clients compete with its flood for a plain rate and lose more than one retransmission. Without classes in the second, the same holds there.

**Test:** The seed, and `KnownIssueNewClientsBehindTwoRulesTimeOut`, as expected failures.

## 990100192: a rule is raised for 19 s after a partition

A manager returns from a partition and drives the incident for about a second. It raises a signature's rule from 3 pps to 40 pps plus 38
retransmitted, and a flood of five repeated packets fills both. That is 78 to 92 pps, against bounds of 78 to 84, in three timings of six.

It [is fixed](bug-second-driver-leaves-its-rate.md).
