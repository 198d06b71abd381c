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

| Limit | The two situations | What the product does |
|---|---|---|
| A FlowSpec or basic socket router lacks TTL, window or classes | A flood packet and a client's packet that differ only in that field | It declares its features, and the requester estimates the loss of the rule that remains |
| IP options evade a FlowSpec length | FlowSpec has the total length and no header length. A flood packet with 4 bytes of options equals a client's packet that is 4 bytes longer | The lease's `detail` says so, and the requester widens the rule |
| FlowSpec routes share no token bucket | The network of rank r can have 1/r of the class's traffic, so passing every distribution of clients needs the sum of those, which a flood of all networks fills | The lease's `detail` gives the sum |
| A flood forges `never_limit_sources` | The exempt host's packet and the forged copy | The exemption holds, because the operator asked for it |
| Rules with classes on two links of one path | To the second router, a retransmission whose first SYN the first router dropped is a new SYN. So is each SYN of a flood that enters between them | Each such rule costs a client from a new network one retransmission |
| nftables behind MPLS labels | Its IP expressions need the packet's network header, which is the label stack | `doctor` warns, the lease is `announced`, and XDP parses labels |
