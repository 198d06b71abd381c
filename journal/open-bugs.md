# Open bugs without a test

Independent testers (models) showed each of these on real daemons. The causes come from reading the source. Unless a row says
otherwise, no fix has been tried.

| Trigger and effect | Cause |
|---|---|
| The victim's upgrade changes an incident's identifier, and an ingress of 0.4.0 installs a revoked rule (one run) | That release keeps a revocation by identifier. Upgrading the ingress fixes it |
| Managers are upgraded before 0.3.0 probes, and an innocent link is limited | [Not reproduced in five runs](bug-managers-before-old-probes.md) |
| A downgrade to 0.3.0 with a rule in force leaves nftables failing with "resource busy" | That release does not know the chain that refers to a rule's counter. The manual has the step that avoids it |
| A member that reports 4,096 entries takes a manager to between 141 and 281 MiB | What remains of [a member's large answer](bug-large-answer-blocks-manager.md). Not traced |
| An outbound rule passes 126 to 141% of `tolerated_pps` after a reroute or on split paths | Not traced. It came with counting a flood once across leases; before, such a rule passed about half |
| Three members stay unreached 30 s after the last fault (2 of 2 runs) | Not traced. The same script passed at 8a866a4 |
| Replacing an enforcer leaves a gap of about 0.5 s | A manager ends the leases of an enforcer that has no link left |
