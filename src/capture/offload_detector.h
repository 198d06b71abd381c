// Finds the merged packets of an input whose frames carry no offload flag. A partial checksum also
// occurs by chance, and a gap for each would leave a busy link without coverage. Until there is
// evidence of an offload, such a packet therefore makes only its own flow uncertain.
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

  // Returns the packets whose flows are uncertain. Ignores those above `max_upper_layer_length`,
  // which the caller reports itself.
  std::vector<DigestInput> inspect_frames(std::span<const ByteSpan> frames, LinkType link_type,
                                          size_t max_upper_layer_length);
  void record_oversized_packet();

  // Returns the findings since the previous call. The frames since then arrived in [start, end].
  Findings finish_interval(TimePoint start, TimePoint end);

 private:
  // A packet with a partial checksum, which may be a chance match.
  struct Candidate {
    DigestInput input;
    uint64_t frame_number = 0;
    TimePoint start = TimePoint::max();  // Set when its interval ends.
    bool is_reported = false;
  };

  void add_partial_checksum(const ParsedPacket& packet);
  void activate_for(Duration duration);

  uint64_t inspected_count_ = 0;
  std::vector<Candidate> candidates_;
  Findings findings_;
  bool is_active_;
  TimePoint active_until_;
  Duration pending_activation_{};  // Counts from the end of the current interval.
};

}  // namespace bifrost
