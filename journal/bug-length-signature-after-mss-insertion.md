# A length signature missed SYNs before MSS insertion

Found by a developer (a model) by reading. SYNs without options reach the victim with 24 bytes if a router inserts the
MSS, and a rule for that length matches nothing at the entry.

**Cause.** The signature took the victim's length for the entry's.

**Fix.** A SYN of 24 bytes gives the range 20 to 24. A SYN with data and 4 bytes of options gives such a range too,
unless it would match more normal packets than the exact length.

**Cost.** A socket router without length ranges cannot use that signature. A SYN with other options but no MSS
still gets the victim's length: samples hold no options, and a range for every length would cover the clients.

**Test.** `LabelsTest.LengthSignatureMatchesBeforeARouterInsertsTheMssOption` and
`LengthOfASynWithDataAllowsForAnInsertedMssOption`.
The open case is the expected failure `KnownIssueLengthOfASynWithOtherOptionsIncludesAnInsertedMssOption`.
