# `doctor` passed although floods from an unprobed edge link could not be limited

**Found by:** an independent tester (a model).

**Symptom:** Such floods are limited outbound on a member link. `doctor` was silent if that link had no enforcer. With XDP and another
application's earlier egress filter, it warned only once a lease was stuck in `pending`.

**Cause:** `doctor` skipped member links, and the XDP back end checked only the inbound hook before the first rule.

**Fix:** The status has `has_unprobed_edge_links`, and `doctor` then names member links without an enforcer too. The XDP back end warns
of an earlier egress filter or an ingress qdisc. It only reads the interface's state: attaching the egress program in advance would
cost every member time per packet.

**Cost:** An enforcer does not know of unprobed links, so the XDP warning also appears at members without one.

**Test:** `DoctorTest.ReportsMemberLinkWithoutAnEnforcerIfAnEdgeLinkIsUnprobed`,
`XdpLimiterTest.WarnsOfEgressConflictsBeforeTheFirstOutboundRule`.
