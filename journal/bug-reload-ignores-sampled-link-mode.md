# A reload to a stricter `sampled_link_mode` kept an unapproved rule

**Found by:** A tester, a model, with BIRD.

**Symptom:** The lease was still `announced` 70 s after the reload.

**Cause:** New leases used `sampled_link_mode`, but a reload compared only `mode`.

**Fix:** Both use `get_link_policy_mode`.

**Cost:** None.

**Tests:** `ReloadTest.StricterSampledLinkModeEndsAnUnapprovedRule`.
