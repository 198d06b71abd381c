// The first of the three functions that decide on a limit: the victim sorts its samples into
// groups, each of which one rule can match. A sample is suspect if its handshake is incomplete or
// its group is a flood signature, normal if its handshake is complete, and otherwise unknown.
// docs/evidence.md gives the rules.
#pragma once

#include <array>
#include <map>
#include <optional>
#include <set>
#include <span>
#include <vector>

#include "common/clock.h"
#include "profile/observed_packet.h"
#include "profile/solicited_replies.h"

namespace bifrost {

// Fewer samples say nothing about a group or a signature. P2 needs as many matches.
inline constexpr size_t kMinGroupSampleCount = 16;
inline constexpr size_t kMaxGroupCount = 24;

// A packet's source address, source port and destination port.
using ConnectionKey = std::tuple<IpAddress, std::optional<uint16_t>, std::optional<uint16_t>>;

// The destination's connections of a high rate.
struct Connections {
  std::vector<Prefix> hosts;
  std::set<ConnectionKey> answered_keys;  // Those with replies in their host's latest check.
};
using ConnectedHosts = std::map<Vector, Connections>;

// What the destination's probes know about its traffic without a flood.
struct NormalTraffic {
  std::vector<ObservedPacket> packets;  // Of all vectors.
  bool is_silent =
      false;  // There are none although the probes have learned. Else none label nothing.
  std::optional<std::array<double, wire::Vector_ARRAYSIZE>> ceilings_pps;
  bool is_partial = false;  // A probe did not answer, so the ceilings do not bound every link.
  // Every probe has answered, so the profile covers the links of the probes' own samples.
  bool has_all_probes = false;
  bool is_recent = false;  // A probe started so recently that its ceilings may include the flood.
  bool are_answers_visible = false;
  std::vector<Prefix> verified_sources;  // Networks with completed handshakes, most frequent first.
  std::vector<Prefix> internal_prefixes;  // Of the destination's member.
  ConnectedHosts connected_hosts;
  // For samples from another source than the destination's probes, which come without requests.
  std::vector<SolicitedReplies> solicited_replies;
};

// A filter that the incident limits now, and therefore hides from the victim.
struct LimitedTraffic {
  TrafficFilter filter;
  double dropped_pps = 0;                    // Without the packets of narrower filters.
  double current_dropped_pps = dropped_pps;  // `dropped_pps` is the peak of the retention window.
};

struct TrafficGroup {
  TrafficFilter filter;
  TrafficFilter plain_filter;  // The whole vector. `filter` may be narrower.
  bool is_signature = false;
  // For a signature: its rate in normal traffic, and an upper bound on the ratio of the normal
  // packets that it matches to the vector's other ones.
  double normal_pps = 0;
  double normal_ratio = 0;
  // The rest applies to `plain_filter`.
  std::optional<double> ceiling_pps;  // The destination's.
  bool has_normal_packets = true;     // Some are known, and a signature excludes most.
  bool uses_handshakes = false;
  bool is_outside_flood = false;         // The flood is another group, so the rate test is off.
  bool may_hide_clients = false;         // Too few handshakes completed to show the clients' links.
  bool forges_verified_sources = false;  // Most incomplete handshakes come from them.
  bool is_overlapped = false;            // `filter` also matches packets of an earlier group.
  // A signature that legitimate traffic may match too. It condemns a link only with a failed
  // handshake there, or above the link's ceiling.
  bool needs_link_evidence = false;
  // Only a partial profile makes it doubtful, so any rise above the link's earlier peak suffices.
  bool accepts_rise = false;
  bool is_solicited = false;  // The packets answer the destination's own, so they are no flood.
  double requested_pps = 0;   // For solicited replies: SolicitedReplies::max_pps.
  std::set<ConnectionKey> answered_keys;  // For connected hosts: Connections::answered_keys.
  // With `is_outside_flood`: the part of the destination's rate that rerouting cannot explain, if
  // no signature shows the flood.
  double surplus_pps = 0;
  double usual_client_pps = 0;  // The profile's rate of completed handshakes.

  bool operator==(const TrafficGroup&) const = default;
};

// A flood that the samples lack, and that may explain the alert.
enum class EarlierFlood : uint8_t {
  kNone,
  kEnded,    // The links' peaks still include the retransmissions that it caused.
  kMayLast,  // It may only have paused.
};

struct LabelInput {
  TrafficFilter filter;  // The incident's. With VECTOR_ANY, each vector is judged separately.
  std::span<const ObservedPacket> samples;
  bool has_rates = true;  // Otherwise the weights are only relative.
  const NormalTraffic& normal;
  std::span<const LimitedTraffic> limited;
  EarlierFlood earlier_flood = EarlierFlood::kNone;
  SentRequests request_rates;
  std::span<const TimePoint> sample_times;        // One per sample, or none.
  double duration_s = 0;                          // Over which the samples' weights are means.
  TimePoint outcome_end_time = TimePoint::max();  // Later SYNs may get their outcomes next round.
};

// Returns at most kMaxGroupCount groups. A packet belongs to the first one that it fits, if any.
std::vector<TrafficGroup> label_samples(const LabelInput& input);

std::optional<size_t> find_group(std::span<const TrafficGroup> groups,
                                 const ObservedPacket& packet);

// Returns `filter` without the hosts whose packets `groups` show to be solicited.
TrafficFilter exclude_solicited_hosts(std::span<const TrafficGroup> groups, TrafficFilter filter);

// False if no link of `samples` is likely to get a flood verdict, so that they need not be traced.
bool has_suspect_traffic(std::span<const TrafficGroup> groups,
                         std::span<const ObservedPacket> samples);

// True if `other`, an earlier group's filter, may match packets that `filter` matches.
bool may_overlap(const TrafficFilter& filter, const TrafficFilter& other);

}  // namespace bifrost
