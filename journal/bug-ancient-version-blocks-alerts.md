# A close with an ancient version blocked all later alerts

**Found by:** a tester (a model), on the daemons.

**Symptom:** A customer closed its incident with `If-Match: "2-1"`. Every later alert in that prefix was refused or closed at
once, also the operator's.

**Cause:** The close ends the alerts that are 2 s older than its version, and that unsigned subtraction wrapped around.

**Fix:** It saturates. A stored time that has wrapped is read as the close's own version.

**Tests:** `AncientVersionTest`.
