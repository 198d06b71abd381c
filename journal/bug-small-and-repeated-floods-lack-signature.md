# Floods with a header value got no signature

Found by the simulator. The seeds are in `tests/simulation/failed_schedules.json`.

| Flood | Cause | Fix | Seed |
|---|---|---|---|
| 10 to 20 pps of a vector that the victim never receives | The signature needed the ceiling, whose margin is 20 pps, although L4 begins at 10 | 8 pps above the earlier peak suffice, also if the profile has the vector provisionally | `floods` 250100600 |
| One with the alert's port | One normal packet had that port as its ephemeral one, so the flood was compared with that packet alone and got the rate test | The port is a signature if at most 0.5% of the vector's profile has it and nothing narrower fits | `irregular` 230805543 |
| Copies of one packet, within the ceiling | One source passed for a transfer | Copies are no transfer | `irregular` 230811258 |

**Cost.** During an incident, a new vector from 8 sources is limited from 8 pps instead of 20.

**Test.** `LabelsTest.NewVectorWithinTheCeilingsMarginIsASignature`, `OneEphemeralPortInTheProfileDoesNotHideTheAlertsPort`
and `CopiesOfOnePacketAreNoTransfer`.

The signature of one repeated packet turned the rate test off for a flood of four, which had none (`varied` 260100124).
Their sources are now a signature at any rate: `SourcesOfRepeatedPacketsAreNoNewClients`.
