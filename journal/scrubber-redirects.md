# Redirects to a scrubber

## Problem

With a scrubber that removed the whole flood, the limit at the ingress still dropped 41 of 49 requests of that link's clients, in a test by a model. Rate limiting
was the only action.

## The action

| Option | Assessment |
|---|---|
| A separate message and table | Repeats expiry, nonces, approval, revocation, takeover and the audit log |
| A flag on a limit | A node of 3ceab89 ignores the flag and limits |
| A placement | **Chosen.** Every earlier release refuses an unknown placement, and each display already prints it |

The lease is on the scrubber's link, not on each entry: one route serves all routers, and a revocation of a limit does not end it. The requester tracks it in
a second lease controller, because the planner reads every lease of the first as a rule that hides traffic.

A limit's route precedes the redirect's, and a router applies only the first. What the limit passes would skip the scrubber, so its route carries both actions.

## The excess

| Option | Assessment |
|---|---|
| Plan with the scrubber's capacity as the victim's | A signature rule ignores the capacity, so the alliance would drop the whole flood |
| Cut every entry by the same fraction | Asks every member, and drops clients on links where a signature elsewhere would do |
| Take the excess from the least harmful rules, largest first | **Chosen.** It is a last stage over the ordinary plan, whose rates are its lower bounds |

## A redirect that does nothing

Withholding limits is safe only while the victim is spared, and BGP confirms nothing. The count on the victim's own link decides. Limits then hide the
evidence, so without memory they would be withdrawn and ordered every few seconds. The finding therefore lasts as long as the redirect.

## Results

Linux routers, kernel UDP clients at 100 requests a second, a flood of 3,000 pps, BIRD and FRR as reflectors, and an nftables scrubber.

| Case | Result |
|---|---|
| Capacity 6,000 pps, for 100 s | No limit, no flood packet at the victim, and 0 of 8,000 requests lost. The redirect ended 64 to 72 s after the flood |
| Capacity 4,500 pps, a second flood of 3,000 pps at an IXP port, then the manager killed and started | One rule. The scrubber got 4,020 to 4,070 pps of flood and 250 of clients after 6 s, with up to 5,650 before. 0 of 4,500 requests lost |
| An enforcer of 3ceab89 | It refused the redirect as `invalid` and announced nothing. The entry was limited |

The second case failed three times first.

- The port's count includes the first flood, which enters elsewhere. The load read 9,400 pps for 6,250, and the scrubber got only 990.
- The planner's rate for such a link is its current own fraction times its earlier peak. Each cut upstream raised it, and so the next cut, until both links were limited.
  The stage now uses the link's samples, bounded from below by the counts.
- A new driver had no count yet for an adopted limit, took it for unneeded, and withdrew it for 140 ms.

## Transit and reentries

That repair left three errors, which `scrubber_load_test.cc` shows in simulated time with floods of 3,000 pps.

| Case | Before | With the latest samples |
|---|---|---|
| A second flood at a port that the first crosses: highest load from 2 s after its start | 134% of the capacity | 100% |
| A flood that reenters: estimated load; load at a capacity of 2,000 pps | 6,150 pps; 1% | 3,110 pps; 95% |
| Two floods, with a rule on the port too: estimated load | 9,110 pps | 6,150 pps |

The window's mean took its whole length to show a new flood, and the bound from counts failed after each change of a rate upstream. A link's own
flood is now the newest 400 samples that entered there, or, behind a rule, their fraction of its count. A first attempt took a round's weights for rates.
They are packets since the previous round, so the load swung between 80 and 130% with the rounds' spacing. Counts follow a cut 2 s late, so the
estimated transit is also bounded by the other links' floods; without that, the load reached 122% for a second.
