# A restarted driver searched for a reflection's requests 10 s late

Found by the simulator (gated `reflections` 913370216). The victim's managers lost power between the limits on the replies and the
first search. After their return, the spoofer was named in 11.4 s.

**Cause.** The limits left about 4 replies a second, and recognition needs 16 in one round. The driver's samples of the history had
hundreds, but were not used for it.

**Fix.** They show the reflectors to a driver that knows no replies yet. A search then starts if a limit matches those replies.

**Cost.** None measured.

**Test.** That schedule is listed in `failed_schedules.json` as one that must pass.
