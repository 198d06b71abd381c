# Clients that had left kept a flood with hidden answers unlimited

Found by the simulator (`operator` 230407233 and 230412665, which are the tests).

**Cause.** A link counted as answered for 60 s after its last completed handshakes, which kept the rate test off. L4 (c)
allows 10 s, and the deadline.

**Fix.** It counts as answered for 5 s after those handshakes have left the evidence window.

**Cost.** None measured.
