# Open bugs without a test

Independent testers (models) showed each of these on real daemons. The causes come from reading the source. Unless a row says
otherwise, no fix has been tried.

| Trigger and effect | Cause |
|---|---|
| The victim's upgrade changes an incident's identifier, and an ingress of 0.4.0 installs a revoked rule (one run) | That release keeps a revocation by identifier. Upgrading the ingress fixes it |
| Managers are upgraded before 0.3.0 probes, and an innocent link is limited | [Not reproduced in five runs](bug-managers-before-old-probes.md) |
| The victim has two links with per-packet balancing, and one mirror writes only every 2.5 s. A clean link gets a rule of 4 pps | The answer to `find_awaited_acks` does not say through which time its probe has read |
| A flood repeats one UDP packet from an ephemeral port, within the link's ceiling, and is not named | `may_be_polls` takes it for a client's polls. Without that test, such clients were limited |
| A lease expires while its member's managers are down, and is granted again. The audit log has neither event | Not traced |
| A partition leaves a duplicate incident that is an aggregate or has merged records. Its rule returns after the close (by reading only) | [The fix for single records](bug-duplicate-restores-closed-rule.md) does not bound their alert times |
