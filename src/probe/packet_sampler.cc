#include "probe/packet_sampler.h"

#include <ranges>

#include "common/expiry.h"
#include "common/protocol_limits.h"

namespace bifrost {
namespace {

constexpr Duration kMaxSampleTimeout = 10s;
constexpr Duration kPollInterval = 20ms;
constexpr Duration kRequestedPrefixLifetime = 30s;
// Keeps the packets between two requests of one incident, and those that a profile has yet to
// learn.
constexpr Duration kMinRetention = 8s;

std::shared_ptr<const PrefixIndex> make_index_or_null(std::span<const Prefix> prefixes) {
  return prefixes.empty() ? nullptr : make_prefix_set(to_address_ranges(prefixes));
}

}  // namespace

PacketSampler::PacketSampler(EventLoop& loop, const DigestStore& store, RecorderGroup& recorders,
                             Duration history, Duration max_mirror_delay)
    : loop_(loop),
      recorders_(recorders),
      samples_own_prefixes_(history > 0s),
      retention_(std::max(history, kMinRetention)),
      max_mirror_delay_(max_mirror_delay),
      handshakes_(loop, store, recorders, max_mirror_delay, retention_),
      slice_start_(loop.now()) {}

void PacketSampler::set_own_prefixes(std::vector<Prefix> prefixes) {
  own_prefixes_ = std::move(prefixes);
  knows_own_prefixes_ = true;
  update_destinations();
}

bool PacketSampler::is_own_prefix(const Prefix& destination) const {
  return std::ranges::any_of(own_prefixes_,
                             [&](const Prefix& prefix) { return prefix.contains(destination); });
}

void PacketSampler::start_slice() {
  const TimePoint now = loop_.now();
  const Duration duration = now - std::exchange(slice_start_, now);
  erase_expired_entries(incident_hosts_, now, min_host_expiry_);
  size_t expired_count = 0;
  for (const Direction direction : kDirections) {
    expired_count +=
        erase_expired_entries(requested_prefixes_[direction], now, min_prefix_expiries_[direction]);
    std::vector<RetainedSample> samples;
    recorders_.visit_recordings(direction, [&](Recording& recording) {
      recording.flow_table.remove_flows_before(now - retention_);
      update_incident_flow_table(recording, now);
      std::vector<RetainedSample> slice = recording.sample_ring.take_slice();
      if (samples.empty()) return samples.swap(slice);
      samples.insert(samples.end(), slice.begin(), slice.end());
    });
    incident_samplers_[direction].start_slice(samples, now, duration, retention_);
    histories_[direction].add_slice(std::move(samples), duration);
    histories_[direction].expire_samples(now, retention_);
  }
  if (expired_count > 0) update_destinations();
  handshakes_.update_trackers();
}

void PacketSampler::update_incident_flow_table(Recording& recording, TimePoint now) {
  std::unique_ptr<IncidentFlowTable>& table = recording.incident_flow_table;
  if (incident_hosts_.empty()) return table.reset();
  if (!table && !recording.flow_table.is_overloaded(now)) return;
  if (!table) table = std::make_unique<IncidentFlowTable>(loop_.generate_random());
  const auto hosts = incident_hosts_ | std::views::keys;
  table->update_hosts(std::vector(hosts.begin(), hosts.end()), now, now - retention_);
}

bool PacketSampler::has_recent_samples() const {
  return histories_[wire::DIRECTION_OUT].has_samples_since(loop_.now() -
                                                           SampleHistory::kUnthinnedDuration);
}

void PacketSampler::update_destinations() {
  const std::vector<Prefix> permanent =
      samples_own_prefixes_ ? own_prefixes_ : std::vector<Prefix>();
  const auto permanent_index = make_index_or_null(permanent);
  std::vector<Prefix> servers = permanent;
  for (const Direction direction : kDirections) {
    std::vector<Prefix> prefixes = permanent;
    for (const auto& [prefix, request] : requested_prefixes_[direction]) {
      const bool is_own = is_own_prefix(prefix);
      if (is_own && samples_own_prefixes_) continue;
      prefixes.push_back(prefix);
      if (is_own) servers.push_back(prefix);
    }
    // Any destination may turn out to be an own one, and a flood's samples cannot be taken later.
    if (samples_own_prefixes_ && !knows_own_prefixes_) {
      prefixes = {Prefix{}, Prefix{.address = {.is_ipv6 = true}}};
    }
    const auto destinations =
        prefixes == permanent ? permanent_index : make_index_or_null(prefixes);
    recorders_.visit_recordings(direction, [&](Recording& recording) {
      recording.sample_ring.set_destinations(destinations);
    });
  }
  handshakes_.set_servers(servers == permanent ? permanent_index : make_index_or_null(servers));
}

Result<> PacketSampler::draw_samples(SampleQuery query, Callback on_done) {
  std::map<Prefix, RequestedPrefix>& prefixes = requested_prefixes_[query.direction];
  const bool is_new = !prefixes.contains(query.filter.destination);
  if (is_new && prefixes.size() >= kMaxRequestedPrefixCount &&
      is_own_prefix(query.filter.destination)) {
    prefixes.erase(std::ranges::min_element(prefixes, {},
                                            [](const auto& entry) { return entry.second.expiry; }));
  }
  if (pending_queries_.size() >= kMaxPendingQueryCount ||
      (is_new && prefixes.size() >= kMaxRequestedPrefixCount)) {
    return make_error(ErrorCode::kBusy,
                      "{} sample requests are pending and {} prefixes are sampled",
                      pending_queries_.size(), prefixes.size());
  }
  RequestedPrefix& prefix = prefixes[query.filter.destination];
  prefix.expiry = loop_.now() + kRequestedPrefixLifetime;
  if (!query.is_passive) {
    const Prefix& destination = query.filter.destination;
    incident_samplers_[query.direction].request_destination(destination, prefix.expiry);
    if (incident_hosts_.contains(destination) ||
        (incident_hosts_.size() < kMaxRequestedPrefixCount && is_own_prefix(destination))) {
      incident_hosts_[destination].expiry = prefix.expiry;
    }
  }
  if (is_new && !(samples_own_prefixes_ && is_own_prefix(query.filter.destination))) {
    update_destinations();
  }

  // A manager continues at the last reference time, translated to its clock and back. The error of
  // that must neither repeat nor skip packets.
  if (std::chrono::abs(query.after.time - prefix.last_reference_time) <= 2 * query.after.error) {
    query.after.time = prefix.last_reference_time;
  }
  query.max_count = std::min(query.max_count, kMaxSamplesPerQuery);
  query.min_count = std::min(query.min_count, query.max_count);
  pending_queries_.push_front(
      {query, loop_.now() + std::min(query.timeout, kMaxSampleTimeout), std::move(on_done)});
  poll_query(pending_queries_.begin());
  return {};
}

void PacketSampler::poll_query(std::list<PendingQuery>::iterator pending) {
  recorders_.synchronize_inputs();
  const SampleQuery& query = pending->query;
  const TimePoint now = loop_.now();
  // A younger sample would make every probe wait for its mirror delay before answering.
  const TimePoint latest_end = std::clamp(query.after.time, now - max_mirror_delay_, now);
  const bool has_ended = query.before && *query.before <= latest_end;
  DrawnSamples drawn{query.after.time, has_ended ? *query.before : latest_end};
  if (query.max_count > 0) {
    SampleCandidates candidates(query.max_count);
    const auto add_sample = [&](const RetainedSample& retained) {
      if (retained.matches(query.filter)) candidates.add_sample(retained);
    };
    const Prefix& destination = query.filter.destination;
    const IncidentSampler& incident_sampler = incident_samplers_[query.direction];
    if (incident_sampler.has_samples(destination, drawn.start)) {
      incident_sampler.visit_samples(destination, drawn.start, drawn.end, add_sample);
    } else {
      visit_samples(query.direction, drawn.start, drawn.end, add_sample,
                    find_sample_partition(destination));
    }
    drawn.samples = candidates.take_samples();
    drawn.offered_count = std::llround(candidates.get_offered_count());
  }
  if (drawn.samples.size() < query.min_count && !has_ended && now < pending->deadline) {
    pending->timer = loop_.schedule(std::min(kPollInterval, pending->deadline - now),
                                    [this, pending] { poll_query(pending); });
    return;
  }
  std::map<Prefix, RequestedPrefix>& prefixes = requested_prefixes_[query.direction];
  const auto prefix = prefixes.find(query.filter.destination);
  if (prefix != prefixes.end() && !has_ended && query.max_count > 0) {
    prefix->second.last_reference_time = drawn.end;
  }
  const Callback on_done = std::move(pending->on_done);
  pending_queries_.erase(pending);
  on_done(drawn);
}

}  // namespace bifrost
