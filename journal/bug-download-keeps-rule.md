# A download kept the rule of an ended flood in force

Found by an independent tester (a model). A download began 10 s after an ACK flood. The flood's rules were still active
106 s after its end, and the download had 0.27 of 16 Mbit/s.

**Cause.** A rule is renewed by the count of its match, which included solicited packets.

**Fix.** Members also count each signature without the solicited hosts, and that count renews the rule. That alone failed:
the rule hides most of a new transfer, so counts renewed it for 5 to 10 s before samples showed the host. If solicited
traffic explains a rise within 30 s of a pause, the renewals since the pause are now undone.

**Cost.** One more counted filter per signature while there are solicited hosts. The rule still limits a matching download
until its hold time ends, and a rule of a few pps passes too few samples to recognize one.

**Test.** `EndedSignatureTest.TransferDoesNotKeepSignatureOfEndedFlood`, `TransferDoesNotKeepRuleOfEndedFlood`,
`TransferDoesNotHidePulsesFromTheirRule` and
`SolicitedReplyTest.RiseDoesNotKeepRuleOfEndedFlood`.
