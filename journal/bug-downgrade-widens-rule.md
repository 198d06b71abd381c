# A downgrade widened a rule

**How it showed.** Found by an independent tester (a model). After a downgrade to 0.3.0, a signature's rule became one
for all SYNs at 11 pps.

**Cause.** The annotation had version 1, so 0.3.0 restored the lease without the match fields that it does not know.

**Fix.** A release must refuse what it cannot represent. A rule with a pattern has a version 2 annotation, which 0.4.0
reads and 0.3.0 rejects.

**Cost.** 11 more characters per annotation.

**Test.** `LeaseAnnotationTest.PatternNeedsVersionTwo`.

**Two dropped SYNs.** Under load, the script that showed this dropped 2 or 3 client SYNs in 4 of 7 runs. Each time that was in the second in
which the victim's plain rule was installed, at a rate above the clients'. The lab's router starts a token bucket empty, and charges it with
a batch of packets that began before the rule. A trial build whose bucket starts full dropped none in 4 runs. The router was left
as it is, because the recorded schedules use it.
