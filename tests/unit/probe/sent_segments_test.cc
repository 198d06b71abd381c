#include "probe/sent_segments.h"

#include <gtest/gtest.h>

#include <random>

namespace bifrost {
namespace {

TEST(SentSegmentsTest, EveryInstructionSetGivesTheKeysAndNumbersOfTheSegments) {
  std::mt19937_64 random(5);
  for (const size_t packet_count : {1, 13, 64, 250, 256}) {
    PacketBatch batch;
    batch.packet_count = packet_count;
    InputBits candidates{};
    InputBits expected_inputs{};
    std::vector<FlowKey> expected_keys;
    std::vector<uint32_t> expected_numbers;
    for (size_t index = 0; index < packet_count; ++index) {
      DigestInput& input = batch.inputs[index];
      std::ranges::generate(input.bytes, std::ref(random));
      input.bytes[0] = random() % 8 == 0 ? 6 : 4;
      input.bytes[DigestInput::kProtocolOffset] = random() % 8 == 0 ? kProtocolUdp : kProtocolTcp;
      if (random() % 2 == 0) store_big_u16(&input.bytes[DigestInput::kLengthOffset], random() % 64);
      if (random() % 8 != 0)
        store_big_u16(&input.bytes[DigestInput::kFragmentFieldOffset], random() & 0x6000);
      if (random() % 4 == 0) continue;
      candidates[index / 64] |= uint64_t{1} << index % 64;
      if (!is_ipv4_segment(input)) continue;
      expected_inputs[index / 64] |= uint64_t{1} << index % 64;
      expected_keys.push_back(get_flow_key(input, FlowDirection::kSent));
      expected_numbers.push_back(get_next_sequence(input, *input.get_tcp_flags()));
    }
    for (const InstructionSet instruction_set : list_supported_instruction_sets()) {
      const SentSegments segments(batch, candidates, instruction_set);
      EXPECT_EQ(segments.inputs, expected_inputs);
      EXPECT_TRUE(
          std::ranges::equal(std::span(segments.keys).first(segments.count), expected_keys));
      EXPECT_TRUE(std::ranges::equal(std::span(segments.next_sequences).first(segments.count),
                                     expected_numbers));
    }
  }
}

}  // namespace
}  // namespace bifrost
