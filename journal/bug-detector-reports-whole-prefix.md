# Floods on two hosts made the detector report their whole prefix

Found by an independent tester (a model). Two DNS floods that started together got one rule for a /22, which dropped a
third host's responses.

**Cause.** The sum of two floods passes the threshold before either does. The prefix was narrowed only to a single
dominant part.

**Fix.** An alert is no wider than its flood. If up to 15 hosts or subnets have 80% of the rate, each is a candidate
with its own rate, unless the subnets fill most of the prefix.

**Cost.** None measured.

**Test.** `FloodDetectorTest.NamesEachOfSeveralHostsWhoseFloodsStartTogether` and
`NamesTheHostsOrSubnetsWhoseSumExceedsTheThreshold`.
