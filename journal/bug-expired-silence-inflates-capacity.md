# A minute after a mirror's backlog, a rule passed the whole flood

Found by the simulator: `rate` in `backlog` 230302537 and 250316648. For about 10 s, a plain SYN rule rose from 210 to 1,856 pps.

**Cause.** The probe discounts a backlog of answers by the silence before it. That silence left the retention window before the
backlog did, so the backlog became the victim's capacity.

**Fix.** A silence at the start of the window is assumed to have begun earlier.

**Cost.** If the first two answered seconds of the window exceed all later ones, they do not raise the capacity.

**Test.** `HandshakeTest.BacklogDoesNotInflateThePeakWhileItsSilenceExpires`.
