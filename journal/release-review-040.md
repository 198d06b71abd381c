# Review of 0.4.0: specifications, caveats, upgrade and installation

A model that wrote none of the code read what was added since 0.3.0. [specification-review.md](specification-review.md)
and [default-settings.md](default-settings.md) cover the older code.

## Specifications

| Subject | Source opened | Result |
|---|---|---|
| Handshake join | Quotations of RFC 9293 3.10.7.4. Fast Open (RFC 7413) from memory | Mismatch 1 |
| FlowSpec sources, ranges, exact flags, fragments | RFC 8955 4.2; RFC 8956 3 and 4. Route precedence and RFC 9072 from memory | Agrees |
| nftables classes and limits | Linux's `nft_dynset.c`, and an old `nft_limit.c` | Agrees: an update restarts the timeout, and a full set ends the rule |
| nftables egress chains | Linux's `nft_chain_filter.c` after "Tolerate chains with no remaining hooks" | Mismatch 2 |
| XDP and tc | None; the programs were run instead | The 64 tests of the kernel back ends pass on Debian's Linux 6.1.197 under QEMU, and on 7.3 |

| | Fault | Fix |
|---|---|---|
| 1 | The probe expected the ACK number to be the SYN-ACK's sequence number plus 1. If a Fast Open server sends data in its SYN-ACK, the ACK covers that too, so its clients were suspect | Add the data size. Awaiting both numbers would double the table for a client that acknowledges the data one round trip later anyway |
| 2 | With that change, the kernel keeps the chain of a deleted interface and drops its hook. After the interface was recreated, an outbound lease would stay `active` and limit nothing | Each listing compares the interface indexes with the previous ones, and rebuilds the chain. nftables 1.0.6 omits a chain's device from its JSON, so the listing cannot show the loss |

Mismatch 2 was read, not observed: 6.1.197 deletes the chain, and 7.3 keeps the device's name in it. The test checks that the
chain is rebuilt. An interface that is recreated while the enforcer is down is not detected.

FlowSpec's byte rate takes a SYN as 60 bytes. Clients with 64-byte SYNs get 6% less than the rule's rate, which is within
its factor of 2.

## Fuzz targets

Three parsers had none. No new target failed, in 3 to 5 minutes each.

| Target | Check | Inputs |
|---|---|---|
| `xdp_parser_fuzz` | The BPF parser, compiled for the host, gives the same fields as the probes' parser. The BPF instructions did not change | 29 million |
| `pinned_rule_fuzz` | A valid pinned rule survives encoding and fits the kernel's arrays | 9.9 million |
| `event_archive_fuzz` | An archive file is refused or gives its listed number of events | 0.55 million |

The lab's readers of its own output (histories, metrics and `/proc`) have no target.

## Files as users save them

Six daemon configurations, the roster, trust, member and public key files, a token, three PEM files and a scenario were
rewritten in 328 ways. None crashed or gave another output, and each rejection named its cause. The configurations were checked
only for acceptance. Rejected forms are invalid TOML or JSON, bare CR line endings, and identifiers outside ASCII.

## Caveats

| Caveat | Decision |
|---|---|
| "Limits stay in force while the daemons restart" | False for FlowSpec, whose routes must end with the session. The text now says so |
| nftables remembers the SYNs of 240 kpps | Unchanged. The set takes about 70 MB of kernel memory per rule, and XDP covers faster floods |
| With `hook = "xdp"`, a probe on the router misses the dropped packets | Unchanged. The requester adds the rule's drop counter to that probe's count |
| 200 verified FlowSpec routes can pass 7.6 times the class's rate | Unchanged. The class is omitted when the flood forges those sources |
| A rule has at most 16 `never_limit_sources` | Unchanged. Automatic aggregation stops before it would lose one. Only an operator's alert for a wider prefix does, and the incident lists those in force |
| Forged partial checksums cause a gap | Unchanged. The answer is then "unknown", where the alternative is a wrong "not seen" |
| An ingress learns the /24s of the victim's clients | Unchanged. The verified class needs them, and every member already reads sampled clients' addresses |
| A webhook's token is sent unencrypted to an `http://` URL | Unchanged. There is no default URL |

## Upgrade from 0.3.0

### With nftables rules in the kernel

The three routers of [deployment.md](../docs/deployment.md) ran the 0.3.0 package under a flood of about 4,300 pps, limited to 100.
Each then installed the new package and restarted its daemons. Twelve runs on three commits covered both
directions of a rule, with the victim or the ingress first.

| Rule | Result |
|---|---|
| Inbound | No second delivered over 3% of the flood. With the victim first, a second rule stayed beside the inherited one |
| Outbound | About one second of the flood passed, because the rule moves to another table |

A close left both tables without rules in the four runs where they were inspected.

### In the lab

The [scenario of 48 floods](fault-campaigns.md#upgrade-from-030) ran on the same three commits. No flood delivered over a tenth of
its rate from 4 s after its alert, and no incident or audit record was lost. Every trace matched all of its packets. Those that were
incomplete and were examined named a probe that was restarting.

| Order within a member | Runs | Destinations whose clients' link was limited |
|---|---|---|
| Probes, enforcer, managers | 3 | 0 |
| All at once | 3 | 0 |
| Managers, enforcer, probes | 3 | 2, at `6e2351b` |
| The same with the lab of 0.3.0 | 3 | 0 |

Those two limits are not diagnosed. They began when a new manager took over a DNS incident with probes of 0.3.0, passed the
link's ceiling, dropped nothing and lasted about 65 s. The documented order upgrades the probes first.

The earlier rise of a limit from 8 to 1,506 pps was blamed on the order of the upgrade, but no daemon restarted within 9 s of it.
That rate is the victim's answer rate, which a rule without classes passes if its link may have clients. One falsely matched client
sample is enough for that at a member that reports no ceiling, and is the probable cause. One such sample is now ignored. The
original event was not reproduced.

A closed incident of 0.3.0 now reports the sum of its siblings' peaks, as that release did.

## A new system with two cores

In a `debootstrap --variant=minbase` root, clean clones of `f172565` ran with an empty compiler cache, each pinned to two cores of
a loaded machine. The stages of `scripts/test` were divided among three such pairs. Everything passed, with one system test skipped.

| Command | Minutes |
|---|---|
| `scripts/demo`, with packages and build | 7 |
| `scripts/test unit simulation system lint` | 67, of which system tests 23, linters 17 and listed schedules 16 |
| `scripts/test asan-unit asan-system` | 39 |
| `scripts/test tsan-unit tsan-system fuzz` | 36 |

At `8ac7087`, two unit tests and one system test failed on two cores. All three also failed without the pinning, and were fixed.
The demo and the unit tests passed again at `b2d3076`.

## Two later faults

**Extension headers.** The fuzz target of the BPF parser found a frame of 2,778 bytes with 307 IPv6 extension headers. Probes
read all of them and the BPF parser only 256, so such packets evaded XDP rules. Stopping the probes at 256 too would have
changed digest inputs between releases. The bound is now 1,152, which fills a frame of 9,216 bytes; a larger frame can still
exceed it. The programs load on Linux 6.1, their tests pass on 7.3, and 63 million further inputs showed no difference.
The cost of such a packet was not measured.

**An expiring rule.** A listing just after the router's timer ended a rule made the enforcer install it again for up to 0.1 s
(`focused` 241003852 and 241008822). A missing rule within 1.5 s of its expiry now stays away, and both schedules pass.
