# The console's new incident replaced the tolerated rates of its hosts

**How it showed.** Found by an independent tester (a model). A host's incident tolerated 20 pps. Starting an incident for
its /24 with 5,000 pps raised the host's rule to that rate. The command line kept 20 pps.

**Cause.** The console sent the rate as an update, which applies to every target.

**Fix.** It repeats the alert with the rate, once the first reply shows that the incident is new.

**Test.** `test_new_prefix_incident_keeps_tolerated_rate_of_its_host`.
