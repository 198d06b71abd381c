# An independent check of the manual's promises

## Problem

The lab's checker knows neither tokens, published prefixes, sampled links nor scrubbers. Each feature had its own tests, but none combined it with
the others, with overrides, with faults and with an upgrade. A model that had written none of the daemons derived [the checks](../tests/promises/README.md)
from the manual, and read source only to find causes.

## Options

| Option | Verdict |
|---|---|
| Extend the lab's checker | It shares the lab's authors and traffic model. Not built |
| Random commands, with a model that derives the expected state | The earlier history check works so, and still runs. Each feature needs its own model, and its 20 histories found 2 of the bugs below |
| Scripted workloads that record their own expectations, under random faults | Chosen. A feature takes 15 to 30 lines, and one function judges all expectations |

Each of the 66 checks has failed for at least one of 16 corruptions of a history. One run showed that for 65; `P4` needs a history with a crashed probe, as in two earlier runs.

## Bugs that it found

| Bug | Trigger | State |
|---|---|---|
| The victim's manager crashed | A sampled link's headers, and a probe that failed their flow lookup. Seen once; a directed run did not repeat it | Fixed |
| A victim without inbound packets withdrew its limits after 65 s | A takeover over 10 s after the last pushed count. Seen in 1 of 3 outages, and in none of 4 directed runs | Fixed; not rerun |
| A flood within the budget was limited for good | A member's outage; the boundary and the entry behind it both counted | Fixed |
| A published prefix's limit had a gap | One ingress manager returned with an old or empty disk | Fixed |
| A restarted replica showed `current`, no limits and zero rates, and refused a lift with 400 | Every restart | Fixed |
| A reflection's proposal vanished, and an order placed nothing | No replica kept the driver's report | Fixed |
| A new driver never searched for a reflection's requests | A takeover before the first entry | Fixed; not rerun |
| A sampled link's limit did not return after its approval | The outbound rule had replaced it | Fixed |
| A republished prefix had no ceiling | Within 90 s of its incident | Fixed |
| One slow relay made traces list healthy members as `busy` | 6 of 20 histories | Fixed |
| A rule outlasted its flood by 95 s | A takeover restarted the hold | Fixed |
| A retried note is audited twice | Two replicas log it | Open |
| A crowd with complete handshakes was named, and got a rule above its rate | A replica took over while isolated, and reached an inbound probe 50 ms before the only probe that sees answers. It had inherited the profile, but not that answers are visible, and judged SYNs by their rate | Fixed; not rerun. An outage of that probe for over 10 s is a known issue |
| For about 1 s, an entry with an active lease was `unlimited` | A new driver had neither evidence nor a count for it, and the fallback state ignored leases | Fixed; not rerun |
| For about 1 s, a dry run's rule was gone | A new driver without the member's report took dry runs for unsupported, and withdrew it in a one-way order | Fixed; not rerun |

After a power loss of a multi-link probe, the next UDP flood had no signature and bypassed the gate. `rates.sqlite` was never synced, and a watch
prevents learning again. It now gets a checkpoint every 5 s; the harness was not rerun.

## Results

| Check | Commit | Histories | Faults | Result |
|---|---|---|---|---|
| Earlier history check: 8 members, 240 s, 3 faults at a time | `923a3717` | 20 | 999 | 14 pass. Six have the slow relay's `busy` |
| The same, on new seeds | `070a6d58` to `431f27a6` | 20 | 978 | 8 pass. Twelve ran at a load average of up to 140 on 32 cores, and list only `stalled` gaps that coincide with delays of the harness's own thread |
| `tests/promises/run` | `f317b463` | 5 | 315 | 7 violations in 449,574 evaluations: 5 after that power loss, and 2 of the last two rows |
| Three histories of 200 s | `25798ec6` | 3 | 153 | 2 violations in 147,119 evaluations: the crowd's name and rule |
| The earlier check, on new seeds and a quiet host | `88b02dca` | 20 | About 50 each | 17 pass. In 93008, a rule lasted 97 s after its flood ([fixed](closing.md#a-second-drivers-hold-time)). In 93004, an isolated replica answered an alert with a closed identifier. In 93001, both managers lost their disks, and with them some named entries |
| `tests/promises/run` | `88b02dca` | 5 | 306 | 2 violations: a note that was audited twice, and a rule for 0.9 s beside a sufficient scrubber |

## Wrong guesses and corrected checks

| Check | Correction |
|---|---|
| A cut dropped only TCP, so a datagram could keep a replica `current` | It drops UDP too; the rule is unchanged |
| The earlier check missed an approval under a merged identifier (1 history) | It follows `merged_ids`, as leases.md says |
| Lifting a revocation was expected to end its hold | Later incidents still need approval, as documented |
| Requests were due in 30 s | 35 s, because searches are 30 s apart |
| An IXP rule had to spare its clients' peer after the probe's restart, and follow a flood while the enforcer was down | ixp.md states both limits |
| A `stalled` gap had no cause | It has one if the harness's own thread was late at that time |
| The withdrawal without inbound packets was first taken for a regression | It depends on the time of the cut |
