# The benchmark of real clients

## Problem

Limits that removed 99% of a flood left 1 to 3% of the clients on its link connected. The lab models
clients, so it can only confirm its own assumptions. `bifrost-bench clients` uses the kernel's TCP.

## Keeping the measurement fair

- **Batches.** A flood that is paced in batches empties a token bucket once per batch, and a client's
  SYN between two batches finds tokens. Sending each packet at its own time would cost a core per
  cell. Instead the clients' kernel sends to a dead end, and the generator shuffles those packets into
  its batches. Without limits, a victim that serves a quarter of the SYNs then admits 55 to 64% of
  the clients; three independent attempts predict 58%.
- **Timer ticks.** With one round trip of 20 ms for all clients, XDP seemed much better than nftables
  against a repeating flood: 62 to 67% of the clients against 42 to 46%. Retransmissions fire on a
  tick, 20 ms is five ticks, and XDP's buckets refill on the tick. With round trips of 10 to 61 ms, the
  figures were 60 to 61% and 64%, and the figure without limits rose from about 49% to the predicted one.
- **Addresses.** Clients come from the whole address space, so that no prefix separates them from
  random sources. A copied SYN keeps a real client's options and TTL.
- **Counting.** The generator marks each packet's kind and phase in the DSCP, which no daemon reads.
  The counts at the victim are then exact, with no window edges.
- **Captures** are replayed with a new identification and sequence number in each loop. Otherwise
  their SYNs would look like retransmissions.

## What it found

[client-harm.md](client-harm.md) continues this list, and resolves its last two rows.

| Cell | Finding | Outcome |
|---|---|---|
| Decisions by onset, copied SYNs, SYN cookies | Clients fell from 100% to 3% | Replaced by labels and classes |
| Copied SYNs from the clients' prefixes | The flood took the verified class's 700 to 1,100 pps: 94 to 96% removed | Fixed: 99% |
| The same | Source signatures on the clients' most popular /24s accumulated: 98.8% of the clients after 170 s | Fixed: 100% after 150 s |
| DNS amplification | Signatures on a single length of ordinary traffic, once the flood was limited | Seen again in one run of 150 s, with no drop |
| SYN-ACK reflection | 96.6% removed. Three rules at the lowest rate of 100 pps pass 1.5%, and 1.9% of the capture is other traffic, mostly two steady UDP flows | Left as a miss. At the capture's own 56 kpps it is 97.4% |
| Repeating flood, native XDP with the probe on the same router | The probe counts only what passes, so each update lowered the retransmitted class, and with it the next count. Clients fell from 100% to 44 to 48% over 70 s. The default 8 s showed it only on an overloaded machine | Fixed by sizing from the link's peak: 100% over 130 s. The class still settles near the rate that passes (10,400 pps against 18,000 with nftables) |
