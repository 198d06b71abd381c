# Repeated datagrams collapse a slow control link (partly open)

**Found by** a tester, a model. With 4 Mbit/s between the victim's managers and the other members, and an alert every 1.5 s, 10 of 40 entries are limited within 30 s. With UDP blocked, all are within 0.7 s.

**Cause.** A full buffer counts as a TCP stall. The [datagrams](congestion.md) then take their own loss for a flood's, and answer it with more copies. On a simulated link of 4 Mbit/s, one connection sent 52 MB to deliver 3.6 of 6 MB.

**Failed attempt.** The segments of a backlog shared 128 copies per round, except the oldest. That delivered all 6 MB in under 18 MB, and passed the tests at 90% loss. Copies that fall with a segment's position sent 21 to 51 MB.
On real daemons only 5 of 40 entries were limited in time (one run), probably because all connections of two managers share the link, and each had its own budget. The change was dropped.

**Fix.** Loss cannot tell a flood from the datagrams' own overload, but only a slow link spreads out a burst. The receiver measures that spacing and reports the capacity.
On a slow path, TCP is left alone until it has delivered nothing for 1 s, and the datagrams' rate falls with the queue's delay. The simulator does not use this code.

Each step, with 40 entries on real daemons and a busy host:

| Design | Named in 10 s | Limited in 30 s |
|---|---|---|
| Before | 15 | 39 |
| A rate per connection from the measured capacity (two runs) | 27, 29 | 40 |
| The connections of a port share the rate, and an unmeasured one takes the others' capacity | 32 | 38 |
| No datagrams while TCP progresses | 34 | 40 |
| **One measuring burst per connection** (three runs) | 40, 40, 34 | 40 |
| UDP blocked | 40 | 40 |

Without that burst, TCP's initial windows had filled the buffer before the first datagram, and the measurement took 0.6 s, in which 4 MB were sent.

**Left.** The slowest limit takes 8 to 14 s, and 1 s with UDP blocked. One run of three missed the deadline for names. The cause was not traced. Slower links were not run.

**Cost.** 16 kB per connection and direction. Under a flood on a link below 20 Mbit/s, datagrams start after 1 s and have less rate; that was run only on the unit tests' simulated path.

**Tests.** In `PeerStreamTest`: `CopiesLeaveASlowLinkToTheStream`, `ProbedSlowPathLeavesShortStallsToTcp` and `SlowLinkWithLossStillDeliversAndAFastOneRegainsItsRate`.
