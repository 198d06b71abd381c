# A change that had lost got status 200

**Found by:** a tester (a model), on the daemons.

**Symptom:** A lift was confirmed although a later pin stayed in force. An alert was confirmed although its `tolerated_pps` was
discarded. A close that had waited at a paused manager ended a pin that was confirmed 10 s after it.

**Cause:** A setting was compared with later ones only before its write, an alert's rate never, and a close only with alerts.

**Fix:** A setting is checked again after its confirmation, an alert's rate like an update, and a close against the incident's
later overrides and updates. Each conflict gets 409.

**Cost:** A close that meets such a setting only after a partition still ends it, because both are in force by then.

**Tests:** `RetriedChangeTest.ChangeThatLosesDuringItsConfirmationIsAConflict`,
`RetriedChangeTest.AlertWithOutdatedRateIsAConflictButItsRetryIsNot`, `RetriedChangeTest.DelayedCloseLosesToLaterSettings`.
