# Open bugs in which two ground truths give the same observations

Independent testers (models) found these. Each has a test whose name starts with `KnownIssue`.

| Bug | The other ground truth | Why it stays |
|---|---|---|
| Clients that lose 30% of their ACKs are named | A flood with 30% of the link's SYNs that predates the probes | L4 (a) demands a name from a third on, within 30 answers |
| A mirror that stalls at its sender gets a transit link limited | The link is idle, and the flood enters on an unprobed one | Taking silence for a gap would deny every idle link its "not seen". The late packets reveal the gap, but do not retract the verdict; that part could be fixed and was not tried |
| A small entry that began long before its flood is missed | A new service that a flood later copies | L2 (b) protects a link within its earlier peak, and innocent links come first |
| A flood without handshakes that predates its probes is normal | A busy service under a false alert | The same |
| Seven forged partial checksums cause a gap, and six merged packets cause none | A receive offload; chance | A stream has no offload flag. Ignoring the sign gives a false "not seen", and heeding single ones gives every busy link a gap |
| A capture with a slow clock is not found | An older capture of packets that never crossed | Searching the whole retention window multiplies false matches, so `?time=any` must ask for it. An attempt that extended every window by 60 s also made accurate captures `unknown` for gaps at other times, and reported an expired packet as a coverage gap |
