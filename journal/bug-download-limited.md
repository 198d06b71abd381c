# The victim's download was limited as a flood

Found by an independent tester (a model). After a flood had ended, a download fell from 15 to 0.25 Mbit/s. Hosts whose
addresses a SYN flood forged had their link named for their resets.

**Cause.** Ports and rates that the profile lacks were enough for a signature. Nothing asked whether the victim had
caused the packets.

**Fix.** Solicited packets are a group of their own that is never a flood. A busy source counts as connected if its
packets form a stream, until the probes show that the victim does not reply on its ports. Sequence numbers alone were
rejected, because a flood can forge them. Waiting for the check was rejected, because it would delay rounds. Bare resets
are solicited up to the rate of the SYNs that arrive.

**Cost.** A flood that imitates a stream is limited one check of 0.3 s and one round later. Replies that pass no probe
look like none, and a UDP transfer that ended before the alert cannot be checked. A plain rule for a real flood on the
same link still applies to the download.

**Test.** `ConnectedHostsTest`, `LabelsTest.DownloadFromConnectedHostIsNoFloodAndHidesNone` and
`InnocentTrafficTest.ResetsOfHostsWhoseAddressesAFloodForges`.
