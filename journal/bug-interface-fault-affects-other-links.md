# Interfaces that were down or absent took a probe's other links down

**Found by:** an independent tester (a model).

**Symptom:** With 100 interfaces without a carrier, every trace on the probe's healthy link was `probe_down`. With one interface deleted, the probe
did not restart, and the buckets of all its links expired.

**Cause:** Every 500 ms, each input opened a packet socket before it found its interface down. Closing that socket waits for an RCU grace period,
on the event loop. An absent interface was an error at every start.

**Fix:** The carrier is checked first, on a Unix socket. A probe that has stored segments starts without an absent interface, reports a gap,
and opens the input when the interface appears. A first start and a reload still fail, because the name is then more likely misspelled.

**Cost:** A name that is misspelled before a restart is a logged error and a gap instead of an exit. Missing `CAP_NET_RAW` shows only once an interface is up.

**Tests:** `AfPacketInputTest.OpensNoPacketSocketForAnInterfaceThatIsDown`, `test_probe_restarts_without_its_interface_and_opens_it_when_it_returns`.
