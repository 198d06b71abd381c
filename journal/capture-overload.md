# An overloaded capture thread

A reader that is slower than its input keeps its ring full. It then records every packet one ring's length after its arrival,
which is seconds at 64 MiB, and no lookup searches that late. Its rates show only what it reads.

| Option | Result |
|---|---|
| Let the kernel drop | The lag above. The link matches no sample, so its entry is not named |
| Discard the whole backlog | The entry was named in 0.4 s, but at 5 times the capacity the corrected rate varied from 23,000 to 57,000 for 60,000 packets/s. An overloaded probe at the victim gave no handshake an outcome, because each was near a total gap |
| Skip blocks at random, reading one with the probability 3 / backlog | Chosen. The lag is steady, and a client's ACK is lost independently of its SYN |

A paused reader must not skip: its backlog is worth reading. The two differ in whether the backlog shrinks by a quarter in 100 ms.
A pause fails that check once, so skipping starts at the second failure.

## Rates

Lost packets are assigned to the packets recorded since the previous loss. Scaling the whole open time slice at each loss also preserves
the total, but multiplies the first packets again and again: at a factor of 10, the first 20 ms had two thirds of a second's weight, and a
filter's rate was 11% off. Scaling once at the slice's end gives a flood's lost packets to the traffic before its onset.

A gap in a tunnel's sequence numbers counts only if the loss is sustained, and if the kernel has not counted the same frames. A single
jump may be an outage or a restarted counter.

A starved reader's rates were still off by 19 to 99%. A slice's count, its lost packets and its lag came from different moments: losses were reported only after up to
20 ms of reading, the lag had the resolution of the thread's pauses, and an overflow moved it to zero while the ring was full. A drain now ends at its first skip, the lag is interpolated
between marks, and an overflow counts when the reader reaches it. With drains of up to 1 ms instead, a reader that paused for 250 ms was still 31 to 48% off in `OverloadTest`.
A rate's window also extends until it has a second of arrivals. With real daemons, the median error of a run fell from 17 to 67% to 3 to 10%, in four runs each, but single readings were still off by 100%.

I had blamed the coarse arrival time. The causes were three others, of which `OverloadTest` reproduces the first two:

| Cause | Fix |
|---|---|
| A drain reported its lost packets, made several system calls, and only then reported its progress. A slice that ended between the two had the packets without their time | The recorder applies both under one lock |
| A second without a read counted as a silence of the link, so the next packets were spread over it, although the arrival time had done so already. Rates were up to 66% too low | A growing lag is no silence |
| The watches' counts were taken under another lock than the slice's | One visit takes all |

In three runs with real daemons before and nine after, a run's median error fell from 9 to 15% to 0 to 5%. The largest error of eight runs was 2 to 24%, against 17 to 26% before, and in one run a reading was off by 100%.
I did not catch that one's cause. A reader that gets no CPU time for 3 s gives such a reading in `OverloadTest`, so the window now extends by the lag.

A loss that waits for packets to stand for it now also expires in arrival time, not after 500 ms of the reader's pause.

A `capture_drops` gap of one bucket with a `lost_fraction` of 0 was no loss. It was the gap of a flow with a partial checksum, which one packet in 65,536 has by chance, and its fraction was a constant.
It is now the bucket's uncertain flows per packet.

## Handshakes

With a lost fraction L, a client's handshake looks incomplete with the probability L. Only the fraction 0.1 (1 - L) / L of the missing ACKs
counts, which leaves the clients one per ten completed handshakes, as on a link with per-packet load balancing. A flood needs
correspondingly more SYNs to be shown by its handshakes.

Adjacent gaps merge into one with the largest fraction. With each drain's own fraction, one drain that skipped nearly everything made the whole
overload look total: the entry's share fell to 0.35 instead of 0.75, and an overloaded victim's entries took 4 s or more at a factor of 1.6.
A gap therefore has the mean fraction of the last second.

### A flood that looked legitimate

An overloaded probe at the victim often left a SYN flood unlimited. A debug log showed 86 completed handshakes, all from before the flood, and no failed one among 5,000 samples.

| Cause | Fix |
|---|---|
| The thinning used the gap's fraction, which merging makes the worst of the whole overload | The loss is counted from each SYN until its ACK is due |
| A paused reader delivers no segments, which counted as a stalled mirror and so as a total gap | Silence is measured in arrival time |
| A block of 256 KiB took a starved thread several pauses, so the lag exceeded 1 s, another total gap | Blocks of 64 KiB |
| Handshakes from before the overload were all kept, and those during it only in part | The sample is uniform over both |
| Thinned failures can show a flood but not its absence, yet the verdict was `legitimate` | Above the ceiling it is `undecided` |

Shedding by flow would keep handshakes whole, and was not built. In the probe it needs each frame parsed, which is most of the cost that it should shed. In the kernel's filter it cannot
read tunnels, and a flood of one flow would be kept or lost entirely.

The thinning assumes that an ACK is lost independently of its SYN. Clients so close that both are in one block lose none, so at a factor of 10 a flood must be 25 times those clients
instead of 1.4 times.
