// Finds the merged packets of an input whose frames carry no offload flag. Testing every checksum
// would slow a correctly configured input, and chance matches would give it false gaps. The
// detector therefore tests a bounded number of frames per second until there is evidence of an
// offload, and then all of them.
#pragma once

#include <vector>

#include "common/clock.h"
#include "packet/packet_parser.h"

namespace bifrost {

class OffloadDetector {
 public:
  // With `has_known_offloads`, every partial checksum is a finding from the start.
  explicit OffloadDetector(bool has_known_offloads = false)
      : is_active_(has_known_offloads),
        active_until_(has_known_offloads ? TimePoint::max() : TimePoint()) {}

  struct Findings {
    uint64_t merged_count = 0;
    TimePoint start = TimePoint::max();  // None of these packets arrived earlier.
  };

  // Ignores packets above `max_upper_layer_length`, which the caller reports itself.
  void inspect_frames(std::span<const ByteSpan> frames, LinkType link_type,
                      size_t max_upper_layer_length);
  void record_oversized_packet();

  // Returns the findings since the previous call. The frames since then arrived in [start, end].
  Findings finish_interval(TimePoint start, TimePoint end);

 private:
  static constexpr double kMaxFrameBudget = 4096;

  // A packet with a partial checksum, which may be a chance match.
  struct Candidate {
    DigestInput input;
    uint64_t frame_number = 0;
    TimePoint start = TimePoint::max();  // Set when its interval ends.
    bool is_reported = false;
  };

  void add_partial_checksum(const ParsedPacket& packet);
  void activate_for(Duration duration);

  double frame_budget_ = kMaxFrameBudget;
  uint64_t inspected_count_ = 0;
  std::vector<Candidate> candidates_;
  Findings findings_;
  TimePoint interval_end_;
  bool is_active_;
  TimePoint active_until_;
  Duration pending_activation_{};  // Counts from the end of the current interval.
};

}  // namespace bifrost
