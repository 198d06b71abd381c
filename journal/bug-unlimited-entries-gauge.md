# `BifrostEntryNotLimited` is silent or false

**Found by:** an independent tester (a model).

**Symptom:** It was silent for a flood whose link had a rule for another vector, and fired after a limited flood had
ended.

**Cause:** The gauge counted links, and entries stay listed after their flood. It also omitted reentries.

**Fix:** A link is limited only if each ordered vector has a rule. The driver marks the entries that its plan neither
names nor limits.

**Cost:** One more field in the findings. Under a driver of 0.4.0, ended floods still count.

**Test:** `UnlimitedEntriesTest.CountsEachVectorOfCurrentFloods`.

**Destinations.** A later tester (a model) got 0 while a /24's limit was refused and only one of its hosts had a rule. A
rule now counts only for the destinations that it contains (`UnlimitedEntriesTest.RuleCoversOnlyItsOwnDestination`).
