#include "packet/destination_split.h"

#include <gtest/gtest.h>

#include <random>

#include "packet/packet_builder.h"

namespace bifrost {
namespace {

// Three in four inputs have one of two destinations.
std::vector<DigestInput> generate_skewed_inputs(std::mt19937& random) {
  std::vector<DigestInput> choices;
  for (const char* text : {"0.0.0.0", "198.18.0.1", "198.18.0.2", "::", "::1", "2001:db8::1",
                           "2001:db8:0:1::1", "2001:db8::1:0:1", "2001:db8::2"}) {
    choices.push_back(build_digest_input({.destination = *parse_address(text)}));
  }
  std::ranges::shuffle(choices, random);
  std::vector<DigestInput> inputs(random() % (InputSet::kCapacity + 1));
  for (DigestInput& input : inputs) {
    const size_t choice_count = random() % 4 == 0 ? choices.size() : 2;
    input = choices[random() % choice_count];
    input.bytes[DigestInput::kLengthOffset] = random();
  }
  return inputs;
}

TEST(DestinationSplitTest, ListsExactlyTheInputsWithOtherDestinations) {
  std::mt19937 random(1);
  for (const InstructionSet instruction_set : list_supported_instruction_sets()) {
    int split_count = 0;
    for (size_t trial = 0; trial < 3000; ++trial) {
      const std::vector<DigestInput> inputs = generate_skewed_inputs(random);
      const auto split =
          split_by_destination(inputs, InputSet::make_full(inputs.size()), instruction_set);
      if (!split) continue;
      ++split_count;
      const IpAddress frequent = inputs[split->frequent_index].get_destination();
      InputSet expected;
      for (size_t index = 0; index < inputs.size(); ++index) {
        if (inputs[index].get_destination() == frequent) continue;
        expected.words[index / 64] |= uint64_t{1} << index % 64;
        ++expected.count;
      }
      ASSERT_EQ(split->others.words, expected.words) << "trial " << trial;
      ASSERT_EQ(split->others.count, expected.count) << "trial " << trial;
    }
    EXPECT_GT(split_count, 1000);
  }
}

TEST(DestinationSplitTest, VisitsEachInputOnceWhetherOrNotItsGroupIsHandled) {
  std::mt19937 random(2);
  int second_split_count = 0;
  for (size_t trial = 0; trial < 3000; ++trial) {
    const std::vector<DigestInput> inputs = generate_skewed_inputs(random);
    std::vector<DigestInput> expected = inputs;
    std::vector<DigestInput> visited;
    const auto visit_frequent = [&](const DigestInput& frequent, size_t count) {
      if (random() % 4 == 0) return false;
      second_split_count += expected.size() < inputs.size() ? 1 : 0;
      EXPECT_EQ(count, std::erase_if(expected, [&](const DigestInput& input) {
                  return input.get_destination() == frequent.get_destination();
                }));
      return true;
    };
    visit_by_destination(inputs, visit_frequent,
                         [&](const DigestInput& input) { visited.push_back(input); });
    ASSERT_TRUE(visited == expected) << "trial " << trial;
  }
  EXPECT_GT(second_split_count, 300);
}

}  // namespace
}  // namespace bifrost
