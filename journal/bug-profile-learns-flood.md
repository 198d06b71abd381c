# The profile learned a flood before its alert

Found by an independent tester (a model). A ramp or a small entry stayed under a ceiling, so its flood had no signature.
Entries were missed, and rerouted clients were limited on rates.

**Cause.** Traffic became normal after 5 s, although an alert may take 10 minutes.

**Fix.** New samples are provisional for 10 minutes, which do not run during an incident. Once the vector exceeds its
earlier peak, the search also tries the profile without them. Such a signature could be a new service, so it counts only
on a link above its own earlier peak. Freezing the profile after 8 s, as a trial, made 50 failing schedules pass; this
makes 39 of them pass. Serving only an old profile was rejected, because every service under 10 minutes old would be a
signature.

**Cost.** One optional field on the wire and one on disk. A small entry whose constant rate has become its link's peak
is still missed. A flood that copies a service under 10 minutes old gets a rule without room for that service.

**Test.** `ProfileTest.NewTrafficIsProvisionalForTenMinutesEvenAcrossARestart` and
`LabelsTest.ProvisionalPacketsDoNotHideAFloodThatHasRisen`.
