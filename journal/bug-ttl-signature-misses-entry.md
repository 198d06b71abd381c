# A TTL signature matched nothing at the entry

Found by an independent tester (a model). A flood entered with TTL 130 and reached the victim with 128. Its rule for 65
to 128 dropped nothing.

**Cause.** The band came from the victim's TTLs, and the rule applies at the entry.

**Fix.** A rule must match where it is placed. It extends the band by 31 hops, and normal packets in that extension
count against the signature.

**Cost.** Clients that are over 32 hops from an initial TTL of 128 prevent a signature for the band below. A lease with
the former band is renewed until its flood ends.

**Test.** `HeaderSignatureTest.TtlBandMatchesTheHigherTtlAtTheEntry` and `TtlBandDoesNotReachIntoNormalTtls`.
