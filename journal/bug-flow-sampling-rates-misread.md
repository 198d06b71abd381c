# Announced sampling rates were misread by factors of up to 1,000

**Found by:** Two testers, both models, with pmacct and a public capture of IOS XR.

**Symptom:** IOS XR's 1:1,000 was read as 1:1 (404 pps for 400,000). Sampler 0 got another sampler's rate (3.0 Mpps for 150,000). Two pmacct
processes overwrote each other's rate. After sampling was turned off, 1,500 pps read as 150,000.

**Cause:** The decoder could not tell an absent element from the value 0, kept its state by address, and never expired a rate.

**Fix:** A record knows its template's elements. `SamplingRates` keeps rates by source port (RFC 7011, section 8.4), and reads the probabilistic and
time-based forms of RFC 5477 too. Strict separation would lose a router that announces from another port than its line cards use, so a port
without data records announces for all. A fixed lifetime would lose routers that repeat options every 10 or 30 minutes, or after a number of datagrams,
so the lifetime follows the observed interval. Clearing the rates when a sequence number falls was rejected, because reordering does that too.

A tester found two regressions of the first version: IPFIX templates from a separate port were lost, and a replaced sampler counted as a second one.

**Cost:** An IPFIX exporter whose source port changes has no rates until it repeats its templates and options. A record that names no sampler has no rate while two samplers differ.
An exporter that keeps its port and stops announcing keeps its rate for at least 90 s.

**Tests:** `ExporterBehaviorTest`: `ReadsEachFormOfASamplingRate`, `SamplerZeroHasItsOwnRate`, `EachSourcePortHasItsOwnRate`,
`NewSamplerReplacesTheOnlyOtherOne`, `PortWithoutDataRecordsDefinesTemplatesForTheOthers`, `RateExpiresAfterThreeOfItsIntervals`.
