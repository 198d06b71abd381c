# Control traffic on a flooded link

A 30 Gbit/s flood on a 10G link drops two thirds of everything inbound, the managers' packets too. The victim's outbound
direction still works. With TCP alone, the first limits often got out, because they need no reply, but answers, names
and renewals did not: TCP takes loss as a reason to wait, and the flood does not yield.

## Options

A chain of three members with 40 ms round trips, eight incidents, random loss toward the victim, one run per cell on a
shared host. The checker read only API responses and the routers' rule changes. Each cell is the slowest name and the
slowest limit.

| Transport | 50% loss | 90% loss |
|---|---|---|
| TCP, as in 3ceab89 | 2.6 s; 0.15 s | No name; 44 s, and one lease lapsed |
| TCP with BBR, a 20 ms minimum and 1 s maximum retransmission timeout, linear timeouts and no slow start after idle | 5.0 s; 0.18 s | One name of eight; 2.7 s |
| **The TLS stream in repeated datagrams while TCP stalls** | 0.25 s; 0.13 s | 0.26 s; 0.11 s |

Tuned TCP still sends one copy per timeout. At 90% loss a segment needs ten on average and 44 for one in a hundred, and
a handshake needs several such segments in a row.

Self-contained signed datagrams, as in DOTS (RFC 9132), were not built, for these reasons:

- A first round has 50 to 150 kB of samples, and the answers of 40 members tens of kB. They need reassembly and selective
  repetition anyway.
- They would need their own encryption, replay protection, certificate checks and clock offsets. Carrying the TLS
  stream keeps the existing ones, and nothing above the transport changes.
- Anyone could make a manager verify a signature per datagram.

QUIC has the congestion control that causes the problem, and Debian 12 has no stable library.

## Design

- **One stream, two carriers.** Datagrams carry TLS ciphertext with its offset, and the receiver takes each byte from
  whichever carrier delivers it first. No message is lost or reordered by a switch, and blocked UDP changes nothing.
- **The kernel detects the stall.** `SIOCOUTQ` and `TCP_INFO` show what TCP has not delivered, so a healthy connection
  sends no further message, and a frozen peer, whose kernel still acknowledges, gets no datagram.
- **Copies follow the measured loss,** for a residual loss of 5% per round: 5 at 50%, and 29 at 90%. Acknowledgments are
  repeated too. Only the lossy direction pays.
- **A fixed rate replaces congestion control:** 2,500 datagrams a second per connection, 500 in the first second without an acknowledgment,
  and 40,000 per manager. On a path whose loss the datagrams cause themselves, they take up to that rate from other
  traffic for as long as a manager has data to send.
- **A connection can start in datagrams,** behind a cookie. Otherwise a manager that restarts during the flood stays
  cut off. Once the loss ends, a TCP connection replaces it.
- **TCP is abandoned after lagging for 10 s.** Its backoff reaches two minutes, and its backlog would fill the send queue.

## Total loss

Nothing can bring a name to a victim that receives no packet, but its leases need not lapse. Two things stopped renewals.
The heartbeat timeout closed a connection whose outbound direction worked, and a renewal needed a nonce under 10 s old.

| Option | Verdict |
|---|---|
| Keep reporting such a peer as connected | Every request would wait for its timeout at a peer that is simply dead |
| The ingress renews on its own, for a time that the victim signs in advance | A dead victim's lease would outlive P3's 120 s |
| **Report the disconnection, keep the connection for orders, and let a renewal state its nonce's age** | Chosen |

The age is measured from the nonce's arrival and reduced by the possible drift, so the lease still starts no later than
the order was signed. A delayed order extends nothing. The age applies only to a live lease, so it creates none.

## What failed

- With 256 segments taking turns, 90% loss left 70 kB/s of a possible 240. The stream waits for its oldest segment, which
  got one copy per 100 ms. With 32, the same test delivers over 80 kB/s.
- The first version kept duplicating for 10 s after any stall, at the full rate. In a run on a busy host, stalls
  spread to paths without loss, and limits took up to 3.8 s at 50% loss. The copies probably added to a queue. Datagrams now slow down while unanswered, and end
  when TCP recovers on a path without loss.
- The lab's preloaded library cannot emulate loss, because TCP has already acknowledged what it holds back. Hence the TUN relay.

## Other faults

| Fault | Found | Result |
|---|---|---|
| 500 ms per `fsync` | Limits took 0.15 s, but an alert's response took 5 to 9 s: events, registers and checkpoints were separate transactions of four syncs each | One transaction, and a response after the confirmation timeout. 2.5 s |
| A router with 250 changes/s | Not the limit. With 150 alerts in 1 s the managers answer `busy` first, and the retries take 2 to 4 s | Unchanged |
| 300 ms round trips | The first incident needs several round trips of TCP's slow start. Its ping waits behind the samples, so a healthy neighbor is hedged | Unchanged: 2.4 s, then 0.8 s |
| Loss and return of the hub or of 30% of the members; expired certificates | Nothing | Tests and benchmark cases |
| An hour of churn | An enforcer rewrites all closed incidents, up to 16,384, with each close, and each closed incident keeps five registers, up to 65,536 | Unchanged. Forgetting by age would let a replica that was down for longer resume a closed incident |

The first hour-long run was invalid. The lab polled every closed incident four times a second, which took half a core of the victim's
manager after ten minutes. Hence `poll_until_s`.

The median limit of the incident benchmark is 10 ms later than with 3ceab89. With one incident at a time the two differ by at most 7 ms in either direction, so
the cause is probably CPU time. Profiles on a shared host showed no single function: `PrefixIndex`'s constructor and the flow table rose most, by 0.8% and 0.4% of the samples.

## A takeover without counts

A victim that received nothing withdrew its limits 65 s after its last count, if a replica took over 10 to 20 s after that count. The new driver inherited the flood's time, but
dated the last count to the takeover, so the flood seemed to have ended before the counts did. It now dates that count by the flood, unless the report shows a low one.
