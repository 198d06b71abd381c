# A lift did not end an ordered rule on the requests

Found by an independent tester (a model). `limit lift` was acknowledged while the rule kept dropping 98 of 100 real queries a
second. For a link that carried only requests, it was refused with 400.

**Cause.** The two legs have separate registers, and the driver preferred that of the requests, whatever its version. The API
searched the requests' entries only with `--requests`.

**Fix.** The catalog lets a later lift of the link replace an order or pin of its requests. The lift also resets that register,
because otherwise the order would return when another choice overwrites the lift. The API accepts a lift for the entries of either
leg.

**Cost.** A replica that lacks the order at the time of the lift cannot reset it. The lift still wins, but a later reset of the
link restores the order.

**Test.** `LiftOfTheLinkEndsAnEarlierOrderButNoLaterOne`, `test_rule_that_could_drop_real_queries_needs_approval`.
