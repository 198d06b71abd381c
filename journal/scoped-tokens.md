# Tokens that are scoped to prefixes

## Problem

A transit provider wants its customers to alert and to watch their own incidents. A read-only token listed every incident, and an operator token
could pin any rate. None of the options below was measured; they were chosen on what they leak or allow.

## Where the check is

Filtering in each handler fails open: a new route leaks until somebody remembers it. A route is therefore closed unless it declares
`scoped_access`, and the dispatcher itself resolves `{id}`. Two features that were written at the same time added routes, which were closed without a change.
A unit test lists the open routes, and the system test derives its requests from the OpenAPI file and fails if it has not read an open one.

The status was the first candidate for a filtered response. It grows with every feature, so it stays closed, and `/v1/session` has the few fields that the console needs.

## Incidents that span customers

Every identifier of a merged incident names the whole, so a customer's own identifier would have shown its neighbors.

| Option | Verdict |
|---|---|
| Never merge or aggregate across customers | The manager does not know the scopes that a provider's claims define, and an operator's alert for a /24 must still work |
| Hide the incident once it is merged | The customer's identifier stops working in the worst attacks |
| Show the whole if it overlaps | Shows the neighbors' hosts, entries and rates |
| **Show the widest records within the scope as incidents of their own** | Chosen. Each target already has its own driver and findings |

A host that an aggregate serves has no findings, so its rates are unknown and not 0. A wider rule affects the customer's traffic, so it is listed, without prefix, rate or counts.
A part cannot be closed: the wider rule would stay, and the customer would believe it gone.

## What a customer could have done to the member

| Way | Prevention |
|---|---|
| `tolerated_pps` is summed into the prefixes around a host, and `observed_pps` scales limits while the probes count nothing | The first is refused and the second ignored |
| With 512 targets, an alert joins the wider record and would set that record's rate | Such an alert gets `busy` |
| Alert first, close during the flood, and the detector stays silent while the member's links fill | A customer's close writes no silence |
| Close what the operator has pinned | Refused |
| One register per port of an open destination, which is never pruned | The quota counts alerted filters, not records |
| Open and close 10,000 incidents to expire the others' identifiers | A daily quota, counted from the registers, so it holds across replicas and restarts |
| `If-Match` may be 4 s ahead of the newest version, so each change could move the member's versions 4 s further from its clocks | A scoped one is compared with the wall clock |
| Traces and uploads cost every member a signed answer, and steer the evidence | Closed. The manager samples at its own probes |
| Errors of the services name counts, paths and wider identifiers | The dispatcher replaces the text of each 409 and 5xx |
| The timeline of a week-long incident scans the event log on the thread that commits | One scan per scope at a time, and four in all |
| More accounts for more requests | The rate is per set of prefixes, not per name |
| A prefix is reassigned, and its new holder reads the old one's notes | `history_since`, which `token add` writes |

What remains: a customer that repeats 16 alerts every second adds 16 audit records a second. [A later fix](bug-claimed-prefix-shows-previous-holder.md) dates the prefixes of a `prefixes_claim`.

## Lessons

- **A close stores only the whole incident's figures.** A closed part showed its last periodic snapshot, often that of its first second. Each replica
  now stores a last snapshot of every merged target with another destination. A part without one, which an aggregate served, has unknown rates.
- **A target's alert register keeps only the latest alert,** so it cannot say whether an operator has alerted a customer's incident. The operator's first
  such alert therefore gets a record of its own, which merges like a concurrent duplicate and needs no new field.
- **Opening the API to customers broke the operator's own commands.** With a private CA, `bifrost alert` on the manager's host failed verification, and `openssl`'s key of mode 600
  passed `config check` as root and then stopped the manager. The tests had passed `--ca-file` and run every daemon as root. Only a run from the package, with its users, showed both.
