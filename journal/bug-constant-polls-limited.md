# A client's constant polls were limited

Found by an independent tester (a model), after the fix in 
[bug-small-and-repeated-floods-lack-signature.md](bug-small-and-repeated-floods-lack-signature.md). An IPv6 client sent the same
UDP request 20 times a second. Its clean link was named and limited, although it stayed within its earlier peak.

**Cause.** Copies of one packet counted as a flood at any rate. UDP over IPv6 has no field that changes between equal requests,
and the client's port or prefix became the signature.

**Fix.** UDP copies from ports of 32768 or more must exceed the ceiling, like other traffic from a few sources.

**Cost.** A flood of such copies from fewer than 8 sources has no signature within the ceiling. It equals those clients.

**Failed attempt.** Including ports from 1024 on made `irregular` 230811258 miss its deadline. The IP identification
[is now tested too](bug-port-decides-between-polls-and-flood.md), but polls from lower ports remain open.

**Test.** `LabelsTest.ConstantPollsOfOneClientAreNoSignature`.
