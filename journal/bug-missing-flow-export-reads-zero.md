# Missing flow export counted as no traffic

**Found by:** Two testers, both models.

**Symptom:** A manager's restart withdrew an ordered limit for 19 s. Limits ended about 65 s after their exporter or its sub-agent had stopped. Records without a packet count
passed `doctor`. Any rule made the delivered rate 0. After a failover, the member link behind a working sampled limit was limited.

**Cause:** A link's rate was known whenever its exporter's address had sent anything within 10 s. The victim's samples lacked all that a rule matches, and a new driver
did not know which sampled links were confirmed.

**Fix:** A rate is measured at the end of the time that the link's datagrams cover. `LinkCoverage` knows which sessions report a link, and whether its records are usable.
A count below a lease's rate is unknown until it covers the retention window, because a new manager cannot know the router's active timeout. `PassedTraffic` scales a
rule's samples down to its rate. A driver inherits the confirmed links.

**Cost:** A limit may last 60 s and one active timeout longer after a restart or a silence. If a flood ends and its exporter then sends nothing, the limit lasts 10 minutes.

**Open:** A link of whose flood under 3% reaches the victim is not named, because one lookup has 512 headers and needs 16 matches. Matches would have to add up over several lookups,
which changes the false match bound. That was not attempted, but [the common cause is fixed](bug-router-wide-rule-hides-sampled-entry.md). A sub-agent that stopped before the manager started is not noticed.

**Tests:** `ExporterBehaviorTest` from `RateIsNeverZeroWhileAnExporterFallsSilent` on, `OrderedSampledLimitTest`, `SampledLinkTest.NewDriverLimitsNoOutboundLinkBehindALimitedSampledLink`,
and `KnownIssueLinkWhoseFloodIsMostlyDroppedIsNotNamed`.
