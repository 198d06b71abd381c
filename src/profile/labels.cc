#include "profile/labels.h"

#include <algorithm>
#include <cmath>
#include <map>
#include <set>

#include "common/protocol_limits.h"
#include "profile/flood_signature.h"

namespace bifrost {
namespace {

// A packet's vector is the first of these that it fits.
constexpr std::array kVectorOrder = {wire::VECTOR_FRAGMENT,    wire::VECTOR_TCP_SYN,
                                     wire::VECTOR_TCP_SYN_ACK, wire::VECTOR_TCP_RST,
                                     wire::VECTOR_TCP_ACK,     wire::VECTOR_DNS_RESPONSE,
                                     wire::VECTOR_UDP,         wire::VECTOR_ICMP};
constexpr size_t kMaxOtherProtocolCount = 4;
// They share their groups with the solicited traffic.
constexpr size_t kMaxSignatureCount = kMaxGroupCount - kVectorOrder.size() - kMaxOtherProtocolCount;
constexpr size_t kMaxSearchedSampleCount = 1024;
// A ceiling is twice the peak, so traffic below this many ceilings can be a crowd of 8 times it.
constexpr double kCrowdCeilingFactor = 4;
// Rerouting moves traffic between links, but does not take the destination above its earlier peak.
constexpr double kMinRiseCeilingFactor = 0.6;
// The parts of the normal packets that a signature may match. The second is for a profile that has
// learned the start of a flood, where the alternative is a limit on all normal packets.
constexpr double kMaxNormalFraction = 0.005;
constexpr double kMaxLooseNormalFraction = 0.15;
// Packets with a normal value fall into the samples and the profile alike. The chance that the
// profile gets none of a signature's must be below e to the minus this.
constexpr double kMinSignatureLogOdds = 18;
constexpr double kNormalCountFactor = 4;
// Traffic below this part of the profile's rate has no surplus that a signature could cover.
constexpr double kMinProfileRateFraction = 0.1;
// With this many completed handshakes, a link that has none carries under 5% of the clients.
constexpr size_t kMinLocatedClientCount = 64;
// A count of n is at most n plus this, at 95% confidence for n = 0.
constexpr double kCountMargin = 3;
// A packet with this many samples is one that a flood repeats.
constexpr size_t kMinRepeatCount = 4;
// Duplicate ACKs are a smaller part of a transfer.
constexpr double kMinCopiedFraction = 0.75;
// An entry is due from 100 packets in 10 s, which is within the margin of a silent ceiling.
constexpr double kMinNewVectorPps = 8;
// A forged request causes at most one error, but the two rates are estimates.
constexpr double kMaxErrorsPerRequest = 1.5;

// No filter has an ICMP type, so other packets share the group of errors that are this part of it.
constexpr double kMinPortErrorFraction = 0.8;
// An error quotes at least an IPv4 and a UDP header.
constexpr uint16_t kMinPortErrorLength = 36;

bool is_port_unreachable(const DigestInput& icmp) {
  const uint16_t type_and_code = load_big_u16(&icmp.bytes[DigestInput::kUpperLayerOffset]);
  return type_and_code == (icmp.is_ipv6() ? 0x0104 : 0x0303);
}

bool is_destination_unreachable(const DigestInput& icmp) {
  return icmp.bytes[DigestInput::kUpperLayerOffset] == (icmp.is_ipv6() ? 1 : 3);
}

size_t count_handshakes(const PacketPointers& packets, Handshake handshake) {
  return std::ranges::count(packets, handshake, &ObservedPacket::handshake);
}

// Of the known handshakes, erring low.
double estimate_failed_fraction(const PacketPointers& packets) {
  const auto failed_count = static_cast<double>(count_handshakes(packets, Handshake::kIncomplete));
  const auto complete_count = static_cast<double>(count_handshakes(packets, Handshake::kComplete));
  return failed_count / (complete_count + failed_count + 1);
}

// One host's transfer has constant ports and lengths too, but it is not a spoofed flood.
bool has_many_sources(const PacketPointers& packets) {
  std::set<IpAddress> sources;
  return std::ranges::any_of(packets, [&](const ObservedPacket* packet) {
    sources.insert(packet->input.get_source());
    return sources.size() >= kMinGroupSampleCount / 2;
  });
}

std::map<DigestInput, PacketPointers> group_copies(const PacketPointers& packets) {
  std::map<DigestInput, PacketPointers> copies;
  for (const ObservedPacket* packet : packets) copies[packet->input].push_back(packet);
  return copies;
}

bool consists_of_copies(const PacketPointers& packets) {
  double repeat_weight = 0;
  for (const auto& [input, equal_packets] : group_copies(packets)) {
    if (equal_packets.size() >= kMinGroupSampleCount) repeat_weight += sum_weights(equal_packets);
  }
  return repeat_weight > kMinCopiedFraction * sum_weights(packets);
}

// A UDP client's constant polls are copies if they have no IP identification: in IPv6, or with
// the value 0 that some stacks give unfragmentable packets. Any other value changes between polls.
bool may_be_polls(const PacketPointers& packets) {
  return std::ranges::all_of(packets, [](const ObservedPacket* packet) {
    return packet->input.get_protocol() == kProtocolUdp &&
           packet->input.get_ipv4_identification() == 0 &&
           packet->input.get_source_port() >= kMinEphemeralPort;
  });
}

// A transfer has few sources, and its packets differ unless they are polls.
bool resembles_transfer(const PacketPointers& packets) {
  return !has_many_sources(packets) && (may_be_polls(packets) || !consists_of_copies(packets));
}

// A flood that repeats a set of packets would otherwise get one signature for each.
bool splits_repeated_packets(const TrafficFilter& signature, const PacketPointers& packets) {
  double matched_weight = 0;
  double matched_repeat_weight = 0;
  double repeat_weight = 0;
  for (const auto& [input, equal_packets] : group_copies(packets)) {
    const double weight = sum_weights(equal_packets);
    const double repeated = equal_packets.size() >= kMinRepeatCount ? weight : 0;
    repeat_weight += repeated;
    if (!equal_packets.front()->fits(signature)) continue;
    matched_weight += weight;
    matched_repeat_weight += repeated;
  }
  return matched_repeat_weight > matched_weight / 2 && matched_repeat_weight < 0.4 * repeat_weight;
}

PacketPointers thin_packets(const PacketPointers& packets) {
  PacketPointers thinned;
  const size_t count = std::min(packets.size(), kMaxSearchedSampleCount);
  thinned.reserve(count);
  for (size_t index = 0; index < count; ++index) {
    thinned.push_back(packets[index * packets.size() / count]);
  }
  return thinned;
}

PacketPointers select_established_packets(PacketPointers packets) {
  std::erase_if(packets, [](const ObservedPacket* packet) { return packet->is_provisional; });
  return packets;
}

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

// `counts` has each sample's time and packet count. Returns the most packets in 1 s, erring low.
double bound_peak_count(std::vector<std::pair<TimePoint, double>> counts) {
  constexpr double kDeviations = 3;
  std::ranges::sort(counts);
  double peak_count = 0;
  double count = 0;
  double variance = 0;
  auto oldest = counts.begin();
  for (const auto& [time, weight] : counts) {
    count += weight;
    variance += weight * weight;
    for (; oldest->first <= time - 1s; ++oldest) {
      count -= oldest->second;
      variance -= oldest->second * oldest->second;
    }
    peak_count = std::max(peak_count, count - kDeviations * std::sqrt(std::max(0.0, variance)));
  }
  return peak_count;
}

bool is_catch_all(const TrafficFilter& filter) {
  return filter.vector == wire::VECTOR_ANY && !filter.pattern.protocol;
}

// Groups the samples of one vector.
class VectorLabeller {
 public:
  VectorLabeller(const LabelInput& input, const TrafficFilter& filter, PacketPointers samples)
      : input_(input),
        plain_{.filter = filter, .plain_filter = filter},
        samples_(std::move(samples)),
        rest_(samples_),
        delivered_pps_(sum_weights(rest_)),
        vector_pps_(delivered_pps_) {
    const NormalTraffic& normal = input.normal;
    if (normal.ceilings_pps) plain_.ceiling_pps = (*normal.ceilings_pps)[filter.vector];
    plain_.uses_handshakes = filter.vector == wire::VECTOR_TCP_SYN && normal.are_answers_visible;
    for (const ObservedPacket& packet : normal.packets) {
      if (packet.fits(filter)) profile_.push_back(&packet);
    }
    normal_ = profile_;
    for (const ObservedPacket* packet : rest_) {
      if (packet->handshake == Handshake::kComplete) normal_.push_back(packet);
    }
    // An alert's ports are a signature if the vector's normal packets have other ones.
    const TrafficFilter vector{filter.destination, filter.vector};
    double vector_profile_pps = 0;
    for (const ObservedPacket& packet : normal.packets) {
      if (packet.fits(vector)) vector_profile_pps += packet.weight_pps;
    }
    // Ephemeral ports make a few normal packets fit any port.
    has_rare_ports_ = (filter.source_port || filter.destination_port) && !plain_.uses_handshakes &&
                      sum_weights(profile_) < kMaxNormalFraction * vector_profile_pps;
    plain_.has_normal_packets =
        !normal_.empty() || is_new_protocol() ||
        ((filter.source_port || filter.destination_port) &&
         std::ranges::any_of(normal.packets, [&](const auto& each) { return each.fits(vector); }));
    plain_.may_hide_clients =
        !normal_.empty() && normal_.size() - profile_.size() < kMinLocatedClientCount;
    plain_.forges_verified_sources = has_forged_verified_sources();
    if (plain_.uses_handshakes) plain_.usual_client_pps = sum_weights(profile_);
    // On a busy link, a vector without packets has the ceiling of the sampling error.
    if (normal.ceilings_pps && normal_.empty() && can_lack_vector() &&
        plain_.ceiling_pps <= std::ranges::min(*normal.ceilings_pps)) {
      plain_.ceiling_pps = kCeilingMarginPps;
    }
    if (const auto hosts = normal.connected_hosts.find(filter.vector);
        hosts != normal.connected_hosts.end()) {
      TrafficFilter connections = filter;
      connections.pattern.sources = hosts->second.hosts;
      add_solicited_traffic(connections);
      solicited_.back().answered_keys = hosts->second.answered_keys;
    }
  }

  // Call after add_limited_traffic().
  void allow_for_own_requests() {
    for (const SolicitedReplies& replies : input_.normal.solicited_replies) {
      if (may_overlap(plain_.filter, replies.filter))
        add_solicited_traffic(replies.filter, replies.max_pps);
    }
    TrafficFilter filter = plain_.filter;
    if (filter.vector == wire::VECTOR_UDP) filter.vector = wire::VECTOR_DNS_RESPONSE;
    const auto& ceilings_pps = input_.normal.ceilings_pps;
    const double ceiling_pps = ceilings_pps ? (*ceilings_pps)[filter.vector] : 0;
    const auto replies =
        find_solicited_replies({filter, select_packets(samples_, filter), current_dropped_pps_,
                                std::max(0.0, ceiling_pps - kCeilingMarginPps) / 2},
                               input_.request_rates);
    if (replies) add_solicited_traffic(replies->filter, replies->max_pps);
  }

  // A live host whose address a SYN forged answers the SYN-ACK with a bare reset without a window.
  void allow_for_forged_syns(const VectorLabeller& syn_labeller) {
    if (plain_.filter.vector != wire::VECTOR_TCP_RST ||
        syn_labeller.plain_.filter.vector != wire::VECTOR_TCP_SYN) {
      return;
    }
    TrafficFilter resets = plain_.filter;
    resets.pattern.tcp_flags = kTcpFlagRst;
    resets.pattern.tcp_window = 0;
    const double reset_pps = sum_weights(select_packets(rest_, resets));
    if (reset_pps > 0 && reset_pps <= kMaxErrorsPerRequest * syn_labeller.bound_forged_pps()) {
      add_solicited_traffic(resets);
    }
  }

  // Such a host answers a reply to a forged UDP request with "port unreachable". Its firewall or
  // router may answer a SYN-ACK with any "destination unreachable".
  void allow_for_forged_requests(const VectorLabeller& requests) {
    if (plain_.filter.vector != wire::VECTOR_ICMP || plain_.filter.upper_layer_length) return;
    TrafficFilter errors = plain_.filter;
    errors.pattern.upper_layer_lengths = {kMinPortErrorLength, UINT16_MAX};
    const auto add_errors = [&](const auto& is_error, double forged_pps) {
      PacketPointers packets = select_packets(rest_, errors);
      const double matched_pps = sum_weights(packets);
      std::erase_if(packets, [&](const auto* packet) { return !is_error(packet->input); });
      if (sum_weights(packets) > kMinPortErrorFraction * matched_pps &&
          matched_pps + vector_pps_ - delivered_pps_ <= kMaxErrorsPerRequest * forged_pps) {
        add_solicited_traffic(errors);
      }
    };
    if (requests.plain_.filter.vector == wire::VECTOR_UDP) {
      add_errors(is_port_unreachable, requests.bound_forged_pps());
    } else if (requests.plain_.filter.vector == wire::VECTOR_TCP_SYN) {
      add_errors(is_destination_unreachable,
                 requests.delivered_pps_ * estimate_failed_fraction(requests.samples_));
    }
  }

  // A limited signature stays a group, because the victim receives too little of it to find it
  // again.
  void add_limited_traffic(const LimitedTraffic& limited) {
    vector_pps_ += limited.dropped_pps;
    current_dropped_pps_ += limited.current_dropped_pps;
    // A filter that matches most normal packets is an earlier, narrower alert's.
    const bool is_plain =
        (lacks_profile() && !limited.filter.pattern.sources.empty()) ||
        (limited.filter != plain_.filter && limited.filter.pattern.sources.empty() &&
         2 * select_packets(profile_, limited.filter).size() > profile_.size());
    if (is_plain && !source_filter_) {
      source_filter_ = limited.filter;
      dropped_pps_ += limited.dropped_pps;
    } else if (limited.filter != plain_.filter || has_rare_ports_ ||
               (select_established_packets(normal_).empty() && can_lack_vector())) {
      add_signature(limited.filter);
    } else {
      dropped_pps_ += limited.dropped_pps;
      paused_pps_ += limited.dropped_pps - limited.current_dropped_pps;
    }
  }

  // With `is_alert_explained`, a service that the profile has must exceed a crowd to be a
  // signature.
  bool find_signature(bool is_alert_explained) {
    if (rest_.size() < kMinGroupSampleCount || (normal_.empty() && !can_lack_vector()))
      return false;
    const PacketPointers traffic = thin_packets(rest_);
    const PacketPointers normal = thin_packets(normal_);
    std::optional<TrafficFilter> best;
    double best_weight = 0;
    const auto consider = [&](const std::optional<TrafficFilter>& candidate,
                              bool may_be_new_clients) {
      if (!candidate) return;
      const PacketPointers matched = select_packets(rest_, *candidate);
      if (sum_weights(matched) > best_weight &&
          is_flood_signature(*candidate, matched, may_be_new_clients) &&
          !splits_repeated_packets(*candidate, rest_)) {
        best = candidate;
        best_weight = sum_weights(matched);
      }
    };
    consider(find_header_signature(plain_.filter, traffic, normal, kMaxNormalFraction), false);
    consider(
        find_internal_signature(plain_.filter, traffic, normal_, input_.normal.internal_prefixes),
        false);
    consider(find_flood_sources(traffic), true);
    if (best_weight < sum_weights(rest_) / 2) {
      for (const TrafficFilter& candidate : find_learned_floods(traffic))
        consider(candidate, false);
    }
    const bool may_be_crowd = input_.has_rates && plain_.ceiling_pps &&
                              !exceeds_ceiling(rest_, kCrowdCeilingFactor, dropped_pps_);
    if (!plain_.uses_handshakes && best_weight < sum_weights(rest_) / 2) {
      best_weight *= 2;
      const auto loose =
          find_header_signature(plain_.filter, traffic, normal, kMaxLooseNormalFraction);
      const bool is_possible_crowd = may_be_crowd && loose && matches_known_service(*loose) &&
                                     !has_new_header_value(select_packets(traffic, *loose));
      // A crowd of clients that send no fragments does not explain fragments.
      consider(is_possible_crowd && is_alert_explained ? find_fragment_signature(*loose) : loose,
               false);
      has_possible_crowd_ |= is_possible_crowd && best == loose;
    }
    if (!best && has_rare_ports_ && signatures_.empty() && !resembles_transfer(rest_))
      best = plain_.filter;
    if (!best) return false;
    if (const auto fragments = find_fragment_signature(*best)) best = *fragments;
    // The victim's ceiling is exceeded only with what a plain limit drops, perhaps on another link.
    const PacketPointers matched = select_packets(rest_, *best);
    const bool may_be_transfer = resembles_transfer(matched) && !exceeds_ceiling(matched, 1);
    add_signature(*best);
    signatures_.back().needs_link_evidence |= may_be_transfer;
    return true;
  }

  // The SYNs that are not shown to be forged, as a multiple of the usual ones.
  double estimate_client_growth() const {
    if (plain_.filter.vector != wire::VECTOR_TCP_SYN || !input_.has_rates) return 0;
    const double client_fraction = 1 - estimate_failed_fraction(rest_);
    return client_fraction * sum_weights(rest_) / std::max(1.0, sum_weights(profile_));
  }

  // A crowd's connections bring their ACKs and resets.
  void allow_for_clients(double growth) {
    if (plain_.filter.vector == wire::VECTOR_TCP_ACK ||
        plain_.filter.vector == wire::VECTOR_TCP_RST) {
      client_growth_ = std::max(client_growth_, growth);
      follows_clients_ |= growth > 0;
    }
  }

  const std::vector<TrafficGroup>& get_signatures() const { return signatures_; }
  const std::vector<TrafficGroup>& get_solicited_groups() const { return solicited_; }
  double get_rest_pps() const { return sum_weights(rest_) + dropped_pps_; }

  // Without normal SYNs, no signature is searched. But every client's SYN has TCP options.
  bool has_header_value() const {
    constexpr size_t kMinTcpHeaderLength = 20;
    const size_t optionless_count = std::ranges::count_if(rest_, [](const ObservedPacket* packet) {
      return packet->input.get_upper_layer_length() == kMinTcpHeaderLength;
    });
    return !signatures_.empty() ||
           (normal_.empty() && has_handshake_flood() && 2 * optionless_count > rest_.size());
  }

  // A limited signature remains a group without samples after its flood has ended.
  bool has_sampled_signature() const {
    return std::ranges::any_of(signatures_, [&](const TrafficGroup& signature) {
      return select_packets(samples_, signature.filter).size() >= kMinGroupSampleCount;
    });
  }

  // True if handshakes or a signature show a flood, so that rates need not.
  bool has_labelled_flood() const { return !signatures_.empty() || has_handshake_flood(); }

  // The same without the signatures that may be a service's.
  bool has_distinct_flood() const {
    return has_handshake_flood() ||
           std::ranges::any_of(signatures_, [&](const TrafficGroup& group) {
             return !matches_known_service(group.filter);
           });
  }

  bool has_possible_crowd() const { return has_possible_crowd_; }

  // Returns the group of the remaining packets, unless a signature is the whole vector.
  std::optional<TrafficGroup> build_plain_group(bool has_labelled_flood, bool has_signature) const {
    if (std::ranges::count(signatures_, plain_.filter, &TrafficGroup::filter) > 0) {
      return std::nullopt;
    }
    TrafficGroup group = plain_;
    const double ceiling_factor = has_labelled_flood ? kCrowdCeilingFactor
                                  : follows_clients_ ? 1
                                                     : kMinRiseCeilingFactor;
    const bool shows_rise = !input_.normal.is_recent || follows_clients_;
    if (input_.has_rates && plain_.ceiling_pps) {
      // The earlier peak at a plain rule may be the signature's, which then had no count.
      group.is_outside_flood =
          (has_labelled_flood || (!is_named() && shows_rise)) &&
          get_rest_pps() - (has_signature ? paused_pps_ : 0) <= scale_ceiling(ceiling_factor);
      if (group.is_outside_flood && !has_signature && !input_.normal.is_partial) {
        // A pulse may be a burst of clients: `client_growth_` is a mean over the window, and beside
        // a labelled flood the alert is no evidence against this group.
        const double pulse_pps = follows_clients_ || has_labelled_flood ? 0 : estimate_pulse_pps();
        group.surplus_pps = std::max({0.0, get_rest_pps() - estimate_normal_peak_pps(), pulse_pps});
      }
    } else {
      group.is_outside_flood = has_labelled_flood;
    }
    return group;
  }

  // Without a profile, the member's own sources prove no flood. But if they are most of the
  // traffic, a limit that rests on rates can be confined to them.
  std::optional<TrafficFilter> find_source_filter() const {
    if (source_filter_ || plain_.uses_handshakes || !(lacks_profile() || input_.normal.is_partial))
      return source_filter_;
    auto filter =
        find_internal_signature(plain_.filter, rest_, normal_, input_.normal.internal_prefixes);
    if (filter && sum_weights(select_packets(rest_, *filter)) < sum_weights(rest_) / 2)
      filter.reset();
    return filter;
  }

 private:
  bool has_handshake_flood() const {
    return (plain_.uses_handshakes && dropped_pps_ > sum_weights(rest_)) ||
           count_handshakes(rest_, Handshake::kIncomplete) >
               count_handshakes(rest_, Handshake::kComplete) + kMinGroupSampleCount;
  }

  // Requests from the profile's networks, up to the profile's rate, are those of the usual clients,
  // unless their handshakes fail.
  double bound_forged_pps() const {
    constexpr double kMaxClientErrorFraction = 0.1;  // Clients abandon some requests.
    const auto get_network = [](const ObservedPacket* packet) {
      const IpAddress source = packet->input.get_source();
      return make_prefix(source, source.is_ipv6 ? 32 : 16);
    };
    const PacketPointers established = select_established_packets(profile_);
    std::set<Prefix> networks;
    for (const ObservedPacket* packet : established) networks.insert(get_network(packet));
    PacketPointers known = samples_;
    std::erase_if(known,
                  [&](const auto* packet) { return !networks.contains(get_network(packet)); });
    const double known_pps = sum_weights(known) * (1 - estimate_failed_fraction(known));
    return delivered_pps_ -
           (1 - kMaxClientErrorFraction) * std::min(known_pps, sum_weights(established));
  }

  bool matches_known_service(const TrafficFilter& signature) const {
    const PacketPointers established = select_established_packets(profile_);
    return sum_weights(select_packets(established, signature)) >
           kMaxNormalFraction * sum_weights(established);
  }

  // True if most of `packets` have a header value that the profile has at most provisionally.
  bool has_new_header_value(const PacketPointers& packets) const {
    const auto signature = find_header_signature(
        plain_.filter, packets, thin_packets(select_established_packets(profile_)), 0);
    return signature && 2 * sum_weights(select_packets(packets, *signature)) > sum_weights(packets);
  }

  bool lacks_profile() const {
    return normal_.empty() && !can_lack_vector() && !plain_.uses_handshakes;
  }

  // The ceiling of such traffic is that of all vectors, so only the profile shows that it is new.
  bool is_new_protocol() const {
    return plain_.filter.vector == wire::VECTOR_ANY && plain_.filter.pattern.protocol &&
           normal_.empty() && !input_.normal.packets.empty();
  }

  // True if the profile has the vector at most provisionally, and `packets` exceed its earlier
  // peak.
  bool is_new_vector(const PacketPointers& packets) const {
    return input_.has_rates && plain_.ceiling_pps && can_lack_vector() &&
           select_established_packets(normal_).empty() &&
           sum_weights(packets) >
               kMinRiseCeilingFactor * (*plain_.ceiling_pps - kCeilingMarginPps) + kMinNewVectorPps;
  }

  // The highest second, less the part that chance adds to a steady rate and what `rest_` lacks.
  double estimate_normal_peak_pps() const {
    const double peak_pps = std::max(0.0, plain_.ceiling_pps.value_or(0) - kCeilingMarginPps) / 2;
    return client_growth_ * (std::max(sum_weights(profile_), peak_pps - 2 * std::sqrt(peak_pps)) -
                             usual_solicited_pps_);
  }

  // A link's rate is that of its highest second, so this returns the surplus of the destination's.
  // A mirror's backlog has a high second too, but adds no packets to the total.
  double estimate_pulse_pps() const {
    if (input_.sample_times.empty()) return 0;
    std::vector<std::pair<TimePoint, double>> counts;
    for (const ObservedPacket* packet : rest_) {
      counts.emplace_back(input_.sample_times[packet - input_.samples.data()],
                          packet->weight_pps * input_.duration_s);
    }
    const double normal_peak_pps = estimate_normal_peak_pps();
    const double normal_mean_pps =
        profile_.empty() ? normal_peak_pps
                         : client_growth_ * (sum_weights(profile_) - usual_solicited_pps_);
    const double peak_pps = bound_peak_count(std::move(counts));
    if (peak_pps + usual_solicited_pps_ <= scale_ceiling(kMinRiseCeilingFactor)) return 0;
    return std::min(peak_pps - normal_peak_pps,
                    (sum_weights(rest_) - normal_mean_pps) * input_.duration_s);
  }

  // Signatures must spare these packets like normal ones.
  void add_solicited_traffic(const TrafficFilter& filter, double requested_pps = 0) {
    TrafficGroup& group = solicited_.emplace_back(plain_);
    group.filter = filter;
    group.is_solicited = group.is_outside_flood = true;
    group.requested_pps = requested_pps;
    TrafficFilter networks = filter;  // The profile has only the sources' networks.
    for (Prefix& source : networks.pattern.sources) source = get_source_network(source.address);
    usual_solicited_pps_ += std::min(sum_weights(select_packets(rest_, filter)),
                                     sum_weights(select_packets(profile_, networks)));
    std::ranges::copy(select_packets(rest_, filter), std::back_inserter(normal_));
    std::erase_if(rest_, [&](const ObservedPacket* packet) { return packet->fits(filter); });
  }

  bool has_forged_verified_sources() const {
    const size_t incomplete_count = count_handshakes(rest_, Handshake::kIncomplete);
    if (incomplete_count < kMinGroupSampleCount) return false;
    const std::vector<Prefix> verified = normalize_prefixes(input_.normal.verified_sources);
    const size_t forged_count = std::ranges::count_if(rest_, [&](const ObservedPacket* packet) {
      return packet->handshake == Handshake::kIncomplete &&
             std::ranges::binary_search(verified, get_source_network(packet->input.get_source()));
    });
    return forged_count > incomplete_count / 2;
  }

  // True if the profile's lack of this vector means that the vector is not normal.
  bool can_lack_vector() const {
    return (!input_.normal.packets.empty() || input_.normal.is_silent) && !plain_.uses_handshakes;
  }

  // A crowd multiplies the peak behind the ceiling, but not its counting margin.
  double scale_ceiling(double factor) const {
    return client_growth_ * factor * (plain_.ceiling_pps.value_or(0) - kCeilingMarginPps) +
           std::min(1.0, factor) * kCeilingMarginPps;
  }

  // An alert that names the vector is itself the sign that the vector floods.
  bool is_named() const { return input_.filter.vector != wire::VECTOR_ANY; }

  bool exceeds_ceiling(const PacketPointers& packets, double factor, double dropped_pps = 0) const {
    return input_.has_rates && plain_.ceiling_pps &&
           sum_weights(packets) + dropped_pps > scale_ceiling(factor);
  }

  static bool fails_handshakes(const PacketPointers& packets) {
    return count_handshakes(packets, Handshake::kIncomplete) >=
           kMinGroupSampleCount +
               kNormalCountFactor * count_handshakes(packets, Handshake::kComplete);
  }

  // Later fragments have no port, so a length covers more of a fragmented flood than its port does.
  // Returns the UDP fragments if they are most of what `signature` matches and, unlike it, match no
  // normal packet.
  std::optional<TrafficFilter> find_fragment_signature(const TrafficFilter& signature) const {
    if (plain_.filter.vector != wire::VECTOR_UDP || signature.source_port ||
        signature.destination_port ||
        (!signature.upper_layer_length && !signature.pattern.upper_layer_lengths) ||
        select_packets(normal_, signature).empty()) {
      return std::nullopt;
    }
    TrafficFilter fragments = plain_.filter;
    fragments.vector = wire::VECTOR_FRAGMENT;
    fragments.pattern.protocol = kProtocolUdp;
    const PacketPointers matched = select_packets(rest_, signature);
    if (!select_packets(normal_, fragments).empty() ||
        2 * sum_weights(select_packets(matched, fragments)) <= sum_weights(matched)) {
      return std::nullopt;
    }
    return fragments;
  }

  // A new client's prefix is as dense and as unknown as a flood's, so each must prove to be one.
  std::optional<TrafficFilter> find_flood_sources(const PacketPointers& traffic) const {
    std::optional<TrafficFilter> signature =
        find_source_signature(plain_.filter, traffic, normal_, input_.normal.verified_sources);
    if (!signature) return std::nullopt;
    const double mean_weight = sum_weights(select_packets(rest_, *signature)) /
                               static_cast<double>(signature->pattern.sources.size());
    std::erase_if(signature->pattern.sources, [&](const Prefix& source) {
      TrafficFilter part = plain_.filter;
      part.pattern.sources = {source};
      const PacketPointers matched = select_packets(rest_, part);
      const size_t incomplete_count = count_handshakes(matched, Handshake::kIncomplete);
      if (count_handshakes(matched, Handshake::kComplete) > incomplete_count) return true;
      return incomplete_count == 0 && sum_weights(matched) < mean_weight / 2 &&
             !exceeds_ceiling(matched, 1);
    });
    return signature->pattern.sources.empty() ? std::nullopt : signature;
  }

  // Returns signatures of traffic that the profile has learned only recently, and that has since
  // risen above the destination's earlier peak.
  std::vector<TrafficFilter> find_learned_floods(const PacketPointers& traffic) const {
    const PacketPointers established = select_established_packets(normal_);
    if (established.size() == normal_.size() || (established.empty() && !can_lack_vector())) {
      return {};
    }
    std::vector<TrafficFilter> signatures;
    for (const auto& signature :
         {find_header_signature(plain_.filter, traffic, thin_packets(established),
                                kMaxNormalFraction),
          find_internal_signature(plain_.filter, traffic, established,
                                  input_.normal.internal_prefixes)}) {
      if (signature &&
          (exceeds_ceiling(rest_, kMinRiseCeilingFactor, dropped_pps_) || is_new_vector(rest_)) &&
          sum_weights(select_packets(rest_, *signature)) + dropped_pps_ >
              (get_rest_pps() - estimate_normal_peak_pps()) / 2) {
        signatures.push_back(*signature);
      }
    }
    return signatures;
  }

  // Returns the normal packets with which to compare `signature`. If only provisional ones match
  // it, they may be the start of its flood.
  PacketPointers select_baseline(const TrafficFilter& signature) const {
    PacketPointers established = select_established_packets(normal_);
    const bool is_new = select_packets(established, signature).empty() &&
                        !select_packets(normal_, signature).empty();
    return is_new ? established : normal_;
  }

  static double count_matches(const PacketPointers& normal, const TrafficFilter& signature) {
    return NormalScale(normal).count_packets(select_packets(normal, signature));
  }

  // True if only their port tells the SYNs of `signature` from the clients', and they began too
  // recently for their handshakes to show that they are clients too.
  bool awaits_handshakes(TrafficFilter signature, const PacketPointers& matched) const {
    if (!plain_.uses_handshakes || input_.sample_times.empty() ||
        signature.destination_port == plain_.filter.destination_port ||
        count_handshakes(matched, Handshake::kIncomplete) > 0) {
      return false;
    }
    signature.destination_port.reset();
    const size_t older_count = std::ranges::count_if(matched, [&](const ObservedPacket* packet) {
      return packet->handshake == Handshake::kUnknown &&
             input_.sample_times[packet - input_.samples.data()] < input_.outcome_end_time;
    });
    return older_count < kMinGroupSampleCount && !select_packets(normal_, signature).empty();
  }

  bool is_flood_signature(const TrafficFilter& signature, const PacketPointers& matched,
                          bool may_be_new_clients) const {
    if (matched.size() < kMinGroupSampleCount || awaits_handshakes(signature, matched))
      return false;
    const bool exceeds_crowd =
        !plain_.uses_handshakes && exceeds_ceiling(matched, kCrowdCeilingFactor);
    const bool is_forged = fails_handshakes(matched);
    const double fraction = sum_weights(matched) / sum_weights(rest_);
    // New clients come from new prefixes, so the profile's lack of a source proves nothing. A flood
    // from the clients' prefixes has a minority of sources that no client has used yet.
    if (may_be_new_clients) {
      const bool is_repeated_flood =
          consists_of_copies(matched) && (!may_be_polls(matched) || exceeds_ceiling(matched, 1));
      return (exceeds_crowd || is_forged || is_repeated_flood) && fraction >= 0.5;
    }
    // A plain limit keeps a flood below the ceiling. Most of what it drops is like what it passes.
    const double dropped_pps = fraction >= 0.5 ? fraction * dropped_pps_ : 0;
    if (!is_forged && resembles_transfer(matched) && !exceeds_ceiling(matched, 1, dropped_pps))
      return false;
    if (is_forged && !signature.pattern.sources.empty()) return true;
    if ((normal_.empty() && is_named()) || is_new_vector(matched)) return true;
    if (is_new_protocol() && sum_weights(matched) > kCeilingMarginPps) return true;
    // A profile that was learned during a flood or a transfer lacks the clients that remain after
    // it, but only those with less than the rate of a few of its samples.
    const double profile_pps = sum_weights(profile_);
    if (!is_forged && input_.has_rates && vector_pps_ < kMinProfileRateFraction * profile_pps &&
        sum_weights(matched) * static_cast<double>(profile_.size()) <
            2 * kCrowdCeilingFactor * kCountMargin * profile_pps) {
      return false;
    }
    return is_absent_from(normal_, signature, matched) ||
           is_absent_from(select_baseline(signature), signature, matched);
  }

  // True if `normal` has too few matches of `signature` for chance to explain `matched`.
  bool is_absent_from(const PacketPointers& normal, const TrafficFilter& signature,
                      const PacketPointers& matched) const {
    const double fraction = sum_weights(matched) / sum_weights(rest_);
    const double normal_count = count_matches(normal, signature);
    const double log_odds =
        static_cast<double>(matched.size()) *
        std::log1p(static_cast<double>(normal.size()) / static_cast<double>(rest_.size()));
    if (log_odds >= kMinSignatureLogOdds + kNormalCountFactor * normal_count) return true;
    // A rare vector has too few packets in the profile for that test, but also a low ceiling.
    return normal_count == 0 && fraction >= 0.5 && can_lack_vector() && exceeds_ceiling(matched, 1);
  }

  void add_signature(const TrafficFilter& signature) {
    TrafficGroup& group = signatures_.emplace_back(plain_);
    group.filter = signature;
    group.is_signature = true;
    // The profile has only completed handshakes, so it lacks the clients of a link whose answers
    // take another route.
    const bool may_match_hidden_clients =
        plain_.uses_handshakes &&
        !std::ranges::all_of(signature.pattern.sources, [&](const Prefix& source) {
          return std::ranges::any_of(input_.normal.internal_prefixes,
                                     [&](const Prefix& own) { return own.overlaps(source); });
        });
    const PacketPointers baseline = select_baseline(signature);
    const double matched_count = count_matches(baseline, signature);
    const double learned_pps = sum_weights(select_packets(profile_, signature));
    group.normal_pps = matched_count > 0 ? learned_pps : 0;
    // The profile gives a mean, which periodic traffic exceeds. A partial one lacks some services.
    const bool covers_samples = input_.normal.has_all_probes && input_.has_rates;
    group.needs_link_evidence = may_match_hidden_clients || learned_pps > 0 ||
                                (input_.normal.is_partial && !covers_samples);
    group.accepts_rise = !may_match_hidden_clients;
    group.normal_ratio = (matched_count + kCountMargin) /
                         (static_cast<double>(baseline.size()) - matched_count + kCountMargin);
    // A leased filter may match the clients, whose normal rate only a profile would give.
    if (profile_.empty() && group.normal_ratio > 1) group.has_normal_packets = false;
    std::erase_if(rest_, [&](const ObservedPacket* packet) { return packet->fits(signature); });
  }

  const LabelInput& input_;
  TrafficGroup plain_;
  PacketPointers samples_;
  PacketPointers rest_;  // The samples that no signature matches.
  double delivered_pps_;
  double vector_pps_;  // Before the limits.
  PacketPointers profile_;
  PacketPointers normal_;  // The profile and the completed handshakes.
  std::vector<TrafficGroup> signatures_;
  std::optional<TrafficFilter> source_filter_;  // Of a lease that is no signature.
  std::vector<TrafficGroup> solicited_;
  double usual_solicited_pps_ = 0;  // In both the samples and the profile.
  double dropped_pps_ = 0;
  double paused_pps_ = 0;  // The part of `dropped_pps_` that a plain rule no longer receives.
  double current_dropped_pps_ = 0;  // By all of the vector's rules.
  double client_growth_ = 1;
  bool follows_clients_ = false;
  bool has_possible_crowd_ =
      false;                     // A new signature matches a known service within a crowd's rate.
  bool has_rare_ports_ = false;  // The alert's ports match almost none of the vector's profile.
};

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

// Returns a labeller for each vector that has samples or a limit, in the order of kVectorOrder.
std::vector<VectorLabeller> create_labellers(const LabelInput& input) {
  std::map<TrafficFilter, PacketPointers> samples;
  std::map<TrafficFilter, std::vector<const LimitedTraffic*>> limits;
  for (const ObservedPacket& packet : input.samples) {
    if (packet.fits(input.filter)) {
      samples[get_plain_filter(input.filter, packet.input)].push_back(&packet);
    }
  }
  merge_rare_protocols(input.filter, samples);
  for (const LimitedTraffic& limited : input.limited) {
    const TrafficFilter filter = get_plain_filter(input.filter, limited.filter);
    // A limit on all vectors, or for a part of the destination, is not one of this incident's
    // groups. One on the DNS responses or fragments among its UDP packets is.
    if (limited.filter.destination != filter.destination ||
        (limited.filter.vector != filter.vector && !may_overlap(filter, limited.filter)) ||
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
  std::vector<VectorLabeller> labellers;
  size_t other_protocol_count = 0;
  for (auto& [filter, packets] : vectors) {
    if (filter.vector == wire::VECTOR_ANY && !is_catch_all(filter) &&
        ++other_protocol_count >= kMaxOtherProtocolCount) {
      continue;
    }
    VectorLabeller& labeller = labellers.emplace_back(input, filter, std::move(packets));
    // The whole vector comes last, so that it does not take the packets of narrower filters.
    std::ranges::stable_partition(limits[filter], [&plain = filter](const LimitedTraffic* limited) {
      return limited->filter != plain;
    });
    for (const LimitedTraffic* limited : limits[filter]) labeller.add_limited_traffic(*limited);
    labeller.allow_for_own_requests();
  }
  return labellers;
}

size_t count_free_signatures(std::span<const VectorLabeller> labellers) {
  size_t count = kMaxSignatureCount;
  for (const VectorLabeller& labeller : labellers) count -= labeller.get_solicited_groups().size();
  return count;
}

std::vector<VectorLabeller> find_signatures(const LabelInput& input, bool is_alert_explained) {
  std::vector<VectorLabeller> labellers = create_labellers(input);
  std::vector<VectorLabeller*> searched;
  size_t signature_count = 0;
  for (const VectorLabeller& request_labeller : labellers) {
    const double growth = request_labeller.estimate_client_growth();
    for (VectorLabeller& labeller : labellers) {
      labeller.allow_for_clients(growth);
      labeller.allow_for_forged_syns(request_labeller);
      labeller.allow_for_forged_requests(request_labeller);
    }
  }
  const size_t free_signature_count = count_free_signatures(labellers);
  for (VectorLabeller& labeller : labellers) {
    searched.push_back(&labeller);
    signature_count += labeller.get_signatures().size();
  }
  // The largest remaining traffic gets the next signature.
  while (!searched.empty() && signature_count < free_signature_count) {
    const auto largest = std::ranges::max_element(searched, {}, &VectorLabeller::get_rest_pps);
    if ((*largest)->find_signature(is_alert_explained)) {
      ++signature_count;
    } else {
      searched.erase(largest);
    }
  }
  return labellers;
}

}  // namespace

std::vector<TrafficGroup> label_samples(const LabelInput& input) {
  std::vector<VectorLabeller> labellers = find_signatures(input, false);
  if (std::ranges::any_of(labellers, &VectorLabeller::has_possible_crowd) &&
      std::ranges::any_of(labellers, &VectorLabeller::has_distinct_flood)) {
    labellers = find_signatures(input, true);
  }
  size_t free_signature_count = count_free_signatures(labellers);
  const bool has_labelled_flood =
      input.earlier_flood != EarlierFlood::kNone ||
      std::ranges::any_of(labellers, &VectorLabeller::has_labelled_flood);
  const bool has_signature =
      input.earlier_flood == EarlierFlood::kEnded
          ? std::ranges::any_of(labellers, &VectorLabeller::has_sampled_signature)
          : input.earlier_flood == EarlierFlood::kMayLast ||
                std::ranges::any_of(labellers, &VectorLabeller::has_header_value);
  std::vector<TrafficGroup> groups;
  for (const VectorLabeller& labeller : labellers) {
    std::ranges::copy(labeller.get_solicited_groups(), std::back_inserter(groups));
    for (const TrafficGroup& signature : labeller.get_signatures()) {
      if (free_signature_count == 0) break;
      --free_signature_count;
      groups.push_back(signature);
    }
    std::optional<TrafficGroup> plain =
        labeller.build_plain_group(has_labelled_flood, has_signature);
    if (!plain) continue;
    const auto add_plain_group = [&](const TrafficFilter& filter) {
      plain->filter = filter;
      plain->is_overlapped = std::ranges::any_of(
          groups, [&](const TrafficGroup& earlier) { return may_overlap(filter, earlier.filter); });
      groups.push_back(*plain);
    };
    if (const auto filter = labeller.find_source_filter(); filter && free_signature_count > 0) {
      --free_signature_count;
      add_plain_group(*filter);
    }
    add_plain_group(plain->plain_filter);
  }
  if (input.normal.is_partial) {
    for (TrafficGroup& group : groups) group.ceiling_pps.reset();
  }
  return groups;
}

std::optional<size_t> find_group(std::span<const TrafficGroup> groups,
                                 const ObservedPacket& packet) {
  const auto group = std::ranges::find_if(
      groups, [&](const TrafficGroup& each) { return packet.fits(each.filter); });
  return group == groups.end() ? std::nullopt : std::optional<size_t>(group - groups.begin());
}

TrafficFilter exclude_solicited_hosts(std::span<const TrafficGroup> groups, TrafficFilter filter) {
  std::vector<Prefix>& excluded = filter.pattern.excluded_sources;
  for (const TrafficGroup& group : groups) {
    if (!group.is_solicited || !may_overlap(filter, group.filter)) continue;
    for (const Prefix& host : group.filter.pattern.sources) {
      if (excluded.size() < HeaderPattern::kMaxSourceCount) excluded.push_back(host);
    }
  }
  excluded = normalize_prefixes(std::move(excluded));
  return filter;
}

bool has_suspect_traffic(std::span<const TrafficGroup> groups,
                         std::span<const ObservedPacket> samples) {
  std::vector<PacketPointers> group_samples(groups.size());
  for (const ObservedPacket& packet : samples) {
    if (const auto index = find_group(groups, packet)) group_samples[*index].push_back(&packet);
  }
  for (size_t index = 0; index < groups.size(); ++index) {
    const TrafficGroup& group = groups[index];
    const PacketPointers& packets = group_samples[index];
    if (packets.size() < kMinGroupSampleCount) continue;
    if (group.is_signature ||
        count_handshakes(packets, Handshake::kIncomplete) >= kMinGroupSampleCount ||
        (!group.is_outside_flood && sum_weights(packets) > group.ceiling_pps.value_or(0))) {
      return true;
    }
  }
  return false;
}

bool may_overlap(const TrafficFilter& filter, const TrafficFilter& other) {
  if (is_catch_all(filter)) return true;
  if (filter.vector == other.vector) {
    return filter.vector != wire::VECTOR_ANY || filter.pattern.protocol == other.pattern.protocol;
  }
  return filter.vector == wire::VECTOR_UDP &&
         (other.vector == wire::VECTOR_DNS_RESPONSE || other.vector == wire::VECTOR_FRAGMENT);
}

}  // namespace bifrost
