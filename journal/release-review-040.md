# Review of 0.4.0: specifications, caveats, upgrade and installation

A model that wrote none of the code read what was added since 0.3.0. [specification-review.md](specification-review.md)
and [default-settings.md](default-settings.md) cover the older code.

## Specifications

| Subject | Source opened | Result |
|---|---|---|
| Handshake join | Quotations of RFC 9293 3.10.7.4. Fast Open (RFC 7413) from memory | Mismatch 1 |
| FlowSpec sources, ranges, exact flags, fragments | RFC 8955 4.2; RFC 8956 3 and 4. Route precedence and RFC 9072 from memory | Agrees |
| nftables classes and limits | Linux's `nft_dynset.c`, and an old `nft_limit.c` | Agrees: an update restarts the timeout, and a full set ends the rule |
| nftables egress chains | Linux's `nft_chain_filter.c` after "Tolerate chains with no remaining hooks" | Mismatch 2 |
| XDP and tc | None; the programs were run instead | The 64 tests of the kernel back ends pass on Debian's Linux 6.1.197 under QEMU, and on 7.3 |

| | Fault | Fix |
|---|---|---|
| 1 | The probe expected the ACK number to be the SYN-ACK's sequence number plus 1. If a Fast Open server sends data in its SYN-ACK, the ACK covers that too, so its clients were suspect | Add the data size. Awaiting both numbers would double the table for a client that acknowledges the data one round trip later anyway |
| 2 | With that change, the kernel keeps the chain of a deleted interface and drops its hook. After the interface was recreated, an outbound lease would stay `active` and limit nothing | Each listing compares the interface indexes with the previous ones, and rebuilds the chain. nftables 1.0.6 omits a chain's device from its JSON, so the listing cannot show the loss |

Mismatch 2 was read, not observed: 6.1.197 deletes the chain, and 7.3 keeps the device's name in it. The test checks that the
chain is rebuilt. An interface that is recreated while the enforcer is down is not detected.

FlowSpec's byte rate takes a SYN as 60 bytes. Clients with 64-byte SYNs get 6% less than the rule's rate, which is within
its factor of 2.

## Fuzz targets

Two parsers had none. Neither new target failed in 300 s.

| Target | Check | Inputs |
|---|---|---|
| `xdp_parser_fuzz` | The BPF parser, compiled for the host, gives the same fields as the probes' parser. The BPF instructions did not change | 29 million |
| `pinned_rule_fuzz` | A valid pinned rule survives encoding and fits the kernel's arrays | 9.9 million |

The lab's readers of its own output (histories, metrics and `/proc`) have no target.

## Files as users save them

Six daemon configurations, the roster, trust, member and public key files, a token, three PEM files and a scenario were
rewritten in 328 ways. None crashed or gave another output, and each rejection named its cause. The configurations were checked
only for acceptance. Rejected forms are invalid TOML or JSON, bare CR line endings, and identifiers outside ASCII.

## Caveats

| Caveat | Decision |
|---|---|
| "Limits stay in force while the daemons restart" | False for FlowSpec, whose routes must end with the session. The text now says so |
| nftables remembers the SYNs of 240 kpps | Unchanged. The set takes about 70 MB of kernel memory per rule, and XDP covers faster floods |
| With `hook = "xdp"`, a probe on the router misses the dropped packets | Unchanged. The requester adds the rule's drop counter to that probe's count |
| 200 verified FlowSpec routes can pass 7.6 times the class's rate | Unchanged. The class is omitted when the flood forges those sources |
| A rule has at most 16 `never_limit_sources` | Unchanged. Automatic aggregation stops before it would lose one. Only an operator's alert for a wider prefix does, and the incident lists those in force |
| Forged partial checksums cause a gap | Unchanged. The answer is then "unknown", where the alternative is a wrong "not seen" |
| An ingress learns the /24s of the victim's clients | Unchanged. The verified class needs them, and every member already reads sampled clients' addresses |
| A webhook's token is sent unencrypted to an `http://` URL | Unchanged. There is no default URL |
