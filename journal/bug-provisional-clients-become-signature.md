# Clients that the victim had learned only provisionally became a signature

**Found by** a [run at full size](where-time-goes.md#with-a-lab-that-keeps-its-schedule) whose hosts started over two minutes. Seconds after their correct signature rules,
2,623 links got a second rule of a few pps on the whole vector, and 10 links without a flood were limited. 923a3717 does the same.

**Trigger.** The entries' probes know the clients, but the victim's probe first sees them after its first 8 s: their route was down or led elsewhere.
A trickle within the ceiling's margin makes them provisional in the profile, and the full rate, which is above the ceiling, is never learned. Six links show it.

**Cause.** A signature is searched against the profile's established packets. With none, the search returns the whole vector.
A whole vector says only that the victim lacks such traffic, so `decide_limit` gives it the rate test on a link whose ceiling has some.
That depended on `has_normal_packets`, which the provisional packets had set. Every link with clients was then a flood, at an allowance of 0.

**Invariant.** What the victim has not learned is no evidence against a link that has learned it.

**Fix.**

- A whole vector never counts as excluding normal packets.
- Beside another signature, the rest of a provisionally learned vector is a plain group. If it is a signature because the profile is empty, its count excludes the other signatures.
- With an empty profile, a flood from the member's own prefixes gets that signature before the whole vector, and keeps it under the rate test. Clients on the flooded links had lost 84 to 95%.

A tester (a model) then showed that a flood with half internal sources was never limited: without normal packets, each of its two signatures took the other for the clients.
Such a signature now has a normal ratio of 0 (schedule `half-internal-flood`).

**Tests.** The schedules `provisional-clients-beside-signature`, `provisional-clients-beside-copies` and `unlearned-clients` of `ScheduleFilesTest`. Each broke a check before.
The full size was not run again.

**Cost.** A flood without a header value that the victim's and the link's probes have both begun to learn is cut to the link's ceiling, and no longer to its share.

**Wrong guesses.** I first gave the new clients to the links and the victim at the same time. That limits them too, but is the [proved limit](../docs/known-issues.md#floods-that-equal-legitimate-traffic) of a new service.
Subtracting every earlier group from the whole vector's count also took the DNS responses out of a UDP rule's rate, which two tests showed.
