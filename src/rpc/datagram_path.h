// Measures the loss in each direction and the round trip between two managers, from the packet
// numbers and counts that their datagrams carry.
#pragma once

#include <deque>
#include <optional>

#include "common/clock.h"
#include "proto/datagram.pb.h"
#include "rpc/capacity_estimator.h"
#include "rpc/segment_scheduler.h"

namespace bifrost {

class DatagramPath {
 public:
  void set_initial_round_trip(Duration round_trip);

  // Numbers `datagram`, and adds what the peer needs for its own measurement.
  void record_sent(wire::Datagram& datagram, TimePoint now);
  void record_received(const wire::Datagram& datagram, TimePoint now);

  SegmentScheduler::PathState get_state(TimePoint now) const;
  // True if no acknowledgment has arrived in time. The cause may be a queue that copies would fill.
  bool is_unanswered(TimePoint now) const;
  bool has_received() const { return received_count_ > 0; }
  // False until enough datagrams have passed in both directions.
  bool has_little_loss() const;
  // As the peer has measured it; see CapacityEstimator.
  std::optional<uint32_t> get_outbound_capacity_bps() const { return outbound_capacity_bps_; }
  // The part of a slow path's capacity to use: all while its queue is empty, and little while full.
  double get_capacity_share(TimePoint now) const;

 private:
  // Over about the last 100 datagrams. It starts high, because datagrams begin when TCP stalls.
  class LossEstimate {
   public:
    // Takes totals. Ignores a report that is older than the previous one.
    void update_counts(uint64_t sent_count, uint64_t received_count);
    double get_loss() const { return 1 - received_weight_ / sent_weight_; }

   private:
    uint64_t sent_count_ = 0;
    uint64_t received_count_ = 0;
    double sent_weight_ = 4;
    double received_weight_ = 1;
  };

  Duration get_round_interval() const;

  uint64_t sent_count_ = 0;
  std::deque<TimePoint> send_times_;  // Of the latest datagrams that the peer has not reported.
  std::optional<TimePoint> unanswered_since_;
  uint64_t highest_received_number_ = 0;
  uint64_t received_count_ = 0;
  TimePoint highest_received_time_;
  Duration round_trip_ = 100ms;
  bool has_measured_round_trip_ = false;
  Duration min_round_trip_ = Duration::max();
  TimePoint burst_time_ = TimePoint::min();
  uint32_t burst_index_ = 0;
  CapacityEstimator inbound_capacity_;
  std::optional<uint32_t> outbound_capacity_bps_;
  LossEstimate outbound_loss_;
  LossEstimate inbound_loss_;
};

}  // namespace bifrost
