// A probe tests every packet of a flood against its watches. TrafficMatcher is a TrafficFilter
// compiled into one range check per 16-bit word of the digest input, which vector instructions
// evaluate without a branch.
#pragma once

#include <array>
#include <cstdint>
#include <span>

#include "packet/digest_input.h"
#include "packet/instruction_set.h"
#include "packet/traffic_filter.h"

namespace bifrost {

struct MatchCount {
  uint32_t packet_count = 0;
  uint32_t ttl_sum = 0;
  uint64_t byte_count = 0;  // The sum of DigestInput::get_packet_size().

  bool operator==(const MatchCount&) const = default;
};

// The little-endian word i of an input passes if uint16_t((word & masks[i]) - minimums[i]) is at
// most max_offsets[i].
struct WordRanges {
  using Words = std::array<uint16_t, sizeof(DigestInput) / 2>;

  Words masks{};
  Words minimums{};
  Words max_offsets{};
};

class TrafficMatcher {
 public:
  // Requires a filter that passes validate_filter().
  explicit TrafficMatcher(const TrafficFilter& filter,
                          InstructionSet instruction_set = detect_instruction_set());

  // Counts the results of parse_packet() for which TrafficFilter::matches_with_ttl() holds. `ttls`
  // has one element per input.
  MatchCount count_matches(std::span<const DigestInput> inputs, const uint8_t* ttls) const;

 private:
  void require_bits(size_t offset, uint8_t value, uint8_t mask = 0xff);
  void require_u16(size_t offset, uint16_t value, uint16_t mask = 0xffff);
  // The only other condition on the word at `offset` may be an earlier one on all of its bits.
  void require_any_bit(size_t offset, uint16_t mask);
  void require_ports_and_flags(const TrafficFilter& filter, const VectorDefinition& vector);

  void require_pattern(const TrafficFilter& filter);

  InstructionSet instruction_set_;
  bool is_ipv6_;
  WordRanges ranges_;
  FieldRange ttls_;
  // The conditions that `ranges_` cannot express, tested only on the inputs that pass it.
  std::optional<HeaderPattern> residual_pattern_;
};

}  // namespace bifrost
