# A partial or learned view of the victim hid entries

Found by the simulator. The seeds are in `tests/simulation/failed_schedules.json`, and are the tests.

| Missed entry | Cause | Fix | Seed |
|---|---|---|---|
| One behind an unprobed link of the victim's member | The inbound probes saw more traffic, so the outbound ones were never sampled | They take turns | `irregular` 300722 |
| One far above its own peak | A part of the victim's traffic had not risen, which passed for rerouting | Only the whole rate excuses a link | The file `samples-without-handshakes` |
| A small one with a signature | A link without a probe made every signature doubtful, like a probe that fails | A profile covers the samples of its own probes | `irregular` 210803028 |
| One whose flood had ended | The victim's ceiling had learned the flood, so the history was not traced | It is also traced if it exceeds the present rate | `varied` 221102920 |
| One that a crowd now hides | The history had too few samples | It gets all of them while a link without a limit has failed handshakes | `operator` 300924 |

**Failed attempt.** Testing ACKs and resets under a partial view too limited the clients of two seeds after a backlog.

**Cost.** Under a partial view, rerouted traffic of 8 times a link's earlier peak is limited. The history takes more rounds.
