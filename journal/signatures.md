# Finding header values that only the flood has

## Problem

A rule on a vector drops the clients of that vector too. Release 0.3.0 narrowed a rule by one port or length if 99.5% of
the samples had it, without knowing whether the clients had it as well, and succeeded in 4 of 10 runs.

## Design

The search proposes and a test decides, because a greedy search over thousands of values always finds something.

- **Search.** Up to four conditions are added greedily by FOIL gain, against the profile and the completed handshakes.
  Fields are tried in order of portability, and a later one must gain 3% more, so FlowSpec can usually express the result.
  The TTL is used only as a band (64, 128 or 255), because the victim sees a lower value than the entry does.
- **Test.** If a value were normal, its packets would fall into the samples and the profile alike. The log odds against
  the profile's lack of them must reach 18, plus 4 for each normal packet that matches.
- **Mixed floods.** A signature's packets are removed and the search repeats, on the vector with the most remaining
  traffic, for up to 12 signatures.
- **A limited signature stays a group.** The victim receives too little of it to find it again.

## Options

| Option | Outcome |
|---|---|
| The complement of the normal sources | Rejected: half of the real clients come from networks never seen before |
| Dense source prefixes, by the same test as header fields | A crowd from a new prefix passes that test. They also need failed handshakes or 4 ceilings, and half of the traffic |
| Any constant port and length | One host's transfer has those too. A signature needs 8 sources, failed handshakes or a rate above the ceiling |
| Only signatures under 0.5% of the normal packets | A profile that learned the start of a flood then has none. Without handshakes, 15% is accepted if it covers twice as much, since the alternative limits all normal packets |
| The member's own prefixes, only if the profile lacks them | Internal clients exist. Whether such a source is forged depends on the entry, so the prefix needs 8 times its normal rate, and each link is judged separately |
| Widening a rule when the victim still receives traffic | That was the 0.3.0 rule, and an operator's change triggered it. Only a length rule on FlowSpec is widened, when the victim receives 4 times its rate and half of the link's count |

## Ranges and sets

Random ports at a VPN server had no signature, so a plain rule dropped 16% of its clients. At a NAT, the only one was a slice of 9% of the
flood, which exempted the rest as a crowd.

| Option | Outcome |
|---|---|
| The largest gaps between the profile's ports | Not built: any sample of ephemeral ports has gaps, and the filter would change in each round |
| All ports but the services' and whole standard ranges | Chosen. A service has clients in three networks or a system port. A frequent port of the traffic is left out too, so that a transfer does not join a flood |
| Ranges and sets by gain alone | Failed: "port 1194, length 69-234, source port 0-1023 or 32768-49151" evaded the 13 normal samples of a rising service. Each such condition now needs log odds of 9 by Chernoff's bound |
| Eight sources make a flood | One heavy flow and seven stray packets did. Sources now count by their effective number, and within the ceiling a flow counts as at most four samples |
| Any SYN flood at a victim without TCP clients has a header value | Missed second floods. One window in 90% of many sources' SYNs does |

`bifrost-bench victims` at a tenth of the rates, one run: the VPN's rules remove 99.5% of the flood and none of the clients. The NAT's remove
82% and 3.0%, and its link is no longer full; a fifth of its UDP is calls with any port and length.

Half of the SYN-ACK capture gives 750 samples, of which 6 are its ICMP errors. No rule can rest on so few, and 1.2% of the other half is the
victim's own UDP and SSH. That is why its coverage stays at 95.7%.

## Results

[docs/performance.md](../docs/performance.md#clients-on-a-flooded-link) has the five public captures. The SYN-ACK capture
misses 97% by 0.4 points: 1.9% of its packets fit no flood vector. The DNS capture gained one rule by chance in a run of
150 s, which dropped no ordinary packet.
