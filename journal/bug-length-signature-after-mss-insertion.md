# A length signature missed SYNs before MSS insertion

Found by a developer (a model) by reading. SYNs without options reach the victim with 24 bytes if a router inserts the
MSS, and a rule for that length matches nothing at the entry.

**Cause.** The signature took the victim's length for the entry's.

**Fix.** A SYN of 24 bytes gives the range 20 to 24. Any other SYN with options gives such a range too,
unless it would match more normal packets than the exact length.

**Cost.** A socket router without length ranges cannot use that signature. Where the clients have the shorter length, the signature keeps
the victim's: at the entry, such a flood and those clients have equal lengths.

**Test.** `LabelsTest.LengthSignatureMatchesBeforeARouterInsertsTheMssOption` and
`LengthOfASynWithDataAllowsForAnInsertedMssOption`.
`LengthOfASynWithOtherOptionsAllowsForAnInsertedMssOption` has longer options.
