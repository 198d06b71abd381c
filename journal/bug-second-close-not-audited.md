# A second close silenced the detector without an audit record

**Found by:** a tester (a model), on the daemons.

**Symptom:** `incident close ID --silence-s 86400` after a plain close hid floods for a day. Neither the audit log nor the
timeline had the command.

**Cause:** The close of a closed incident wrote only registers.

**Fix:** It appends a `detector_silenced` event, unless it is a retry with the same version.

**Cost:** A manager of an earlier release lists that record as `incident_changed`.

**Tests:** `test_second_close_with_a_silence_is_audited_once`.
