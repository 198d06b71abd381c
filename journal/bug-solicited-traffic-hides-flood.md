# Solicited traffic hid floods

Found by an independent tester (a model), after the fixes in [bug-own-replies-limited.md](bug-own-replies-limited.md) and
[bug-download-keeps-rule.md](bug-download-keeps-rule.md). A rule was withdrawn during a constant flood that had the address
of the victim's resolver or download server. Queries to a server that did not answer excused a reflection flood of equal rate.

**Cause.** A solicited host's packets were removed from a rule's count without a bound. The totals of requests and replies
were compared without regard to their addresses.

**Fix.** Nothing is removed from a count that has neither paused nor halved. After that, replies are removed up to the rate of
their requests, and a transfer up to four times the rule's rate, because it slows down under loss. Requests to a reported
server count only as far as it answers.

**Cost.** A transfer that ignores the loss of three quarters of its packets keeps a matching rule in force again. It equals a
flood that resumes with the server's address. The tests' transfer therefore has 300 instead of 1,000 pps under a rule of 100.

**Test.** `ForgedServerTest` and `OwnRequestTest.UnansweredQueriesExcuseNoOtherSource`. The cost was
[removed later](bug-transfer-that-ignores-loss-keeps-rule.md).
