# Part of a probe's start counts as recorded

**Found by:** an independent tester (a model).

**Symptom:** Packets were "not seen" while a starting probe waited for its disk.

**Cause:** The store's gap ended when it was open, but each input's began at its creation, and other files were read in
between.

**Fix:** One gap covers the whole start, until the last input exists.

**Cost:** None known.

**Test:** `test_probe_start.py`.
