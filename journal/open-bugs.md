# Open bugs without a test

The causes come from reading the source.

| Trigger and effect | How it showed | Cause |
|---|---|---|
| A starved probe's rate is at times near 0 or twice the true one | [Measurements](../docs/performance.md#an-overloaded-probe) with a paused capture thread | Not traced. Probably the arrival time is coarse while the reader lags without skipping, and a rate's window ends after 3 s |
| A pcap stream of 45 Mpps has `stalled` gaps | `bifrost-bench probe` | [Its readers have too little headroom](probe-throughput.md#stalls-at-45-mpps) |
| A key rotation revokes the signing key that a manager of 3ceab89 needs, if an upgraded replica of its member answers | Not reproduced | The survey of releases gets one answer per member, which states only the release of the manager that sent it |
