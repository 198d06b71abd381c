# Over 1,152 extension headers evaded an XDP rule

**How it showed.** The BPF parser's fuzz target found the first bound, and a reviewer (a model) noted that frames over
9,216 bytes exceed the second.

**Cause.** The verifier bounds the loop that skips the headers.

**Fix.** The loop is a global function, which is verified once. Eight calls of 1,024 headers cover the largest payload.

**What remains.** A flood can forge `never_limit_sources`: no rule can exempt a source and limit its copies. FlowSpec
matches only the total length, so IP options evade a length condition until the victim orders another rule.

**Test.** `XdpProgramTest.LimitsLargestPacketOfExtensionHeaders`.
