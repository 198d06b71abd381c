#include "profile/labels.h"

#include <algorithm>

#include "packet/filter_algebra.h"
#include "profile/plain_group.h"
#include "profile/signature_selection.h"

namespace bifrost {
namespace {

bool has_proven_group(const VectorTraffic& traffic) {
  return !traffic.proven.empty();
}

// Signatures share their groups with the proven traffic.
size_t count_free_signatures(std::span<const VectorTraffic> vectors) {
  return kMaxGroupCount - kMaxPlainGroupCount - std::ranges::count_if(vectors, has_proven_group);
}

// Returns true if a new signature may be a crowd.
bool add_signatures(std::span<VectorTraffic> vectors, bool is_alert_explained) {
  std::vector<VectorTraffic*> searched;
  size_t signature_count = 0;
  for (VectorTraffic& traffic : vectors) {
    searched.push_back(&traffic);
    signature_count += traffic.signatures.size();
  }
  bool has_possible_crowd = false;
  // The largest remaining traffic gets the next signature.
  while (!searched.empty() && signature_count < count_free_signatures(vectors)) {
    const auto largest = std::ranges::max_element(searched, {}, &VectorTraffic::get_rest_pps);
    VectorTraffic& traffic = **largest;
    const std::optional<SelectedSignature> signature =
        select_signature(traffic, is_alert_explained);
    if (!signature) {
      searched.erase(largest);
      continue;
    }
    traffic.add_signature(signature->filter);
    traffic.signatures.back().needs_link_evidence |= signature->may_be_transfer;
    has_possible_crowd |= signature->may_be_crowd;
    ++signature_count;
  }
  return has_possible_crowd;
}

// True if handshakes show a flood, or a signature that is no service's.
bool has_distinct_flood(const VectorTraffic& traffic) {
  return has_handshake_flood(traffic) ||
         std::ranges::any_of(traffic.signatures, [&](const TrafficGroup& group) {
           return !traffic.matches_known_service(group.filter);
         });
}

std::vector<VectorTraffic> find_signatures(const LabelInput& input) {
  std::vector<VectorTraffic> vectors = split_by_vector(input);
  if (add_signatures(vectors, false) && std::ranges::any_of(vectors, has_distinct_flood)) {
    vectors = split_by_vector(input);
    add_signatures(vectors, true);
  }
  return vectors;
}

// True if `signature` is the whole vector, whose count includes the vector's other signatures.
bool is_rest_of_vector(const VectorTraffic& traffic, const TrafficGroup& signature) {
  return signature.filter == signature.plain_filter &&
         std::ranges::any_of(traffic.signatures, [&](const TrafficGroup& other) {
           return &other < &signature && other.filter.vector == signature.filter.vector;
         });
}

}  // namespace

std::vector<TrafficGroup> label_samples(const LabelInput& input) {
  const std::vector<VectorTraffic> vectors = find_signatures(input);
  const FloodSigns signs = find_flood_signs(vectors, input.earlier_flood);
  size_t free_signature_count = count_free_signatures(vectors);
  std::vector<TrafficGroup> groups;
  for (const VectorTraffic& traffic : vectors) {
    for (const TrafficGroup& signature : traffic.signatures) {
      if (free_signature_count == 0) break;
      --free_signature_count;
      groups.emplace_back(signature).is_overlapped = is_rest_of_vector(traffic, signature);
    }
    std::optional<TrafficGroup> plain = build_plain_group(traffic, signs);
    if (!plain) continue;
    const auto add_plain_group = [&](const TrafficFilter& filter) {
      plain->filter = filter;
      plain->is_overlapped = std::ranges::any_of(groups, [&](const TrafficGroup& earlier) {
        return intersects_as_wider(filter, earlier.filter);
      });
      groups.push_back(*plain);
    };
    if (const auto filter = find_source_filter(traffic); filter && free_signature_count > 0) {
      --free_signature_count;
      add_plain_group(*filter);
    }
    add_plain_group(plain->plain_filter);
  }
  for (const VectorTraffic& traffic : vectors) {
    if (!has_proven_group(traffic)) continue;
    TrafficGroup& group = groups.emplace_back(traffic.plain);
    group.is_proven = group.is_outside_flood = true;
  }
  if (input.normal.is_partial) {
    for (TrafficGroup& group : groups) group.ceiling_pps.reset();
  }
  return groups;
}

std::optional<size_t> find_group(std::span<const TrafficGroup> groups,
                                 const ObservedPacket& packet) {
  const auto group = std::ranges::find_if(groups, [&](const TrafficGroup& each) {
    return each.is_proven == packet.is_proven() && packet.fits(each.filter);
  });
  return group == groups.end() ? std::nullopt : std::optional<size_t>(group - groups.begin());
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

}  // namespace bifrost
