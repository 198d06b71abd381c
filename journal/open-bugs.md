# Open bugs

## Without a test

The causes come from reading the source.

| Trigger and effect | How it showed | Cause |
|---|---|---|
| A starved probe's rate was off by 100% in one reading of nine runs | [Measurements](../docs/performance.md#an-overloaded-probe) with a paused capture thread | Not traced. [A likely cause](capture-overload.md#rates) has been fixed since, and the runs were not repeated |
| A pcap stream of 45 Mpps has `stalled` and `capture_drops` gaps | `bifrost-bench probe` | [Its readers have too little headroom, and staging overflows](probe-throughput.md#a-buffer-in-the-probe) |
| 4,096 host alerts in random order: 3,349 were answered in 70 s, and one reply of a /22's burst took 30 s on shared CPUs | A load script | The hosts stay about 1,000 separate targets, and each reply still formats all merged identifiers and limits. Not profiled |
| A link that moves to another enforcer 54 s after its flood keeps its rule until 152 s after it, not 66 s | A tester (a model), on the daemons, in 2 of 2 runs | Probably `OrderService::needs_order_after_move` omits the lease from reports, so the victim forgets it, discovers it again, and assumes a flood at that time |

## With a test

A tester (a model) showed each of these on the daemons.

| Bug | Cause |
|---|---|
| A host behind an aggregate reports 2% of its flood, and at low rates sometimes `no_flood` | Its rates add only the drops of its own leases |
| A close of one such host interrupts the others' limit for 0.25 to 2.5 s | `IncidentAggregator::is_obsolete` retires the aggregate before a replacement exists |
| An idle IPv6 /56 beside a busy host has a ceiling of 1,000 pps | `sum_ceilings` adds 4 pps for each /64 without an entry |

## Not reproduced

An outside generator, which is not in the project, lost 19 to 21% of a VPN server's packets and 8% of a web server's requests under 923a3717.
Both cases were rebuilt as patches of `bifrost-bench victims`, at a twentieth of the rates, and played once each at 2b96a19d: uneven WireGuard flows beside random UDP, and SYNs, NTP and random UDP 15 s apart.
They lost 0.0% and 0.1%. The lab generates no ESP or GRE, so that does not show the bugs to be gone.
