# Sampled queries counted as unanswered

Found by an independent tester (a model), after the fix in [bug-solicited-traffic-hides-flood.md](bug-solicited-traffic-hides-flood.md).
On a link with 60,000 pps, the replies to 400 queries a second to many servers got their clean link limited.

**Cause.** A sampled query has the weight of many, which went to other servers. That weight was compared with the replies of its
own server alone. Thinning a probe's table of requests had the same effect, and its variance lacked that error.

**Fix.** Each server's requests are reduced by their standard error before the comparison, which leaves nothing of a single
sample. A server's variance includes the thinning.

**Cost.** Unanswered queries excuse other replies up to that error.

**[Fixed later](bug-unanswered-queries-excuse-flood.md).** Unanswered queries to over 63 servers still excused a reflection flood of their rate.

**Test.** `OwnRequestTest.SampledQueriesToManyServersCountAsAnswered`.
