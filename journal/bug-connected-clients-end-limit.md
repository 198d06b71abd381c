# Ordinary clients ended the limit of an ACK flood

**Found by** an independent tester (a model). Beside web clients, the plain rule of a pulsed flood was withdrawn after 62 to 105 s.
With XDP, so was that of a constant flood.

**Cause:** The clients became connected hosts, whose count is subtracted from the rule's. Each change of their list restarts that
count, and the difference was then taken as 0. The rule's peak, which shows the pulses, was always discarded.

**Fix:** Missing is not zero. A renewal uses a lower bound on the rest. Hosts that have under half of what the rule may pass have under half
of what it is offered. The peak counts if the earlier groups explain less than half of it. That also applies to a UDP rule beside DNS
responses, fragments or a signature.

**Cost:** A connection's burst of over four times the rule's rate renews the rule once if the list changes afterwards.

**Test:** `ConnectedClientsTest`, whose case with pulses and new hosts fails without the fix.
