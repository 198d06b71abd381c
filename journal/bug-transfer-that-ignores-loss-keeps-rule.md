# A transfer that ignores loss kept an ended flood's rule

**Found by** a developer (a model), as the remainder of [an earlier fix](bug-download-keeps-rule.md).

**Cause:** A flood may forge a connected host's address, so that host's packets were discounted only up to four times the rule's
rate. A transfer that does not slow down exceeds that.

**Fix:** The samples that pass the rule show which it is. If all of the connected hosts' samples on the link have ports that the
victim answers, their whole count is solicited.

**Cost:** A flood that also forges both ports of a live connection loses its rule. It would not get one in a new incident either.

**Test:** `OwnRequestTest.TransferThatIgnoresLossDoesNotKeepRuleOfEndedFlood`,
`EndedSignatureTest.TransferThatIgnoresLossDoesNotKeepSignatureOfEndedFlood`, and `ForgedServerTest` for the rules that must stay.
