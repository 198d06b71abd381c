# A public note on a wider incident reached no customer

**Found by:** a tester (a model), in the console.

**Symptom:** An operator ticked "Show it to the customer" on a /22. The customer of a host in it saw nothing.

**Cause:** A customer reads the notes of the alerts within its prefixes, and the console always named the identifier in its location.

**Fix:** With several destinations, the dialog lists their alerts, and the note goes to the chosen one.

**Rejected:** Showing the wider incident's public notes to every customer in it. They may name other customers.

**Tests:** `test_note_reaches_the_chosen_customer_whole`.
