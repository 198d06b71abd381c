# Flow records gave rules that matched none of their flood

**Found by:** A tester, a model, with softflowd and pmacct.

**Symptom:** A SYN flood got `length 26`, and a UDP flood between ports 0 got `fragment`. Both rules dropped nothing.

**Cause:** The headers that stand for a record stated more than the record does. softflowd counts Ethernet's padding, so 40 bytes are
46. Both ports 0 were always a later fragment, also if the template had no ports.

**Fix:** `HeaderSynthesizer` draws each open field from its possible values: a length up to the padded one, and a fragment or port 0.
Large packets between the same addresses decide for the fragment, and TCP flags against it. A wide jitter of every length would also
cover exporters that count link-layer headers, but would hide the difference between SYNs with and without options.

**Cost:** A flood of only later fragments, or only port 0, shows half of its rate as each, and may open two incidents. 512 KiB for the address
pairs. An exporter that counts link-layer headers, against RFC 7012, still gets a wrong length.

**Tests:** `FlowRecordFieldsTest`.
