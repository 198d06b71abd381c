# The abuse report omitted an incident's other targets

**How it showed.** Found by an independent tester (a model). After a host's alert had joined a /24 incident, the host's
report had 9 of 62,384 drops. The ingress's `audit --incident` lacked the other lease too.

**Cause.** Since each target orders under its own identifier, the ingress's records no longer showed what belongs together.

**Fix.** The record of a new lease has the merged identifiers that it kept. The report and the filter follow them.

**Cost.** Up to three more scans of the log per request. Four identifiers count as one lease toward the requester's
quota. Incidents that merge after all their leases were granted keep separate reports, as in 0.4.0.

**Test.** `test_report_and_audit_cover_every_target_of_an_incident`.
