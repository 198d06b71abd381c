// CBC-MAC with one input per 128-bit lane. keyed_hash_vaes.cc includes it once per register width.

// Advances the CBC states by the two blocks at `offset`, and stores the first in `first_blocks`.
template <size_t kRegisterCount>
[[BIFROST_TARGET]] inline void absorb_blocks(const AesRoundKeys& keys, const DigestInput* inputs,
                                             size_t offset, Register (&states)[kRegisterCount],
                                             Register (&first_blocks)[kRegisterCount]) {
  const Register first_key = load_round_key(keys[0]);
  const Register last_key = load_round_key(keys[10]);
  // The last round of the first block also adds the second block and its first round key.
  Register chaining_keys[kRegisterCount];
#pragma GCC unroll 8
  for (size_t row = 0; row < kRegisterCount; ++row) {
    const auto [first, second] = load_blocks(inputs + kLaneCount * row, offset);
    first_blocks[row] = first;
    states[row] ^= first ^ first_key;
    chaining_keys[row] = second ^ (first_key ^ last_key);
  }
#pragma GCC unroll 2
  for (size_t block = 0; block < 2; ++block) {
#pragma GCC unroll 9
    for (size_t round = 1; round < 10; ++round) {
      const Register key = load_round_key(keys[round]);
#pragma GCC unroll 8
      for (Register& state : states) state = encrypt_round(state, key);
    }
#pragma GCC unroll 8
    for (size_t row = 0; row < kRegisterCount; ++row) {
      states[row] = encrypt_last_round(states[row], block == 0 ? chaining_keys[row] : last_key);
    }
  }
}

// Hashes kLaneCount * kRegisterCount inputs. If any is IPv6, all lanes absorb four blocks and the
// IPv4 lanes keep their result after two, which costs less than sorting the inputs by family.
template <size_t kRegisterCount>
[[BIFROST_TARGET, gnu::flatten]] void hash_group(const AesRoundKeys& keys,
                                                 const DigestInput* inputs, uint64_t* hashes) {
  // Moves the bit of an input's first byte that tells version 6 from version 4 to the sign.
  constexpr int kIpv6Shift = 62;
  Register states[kRegisterCount] = {};
  Register headers[kRegisterCount];
  absorb_blocks(keys, inputs, 0, states, headers);
  Register header_bits{};
#pragma GCC unroll 8
  for (const Register& header : headers) header_bits |= header;
  if (has_negative_low_half(header_bits << kIpv6Shift)) {
    Register ipv6_states[kRegisterCount];
    Register sources[kRegisterCount];
#pragma GCC unroll 8
    for (size_t row = 0; row < kRegisterCount; ++row) ipv6_states[row] = states[row];
    absorb_blocks(keys, inputs, DigestInput::kIpv4Size, ipv6_states, sources);
#pragma GCC unroll 8
    for (size_t row = 0; row < kRegisterCount; ++row) {
      states[row] = headers[row] << kIpv6Shift < 0 ? ipv6_states[row] : states[row];
    }
  }
#pragma GCC unroll 8
  for (size_t row = 0; row < kRegisterCount; ++row) {
    store_low_halves(states[row], hashes + kLaneCount * row);
  }
}
