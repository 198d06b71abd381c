# Sampled links

## Problem

A transit ISP has flow export on every port and a mirror on none. With 3ceab89, a link without a probe was never named and hosted no limit,
IPFIX was rejected as "sFlow version 655884", and a member without probes had no detector and no rates.

## Evidence

| Option | Result |
|---|---|
| Feed the sampled packets to an unmodified probe | At 1:100 it names the link, with 26 pps for 3,000. At 1:2,000, 4,096 samples give 2 matches, and the test needs 16. It also answers "not seen" for the other 4,094 |
| The link answers `unknown` for each sample that it lacks | Correct, but every sampled link becomes a gap. 300 customer links times 4,096 samples exceed an answer's 2^20 pairs (calculated) |
| Send the link's headers through an alliance-wide round, as for links that hide an entry | Gives paths, and so reentries and IXP crossings. It costs a second request and a round at every member, and that stream has no handshakes, so its groups would not be the victim's. Not built |
| **Return the headers with the answer, and look them up only at the victim's probes** | Chosen. One local lookup. The result is added to the victim's own stream as an ordinary entry, so verdicts, rules, proposals and renewals are unchanged. The rates travel in `flow_links`, which 3ceab89 ignores |

The price is that a sampled entry has no path. A reentry on a sampled link is listed as an ingress. Two first guesses were wrong:

- The member's outbound entry was to stay beside the sampled one. With one probe, on the victim's link, that limited all of the victim's clients and counted the flood twice.
  `sampled_entries.cc` now removes the downstream limit while the sampled link's works.
- A sampled IXP port was spared if the round's samples matched another member's outbound port. One round after that member's limits, they no longer
  did, but the port's headers were still the flood's, and the whole port was limited. The members' peak counts now decide.

Having the hosting member compare the order's samples with its own headers was dropped: the requester got them from that member, so the echo proves nothing.

The victim's manager crashed when one of its probes failed a flow lookup for such headers: the labeller removed them, and each link's index range stayed.
A checker (a model) found it by isolating that probe. The batch is now discarded.

## Measurements

At 1:2,000, from the first packet of a flood. The host was shared, with a load average of about 110 on 32 cores.

| Setup | Named after |
|---|---|
| Simulated time, 1 Mpps of SYNs, an alert at the start | 0.25 s |
| Namespaces, pmacct's sfprobe, the probe's detector, UDP reflection; three runs | 0.52 s each, polled every 0.1 s |

The namespaces delivered only 0.53 to 0.77 Mpps, and the rates from pmacct's samples were 0.30 to 0.49 Mpps. Its capture probably dropped the rest.
On an idle machine, with 20 senders and four pmacct processes that each take a quarter of the sources, 1.08 to 1.09 Mpps were named after 0.38 to 0.39 s.
The entry's last rate was 1.16 Mpps in one of those runs and 0 in two, in which only one of the member's two replicas got the export.

## Where the collector runs

A probe process would give one copy of the state, but a first-day member would need a further daemon, certificate and connection, and
`PacketBatch` has no weights. In the manager, each replica needs its own copy of the export, which `[sflow]` already required.
`SampleProvider` lets it run the probe's detector, ceilings and profiles. It runs them on the sum of all sampled links. Ceilings per link would be sharper, but
one sample a second is 2,000 pps, and the allowance for that error is 32 times the sampling rate on each link.

## Rates

A probe's last second does not work. At 1:2,000 a single sample of a client is a second of 2,000 pps, which would renew a limit of 50 pps.
A fixed window of 10 s follows a flood's start and end 10 s late. The window therefore grows to 100 samples, and stops at a second that differs by 3 standard deviations.
A test with softflowd twice read 5,720 pps for 4,000. Batches of 286 samples every 1.43 s give exactly that, because their empty seconds looked like the flood's start. Letting a single empty second
extend the window failed for young floods: three batches fit into three seconds before any gap shows. Each batch is now spread over the interval since the previous one, and
the window ends at the newest batch until the next is overdue. For periods of 5 ms to 1.9 s, the error is under 15% from the second batch on. The records' own timestamps would
also date the first batch, but sFlow has none.

A flow record counted at its arrival makes a 60 s transfer a one-second spike of 60 times its rate. Counted at its own timestamps, the
last second is always nearly empty, and the exporter's clock matters. Spreading it over the same duration after its arrival keeps steady rates right.

## Shares

Each sampled link kept the share from its last count, and the probed entries had a total of their own. When an exporter died, its link left both
totals but kept its share: 118% on real daemons. A flood that was listed at a sampled link and at its member's outbound link made 200%. Shares that
exceed 100% are now bounded by each entry's part of the listed rates, with the outbound copy subtracted.

## A revoked limit

The outbound limit that replaces a revoked one drops the sampled link's headers before the victim can confirm them. The entry then read `no_flood`,
and an approval brought no rule back. A lease that awaits approval was already kept by its link's counts, and every declined one on a sampled link
now is. Its order has no samples, which the hosting member never used. On real daemons, the rule returned 1.3 s after the approval (one run).

## Frame sections

pmacct 1.7.7's nfprobe has no setting for them. softflowd 1.1.0 sends them, and showed two gaps that messages built from the RFC had not. Its records have no
input interface, so all were discarded. Mapping them to an exporter's only link would give a router's whole traffic to that link, so `default_ifindex`
is explicit. And it pads each section to 1,390 bytes, of which `sectionExportedOctets` are real: a truncated header was completed with zeros.

## libfixbuf

Debian 12 has 2.4.1, under the LGPL 3. With messages built for the purpose, that version

- returned 1,000,000 records from a message of 33 bytes whose template has a length of 0, at which the test stopped,
- read 7 bytes past a set that is shorter than its template, and
- kept 68 bytes for each of 100,000 unknown elements.

By its source, it also translates NetFlow 9 only for input that it reads itself, and cannot convert a packet section of fixed length. So Bifrost reads the
set headers and templates of both protocols, and gives libfixbuf checked templates and one data set at a time. The guards
are longer than a record decoder would be, so the library could be removed without a loss.
