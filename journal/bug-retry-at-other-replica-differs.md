# A retry at another replica left two results

**Found by:** a tester (a model), on the daemons.

**Symptom:** After a close was repeated with its `If-Match`, the replicas showed different times and settings. A repeated note was
listed twice.

**Cause:** The catalog kept the first copy of a close, and the registers the one with the higher value. Only a write compared a
note with the earlier ones.

**Fix:** The catalog follows the register, and a list omits the repeats of a note.

**Tests:** `RetriedChangeTest.ReplicasKeepTheSameCopyOfAClose`,
`RetriedChangeTest.NoteThatIsRepeatedAtAnotherReplicaIsListedOnce`.
