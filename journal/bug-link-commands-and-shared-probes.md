# The link commands ignored probes with several links

**Found by:** an independent tester (a model).

**Symptom:** `remove-link` left an input without a link, so the probe did not start again. `add-link` gave a new probe the port of a `[[probes]]` entry.

**Cause:** Both read only `[[links]]`.

**Fix:** `remove-link` also removes the link's unsplit inputs, unless no other would remain. `add-link` avoids the ports of `[[probes]]` and `[[enforcers]]`.

**Tests:** `test_link_is_removed_from_a_shared_probe_with_its_input`, `test_new_probe_does_not_get_the_port_of_a_shared_probe`.
