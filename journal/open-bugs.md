# Open bugs

## Without a test

The causes come from reading the source.

| Trigger and effect | How it showed | Cause |
|---|---|---|
| A starved probe's rate was off by 100% in one reading of nine runs | [Measurements](../docs/performance.md#an-overloaded-probe) with a paused capture thread | Not traced. [A likely cause](capture-overload.md#rates) has been fixed since, and the runs were not repeated |
| A pcap stream of 45 Mpps has `stalled` and `capture_drops` gaps | `bifrost-bench probe` | [Its readers have too little headroom, and staging overflows](probe-throughput.md#a-buffer-in-the-probe) |
| A close while one of the ingress's enforcers is down, which does not hold the lease: the limit reads `active` for 54 s and has a fifth of its drops | A tester (a model), in 4 of 4 runs | `OrderService::close_incident` answers `busy`, without the ended leases, unless every enforcer confirms |
| 4,096 host alerts in random order: 3,349 were answered in 70 s, and one reply of a /22's burst took 30 s on shared CPUs | A load script | The hosts stay about 1,000 separate targets, and each reply still formats all merged identifiers and limits. Not profiled |
| `certificate renew` without a reload, then `rotate-node-keys`: the other manager's host is locked out | A tester (a model), in 3 of 3 runs | `KeyRotator` takes a serial number that the rotation does not revoke for a reload, and the rotation lists only the files' serial numbers |
| A restore of the manager's and enforcer's host, then `rotate-node-keys --grace-s 2`: a neighbor protects a withdrawn prefix again | The same | The old key is revoked before the manager has adopted the neighbor's list, which that key signed |
| A member loses its signing keys: its earlier list stays in force until the next prefix command, and a removed BMP router's for good | Reading | No new publication of that source replaces the one under the lost key |
| `GET /v1/prefixes` can pair a lagging list with a current `ETag` | Reading | The list is rebuilt in the background, and the tag is created at the request |
| A rule that drops only part of its flood, or an announced one that passes under 75% of it, leaves the entry `limited` | Reading | Only a rule without any drop counts as `ineffective` |
| A flood of the same vector gets no new notification while another flood of the incident has never paused | Reading | Floods are counted per incident |

## With a test

A tester (a model) showed each of these on the daemons.

| Bug | Cause |
|---|---|
| A host behind an aggregate reports 2% of its flood, and at low rates sometimes `no_flood` | Its rates add only the drops of its own leases |
| A close of one such host interrupts the others' limit for 0.25 to 2.5 s | `IncidentAggregator::is_obsolete` retires the aggregate before a replacement exists |
| A clock step lengthens or ends a silence | The close's register has a wall time |
| An idle IPv6 /56 beside a busy host has a ceiling of 1,000 pps | `sum_ceilings` adds 4 pps for each /64 without an entry |
| `config check` passes a secret outside a role's directory, one that an administrator owns, and a BGP password | It infers the daemon's user only for root's files in a role's directory |
