#include "probe/flood_detector.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <cmath>
#include <set>

#include "common/metrics.h"

namespace bifrost {
namespace {

constexpr Duration kTimerTolerance = 100ms;
constexpr Duration kMinLabelledDuration = 100ms;
constexpr Duration kMinUnlabelledDuration = 2s;
// A candidate is judged after every slice for this long, and then less often.
constexpr Duration kNewCandidateDuration = 1s;
constexpr Duration kCheckInterval = 500ms - kTimerTolerance;
// A few parts of a prefix with this share of its rate are reported instead of the prefix.
constexpr double kDominantShare = 0.8;
constexpr size_t kMaxDominantPartCount = 15;
constexpr std::string_view kHandshakeReason = "handshakes_incomplete";

// Of frames on a link, in bytes. The first makes 100,000 packets/s equal to 1 Gbit/s.
constexpr double kDefaultThresholdFrameSize = 1250;
constexpr double kMaxFrameSize = 1500 + kFramingSize;

struct TrafficRate {
  PacketRate packets;
  BitRate bits;

  TrafficRate& operator+=(const TrafficRate& other) {
    return *this = {packets + other.packets, bits + other.bits};
  }
  BitRate get_line_rate() const { return compute_line_rate(packets, bits); }
  double get_value(RateUnit unit) const {
    return unit == RateUnit::kPackets ? packets.pps : get_line_rate().bps;
  }
};

double get_threshold_value(const DetectorThreshold& threshold, RateUnit unit) {
  if (unit == RateUnit::kPackets) return threshold.rate.pps;
  return threshold.line_rate ? threshold.line_rate->bps
                             : threshold.rate.pps * kDefaultThresholdFrameSize * kBitsPerByte;
}

// Returns the lengths of the hosts and subnets within `prefix` and its own, longest first.
std::set<int, std::greater<>> list_part_lengths(const Prefix& prefix) {
  std::set<int, std::greater<>> lengths = {prefix.length};
  for (const int length : prefix.address.is_ipv6 ? std::vector{128, 64, 48} : std::vector{32, 24})
    lengths.insert(std::max(length, prefix.length));
  return lengths;
}

struct PrefixRate {
  Prefix prefix;
  TrafficRate rate;
};

// Traffic toward one prefix that no longer prefix has accounted for.
struct Aggregate {
  TrafficRate rate;
  std::vector<PrefixRate> parts;
};

// A backlog counts toward the time in which it arrived, and `min_duration` bounds a burst's rate.
double get_arrival_seconds(std::span<const RateSlice> slices, Duration min_duration) {
  const Duration time = compute_arrival_time(slices.back().end - slices.front().start,
                                             slices.front().backlog, slices.back().end_lag);
  return to_seconds(std::max(time, min_duration));
}

TrafficRate measure_rate(std::span<const RateSlice> slices, const TrafficFilter& filter,
                         Duration min_duration) {
  TrafficCount count;
  for (const RateSlice& slice : slices) count += slice.sample.count_packets(filter);
  const double duration_s = get_arrival_seconds(slices, min_duration);
  return {{count.packet_count / duration_s}, {kBitsPerByte * count.byte_count / duration_s}};
}

std::vector<int> find_dominant_vectors(std::span<const RateSlice> slices,
                                       const TrafficFilter& filter) {
  if (filter.vector != wire::VECTOR_UDP && filter.vector != wire::VECTOR_ANY) return {};
  // A packet counts toward the first one that it has.
  std::vector<Vector> vectors = {
      wire::VECTOR_DNS_RESPONSE, wire::VECTOR_FRAGMENT,    wire::VECTOR_UDP,
      wire::VECTOR_TCP_SYN,      wire::VECTOR_TCP_SYN_ACK, wire::VECTOR_TCP_ACK,
      wire::VECTOR_TCP_RST,      wire::VECTOR_ICMP,        wire::VECTOR_ANY};
  std::array<double, wire::Vector_ARRAYSIZE> packet_counts{};
  double total_count = 0;
  for (const RateSlice& slice : slices) {
    for (const RateEntry& entry : slice.sample.find_entries(filter.destination)) {
      if (!entry.has_vector(filter.vector)) continue;
      const auto has_vector = [&](Vector vector) { return entry.has_vector(vector); };
      packet_counts[*std::ranges::find_if(vectors, has_vector)] += entry.packet_count;
      total_count += entry.packet_count;
    }
  }
  std::ranges::stable_sort(vectors, std::greater(),
                           [&](Vector vector) { return packet_counts[vector]; });
  size_t vector_count = 0;
  for (double count = 0; count < kDominantShare * total_count; ++vector_count) {
    count += packet_counts[vectors[vector_count]];
  }
  vectors.resize(vector_count);
  return {vectors.begin(), vectors.end()};
}

std::map<Prefix, Aggregate> aggregate_hosts(std::span<const RateSlice> slices,
                                            const Prefix& destination, Vector vector) {
  const double duration_s = get_arrival_seconds(slices, kMinSecondDuration);
  std::map<Prefix, Aggregate> hosts;
  for (const RateSlice& slice : slices) {
    for (const RateEntry& entry : slice.sample.find_entries(destination)) {
      if (!entry.has_vector(vector)) continue;
      const IpAddress address = to_address(entry.destination);
      hosts[{address, address.get_bit_count()}].rate +=
          {{entry.packet_count / duration_s}, {kBitsPerByte * entry.get_byte_count() / duration_s}};
    }
  }
  return hosts;
}

// Returns the parts that have a dominant share of the aggregate's rate, unless they are many or
// fill most of `prefix`. The sum of simultaneous floods passes a threshold before any one of them
// does.
std::vector<PrefixRate> narrow_prefix(const Prefix& prefix, const Aggregate& aggregate,
                                      RateUnit unit) {
  const auto get_rate = [unit](const PrefixRate& part) { return part.rate.get_value(unit); };
  std::vector<PrefixRate> parts(std::min(aggregate.parts.size(), kMaxDominantPartCount + 1));
  std::ranges::partial_sort_copy(aggregate.parts, parts, std::greater(), get_rate, get_rate);
  double sum = 0;
  double min_rate = 0;  // Equal floods are all selected, whatever their order in this second.
  double address_fraction = 0;
  size_t count = 0;
  for (; count < parts.size() && get_rate(parts[count]) >= min_rate; ++count) {
    const PrefixRate& part = parts[count];
    sum += get_rate(part);
    if (min_rate == 0 && sum >= aggregate.rate.get_value(unit) * kDominantShare) {
      min_rate = get_rate(part) * 0.5;
    }
    if (part.prefix.length < part.prefix.address.get_bit_count()) {
      address_fraction += std::exp2(prefix.length - part.prefix.length);
    }
  }
  if (min_rate == 0 || count > kMaxDominantPartCount || (count > 1 && address_fraction > 0.5)) {
    return {{prefix, aggregate.rate}};
  }
  parts.resize(count);
  return parts;
}

std::map<Prefix, Aggregate> aggregate_prefixes(const std::map<Prefix, Aggregate>& parts, int length,
                                               RateUnit unit) {
  std::map<Prefix, Aggregate> aggregates;
  for (const auto& [prefix, part] : parts) {
    Aggregate& aggregate = aggregates[make_prefix(prefix.address, length)];
    aggregate.rate += part.rate;
    std::ranges::copy(narrow_prefix(prefix, part, unit), std::back_inserter(aggregate.parts));
  }
  return aggregates;
}

// Bisects the sorted `prefixes`, and skips each part that has fewer than `min_packet_count`.
void select_busy_prefixes(std::span<const RateSlice> slices, std::span<const Prefix> prefixes,
                          double min_packet_count, std::vector<Prefix>& selected) {
  constexpr size_t kMinBisectedCount = 8;
  if (prefixes.size() < kMinBisectedCount) {
    selected.insert(selected.end(), prefixes.begin(), prefixes.end());
    return;
  }
  if (prefixes.front().address.is_ipv6 == prefixes.back().address.is_ipv6) {
    const Prefix common = find_common_prefix(prefixes.front(), prefixes.back());
    double packet_count = 0;
    for (const RateSlice& slice : slices) {
      for (const RateEntry& entry : slice.sample.find_entries(common))
        packet_count += entry.packet_count;
    }
    if (packet_count < min_packet_count) return;
  }
  select_busy_prefixes(slices, prefixes.first(prefixes.size() / 2), min_packet_count, selected);
  select_busy_prefixes(slices, prefixes.subspan(prefixes.size() / 2), min_packet_count, selected);
}

}  // namespace

wire::FloodAlert report_flood(const DetectedFlood& flood, const std::string& counter_name,
                              std::string_view location) {
  spdlog::warn("detected a flood of {:.0f} packets/s ({}): {} {}", flood.rate.pps, flood.reason,
               flood.filter, location);
  get_counter(counter_name, "Alerts from the built-in detector.",
              {{"reason", std::string(flood.reason)}})
      .Increment();
  wire::FloodAlert alert;
  *alert.mutable_filter() = to_wire(flood.filter);
  alert.set_observed_pps(flood.rate.pps);
  alert.set_observed_bps(flood.bit_rate.bps);
  alert.mutable_dominant_vectors()->Assign(flood.dominant_vectors.begin(),
                                           flood.dominant_vectors.end());
  return alert;
}

FloodDetector::FloodDetector(const DetectorOptions& options, const FloodEvidence& evidence)
    : evidence_(evidence),
      min_increase_factor_(options.min_increase_factor),
      min_duration_(options.min_duration),
      checks_udp_by_reflection_(options.includes_reflection &&
                                std::ranges::count(options.vectors, wire::VECTOR_UDP) == 0) {
  std::vector<Vector> vectors = options.vectors;
  if (checks_udp_by_reflection_) vectors.push_back(wire::VECTOR_UDP);
  std::vector<DetectorThreshold> thresholds = {
      {.rate = options.default_threshold, .line_rate = options.default_line_threshold}};
  thresholds.insert(thresholds.end(), options.thresholds.begin(), options.thresholds.end());
  std::ranges::stable_sort(thresholds, {}, [](const DetectorThreshold& threshold) {
    return std::pair(threshold.prefix ? threshold.prefix->length : -1,
                     threshold.vector.has_value());
  });
  min_threshold_ = options.default_threshold;
  for (const DetectorThreshold& threshold : thresholds) {
    min_threshold_.pps = std::min(
        {min_threshold_.pps, threshold.rate.pps,
         get_threshold_value(threshold, RateUnit::kLineBits) / (kBitsPerByte * kMaxFrameSize)});
    for (const Vector vector : threshold.vector ? std::vector{*threshold.vector} : vectors) {
      thresholds_[vector].push_back(threshold);
    }
  }
}

std::vector<DetectedFlood> FloodDetector::detect_floods(const RateTable& table,
                                                        std::span<const Prefix> own_prefixes,
                                                        const HoldTable& holds) {
  const std::span<const RateSlice> slices = table.get_recent_slices(kMinSecondDuration);
  if (slices.empty()) return {};
  const TimePoint now = slices.back().end;
  double link_packet_count = 0;
  for (const RateSlice& slice : slices) link_packet_count += slice.sample.get_link_packet_count();
  std::map<TrafficFilter, PacketRate> rates;
  const double min_packet_count = min_threshold_.pps * to_seconds(kMinSecondDuration);
  if (link_packet_count >= min_packet_count) {
    std::vector<Prefix> busy_prefixes;
    select_busy_prefixes(slices, own_prefixes, min_packet_count, busy_prefixes);
    for (const Prefix& prefix : busy_prefixes) {
      for (const auto& [vector, thresholds] : thresholds_) {
        for (const RateUnit unit : {RateUnit::kLineBits, RateUnit::kPackets}) {
          find_candidates(slices, {prefix, vector}, unit, rates);
        }
      }
    }
  }

  std::erase_if(candidates_, [&](const auto& entry) { return !rates.contains(entry.first); });
  for (const auto& [filter, rate] : rates) candidates_.try_emplace(filter, Candidate{now, now});
  std::vector<DetectedFlood> alerts;
  for (const auto& [filter, rate] : rates) {
    Candidate& candidate = candidates_.at(filter);
    if (now < candidate.next_check_time) continue;
    const Duration age = now - candidate.start;
    if (const auto reason = judge_candidate(filter, rate, table, age)) {
      // The slice in which the rate passed the threshold began before the flood.
      const auto flooded = table.get_recent_slices(std::clamp(age, 1ns, kMinSecondDuration));
      for (const TrafficFilter& part : reason == kHandshakeReason
                                           ? narrow_to_failed_handshakes(filter, rate, slices)
                                           : std::vector{filter}) {
        const auto [packets, bits] = measure_rate(flooded, part, kMinLabelledDuration);
        alerts.push_back({part, packets, *reason, find_dominant_vectors(flooded, part), bits});
      }
      candidate.next_check_time = now + kRepeatInterval - kTimerTolerance;
    } else if (age > kNewCandidateDuration) {
      candidate.next_check_time = now + kCheckInterval;
    }
  }
  for (const DetectedFlood& flood : std::exchange(alerts, {})) {
    std::ranges::move(narrow_to_held_floods(flood, slices, holds), std::back_inserter(alerts));
  }
  return alerts;
}

RangeSet FloodDetector::find_inner_candidates(const TrafficFilter& filter) const {
  const Prefix& destination = filter.destination;
  if (destination.length == destination.address.get_bit_count()) return {};
  std::vector<AddressRange> ranges;
  for (const auto& [other, candidate] : candidates_) {
    if (other.vector == filter.vector && other.destination != destination &&
        destination.contains(other.destination)) {
      ranges.push_back(to_address_range(other.destination));
    }
  }
  return RangeSet(std::move(ranges));
}

// A busy prefix passes its threshold before a flooded host has a dominant share of all its SYNs.
std::vector<TrafficFilter> FloodDetector::narrow_to_failed_handshakes(
    const TrafficFilter& filter, PacketRate rate, std::span<const RateSlice> slices) const {
  const Prefix& destination = filter.destination;
  const std::optional<PacketRate> peak = evidence_.find_normal_peak(filter);
  if (!peak || destination.length == destination.address.get_bit_count()) return {filter};
  std::map<Prefix, Aggregate> aggregates;
  for (const auto& [host, failed_rate] :
       evidence_.measure_failed_handshakes(filter, find_inner_candidates(filter))) {
    const IpAddress address = to_address(host);
    aggregates[{address, address.get_bit_count()}].rate.packets = failed_rate;
  }
  if (aggregates.empty()) return {filter};
  for (const int length : list_part_lengths(destination))
    aggregates = aggregate_prefixes(aggregates, length, RateUnit::kPackets);
  std::vector<TrafficFilter> parts;
  double other_pps = rate.pps;
  for (const PrefixRate& part :
       narrow_prefix(destination, aggregates.begin()->second, RateUnit::kPackets)) {
    parts.push_back({part.prefix, filter.vector});
    other_pps -= measure_rate(slices, parts.back(), kMinSecondDuration).packets.pps;
  }
  // The other hosts may be flooded too, and answer nothing.
  return other_pps <= 2 * peak->pps ? parts : std::vector{filter};
}

std::vector<DetectedFlood> FloodDetector::narrow_to_held_floods(const DetectedFlood& flood,
                                                                std::span<const RateSlice> slices,
                                                                const HoldTable& holds) const {
  const Prefix& destination = flood.filter.destination;
  const Vector vector = flood.filter.vector;
  if (destination.length == destination.address.get_bit_count()) return {flood};
  const std::set<TrafficFilter> held_floods = holds.list_held_floods();
  std::map<Prefix, TrafficRate> held_rates;
  std::set<int> lengths;
  for (const TrafficFilter& held : held_floods) {
    if (!destination.overlaps(held.destination) ||
        !FloodReport{{held.destination, vector}, flood.dominant_vectors}.consists_of(held_floods)) {
      continue;
    }
    if (held.destination.contains(destination)) return {flood};
    held_rates.try_emplace(held.destination);
    lengths.insert(held.destination.length);
  }
  if (held_rates.empty()) return {flood};
  for (const auto& [filter, candidate] : candidates_) {
    if (filter.destination.length > destination.length) lengths.insert(filter.destination.length);
  }

  PacketRate held_rate;
  PacketRate other_rate;
  for (const auto& [host, aggregate] : aggregate_hosts(slices, destination, vector)) {
    auto part = held_rates.end();
    bool has_own_candidate = false;
    for (const int length : lengths) {
      const Prefix prefix = make_prefix(host.address, length);
      has_own_candidate |= candidates_.contains({prefix, vector});
      if (part == held_rates.end()) part = held_rates.find(prefix);
    }
    if (has_own_candidate) continue;
    (part == held_rates.end() ? other_rate : held_rate) += aggregate.rate.packets;
    if (part != held_rates.end()) part->second += aggregate.rate;
  }
  const bool is_explained =
      held_rate.pps > kDominantShare * (held_rate.pps + other_rate.pps) ||
      other_rate < std::min(held_rate, find_threshold(destination, vector)->rate);
  if (!is_explained) return {flood};
  std::vector<DetectedFlood> parts;
  for (const auto& [prefix, rate] : held_rates) {
    if (rate.packets.pps > 0)
      parts.push_back(
          {{prefix, vector}, rate.packets, flood.reason, flood.dominant_vectors, rate.bits});
  }
  return parts;
}

bool FloodDetector::has_new_candidate(TimePoint now) const {
  return std::ranges::any_of(candidates_, [&](const auto& entry) {
    const Candidate& candidate = entry.second;
    return now - candidate.start < kNewCandidateDuration && candidate.next_check_time <= now;
  });
}

std::optional<std::string_view> FloodDetector::judge_candidate(const TrafficFilter& filter,
                                                               PacketRate rate,
                                                               const RateTable& table,
                                                               Duration age) const {
  if (age < min_duration_.value_or(kMinLabelledDuration)) return std::nullopt;
  const bool has_lasted = age >= min_duration_.value_or(kMinUnlabelledDuration);
  // A burst stays in the last second after it has ended.
  const std::span<const RateSlice> newest = table.get_recent_slices(kMinLabelledDuration);
  const PacketRate current_rate =
      measure_rate(newest.last(std::min<size_t>(newest.size(), 2)), filter, 0s).packets;
  if (!has_lasted && current_rate < rate * 0.5) return std::nullopt;

  HandshakeEvidence handshakes = HandshakeEvidence::kNone;
  if (filter.vector == wire::VECTOR_TCP_SYN) {
    handshakes = evidence_.judge_handshakes(filter, find_inner_candidates(filter));
    if (handshakes == HandshakeEvidence::kNearlyAllIncomplete ||
        (handshakes == HandshakeEvidence::kMostlyIncomplete && has_lasted)) {
      return kHandshakeReason;
    }
    if (!has_lasted && evidence_.awaits_handshakes(filter, newest.back().end - age)) {
      return std::nullopt;
    }
  }
  // `rate` omits the parts of the destination that are candidates themselves.
  const TrafficRate total =
      measure_rate(table.get_recent_slices(kMinSecondDuration), filter, kMinSecondDuration);
  const BitRate line_rate = total.get_line_rate() * (rate.pps / total.packets.pps);
  if (!has_increased(filter, rate, line_rate)) return std::nullopt;
  const TimePoint start = newest.front().start;
  const DetectorThreshold* threshold = find_threshold(filter.destination, filter.vector);
  if (filter.vector == wire::VECTOR_UDP && checks_udp_by_reflection_ && !threshold->vector) {
    return judge_udp(filter, rate, line_rate, start, has_lasted);
  }
  if (evidence_.has_unsolicited_replies(filter, rate)) return "reflection";
  // A bulk transfer of large datagrams consists of fragments.
  if (filter.vector == wire::VECTOR_FRAGMENT && !threshold->vector &&
      evidence_.has_few_sources(filter, start)) {
    return std::nullopt;
  }
  if (has_lasted && handshakes == HandshakeEvidence::kNone) return "rate";
  if (evidence_.has_signature(filter, start, rate)) return "signature";
  return std::nullopt;
}

bool FloodDetector::has_increased(const TrafficFilter& filter, PacketRate rate,
                                  BitRate line_rate) const {
  if (min_increase_factor_ == 0) return true;
  const std::optional<PacketRate> peak = evidence_.find_normal_peak(filter);
  if (!peak) return false;
  if (rate >= *peak * min_increase_factor_) return true;
  const std::optional<double> frame_size = evidence_.find_normal_frame_size(filter);
  return frame_size &&
         line_rate.bps >= kBitsPerByte * *frame_size * peak->pps * min_increase_factor_;
}

std::optional<std::string_view> FloodDetector::judge_udp(const TrafficFilter& filter,
                                                         PacketRate rate, BitRate line_rate,
                                                         TimePoint start, bool has_lasted) const {
  const bool checks_dns = thresholds_.contains(wire::VECTOR_DNS_RESPONSE);
  if (evidence_.has_reflection(filter, start, rate, checks_dns)) return "reflection";
  if (!has_lasted) return std::nullopt;
  // These get alerts of their own.
  std::vector<Vector> checked_vectors = {wire::VECTOR_DNS_RESPONSE, wire::VECTOR_FRAGMENT};
  std::erase_if(checked_vectors, [&](Vector vector) { return !thresholds_.contains(vector); });
  const double fraction = evidence_.find_distributed_fraction(filter, start, checked_vectors);
  const DetectorThreshold& threshold = *find_threshold(filter.destination, filter.vector);
  if (line_rate.bps * fraction >= get_threshold_value(threshold, RateUnit::kLineBits) &&
      has_increased(filter, rate * fraction, line_rate * fraction)) {
    return "volume";
  }
  return std::nullopt;
}

const DetectorThreshold* FloodDetector::find_threshold(const Prefix& destination,
                                                       Vector vector) const {
  const DetectorThreshold* found = nullptr;
  for (const DetectorThreshold& threshold : thresholds_.at(vector)) {
    if (!threshold.prefix || threshold.prefix->contains(destination)) found = &threshold;
  }
  return found;
}

void FloodDetector::find_candidates(std::span<const RateSlice> slices, const TrafficFilter& scope,
                                    RateUnit unit,
                                    std::map<TrafficFilter, PacketRate>& candidates) const {
  const std::vector<DetectorThreshold>& thresholds = thresholds_.at(scope.vector);
  const double scope_rate = measure_rate(slices, scope, kMinSecondDuration).get_value(unit);
  if (std::ranges::all_of(thresholds, [&](const DetectorThreshold& threshold) {
        return scope_rate < get_threshold_value(threshold, unit);
      })) {
    return;
  }

  const Prefix& own_prefix = scope.destination;
  std::set<int, std::greater<>> lengths = list_part_lengths(own_prefix);
  std::set<Prefix> threshold_prefixes;
  for (const DetectorThreshold& threshold : thresholds) {
    if (!threshold.prefix || !own_prefix.contains(*threshold.prefix)) continue;
    lengths.insert(threshold.prefix->length);
    threshold_prefixes.insert(*threshold.prefix);
  }
  std::map<Prefix, Aggregate> aggregates = aggregate_hosts(slices, own_prefix, scope.vector);
  for (const int length : lengths) {
    aggregates = aggregate_prefixes(aggregates, length, unit);
    std::erase_if(aggregates, [&](const auto& entry) {
      const auto& [prefix, aggregate] = entry;
      const DetectorThreshold* threshold = find_threshold(prefix, scope.vector);
      const bool is_exceeded = threshold != nullptr && aggregate.rate.get_value(unit) >=
                                                           get_threshold_value(*threshold, unit);
      if (is_exceeded) {
        for (const PrefixRate& part : narrow_prefix(prefix, aggregate, unit)) {
          candidates[{part.prefix, scope.vector}] = part.rate.packets;
        }
      }
      // Traffic that has a threshold of its own does not count toward a shorter prefix's.
      return is_exceeded || threshold_prefixes.contains(prefix);
    });
  }
}

}  // namespace bifrost
