// "Not seen" is a claim about every packet that crossed a link, so an input reports more than its
// packets: how far it has read, and each interval in which it may have missed some.
#pragma once

#include <array>
#include <atomic>
#include <memory>

#include "common/clock.h"
#include "common/enum_names.h"
#include "digest/coverage.h"
#include "packet/packet_parser.h"

namespace bifrost {

inline constexpr std::array<Direction, 2> kDirections = {wire::DIRECTION_IN, wire::DIRECTION_OUT};

// No link's MTU is larger, so the capturing host merged a longer packet from several.
inline constexpr size_t kMaxJumboPacketSize = 9216;

// Rates include at most this many lost packets for each recorded one.
inline constexpr double kMaxLossRatio = 100;

class LinkSplitter;
using SharedProgress = std::shared_ptr<std::atomic<TimePoint>>;

// Receives one input's packets, on that input's thread.
class PacketSink {
 public:
  virtual ~PacketSink() = default;

  virtual void record_packets(Direction direction, const PacketBatch& batch) = 0;
  // Applies from the next batch. See PacketBatch::source_macs.
  virtual bool needs_source_macs(Direction /*direction*/) const { return false; }
  virtual void report_gap(Direction direction, const CoverageGap& gap) = 0;
  // An estimate of the packets of recent gaps, which resemble the recently recorded ones.
  virtual void report_lost_packets(Direction /*direction*/, double /*packet_count*/) {}
  // `input`, which is about to be recorded, may stand for other packets of its flow.
  virtual void mark_flow_uncertain(Direction /*direction*/, const DigestInput& /*input*/) {}
  // Every packet that reached the input before `time` has been recorded or lies in a reported gap.
  virtual void mark_drained(TimePoint time) = 0;
  // Replaces the calls of mark_drained(), which an input of many links would spend its time on.
  virtual void follow_progress(const SharedProgress& /*progress*/) {}

  // Returns null for the sink of one link.
  virtual const LinkSplitter* get_splitter() const { return nullptr; }
};

// Used by one thread at a time.
class CaptureInput {
 public:
  virtual ~CaptureInput() = default;

  // Is readable when drain() is urgent. A small backlog does not make it readable, which saves
  // wakeups, so call drain() periodically too, and before an answer that needs current input.
  virtual int get_descriptor() const = 0;

  // Passes a bounded amount of waiting input to the sink, without blocking.
  virtual void drain() = 0;
};

}  // namespace bifrost
