# An export included internal notes by default

**Found by:** a reviewer of the manual (a model).

**Symptom:** An export that was sent on to a customer or peer had the internal notes.

**Cause:** The default served the post-mortem, and only the manual warned.

**Fix:** The default has the public notes, and `notes=all` adds the others.

**Cost:** Scripts that archive exports need `--notes all`.

**Tests:** `test_timeline_and_volumes_outlast_the_driver_and_later_incidents`.
