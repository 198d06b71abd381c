# Wrong shares of detours and of newly found entries

Found by the simulator. The seeds are in `tests/simulation/failed_schedules.json`.

| Symptom | Cause | Fix | Seed |
|---|---|---|---|
| An entry had twice its share | Its packets left the victim's member on a detour and again toward the victim, and both probes sampled them | A sample's weight is divided by its exits from that member | `default` 240902262 |
| All shares fell when uploads or the history showed one new link | The whole stream was added to the totals, with the boundaries of members that had not answered yet | Only the new link gets a rate | `floods` 73, `early` 200607875 |
| An entry behind a limit had a share of 0.000 | One stray sample of the victim counted as its rate | It has at least the packets that link samples traced to it | `varied` 241102024 |
| An entry behind a limit had a share of 0.71 instead of at most 0.385 | Its link samples spanned more time than the victim's rounds | The link's count bounds what they add | `varied` 231104716 |

**Cost.** None measured.

**Test.** `ShareTest.PacketsThatLeaveTheVictimsMemberTwiceCountOnce`, `EntryRecordTest`, and the listed seeds.
