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

## Handshakes

With a lost fraction L, a client's handshake looks incomplete with the probability L. Only the fraction 0.1 (1 - L) / L of the missing ACKs
counts, which leaves the clients one per ten completed handshakes, as on a link with per-packet load balancing. A flood needs
correspondingly more SYNs to be shown by its handshakes.

Adjacent gaps merge into one with the largest fraction. With each drain's own fraction, one drain that skipped nearly everything made the whole
overload look total: the entry's share fell to 0.35 instead of 0.75, and an overloaded victim's entries took 4 s or more at a factor of 1.6.
A gap therefore has the mean fraction of the last second.
