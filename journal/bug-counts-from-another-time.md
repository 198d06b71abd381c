# Counts and samples from different times were judged together

Found by the simulator. The seeds are in `tests/simulation/failed_schedules.json`, and are the tests.

| Symptom | Cause | Fix | Seed |
|---|---|---|---|
| A clean link was limited 30 s after its probe had resumed | The backlog's peak was judged with current samples | A peak over 10 s before the samples gives no new verdict | `default` 220900413 |
| An outbound link was limited for its transit | Its own fraction from before the flood scaled the flood's count, which then got the rate test | That product serves only groups whose labels decide | `restart` 200705321 |
| Rerouted clients were limited as if their answers were hidden | A link counted as answered only with 16 handshakes in a window | Two completed handshakes suffice | `floods` 210108060 |
| A transit link was named for repeated packets | Any excess of its count over the member's arrivals counted as own traffic | It must exceed the counts' error of 10% | `irregular` 240809840 |
| Clients kept a rule in force | Their handshakes were ignored under a plain rule that stands in for a signature. On a limited inbound link, ACKs took all samples | Both keep their handshakes | `floods` 200106512, `operator` 7200004 |
| Shares were wrong in a flood's first second | Counts that lagged replaced the samples | For 2 s, counts under three quarters of the flood are not used | `varied` 24, 231100581 |

**Failed attempts.** Ignoring all counts for 2 s broke 9 other seeds, whose samples were mostly from before the flood.
More frequent rounds did not end the rule that clients kept in force.

**Cost.** A flood with hidden answers is tested later; see [bug-departed-clients-hide-flood.md](bug-departed-clients-hide-flood.md).
Four seeds that passed before these changes now fail, undiagnosed: `floods` 73, `early` 230608163, `focused` 221004933 and
`irregular` 200800088.
