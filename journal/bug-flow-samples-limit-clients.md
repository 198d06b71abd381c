# sFlow beside probes gets clients limited

**Found by:** an independent tester (a model).

**Symptom:** During a SYN flood, clients on another link began to use a new port. All their handshakes completed, but
the link was named and limited.

**Cause:** sFlow samples have no handshakes, so the port was a signature in their stream, and a flood above the link's
ceiling. A flood in any stream counts.

**Fix:** Samples without handshakes do not overrule the victim's. A signature takes the completed handshakes of the
victim's samples on the same link, if it is doubtful or matches those samples.

**Cost:** A doubtful signature in uploads no longer condemns a link whose handshakes complete. A link that the victim's
samples do not have yet is still judged by its rate.

**Test:** `FlowSampleTest.ClientsOfANewPortAreNeitherNamedNorLimited`.
