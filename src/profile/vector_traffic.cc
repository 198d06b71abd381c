#include "profile/vector_traffic.h"

#include <algorithm>
#include <cmath>
#include <map>

#include "common/protocol_limits.h"
#include "packet/filter_algebra.h"
#include "profile/flood_signature.h"

namespace bifrost {
namespace {

// A packet's vector is the first of these that it fits.
constexpr std::array kVectorOrder = {wire::VECTOR_FRAGMENT,    wire::VECTOR_TCP_SYN,
                                     wire::VECTOR_TCP_SYN_ACK, wire::VECTOR_TCP_RST,
                                     wire::VECTOR_TCP_ACK,     wire::VECTOR_DNS_RESPONSE,
                                     wire::VECTOR_UDP,         wire::VECTOR_ICMP};
constexpr size_t kMaxOtherProtocolCount = kMaxPlainGroupCount - kVectorOrder.size();
// With this many completed handshakes, a link that has none carries under 5% of the clients.
constexpr size_t kMinLocatedClientCount = 64;

// Returns the filter of the packet's vector, or of its protocol if it has no vector.
TrafficFilter get_plain_filter(TrafficFilter filter, const DigestInput& input) {
  if (filter.vector != wire::VECTOR_ANY) return filter;
  const uint16_t mask = get_vector_mask(input);
  const auto* vector =
      std::ranges::find_if(kVectorOrder, [&](Vector each) { return (mask >> each & 1) != 0; });
  if (vector != kVectorOrder.end()) {
    filter.vector = *vector;
  } else {
    filter.pattern.protocol = input.get_protocol();
    filter.pattern.tcp_flags = input.get_tcp_flags();
  }
  return filter;
}

// The same for a filter that may be narrower.
TrafficFilter get_plain_filter(TrafficFilter filter, const TrafficFilter& narrowed) {
  if (filter.vector != wire::VECTOR_ANY) return filter;
  filter.vector = narrowed.vector;
  if (narrowed.vector == wire::VECTOR_ANY) {
    filter.pattern.protocol = narrowed.pattern.protocol;
    filter.pattern.tcp_flags = narrowed.pattern.tcp_flags;
  }
  return filter;
}

// The packets of all protocols that have no group of their own share that of `filter`.
void merge_rare_protocols(const TrafficFilter& filter,
                          std::map<TrafficFilter, PacketPointers>& samples) {
  std::vector<TrafficFilter> protocols;
  for (const auto& [plain_filter, packets] : samples) {
    if (plain_filter.vector == wire::VECTOR_ANY) protocols.push_back(plain_filter);
  }
  std::ranges::stable_sort(protocols, std::greater{},
                           [&](const TrafficFilter& each) { return samples.at(each).size(); });
  for (size_t index = kMaxOtherProtocolCount - 1; index < protocols.size(); ++index) {
    const PacketPointers packets = std::move(samples.extract(protocols[index]).mapped());
    std::ranges::copy(packets, std::back_inserter(samples[filter]));
  }
}

bool has_forged_verified_sources(const PacketPointers& packets, const NormalTraffic& normal) {
  const size_t incomplete_count = count_handshakes(packets, Handshake::kIncomplete);
  if (incomplete_count < kMinGroupSampleCount) return false;
  const std::vector<Prefix> verified = normalize_prefixes(normal.verified_sources);
  const size_t forged_count = std::ranges::count_if(packets, [&](const ObservedPacket* packet) {
    return packet->handshake == Handshake::kIncomplete &&
           std::ranges::binary_search(verified, get_source_network(packet->input.get_source()));
  });
  return forged_count > incomplete_count / 2;
}

// A busy link leaves a host so few samples that a frequent header value may have none.
bool has_coarse_profile(const VectorTraffic& traffic) {
  constexpr double kMaxUnseenFraction = 0.05;
  constexpr double kMaxNegligibleMatchPps = 2;
  if (traffic.profile.empty()) return traffic.get_unseen_pps() > 0;
  const double unseen_fraction = kUnseenCountMargin / static_cast<double>(traffic.profile.size());
  return unseen_fraction > kMaxUnseenFraction &&
         unseen_fraction * sum_weights(traffic.profile) > kMaxNegligibleMatchPps;
}

// A crowd's connections bring their ACKs and resets.
void allow_for_clients(std::span<VectorTraffic> vectors) {
  const auto syns = std::ranges::find(vectors, wire::VECTOR_TCP_SYN, [](const VectorTraffic& each) {
    return each.plain.filter.vector;
  });
  if (syns == vectors.end() || !syns->input.has_rates) return;
  // The SYNs that are not shown to be forged, as a multiple of the usual ones.
  const double growth = (1 - estimate_failed_fraction(syns->rest)) * sum_weights(syns->rest) /
                        std::max(1.0, sum_weights(syns->profile));
  for (VectorTraffic& traffic : vectors) {
    const Vector vector = traffic.plain.filter.vector;
    if (vector != wire::VECTOR_TCP_ACK && vector != wire::VECTOR_TCP_RST) continue;
    traffic.baseline.client_growth = std::max(1.0, growth);
    traffic.follows_clients = growth > 0;
  }
}

}  // namespace

double Baseline::scale_ceiling(double factor) const {
  return client_growth * factor * (ceiling_pps.value_or(0) - kCeilingMarginPps) +
         std::min(1.0, factor) * kCeilingMarginPps;
}

double Baseline::estimate_peak_pps() const {
  const double peak_pps = std::max(0.0, ceiling_pps.value_or(0) - kCeilingMarginPps) / 2;
  return client_growth * std::max(mean_pps, peak_pps - 2 * std::sqrt(peak_pps));
}

// Traffic whose proof is lost, as with a new route, returns to the load and to the baseline alike.
Baseline compute_baseline(std::optional<double> ceiling_pps, const PacketPointers& profile,
                          double proven_pps) {
  double usual_proven_pps = 0;
  for (const ObservedPacket* packet : profile)
    usual_proven_pps += packet->is_proven() ? packet->weight_pps : 0;
  const double removed_pps = std::min(usual_proven_pps, proven_pps);
  const double mean_pps = std::max(0.0, sum_weights(profile) - removed_pps);
  if (ceiling_pps) {
    const double min_pps = std::min(*ceiling_pps, 2 * mean_pps + kCeilingMarginPps);
    ceiling_pps = std::max(min_pps, *ceiling_pps - 2 * removed_pps);
  }
  return {ceiling_pps, mean_pps};
}

VectorTraffic::VectorTraffic(const LabelInput& label_input, const TrafficFilter& filter,
                             PacketPointers packets)
    : input(label_input),
      plain{.filter = filter, .plain_filter = filter},
      offered_pps(sum_weights(packets)) {
  std::ranges::partition_copy(packets, std::back_inserter(proven), std::back_inserter(unproven),
                              &ObservedPacket::is_proven);
  rest = unproven;
  const NormalTraffic& known = input.normal;
  if (known.ceilings_pps) plain.ceiling_pps = (*known.ceilings_pps)[filter.vector];
  plain.uses_handshakes = filter.vector == wire::VECTOR_TCP_SYN && known.are_answers_visible;
  PacketPointers vector_profile;  // Without the alert's ports.
  const TrafficFilter vector{filter.destination, filter.vector};
  const bool is_whole_vector = filter == vector;
  for (const ObservedPacket& packet : known.packets) {
    if (!packet.fits(vector)) continue;
    vector_profile.push_back(&packet);
    if (is_whole_vector || packet.fits(filter)) profile.push_back(&packet);
  }
  normal = profile;
  for (const ObservedPacket* packet : rest) {
    if (packet->handshake == Handshake::kComplete) normal.push_back(packet);
  }
  const bool has_ports = filter.source_port || filter.destination_port;
  // Ephemeral ports make a few normal packets fit any port.
  has_rare_ports = has_ports && !plain.uses_handshakes &&
                   sum_weights(profile) < kMaxNormalFraction * sum_weights(vector_profile);
  plain.has_normal_packets =
      !normal.empty() || is_new_protocol() || (has_ports && !vector_profile.empty());
  plain.may_hide_clients =
      !normal.empty() && normal.size() - profile.size() < kMinLocatedClientCount;
  plain.forges_verified_sources = has_forged_verified_sources(rest, known);
  if (plain.uses_handshakes) plain.usual_client_pps = sum_weights(profile) + get_unseen_pps();
  // On a busy link, a vector without packets has the ceiling of the sampling error.
  if (known.ceilings_pps && normal.empty() && can_lack_vector() &&
      plain.ceiling_pps <= std::ranges::min(*known.ceilings_pps)) {
    plain.ceiling_pps = std::min(*plain.ceiling_pps, kCeilingMarginPps + 2 * known.unseen_pps);
  }
  baseline =
      compute_baseline(plain.ceiling_pps, profile, input.has_rates ? sum_weights(proven) : 0);
  std::ranges::copy(proven, std::back_inserter(normal));
}

void VectorTraffic::add_signature(const TrafficFilter& signature) {
  TrafficGroup& group = signatures.emplace_back(plain);
  group.filter = signature;
  group.is_signature = true;
  // The profile has only completed handshakes, so it lacks the clients of a link whose answers
  // take another route.
  const bool may_match_hidden_clients =
      plain.uses_handshakes &&
      !std::ranges::all_of(signature.pattern.sources, [&](const Prefix& source) {
        return std::ranges::any_of(input.normal.internal_prefixes,
                                   [&](const Prefix& own) { return own.overlaps(source); });
      });
  const PacketPointers reference = select_reference(signature);
  const double matched_count = count_normal_matches(reference, signature);
  const double learned_pps = sum_weights(select_packets(profile, signature));
  group.normal_pps = std::max(matched_count > 0 ? learned_pps : 0, get_unseen_pps());
  // The profile gives a mean, which periodic traffic exceeds. A partial one lacks some services.
  const bool covers_samples = input.normal.has_all_probes && input.has_rates;
  group.needs_link_evidence = may_match_hidden_clients || learned_pps > 0 ||
                              has_coarse_profile(*this) ||
                              (input.normal.is_partial && !covers_samples);
  group.accepts_rise = !may_match_hidden_clients;
  group.normal_ratio = (matched_count + kUnseenCountMargin) /
                       (static_cast<double>(reference.size()) - matched_count + kUnseenCountMargin);
  // Without a profile the ratio is near 1, which takes the flood's other signatures for clients.
  // `normal_pps` bounds the clients instead.
  if (matched_count == 0 && (get_unseen_pps() > 0 || reference.empty()) && can_lack_vector())
    group.normal_ratio = 0;
  // The vector may be normal although the profile lacks it, and a narrower filter spares it.
  group.has_normal_packets |= get_unseen_pps() > 0 && signature != plain.filter;
  // A leased filter may match the clients, whose normal rate only a profile would give.
  if (profile.empty() && group.normal_ratio > 1) group.has_normal_packets = false;
  // The whole vector excludes no normal packet, so only a link's ceiling tells whether it is new.
  // A protocol has no ceiling of its own.
  if (signature == plain.filter && !has_rare_ports && signature.vector != wire::VECTOR_ANY)
    group.has_normal_packets = false;
  std::erase_if(rest, [&](const ObservedPacket* packet) { return packet->fits(signature); });
}

void VectorTraffic::add_limited_traffic(const LimitedTraffic& limited) {
  offered_pps += limited.dropped_pps;
  // A filter that matches most normal packets is an earlier, narrower alert's.
  const bool is_plain = (lacks_profile() && !limited.filter.pattern.sources.empty()) ||
                        (limited.filter != plain.filter && limited.filter.pattern.sources.empty() &&
                         2 * select_packets(profile, limited.filter).size() > profile.size());
  if (is_plain && !source_filter) {
    source_filter = limited.filter;
    dropped_pps += limited.dropped_pps;
  } else if (limited.filter != plain.filter || has_rare_ports ||
             (select_established_packets(normal).empty() && can_lack_vector())) {
    add_signature(limited.filter);
  } else {
    dropped_pps += limited.dropped_pps;
    paused_pps += limited.dropped_pps - limited.current_dropped_pps;
  }
}

bool VectorTraffic::can_lack_vector() const {
  const NormalTraffic& known = input.normal;
  const bool is_bounded = known.unseen_pps > 0 && known.ceilings_pps && input.has_rates;
  return (!known.packets.empty() || known.is_silent || is_bounded) && !plain.uses_handshakes;
}

double VectorTraffic::get_unseen_pps() const {
  return profile.empty() ? input.normal.unseen_pps : 0;
}

bool VectorTraffic::lacks_profile() const {
  return normal.empty() && !can_lack_vector() && !plain.uses_handshakes;
}

bool VectorTraffic::is_new_protocol() const {
  return plain.filter.vector == wire::VECTOR_ANY && plain.filter.pattern.protocol &&
         normal.empty() && !input.normal.packets.empty();
}

bool VectorTraffic::exceeds_ceiling(double pps, double factor) const {
  return input.has_rates && baseline.ceiling_pps && pps > baseline.scale_ceiling(factor);
}

bool VectorTraffic::matches_known_service(const TrafficFilter& signature) const {
  // Such a signature consists of the ports that no service has.
  if (!signature.pattern.source_ports.empty() || !signature.pattern.destination_ports.empty())
    return false;
  const PacketPointers established = select_established_packets(profile);
  return sum_weights(select_packets(established, signature)) >
         kMaxNormalFraction * sum_weights(established);
}

PacketPointers VectorTraffic::select_reference(const TrafficFilter& signature) const {
  PacketPointers established = select_established_packets(normal);
  const bool is_new =
      select_packets(established, signature).empty() && !select_packets(normal, signature).empty();
  return is_new ? established : normal;
}

std::vector<VectorTraffic> split_by_vector(const LabelInput& input) {
  std::map<TrafficFilter, PacketPointers> samples;
  std::map<TrafficFilter, std::vector<const LimitedTraffic*>> limits;
  // These three determine the plain filter, and are cheaper to compare.
  std::map<std::tuple<uint16_t, uint8_t, std::optional<uint8_t>>, PacketPointers*> lists;
  for (const ObservedPacket& packet : input.samples) {
    if (!packet.fits(input.filter)) continue;
    PacketPointers*& list = lists[{get_vector_mask(packet.input), packet.input.get_protocol(),
                                   packet.input.get_tcp_flags()}];
    if (list == nullptr) list = &samples[get_plain_filter(input.filter, packet.input)];
    list->push_back(&packet);
  }
  merge_rare_protocols(input.filter, samples);
  for (const LimitedTraffic& limited : input.limited) {
    const TrafficFilter filter = get_plain_filter(input.filter, limited.filter);
    // A limit on all vectors, or for a part of the destination, is not one of this incident's
    // groups. One on the DNS responses or fragments among its UDP packets is.
    if (limited.filter.destination != filter.destination ||
        (limited.filter.vector != filter.vector && !intersects_as_wider(filter, limited.filter)) ||
        (limited.filter == filter && is_catch_all(filter) && !samples.contains(filter))) {
      continue;
    }
    limits[filter].push_back(&limited);
    samples.try_emplace(filter);
  }
  std::vector<std::pair<TrafficFilter, PacketPointers>> vectors(samples.begin(), samples.end());
  std::ranges::stable_sort(vectors, {}, [](const auto& element) {
    return std::tuple(std::ranges::find(kVectorOrder, element.first.vector) - kVectorOrder.begin(),
                      is_catch_all(element.first), -std::ssize(element.second));
  });
  std::vector<VectorTraffic> result;
  size_t other_protocol_count = 0;
  for (auto& [filter, packets] : vectors) {
    if (filter.vector == wire::VECTOR_ANY && !is_catch_all(filter) &&
        ++other_protocol_count >= kMaxOtherProtocolCount) {
      continue;
    }
    VectorTraffic& traffic = result.emplace_back(input, filter, std::move(packets));
    // The whole vector comes last, so that it does not take the packets of narrower filters.
    std::ranges::stable_partition(limits[filter], [&plain = filter](const LimitedTraffic* limited) {
      return limited->filter != plain;
    });
    for (const LimitedTraffic* limited : limits[filter]) traffic.add_limited_traffic(*limited);
  }
  allow_for_clients(result);
  return result;
}

bool is_catch_all(const TrafficFilter& filter) {
  return filter.vector == wire::VECTOR_ANY && !filter.pattern.protocol;
}

}  // namespace bifrost
