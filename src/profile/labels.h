// The first of the three functions that decide on a limit: the victim sorts its samples into
// groups, each of which one rule can match. Proven samples have groups of their own, and
// signatures and rate tests cover the others. docs/evidence.md gives the rules.
#pragma once

#include <array>
#include <optional>
#include <span>
#include <vector>

#include "common/clock.h"
#include "packet/filter_algebra.h"
#include "profile/observed_packet.h"

namespace bifrost {

// Fewer samples say nothing about a group or a signature. P2 needs as many matches.
inline constexpr size_t kMinGroupSampleCount = 16;
inline constexpr size_t kMaxGroupCount = 24;

// What the destination's probes know about its traffic without a flood.
struct NormalTraffic {
  std::vector<ObservedPacket> packets;  // Of all vectors.
  bool is_silent =
      false;  // There are none although the probes have learned. Else none label nothing.
  // Traffic of up to this mean rate may be normal although `packets` lack it. 0 if `is_silent`.
  double unseen_pps = 0;
  std::optional<std::array<double, wire::Vector_ARRAYSIZE>> ceilings_pps;
  bool is_partial = false;  // A probe did not answer, so the ceilings do not bound every link.
  // Every probe has answered, so the profile covers the links of the probes' own samples.
  bool has_all_probes = false;
  bool is_recent = false;  // A probe started so recently that its ceilings may include the flood.
  bool are_answers_visible = false;
  std::vector<Prefix> verified_sources;  // Networks with completed handshakes, most frequent first.
  std::vector<Prefix> internal_prefixes;  // Of the destination's member.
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
  // Another group's signature explains the alert, so this one's rate test only proposes rules.
  bool may_be_crowd = false;
  bool is_proven = false;  // It has the proven samples of `plain_filter`, and is never a flood.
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
  std::span<const TimePoint> sample_times;        // One per sample, or none.
  double duration_s = 0;                          // Over which the samples' weights are means.
  TimePoint outcome_end_time = TimePoint::max();  // Later SYNs may get their outcomes next round.
};

// Returns at most kMaxGroupCount groups. A packet belongs to the first one that it fits and that is
// as proven as it, if any. The proven groups come last.
std::vector<TrafficGroup> label_samples(const LabelInput& input);

std::optional<size_t> find_group(std::span<const TrafficGroup> groups,
                                 const ObservedPacket& packet);

// False if no link of `samples` is likely to get a flood verdict, so that they need not be traced.
bool has_suspect_traffic(std::span<const TrafficGroup> groups,
                         std::span<const ObservedPacket> samples);

}  // namespace bifrost
