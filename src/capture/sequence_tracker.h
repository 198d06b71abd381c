// Mirrored frames can be lost between a router and its probe, most of all during a flood. GRE and
// ERSPAN sequence numbers reveal that loss.
//
// A session may restart, or have several counters. Each packet therefore continues the nearest
// counter below its number, or starts a new one. An overtaken packet counts as one lost packet.
// A new counter says nothing about the packets before it, so it reports a loss of unknown size
// since the session's previous packet.
#pragma once

#include <boost/circular_buffer.hpp>
#include <boost/unordered/unordered_flat_map.hpp>
#include <optional>
#include <vector>

#include "capture/tunnel.h"
#include "common/clock.h"

namespace bifrost {

// Frames that did not reach the input.
struct UpstreamLoss {
  uint64_t lost_count = 0;               // 0 if unknown.
  uint64_t received_count = 0;           // Frames of the same interval that did.
  TimePoint start;                       // TimePoint::min() for a session's first packet.
  uint32_t link_identifier = kAllLinks;  // As in TunnelSequence.
};

class SequenceTracker {
 public:
  // `time` is no later than the packet's arrival. Returns the loss that precedes the packet.
  std::optional<UpstreamLoss> add_packet(TunnelSequence sequence, TimePoint time) {
    if (last_index_ < counters_.size()) {
      Counter& counter = counters_[last_index_];
      if (counter.last.session_key == sequence.session_key &&
          counter.last.number + 1 == sequence.number) [[likely]] {
        counter.last.number = sequence.number;
        counter.time = time;
        return std::nullopt;
      }
    }
    return search_counters(sequence, time);
  }

 private:
  struct Counter {
    TunnelSequence last;
    TimePoint time;
    bool may_be_duplicate = false;  // Its only packet repeats a recent number of another counter.
  };

  struct SkippedRange {
    TunnelSequence first;
    uint32_t count;
    TimePoint time;
  };

  bool is_overtaken(TunnelSequence sequence, TimePoint time) const;
  std::optional<UpstreamLoss> search_counters(TunnelSequence sequence, TimePoint time);

  std::vector<Counter> counters_;
  boost::circular_buffer<SkippedRange> skipped_ranges_{64};
  size_t last_index_ = 0;  // The counter that a packet most likely continues.
};

// Has one tracker per link, because a tracker's search is linear and its table is small.
class LinkSequenceTrackers {
 public:
  std::optional<UpstreamLoss> add_packet(TunnelSequence sequence, TimePoint time) {
    SequenceTracker& tracker = sequence.link_identifier == kAllLinks
                                   ? common_tracker_
                                   : trackers_[sequence.link_identifier];
    std::optional<UpstreamLoss> loss = tracker.add_packet(sequence, time);
    if (loss) loss->link_identifier = sequence.link_identifier;
    return loss;
  }

 private:
  SequenceTracker common_tracker_;
  boost::unordered_flat_map<uint32_t, SequenceTracker> trackers_;
};

}  // namespace bifrost
