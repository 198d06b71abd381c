# nftables ignored a length condition for packets with IPv4 options

**How it showed.** An independent tester (a model) found that this documented caveat contradicts "never widened".

**Cause.** nftables cannot subtract the header's size, and the rule compared lengths only for a header of 20 bytes.

**Fix.** One comparison for each of the 11 header sizes.

**What remains.** IPv6 extension headers have too many combinations to list. Exempting such packets would let any flood
evade the rule, so they are exempt only if the IPv6 length or a byte beyond the range proves another length. Nearby
lengths are still limited.

**Cost.** Ten more statements per length condition.

**Test.** `test_each_vector_limits_exactly_its_packets`, `test_length_condition_spares_other_packets_with_extension_headers`,
and the expected failure `NftablesIpv6Test.KnownIssueNearbyLengthIsLimitedBehindExtensionHeaders`.
