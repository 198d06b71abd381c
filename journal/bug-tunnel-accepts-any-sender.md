# A tunnel accepted any sender by default

**Found by:** A tester, a model, who let a second router mirror to the same probe host.

**Symptom:** An idle link was named and limited for the other router's flood.

**Cause:** `tunnel_senders` was optional, and the manual's advice stood in for a default.

**Fix:** A `tunnel` requires it, as a stream on a public address requires `senders`. Learning the first sender was rejected: the wrong router may be
the first, and the right one would then be "not seen".

**Cost:** An upgrade step. The check parsed each outer header a second time, so the dispatcher now caches the listed IPv4 senders. Not measured.

**Test:** `ProbeConfigTest.TunnelNeedsItsSenders`.
