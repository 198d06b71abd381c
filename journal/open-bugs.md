# Open bugs without a test

The causes come from reading the source.

| Trigger and effect | How it showed | Cause |
|---|---|---|
| A starved probe's rate was off by 100% in one reading of nine runs | [Measurements](../docs/performance.md#an-overloaded-probe) with a paused capture thread | Not traced. [A likely cause](capture-overload.md#rates) has been fixed since, and the runs were not repeated |
| A pcap stream of 45 Mpps has `stalled` and `capture_drops` gaps | `bifrost-bench probe` | [Its readers have too little headroom, and staging overflows](probe-throughput.md#a-buffer-in-the-probe) |
