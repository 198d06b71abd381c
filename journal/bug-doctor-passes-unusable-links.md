# `doctor` passed a sampled link without an enforcer

**Found by:** an independent tester (a model).

**Symptom:** All checks were fine, but an order during a flood was refused with "link upstream has no enforcer".

**Cause:** Only probed links were checked.

**Fix:** The status has `has_enforcer` for sampled links too, and `doctor` checks both.

**Test:** `DoctorTest.ReportsSampledLinkWithoutAnEnforcer`.
