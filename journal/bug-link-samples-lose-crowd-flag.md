# A crowd beside a signature was limited from a limited link's samples

Found by the simulator with the gate: L2 in `visibility` 301 and `backlog` 128.

**Cause.** The samples of limited links adopted the victim's rate test, but not that it only proposes rules. Once the victim's own group was outside
the flood again, their older group gave a flood verdict.

**Fix.** They adopt `may_be_crowd` with the test. It has no cost.

**Test.** Both schedules, with the gate.
