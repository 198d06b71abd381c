# Caveats that excused a wrong default

## Problem

A warning in the docs does not fix a wrong result under default settings. I read the README and the
operator's and protocol pages for such warnings, and checked the suspicious ones against the code.

## Changed

| Caveat | Wrong result | Change |
|---|---|---|
| An empty data directory accepts any roster | A revoked member was trusted again | [Managers exchange revocations](roster-and-pki.md#rollback-after-a-lost-disk) |
| Turn off GRO on the capturing host | "Not seen" for packets merged to under the MTU | [Partial checksums start a gap](capture-fidelity.md#short-merged-packets) |
| Name the bond or bridge, not its port | The lease was `active`, but the IP hooks never see a port's name | The enforcer asks the kernel, and keeps the lease `pending` with the cause. It uses netlink, because sysfs can show another network namespace |
| An outbound limit relies on the requester | See below | The member compares its own probes' TTLs |

### Transit accepted for an outbound limit

The member did query its inbound probes. But with an unprobed member link it assumed one unobserved
departure for every sample, so one arrival and one departure passed on any edge link. That is plain transit.

| Option | Result |
|---|---|
| Assume the departure only after an arrival on an edge link, where the requester could limit the packet anyway | Refused honest orders: seed 390377 and focused 3357 missed their deadline at all 8 timings, against none before |
| Also after an arrival with a lower mean TTL than the limited link's (chosen) | Both pass at all 8 timings. The same schedules fail among 500 varied ones with and without it |

A packet that returns has a lower TTL than when it left, and transit a higher one. Mean TTLs mix flows, so
this narrows what a requester can claim but is not proof.

## Not changed

| Caveat | Why |
|---|---|
| Transit from an unprobed member link can pass as an entry | No local probe tells the two apart. Proof would be the neighbor's signed answer with the whole query, in each order. A lie limits only the liar's own traffic, which it may do at any edge link |
| Loss on a mirror port, VXLAN or pcap is "not seen" | They carry no count |
| tcpdump without `--immediate-mode` exceeds the mirror delay | The delay shows only after the answer, and the timestamps look like those of a replayed file. The documented command has the flag |
| An upload whose clock agrees with no node is not found | Searching all of retention adds false matches to every trace. `bifrost trace` does so when packets are missing |
| FlowSpec's byte rate assumes 1,500-byte packets, so smaller ones get a looser limit | A router that lacks the packet-rate action would not limit at all, and BGP does not report that |
| Label-switched and offloaded packets bypass nftables | That depends on the packet, so no check of the interface shows it |
| A resumed enforcer host reinstalls the rest of a lease | A paused virtual machine has no reliable clock for the pause, and a wall-clock step must not end leases |
| Samples of a prefix go to its sole protector by default | The roster's signers granted it that traffic. Without them, hidden entries stay unlimited |
| One requester can take every rule; the event log is never pruned | Both end in an explicit error. A lower default would refuse incidents that work today, and pruning would delete audit records |
| One node's certificate cannot be revoked | Rotating the CA does it without an outage |

## Degraded modes without a test

A search of the tests for each metric's name found 8 of 83. A temporary test listener then showed which
counters each unit test moved. Most modes had a test that did not read the counter. No unit test reached
unanswered orders, unconfirmed closes, busy alerts, or failures to accept a connection, reload, remove a
segment or store an audit record. No test asserted the API's `storage_error`, `request_timeout` or `unavailable`.
The new tests found no wrong behavior. Four modes lacked a log line, and two a counter.

## Files as users save them

Daemon settings, rosters, trust, member and key files, tokens, alerts, scenarios and GML were rewritten with
other line endings, byte order marks, spellings and damage. Each gave the same output or an error. The daemon
settings were only checked for acceptance, because `config check` prints few values. The one ordinary form
that is refused is a signed roster whose names were [converted to NFD](roster-and-pki.md#what-is-signed).
