# System tests that fail now and then

**Found by:** CI, where each of three full runs failed one different test. A model then read every system test, and ran 289 of them on 8 cores at a load average of 20 to 35.
Four failed: `test_clients.py` and three cases of `test_probe_overload.py`. Both files need idle CPUs.

## Replaced tests

Only the first has failed. The other probabilities are estimates from reading, per run.

| Test | Cause | Probability | Replacement |
|---|---|---|---|
| `test_clients_connect_across_routers_until_a_flood_overloads_the_victim` | 200 trials at p = 0.174, and a limit of 0.1 | 0.4% | 1,200 trials and the same limits, 6.7 standard deviations away |
| `test_oidc.py` | The provider's port was free before its start and during its outage | 0.3% | The port stays reserved until the test ends |
| `test_only_the_entrys_router_limits_through_faults` | It read both reflectors' routes once, when the first had arrived | Below 1% | It waits 2 s for the second |
| `test_approval_after_revocation_succeeds_only_with_rule` | Another process appends the router's event to the history | Below 0.5% | It waits for the event, and requires a timestamp before the dialog closed |
| `test_verdicts_overrides_and_report` | It read a download as soon as its name existed | Below 0.1% | It waits for content, as the other downloads do |
| Users of `measure_flood_pps` | The default receive buffer held about 0.1 s, so a stalled reader lost packets | Below 1% | The kernel queues the whole interval, and a drop fails the test. It read 2,999.8 for 3,000 pps |

## Unchanged tests

| Test | Measurement or estimate |
|---|---|
| `test_clients.py` | `clients_without` must be below 0.8. It was 0.56 to 0.73 in 16 cells, and 0.82 with less CPU time: a stalled generator omits its flood |
| `test_congestion.py` at 90% loss | Named after 0.32 to 0.49 s in 12 runs, for a limit of 10 s |
| `test_packets_before_the_oldest_match_are_expired_with_a_wrong_clock`, and the test with 512 links | I expected false matches at 2^-16 per filter, which is 0.8% for 512 links. That rate is a bound: these small filters gave none in 262,144 lookups |

## The overloaded probe

`test_probe_overload.py` stops the capture thread for 60 ms, and lets it run until the test's own thread wakes again. On busy CPUs those runs took 0.2 to 0.5 ms instead of 0.1 ms.
They emptied the ring, so the probe was never overloaded in 10 of 10 runs of the first two cases. All measurements had that load.

| Option | Result |
|---|---|
| Longer pauses after a longer run | One run still empties the ring: 2 of 6 failed |
| Both threads with real-time priorities on one CPU, 0.11 to 0.15 ms | Always overloaded. A SYN flood behind the victim's probe was not named within 10 s in 4 of 4 runs |
| The same with 0.18 to 0.2 ms | That flood was named after 2.4 to 7 s. 3 of 8 runs failed on the offered rate |
| **The same test on idle CPUs** | Chosen, because an exact run time needs a calibration on an idle machine |

**Not fixed:** the second row is a limit of the product. In the two runs that were inspected, both entries were `undecided` with `too_few_labels`, and had at most one suspect among about 30,000 samples.
The cause was not traced.

## The snapshot of `restore_old_disk`

`test_disk_faults_discard_the_expected_data` failed once. It wrote its file as the scenario started, and the lab's snapshot, 5 ms later, included that file. It now writes after the snapshot; no assertion changed.
