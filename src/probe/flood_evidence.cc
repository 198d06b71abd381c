#include "probe/flood_evidence.h"

#include <map>
#include <numeric>
#include <set>

#include "probe/handshake_monitor.h"
#include "profile/labels.h"

namespace bifrost {
namespace {

constexpr Duration kHandshakeWindow = 2s;
constexpr size_t kMinHandshakeCount = 32;
constexpr double kNearlyAllFraction = 0.9;
constexpr size_t kMaxJudgedPacketCount = 1024;
// A transfer has fewer sources, even with parallel streams.
constexpr size_t kMinFloodSourceCount = 16;
// Of the packets of a reflection flood, at least this part has one source port.
constexpr double kMinReflectionFraction = 0.1;
// A port is rare with this part of the normal packets, or of its current rate. The second covers a
// host whose only UDP is an occasional NTP response.
constexpr double kMaxRarePortFraction = 0.01;
constexpr double kMaxRarePortRateRatio = 0.001;
// A resolver may answer this late, and a server retransmits a SYN-ACK twice within it.
constexpr Duration kRequestWindow = 3s;
constexpr double kMaxRepliesPerRequest = 3;

size_t count_sources(std::span<const ObservedPacket> packets, const TrafficFilter& filter) {
  std::set<IpAddress> sources;
  for (const ObservedPacket& packet : packets) {
    if (packet.fits(filter)) sources.insert(packet.input.get_source());
  }
  return sources.size();
}

// Returns the part of the packets with ports that each source port has.
std::map<uint16_t, double> get_port_fractions(std::span<const ObservedPacket> packets,
                                              const TrafficFilter& filter) {
  std::map<uint16_t, double> fractions;
  double total_pps = 0;
  for (const ObservedPacket& packet : packets) {
    const std::optional<uint16_t> port = packet.input.get_source_port();
    if (!port || !packet.fits(filter)) continue;
    fractions[*port] += packet.weight_pps;
    total_pps += packet.weight_pps;
  }
  for (auto& [port, fraction] : fractions) fraction /= total_pps;
  return fractions;
}

}  // namespace

std::optional<PacketRate> FloodEvidence::find_normal_peak(const TrafficFilter& filter) const {
  const auto ceilings = ceilings_.get_table(direction_).find_ceilings(filter.destination);
  if (!ceilings) return std::nullopt;
  const double max_pps = ((*ceilings)[filter.vector] - kCeilingMarginPps) / 2;
  // A ceiling includes the sampling error, which min_increase_factor must not multiply in full.
  const double variance = std::max(max_pps, 0.0) * (sampler_.get_export_sampling_rate() - 1);
  if (variance == 0) return PacketRate{max_pps};
  return PacketRate{std::max(compute_min_count(max_pps, variance), max_pps / 2)};
}

std::optional<double> FloodEvidence::find_normal_frame_size(const TrafficFilter& filter) const {
  double size_sum = 0;
  double weight_sum = 0;
  for (const ObservedPacket& packet : draw_normal_packets(filter.destination)) {
    if (!packet.fits(filter)) continue;
    size_sum += packet.weight_pps * packet.input.get_packet_size();
    weight_sum += packet.weight_pps;
  }
  if (weight_sum == 0) return std::nullopt;
  return kFramingSize + size_sum / weight_sum;
}

TimePoint FloodEvidence::visit_outcomes(const TrafficFilter& filter, const RangeSet& excluded,
                                        const SampleProvider::Visitor& visit) const {
  const HandshakeTracker& tracker = sampler_.find_handshakes()->get_tracker(direction_);
  const TimePoint end = tracker.get_known_through(tracker.compute_ack_timeout(filter.destination));
  tracker.visit_handshakes(
      end - kHandshakeWindow, end,
      [&](const RetainedSample& syn) {
        if (syn.matches(filter) && !excluded.contains(get_destination_key(syn.sample.input)))
          visit(syn);
      },
      find_sample_partition(filter.destination));
  return end - kHandshakeWindow;
}

std::map<AddressKey, PacketRate> FloodEvidence::measure_failed_handshakes(
    const TrafficFilter& filter, const RangeSet& excluded) const {
  std::map<AddressKey, PacketRate> rates;
  if (sampler_.find_handshakes() == nullptr) return rates;
  visit_outcomes(filter, excluded, [&](const RetainedSample& syn) {
    if (syn.is_completed) return;
    rates[get_destination_key(syn.sample.input)].pps +=
        1 / (syn.probability * to_seconds(kHandshakeWindow));
  });
  return rates;
}

HandshakeEvidence FloodEvidence::judge_handshakes(const TrafficFilter& filter,
                                                  const RangeSet& excluded) const {
  HandshakeMonitor* handshakes = sampler_.find_handshakes();
  if (handshakes == nullptr) return HandshakeEvidence::kNone;
  handshakes->update_trackers();
  std::vector<std::pair<TimePoint, bool>> outcomes;
  std::set<std::optional<uint16_t>> served_ports;
  const TimePoint window_start = visit_outcomes(filter, excluded, [&](const RetainedSample& syn) {
    outcomes.emplace_back(syn.sample.time, syn.is_completed);
    if (syn.is_completed) served_ports.insert(syn.sample.input.get_destination_port());
  });
  if (outcomes.size() < kMinHandshakeCount) return HandshakeEvidence::kNone;
  const auto get_incomplete_fraction = [&] {
    return double(std::ranges::count(outcomes, false, &std::pair<TimePoint, bool>::second)) /
           double(outcomes.size());
  };
  const bool is_mostly_complete = get_incomplete_fraction() < 0.5;
  // The newest outcomes show a flood that has only just begun.
  const auto oldest_kept = outcomes.end() - kMinHandshakeCount;
  std::ranges::nth_element(outcomes, oldest_kept);
  std::erase_if(outcomes, [start = oldest_kept->first](const auto& outcome) {
    return outcome.first < start;
  });
  if (get_incomplete_fraction() >= kNearlyAllFraction) {
    return HandshakeEvidence::kNearlyAllIncomplete;
  }
  if (!is_mostly_complete) return HandshakeEvidence::kMostlyIncomplete;
  // A saturated server answers only a part of a crowd, so the outcomes stand for their ports' SYNs.
  std::vector<ObservedPacket> syns = draw_packets(filter, window_start);
  std::erase_if(syns, [&](const ObservedPacket& syn) {
    return excluded.contains(get_destination_key(syn.input));
  });
  const size_t served_count = std::ranges::count_if(syns, [&](const ObservedPacket& syn) {
    return served_ports.contains(syn.input.get_destination_port());
  });
  return 2 * served_count >= syns.size() ? HandshakeEvidence::kMostlyComplete
                                         : HandshakeEvidence::kNone;
}

bool FloodEvidence::awaits_handshakes(const TrafficFilter& filter, TimePoint time) const {
  HandshakeMonitor* handshakes = sampler_.find_handshakes();
  return handshakes != nullptr &&
         profiles_.get_table(direction_).are_answers_visible(filter.destination) &&
         handshakes->get_tracker(direction_).get_known_through() < time;
}

bool FloodEvidence::has_unsolicited_replies(const TrafficFilter& filter, PacketRate rate) const {
  const bool is_dns = filter.vector == wire::VECTOR_DNS_RESPONSE;
  if (!is_dns && filter.vector != wire::VECTOR_TCP_SYN_ACK) return false;
  if (reverse_rates_ == nullptr ||
      !profiles_.get_table(direction_).are_answers_visible(filter.destination))
    return false;
  double request_count = 0;
  for (const RateSlice& slice : reverse_rates_->get_recent_slices(kRequestWindow)) {
    if (!slice.is_complete) return false;
    request_count +=
        is_dns ? slice.max_request_counts.dns_query_count : slice.max_request_counts.syn_count;
  }
  return rate.pps * to_seconds(kMinSecondDuration) > kMaxRepliesPerRequest * request_count;
}

bool FloodEvidence::has_few_sources(const TrafficFilter& filter, TimePoint start) const {
  const size_t source_count = count_sources(draw_packets(filter, start), filter);
  return source_count > 0 && source_count < kMinFloodSourceCount;
}

double FloodEvidence::find_distributed_fraction(const TrafficFilter& filter, TimePoint start,
                                                std::span<const Vector> excluded_vectors) const {
  double total_size = 0;
  std::map<IpAddress, double> source_sizes;
  std::vector<RetainedSample> samples = draw_samples(filter, start);
  sampler_.label_flows(direction_, /*duration=*/0s, samples);
  for (const RetainedSample& retained : samples) {
    const DigestInput& input = retained.sample.input;
    const double size = kFramingSize + input.get_packet_size();
    total_size += size;
    if (retained.flow != FlowLabel::kProven && retained.flow != FlowLabel::kForgotten &&
        std::ranges::none_of(excluded_vectors, std::bind_front(matches_vector, input))) {
      source_sizes[input.get_source()] += size;
    }
  }
  if (source_sizes.size() < kMinFloodSourceCount) return 0;
  std::vector<double> sizes;
  sizes.reserve(source_sizes.size());
  for (const auto& [source, size] : source_sizes) sizes.push_back(size);
  std::ranges::sort(sizes, std::greater());
  return std::accumulate(sizes.begin() + kMinFloodSourceCount - 1, sizes.end(), 0.0) / total_size;
}

bool FloodEvidence::has_reflection(const TrafficFilter& filter, TimePoint start, PacketRate rate,
                                   bool excludes_dns) const {
  const std::vector<ObservedPacket> packets = draw_packets(filter, start);
  const std::vector<ObservedPacket> normal = draw_normal_packets(filter.destination);
  std::map<uint16_t, double> normal_fractions = get_port_fractions(normal, filter);
  double normal_pps = 0;
  for (const ObservedPacket& packet : normal)
    normal_pps += packet.fits(filter) ? packet.weight_pps : 0;
  const auto dns_port = get_vector_definition(wire::VECTOR_DNS_RESPONSE, false).source_port;
  return std::ranges::any_of(get_port_fractions(packets, filter), [&](const auto& entry) {
    const auto& [port, fraction] = entry;
    TrafficFilter reflected = filter;
    reflected.source_port = port;
    const bool is_rare =
        normal_fractions[port] < kMaxRarePortFraction ||
        normal_fractions[port] * normal_pps < kMaxRarePortRateRatio * fraction * rate.pps;
    return fraction >= kMinReflectionFraction && is_rare && !(excludes_dns && port == dns_port) &&
           count_sources(packets, reflected) >= kMinFloodSourceCount;
  });
}

bool FloodEvidence::has_signature(const TrafficFilter& filter, TimePoint start,
                                  PacketRate rate) const {
  NormalTraffic normal{
      .packets = draw_normal_packets(filter.destination),
      .unseen_pps = profiles_.get_table(direction_).bound_unseen_pps(filter.destination)};
  const auto ceilings = ceilings_.get_table(direction_).find_ceilings(filter.destination);
  if (normal.packets.empty() || !ceilings) return false;
  std::ranges::copy(*ceilings, normal.ceilings_pps.emplace().begin());
  std::vector<ObservedPacket> packets = draw_packets(filter, start);
  for (ObservedPacket& packet : packets) packet.weight_pps = rate.pps / double(packets.size());
  const std::vector<TrafficGroup> groups =
      label_samples({.filter = filter, .samples = packets, .normal = normal});
  HandshakeMonitor* handshakes = sampler_.find_handshakes();
  return std::ranges::any_of(groups, [&](const TrafficGroup& group) {
    // A crowd may come from a few new prefixes.
    if (!group.is_signature || !group.filter.pattern.sources.empty()) return false;
    bool is_answered = false;
    if (handshakes != nullptr) {
      handshakes->get_tracker(direction_).visit_joined_syns([&](const RetainedSample& syn) {
        is_answered |= syn.matches(group.filter);
      });
    }
    return !is_answered && count_sources(packets, group.filter) >= kMinFloodSourceCount;
  });
}

std::vector<RetainedSample> FloodEvidence::draw_samples(const TrafficFilter& filter,
                                                        TimePoint start) const {
  SampleCandidates candidates(kMaxJudgedPacketCount);
  sampler_.visit_retained_samples(direction_, start, TimePoint::max(),
                                  [&](const RetainedSample& retained) {
                                    if (retained.matches(filter)) candidates.add_sample(retained);
                                  });
  return candidates.take_samples();
}

// The weights are only relative.
std::vector<ObservedPacket> FloodEvidence::draw_packets(const TrafficFilter& filter,
                                                        TimePoint start) const {
  std::vector<ObservedPacket> packets;
  for (const RetainedSample& retained : draw_samples(filter, start)) {
    packets.push_back({.input = retained.sample.input, .ttl = retained.ttl, .weight_pps = 1});
  }
  return packets;
}

std::vector<ObservedPacket> FloodEvidence::draw_normal_packets(const Prefix& destination) const {
  return profiles_.get_table(direction_).draw_packets(destination, kMaxJudgedPacketCount);
}

}  // namespace bifrost
