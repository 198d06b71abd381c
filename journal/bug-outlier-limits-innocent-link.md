# A host's driver limited a crowd beside a prefix's signature rule

**How it showed.** Found by an independent tester (a model). 16 hosts had a reflection flood under one signature rule. The
clients of one host grew fivefold on another link, which was then named and limited.

**Cause.** The crowd gave the host its own driver. The aggregate's rule hid the flood from that driver, so it judged the
crowd by rates alone.

**Fix.** While an aggregate has a header signature in force, the drivers of its hosts judge rates as they would beside a
signature of their own.

**Cost.** As for a single host, a second flood without a signature must then exceed four times the host's ceiling.

**Left.** The same happens to a host that is alerted within an operator's prefix, or over 10 s after the aggregate. Such a
host need not share the prefix's flood, so the fix would hide its own; its driver needs the host's count of the signature.
The fix also omits a signature that consists of sources or a whole vector. Neither has been tried.

**Test.** `AggregatedHostsTest.CrowdOfAggregatedHostIsNotLimited`.
`AggregatedHostsTest.KnownIssueCrowdOfHostWithinAlertedPrefixIsLimited` is an expected failure.
