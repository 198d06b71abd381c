# Open bugs without a test

Most of these remain from a partial fix, whose `bug-*.md` file has the details. The causes come from reading the source.

| Trigger and effect | How it showed | Cause |
|---|---|---|
| A plain ACK rule leads to a SYN rule on new clients | A unit test's log | Probably the dropped ACKs count as failed handshakes |
| A change from XDP leaves a gap, and a change back doubles drops | Real daemons | [The programs are detached at the start, and their counters stay pinned](bug-changed-data-plane-keeps-rules.md) |
| A flood to closed ports is missed | Reading | [Its targets cannot be told from services without a sampled handshake](bug-flood-to-closed-ports.md) |
| A flood of ICMP errors is late or missed | Real daemons | [It passes for the backscatter of the SYN flood](bug-firewall-errors-name-link.md), whichever link the SYN-ACKs took |
| The audit log lacks the opening of an incident | A history on real daemons | The only manager that had the event lost its disk, and the enforcer restored the registers. Closes and decisions are logged again from their registers, but openings and settings are not |
