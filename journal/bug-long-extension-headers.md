# Long IPv6 extension headers hide a flood

**Found by:** an independent tester (a model).

**Symptom:** An `af_packet` probe recorded nothing of a SYN flood with 448 bytes of destination options.

**Cause:** The ring kept 512 bytes of each frame.

**Fix:** The snapshot reaches the upper layer of every packet. The socket filter now shortens only IPv4, and TCP or UDP
directly after an IPv6 header, on an input without a tunnel.

**Cost:** Other large frames take more room in the ring. The speed was not measured. A pcap sender still chooses its own
snapshot length.

**Test:** `AfPacketInputTest.RecordsAPacketThatExtensionHeadersFill`.
