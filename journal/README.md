# Design journal

One entry per design decision: the problem, the options with their numbers, and what failed. An entry describes the code
at its time; [docs/](../docs/architecture.md) describes the present. A superseded entry names its successor at the top.

[bugs](bugs.md) indexes the notes on single bugs by topic. [open-bugs](open-bugs.md) has the causes of open ones without a test.

## Which links are limited

- [decision-core](decision-core.md): Verdicts from labelled packets.
- [progress-failures](progress-failures.md): Missed deadlines, gaps and late releases.
- [rule-estimates](rule-estimates.md): Why rules were too loose or too wide, and small copies of the clients.
- [signatures](signatures.md): Finding header values that only the flood has.
- [flow-labels](flow-labels.md): Proving samples by what the victim sends.
- [gate-load](gate-load.md): The load that the gate compares with the budget.
- [verdict-gate](verdict-gate.md): The budget, the victim's capacity, and rules that await an order.
- [handshakes](handshakes.md): Joining SYNs with their ACKs under a flood.
- [ceilings](ceilings.md): The rate that normal traffic stays under.
- [client-harm](client-harm.md): Limits that harmed clients, on every back end.
- [ambiguous-observations](ambiguous-observations.md): Floods and clients that give the same observations.
- [decision-baseline](decision-baseline.md): Labels compared with the onset rule of 0.3.0.
- [evidence-test](evidence-test.md): The bound on false matches.
- [attribution-failures](attribution-failures.md): Wrong shares, transit links and hidden entries.
- [path-reconstruction](path-reconstruction.md): Paths with unobserved links. *Partly superseded.*
- [path-delay](path-delay.md): Packets that take longer than the search window.
- [link-kinds](link-kinds.md): IXP ports and scrubbers.
- [sampled-links](sampled-links.md): Flow export in place of a probe.
- [ixp-peers](ixp-peers.md): Naming and limiting one peer of an IXP port.
- [routing-loops](routing-loops.md): Loops, the order of two entries, and stalled mirrors.
- [outbound-rates](outbound-rates.md): The own rate of an outbound link. *Partly superseded.*
- [hidden-entries](hidden-entries.md): Entries behind a limit. *Partly superseded.*
- [flood-test](flood-test.md): Onsets and baselines. *Superseded.*
- [onset-model](onset-model.md): One onset per incident. *Superseded.*
- [entry-life-cycle](entry-life-cycle.md): When an entry's limit starts and ends. *Superseded.*
- [further-vectors](further-vectors.md): More vectors after an alert without one. *Superseded.*
- [misbehaving-members](misbehaving-members.md): False rates from one member. *Superseded.*

## Incidents

- [retention-horizon](retention-horizon.md): Why an expired identifier stays deleted.
- [settings-versions](settings-versions.md): Orders of a replica that lacks a confirmed setting.
- [one-trip](one-trip.md): The order that travels with the query.
- [incident-driver](incident-driver.md): Which replica drives, and how alerts merge. *Partly superseded.*
- [aggregation](aggregation.md): When a prefix rule replaces host rules.
- [incident-latency](incident-latency.md): The floor of the time to limit, and what approaches it. *Partly superseded.*
- [critical-path](critical-path.md): What the slowest limits wait for, at 40 networks and in a burst.
- [round-latency](round-latency.md): Waits that added up to a missed deadline.
- [early-naming](early-naming.md): Names before the survey ends.
- [sequential-looks](sequential-looks.md): A quarter of the samples first, and the rest on demand.
- [steady-state](steady-state.md): Checks at the victim in place of rounds.
- [adaptive-timeouts](adaptive-timeouts.md): Timeouts that follow response times.
- [round-pacing](round-pacing.md): Rounds in an overloaded alliance.
- [driver-recovery](driver-recovery.md): Drivers that stall or lose their work. *Partly superseded.*
- [reflection](reflection.md): Tracing forged requests by their source, without limiting the victim's own.
- [closing](closing.md): Limits that outlasted their flood or incident. *Partly superseded.*

## Queries

- [recursion](recursion.md): Asking every member or following matches.
- [hedging](hedging.md): Failover in the delegation tree. *Partly superseded.*
- [first-round-failover](first-round-failover.md): Pings compared with a duplicate first round.
- [rerouting](rerouting.md): Routes around a lost site.
- [overload](overload.md): Hedging when CPU time is short.
- [admission](admission.md): Fair admission and goodput under overload.
- [overload-goodput](overload-goodput.md): What filled an overloaded hub, and how a burst of alerts drains.
- [pruning](pruning.md): Skipping probes by their summaries.
- [survey](survey.md): Asking before sending samples, without signatures.
- [incident-cost](incident-cost.md): Where the managers' CPU time goes; heartbeats and slow start.
- [match-forwarding](match-forwarding.md): Limits before the survey, at 1,000 networks.
- [burst-diagnosis](burst-diagnosis.md): Late ACKs caused the burst's innocent limits; P1 held.
- [probe-bandwidth](probe-bandwidth.md): Bounding a probe's control traffic.
- [trace-throughput](trace-throughput.md): 500,000 traced packets a second.
- [trace-coalescing](trace-coalescing.md): Joining small uploads.
- [congestion](congestion.md): Control traffic on a flooded link.
- [rpc-stack](rpc-stack.md): The transport between nodes.

## Digests and probes

- [hash](hash.md): The keyed hash.
- [filter](filter.md): The filter of a sealed bucket.
- [summary-filters](summary-filters.md): Destination summaries in front of the buckets.
- [durability](durability.md): Segments, acknowledgments and coverage.
- [ingest](ingest.md): Ingest speed, part 1: the scalar pipeline.
- [ingest-simd](ingest-simd.md): Part 2: vector parsing, sealing and counting.
- [ingest-columns](ingest-columns.md): Part 3: transposed parsing, and the roofline.
- [ingest-batches](ingest-batches.md): Part 4: batches for every input.
- [ingest-selection](ingest-selection.md): Part 5: samples and handshakes by columns.
- [capture-overload](capture-overload.md): An overloaded capture thread.
- [probe-links](probe-links.md): Many links on one probe.
- [probe-incident-load](probe-incident-load.md): Many incidents on a probe with many links.
- [uncertain-flows](uncertain-flows.md): Merged packets and pseudowires under default settings.
- [xdp-input](xdp-input.md): Capture at line rate.
- [probe-throughput](probe-throughput.md): 45 Mpps through a real probe.
- [rate-table](rate-table.md): Rates for a filter that nobody has asked about. *Partly superseded.*
- [sample-ring](sample-ring.md): Sampling before the alert. *Partly superseded.*
- [busy-links](busy-links.md): Tables and budgets at 2 Mpps.
- [flood-detector](flood-detector.md): The detector's defaults.
- [input-stalls](input-stalls.md): Telling a late reader from lost input.
- [capture-fidelity](capture-fidelity.md): Captures that differ from the wire. *Partly superseded.*
- [unreadable-input](unreadable-input.md): Unknown link headers, refused streams and large uploads.

## Leases and data planes

- [pushed-counts](pushed-counts.md): Subscriptions in place of polls, and the cost of many incidents at one member.
- [lease-expiry](lease-expiry.md): Expiry that delays cannot extend.
- [enforcer-state](enforcer-state.md): Leases as annotations on the rules. *Partly superseded.*
- [filter-language](filter-language.md): Port sets, exclusions, the filter algebra, and what a back end cannot do.
- [nftables](nftables.md): The nftables back end.
- [xdp](xdp.md): The XDP back end.
- [flowspec](flowspec.md): The BGP FlowSpec back end.
- [route-reflectors](route-reflectors.md): Scopes, graceful restart, and the lease bound behind a reflector.
- [scrubber-redirects](scrubber-redirects.md): Redirects as leases, and limits for the excess.

## Stored state and trust

- [replication](replication.md): Replicas without a leader. *Partly superseded.*
- [registers](registers.md): Versioned registers with majority confirmation.
- [targets](targets.md): Incidents as a view of target registers, and what a close cannot know.
- [decision-quorum](decision-quorum.md): Revocations and closes under lost and full disks.
- [event-log-growth](event-log-growth.md): The cost of a long event log.
- [roster-and-pki](roster-and-pki.md): The roster, certificates, automatic installation and key rotation.
- [rtr-client](rtr-client.md): Following RPKI caches without librtr.
- [published-prefixes](published-prefixes.md): Prefixes that a member signs, and each host validates.
- [prefix-list-versions](prefix-list-versions.md): A list's version that follows from its content.
- [key-changes](key-changes.md): Stored signatures and rosters across changes of keys.
- [certificate-revocation](certificate-revocation.md): Revoking one node's certificate.
- [reference-shifts](reference-shifts.md): Relays that shift a query's time, and captures with a wrong clock.
- [trust-between-members](trust-between-members.md): Shared prefixes, and memory for other members' answers.

## Operator interfaces

- [http-api](http-api.md): A responsive API during a storm of traces.
- [console](console.md): A readable attack path, and safe confirmations.
- [notifications](notifications.md): The webhook and the abuse report.
- [scoped-tokens](scoped-tokens.md): What a customer sees of incidents that span customers, and its quotas.
- [sign-in](sign-in.md): OpenID Connect, and sessions that every replica accepts.
- [timelines](timelines.md): Timelines and volumes without a further write, notes, and lists of 10,000 incidents.
- [alert-sources](alert-sources.md): What to take from FastNetMon and Alertmanager.
- [default-settings](default-settings.md): Caveats that excused a wrong default.

## Testing

- [lab](lab.md): Faults without privileges or test switches. *Partly superseded.*
- [simulation](simulation.md): The deterministic simulation.
- [traffic-model](traffic-model.md): Clients, handshakes and victims in the lab.
- [realistic-victims](realistic-victims.md): Sessions, finite links and the cases that limits still fail.
- [promise-checker](promise-checker.md): Checking the promises L1 to L4.
- [promise-harness](promise-harness.md): The manual's promises on real daemons, with features, faults and an upgrade combined.
- [history-checker](history-checker.md): The first checker and its reviews. *Partly superseded.*
- [fault-campaigns](fault-campaigns.md): Searches for failing schedules. *Partly superseded.*
- [black-box-testing](black-box-testing.md): Scenarios that an operator would cause. *Partly superseded.*
- [specification-review](specification-review.md): Parsers compared with their specifications.
- [release-review-040](release-review-040.md): Specifications, caveats, upgrade and installation of 0.4.0.
- [build-time](build-time.md): Building on two cores.
- [ci-time](ci-time.md): Overlapping the test stages.

## Measurements

- [clients-benchmark](clients-benchmark.md): Real TCP clients under a flood.
- [where-time-goes](where-time-goes.md): The main job at full size, beside the hardware's limit.
- [scale](scale.md): 1,000 networks in three sites.
- [density](density.md): 1,000 networks on one machine. *Partly superseded.*
- [baseline](baseline.md): The first working commit.
- [earlier-figures](earlier-figures.md): The full tables of earlier releases and commits.
- [first-figures-040](first-figures-040.md): The full tables of the first release check of 0.4.0.
