#include "profile/signature_selection.h"

#include <cmath>
#include <functional>
#include <map>

#include "common/protocol_limits.h"
#include "profile/flood_signature.h"
#include "profile/source_signature.h"

namespace bifrost {
namespace {

// For a profile that has learned the start of a flood, or whose packets have every port. The
// alternative is a limit on all normal packets.
constexpr double kMaxLooseNormalFraction = 0.15;
// Packets with a normal value fall into the samples and the profile alike. The chance that the
// profile gets none of a signature's must be below e to the minus this.
constexpr double kMinSignatureLogOdds = 18;
constexpr double kNormalCountFactor = 4;
// Traffic below this part of the profile's rate has no surplus that a signature could cover.
constexpr double kMinProfileRateFraction = 0.1;
// An entry is due from 100 packets in 10 s, which is within the margin of a silent ceiling.
constexpr double kMinNewVectorPps = 8;

bool has_failing_handshakes(const PacketPointers& packets) {
  return count_handshakes(packets, Handshake::kIncomplete) >=
         kMinGroupSampleCount +
             kNormalCountFactor * count_handshakes(packets, Handshake::kComplete);
}

// True if the profile has the vector at most provisionally, and `packets` exceed its earlier peak.
bool is_new_vector(const VectorTraffic& traffic, const PacketPointers& packets) {
  const std::optional<double> ceiling_pps = traffic.baseline.ceiling_pps;
  return traffic.input.has_rates && ceiling_pps && traffic.can_lack_vector() &&
         select_established_packets(traffic.normal).empty() &&
         sum_weights(packets) >
             kMinRiseCeilingFactor * (*ceiling_pps - kCeilingMarginPps) + kMinNewVectorPps;
}

// True if most of `packets` have a header value that the profile has at most provisionally.
bool has_new_header_value(const VectorTraffic& traffic, const PacketPointers& packets) {
  const auto signature = find_header_signature(
      traffic.plain.filter, packets, thin_packets(select_established_packets(traffic.profile)), 0);
  return signature && 2 * sum_weights(select_packets(packets, *signature)) > sum_weights(packets);
}

// Later fragments have no port, so a length covers more of a fragmented flood than its port does.
// Returns the UDP fragments if they are most of what `signature` matches and, unlike it, match no
// normal packet.
std::optional<TrafficFilter> find_fragment_signature(const VectorTraffic& traffic,
                                                     const TrafficFilter& signature) {
  if (traffic.plain.filter.vector != wire::VECTOR_UDP || signature.source_port ||
      signature.destination_port ||
      (!signature.upper_layer_length && !signature.pattern.upper_layer_lengths) ||
      select_packets(traffic.normal, signature).empty()) {
    return std::nullopt;
  }
  TrafficFilter fragments = traffic.plain.filter;
  fragments.vector = wire::VECTOR_FRAGMENT;
  fragments.pattern.protocol = kProtocolUdp;
  const PacketPointers matched = select_packets(traffic.rest, signature);
  if (!select_packets(traffic.normal, fragments).empty() ||
      2 * sum_weights(select_packets(matched, fragments)) <= sum_weights(matched)) {
    return std::nullopt;
  }
  return fragments;
}

// Without normal packets the search proposes the whole vector, which includes any clients that the
// profile has missed. Clients do not share one source port, as reflectors do. A flood from many
// ports keeps the whole vector, because its ports would exhaust the signatures.
std::optional<TrafficFilter> find_shared_source_port(const VectorTraffic& traffic) {
  constexpr double kMinPortFraction = 0.4;
  TrafficFilter signature = traffic.plain.filter;
  if (traffic.get_unseen_pps() == 0 || signature.source_port ||
      !signature.pattern.source_ports.empty() || !has_ports(signature.vector) ||
      get_vector_definition(signature.vector, signature.destination.address.is_ipv6).source_port) {
    return std::nullopt;
  }
  std::map<std::optional<uint16_t>, double> rates_pps;
  for (const ObservedPacket* packet : traffic.rest)
    rates_pps[packet->input.get_source_port()] += packet->weight_pps;
  const auto [port, pps] =
      *std::ranges::max_element(rates_pps, {}, [](const auto& entry) { return entry.second; });
  if (!port || pps < kMinPortFraction * sum_weights(traffic.rest)) return std::nullopt;
  signature.source_port = port;
  return signature;
}

// A new client's prefix is as dense and as unknown as a flood's, so each must prove to be one.
std::optional<TrafficFilter> find_flood_sources(const VectorTraffic& traffic,
                                                const PacketPointers& searched) {
  std::optional<TrafficFilter> signature = find_source_signature(
      traffic.plain.filter, searched, traffic.normal, traffic.input.normal.verified_sources);
  if (!signature) return std::nullopt;
  const double mean_weight = sum_weights(select_packets(traffic.rest, *signature)) /
                             static_cast<double>(signature->pattern.sources.size());
  std::erase_if(signature->pattern.sources, [&](const Prefix& source) {
    TrafficFilter part = traffic.plain.filter;
    part.pattern.sources = {source};
    const PacketPointers matched = select_packets(traffic.rest, part);
    const size_t incomplete_count = count_handshakes(matched, Handshake::kIncomplete);
    if (count_handshakes(matched, Handshake::kComplete) > incomplete_count) return true;
    return incomplete_count == 0 && sum_weights(matched) < mean_weight / 2 &&
           !traffic.exceeds_ceiling(sum_weights(matched));
  });
  return signature->pattern.sources.empty() ? std::nullopt : signature;
}

// Returns signatures of traffic that the profile has learned only recently, and that has since
// risen above the destination's earlier peak.
std::vector<TrafficFilter> find_learned_floods(const VectorTraffic& traffic,
                                               const PacketPointers& searched) {
  const PacketPointers established = select_established_packets(traffic.normal);
  if (established.size() == traffic.normal.size() ||
      (established.empty() && !traffic.can_lack_vector()) ||
      (!traffic.exceeds_ceiling(traffic.get_rest_pps(), kMinRiseCeilingFactor) &&
       !is_new_vector(traffic, traffic.rest))) {
    return {};
  }
  const TrafficFilter& base = traffic.plain.filter;
  const double surplus_pps = traffic.get_rest_pps() - traffic.baseline.estimate_peak_pps();
  std::vector<TrafficFilter> signatures;
  for (const auto& signature :
       {find_header_signature(base, searched, thin_packets(established), kMaxNormalFraction),
        find_internal_signature(base, searched, established,
                                traffic.input.normal.internal_prefixes)}) {
    // Beside the flood's signature, the rest of a recently learned vector is its clients.
    if (signature == base && !traffic.signatures.empty()) continue;
    if (signature && sum_weights(select_packets(traffic.rest, *signature)) + traffic.dropped_pps >
                         surplus_pps / 2) {
      signatures.push_back(*signature);
    }
  }
  return signatures;
}

// True if only their port tells the SYNs of `signature` from the clients', and they began too
// recently for their handshakes to show that they are clients too.
bool awaits_handshakes(const VectorTraffic& traffic, TrafficFilter signature,
                       const PacketPointers& matched) {
  const bool has_port = signature.destination_port != traffic.plain.filter.destination_port ||
                        !signature.pattern.destination_ports.empty();
  if (!traffic.plain.uses_handshakes || traffic.input.sample_times.empty() || !has_port ||
      count_handshakes(matched, Handshake::kIncomplete) > 0) {
    return false;
  }
  signature.destination_port.reset();
  signature.pattern.destination_ports.clear();
  const size_t older_count = std::ranges::count_if(matched, [&](const ObservedPacket* packet) {
    return packet->handshake == Handshake::kUnknown &&
           traffic.get_time(packet) < traffic.input.outcome_end_time;
  });
  return older_count < kMinGroupSampleCount && !select_packets(traffic.normal, signature).empty();
}

// True if `normal` has too few matches of `signature` for chance to explain `matched`.
bool is_absent_from(const VectorTraffic& traffic, const PacketPointers& normal,
                    const TrafficFilter& signature, const PacketPointers& matched) {
  const double matched_pps = sum_weights(matched);
  const double normal_count = count_normal_matches(normal, signature);
  const bool is_above_ceiling = traffic.exceeds_ceiling(matched_pps + traffic.dropped_pps);
  // New flows within the ceiling bring new values by chance, however many packets each has.
  const bool has_independent_samples = is_above_ceiling || consists_of_copies(matched);
  const auto count_samples = [&](const PacketPointers& packets) {
    return static_cast<double>(has_independent_samples ? packets.size()
                                                       : count_independent_samples(packets));
  };
  const double log_odds = count_samples(matched) * std::log1p(static_cast<double>(normal.size()) /
                                                              count_samples(traffic.rest));
  if (log_odds >= kMinSignatureLogOdds + kNormalCountFactor * normal_count) return true;
  // A rare vector has too few packets in the profile for that test, but also a low ceiling.
  return normal_count == 0 && 2 * matched_pps >= sum_weights(traffic.rest) &&
         traffic.can_lack_vector() && traffic.exceeds_ceiling(matched_pps);
}

// New clients come from new prefixes, so the profile's lack of a source proves nothing. A flood
// from the clients' prefixes has a minority of sources that no client has used yet.
bool is_flood_by_sources(const VectorTraffic& traffic, const PacketPointers& matched) {
  const double pps = sum_weights(matched);
  const bool exceeds_crowd =
      !traffic.plain.uses_handshakes && traffic.exceeds_ceiling(pps, kCrowdCeilingFactor);
  const bool is_repeated_flood =
      consists_of_copies(matched) && (!may_be_polls(matched) || traffic.exceeds_ceiling(pps));
  return (exceeds_crowd || has_failing_handshakes(matched) || is_repeated_flood) &&
         2 * pps >= sum_weights(traffic.rest);
}

bool is_flood_by_values(const VectorTraffic& traffic, const TrafficFilter& signature,
                        const PacketPointers& matched) {
  const double pps = sum_weights(matched);
  const bool is_forged = has_failing_handshakes(matched);
  const double fraction = pps / sum_weights(traffic.rest);
  // A plain limit keeps a flood below the ceiling. Most of what it drops is like what it passes.
  const double dropped_pps = fraction >= 0.5 ? fraction * traffic.dropped_pps : 0;
  if (!is_forged && resembles_transfer(matched) && !traffic.exceeds_ceiling(pps + dropped_pps))
    return false;
  if (is_forged && !signature.pattern.sources.empty()) return true;
  // A crowd of the clients that the profile may have missed.
  if (!is_forged && traffic.input.has_rates &&
      pps + dropped_pps < 2 * kCrowdCeilingFactor * traffic.get_unseen_pps()) {
    return false;
  }
  if ((traffic.normal.empty() && traffic.is_named()) || is_new_vector(traffic, matched))
    return true;
  if (traffic.is_new_protocol() && pps > kCeilingMarginPps) return true;
  // A profile that was learned during a flood or a transfer lacks the clients that remain after
  // it, but only those with less than the rate of a few of its samples.
  const double profile_pps = sum_weights(traffic.profile);
  if (!is_forged && traffic.input.has_rates &&
      traffic.offered_pps < kMinProfileRateFraction * profile_pps &&
      pps * static_cast<double>(traffic.profile.size()) <
          2 * kCrowdCeilingFactor * kUnseenCountMargin * profile_pps) {
    return false;
  }
  return is_absent_from(traffic, traffic.normal, signature, matched) ||
         is_absent_from(traffic, traffic.select_reference(signature), signature, matched);
}

// Such a signature says nothing about the unproven packets, unless they exceed a crowd.
bool excludes_only_proven_traffic(const VectorTraffic& traffic, const TrafficFilter& signature) {
  PacketPointers unproven = traffic.profile;
  std::erase_if(unproven, std::mem_fn(&ObservedPacket::is_proven));
  const double normal_pps = sum_weights(select_packets(unproven, signature));
  return !traffic.proven.empty() && normal_pps > sum_weights(unproven) / 2 &&
         traffic.get_rest_pps() <= 2 * kCrowdCeilingFactor * normal_pps;
}

// Keeps the accepted candidate that covers most.
struct BestSignature {
  void consider(const std::optional<TrafficFilter>& candidate, bool may_be_new_clients = false) {
    if (!candidate) return;
    const PacketPointers matched = select_packets(traffic.rest, *candidate);
    if (sum_weights(matched) <= pps || matched.size() < kMinGroupSampleCount ||
        awaits_handshakes(traffic, *candidate, matched) ||
        !(may_be_new_clients ? is_flood_by_sources(traffic, matched)
                             : is_flood_by_values(traffic, *candidate, matched)) ||
        splits_repeated_packets(*candidate, traffic.rest)) {
      return;
    }
    filter = candidate;
    pps = sum_weights(matched);
  }
  bool covers_half() const { return 2 * pps >= sum_weights(traffic.rest); }

  const VectorTraffic& traffic;
  std::optional<TrafficFilter> filter;
  double pps = 0;
};

}  // namespace

std::optional<SelectedSignature> select_signature(const VectorTraffic& traffic,
                                                  bool is_alert_explained) {
  if (traffic.rest.size() < kMinGroupSampleCount ||
      (traffic.normal.empty() && !traffic.can_lack_vector())) {
    return std::nullopt;
  }
  const TrafficFilter& base = traffic.plain.filter;
  const PacketPointers searched = thin_packets(traffic.rest);
  const PacketPointers normal = thin_packets(traffic.normal);
  BestSignature best{traffic};
  if (normal.empty()) best.consider(find_shared_source_port(traffic));
  if (normal.empty() && !best.filter) {
    // The whole vector would cover more, but also the clients that the profile has missed.
    best.consider(
        find_internal_signature(base, searched, {}, traffic.input.normal.internal_prefixes));
  }
  if (best.filter) return SelectedSignature{*best.filter};
  best.consider(find_header_signature(base, searched, normal, kMaxNormalFraction));
  best.consider(find_internal_signature(base, searched, traffic.normal,
                                        traffic.input.normal.internal_prefixes));
  best.consider(find_flood_sources(traffic, searched), true);
  if (!best.covers_half()) {
    for (const TrafficFilter& candidate : find_learned_floods(traffic, searched))
      best.consider(candidate);
  }
  bool may_be_crowd = false;
  if (!traffic.plain.uses_handshakes && !best.covers_half()) {
    best.pps *= 2;
    auto loose = find_header_signature(base, searched, normal, kMaxLooseNormalFraction);
    if (loose && excludes_only_proven_traffic(traffic, *loose)) loose.reset();
    may_be_crowd = loose && traffic.input.has_rates && traffic.baseline.ceiling_pps &&
                   !traffic.exceeds_ceiling(traffic.get_rest_pps(), kCrowdCeilingFactor) &&
                   traffic.matches_known_service(*loose) &&
                   !has_new_header_value(traffic, select_packets(searched, *loose));
    // A crowd of clients that send no fragments does not explain fragments.
    best.consider(may_be_crowd && is_alert_explained ? find_fragment_signature(traffic, *loose)
                                                     : loose);
    may_be_crowd &= best.filter == loose;
  }
  if (!best.filter && traffic.has_rare_ports && traffic.signatures.empty() &&
      !resembles_transfer(traffic.rest)) {
    best.filter = base;
  }
  if (!best.filter) return std::nullopt;
  const TrafficFilter filter =
      find_fragment_signature(traffic, *best.filter).value_or(*best.filter);
  // The victim's ceiling is exceeded only with what a plain limit drops, perhaps on another link.
  const PacketPointers matched = select_packets(traffic.rest, filter);
  return SelectedSignature{
      filter, resembles_transfer(matched) && !traffic.exceeds_ceiling(sum_weights(matched)),
      may_be_crowd};
}

}  // namespace bifrost
