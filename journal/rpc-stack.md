# RPC stack

## Problem

Every node is a process: about 800 in the demo and 9,000 in the largest single-machine lab. A query
is one small call per member and per probe, so the cost per call matters more than bandwidth. The
kernel's limit of 32,768 process identifiers counts threads, which allows about three per process.
The transport must also measure clock offsets with a true error bound, because a wrong translation
turns into a wrong `not seen`.

## Options

CPU of both ends per echoed call, in µs, over loopback with mutual TLS. Client and server were
threads of one process pinned to one core of a busy 32-core AMD EPYC VM. Three alternating runs of
each; all are shown. `bifrost-bench rpc` measures our transport. The other programs were throwaways.

| | 200 B | 200 B, 16 in flight | 16 kB | 16 kB, 16 in flight | Threads |
|---|---|---|---|---|---|
| Blocking TCP without TLS (the floor) | 16, 17, 18 | | 16, 19, 19 | | 2 |
| gRPC 1.51, asynchronous unary calls | 51, 77, 86 | 36, 52, 54 | 87, 104, 134 | 91, 97, 239 | 41 to 42 |
| gRPC 1.51, one synchronous stream | 51, 58, 64 | 24, 27, 34 | 101, 132, 142 | 69, 81, 117 | same process |
| Ours, one write per message | 35, 37, 40 | 17, 22, 24 | 45, 46, 70 | 50, 51, 80 | 2 |
| **Ours, one write per loop iteration** | 24, 27, 30 | 2.2, 2.7, 3.1 | 42, 55, 56 | 38, 45, 56 | 2 |

We chose our own framing. gRPC's thread count alone rules it out for the lab. A lone small call costs
1.6 times the floor, which has neither `epoll` nor encryption.

Coalescing by itself gains 8 times for concurrent small calls and little for large ones. It uses no
timer: the first `send` posts a flush, which runs when the current callbacks end. I expected that to
cost something for a lone call. It measured cheaper instead, and I did not find out why.

The first runs were not pinned. The same lone call then cost 36 to 90 µs, and gRPC's 132 to 326 µs.
That is the more realistic figure on a loaded machine, and too noisy to compare variants.

Asio's TLS stream was not built or measured. OpenSSL transforms byte strings here
(`rpc/tls_session.h`), which keeps Asio out of the TLS code and holds no buffer for an idle
connection.

## Clock offset

The usual NTP estimate takes the sample with the shortest round trip in a window. We keep two bounds
instead: the best lower and the best upper one, which may come from different heartbeats, each aged
by 1,000 ppm. It needs constant memory and assumes nothing about symmetry. A property test checks
the bound under random delays and drift. In a unit test, ten seconds of 900 ms and 100 ms one-way
queueing leave the error below 12 ms, where the latest sample alone would give 500 ms.

A clock slewed faster than 1,000 ppm, or a suspended host, breaks the bound until a heartbeat
contradicts it. The old bounds are then dropped, and the contradiction is added to the error.

## Failure detection

"Received something recently" misses a one-way partition, so liveness requires a new echo. Silence
measured in real time would make a resumed process declare all its peers dead, and take over their
incidents. Silence is therefore measured on a clock that stops while the local tick is late.

In a lab with a 20 ms round trip on the busy machine, 16 freezes of a manager showed in its
neighbor's API after 0.86 to 1.41 s, and each resumption within 0.03 s.

## Costs that remain

- An idle connection between managers costs 154 to 169 µs of CPU per second, both ends together.
  That is 80 µs per heartbeat exchange, three times a call on a hot connection. It extrapolates to
  two cores for 12,000 connections. Faster failure detection would cost proportionally more.
- A handshake costs 2.0 to 2.6 ms.

## Wall clock offsets after a local step

In simulation seed 199661 a manager restarted with a wrong clock, and a trace arrived 0.17 s after
another step. The peers' clocks should have corrected it. Their offsets, however, were stored relative
to the local wall clock, so until the next heartbeat every peer seemed to have stepped too. `PeerClock`
now stores the peer's wall clock relative to its monotonic clock. With the same change in the simulated
transport, the seed's failures fell from 10 of 20 timings to none.

## Timeouts and limits in 0.4.0

| | Between managers | With a probe or an enforcer |
|---|---|---|
| Interval | 0.5 s | 3 s |
| Unresponsive after no new echo for | 1.2 s plus the round trip | 7.2 s plus the round trip |
| Closed after a further | 5 s | 5 s by the manager, 60 s by the other end |

A pause of the local process counts as at most one interval. Each heartbeat carries the sender's
`scheduling_delay_ms`, whose [overload allowance](../docs/queries.md#overload) extends the timeout and the
interval between neighbors. A peer that omits the field keeps the usual interval.

| Resource | Limit | Beyond it |
|---|---|---|
| Send queue | 32 MiB per peer; 256 KiB once all queues together hold 256 MiB | The message is refused |
| Pending inbound handshakes | 128 plus one per peer | The oldest one of the host with the most is closed |
| Inbound handshakes from one IPv4 address or IPv6 /64 | 512 at once, then 20 a second plus 2 per peer at that address | The connection is closed before TLS starts |
| The same from all addresses that are not a peer's | 1,024 at once, then 400 a second | The same |
| Requests for a newer roster | One a second, and one in 30 s to a member that did not supply it | The request waits |
| Rosters sent to a peer | One per announced version, then one in 10 s | The request is ignored |
| TCP connect, whole handshake | 2 s per address, 10 s | Redial after a random delay that grows from 20 ms to 1 s |
