# The estimates behind a rule

## Problem

Of about 200,000 simulated schedules, 164 had a rule that passed too much (`rate`), 68 limited an innocent link (L2) and
15 passed less than the earlier peak (L3). Logging every input of `decide_limit` for a third of them showed that the
verdict table was rarely at fault. Its inputs were: each was an estimate whose assumption had stopped holding.

## Causes

| Broken invariant | Effect | Change |
|---|---|---|
| Evidence of clients is subject to false matches, like any other | One client's sample matched a flooded link, and the rule rose from 4 to 713 pps, the link's part of the capacity | A link without earlier SYNs needs two completed handshakes |
| The answered SYNs are a uniform sample | A class rule between the victim's probe and the victim passes mostly clients. 30 pps of them were scaled to 2,340, and the rule oscillated | No scaling behind an own outbound rule |
| A link's count bounds its rate | Backlogs and identical packets made samples imply up to 13 times the count | `LinkTraffic::max_pps` replaces a flag, and also covers groups that overlap |
| A peak is a rate that occurred | A mirror that was held for 12 s gave 19,350 pps for a flood of 1,500, and a capacity of 2,300 for 200 | After a silence, packets above the earlier peak count as late |
| A rule needs a measure of the clients | A probe lost its disk, no ceiling was left, and the rule fell to the share | Such a decision is provisional, and changes no lease |
| Every prefix of a signature is the flood's | A new client's /24 with 1% of the traffic joined the flood's prefix: 26 of the L2 failures | Each prefix needs failed handshakes or weight of its own |
| Rates and labels are from the same time | A flood with a signature made clients retransmit. After it paused or ended, their peak met the rate test | The test stays off while those peaks are retained, and until the history of a paused flood is read |
| A ceiling describes the group | It covers a whole vector, so an alert with a port got the allowance of all ports | The alert's ports are a signature |
| Missing labels lead to more samples | With a flood older than the probes, 53 completed handshakes were too few to locate the clients, and no further large round followed | A provisional rule leaves its flood unexplained |
| An estimate is corrected when it is known to be wrong | The ingress's first class rates stayed for 20 s | A class that is 3 times too high is lowered at once |
| A route hides answers for long | After a partition, an overloaded victim answered none of one link's burst, which turned the rate test on | Not for a link with many handshakes in the last minute |
| A missing ACK was not sent | A held mirror cut off the ACKs of the last round trip, and 18 of 18 handshakes on a clean link failed | A busy input that falls silent is a gap |
| A batch's packets arrived during its interval | Empty batches left the window, so the backlog after them implied 42,000 pps for 460 | A silence belongs to the next batch |
| The margin covers one count's error | The victim's ceiling had one margin per probe, which hid a flood of 300 pps | One margin |
| The profile has every link's clients | It has only completed handshakes. A flood from the prefixes of clients with hidden answers became a signature that condemned their link | A signature of foreign sources needs a failed handshake on the link, or its ceiling exceeded |
| A link's peak reached the victim | A probe that was paused for 90 s reported a peak from a flood that had ended | Such a peak creates no limit |
| Few outcomes mean hidden answers | Three completed handshakes of 47 expected turned the rate test on | One completed handshake keeps it off |
| A crowd multiplies the peak | It multiplied the margin too, so that 317 pps passed for a crowd of 30 | Only the peak is scaled |
| A header value makes a flood of any size suspect | A victim without a probe saw 13 pps of a new vector, which is within the margin | An alert that names the vector suffices |

The first eleven changes were measured in groups, on the failed schedules:

| After | `rate` | L2 | L3 |
|---|---|---|---|
| None | 164 | 68 | 15 |
| False matches, uniform answers, ports, provisional rules, paused floods | 39 | 54 | 3 |
| Prefixes of a signature | 39 | 25 | 3 |
| Peaks, lowered classes | 16 | 25 | 2 |
| The count as a bound | 14 | 18 | 2 |

## Wrong guesses

- A client's SYN has one path, so its handshake was ignored if it had two. But a client that leaves the alliance on an
  unprobed link and returns has two, and its link was then limited. A count of two needs no path, and works at the ingress too.
- The first test of a signature's prefixes looked only for completed handshakes. Most of those clients' answers took another route.
- The third-highest second as the victim's capacity would ignore backlogs, but a flood of one second would then give no capacity at all.
  It was not built.

## Small copies of the clients

Behind a class rule each unverified client sends two SYNs, so the count cannot show a flood below three times the clients.
Handshakes cannot either, because the rule drops the flood. The rule therefore kept twice the clients' rate for first
SYNs, and removed 0 to 0.2% of a flood as large as the clients.

| Option | Result |
|---|---|
| Pass a fixed part of the first SYNs | Not built: congestion may lose 20% of the ACKs, so that part would have to be as large as the clients |
| Subtract the unverified clients from the drop counter | Not built: the ingress would need their rate, and not every back end counts drops |
| Be strict, and let the limit end | The flood returns for a whole trace every 65 s, which L4 forbids |
| Be strict, and restore the allowance after 35 s without a sign of the flood | **Chosen.** 92.4% of 400 pps beside 400 pps of clients is removed over 200 s, and over 99% of the clients connect |

A larger flood shows in the counts, and is never let through. After a flood has ended, new clients lose their delay 30 s sooner.

## The other vectors of a young flood

An alert 0.4 s into a flood of eight vectors limited the SYNs at once and the rest after 5 s. The first guess was right but
insufficient: rates are means over 3 s of samples, so the other vectors looked normal. Rounds now stay urgent while the
victim's rate is twice what the samples imply. The second cause was worse. Where inbound probes stand in for the victim's,
a link with a rule reported no rate at all, so no further vector or changed signature on it could start a round. A poll of
such a link now draws 256 samples, and scales the count by the part that no rule matches. Subtracting the rule's own count
was rejected, because it is up to 2 s older.

## Left as it is

| Failure | Why no change was made |
|---|---|
| Clients rise in a probe's fifth second, after the ceiling is learned | Learning five whole seconds takes up to six, and would learn a flood that starts at 5 s |
| A slow ramp enters a short profile, so that a small entry is under 8 times the signature's normal rate | Scaling that rate by the link's part of the ceiling would condemn a link whose clients all match |
| A mirror is held before a count has any peak | Its backlog equals a short pulse. The rule is too loose for up to 60 s |
| A flood falls under a fifth of its link's SYNs, and the class rule stays open | A lower threshold would never release a link with scanners |
