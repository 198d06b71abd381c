# An aggregate replaces working host rules by one that passes the flood

**How it shows.** Found by an independent tester (a model). 30 hosts of a /27 are flooded, and another one has 4,000 pps of
normal traffic with the same headers. The prefix's rule passes 95% of the floods. At a FlowSpec member, a prefix's SYN rule
passed all of them.

**Cause.** A host's rule is withdrawn for any wider rule that includes its filter, whatever the rate. That rate is the
prefix's ceiling, and no host is an outlier, because all are flooded alike.

**Fix.** A prefix rule replaces a host's rule only if it passes at most 1.5 times that rule's rate, plus 20 pps, of the
host's traffic. A host that keeps receiving over three times its own normal rate gets its own driver, and a dense group of
16 or more gets a smaller aggregate without the busy host.

**Failed attempts.** Comparing only with the profile also split aggregates of uniform hosts, whose ceilings include a
sampling error. A part must now also exceed twice its share of the prefix rule's rate. In a full table, the hosts that had
left were joined with their own aggregate again; they are now joined only with each other.

**Cost.** More drivers and rules. Hosts without an earlier rule wait 10 s or more, because each needs 16 samples. The prefix
rule stays for 65 s after the narrower ones remove its flood, and may drop the busy host's packets until then.

**Test.** `MergeTest.FloodsOfAggregateWithBusyHostAreLimited`. In `AggregatedHostsTest`:
`LargeAggregateIsSplitAroundBusyHost`, `AggregateOfUniformHostsIsNotSplit`.
