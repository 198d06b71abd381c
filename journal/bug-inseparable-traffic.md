# Floods that probes or routers cannot separate from clients

Found by the simulator, the clients benchmark and a review, all by models. These remain open. In each row, the second ground
truth gives the deciding component the same packets and demands the opposite action. The tests are the expected failures
of `InseparableTrafficTest`.

| Wrong result | Second ground truth | Why no rule serves both |
|---|---|---|
| A crowd from a new prefix is limited | A flood forges that prefix and copies the clients' headers | Without handshakes, the packets are equal, and L4 (b) demands a limit. With them, the crowd completes and is not limited |
| A new service is limited | A flood goes to that port | The same. A UDP service answers forged requests too, so its replies prove nothing |
| A router without a signature's match drops clients with the flood | The same packets, with the flood's and the clients' values of that field exchanged | The router sees only the other fields, which are equal. It passes the same fraction of both |
| A router without classes passes copied SYNs up to the victim's capacity | Some of the flood's SYNs are clients' | Each packet's fields are equal, and only state could tell a retransmission. Each SYN that is dropped below the capacity costs clients that the victim would have served |
| IP options evade a FlowSpec length until the plain rule replaces it | A client's packet has as many more bytes of payload | FlowSpec matches the total length, and has no component for the header's |
| A flood that forges `never_limit_sources` passes | The exempt hosts send these packets, after a reroute if they used another link | The setting promises that they pass |

The last four are limits of a back end or a setting: nftables, XDP and a socket router with all features have none of the
three that concern routers.
