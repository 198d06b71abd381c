# A failover to a standby link lost the victim's profile

Found by an independent tester (a model). 60 s after the traffic had moved, an NTP flood got a plain `udp` rule, and the
clients lost 91%.

**Cause.** The response of a link without traffic was discarded, and with it the only profile.

**Fix.** A victim has one profile, whichever link its traffic takes. An idle link contributes its profile and ceilings
if it has learned any packet for the destination. Other idle links still add nothing, because their margins would hide
small floods.

**Cost.** None measured.

**Test.** `VictimSamplingTest.ProfileOfAnIdleLinkStillApplies`.
