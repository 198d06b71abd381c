# A hold against the detector ended too late or too early

**How it showed.** Found by an independent tester (a model). A restart restored the ended hold of one vector. An alert
for a host left the hold of its prefix. The cancelled successor of an alert from before the close ended the hold.

**Cause.** Only the end of all holds of a close was stored. An alert had to contain the held destination. A successor
was dated by its opening.

**Fix.** Each flood's end is stored, any overlapping alert ends a hold, and a successor has the time of its alert.

**Test.** `EndedHoldOfOneVectorDoesNotReturnWithRestart`, `AlertOfHostEndsHoldOfItsPrefix`,
`SuccessorOfAlertBeforeCloseDoesNotEndHold`.
