// Keeps a stream's unacknowledged bytes, and decides which of them the next datagram carries.
//
// A segment is sent in rounds of several copies until it is acknowledged. Segments take turns, so a
// sender that is short of rate spends it on different segments before it repeats one.
#pragma once

#include <deque>
#include <optional>

#include "common/clock.h"
#include "rpc/reassembly_buffer.h"

namespace bifrost {

class SegmentScheduler {
 public:
  // With the other fields, a datagram fits IPv6's minimum MTU.
  static constexpr size_t kMaxSegmentBytes = 960;
  static constexpr int kMaxCopyCount = 32;

  struct Segment {
    uint64_t offset = 0;
    std::string_view bytes;  // Valid until the next call.
  };

  struct PathState {
    int copy_count = 1;  // For a first round.
    Duration round_interval{};
    // The peer's acknowledgments do not arrive, though the data may. Each segment then gets a few
    // rounds whatever the window, and only the oldest continues.
    bool is_silent = false;
  };

  void append_bytes(std::string_view bytes) { bytes_ += bytes; }
  // Both ignore bytes that were never appended.
  void acknowledge_through(uint64_t offset);
  void acknowledge_range(ByteRange range);

  // Starts the rounds that are due. Returns the number of segments that wait for a copy.
  size_t start_rounds(const PathState& path, TimePoint now);
  // Returns nullopt if no segment waits.
  std::optional<Segment> take_segment(TimePoint now);

  uint64_t get_acknowledged_offset() const { return acknowledged_offset_; }
  uint64_t get_end_offset() const { return bytes_offset_ + bytes_.size(); }
  size_t get_unacknowledged_bytes() const { return get_end_offset() - acknowledged_offset_; }

 private:
  struct SegmentState {
    uint64_t end = 0;
    int round_count = 0;
    int remaining_copy_count = 0;
  };

  void start_round(uint64_t offset, SegmentState& segment, const PathState& path);

  std::string bytes_;
  uint64_t bytes_offset_ = 0;
  uint64_t acknowledged_offset_ = 0;
  uint64_t segmented_offset_ = 0;
  std::map<uint64_t, SegmentState> segments_;  // The unacknowledged ones, by offset.
  // Each segment's offset is in one of these. They may also hold those of acknowledged segments.
  std::deque<uint64_t> waiting_offsets_;
  std::deque<std::pair<TimePoint, uint64_t>> sent_offsets_;
  std::vector<uint64_t> suspended_offsets_;
};

}  // namespace bifrost
