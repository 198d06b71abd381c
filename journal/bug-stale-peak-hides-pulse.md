# An earlier, higher peak hid a pulse

Found by the simulator: `deadline` in `clients` 200003271. A pulse with 300 failed handshakes was never named.

**Cause.** A probe reports only the peak of the last minute. It preceded the samples and was ignored, which left their mean rate. That
was within the link's earlier peak, so the failures passed for delayed ACKs.

**Fix.** The highest count that the driver has received in the last 10 s replaces such a peak.

**Test.** `IncidentTest.EarlierHigherPeakDoesNotHideAPulse`.
