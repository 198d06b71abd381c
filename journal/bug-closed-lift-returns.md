# A closed incident's lift returned in the next incident

**How it showed.** Found by an independent tester (a model). The standby was paused just after a repeated alert. The
operator lifted a link, closed the incident and alerted again. When the standby resumed, the new rule was withdrawn.

**Cause.** The standby learned the close from an enforcer, and opened a successor for that alert. A successor inherits the
changes that followed its alert, and kept them after the real close had shown that the alert preceded it.

**Fix.** Such a successor inherits only what followed the close, and not its alert's rate.

**Test.** `SuccessorOfAlertBeforeCloseRestoresNoLiftOrRate`.
