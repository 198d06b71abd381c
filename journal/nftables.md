# The nftables back end

## Problem

Only set elements can expire in nftables, and only after a relative timeout. If the enforcer is
stopped between computing "60 s" and the system call, the timeout starts when it resumes.

| Option | Assessment |
|---|---|
| Flush the set and add the element in one transaction | Has that window. A resumed enforcer would remove the rule at once, unless it is killed or stopped again first |
| Add a `meta time` condition | Absolute, but on the wall clock, so a step would end limits early |
| Two transactions: create a new, unused set; check the clock; then point the limit at it | Chosen |

The extra transaction takes 0.3 to 0.7 ms with 200 rules in the table. The set's other elements carry
the lease annotations as comments, so they expire with the limit.

## Cost by table size

A throw-away program timed the production scripts in an empty network namespace (nftables 1.0.6,
shared 32-core AMD EPYC VM, load average about 20). Rules were IPv4 SYN with a port and a length.

The first version matched the upper-layer length exactly, with one nftables rule for each of the 11
IPv4 header sizes. Changes were cheap. The surprise was the listing, which runs every 5 s and makes
changes wait: 126 ms at 200 rules and 4.6 s at 3,000. The second version checks the length only for
packets without options, and limits the others regardless of length. Three alternating runs, in ms:

| Rules | Operation | 11 length rules | 1 length rule |
|---|---|---|---|
| 200 | List | 151 to 188 | 44 to 58 |
| 200 | Install all | 170 to 194 | 67 to 80 |
| 200 | Renew one | 2.6 to 5.7 | 1.6 to 2.5 |
| 1,000 | List | 554 to 941 | 385 to 523 |
| 1,000 | Install all | 753 to 1,054 | 412 to 461 |

Adding one rule takes 6 to 11 ms at 200 rules and about 50 ms at 1,000, because it rewrites the jump
rules. Listing still grows faster than the table, so `max_rules` is capped at 1,000 for this back
end. Beyond that it would need a listing of counters only.

## Verdict maps

The base chain compared a packet with each rule's destination, at 15 to 30 ns a rule. It now has one anonymous verdict map for each precedence and prefix length,
on the masked address, which the kernel hashes. An interval map would need one lookup in all, but a chain of jumps for each destination,
which grows with the product of inner and outer rules. The listing reads the maps' elements, because a comment cannot name 200 chains.

| Cost of 200 rules over that of one | Comparisons, one run | Maps, three runs |
|---|---|---|
| A flood of one rule | 5.8 | 0.95–1.17 |
| A flood of all rules | 4.2 | 1.4–2.0; on an idle machine 1.1–2.0 with a median of 1.26 (six runs) |
| Packets for no rule | 16.6 | 1.7–1.9 |

Two costs remain. The lookup takes about 100 to 190 ns more than the one comparison that a single rule keeps, which is the whole ratio of unmatched packets;
a map for one rule too would only improve the ratio. And each rule has two chains, a gate, a limit and a counter in separate kernel allocations, which a flood
of all rules probably misses in the caches: its extra cost varied from 100 to 1,000 ns with the host's load, while that of one flooded rule did not.

## Failures and wrong guesses

- With that change I also replaced an anonymous set by `ip6 nexthdr != 0 ... ip6 length != 20`.
  nftables 1.0.6 merges comparisons of adjacent fields into one load, for `!=` too, which turns the
  "and" into an "or" (`nft --debug=netlink` shows one 3-byte `cmp neq`). Every IPv6 packet became
  exempt, the lease said `active`, and the victim received all 4,000 pps. The unit tests, which see
  only text, passed; both tests that send packets failed. The set is back. The table above is
  unaffected, since it has only IPv4 rules.
- `iifname` accepts any name, so a misspelled interface also gave an `active` limit on nothing. One of
  my own tests had been passing with no such interface. The enforcer now checks that it exists.
- I expected a timeout of 1 ms to round down to 0 jiffies and become permanent. This kernel (HZ=250)
  stored 4 ms and expired it. The 100 ms minimum stays, because a timeout of 0 is permanent.
- Linking libnftables and its dependencies costs each `bifrost` process 124 KiB of private memory.
  That did not justify loading it at run time.

## Retransmitted SYNs

nftables cannot compare times, so two sets with timeouts stand in: a SYN is a retransmission if it is
in `seen` (3.2 s) but not in `recent` (0.5 s). The sets belong to the rule. Shared sets would bound
memory better, but one flood would fill them for every victim, and of two overlapping rules the
second would find each retransmission already in `recent`.

| Key | Outcome with nftables 1.0.6 |
|---|---|
| The five fields, `typeof` | Works, but once the set has elements every listing aborts on an assertion in `mergesort.c`, the operator's `nft list ruleset` too |
| The five fields, with the sequence number typed as `mark` | Rejected as a type mismatch |
| `jhash`, set `typeof jhash` | Works, but the text listing stops at the type |
| `jhash`, set `typeof numgen` | Chosen. It lists and reloads. A full set of a million takes 0.02% of a flood for retransmissions |

I expected terse output to make `list table` fast. It only hides the elements: `list table`,
`list chain` and `list counter` still fetch them, and only `list ruleset` does not. That command reads
the router's other tables too, so it is used only after a start and while a rule has classes. It also
omits the gates' elements, so a gate is now read once, by the process that adopts it.

Three runs, load average 8, in ms:

| Operation | Time |
|---|---|
| `list table` after 300,000 SYNs | 2,727 to 3,240 |
| The enforcer's listing, same state | 1.1 to 1.2 |
| Renew, same state | 1.1 to 2.6 |
| Load 4,096 verified networks | 24 to 26 |
| List 200 plain rules; 1,000 | 42 to 47; 276 to 459 |
| Adopt 200 rules after a restart; 1,000 | 63 to 69; 362 to 634 |

Expired elements count against the size until the kernel's collection, once a second. With 20,000 SYNs a
second, sizes of 50,000, 68,000 and 84,000 passed 49%, 75% and 97% of first retransmissions (one run).

Each renewal used to rewrite the limit, which refilled its burst. The token buckets now have a chain of
their own, which changes only with a rate.

## Outbound fragments

Connection tracking reassembles in prerouting and fragments again after postrouting, so an outbound
`fragment` limit saw no fragment, and lengths and rates applied to whole datagrams. Matching in
prerouting with `fib daddr oifname` would guess wrong under policy routing, ECMP and NAT. All outbound
rules now use the netdev egress hook, which sees what is on the link.

## Result

On four Linux routers, a 4,000 pps SYN flood with sources in the victim's prefix was detected, traced
and limited 1.8 to 2.6 s after it began; the detector waits for two seconds of counts. The victim
then received 99 to 101 pps under a limit of 100. With every daemon killed, the limit ended after 59
to 60 s.

## Packets that skip prerouting

Bridged and offloaded packets never reach the prerouting hook.

| Option | Result |
|---|---|
| A table of the bridge family | It cannot share the rule's token buckets or counter |
| Both the ingress and the prerouting hook | A routed packet takes two tokens. Only a packet mark could prevent that, and marks belong to the operator |
| The ingress hook everywhere | It also sees the frames of VLAN interfaces and macvlans that are other links, which widens the rule |
| The ingress hook where prerouting is bypassed and the interface serves no other link | Chosen |

## Lengths behind IPv6 extension headers

nftables cannot subtract. A set of (header size, payload length) pairs makes the length exact behind one header of up to 256 bytes. A chain of
headers has too many combinations, and each header type can be read only once. There the rule errs toward matching, because otherwise a
second header would evade it.

## Saved rulesets

Loading a saved ruleset starts its timeouts again, so the kernel's remaining time proves nothing. A gate now also holds the boot identifier and the absolute
expiry. That leaves a ruleset that is loaded within the lease's lifetime, for which the enforcer stores the leases that have ended. A list of
ended leases alone would have to be kept forever, and a list of live ones would lose every lease of the last unsynced write.

## Several rules with classes on one link

A rule remembered only the SYNs that earlier rules passed. With alerts for a /22 and a /24 in it, behind a rule at the ingress, 45% of the new clients
timed out. XDP carries the finding from rule to rule in a variable. nftables has none but the packet mark, so a rule records a SYN that it drops in the
sets of the later rules. Recording every SYN there would make it look recent to them, and so never a retransmission.
