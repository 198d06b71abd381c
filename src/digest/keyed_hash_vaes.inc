// CBC-MAC with one input per 128-bit lane. keyed_hash_vaes.cc includes it once per register width.

// Advances the CBC states by the two blocks at `offset`, and stores the first in `first_blocks`.
// Calls run_step(index) for each index below kInterleavedStepCount, between the rounds.
template <size_t kRegisterCount>
[[BIFROST_TARGET]] inline void absorb_blocks(const AesRoundKeys& keys, const DigestInput* inputs,
                                             size_t offset, Register (&states)[kRegisterCount],
                                             Register (&first_blocks)[kRegisterCount],
                                             const auto& run_step) {
  const Register first_key = load_round_key(keys[0]);
  const Register last_key = load_round_key(keys[10]);
  // The last round of the first block also adds the second block and its first round key.
  Register chaining_keys[kRegisterCount];
#pragma GCC unroll 8
  for (size_t row = 0; row < kRegisterCount; ++row) {
    auto [first, second] = load_blocks(inputs + kLaneCount * row, offset);
    if (offset == 0) {  // As get_packet_identity() does.
      const Register is_tcp = select_tcp_lanes(first);
      first &= ~(is_tcp & load_round_key(kTcpLengthBits));
      second &= ~(is_tcp & load_round_key(kTcpDataOffsetBits));
    }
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
      for (Register& state : states) {
        state = encrypt_round(state, key);
        asm volatile("" : "+v"(state));  // Keeps the compiler from moving the round past a step.
      }
      if (round <= kInterleavedStepCount / 2)
        run_step(block * kInterleavedStepCount / 2 + round - 1);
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
[[BIFROST_TARGET]] inline void hash_group_with_steps(const AesRoundKeys& keys,
                                                     const DigestInput* inputs, uint64_t* hashes,
                                                     const auto& run_step) {
  // Moves the bit of an input's first byte that tells version 6 from version 4 to the sign.
  constexpr int kIpv6Shift = 62;
  Register states[kRegisterCount] = {};
  Register headers[kRegisterCount];
  absorb_blocks(keys, inputs, 0, states, headers, run_step);
  Register header_bits{};
#pragma GCC unroll 8
  for (const Register& header : headers) header_bits |= header;
  if (has_negative_low_half(header_bits << kIpv6Shift)) {
    Register ipv6_states[kRegisterCount];
    Register sources[kRegisterCount];
#pragma GCC unroll 8
    for (size_t row = 0; row < kRegisterCount; ++row) ipv6_states[row] = states[row];
    absorb_blocks(keys, inputs, DigestInput::kIpv4Size, ipv6_states, sources, [](size_t) {});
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

template <size_t kRegisterCount>
[[BIFROST_TARGET, gnu::flatten]] void hash_group(const AesRoundKeys& keys,
                                                 const DigestInput* inputs, uint64_t* hashes) {
  hash_group_with_steps<kRegisterCount>(keys, inputs, hashes, [](size_t) {});
}

// Hashes whole groups, and appends each group's hashes during the rounds of the next. The processor
// cannot overlap the two by itself, because a group's rounds fill its scheduler.
[[BIFROST_TARGET, gnu::flatten]] InterleavedCounts hash_and_append_groups(
    const AesRoundKeys& keys, std::span<const DigestInput> inputs, uint64_t* hashes,
    PartitionAppender appender) {
  constexpr size_t kGroupSize = kLaneCount * kMaxRegisterCount;
  constexpr size_t kHashesPerStep = 4;
  constexpr size_t kStepStride = kInterleavedStepCount * kHashesPerStep / kGroupSize;
  if (inputs.size() < kGroupSize) return {};
  hash_group<kMaxRegisterCount>(keys, inputs.data(), hashes);
  size_t count = kGroupSize;
  // The caller drops repeated hashes before it appends them.
  if (starts_with_duplicates({hashes, count})) return {count, 0};
  for (; count + kGroupSize <= inputs.size(); count += kGroupSize) {
    const uint64_t* previous_hashes = hashes + count - kGroupSize;
    hash_group_with_steps<kMaxRegisterCount>(
        keys, &inputs[count], hashes + count, [&](size_t step) {
          if (step % kStepStride != 0) return;
          appender.append_hashes<kHashesPerStep>(
              {previous_hashes + step / kStepStride * kHashesPerStep, kHashesPerStep});
        });
  }
  return {count, count - kGroupSize};
}
