# Bug notes by topic

Each note has one bug's finder, symptom, cause, fix or failed attempts, cost and test, as of its time.
[The known issues](../docs/known-issues.md) say which are open now. Later bugs are in their topic's [entry](README.md).

## Capture, mirrors and digests

- [Interfaces that were down or absent took a probe's other links down](bug-interface-fault-affects-other-links.md)
- [A hidden VLAN tag gave "not seen"](bug-hidden-vlan-tag-not-seen.md)
- [A tunnel accepted any sender by default](bug-tunnel-accepts-any-sender.md)
- [An atomic fragment header hid an IPv6 SYN flood](bug-atomic-fragment-hides-syn-flood.md)
- [A stream that overlaps a broken one is no replacement](bug-broken-predecessor-leaves-gap.md)
- [A cached summary hid a gap that was learned later](bug-cached-summary-hides-gap.md)
- [A correction of a sender's clock was a lasting mirror delay](bug-clock-correction-is-a-mirror-delay.md)
- [A switch's discovery frames are coverage gaps](bug-discovery-frames-are-gaps.md)
- [A probe with an empty disk kept no samples until a manager connected](bug-empty-probe-keeps-no-samples.md)
- [Several capture threads ignore missing sequence numbers](bug-fanout-ignores-sequence-numbers.md)
- [MSS clamping changes a packet's digest](bug-inserted-mss-option.md)
- [A mirror delay was forgotten after 75 s](bug-lasting-mirror-delay.md)
- [A late mirror stream denies its packets](bug-late-mirror-stream.md)
- [Long IPv6 extension headers hide a flood](bug-long-extension-headers.md)
- [The documented pipeline hides tcpdump's exit](bug-netcat-hides-exit.md)
- [A new tunnel sequence counter hides an outage](bug-new-sequence-counter-hides-loss.md)
- [The end of one of several streams is no gap](bug-one-of-several-streams-ends.md)
- [Two swapped tunnel packets counted as the loss of thousands](bug-reordered-tunnel-counts-as-loss.md)
- [A restart acknowledged an evicted bucket](bug-restart-acknowledges-evicted-bucket.md)
- [A restarted probe forgot how many streams it had](bug-restart-forgets-streams.md)
- [A short carrier loss is no gap](bug-short-carrier-loss.md)
- [Part of a probe's start counts as recorded](bug-slow-probe-start.md)
- [Capture waited for the write of the stream count](bug-stream-count-write-blocks-capture.md)
- [A summary omitted the gap of a lagging input](bug-summary-omits-input-lag.md)
- [A probe deleted segments that it could not read](bug-unreadable-segment-deleted.md)
- [A probe's reload closed working inputs](bug-probe-reload-not-atomic.md)
- [Each reload that changed an input leaked 127 MiB](bug-reload-leaks-staging-memory.md)
- [One flipped bit in `rates.sqlite` kept a probe from starting](bug-damaged-rates-prevent-start.md)

## Traces and paths

- [A slow member off the flood's path delayed the limits of a new entry](bug-retry-budget-delays-new-entry.md)
- [Repeated datagrams collapse a slow control link (partly open)](bug-datagrams-collapse-slow-link.md)
- [A gap on many links made a member's whole answer invalid](bug-gap-on-many-links.md)
- [A LAG's missing probe counted as a random loss, or as zero](bug-lag-probe-outage.md)
- [A LAG's missing probe got the victim's own downloads limited](bug-lag-outage-limits-downloads.md)
- [The counts of limited floods kept new floods unlimited](bug-counts-starve-first-rounds.md)
- [Refused rounds were repeated without a backoff, and then lost their priority](bug-refused-rounds-repeat-without-backoff.md)
- [An early limit hit a customer link that only returned the flood](bug-early-limit-on-returning-customer-link.md)
- [Traces delayed an incident at a slow hub](bug-traces-delay-incident-at-slow-hub.md)
- [An ended flood was never named if its round got `busy`](bug-busy-round-is-never-repeated.md)
- [A busy manager answered "not seen" for a capture with a wrong clock](bug-busy-time-check-gives-not-seen.md)
- [Clients behind a queue of seconds were named and limited](bug-queued-acks-look-like-a-flood.md)
- [A member or probe with a round trip of seconds was never named or limited](bug-slow-member-is-never-limited.md)
- [A slow probe on an idle link of the victim's member delayed every entry](bug-idle-slow-probe-delays-entries.md)
- [A probe that was late once delayed a limit by two rounds](bug-limits-after-a-late-probe.md)
- [`bifrost trace --time any` reported expired packets as not seen](bug-any-time-trace-hides-expiry.md)
- [A trace with a wrong clock reported expired packets as not seen](bug-expired-packets-not-seen.md)
- [A SYN proxy at the victim's member hid a flood](bug-filtered-flood-not-sampled.md)
- [A mirror's backlog got a transit link limited](bug-mirror-backlog-names-transit.md)
- [A trace is complete without a new member](bug-new-member-omitted.md)
- [A limit at the victim's member hid the entry behind it](bug-own-limit-hides-entry.md)
- [A trace of repeated packets named an innocent entry](bug-repeated-packets-false-link.md)
- [Clients' retransmissions hid an unprobed entry](bug-retransmissions-hide-unprobed-entry.md)
- [A trace is refused for another upload's prefix](bug-shared-batch-refused.md)
- [A slow member stayed unreached after its outage](bug-slow-member-stays-unreached.md)
- [A stalled inbound mirror got a transit link limited](bug-stalled-inbound-mirror-names-transit.md)
- [An expired capture is "not seen" and gets a false path](bug-trace-false-path.md)
- [Outbound links with transit were misjudged](bug-transit-link-misjudged.md)
- [An unprobed entry behind a reentry was not named](bug-unprobed-entry-behind-reentry.md)
- [The first round of a young flood lacked its unprobed entry](bug-young-flood-sampled-inbound.md)

## The detector, ceilings and profiles

- [The new addresses of a wider prefix were not learned during an incident](bug-wider-prefix-stays-unlearned.md)
- [The backup omitted the sampled links' ceilings and profiles](bug-backup-omits-flow-rates.md)
- [A busy link raised every host's ceiling](bug-busy-link-inflates-ceilings.md)
- [An evicted host counted as silent, and got no signature](bug-evicted-host-is-silent.md)
- [A flood on one IPv6 /64 got a rule for its whole /48](bug-ipv6-network-flood-alerts-site.md)
- [A SYN flood on one host alerted its busy /16](bug-host-flood-alerts-busy-prefix.md)
- [Ordinary traffic left a flooded host 96 samples a second](bug-neighbors-starve-samples.md)
- [A ceiling missed a rise in the probe's fifth second](bug-ceiling-misses-fifth-second.md)
- [Clients of an open port hid a SYN flood from the detector](bug-clients-hide-unanswered-syns.md)
- [Floods on two hosts made the detector report their whole prefix](bug-detector-reports-whole-prefix.md)
- [`doctor` stopped the probes from learning](bug-doctor-stops-learning.md)
- [The detector took a fragmented transfer for a flood](bug-fragmented-transfer-detected.md)
- [A host's alert was judged by its prefix's ceiling](bug-host-judged-by-prefix-ceiling.md)
- [A failover to a standby link lost the victim's profile](bug-idle-link-profile-ignored.md)
- [An IPv6 /64 had the ceiling of its /48](bug-ipv6-network-ceiling.md)
- [A periodic job that more than doubles a vector is a signature (open)](bug-job-above-base-ceiling.md)
- [Beside many active hosts, established services became signatures](bug-many-hosts-shrink-profile.md)
- [One NTP response disabled the detection of NTP reflection](bug-ntp-client-hides-reflection.md)
- [An overlapping roster prefix discarded learned ceilings](bug-overlapping-prefix-discards-ceilings.md)
- [A port's peak was the rate of its whole vector](bug-port-peak-of-whole-vector.md)
- [The profile learned a flood before its alert](bug-profile-learns-flood.md)
- [Rare normal packets prevented a signature](bug-profile-samples-unweighted.md)
- [A rare service left the profile and was limited](bug-rare-service-leaves-profile.md)
- [Retransmissions to an unreachable victim got innocent links limited](bug-retransmissions-exceed-ceiling.md)

## Handshakes, replies and the victim's own flows

- [A full flow table hid floods of ACKs and UDP](bug-full-flow-table-hides-flood.md)
- [A download of few flows was limited while a LAG's probe was down](bug-lag-outage-limits-large-flows.md)
- [Other hosts' connections displaced the proof of a download](bug-full-flow-table-limits-downloads.md)
- [Other hosts' clients set the ACK timeout](bug-neighbors-set-ack-timeout.md)
- [Fast Open clients and health checks counted as failed handshakes](bug-acceptable-acks-ignored.md)
- [Bursts of input shortened the measured ACK delay](bug-ack-delay-underestimated.md)
- [The ACKs of clients that had just moved to a link were limited](bug-acks-of-rerouted-clients.md)
- [A UDP flood passed for the victim's own download](bug-answered-udp-flood.md)
- [A flood from port 53 passed for the replies to its own answers](bug-answers-counted-as-queries.md)
- [Forged sources within the alerted prefix got the victim's link limited](bug-backscatter-within-the-destination.md)
- [A batched mirror gave no handshake an outcome](bug-batched-mirror-hides-handshakes.md)
- [Ordinary clients excused floods of resets and ICMP errors](bug-clients-excuse-error-floods.md)
- [A flood with hidden answers counted as clients](bug-clients-stand-for-hidden-flood.md)
- [Clients vouched for a flood on split paths](bug-clients-vouch-for-flood-on-split-paths.md)
- [Constant attempts to reach a closed port became a signature](bug-closed-port-attempts-limited.md)
- [Ended transfers used up the connected hosts](bug-connected-hosts-exhausted.md)
- [A rise in the clients' delay looked like a SYN flood](bug-delayed-acks-look-like-flood.md)
- [Slow clients that retransmit were limited](bug-delayed-clients-retransmit.md)
- [Clients that had left kept a flood with hidden answers unlimited](bug-departed-clients-hide-flood.md)
- [The victim's download was limited as a flood](bug-download-limited.md)
- [An ended transfer hid a flood's signature](bug-ended-transfer-hides-signature.md)
- [Too few handshakes passed a small flood](bug-few-handshakes-pass-small-flood.md)
- [The ICMP errors of forged hosts' firewalls were limited](bug-firewall-errors-name-link.md)
- [Clients were limited while a partition held their SYN-ACKs](bug-held-answers-limit-clients.md)
- [ICMP errors of forged hosts got their link limited](bug-icmp-errors-name-forged-hosts.md)
- [A small link's answers were taken for hidden](bug-joined-handshakes-look-hidden.md)
- [A lasting gap at the victim prevented every limit of a copied SYN flood](bug-lasting-gap-prevents-limit.md)
- [A late mirror got clients with split paths limited](bug-late-mirror-limits-split-clients.md)
- [A small entry of a limited signature stayed undecided](bug-limited-signature-waits-for-acks.md)
- [Link samples judged rerouted clients by their rate](bug-link-samples-precede-answers.md)
- [Replies to the victim's own requests were limited](bug-own-replies-limited.md)
- [Per-packet load balancing made clients fail their handshakes](bug-per-packet-balancing-fails-handshakes.md)
- [The first replies to a rise of queries were limited](bug-query-onset-limited.md)
- [Resets of forged hosts were limited after the clients declined](bug-resets-after-clients-decline.md)
- [Replies to a resolver with one socket were limited](bug-resolver-socket-limited.md)
- [A flood of one packet was never limited beside retransmitting clients](bug-retransmissions-hide-identical-flood.md)
- [Sampled queries counted as unanswered](bug-sampled-queries-count-as-unanswered.md)
- [A flood that saturated the victim's link was legitimate](bug-saturated-victim-link-hides-flood.md)
- [Slow SYN-ACKs gave no handshake](bug-slow-answers-ignored.md)
- [Slow clients left no room for a download](bug-slow-clients-displace-download.md)
- [Clients whose ACKs took 5 s failed their handshakes](bug-slow-clients-fail-handshakes.md)
- [Solicited traffic hid floods](bug-solicited-traffic-hides-flood.md)
- [A steady transfer hid a flood from the rate test](bug-steady-transfer-hides-surplus.md)
- [Without the victim's probe, a SYN flood is legitimate](bug-syn-flood-without-victim-probe.md)
- [Unanswered queries to many servers excused a reflection flood](bug-unanswered-queries-excuse-flood.md)
- [Clients were limited whenever a probe did not detect a split](bug-undetected-split-limits-clients.md)

## Signatures and verdicts

- [Clients that the victim had learned only provisionally became a signature](bug-provisional-clients-become-signature.md)
- [A new signature got a crowd's links limited](bug-new-signature-limits-crowd.md)
- [A flood on a new prefix got not even a proposal](bug-no-proposal-without-ceiling.md)
- [A prefix's ACK rule got a host's clients a SYN rule](bug-prefix-ack-rule-causes-syn-rule.md)
- [The limit on a pulsed SYN flood ended between its pulses](bug-clients-refute-hidden-pulse.md)
- [An order moved to the link's clients after its flood](bug-order-moves-to-clients.md)
- [A later `udp` order throttled pinned DNS responses](bug-udp-order-throttles-dns-pin.md)
- [A saturated victim was within its budget](bug-gate-load-omits-traffic.md)
- [Innocent links were limited for good within the budget](bug-gate-load-counts-twice.md)
- [Other incidents' drops opened the gate, or were missing from it](bug-other-incidents-drops-in-gate.md)
- [An alert with a source port left a UDP service's flood unlimited](bug-port-alert-hides-udp-service.md)
- [A flood from several source ports was legitimate on a busy link](bug-port-signatures-hide-each-other.md)
- [Missing data turned the gate off, or kept it shut](bug-missing-data-disables-gate.md)
- [A crowd beside a signature was limited from a limited link's samples](bug-link-samples-lose-crowd-flag.md)
- [A burst of clients was limited as a flood pulse](bug-client-burst-limited-as-pulse.md)
- [A burst of connections to another port was a signature](bug-connection-burst-is-signature.md)
- [A client's constant polls were limited](bug-constant-polls-limited.md)
- [Counts and samples from different times were judged together](bug-counts-from-another-time.md)
- [A UDP crowd was limited beside a SYN flood](bug-crowd-beside-syn-flood.md)
- [An earlier peak on another link hides a flood](bug-earlier-peak-hides-flood.md)
- [A flood waited 60 s after one with a signature had ended](bug-flood-after-a-signature.md)
- [A flood behind an operator's rule was listed as legitimate](bug-flood-behind-pinned-rule-not-named.md)
- [A flood was split into signatures that did not contain it](bug-flood-split-into-signatures.md)
- [A SYN flood to closed ports or unused addresses was legitimate](bug-flood-to-closed-ports.md)
- [sFlow beside probes gets clients limited](bug-flow-samples-limit-clients.md)
- [A fragmented reflection gets a rule on long UDP packets](bug-fragments-get-length-signature.md)
- [Floods that probes or routers cannot separate from clients](bug-inseparable-traffic.md)
- [A late alert hides a flood that copies the clients (open)](bug-late-alert-hides-second-flood.md)
- [A length signature missed SYNs before MSS insertion](bug-length-signature-after-mss-insertion.md)
- [A flood of many IP protocols gets a rule on all traffic](bug-many-protocols-limit-all-traffic.md)
- [A minor service that rose beside a flood became a signature](bug-minor-service-becomes-signature.md)
- [Missing data got clean links limited](bug-missing-data-counts-as-zero.md)
- [A flood from one new prefix is missed beside another flood](bug-new-prefix-flood-beside-another.md)
- [Normal traffic became a signature](bug-normal-traffic-becomes-signature.md)
- [The ceilings of other traffic hid a flood](bug-other-traffic-hides-flood.md)
- [A host's driver limited a crowd beside a prefix's signature rule](bug-outlier-limits-innocent-link.md)
- [A partial or learned view of the victim hid entries](bug-partial-view-hides-flood.md)
- [The source port decided between polls and a flood](bug-port-decides-between-polls-and-flood.md)
- [A change in the mix of services hid a small reflection](bug-rising-service-hides-reflection.md)
- [Short pulses pass for rerouted traffic](bug-short-pulses-not-named.md)
- [A signature with normal matches was ignored on a busy link](bug-signature-flood-within-ceiling.md)
- [A UDP flood from one source is missed within the victim's ceiling](bug-single-source-udp-flood-within-ceiling.md)
- [Floods with a header value got no signature](bug-small-and-repeated-floods-lack-signature.md)
- [An earlier, higher peak hid a pulse](bug-stale-peak-hides-pulse.md)
- [A TTL signature matched nothing at the entry](bug-ttl-signature-misses-entry.md)
- [A mean over the window hid a short flood](bug-window-mean-hides-short-flood.md)

## Rates and shares

- [Drops before the probe had the clients' packet size](bug-hidden-drops-get-clients-size.md)
- [A rule that dropped only part of its flood read `limited`](bug-partly-effective-rule-reads-limited.md)
- [An entry's share is too low behind an overloaded probe of the victim](bug-share-behind-overloaded-victim-probe.md)
- [Intersecting signatures passed more than the capacity](bug-intersecting-signatures-exceed-capacity.md)
- [An alert with a port counted other ports' handshakes](bug-answer-rate-of-other-ports.md)
- [A held mirror made a plain rule pass the whole flood](bug-backlog-inflates-capacity.md)
- [The clients' rate omitted links without answers](bug-client-rate-omits-other-links.md)
- [A DNS flood's rule ignored the tolerated rate of its UDP alert](bug-dns-rule-ignores-udp-rate.md)
- [An earlier saturation lowered the class for retransmissions](bug-earlier-saturation-lowers-class-rate.md)
- [A minute after a mirror's backlog, a rule passed the whole flood](bug-expired-silence-inflates-capacity.md)
- [A wider incident's first shares omitted what another incident dropped](bug-first-shares-omit-other-incidents-drops.md)
- [An entry that was limited before it was named had too high a share](bug-hidden-entry-share.md)
- [A flood that matched two leases was counted twice](bug-flood-counted-by-two-leases.md)
- [A growing flood made its victim look saturated](bug-growing-flood-saturates-victim.md)
- [The inbound rate included what own rules drop](bug-inbound-rate-includes-drops.md)
- [A flood that moves between two links leaves half of the capacity unused (open)](bug-moved-flood-leaves-capacity-unused.md)
- [The offered rate is doubled under a prefix's and a host's rule](bug-offered-rate-doubled.md)
- [Offered rates were too low, doubled, or 0 when unknown](bug-offered-rates-wrong.md)
- [An operator's rate was not the rate that passed](bug-operator-rate-ignored.md)
- [An outbound entry's offered rate included its transit](bug-outbound-offered-rate-includes-transit.md)
- [An outbound rule passed more than its share](bug-outbound-rule-exceeds-tolerated-rate.md)
- [A pause before a flood gave wrong first shares](bug-pause-taken-for-limit.md)
- [Drops were missing on a bridge, and counted twice beside an `xdp` input](bug-drops-misplaced-around-probe.md)
- [Rates and shares omitted what a rule drops before the probe](bug-rates-omit-drops-before-probe.md)
- [Shares added up to 1.7 if clients reentered between two flooded links](bug-reentering-clients-inflate-shares.md)
- [Rules passed the wrong rate beside other floods and alerts](bug-rule-uses-wrong-rate.md)
- [Wrong shares of detours and of newly found entries](bug-shares-of-detours-and-new-entries.md)
- [A slow probe of the victim gave wrong shares and late names](bug-slow-probe-gives-partial-shares.md)
- [Two stray failed handshakes lowered a rule to 1 pps](bug-stray-failures-lower-rule.md)
- [The automatic tolerated rate fell after a lift](bug-tolerated-rate-falls-after-lift.md)
- [Each signature on a link passed a multiple of its share](bug-tolerated-rate-per-signature.md)
- [A flood that an upload named had the share of its link's earlier traffic](bug-upload-names-flood-with-old-share.md)

## Leases and enforcers

- [A closed limit read `active` while another enforcer was down](bug-close-beside-missing-enforcer.md)
- [A blackholed victim's clients keep a plain SYN rule](bug-blackholed-victim-keeps-rule.md)
- [Under overload, a lease that the victim has not learned of lapses or outlasts its close](bug-unreported-lease-under-overload.md)
- [Ordinary clients ended the limit of an ACK flood](bug-connected-clients-end-limit.md)
- [The default lowest rate exceeds the promised margin](bug-default-min-rate.md)
- [A lease that a driver discovered stayed for another 65 s](bug-discovered-lease-lingers.md)
- [A download kept the rule of an ended flood in force](bug-download-keeps-rule.md)
- [An empty `never_limit_sources` was ignored](bug-empty-exemption-list.md)
- [An enforcer that lost its last link kept its rules](bug-enforcer-without-links-keeps-rules.md)
- [Withdrawing a lease placed a fallback on a transit link](bug-fallback-after-withdrawal.md)
- [A lease of another vector kept a lifted entry's fallback](bug-fallback-ignores-vector.md)
- [Known limits of leases that have no fix yet](bug-lease-limits-without-a-fix.md)
- [A lease outlived its lifetime across a host suspend](bug-lease-outlives-suspend.md)
- [A lease stayed at the enforcer that its link had left](bug-lease-stays-at-old-enforcer.md)
- [A limit lapsed during its flood](bug-limit-lapses-during-flood.md)
- [A reloaded `never_limit_sources` was not applied while the entry's probe was down](bug-new-exemption-waits-for-probe.md)
- [An entry whose probe was down got no fallback](bug-no-fallback-without-probe.md)
- [Rules stayed after a reload to dry run](bug-reload-to-dry-run-keeps-rules.md)
- [A reloaded `min_rate_pps` waited for the next renewal](bug-reloaded-min-rate-waits.md)
- [Replacing an enforcer interrupted its limits and lost its drop counts](bug-replaced-enforcer-leaves-gap.md)
- [Replies kept the rule of an ended reflection flood](bug-replies-keep-rule.md)
- [A restarted manager granted five leases a second](bug-restarted-manager-grants-slowly.md)
- [After an enforcer's restart, a lower `min_rate_pps` waited for the renewal](bug-restored-lease-keeps-min-rate.md)
- [In a full table, a later signature takes the rule of a running flood](bug-signature-takes-rule-of-running-flood.md)
- [A transfer that ignores loss kept an ended flood's rule](bug-transfer-that-ignores-loss-keeps-rule.md)

## Rules on a reflection's requests

- [A rule on forged requests dropped a second site's queries by default](bug-undeclared-site-loses-queries.md)
- [A second upstream was limited and listed as a spoofer](bug-second-upstream-named-as-spoofer.md)
- [A second spoofer without the first one's signature got no rule](bug-second-spoofer-lacks-signature.md)
- [A lift did not end an ordered rule on the requests](bug-lift-ignores-request-order.md)
- [Signs of real queries did not hold for 10 minutes](bug-signs-of-real-queries-forgotten.md)
- [Closes and aggregates ignored the leases on a reflection's requests](bug-request-leases-lack-life-cycle.md)
- [An aggregate for a full member withdrew its hosts' rules on the requests](bug-aggregate-withdraws-request-rules.md)
- [A prefix alert cut a pinned rate on the requests](bug-prefix-alert-undercuts-request-rate.md)
- [A gap ended the rule on requests from an unprobed link](bug-gap-ends-outbound-request-rule.md)
- [A rule on the requests outlasted them](bug-request-rule-lingers.md)
- [An NTP client got no rule on the requests until its next poll](bug-ntp-client-delays-request-rule.md)
- [A restarted driver searched for a reflection's requests 10 s late](bug-restart-delays-request-search.md)

## Data planes

- [One rule with port ranges reset FRR's session and ended all others](bug-port-ranges-reset-frr.md)
- [An XDP rule on a bond dropped nothing](bug-xdp-on-bond-drops-nothing.md)
- [A FlowSpec byte rate passed many times the rule's packet rate](bug-flowspec-byte-rate-passes-flood.md)
- [A FlowSpec route kept its flood's packet size and throttled the clients](bug-flowspec-keeps-flood-packet-size.md)
- [A host's redirect bypassed its prefix's limit, and redirects exceeded `max_rules`](bug-redirect-bypasses-prefix-limit.md)
- [Flow records gave rules that matched none of their flood](bug-flow-records-give-wrong-rule.md)
- [Announced sampling rates were misread by factors of up to 1,000](bug-flow-sampling-rates-misread.md)
- [A flow record's packets were spread over the wrong time](bug-flow-counts-cover-wrong-interval.md)
- [A second protocol or a duplicated datagram doubled a link's rate](bug-flow-packets-count-twice.md)
- [A SYN-ACK reflection in flow records opened no incident](bug-flow-syn-acks-count-as-acks.md)
- [3 MB of long flows blocked a manager for 9 s](bug-flow-records-stall-manager.md)
- [A router-wide rule hid another sampled entry](bug-router-wide-rule-hides-sampled-entry.md)
- [The sampled links' normal peak was learned from wrong counts](bug-flow-ceilings-learn-wrong-counts.md)
- [Five forms of flow export were misread](bug-flow-export-forms-misread.md)
- [Missing flow export counted as no traffic](bug-missing-flow-export-reads-zero.md)
- [An entry was `limited` while its rule dropped nothing](bug-limited-without-drops.md)
- [An XDP rule outlived its revocation](bug-xdp-rule-outlives-revocation.md)
- [A reload to a stricter `sampled_link_mode` kept an unapproved rule](bug-reload-ignores-sampled-link-mode.md)
- [A crash-looping enforcer kept its routes at GoBGP](bug-crash-loop-keeps-routes.md)
- [With the manual's BIRD configuration, an enforcer's pause ended its limits for a minute](bug-bird-error-wait-time.md)
- [Behind a bit rate, the drops were missing from the entry's rate](bug-bit-rate-hides-drops.md)
- [A lease is active although its rule sees no packet](bug-active-rule-limits-nothing.md)
- [A FlowSpec lease stayed announced without its route](bug-announced-without-route.md)
- [A revoked rule stayed in force after a change of back end](bug-changed-data-plane-keeps-rules.md)
- [A restarted enforcer adopted an egress chain without its interface](bug-egress-chain-without-hook.md)
- [Over 1,152 extension headers evaded an XDP rule](bug-extension-headers-evade-xdp.md)
- [FlowSpec keeps the byte rate of a flood's former packet size](bug-flowspec-stale-byte-rate.md)
- [A ping flood's limit broke path MTU discovery](bug-icmp-limit-breaks-path-mtu.md)
- [An outbound ICMPv6 limit dropped neighbor discovery](bug-icmp-limit-drops-neighbor-discovery.md)
- [A restored rule stays for 30 s](bug-idle-listing.md)
- [Unusual IPv6 extension headers evaded nftables rules](bug-ipv6-headers-evade-nftables.md)
- [A rule whose gate was flushed stayed `active`](bug-nftables-flushed-gate.md)
- [Other applications' nftables tables crash or stall the enforcer](bug-nftables-foreign-tables.md)
- [nftables ignored a length condition for packets with IPv4 options](bug-nftables-ignores-length-with-options.md)
- [An nftables rule limits another link on a macvlan](bug-nftables-limits-macvlan-link.md)
- [A flood to a VRRP address passes an active nftables rule](bug-nftables-macvlan.md)
- [Truncated user data in an nftables rule is read out of bounds](bug-nftables-user-data-overread.md)
- [The verified class dropped parallel connections](bug-parallel-connections-dropped.md)
- [Two schedules that the stricter checker rejects](bug-rules-in-series-time-out-clients.md)
- [A slow socket router gets all rules again after every listing](bug-slow-router-reinstalls-rules.md)
- [A slow socket router is disconnected without end](bug-slow-socket-router.md)
- [Two tc enforcers replace each other's filter](bug-tc-enforcers-replace-filter.md)
- [A tc filter for ARP ends the limits on its interface](bug-unrelated-tc-filter.md)
- [An enforcer's new `pin_directory` kept a probe from restarting](bug-moved-pins-prevent-probe-start.md)

## Aggregates

- [Slow alerts for the hosts of a flooded prefix opened no aggregate](bug-slow-host-alerts-open-no-aggregate.md)
- [A second flood on the same hosts got no aggregate](bug-second-flood-gets-no-aggregate.md)
- [An aggregate closed its hosts' incidents early](bug-aggregate-closes-its-hosts.md)
- [An aggregate dropped its alerts' ports](bug-aggregate-drops-ports.md)
- [An aggregate left a gap in a full rule table](bug-aggregate-gap-in-full-table.md)
- [A second flood of a third of an aggregate's hosts is misjudged](bug-aggregate-hides-second-flood-of-many-hosts.md)
- [The pinned rate of an aggregate could be multiplied by its hosts](bug-aggregate-multiplies-pinned-rate.md)
- [An aggregate was retired while its hosts were flooded](bug-aggregate-retired-while-flooded.md)
- [An aggregate replaces working host rules by one that passes the flood](bug-aggregate-with-busy-host-passes-floods.md)
- [Aggregates misjudged their hosts](bug-aggregates-misjudge-hosts.md)
- [A full member's aggregate lost its lift, or outlasted a close](bug-capacity-aggregate-lifetime.md)
- [A member's aggregate prevents the fallback](bug-capacity-aggregate-prevents-fallback.md)
- [An earlier close blocked a full member's aggregate](bug-close-blocks-capacity-aggregate.md)
- [A host that left an aggregate took a redundant rule](bug-host-takes-redundant-rule.md)
- [A later host within a member's aggregate is not limited](bug-host-within-capacity-aggregate-not-limited.md)
- [A new flood of one aggregated host got a rule for the whole prefix](bug-prefix-rule-for-flood-of-one-host.md)
- [An aggregate's rule lapses between short pulses](bug-prefix-rule-lapses-between-pulses.md)
- [An aggregate limited all its hosts while one was flooded](bug-prefix-rule-outlasts-floods.md)
- [A refused aggregate left its hosts without rules](bug-refused-aggregate-limits-nothing.md)
- [A full enforcer made its member aggregate another enforcer's hosts](bug-full-enforcer-aggregates-other-enforcer.md)
- [Alerts for the hosts of a /22, or their close, froze both managers](bug-alert-burst-freezes-managers.md)

## Alerts, closes, merges and overrides

- [A clock step changed a silence](bug-clock-step-changes-silence.md)
- [A change that had lost got status 200](bug-lost-change-is-confirmed.md)
- [A `udp` rule limited a link that was lifted for `dns_response`](bug-udp-rule-ignores-dns-lift.md)
- [A `udp` override ended the pin or lift of a `dns_response` incident](bug-udp-override-ends-dns-override.md)
- [Closing a `udp` incident ended a `dns_response` incident](bug-udp-close-ends-dns-incident.md)
- [A token named `bifrost` acted as the manager](bug-token-named-like-the-manager.md)
- [Alerts for other hosts ended a silence](bug-alerts-evict-silence.md)
- [A prefix's repeated alert replaced a host's acknowledged rate](bug-acknowledged-rate-replaced.md)
- [A pinned link was named after a restart or during a partition](bug-adopted-override-names-link.md)
- [An alert was answered with a closed identifier](bug-alert-gets-closed-identifier.md)
- [An alert joined an incident for one packet length](bug-alert-joins-length-incident.md)
- [An alert was lost to an earlier close](bug-alert-lost-to-earlier-close.md)
- [A close blocked the limits of another incident](bug-close-blocks-overlapping-incident.md)
- [Closing a prefix closed another incident](bug-close-ends-widened-incident.md)
- [A close stored no hold against the detector](bug-close-without-hold.md)
- [A closed incident's lift returned in the next incident](bug-closed-lift-returns.md)
- [A closed incident's rule returned](bug-closed-rule-returns.md)
- [The detector undid a close during a partition](bug-detector-undoes-close-during-partition.md)
- [The detector undid an operator's close](bug-detector-undoes-close.md)
- [A duplicate incident restored a closed rule](bug-duplicate-restores-closed-rule.md)
- [An incident closed itself during its flood](bug-flooded-incident-closes-itself.md)
- [The close of one flood hid another from the detector](bug-hold-blocks-other-vector.md)
- [A hold against the detector ended too late or too early](bug-hold-ends-at-wrong-time.md)
- [Host alerts evicted their own prefix](bug-host-alerts-evict-prefix.md)
- [A late close ended the incident that was opened after it](bug-late-close-ends-newer-incident.md)
- [An incident whose close was lost absorbed alerts](bug-lost-close-blocks-limits.md)
- [A merge changed an acknowledged tolerated rate](bug-merge-changes-tolerated-rate.md)
- [A merge discarded the entries of an ended flood](bug-merge-discards-entries.md)
- [A merge discarded overrides](bug-merge-discards-overrides.md)
- [Joins, merges and aggregates discarded tolerated rates](bug-merge-discards-tolerated-rate.md)
- [A merge replaced a host's rule by one that missed its flood](bug-merge-replaces-host-rule.md)
- [Merged alerts removed one of the last 200 closed incidents](bug-merged-alerts-evict-closed-incident.md)
- [A wider alert took a merged host out of its incident](bug-merged-record-changes-incident.md)
- [Overlapping incidents removed and installed one rule without end](bug-overlapping-incidents-withdraw-rule.md)
- [An order named a legitimate link, and its rate flapped](bug-override-changes-verdict.md)
- [A wider alert changed the traffic of a lift](bug-override-scope-after-widening.md)
- [An alert that beat a close was cancelled, or had the wrong settings](bug-successor-has-wrong-settings.md)
- [A later alert moved a host to another incident](bug-widening-moves-host-between-incidents.md)
- [An alert without a vector restored, moved or lost a host's settings](bug-widening-splits-incident.md)
- [A wider alert dropped exempt sources](bug-wider-alert-drops-exemptions.md)
- [A report for a wider prefix undid an aggregate's close](bug-wider-report-undoes-close.md)

## Replicas, disks and restarts

- [An enforcer's restart let a partitioned replica undo a lift](bug-enforcer-restart-undoes-lift.md)
- [Versions that were ahead of all clocks misordered and refused changes](bug-versions-ahead-of-clocks.md)
- [A standby without the enforcer took over, and a limit expired](bug-takeover-without-enforcer.md)
- [A driver without one of its own nodes kept the incident](bug-driver-lacks-own-node.md)
- [A partitioned replica still overruled some lifts](bug-later-opening-overrules-lift.md)
- [A missed rate blocked the last replica's new limits](bug-missed-rate-blocks-limits.md)
- [Impaired replicas replaced each other after every round](bug-impaired-replicas-alternate.md)
- [A stalled disk blocked the replies to changes](bug-stalled-disk-blocks-replies.md)
- [A retry at another replica left two results](bug-retry-at-other-replica-differs.md)
- [An `ETag` from a faster clock replaced a later change](bug-skewed-etag-wins.md)
- [A confirmed alert was not resumed because another copy got 503](bug-refused-copy-blocks-resumption.md)
- [An alert that was replicated late was forgotten](bug-late-alert-is-no-activity.md)
- [A closed incident listed a later flood](bug-closed-incident-lists-later-flood.md)
- [A partitioned driver overruled confirmed settings](bug-partitioned-driver-undoes-lift.md)
- [The victim's last manager placed no new limit](bug-surviving-manager-places-no-limit.md)
- [A change got 409 although it was in force](bug-applied-change-gets-conflict.md)
- [The retention horizon deleted an open incident](bug-horizon-deletes-open-incident.md)
- [An evicted tombstone reopened a closed incident](bug-evicted-tombstone-reopens-incident.md)
- [A restart deleted retained incidents](bug-restart-deletes-retained-incidents.md)
- [After a restart without the other replica, an alert undid a lift](bug-alert-after-restart-ignores-lift.md)
- [The manual's backup omitted the archive behind a symbolic link](bug-backup-omits-archive.md)
- [A backup of a running manager lacked its changes](bug-backup-omits-wal.md)
- [A restart after a long log emptied the list of ended leases](bug-checkpoint-drops-ended-leases.md)
- [A restart forgot closed incidents](bug-checkpoint-omits-closed-incidents.md)
- [Only one replica knew that a revoked lease's incident was closed](bug-close-known-at-one-replica.md)
- [A closed incident's findings depended on the replica](bug-closed-findings-differ.md)
- [A full or damaged disk stopped a manager, or hid events](bug-damaged-event-log.md)
- [A change that waited at a paused replica replaced a later one](bug-delayed-change-replaces-later-one.md)
- [A manager could not start after a transient sync error](bug-failed-commit-prevents-start.md)
- [A replica with a full disk ignored changes and looked healthy](bug-failing-disk-stops-replication.md)
- [A crash just after the first round lost its names](bug-first-name-stored-late.md)
- [An isolated replica replaced a closed incident's findings](bug-isolated-replica-rewrites-findings.md)
- [A wiped or restored disk counted toward the quorum](bug-lost-disk-counts-as-history.md)
- [An open incident lost its named entries](bug-named-entries-not-stored.md)
- [An older override or rate replaced a newer one](bug-older-change-wins.md)
- [A restarted replica acknowledged changes with one copy](bug-one-copy-after-restart.md)
- [A paused replica reopened a closed incident](bug-paused-replica-reopens-incident.md)
- [A second driver's rate stayed until the next renewal](bug-second-driver-leaves-its-rate.md)
- [An alert after a restart opened a second incident](bug-second-incident-after-restart.md)
- [A change with one copy is lost with that disk](bug-single-copy-lost-with-disk.md)
- [A replica with a stale history denied a lease and an entry](bug-stale-replica-denies-lease.md)
- [A close had no effect while the disk stalled](bug-stalled-disk-blocks-close.md)
- [A takeover raised a plain SYN rule eightfold](bug-takeover-forgets-saturation.md)
- [A takeover loses the profile of a wiped probe](bug-takeover-loses-profile.md)
- [A takeover gave a crowd the rate test](bug-takeover-rate-tests-crowd.md)
- [Replicas that share an overload take an incident from each other repeatedly](bug-takeovers-flap-under-overload.md)
- [A change got 200 although the log lacked it](bug-unstored-change-acknowledged.md)
- [Backups kept failing after a full disk was freed](bug-database-stays-locked.md)

## Revocations and approvals

- [An enforcer's wrong clock at its start ended a revocation's hold](bug-clock-step-ends-revocation-hold.md)
- [A revocation was `applied` while a moved link's old rule still dropped](bug-moved-link-revocation-applied.md)
- [A partitioned enforcer granted a lease despite a confirmed revocation](bug-partitioned-enforcer-misses-revocation.md)
- [An ingress granted no lease after its only manager restarted](bug-no-lease-after-only-manager-restarts.md)
- [An approval of a signature approved the whole vector](bug-approval-covers-wider-signature.md)
- [An approval lifted revocations of other addresses and incidents](bug-approval-lifts-other-revocations.md)
- [A conditional approval at a stale replica lifted a revocation](bug-conditional-approval-lifts-revocation.md)
- [A decision covered one identifier of a merged incident](bug-decision-lapses-after-merge.md)
- [An earlier approval undid a revocation after one lost disk](bug-earlier-approval-bypasses-hold.md)
- [On FlowSpec a revocation made the limit stricter](bug-flowspec-revocation-keeps-route.md)
- [A repeated approval lifted a newer revocation](bug-repeated-approval-lifts-revocation.md)
- [Restoring all nodes undid a revocation that the requester reported](bug-restore-undoes-reported-revocation.md)
- [The retry of a failed approval lifted a newer revocation](bug-retried-approval-lifts-revocation.md)
- [A revocation did not cover the other targets of its incident](bug-revocation-misses-other-target.md)
- [A restarted manager answered a revocation with 404](bug-revocation-not-found-after-restart.md)
- [A revocation on one disk got 200](bug-revocation-with-one-copy.md)
- [`revoke --all` missed a lease whose revocation was just lifted](bug-revoke-all-misses-approved-lease.md)
- [Revoking all leases missed some and reported success](bug-revoke-all-misses-leases.md)
- [On FlowSpec, a revoked route returned through another link's lease](bug-router-wide-revocation-misses-links.md)

## Audit log, reports and drop totals

- [The list of spoofing links counted drops twice](bug-spoofing-list-counts-drops-twice.md)
- [A retried note was in the audit log twice](bug-retried-note-audited-twice.md)
- [The newest record named a rate that had lost](bug-newest-record-names-superseded-rate.md)
- [An export included internal notes by default](bug-export-leaks-internal-notes.md)
- [A short incident had more drops than offered packets](bug-drops-exceed-offered-volume.md)
- [The audit log hid a return to the automatic rate](bug-audit-log-hides-automatic-rate.md)
- [The audit log omitted an alert source](bug-audit-omits-alert-source.md)
- [A second close silenced the detector without an audit record](bug-second-close-not-audited.md)
- [A changed detector threshold was not audited if a later entry had the same prefix](bug-threshold-change-not-audited.md)
- [After a token's replacement, local commands were audited under a program's name](bug-cli-takes-a-programs-token.md)
- [After a restore, a closed incident reported a known rate of 0 and the strict policy](bug-lost-findings-read-as-zero.md)
- [An expired incident's audit records lacked its merged identifiers](bug-audit-filter-omits-expired-merges.md)
- [A lease that a replica listed had no report there](bug-listed-lease-without-report.md)
- [The abuse report lost its drop count](bug-abuse-report-loses-drops.md)
- [The abuse report omitted an incident's other targets](bug-abuse-report-omits-targets.md)
- [The audit log lacked an approved rule and its rate changes](bug-approved-rule-not-audited.md)
- [Audit filters omitted matching records](bug-audit-filters-omit-records.md)
- [A closed incident lacked its ended limits and drops](bug-closed-incident-loses-limits.md)
- [Drop totals were doubled or too low](bug-drop-totals-guess-counter-restarts.md)
- [Drop totals were doubled](bug-drops-counted-twice.md)
- [An enforcer's restart or pause changed a lease's rule or record](bug-enforcer-restart-loses-state.md)
- [The abuse report lacked the drops of an expired rule](bug-expired-rule-loses-drops.md)
- [The abuse report lacks the drops of a rule that is revoked during an enforcer's pause](bug-final-drop-count-lost.md)
- [One grant had two `lease_accepted` records](bug-grant-audited-twice.md)
- [Grants and revocations on a full disk had no audit record](bug-lease-audit-records-lost.md)
- [A lease's end was not recorded, or recorded wrongly](bug-lease-end-not-recorded.md)
- [Records of decisions that an enforcer passed on were repeated or wrong](bug-recovered-decision-records.md)
- [A lease that expired without managers and returned had neither audit record](bug-regranted-lease-lacks-records.md)
- [The restart of a router that runs its enforcer erased the drop counts](bug-router-restart-erases-drop-counts.md)

## Roster, certificates and onboarding

- [A prefix that moved from the roster to a publication lost its limits](bug-prefix-moves-to-publication.md)
- [A partial BMP table withdrew a prefix again and again, and an old one came back at a restart](bug-bmp-partial-table.md)
- [BMP peers with one link-local address counted as one peer](bug-bmp-link-local-peers.md)
- [`config check` passed secrets that a daemon cannot read](bug-config-check-passes-unreadable-secrets.md)
- [The prefix list lagged behind its `ETag`](bug-prefix-list-lags-its-etag.md)
- [The prefix lists of lost signing keys stayed in force](bug-lost-keys-keep-prefix-list.md)
- [A rotation right after a restore reverted the prefix list](bug-rotation-after-restore-reverts-list.md)
- [A rotation after a renewal revoked the keys before any reload](bug-rotation-after-renewal.md)
- [An enforcer could not start after the removal of its last link](bug-last-link-stops-enforcer.md)
- [After a key rotation, one lost disk undid confirmed changes](bug-rotation-discards-enforcer-copies.md)
- [The documented rotation of the node keys cut the member off](bug-rotation-locks-member-out.md)
- [A roster change or a restore isolated a member for good](bug-roster-ends-its-own-path.md)
- [A roster that had installed itself was forgotten or overlooked](bug-self-installed-roster-forgotten.md)
- [Nothing reported a replica's revoked signing key](bug-revoked-signing-key-unreported.md)
- [`token remove` deleted the webhook's secret](bug-token-remove-deletes-other-secret.md)
- [A stale or restored replica reverted the prefix list at every member](bug-stale-replica-reverts-prefix-list.md)
- [A restore lost the audit records of prefix changes](bug-restore-loses-prefix-audit.md)
- [One replica's smaller view of the prefixes replaced the other's at the probes](bug-replica-view-resets-probes.md)
- [The second RPKI cache took over only once](bug-second-rpki-cache-used-once.md)
- [After one interrupted RTR transfer, no later one applied](bug-interrupted-rtr-transfer.md)
- [An IPv6 prefix length above 128 in RTR aborted the manager](bug-rtr-prefix-length-aborts.md)
- [An unreachable RPKI cache was shown as connected for two minutes](bug-silent-rpki-cache.md)
- [A cache without any ROA ended all ROA protection](bug-empty-rpki-cache.md)
- [With XDP, `member add-link` creates a link that cannot be limited](bug-add-link-skips-xdp.md)
- [With TLS, the command line fails on the manager's host](bug-cli-fails-with-api-tls.md)
- [`config check` passes a wrong API key](bug-config-check-ignores-api-key.md)
- [A failed `roster install --trust` stops the manager from starting](bug-failed-install-changes-trust.md)
- [A failed reload replaces the API's tokens](bug-failed-reload-replaces-tokens.md)
- [The manual's steps for a pcap feed and FlowSpec gave a link that was never limited](bug-feed-link-has-no-enforcer.md)
- [The victim listed a limit as active after a roster had ended it](bug-forbidden-limit-shown-active.md)
- [A flood from a former member is never limited](bug-former-member-link.md)
- [`roster install` accepts a roster with which the manager cannot start](bug-installed-roster-prevents-start.md)
- [A roster that adds a member ends the limit on the link to it](bug-joining-member-ends-limit.md)
- [A removed manager keeps the enforcer](bug-removed-manager-keeps-control.md)
- [A replica that the roster had removed acknowledged changes](bug-removed-replica-acknowledges.md)
- [Onboarding commands reset the owner and group of the files that they replace](bug-replaced-file-lost-its-group.md)
- [A replaced sole manager ignored its removal](bug-replaced-manager-misses-removal.md)
- [A `[[replicas]]` entry keeps a removed manager connected](bug-replicas-entry-keeps-manager.md)
- [Separate `roster add` calls drop a neighbor](bug-roster-add-drops-neighbor.md)
- [`roster install` installed a roster that the manager refuses](bug-roster-install-ignores-accepted-version.md)
- [A member's removal is ignored or undone](bug-roster-removal-lost.md)
- [A manager with a stalled disk ignored a member's removal](bug-stalled-disk-delays-removal.md)
- [BMP from FRR published wrong prefixes for a peer with ADD-PATH](bug-bmp-add-path.md)
- [A BMP Peer Down with the O flag was ignored](bug-bmp-outbound-flag.md)
- [A replica with a dead BMP session republished its old table for good](bug-stale-bmp-session.md)
- [The link commands ignored probes with several links](bug-link-commands-and-shared-probes.md)
- [A reload ignored a node's new address while its previous process ran](bug-reload-ignores-new-address.md)
- [`config check` passed files from which a daemon cannot work](bug-config-check-passes-unusable-files.md)

## Hostile input and resource limits

- [The HTTP client waited for its timeout after a status below 100](bug-http-status-below-100.md)
- [A close with an ancient version blocked all later alerts](bug-ancient-version-blocks-alerts.md)
- [A name that was not UTF-8 corrupted the store](bug-invalid-utf8-corrupts-store.md)
- [A starting replica obeyed a session that was signed out](bug-starting-replica-accepts-ended-session.md)
- [`sign-out` ended no session if the name's case differed](bug-sign-out-name-case.md)
- [A prefix that was added to a token showed its previous holder's incidents](bug-added-prefix-shows-previous-holder.md)
- [A manager's failed reload applied the tokens](bug-failed-reload-applies-tokens.md)
- [Abandoned reads exclude every client](bug-abandoned-reads-exclude-clients.md)
- [One member's closes evicted another's](bug-closes-evict-other-members.md)
- [One requester's decisions evicted another's revocation](bug-decisions-evict-other-members.md)
- [Headers in segments bypass their limit](bug-http-header-limit.md)
- [An HTTP trailer aborts a daemon](bug-http-trailer-abort.md)
- [A member's invented leases erased closed incidents and delayed closes](bug-invented-leases-erase-incidents.md)
- [Invented members make every trace fail](bug-invented-members.md)
- [One member's answer blocks the victim's manager](bug-large-answer-blocks-manager.md)
- [A member's lease reports had no size limit](bug-lease-detail-unbounded.md)
- [A large Alertmanager notification blocked the manager](bug-notification-blocks-manager.md)
- [One requester took every rule of an enforcer](bug-one-requester-takes-all-rules.md)
- [Summaries and answers over 8 MiB are dropped](bug-oversized-messages.md)
- [One frame takes hundreds of megabytes](bug-parsed-frame-memory.md)
- [Invalid UTF-8 bypasses the log's throttle](bug-protobuf-log-flood.md)
- [Refused limits lowered the minimum rate](bug-refused-limits-lower-min-rate.md)
- [A relay obtained a false "not seen" in a trace](bug-relay-shifts-trace.md)
- [Repeating a victim's old query prevents its limit](bug-repeated-query-blocks-limit.md)
- [A repeated withdrawal blocked a limit](bug-repeated-withdrawal-blocks-limit.md)
- [A requester could fill another member's event log](bug-requester-grows-event-log.md)
- [One member's traces keep another victim's entry from being named](bug-traces-charged-to-other-victim.md)
- [A requester that understated its roster version could limit a member link](bug-understated-roster-version.md)
- [What the security model leaves unprotected](bug-unprotected-by-design.md)
- [An unsigned roster takes 1.4 GiB](bug-unsigned-roster-memory.md)
- [One upload blocks a manager with many prefixes](bug-upload-blocks-manager.md)
- [Concurrent uploads exceed 256 MiB](bug-upload-memory.md)
- [One member stalls another's probes for all victims](bug-watches-stall-probe.md)
- [Twenty incidents, or one upload, saturated a probe with 512 links](bug-incidents-saturate-probe-with-many-links.md)
- [A webhook's token crossed the network unencrypted](bug-webhook-token-unencrypted.md)
- [An exchange's member export could stop a manager](bug-ixf-file-stops-manager.md)

## Console, metrics, notifications and `doctor`

- [The timeline ended a running flood again and again](bug-timeline-ends-limited-flood.md)
- [A removed person kept access with the provider's token](bug-sign-out-spares-provider-tokens.md)
- [A reflection that was stopped at its spoofer was shown as not limited](bug-request-limit-missing-from-summary.md)
- [A public note on a wider incident reached no customer](bug-public-note-reaches-no-customer.md)
- [A merged incident showed the start of its widest alert](bug-merged-incident-has-late-start.md)
- [A later flood of one vector got no notification](bug-later-flood-of-one-vector-not-notified.md)
- [The timeline ended a flood whose prefix had lost its protection](bug-flood-ends-when-prefix-loses-protection.md)
- [Dialogs altered values that the operator had not touched](bug-dialogs-alter-untouched-values.md)
- [A dialog replaced a colleague's later change](bug-dialog-replaces-later-change.md)
- [Small faults of the console's navigation and layout](bug-console-navigation-and-layout.md)
- [The console misreported unconfirmed changes](bug-console-misreports-unconfirmed-change.md)
- [A customer could read the incidents of a prefix's previous holder](bug-claimed-prefix-shows-previous-holder.md)
- [A refused certificate or roster, and an enforcer's reload, were only logged](bug-refused-reload-not-reported.md)
- [One notification that always got 502 blocked all later ones](bug-webhook-502-blocks-queue.md)
- [A webhook's long outage lost notifications](bug-webhook-outage-loses-notification.md)
- [A later proposal on the same link was not notified](bug-later-proposal-not-notified.md)
- [A second wait for approval repeated the notification id](bug-approval-notification-after-mode-change.md)
- [The chart of an incident that closed itself lacked its flood](bug-chart-lacks-flood.md)
- [Merging charts read past the end of one](bug-chart-merge-reads-past-its-end.md)
- [The console's new incident replaced the tolerated rates of its hosts](bug-console-alert-replaces-host-rate.md)
- [The console omitted what an operator needs for a decision](bug-console-omits-decision-context.md)
- [An enforcer's failing disk and a manager's stalled one raised no alert](bug-disk-faults-raise-no-alert.md)
- [`doctor` passed although an enforcer lacked a link](bug-doctor-misses-missing-link.md)
- [`doctor` passed although floods from an unprobed edge link could not be limited](bug-doctor-misses-outbound-faults.md)
- [`doctor` passed at a manager that could not store](bug-doctor-passes-on-full-disk.md)
- [Four faults raised no alert or warning](bug-faults-without-a-warning.md)
- [A revocation without arguments had the wrong exit status](bug-revoke-usage-exit-status.md)
- [Charts showed an unknown rate, and the console a partly limited link, as facts](bug-unknown-rate-in-chart.md)
- [`BifrostEntryNotLimited` is silent or false](bug-unlimited-entries-gauge.md)
- [A flood without a rule was shown as limited](bug-unlimited-flood-shown-as-limited.md)
- [`bifrost_unlimited_entries` was 0 while an unreachable ingress passed the flood](bug-unlimited-gauge-omits-unreachable-entry.md)
- [Webhook identifiers were repeated, or differed between replicas](bug-webhook-identifiers.md)
- [Webhook notifications are lost or repeated](bug-webhook-notifications-lost.md)
- [Some changes were neither reloaded nor reported](bug-unreported-pending-restart.md)
- [The API's certificate expired without a warning](bug-api-certificate-expiry.md)
- [`doctor` passed a sampled link without an enforcer](bug-doctor-passes-unusable-links.md)
- [Nothing reported an enforcer that could not store registers](bug-enforcer-register-errors-unreported.md)

## Upgrades and downgrades

- [A backup from 0.4.0 was not recognized as a copy](bug-backup-of-040-is-trusted.md)
- [The upgrade from 0.3.0 gave busy links' hosts a ceiling of 20 pps](bug-converted-rates-omit-hosts.md)
- [A downgrade to 0.3.0 with a rule in force disables nftables limits](bug-downgrade-blocks-nftables.md)
- [A downgrade widened a rule](bug-downgrade-widens-rule.md)
- [A half-upgraded ingress got a rule without the signature](bug-half-upgraded-ingress-widens-rule.md)
- [The rule for any vector of release 0.3.0 stayed beside its replacements](bug-inherited-rule-drops-clients.md)
- [Upgrading managers before probes of 0.3.0 limited an innocent link](bug-managers-before-old-probes.md)
- [An override got 200 although the driver ignored it](bug-override-ignored-by-old-driver.md)
- [The upgrade from 0.3.0 closed an open incident](bug-upgrade-closes-open-incident.md)
- [An upgrade from 0.3.0 ended outbound nftables limits for about a second](bug-upgrade-removes-outbound-rule.md)
- [The victim's upgrade undid another member's revocation](bug-upgrade-undoes-revocation.md)
- [No daemon started after an upgrade on a full disk](bug-upgrade-on-full-disk.md)

## Tests and checkers

- [A large lab's routers fell behind](bug-lab-router-backlog.md)
- [A full disk failed CI, and the output did not say so](bug-full-disk-fails-ci.md)
- [The XDP restart test depended on the time that a restart takes](bug-xdp-restart-test-timing.md)
- [System tests that fail now and then](bug-intermittent-system-tests.md)
- [Console tests fail now and then](bug-browser-driver-port-race.md)
- [The history checker excuses more than the promises do](bug-checker-exemptions.md)
- [Tests were eased while the product stayed the same](bug-eased-tests.md)
- [Listed schedules that were diagnosed and not fixed](bug-schedules-without-a-fix.md)
