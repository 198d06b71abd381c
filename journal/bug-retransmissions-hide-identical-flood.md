# A flood of one packet was never limited beside retransmitting clients

Found by the simulator (`varied` 251103473, which is the test). 10,000 copies of one SYN a second stayed `undecided`.

**Cause.** Copies count once per bucket, so a probe rotates its buckets faster when half of the samples that match in
two buckets are copies. A round has at most 32 samples of one packet, and the saturated victim's clients supplied more
retransmissions than that.

**Fix.** Six such samples of one packet also start the fast rotation.

**Cost.** A burst of duplicate ACKs can start it for 10 s.
