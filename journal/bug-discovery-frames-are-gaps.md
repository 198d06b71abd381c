# A switch's discovery frames are coverage gaps

**Found by:** an independent tester (a model).

**Symptom:** Frames with EtherType 0x88a7 in a public capture were skipped as `unsupported_link_type`.

**Cause:** The list of protocols without IP lacked that type.

**Fix:** It has that type and the media redundancy protocol. Unknown types stay gaps, because they may hide IP packets.

**Cost:** None.

**Test:** `PacketParserTest.ControlProtocolsAreNoCoverageLoss`.
