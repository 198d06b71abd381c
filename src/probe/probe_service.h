// The state machine of one link of a probe: it rotates buckets and answers its managers' requests.
// It has no threads and no I/O of its own, so a simulation can run it. Inputs feed it through
// get_recorders():
//
//   PacketSink& sink = service.get_recorders().add_recorder(kDirections);
//   service.get_recorders().add_drain_handler([&] { sink.mark_drained(loop.now()); });
//   sink.record_packets(wire::DIRECTION_IN, batch);
#pragma once

#include <set>
#include <vector>

#include "common/log_throttle.h"
#include "common/transport.h"
#include "probe/count_notifier.h"
#include "probe/decoded_setup.h"
#include "probe/digest_searcher.h"
#include "probe/flood_detector.h"
#include "probe/peer_monitor.h"
#include "probe/sample_responder.h"

namespace bifrost {

struct ProbeOptions {
  // Longest time from a packet's passage over the link to its arrival at any input.
  Duration max_mirror_delay = 50ms;
  // Managers get a status this often, and when the seal acknowledgment or an input's state changes.
  Duration status_interval = 1s;
  // How long samples of packets toward the member's own prefixes are kept in memory.
  Duration sample_history = 60s;
  DetectorOptions detector;
  std::shared_ptr<FileSystem> rate_file_system;                       // For ceilings and profiles.
  std::function<void(wire::ProbeStatus& status)> add_input_problems;  // Optional.
  LinkId link;  // By default, the probe's name.
  // The links of one probe share these. By default, the phase is random.
  std::optional<TimePoint> rotation_phase;
  std::shared_ptr<SetupDecoder> setup_decoder = std::make_shared<SetupDecoder>();
  std::shared_ptr<SearchQueue> search_queue;  // By default, the link has its own.
};

// A LookupRequest, for any number of a probe's links.
struct DecodedLookup {
  NodeId manager;
  SearchRequest search;
  std::vector<TrafficFilter> filters;  // Of its watch.
  Asn requester;
  bool reports_idle_directions = false;
  uint64_t subscription_id = 0;
};

class ProbeService {
 public:
  // Destroy `store` together with the service: its disk reads call back into the service.
  ProbeService(EventLoop& loop, Transport& transport, DigestStore& store,
               const ProbeOptions& options);

  RecorderGroup& get_recorders() { return recorders_; }

  // Like RecorderGroup::add_recorder(), but also while the loop runs.
  PacketSink& add_recorder(std::span<const Direction> directions);

  // Moves the samples from `request`. The result is valid for every link of the probe.
  Result<std::shared_ptr<const DecodedLookup>> decode_lookup(const NodeId& manager,
                                                             wire::LookupRequest& request);
  // Responds to `manager` once, also if `lookup` is an error.
  void handle_lookup(const NodeId& manager, uint64_t request_id,
                     const Result<std::shared_ptr<const DecodedLookup>>& lookup);

  // Of the retention window, as of the latest status.
  double get_coverage_fraction() const { return coverage_fraction_; }
  // Fails while a direction has no connected input.
  Result<> check_inputs() const;

 private:
  void restore_own_prefixes();
  void store_own_prefixes(const wire::ProbeSetup& setup);
  void handle_setup(const wire::ProbeSetup& setup);
  Result<std::shared_ptr<SearchBatch>> create_batch(wire::SampleBatch samples,
                                                    const NodeId& manager,
                                                    const wire::ReferenceTime& reference) const;
  Result<> start_lookup(uint64_t request_id, const std::shared_ptr<const DecodedLookup>& lookup);
  void answer_lookup(uint64_t request_id, const DecodedLookup& lookup, const SearchResult& search);
  Result<> handle_summary_request(const NodeId& manager, const wire::SummaryRequest& request);
  Result<> handle_sample_request(const NodeId& manager, const wire::SampleRequest& request);
  Result<> handle_evidence_request(const NodeId& manager, const wire::EvidenceRequest& request);
  void add_capture_loss(Direction direction, wire::SampleResponse& response);
  wire::LookupResponse build_lookup_response(const SearchResult& search,
                                             bool reports_idle_directions,
                                             std::span<const TrafficFilter> watched_filters);
  // Answers a request that failed with `is_busy`, because an empty response means "not seen".
  template <typename Response>
  void refuse_on_error(const Result<>& result, const NodeId& manager, uint64_t request_id,
                       Response* (wire::Envelope::*get_response)());

  void run_tick();
  void rotate_bucket(Direction direction);
  void start_fast_rotation(Direction direction);
  void run_fast_rotation(Direction direction);
  Duration get_tick_interval() const;
  void check_new_traffic();
  // Runs again soon while a surge or a candidate is new, and otherwise waits for a surge.
  void run_detectors();
  void send_flood_alerts(Direction direction);
  wire::Envelope build_status();
  void send_status_if_due();
  void send_status_if_coverage_changed();
  void send_response(const NodeId& manager, wire::Envelope& message);
  void send_to_managers(const wire::Envelope& message);

  EventLoop& loop_;
  Transport& transport_;
  DigestStore& store_;
  const LinkId link_;
  const std::shared_ptr<SetupDecoder> setup_decoder_;
  const std::shared_ptr<SearchQueue> search_queue_;
  const Duration max_mirror_delay_;
  const Duration status_interval_;
  const std::function<void(wire::ProbeStatus& status)> add_input_problems_;
  RecorderGroup recorders_;
  DigestSearcher searcher_;
  TrafficMonitor monitor_;
  CountNotifier count_notifier_{loop_, transport_, monitor_};
  std::optional<PeerMonitor> peer_monitor_;  // On an IXP port.
  SourceMonitor source_monitor_{loop_, recorders_};
  PacketSampler sampler_;
  ProfileKeeper profiles_;
  SampleResponder sample_responder_;
  const bool learns_profiles_;
  HoldTable holds_{loop_};
  std::array<std::optional<FloodDetector>, 2> detectors_;  // These arrays are indexed by Direction.
  std::array<std::optional<TimePoint>, 2> fast_rotation_ends_;
  std::array<Timer, 2> fast_rotation_timers_;
  std::vector<Prefix> own_prefixes_;
  SnapshotFile prefix_file_;
  wire::ProbeSetup stored_setup_;  // Has only the own prefixes.
  std::set<NodeId> managers_;
  TimePoint next_rotation_time_;
  LogThrottle refusal_log_throttle_{1s};
  bool has_new_rotation_ = false;
  int unreported_rotation_count_ = 0;
  wire::ProbeStatus reported_status_;
  uint64_t reported_coverage_version_ = recorders_.get_coverage_version();
  Timer tick_timer_;
  Timer detector_timer_;
  TimePoint surge_end_ = TimePoint::min();
  prometheus::Counter& lookup_counter_;
  double coverage_fraction_ = 0;
};

}  // namespace bifrost
