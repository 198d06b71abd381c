# Open bugs without a test

Independent testers (models) showed each of these on real daemons. The causes come from reading the source. Unless a row says
otherwise, no fix has been tried.

| Trigger and effect | Cause |
|---|---|
| The victim's upgrade changes an incident's identifier, and an ingress of 0.4.0 installs a revoked rule (one run) | That release keeps a revocation by identifier. Upgrading the ingress fixes it |
| Managers are upgraded before 0.3.0 probes, and an innocent link is limited | [Not reproduced in five runs](bug-managers-before-old-probes.md) |
