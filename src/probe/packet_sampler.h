// Draws uniform samples of the packets of the last minute. Packets toward the member's own prefixes
// are always sampled, in both directions. For anything else, the first request starts the sampling.
#pragma once

#include <functional>
#include <list>
#include <map>
#include <optional>
#include <vector>

#include "probe/flow_queries.h"
#include "probe/handshake_monitor.h"
#include "probe/incident_sampler.h"
#include "probe/recorder_group.h"
#include "probe/sample_provider.h"

namespace bifrost {

struct SampleQuery {
  TrafficFilter filter;
  Direction direction = wire::DIRECTION_OUT;
  TimeEstimate after;
  std::optional<TimePoint> before;
  size_t min_count = 0;
  size_t max_count = 0;
  Duration timeout{};
  bool is_passive = false;  // It belongs to no incident.
};

struct DrawnSamples {
  TimePoint start;
  TimePoint end;
  std::vector<RetainedSample> samples;
  uint64_t offered_count = 0;
};

class PacketSampler final : public SampleProvider {
 public:
  static constexpr size_t kMaxPendingQueryCount = 256;
  static constexpr size_t kMaxRequestedPrefixCount = 1024;

  using Callback = std::function<void(const DrawnSamples&)>;

  // With a `history` of 0, the own prefixes too are sampled only on request.
  PacketSampler(EventLoop& loop, const DigestStore& store, RecorderGroup& recorders,
                Duration history, Duration max_mirror_delay);

  void set_own_prefixes(std::vector<Prefix> prefixes);
  // Call after adding a recorder, if prefixes have been set.
  void update_destinations();
  bool is_own_prefix(const Prefix& destination) const;

  // Call four times a second, or at least once a second while has_recent_samples() is false.
  void start_slice();
  bool has_recent_samples() const;

  // On success, `on_done` runs once, when there are `min_count` samples or at the timeout, possibly
  // during this call. Fails with kBusy at the limits above, except that an own prefix replaces the
  // least recently requested one.
  Result<> draw_samples(SampleQuery query, Callback on_done);

  // Calls visit(const RetainedSample&) for each sample that was recorded in (start, end]. With a
  // `partition`, it may omit those of the others.
  void visit_samples(Direction direction, TimePoint start, TimePoint end, const auto& visit,
                     std::optional<uint8_t> partition = std::nullopt) const {
    histories_[direction].visit_samples(start, end, visit, partition);
    if (end < slice_start_) return;
    recorders_.visit_recordings(direction, [&](const Recording& recording) {
      recording.sample_ring.visit_samples(start, end, visit);
    });
  }
  RecorderGroup& get_recorders() const { return recorders_; }
  TimePoint get_time() const { return loop_.now(); }
  // The handshakes of the own prefixes that are sampled.
  HandshakeMonitor& get_handshakes() { return handshakes_; }

  void visit_retained_samples(Direction direction, TimePoint start, TimePoint end,
                              const Visitor& visit) override {
    visit_samples(direction, start, end, visit);
  }
  Duration get_retention() const override { return retention_; }
  void label_flows(Direction direction, Duration duration,
                   std::span<RetainedSample> packets) override {
    label_link_flows(recorders_, direction, duration, packets);
  }
  HandshakeMonitor* find_handshakes() override { return &handshakes_; }

 private:
  struct PendingQuery {
    SampleQuery query;
    TimePoint deadline;
    Callback on_done;
    Timer timer;
  };
  struct RequestedPrefix {
    TimePoint expiry;
    TimePoint last_reference_time;
  };

  void update_incident_flow_table(Recording& recording, TimePoint now);
  void poll_query(std::list<PendingQuery>::iterator pending);

  EventLoop& loop_;
  RecorderGroup& recorders_;
  const bool samples_own_prefixes_;
  const Duration retention_;
  const Duration max_mirror_delay_;
  HandshakeMonitor handshakes_;
  TimePoint slice_start_;
  std::vector<Prefix> own_prefixes_;
  bool knows_own_prefixes_ = false;
  std::array<SampleHistory, 2> histories_;  // These arrays are indexed by Direction.
  std::array<IncidentSampler, 2> incident_samplers_{
      IncidentSampler(recorders_, wire::DIRECTION_IN),
      IncidentSampler(recorders_, wire::DIRECTION_OUT)};
  std::array<std::map<Prefix, RequestedPrefix>, 2> requested_prefixes_;
  std::array<TimePoint, 2> min_prefix_expiries_;
  std::map<Prefix, RequestedPrefix> incident_hosts_;  // The own prefixes with an incident.
  TimePoint min_host_expiry_;
  std::list<PendingQuery> pending_queries_;
};

}  // namespace bifrost
