# An exchange's member export could stop a manager

**Found by:** an independent tester (a model).

**Symptom:** One member with ASN 0, or a truncated file, prevented every reload and start. A file near the limit of 64 MiB took about 500 MiB, and blocked each reload for 3 s.

**Cause:** The file's errors were configuration errors, and it was parsed into one document.

**Fix:** A member without an ASN is skipped. A faulty file is a warning in the daemon, which keeps the earlier names, and an error in `config check`. The parser holds one member at a time, and unchanged content is not parsed again.

**Cost:** A changed file is still parsed on the event loop.

**Tests:** `IxfExportTest.SkipsAMemberWithoutAnAsnAndOtherFields`, `BoundsTheValuesOfOneMember`, `IxfFileCacheTest`, `test_manager_starts_with_a_truncated_ixf_file`.
