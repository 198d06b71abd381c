# Where an enforcer keeps its state

**Partly superseded** by [decision-quorum.md](decision-quorum.md), for operator decisions.

## Problem

After a restart, the enforcer should keep its limits without a gap and accept renewals that carry no
samples. A working limit hides the flood, so fresh evidence may not exist. It must never extend a
lease or bring back a withdrawn one, even when its disk is old or empty.

## Options for the leases

Only the last was built; the others fail on paper.

| Option | Assessment |
|---|---|
| Sync a lease file before each install | Replacing a 4 KB file durably took 1.1 ms at p50 and 1.9 ms at p99 here, less than expected, so latency was not the objection. An old disk lists withdrawn leases, and an empty one forgets live ones |
| Write the file lazily, and keep the leases whose rule is still in the router | Wrong for shared rules: if A was withdrawn and B keeps the rule, an old disk brings A back |
| The same, with a hash of the lease ids on each rule | Correct, but after an empty disk the rules have no owner, so nobody can withdraw or revoke them until they expire |
| Ask the managers | They can restart at the same time, and one that was frozen has an old copy |
| Store each lease in its rule, as an annotation | Chosen |

A rule and its annotations change in one operation, so they cannot disagree, and the enforcer needs
no disk at all. An annotation is at most 111 characters, which fits an nftables comment. It stores
the expiry relative to the rule's, and the listed TTL is counted from the time of asking, so a
restart can only shorten a lease. In the unit test a restart sends the router no change. In the lab,
a wiped disk and then a restored one gave exactly one install and one removal.

FlowSpec has nothing to restore from, because its rules end with the session. After a restart the
requester's next round found the leases missing, and 17 rules were back in BIRD in 1.1 to 1.5 s.

## Operator decisions

The first plan was for each manager to check orders against the revocations in its event log. A
replica that is cut off from the other, or has an old disk, would then undo a revocation at the next
renewal. Instead, managers forward every decision to the enforcer, which folds them in any order and
so knows what either replica knows. Leases that await approval or are in dry run live in the
enforcer's table too, without a rule. Both replicas see them, they expire like any lease, and an
approval installs the rule without waiting for the requester.

That still missed a revocation when the enforcer restarted while the only reachable replica lacked the
event. The enforcer now keeps the decisions in a file too; see
[specification-review.md](specification-review.md).

Revoking a lease id is useless, because a different port or prefix length gives a new id. Revoking
the requester, link and destination forever would block help for next month's flood without anyone
noticing. So a revocation is final for its incident, and for an hour other incidents on the same link
and destination wait for approval, where the operator sees them.

## Evidence at the ingress

A scripted requester searched one bucket for false matches and ordered a limit with the 20 that it
found. A tally of only that order's trials confirms the link. With the probe's own trial count the
order needed 69 matches and was refused. The evaluation budget is per requester and directed link,
not per incident as first specified, because the requester chooses incident ids.

## Drop counts

A count belonged to one installation of a rule, and the victim added the installations that it had seen. After a lift and a pin the two members therefore
showed different totals, and the victim never learned the last drops of an expired rule. The enforcer now continues a lease's counter under one
identifier, so any later report is the whole total.

A router's restart destroys the only copy of the drops since the last listing. Listing more often would only shrink that loss, so the total is
documented as a lower bound.

## Changing the back end

The old rules were removed at the start, which left a flood unlimited until its requester's next order. Reading the leases from the old back end would
need its privileges, and an nftables enforcer has no `CAP_BPF`. So the old rules stay for 5 s. A revocation in that time takes effect up to 5 s late.

## The cost of a close

Each close rewrote up to 16,384 stored closes, and each ended lease 1,024 counters. Both files now have a second file of appended messages, which protobuf
merges. A table in `registers.sqlite` was rejected, because that file needs no backup and is replaced when corrupt. With 16,000 stored closes, an incident
from its grant to its close cost the enforcer 23.5, 28.7 and 24.6 ms of CPU time, and now 3.4, 3.3 and 3.2 ms (alternating runs of 20 incidents).

A close also judged every lease again, although every close in the alliance reaches every enforcer. It now judges its incident's leases, and all only
if an operator has decided on that requester. The search for changed counters still compares each record, without encoding it.

The five registers of a closed incident remain. Their number is bounded, and their pruning is spread over 1,024 changes.
