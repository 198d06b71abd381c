# A host's driver limited a crowd beside a prefix's signature rule

**How it showed.** Found by an independent tester (a model). 16 hosts had a reflection flood under one signature rule. The
clients of one host grew fivefold on another link, which was then named and limited.

**Cause.** The crowd gave the host its own driver. The aggregate's rule hid the flood from that driver, so it judged the
crowd by rates alone.

**Fix.** A target has its own part of each wider target's signature counted. Unless that count shows no flood, it
judges rates as it would beside a signature of its own. A first version assumed this for the hosts of an aggregate's burst,
and omitted those of an alerted prefix.

**Cost.** As for a single host, a second flood without a signature must then exceed four times the host's ceiling. That
also holds until the count is 1 s old. A driver of release 0.4.0 does not report which of its rules are signatures.

**Test.** In `AggregatedHostsTest`: `CrowdOfAggregatedHostIsNotLimited`, `CrowdOfHostWithinAlertedPrefixIsNotLimited`,
`CrowdOfHostBesidePrefixRuleForNewVectorIsNotLimited`, `SignatureOfOtherHostsDoesNotHideFloodOfHostWithinPrefix`.
