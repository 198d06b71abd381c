# Review against specifications and caveats

## Problem

Each parser was tested mostly with the project's own builder, so a misread specification would pass.
The docs had also collected caveats, and a caveat can hide an unsafe default. A model that wrote none
of the code read it for both.

## What was compared

"From memory" means that no source was opened for that part.

| Subject | Source | Result |
|---|---|---|
| FlowSpec components, operators and rates | RFC 8955 4 to 4.2, 7.1, 7.2; RFC 8956 3 to 3.6. Copies in `qa/rfc/text` of ExaBGP's repository | Agrees |
| BGP header and OPEN errors, capabilities | RFC 4271 6.1, 6.2; RFC 4760 8; RFC 6793 4.1, 4.2.1. Path attributes and timers from memory | Agrees |
| TPACKET_V3 | Excerpts of `tpacket_rcv` in kernel patches | Mismatch 1 |
| nftables and IPv6 extension headers | Excerpts of `ipv6_find_hdr` and `nft_set_pktinfo_ipv6`; the rest from memory | Mismatch 2 |
| HTTP/1.1 | A quotation of RFC 7230 3.3.3; the rest from memory | Mismatches 3 and 4 |
| TLS verification | OpenSSL's behavior from memory | Mismatch 5, in the API only |
| Alertmanager webhook | From memory | Mismatch 6 |
| SQLite, `fsync` | From memory | Mismatch 7 |
| sFlow version 5 | The datagram and flow sample definitions, as quoted in another parser | Agrees |
| ERSPAN | The type III diagram in several implementations; types I and II from memory | Agrees |
| pcap, pcapng, link types, GRE, VXLAN | From memory | Nothing found |

## Mismatches

The tests for 1, 3, 4, 5 and 6 were run on the old code too, and failed there.

| | Fault | Fix |
|---|---|---|
| 1 | When a virtio header cannot describe an offload, the kernel counts a drop but leaves a record with the block's old content. The probe trusted that record's offset and length. With a tap device it recorded 10 packets for 9: an old one came back as new | Check each record against its block, clear its offset after use, and count an invalid one as merged |
| 2 | The kernel and the digest input take AH as the upper layer, but the rule took it as an extension header. A rule with a length limited AH packets of every length | Remove 51 from the set |
| 3 | With `Transfer-Encoding: gzip`, the body was parsed as the next request | 400 and close |
| 4 | No `Date`, no absolute request target, and `100 Continue` for HTTP/1.0 | All three corrected |
| 5 | A key of another algorithm than the certificate was accepted, also by a reload | `SSL_CTX_check_private_key` |
| 6 | An annotation whose template gave an empty string made the alert invalid, and a 400 is not retried | Empty means absent |
| 7 | Of several new directory levels, only the last was synced | One function creates and syncs each level. The test checks the modes, not the syncs |

One deviation stays: a request without `Host` is served. The server never reads that header.

## Caveats that were faults

| Fault | Fix | Rejected option |
|---|---|---|
| A revocation lapsed when the enforcer restarted and reached only a replica that lacked it | The enforcer keeps decisions in a file. Unlike leases they merge in any order, so an old file is only an incomplete one | Forwarding decisions to the other replica misses one that was down. The loop's background thread also runs nftables, so a stalled sync there would delay rules |
| Each manager start gave 1,200 evaluations per link, divided among the replicas, beyond what P2 assumes | Budgets start empty. With two replicas, the first evaluation comes 0.21 s after the start | A smaller initial burst still grows with the number of restarts |
| The handshake rate was unlimited | A budget per source, and a shared one for addresses that are not a peer's | With one shared budget, a single host could exclude every peer |
| Any host could feed a probe that listened beyond loopback, and so put packets on an innocent link | `senders` is required there | |
| The socket data plane worked across a network without a warning | It needs `allow_plaintext` there | |
| `--api HOST:PORT` sent the token unencrypted | Without a scheme, only loopback uses `http` | |
| Outside systemd, every user could read the data directory and the event log | Mode 0700, and umask 077 in the daemons | |

Read fairness and the bound on all send queues together now have tests. Both passed unchanged.

## One member's effect on another

| Fault | Fix |
|---|---|
| A lookup's trials were charged to its samples' common prefix. A member with distant prefixes, or over 1,024 of them in one bucket, raised the required match count of unrelated victims | Each sum has 256 bits for the hashes of its /24 or /48 prefixes. Victims with a shorter prefix, and hash collisions, are still overcounted |
| 65,536 withdrawals by one requester evicted tombstones, which made every requester's older nonces stale | The eviction time is kept per requester |
| Matched trials were bounded per link, so an answer with many links could take about 1 GB (calculated) | 2^21 per answer, divided among its links |
| Path reconstruction was quadratic in the links that one member reported for a sample | One pass over the matches. For 4,096 links and 128 samples, CPU time fell from 1.87, 2.34 and 2.38 s to 0.14, 0.14 and 0.12 s (alternating runs, shared machine). Unprobed peers now count toward the link limit |
| Relays held orders with any number of entries, and counted only their serialized size | Every hop checks the limit of 1,024 |

No path was found on which outside text becomes markup, SQL, a header, a log line or an nftables
command.

## Tried and reverted

A member with an unprobed edge link and an unprobed member link cannot tell ingress from transit, so
for an outbound limit it trusts the requester. I made that case need `allow_fallback`. Among the first
1,000 simulation seeds, those with a violation rose from 7 to 13, and the new ones that I read were real
entries left unlimited. The gain was small: a lying requester can limit only traffic to its own
prefixes. A better fix is to attach the neighbors' signed answers to the order. Without this change,
the same 7 seeds failed before and after the fixes above.

## Left as it is

- A wiped manager accepts the installed roster. `roster install` refuses a rollback, and whoever can
  replace the roster file can replace the trust file too. A neighbor's claim of a higher version has no
  quorum behind it, so acting on it would let one member stop another.
- FlowSpec can match only the total length, so a flood with IPv4 options or IPv6 extension headers
  evades a rule that was narrowed by length. A range of lengths would limit legitimate packets on the
  whole router instead.
- The default FlowSpec byte rate assumes 1,500 bytes where the filter implies no size, and passes more
  small packets than the limit says.
- A live input copies 512 bytes, so a longer IPv6 header chain is a coverage gap.
- Rule capacity goes to the first requesters, and the event log is never pruned.
- A parsed 8 MiB frame can briefly take many times that size.
- An answer in which 4,096 links match all 4,096 samples still costs the origin about 4 s per round
  (extrapolated from the figure above).

## Second review

Another model that wrote none of the code opened the sources that the first had taken from memory.

| Subject | Text read | Result |
|---|---|---|
| pcap | `draft-ietf-opsawg-pcap` at `207d001`: file header and packet record | Agrees. Reserved bits beside the link type are ignored, where a reader should fail |
| pcapng | `draft-ietf-opsawg-pcapng`, same commit: section header, timestamp options, packet and statistics blocks, flags | Mismatch 8 |
| Link types | That repository's `linktypes.csv`; the SLL header in libpcap's `sll.h`; Linux's `if_ether.h`. The SLL2 layout was not reread | Mismatch 9 |
| GRE, ERSPAN | Excerpts of RFC 2784 2.3 and RFC 2890 2 to 2.2; Linux's `include/net/erspan.h` | Layouts agree. Mismatch 10. The optional GRE checksum is not verified |
| VXLAN | Quotations of RFC 7348 5 | Agrees |
| IPv6 extension headers | RFC 8200 4 to 4.2 | Agrees. AH counts as an upper layer on purpose |
| GRO | Linux's `net/ipv4/tcp_offload.c`, and an experiment | Mismatch 11 |
| `fsync` | fsync(2) of man-pages 6.03 | Mismatch 12 |
| SQLite | The 3.40.1 pages on `synchronous`, `wal_checkpoint`, WAL and errors in transactions, and an experiment | Agrees; see below |
| Certificates | OpenSSL 3.0's pages for `SSL_CTX_set_cert_verify_callback`, `X509_verify_cert` and `X509_STORE_CTX_set_purpose`; quotations of RFC 5280 4.2.1.12 and RFC 8446 4.4.2.2; Asio's host name check | Mismatch 13 |
| Resumption, long connections | `SSL_CTX_set_num_tickets`; quotations of RFC 8446 5.5 | No ticket is issued, and each tick rechecks expiry and trust. Mismatch 14 |

| | Fault | Fix |
|---|---|---|
| 8 | Drop counts and the segmentation offload flag were ignored | [A gap, or `merged`](capture-fidelity.md) |
| 9 | MACsec and three tags counted as "not IP" | A gap |
| 10 | Sequence numbers were ignored | A gap |
| 11 | A merged packet within the MTU was "not seen" | Skipped in an upload; a gap in a stream, with one exception |
| 12 | A restarted probe acknowledged recovered records although their sync had failed | No acknowledgment until its own first sync |
| 13 | The callback replaces OpenSSL's verification, and with it the purpose and security level. A code-signing certificate and a 512-bit RSA CA were accepted | Both are checked |
| 14 | A connection never changed its AES-GCM key | A key update every 65,536 records |

With `EIO` injected into a commit's `fdatasync`, SQLite reported the error and rolled back, but the row
was there after a restart. When another commit followed, it replaced the failed one. Reusing a failed
commit's sequence number is therefore safe, and a `storage_error` means "unknown", not "not stored".

Linux may report a failed writeback only once. A probe that dies between that report and its retry
recovers records that are only in the page cache. They were never acknowledged by the process that
wrote them, and a later power loss makes them a gap.

### The caveats again

| Caveat | Decision |
|---|---|
| A wiped manager accepts the installed roster | Unchanged. Wiping the data directory does not change the installed file. If both are restored, the manager has the state of one whose operator has not installed the new roster yet, which must keep working. No local check separates them. Only expiring rosters or distributing them would, and the first stops the alliance when its signers are late |
| Outbound limits trust the requester at a member with both kinds of unprobed link | Unchanged. That member's probes give the same observations for ingress and transit. The neighbors' signed answers would separate them only where the far end of every unprobed member link is probed and answers; that is not built. The limit affects only the requester's own prefixes |
| IP options evade a FlowSpec length match | Unchanged. FlowSpec has no header length component. Adding the ten other IPv4 lengths would make a rule for 40-byte SYNs match ordinary SYNs of 52 and 60 bytes on the whole router. The requester could drop the length when matching samples keep arriving behind an `announced` limit; that is not built |

### Files that users write

I rewrote each kind of input with other line endings, encodings, spacing and typing errors: the three
configurations, roster, trust file, member entry, public key, certificates, signing key, token, alert
and webhook. None was misread and none crashed. Invalid TOML or JSON, and PEM with bare CR line endings,
are rejected. A name in another Unicode normalization changes the roster's hash, as documented.

The Grafana dashboard has still not been loaded in Grafana, of which no package was available.
