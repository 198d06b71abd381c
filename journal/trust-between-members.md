# What one member's claims can cost another

## A prefix that several members list

Either member of a multihomed customer could limit the traffic that the other delivers. An ingress verifies that the samples
crossed its link, but not their labels. A victim that lies about a label sends the same request as one whose clients really fail their
handshakes, and an ingress that claims a match sends the same answer as one that saw the packet, so neither lie can be detected.

| Option | Verdict |
|---|---|
| The other member co-signs each order | Puts a second member, which may be down, on the path of every limit |
| A consent field in the roster | Changes the signed format, which nodes of protocol revision 1 would reject |
| Approval for every overlap | Includes each downstream member inside its provider's aggregate |
| **Approval unless the requester alone has the longest prefix** | Chosen. Routes follow the longest prefix too |

This takes a multihomed customer's limits from automatic to manual until the hosts set `shared_prefix_mode = "automatic"`. So that
nobody learns this during a flood, `doctor` warns at each host as soon as the roster has such a prefix. The lab and the simulator
model members that have agreed.

## Memory for answers

An answer of 4,096 links that match 256 samples takes over 16 MiB once decoded. The bound of 32 MiB applied to each window, and 16
incidents exceeded 256 MiB. One member's answers now share 64 MiB. Charging all bytes would refuse an honest transit member at
1,000 incidents, so an answer's first 64 KiB and 128 bytes per sample are free. That part grows with the origin's own rounds, like its samples.
A refused answer lists its member as unreached. Answers that await decoding, for up to one round, are not charged.

## The security issues of 3ceab89

| Issue | Test of the fix | What cannot be fixed |
|---|---|---|
| A relay shifts a query's time | `ReferenceShiftTest`, `ShiftedReferenceHidesNoMatch` | [The first round](reference-shifts.md#what-has-no-fix) |
| Forged partial checksums; late ACKs | `ForgedPartialChecksumsCauseNoGapIfOffloadsAreOff` | [Both, without that setting](unreadable-input.md#what-only-the-operator-knows) |
| A member limits a shared prefix | `LimitOnAPrefixThatAnotherMemberAlsoListsNeedsApproval`, `UnconditionalApprovalLiftsNoRevocationOnASharedPrefix` | Lies about labels and matches, as above |
| A node's certificate cannot be revoked | `CertificateRevocationTest` | [A node without an honest peer](certificate-revocation.md#what-has-no-fix) |
| Tunnels accept any sender | `TunnelIgnoresUnlistedSenders` | A forged source address: ERSPAN, GRE, VXLAN and sFlow carry no secret, so it gives the router's own bytes |
| Many hosts delay a peer that is listed by name | `ManySourcesDoNotExcludeAPeerWithAHostName` | A peer at another address, which is anonymous until the handshake that the limit bounds |
| Large answers exceed the memory limit | `LargeAnswersToManyIncidentsShareOneBudgetPerMember` | |
