# Open bugs without a test

The causes come from reading the source.

| Trigger and effect | How it showed | Cause |
|---|---|---|
| A SYN flood is missed while the victim's probe is overloaded | Its system test, an expected failure: 10 of 12 runs on an idle host, after passing on a busy one | Probably a capture gap leaves failed handshakes unknown, while completed ones still count |
