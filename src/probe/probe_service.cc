#include "probe/probe_service.h"

#include <spdlog/spdlog.h>

#include "common/protocol_limits.h"
#include "probe/search_answers.h"
#include "trace/validation.h"

namespace bifrost {
namespace {

using wire::Envelope;

constexpr Duration kRotationInterval = 1s;
constexpr Duration kTickInterval = kRotationInterval / 4;
// Identical packets count once per bucket, so their evidence grows with the rotation rate.
constexpr Duration kFastRotationInterval = 100ms;
constexpr Duration kUrgentDetectorInterval = 25ms;
constexpr Duration kEvidenceTimeout = 2s;
constexpr SnapshotFormat kPrefixFormat{"prefixes", "BFRSTOP1"};

Result<> validate_direction(int direction) {
  if (wire::Direction_IsValid(direction)) return {};
  return make_input_error("direction {} is invalid", direction);
}

// A watch has only source-keyed filters, or none.
bool has_source_filters(std::span<const TrafficFilter> filters) {
  return !filters.empty() && is_source_keyed(filters.front());
}

// Returns the share of [start, end] that no gap overlaps.
double get_covered_fraction(std::vector<CoverageGap> gaps, TimePoint start, TimePoint end) {
  std::ranges::sort(gaps, {}, &CoverageGap::start);
  Duration covered{};
  TimePoint position = start;
  for (const CoverageGap& gap : gaps) {
    covered += std::max<Duration>(gap.start - position, 0s);
    position = std::max(position, gap.end);
  }
  return to_seconds(covered + (end - position)) / to_seconds(end - start);
}

}  // namespace

ProbeService::ProbeService(EventLoop& loop, Transport& transport, DigestStore& store,
                           const ProbeOptions& options)
    : loop_(loop),
      transport_(transport),
      store_(store),
      link_(options.link.value.empty() ? LinkId{transport.get_local_node().name} : options.link),
      setup_decoder_(options.setup_decoder),
      search_queue_(options.search_queue ? options.search_queue
                                         : std::make_shared<SearchQueue>(loop)),
      max_mirror_delay_(options.max_mirror_delay),
      status_interval_(options.status_interval),
      add_input_problems_(options.add_input_problems),
      recorders_(loop, store, link_),
      searcher_(loop, store, recorders_, *search_queue_, options.max_mirror_delay),
      monitor_(loop, store, recorders_, options.rate_file_system),
      sampler_(loop, store, recorders_, options.sample_history, options.max_mirror_delay),
      profiles_(loop, monitor_.get_ceilings(), sampler_, options.rate_file_system,
                store.get_link_rate()),
      sample_responder_(monitor_, source_monitor_, sampler_, profiles_, options.max_mirror_delay),
      learns_profiles_(options.sample_history > 0s),
      prefix_file_(loop, options.rate_file_system, kPrefixFormat),
      // The random phase staggers the syncs of probes that share a disk.
      next_rotation_time_(
          options.rotation_phase
              ? get_next_multiple(loop.now(), kRotationInterval, *options.rotation_phase)
              : loop.now() + Duration(loop.generate_random() % kRotationInterval.count())),
      tick_timer_(loop.schedule(kTickInterval,
                                [this] {
                                  sampler_.update_destinations();
                                  run_tick();
                                })),
      lookup_counter_(get_counter("probe_lookups_total", "Lookup requests answered.")) {
  for (const Direction direction : kDirections) {
    const bool is_checked = direction == wire::DIRECTION_OUT || options.detector.includes_inbound;
    if (!options.detector.is_enabled || !is_checked) continue;
    detectors_[direction].emplace(options.detector,
                                  FloodEvidence(direction, monitor_, sampler_, profiles_));
  }
  restore_own_prefixes();
  recorders_.set_surge_handler([this] {
    // A flood just above its threshold takes this long to fill the second that is compared.
    surge_end_ = loop_.now() + kMinSecondDuration;
    check_new_traffic();
  });
  transport.add_connection_handler([this](const NodeId& peer, bool is_connected) {
    if (peer.role != Role::kManager || peer.asn != transport_.get_local_node().asn) return;
    if (is_connected) {
      managers_.insert(peer);
      recorders_.synchronize_inputs();
      transport_.send(peer, build_status());
    } else {
      managers_.erase(peer);
    }
  });
  transport.set_handler(Envelope::kProbeSetup, [this](const NodeId&, Envelope& message) {
    handle_setup(message.probe_setup());
  });
  transport.set_handler(Envelope::kDetectorHolds, [this](const NodeId&, Envelope& message) {
    holds_.add_holds(message.detector_holds());
  });
  transport.set_handler(Envelope::kLookupRequest, [this](const NodeId& sender, Envelope& message) {
    wire::LookupRequest& request = *message.mutable_lookup_request();
    handle_lookup(sender, request.request_id(), decode_lookup(sender, request));
  });
  transport.set_handler(Envelope::kSummaryRequest, [this](const NodeId& sender, Envelope& message) {
    const wire::SummaryRequest& request = message.summary_request();
    refuse_on_error(handle_summary_request(sender, request), sender, request.request_id(),
                    &Envelope::mutable_summary_response);
  });
  transport.set_handler(Envelope::kSampleRequest, [this](const NodeId& sender, Envelope& message) {
    const wire::SampleRequest& request = message.sample_request();
    refuse_on_error(handle_sample_request(sender, request), sender, request.request_id(),
                    &Envelope::mutable_sample_response);
  });
  transport.set_handler(
      Envelope::kEvidenceRequest, [this](const NodeId& sender, Envelope& message) {
        const wire::EvidenceRequest& request = message.evidence_request();
        refuse_on_error(handle_evidence_request(sender, request), sender, request.request_id(),
                        &Envelope::mutable_evidence_response);
      });
}

template <typename Response>
void ProbeService::refuse_on_error(const Result<>& result, const NodeId& manager,
                                   uint64_t request_id, Response* (Envelope::*get_response)()) {
  if (result) return;
  get_counter("probe_refused_requests_total", "Requests answered as busy.",
              {{"reason", result.error().code == ErrorCode::kBusy ? "busy" : "invalid"}})
      .Increment();
  if (refusal_log_throttle_.admit_record(loop_.now())) {
    spdlog::warn("refused a request from {}: {}", manager, result.error().message);
  }
  Envelope message;
  Response& response = *(message.*get_response)();
  response.set_request_id(request_id);
  response.set_is_busy(true);
  send_response(manager, message);
}

// A probe that restarts while its managers are down must still sample the floods of that time.
void ProbeService::restore_own_prefixes() {
  prefix_file_.read_latest(stored_setup_, [&] {
    return decode_prefixes(stored_setup_.own_prefixes())
        .map(std::bind_front(&PacketSampler::set_own_prefixes, &sampler_));
  });
}

void ProbeService::store_own_prefixes(const wire::ProbeSetup& setup) {
  wire::ProbeSetup message;
  *message.mutable_own_prefixes() = setup.own_prefixes();
  const bool is_stored = message.SerializeAsString() == stored_setup_.SerializeAsString() &&
                         !prefix_file_.has_failed_write();
  if (is_stored || !prefix_file_.is_writable()) return;
  prefix_file_.start_write(message);
  stored_setup_ = std::move(message);
}

void ProbeService::handle_setup(const wire::ProbeSetup& setup) {
  const auto decoded = setup_decoder_->decode_setup(setup);
  if (!decoded) {
    spdlog::error("ignored a setup message with an invalid prefix");
    return;
  }
  if (std::ranges::count(setup.ixp_links(), link_.value) == 0) {
    peer_monitor_.reset();
  } else if (!peer_monitor_) {
    peer_monitor_.emplace(loop_, recorders_, monitor_.get_ceilings());
  }
  const auto& [own_prefixes, protected_prefixes, protected_space] = **decoded;
  own_prefixes_ = own_prefixes;
  sampler_.set_own_prefixes(own_prefixes);
  store_own_prefixes(setup);
  if (learns_profiles_) profiles_.set_own_prefixes(own_prefixes);
  monitor_.set_protected_prefixes(protected_prefixes);
  searcher_.set_protected_prefixes(protected_prefixes);
  store_.set_protected_space(protected_space);
}

PacketSink& ProbeService::add_recorder(std::span<const Direction> directions) {
  PacketSink& sink = recorders_.add_recorder(directions);
  sampler_.update_destinations();
  return sink;
}

Result<std::shared_ptr<const DecodedLookup>> ProbeService::decode_lookup(
    const NodeId& manager, wire::LookupRequest& request) {
  DecodedLookup lookup{.manager = manager,
                       .search = {.timeout = 1ms * request.timeout_ms(),
                                  .directions = {kDirections.begin(), kDirections.end()}},
                       .requester = Asn{request.requester_asn()},
                       .reports_idle_directions = request.reports_idle_directions(),
                       .subscription_id = request.subscription_id()};
  if (request.has_watch()) {
    BIFROST_ASSIGN(lookup.filters, decode_watched_filters(request.watch()));
  }
  BIFROST_ASSIGN(lookup.search.batch,
                 create_batch(std::move(*request.mutable_samples()), manager, request.reference()));
  // Renewals depend on the lookups without samples, which search nothing.
  if (!lookup.search.batch->get_samples().empty()) {
    lookup.search.group = std::make_shared<SearchGroup>(
        request.has_watch() ? search_queue_->get_round_priority(get_owned_prefix(lookup.filters[0]))
                            : SearchPriority::kTrace,
        loop_.now() + lookup.search.timeout);
  }
  return std::make_shared<const DecodedLookup>(std::move(lookup));
}

Result<std::shared_ptr<SearchBatch>> ProbeService::create_batch(
    wire::SampleBatch samples, const NodeId& manager, const wire::ReferenceTime& reference) const {
  return SearchBatch::create(std::move(samples),
                             transport_.get_peer_status(manager)->to_local_time(reference),
                             max_mirror_delay_);
}

void ProbeService::handle_lookup(const NodeId& manager, uint64_t request_id,
                                 const Result<std::shared_ptr<const DecodedLookup>>& lookup) {
  refuse_on_error(lookup ? start_lookup(request_id, *lookup) : tl::unexpected(lookup.error()),
                  manager, request_id, &Envelope::mutable_lookup_response);
}

Result<> ProbeService::start_lookup(uint64_t request_id,
                                    const std::shared_ptr<const DecodedLookup>& lookup) {
  BIFROST_TRY(has_source_filters(lookup->filters)
                  ? source_monitor_.watch_filters(lookup->filters, lookup->requester)
                  : monitor_.admit_filters(lookup->filters, lookup->requester));
  return searcher_.start_search(lookup->search,
                                [this, request_id, lookup](const Result<SearchResult>& search) {
                                  if (search) return answer_lookup(request_id, *lookup, *search);
                                  refuse_on_error(tl::unexpected(search.error()), lookup->manager,
                                                  request_id, &Envelope::mutable_lookup_response);
                                });
}

void ProbeService::answer_lookup(uint64_t request_id, const DecodedLookup& lookup,
                                 const SearchResult& search) {
  const std::vector<TrafficFilter>& filters = lookup.filters;
  if (!filters.empty() && !search.samples.empty())
    search_queue_->record_round(get_owned_prefix(filters[0]));
  const bool has_destination_watch = !filters.empty() && !has_source_filters(filters);
  // A busy link's summary excludes no destination, so it is asked about every incident.
  // Like a link that its summary excludes, it keeps no watch for those that pass elsewhere.
  const bool is_uninvolved = has_destination_watch && lookup.subscription_id == 0 &&
                             !lookup.reports_idle_directions && is_definite_miss(search) &&
                             !monitor_.has_traffic_or_watch(filters);
  Envelope message;
  if (!is_uninvolved) {
    if (has_destination_watch) monitor_.watch_filters(filters, lookup.requester);
    *message.mutable_lookup_response() =
        build_lookup_response(search, lookup.reports_idle_directions, filters);
  }
  message.mutable_lookup_response()->set_request_id(request_id);
  send_response(lookup.manager, message);
  lookup_counter_.Increment();
  if (lookup.subscription_id != 0 && has_destination_watch)
    count_notifier_.add_subscription(lookup.manager, lookup.subscription_id, filters);
}

wire::LookupResponse ProbeService::build_lookup_response(
    const SearchResult& search, bool reports_idle_directions,
    std::span<const TrafficFilter> watched_filters) {
  const bool has_watch = !watched_filters.empty();
  const bool has_source_watch = has_source_filters(watched_filters);
  wire::LookupResponse response;
  for (const DirectionSearchResult& result : search.directions) {
    wire::DirectionResult message = encode_direction_result(search, result, has_watch);
    bool is_reported =
        reports_idle_directions || !message.matches().empty() || message.has_unknown();
    for (const TrafficFilter& filter : watched_filters) {
      wire::RateReport& rates =
          message.has_rates() ? *message.add_further_rates() : *message.mutable_rates();
      rates = has_source_watch
                  ? source_monitor_.report_rates(filter, result.direction, search.reference.time)
                  : monitor_.report_rates(filter, result.direction, search.reference.time);
      rates.set_lost_fraction(recorders_.get_lost_fraction(result.direction));
      is_reported |= rates.peak_pps() > 0 || rates.offered_pps() > 0;
    }
    if (has_watch && result.has_identical_matches) start_fast_rotation(result.direction);
    if (!is_reported && !has_source_watch) continue;
    if (has_watch && !search.samples.empty()) {
      message.set_window_expected_false_matches(searcher_.get_window_false_matches(
          search, result.direction, watched_filters[0].destination));
      recorders_.visit_recordings(result.direction, [&](const Recording& recording) {
        add_silences(search, recording.silence_tracker.list_silences(loop_.now()), message);
      });
    }
    // A stalled mirror is not evidence that the owner of a source did not send the samples.
    if (is_reported || !message.silences().empty()) *response.add_results() = std::move(message);
  }
  if (peer_monitor_ && has_watch && !response.results().empty()) {
    const auto peers = has_source_watch ? source_monitor_.report_peers(watched_filters.front())
                                        : peer_monitor_->report_flooding_peers(watched_filters);
    response.mutable_peer_rates()->Add(peers.begin(), peers.end());
  }
  return response;
}

Result<> ProbeService::handle_summary_request(const NodeId& manager,
                                              const wire::SummaryRequest& request) {
  wire::SampleBatch window;
  window.set_window_before_ms(request.start_age_ms());
  BIFROST_ASSIGN(auto batch, create_batch(std::move(window), manager, request.reference()));
  return searcher_.start_search(
      {.batch = std::move(batch),
       .timeout = 1ms * request.timeout_ms(),
       .directions = {kDirections.begin(), kDirections.end()},
       .is_summary = true},
      [this, manager, request_id = request.request_id(),
       space_id = request.protected_space_id()](const Result<SearchResult>& search) {
        Envelope message;
        *message.mutable_summary_response() = encode_summary(*search, store_, space_id);
        message.mutable_summary_response()->set_request_id(request_id);
        message.mutable_summary_response()->set_coverage_version(recorders_.get_coverage_version());
        recorders_.mark_summarized(search->reference.time);
        send_status_if_coverage_changed();
        send_response(manager, message);
      });
}

Result<> ProbeService::handle_sample_request(const NodeId& manager,
                                             const wire::SampleRequest& request) {
  BIFROST_TRY(validate_direction(request.direction()));
  return sample_responder_.handle_request(
      request, *transport_.get_peer_status(manager),
      [this, manager, direction = request.direction()](wire::SampleResponse response) {
        add_capture_loss(direction, response);
        Envelope message;
        *message.mutable_sample_response() = std::move(response);
        send_response(manager, message);
      });
}

void ProbeService::add_capture_loss(Direction direction, wire::SampleResponse& response) {
  if (!response.has_rates()) return;
  const double lost_fraction = recorders_.get_lost_fraction(direction);
  response.mutable_rates()->set_lost_fraction(lost_fraction);
  const TimePoint end(Duration(response.reference().time_ns()));
  if (end < loop_.now() - RecorderGroup::kLossWindow) return;
  response.set_offered_count(std::llround(double(response.offered_count()) / (1 - lost_fraction)));
}

Result<> ProbeService::handle_evidence_request(const NodeId& manager,
                                               const wire::EvidenceRequest& request) {
  BIFROST_TRY(validate_direction(request.direction()));
  BIFROST_ASSIGN(const TrafficFilter filter, from_wire(request.filter()));
  BIFROST_ASSIGN(wire::SampleBatch samples, select_evidence_samples(request.samples(), filter));
  BIFROST_ASSIGN(auto batch, create_batch(std::move(samples), manager, request.reference()));
  return searcher_.start_search(
      {.batch = std::move(batch),
       .timeout = kEvidenceTimeout,
       .directions = {request.direction()},
       .waits_for_input = false},
      [this, manager, filter, is_inbound = request.direction() == wire::DIRECTION_IN,
       request_id = request.request_id()](const Result<SearchResult>& outcome) {
        const SearchResult& search = *outcome;
        Envelope message;
        wire::EvidenceResponse& response = *message.mutable_evidence_response();
        response.set_request_id(request_id);
        if (!search.samples.empty()) {
          const DirectionSearchResult& result = search.directions.front();
          count_evidence_matches(search.samples, result.buckets, response);
          response.set_expected_false_matches(
              searcher_.get_window_false_matches(search, result.direction, filter.destination));
        }
        if (peer_monitor_ && is_inbound) {
          const auto peers = is_source_keyed(filter) ? source_monitor_.report_peers(filter)
                                                     : peer_monitor_->report_peers(filter);
          response.mutable_peer_rates()->Add(peers.begin(), peers.end());
        }
        send_response(manager, message);
      });
}

void ProbeService::run_tick() {
  recorders_.synchronize_inputs();
  monitor_.close_slice();
  count_notifier_.send_notifications();
  source_monitor_.close_slice();
  if (peer_monitor_) peer_monitor_->close_slice();
  sampler_.start_slice();
  for (const Direction direction : kDirections) {
    profiles_.learn_seconds(direction, monitor_.take_seconds(direction));
  }
  profiles_.write_if_due();
  holds_.remove_expired_holds();
  run_detectors();
  send_status_if_coverage_changed();
  const TimePoint now = loop_.now();
  // One tick after a rotation, its sync has usually finished.
  if (std::exchange(has_new_rotation_, false)) send_status_if_due();
  if (now >= next_rotation_time_) {
    next_rotation_time_ = get_next_multiple(now, kRotationInterval, next_rotation_time_);
    for (const Direction direction : kDirections) rotate_bucket(direction);
    searcher_.remove_expired_trials();
    has_new_rotation_ = true;
  }
  const Duration delay = (next_rotation_time_ - now - 1ns) % get_tick_interval() + 1ns;
  tick_timer_ =
      loop_.schedule(std::max<Duration>(now + delay - loop_.now(), 0s), [this] { run_tick(); });
}

void ProbeService::rotate_bucket(Direction direction) {
  store_.rotate_bucket(direction, recorders_.get_drained_through(direction));
}

void ProbeService::start_fast_rotation(Direction direction) {
  const bool is_running = fast_rotation_ends_[direction].has_value();
  fast_rotation_ends_[direction] = loop_.now() + kEvidenceWindow;
  if (is_running) return;
  spdlog::info("identical packets match in direction {}; rotating buckets every {} ms",
               to_string(direction), to_milliseconds(kFastRotationInterval));
  run_fast_rotation(direction);
}

void ProbeService::run_fast_rotation(Direction direction) {
  if (loop_.now() > fast_rotation_ends_[direction]) return fast_rotation_ends_[direction].reset();
  recorders_.synchronize_inputs();
  rotate_bucket(direction);
  fast_rotation_timers_[direction] =
      loop_.schedule(kFastRotationInterval, [this, direction] { run_fast_rotation(direction); });
}

void ProbeService::check_new_traffic() {
  recorders_.synchronize_inputs();
  monitor_.close_slice();
  run_detectors();
}

void ProbeService::run_detectors() {
  const TimePoint now = loop_.now();
  bool is_urgent = now < surge_end_;
  for (const Direction direction : kDirections) {
    if (!detectors_[direction] || own_prefixes_.empty()) continue;
    send_flood_alerts(direction);
    is_urgent |= detectors_[direction]->has_new_candidate(now);
  }
  if (is_urgent) {
    detector_timer_ = loop_.schedule(kUrgentDetectorInterval, [this] { check_new_traffic(); });
  }
  for (const Direction direction : kDirections) {
    if (!detectors_[direction] || own_prefixes_.empty()) continue;
    // Twice what the link carries in a tick, so that a quiet probe need not wake more often.
    const double packet_count =
        detectors_[direction]->get_min_threshold().pps * to_seconds(kTickInterval / 2) +
        2 * monitor_.get_link_rate(direction).pps * to_seconds(get_tick_interval());
    recorders_.visit_recordings(direction, [&](Recording& recording) {
      recording.surge_packet_count = is_urgent ? UINT64_MAX : uint64_t(packet_count) + 1;
    });
  }
}

Duration ProbeService::get_tick_interval() const {
  const bool is_idle =
      monitor_.is_quiet() && source_monitor_.is_idle() && !sampler_.has_recent_samples();
  return is_idle ? kRotationInterval : kTickInterval;
}

void ProbeService::send_flood_alerts(Direction direction) {
  for (const DetectedFlood& flood : detectors_[direction]->detect_floods(
           monitor_.get_rate_table(direction), own_prefixes_, holds_)) {
    Envelope message;
    wire::FloodAlert& alert = *message.mutable_flood_alert();
    alert = report_flood(flood, "probe_flood_alerts_total", fmt::format("on link {}", link_));
    alert.set_time_ns(loop_.now().time_since_epoch().count());
    holds_.attach_holds({flood.filter, flood.dominant_vectors}, alert);
    send_to_managers(message);
  }
}

Result<> ProbeService::check_inputs() const {
  for (const Direction direction : kDirections) {
    const TimePoint time = recorders_.get_drained_through(direction);
    for (const CoverageGap& gap : store_.get_gaps(direction, time, time)) {
      if (gap.reason != wire::GAP_REASON_INPUT_DISCONNECTED) continue;
      return make_error(ErrorCode::kUnavailable, "an input of direction {} is disconnected",
                        to_string(direction));
    }
  }
  return {};
}

Envelope ProbeService::build_status() {
  const TimePoint now = loop_.now();
  const TimePoint start = now - kRetentionWindow;
  double coverage = 1;
  for (const Direction direction : kDirections) {
    coverage = std::min(coverage,
                        get_covered_fraction(store_.get_gaps(direction, start, now), start, now));
  }
  coverage_fraction_ = coverage;

  Envelope message;
  wire::ProbeStatus& status = *message.mutable_probe_status();
  if (const std::optional<TimePoint> sealed_through = store_.get_sealed_through()) {
    // The store counts arrival times; the acknowledgment is about the time on the link.
    status.set_sealed_through_ns((*sealed_through - max_mirror_delay_).time_since_epoch().count());
  }
  status.set_is_recording(check_inputs().has_value());
  if (add_input_problems_) add_input_problems_(status);
  status.set_coverage_fraction(coverage);
  status.set_coverage_version(recorders_.get_coverage_version());
  status.set_inbound_pps(monitor_.get_link_rate(wire::DIRECTION_IN).pps);
  status.set_outbound_pps(monitor_.get_link_rate(wire::DIRECTION_OUT).pps);
  status.set_inbound_bps(monitor_.get_link_bit_rate(wire::DIRECTION_IN).bps);
  status.set_outbound_bps(monitor_.get_link_bit_rate(wire::DIRECTION_OUT).bps);
  return message;
}

void ProbeService::send_status_if_due() {
  const Envelope message = build_status();
  const wire::ProbeStatus& status = message.probe_status();
  if (++unreported_rotation_count_ * kRotationInterval < status_interval_ &&
      status.sealed_through_ns() == reported_status_.sealed_through_ns() &&
      status.is_recording() == reported_status_.is_recording()) {
    return;
  }
  unreported_rotation_count_ = 0;
  reported_status_ = status;
  send_to_managers(message);
}

void ProbeService::send_status_if_coverage_changed() {
  const uint64_t version = recorders_.get_coverage_version();
  if (std::exchange(reported_coverage_version_, version) != version) {
    send_to_managers(build_status());
  }
}

// A LinkMultiplexer would have to copy a message without its link.
void ProbeService::send_response(const NodeId& manager, Envelope& message) {
  if (link_.value != transport_.get_local_node().name) message.set_link(link_.value);
  transport_.send(manager, message);
}

void ProbeService::send_to_managers(const Envelope& message) {
  for (const NodeId& manager : managers_) transport_.send(manager, message);
}

}  // namespace bifrost
