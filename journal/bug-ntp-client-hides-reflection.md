# One NTP response disabled the detection of NTP reflection

Found by an independent tester (a model). A host that had synchronized its clock once got no incident for 150,000 pps
from port 123.

**Cause.** A port was rare only as a part of the host's normal UDP, of which that response was all.

**Fix.** A port is also rare if its rate is 1,000 times its normal one.

**Cost.** None measured.

**Test.** `FloodDetectorTest.FindsReflectionFromAPortThatTheHostRarelyUses`.
