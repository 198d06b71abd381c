# The sampled links' normal peak was learned from wrong counts

**Found by:** A tester, a model.

**Symptom:** At a first start, a router whose template came 20 s late had its steady 300,000 pps detected as a flood. After a manager's pause of 5 s, a flood of nine times the normal rate was not detected.

**Cause:** A slice counted as complete once any exporter was usable, and directly after a stall, although the socket's backlog counts at the time of its reading.

**Fix:** Slices are incomplete while a new exporter has no usable datagram or lacks a template, and after a stall of 1 s until the backlog's samples have ended.

**Left:** A router that is added later, or whose template takes over 65 s, still looks like a rise of the traffic.

**Cost:** A broken exporter delays the first ceilings by 65 s, and a silent one by 10 s. A stall stops the learning for 1 s and the longest flow record.

**Tests:** `FlowCollectorTest.LearnsOnlyOnceEveryExporterHasItsTemplate`, `BacklogOfAPauseIsNoNormalPeak`.
