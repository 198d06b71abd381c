# A report for a wider prefix undid an aggregate's close

**How it showed.** Found by an independent tester (a model). After the close of a /28 aggregate, the detector reported
the same flood for the /24, and the limit returned.

**Cause.** A hold matched only reports inside its destination. The manager cannot tell such a report from a new flood
on the other hosts of the /24.

**Fix.** The probe has the holds and each host's rate. It reports the held destinations in place of the prefix if they
have 80% of its rate, or over half with the rest below the threshold.

**Cost.** A new flood that is spread over the prefix, with under a quarter of the held flood's rate, is not reported.

**Test.** `CloseOfAggregateHoldsUntilOtherHostsOfItsSubnetAreFlooded`.
