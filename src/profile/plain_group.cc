#include "profile/plain_group.h"

#include <map>

#include "profile/flood_signature.h"
#include "profile/source_signature.h"

namespace bifrost {
namespace {

// Without normal SYNs, no signature is searched. But every client's SYN has TCP options, and the
// clients of many hosts do not all have one window.
bool has_header_value(const VectorTraffic& traffic) {
  constexpr size_t kOptionlessLength = 20;
  constexpr double kMinUniformFraction = 0.9;
  if (!traffic.signatures.empty()) return true;
  if (!traffic.normal.empty() || !has_handshake_flood(traffic)) return false;
  size_t optionless_count = 0;
  size_t max_window_count = 0;
  std::map<std::optional<uint16_t>, size_t> window_counts;
  for (const ObservedPacket* packet : traffic.rest) {
    if (packet->input.get_upper_layer_length() == kOptionlessLength) ++optionless_count;
    max_window_count = std::max(max_window_count, ++window_counts[packet->input.get_tcp_window()]);
  }
  return 2 * optionless_count > traffic.rest.size() ||
         (double(max_window_count) > kMinUniformFraction * double(traffic.rest.size()) &&
          !consists_of_copies(traffic.rest) && !resembles_transfer(traffic.rest));
}

// A limited signature remains a group without samples after its flood has ended.
bool has_sampled_signature(const VectorTraffic& traffic) {
  return std::ranges::any_of(traffic.signatures, [&](const TrafficGroup& signature) {
    return select_packets(traffic.unproven, signature.filter).size() >= kMinGroupSampleCount;
  });
}

// A link's rate is that of its highest second, so this returns the surplus of the destination's.
// A mirror's backlog has a high second too, but adds no packets to the total.
double estimate_pulse_pps(const VectorTraffic& traffic) {
  const LabelInput& input = traffic.input;
  const Baseline& baseline = traffic.baseline;
  if (input.sample_times.empty()) return 0;
  std::vector<std::pair<TimePoint, double>> counts;
  for (const ObservedPacket* packet : traffic.rest)
    counts.emplace_back(traffic.get_time(packet), packet->weight_pps * input.duration_s);
  const double peak_pps = bound_peak_count(std::move(counts));
  if (peak_pps <= baseline.scale_ceiling(kMinRiseCeilingFactor)) return 0;
  const double mean_pps = traffic.profile.empty() ? baseline.estimate_peak_pps()
                                                  : baseline.client_growth * baseline.mean_pps;
  return std::min(peak_pps - baseline.estimate_peak_pps(),
                  (sum_weights(traffic.rest) - mean_pps) * input.duration_s);
}

}  // namespace

bool has_handshake_flood(const VectorTraffic& traffic) {
  return (traffic.plain.uses_handshakes && traffic.dropped_pps > sum_weights(traffic.rest)) ||
         count_handshakes(traffic.rest, Handshake::kIncomplete) >
             count_handshakes(traffic.rest, Handshake::kComplete) + kMinGroupSampleCount;
}

FloodSigns find_flood_signs(std::span<const VectorTraffic> vectors, EarlierFlood earlier_flood) {
  const auto has_labelled_flood = [](const VectorTraffic& traffic) {
    return !traffic.signatures.empty() || has_handshake_flood(traffic);
  };
  return {.has_labelled_flood = earlier_flood != EarlierFlood::kNone ||
                                std::ranges::any_of(vectors, has_labelled_flood),
          .has_signature = earlier_flood == EarlierFlood::kEnded
                               ? std::ranges::any_of(vectors, has_sampled_signature)
                               : earlier_flood == EarlierFlood::kMayLast ||
                                     std::ranges::any_of(vectors, has_header_value)};
}

std::optional<TrafficGroup> build_plain_group(const VectorTraffic& traffic, FloodSigns signs) {
  TrafficGroup group = traffic.plain;
  if (std::ranges::count(traffic.signatures, group.filter, &TrafficGroup::filter) > 0)
    return std::nullopt;
  const LabelInput& input = traffic.input;
  if (!input.has_rates || !group.ceiling_pps) {
    // Relative weights cannot be compared with the drops of this vector's own plain rule, and these
    // show no flood in another group.
    const bool has_only_own_drops = !input.has_rates && group.uses_handshakes &&
                                    traffic.dropped_pps > 0 && !signs.has_signature &&
                                    input.earlier_flood == EarlierFlood::kNone;
    group.is_outside_flood = signs.has_labelled_flood && !has_only_own_drops;
    return group;
  }
  const double ceiling_factor = signs.has_labelled_flood  ? kCrowdCeilingFactor
                                : traffic.follows_clients ? 1
                                                          : kMinRiseCeilingFactor;
  const bool shows_rise = !input.normal.is_recent || traffic.follows_clients;
  // The earlier peak at a plain rule may be the signature's, which then had no count.
  const double pps = traffic.get_rest_pps() - (signs.has_signature ? traffic.paused_pps : 0);
  group.is_outside_flood = (signs.has_labelled_flood || (!traffic.is_named() && shows_rise)) &&
                           !traffic.exceeds_ceiling(pps, ceiling_factor);
  if (group.is_outside_flood && !signs.has_signature && !input.normal.is_partial) {
    // A pulse may be a burst of clients: their growth is a mean over the window, and beside a
    // labelled flood the alert is no evidence against this group.
    const double pulse_pps =
        traffic.follows_clients || signs.has_labelled_flood ? 0 : estimate_pulse_pps(traffic);
    group.surplus_pps =
        std::max({0.0, traffic.get_rest_pps() - traffic.baseline.estimate_peak_pps(), pulse_pps});
  }
  return group;
}

std::optional<TrafficFilter> find_source_filter(const VectorTraffic& traffic) {
  const NormalTraffic& normal = traffic.input.normal;
  if (traffic.source_filter || traffic.plain.uses_handshakes ||
      !(traffic.lacks_profile() || normal.is_partial)) {
    return traffic.source_filter;
  }
  auto filter = find_internal_signature(traffic.plain.filter, traffic.rest, traffic.normal,
                                        normal.internal_prefixes);
  if (filter && sum_weights(select_packets(traffic.rest, *filter)) < sum_weights(traffic.rest) / 2)
    filter.reset();
  return filter;
}

}  // namespace bifrost
