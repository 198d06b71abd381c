# Repeated datagrams collapse a slow control link (open)

**Found by** a tester, a model. With 4 Mbit/s between the victim's managers and the other members, and an alert every 1.5 s, 10 of 40 entries are limited within 30 s. With UDP blocked, all are within 0.7 s.

**Cause.** A full buffer counts as a TCP stall. The [datagrams](congestion.md) then take their own loss for a flood's, and answer it with more copies. On a simulated link of 4 Mbit/s, one connection sent 52 MB to deliver 3.6 of 6 MB.

**Failed attempt.** The segments of a backlog shared 128 copies per round, except the oldest. That delivered all 6 MB in under 18 MB, and passed the tests at 90% loss. Copies that fall with a segment's position sent 21 to 51 MB.
On real daemons only 5 of 40 entries were limited in time (one run), probably because all connections of two managers share the link, and each had its own budget. The change was dropped.

**Untried.** One rate per manager, which grows only while the delivered rate does. No datagrams for a backlog while TCP's selective acknowledgments show progress.

**Test.** `PeerStreamTest.KnownIssueCopiesCrowdOutTheStreamOnASlowLink`.
