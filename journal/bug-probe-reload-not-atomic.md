# A probe's reload closed working inputs

**Found by:** an independent tester (a model).

**Symptom:** After a misspelled `interface`, the log said that the previous inputs were kept, but the link was not recorded. A reload during an interface's absence ended its capture for good.
Removing the link with the largest `max_mirror_delay_ms` closed all other pcap streams. Adding 50 interfaces made another link lose packets for 2 s.

**Cause:** Readers were closed before their successors were opened, with no rollback. Inputs were compared with values that are not their own settings: the interface's queue count and the probe's largest delay.
All rings were opened in one callback.

**Fix:** Interfaces and addresses are checked first, and the derived values are taken from the running probe. One reader is closed or opened per loop iteration. After a failure the same steps restore
the previous inputs, and links are removed only after a success.

**Cost:** 5 ms more per changed input. A failure that the checks cannot foresee, such as a refused XDP program, gives the changed and removed inputs a short gap.

**Tests:** `test_failed_reload_of_a_probe_keeps_its_inputs`, `InputReloadTest`. The loss during a large reload has no test.
