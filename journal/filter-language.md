# The filter language and its algebra

**Problem.** A rule could name one port, but spare none. Random UDP ports at a WireGuard server therefore cost 16% of the legitimate
packets, a flood of many protocols got a rule on all traffic, and a `udp` rule always overlapped the `fragment` rule. Seven functions
compared filters, each by another shortcut, and one of them was asymmetric.

## Conditions

| Option | Result |
|---|---|
| A list of excluded ports beside a range | Two fields, two features, and two ways to write one set |
| One normalized list of ranges per port field | Chosen. An exclusion is the complement, and equal sets have equal lease identifiers |
| An exclusion that also matches packets without ports | FlowSpec and nftables cannot say it in one rule, and it would drop the later fragments of the spared service |

`is_fragment` has both values, although rules need only `false`. Without `true`, the intersection of `tcp_syn` and `fragment` is no filter.

Linux gives a host's connections to one service ascending ports, so two client hosts can stay below port 49152 for a whole profile. A flood's first SYNs, whose
handshakes were unknown, then got the signature "source port not 32768-49151", and the rest a second one. Those clients would have reached the matched ports later.
One ephemeral range with 16 ports from under 16 networks now implies the other. The smaller first look and the profile's longer learning delay were suspected; the
unit test shows the signature without either. Merging the two ranges for all profiles was not tried, because it would weaken signatures beside many Windows clients.

## Algebra

`contains`, `intersects` and `intersect` turn a filter into one set per field. A condition on a port, flag or window also restricts the
protocol, the length and the fragment kind, so the filter is a product of sets and the comparison is exact.

The test has one packet for each combination of the intervals that its filters distinguish, and compares 250,000 pairs of filters per
address family with the sets of matching packets.

## Older nodes

A node of revision 1 ignores unknown fields, which would widen a rule. Each place has its own answer.

| Place | What revision 1 sees | Why |
|---|---|---|
| A filter in an order, lease or limit request | No destination, so it refuses | The destination is inside the extension |
| A filter in a watch | The filter without the extension | A relay validates watches, so a refusal would make every member behind it unreachable. Such a probe's count is an upper bound |
| A limit with a bit rate or a dry run | No limit, so it refuses | It would enforce a dry run |
| An enforcer's features | Only the first nine | An old manager would advertise the others and then refuse the orders |
| An annotation | Version 3, so it removes the rule | It would restore a socket router's rule without the conditions |
| A count-only XDP rule | Nothing; it is not pinned | It would restore a rule that drops |

## Dry runs

A flag on the rule would have shared one counter between counting and dropping. The flag is part of the match instead, so a dry run and an
enforced lease with the same filter have separate rules, and no packet that passed is ever reported as dropped.

## What a back end cannot do

Each of these has two situations that look alike in everything that the router can match, and need different results.
A second reader (a model) checked them against RFC 8955 and 8956. Two did not hold as proofs, and are listed as costs below.

| Limit | The two situations | What the product does |
|---|---|---|
| A FlowSpec or basic socket router lacks TTL, window or classes | A flood packet and a client's packet that differ only in that field | It declares its features, and the requester estimates the loss of the rule that remains |
| IP options evade a FlowSpec length | FlowSpec has the total length and no header length. A flood packet with 4 bytes of options equals a client's packet that is 4 bytes longer | The lease's `detail` says so, and the requester widens the rule |
| A flood forges `never_limit_sources` | The exempt host's packet and the forged copy | The exemption holds, because the operator asked for it |
| Rules with classes on two links of one path | To the second router, a retransmission whose first SYN the first router dropped is a new SYN. So is each SYN of a flood that enters between them | Each such rule costs a client from a new network one retransmission |

The components of RFC 8955 (4.2.2) and 8956 (3) are addresses, protocol, ports, ICMP type and code, TCP flags, total length, DSCP, fragment bits and the
flow label, so the first two rows hold. The second is worse than stated: a router may also fail to find the ports and flags behind IP options (4.2.2.4).

| Not impossible, but not built | What would do it | Why not |
|---|---|---|
| One token bucket for all verified sources on FlowSpec. Now rank r gets 1/r of the class's rate, and the lease's `detail` gives the sum | Give the complement of the verified networks the strict rate, and the route without a source the class's rate | For 200 scattered /24s the complement has about 200 × log2(2^24 / 200) = 3,300 prefixes, against a budget of 200 routes, and each would get a fraction of the strict rate |
| The same, by the terminal action bit (7.3), with which a packet matches several routes | Nothing | The wider route also takes the unverified sources, and a router may choose between two rates (7.7) |
| nftables behind MPLS labels. Now `doctor` warns, the lease is `announced`, and XDP parses labels | Raw payload expressions at the netdev hook, with one copy of each rule per label depth and IP header length | Its IP and transport expressions, and the sets of the classes, would all need a second form. XDP covers these links |

The README's other data plane rows were checked for being out of date. Bridges and flowtables, the inserted MSS option and one extension header are fixed
and no longer listed. The rows that remain each have a test that still shows them.

## A changed socket address

The old router's rules lasted until their expiry, because the new address might lead to the same router. No router identifier exists, but the protocol
makes a router close its connection when another arrives. So the enforcer connects to the old address and waits twice its longest reconnect delay.
If that connection survives, the routers differ. Comparing the two listings instead fails, because the new router soon has the same rules.
