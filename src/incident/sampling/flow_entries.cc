#include "incident/sampling/flow_entries.h"

#include "trace/flow_source.h"

namespace bifrost {
namespace {

EvidenceWindow make_window(std::shared_ptr<const RoundResult> result) {
  EvidenceWindow window;
  window.add_round(std::move(result));
  return window;
}

// Each sampled link is tested against both directions of each of the victim's links.
EvidenceTest make_header_test() {
  EvidenceTest test;
  test.directed_link_count *= 2 * kMaxConfirmingLinkCount;
  return test;
}

ConfirmedEntry build_flow_entry(const FlowLinkEvidence& evidence,
                                std::span<const TrafficGroup> groups,
                                std::span<const LinkTraffic> totals,
                                LinkLabelWeights& label_weights) {
  const WeightedSamples& headers = evidence.headers;
  ConfirmedEntry entry{.key = {evidence.link},
                       .confirmation = evidence.confirmation,
                       .is_in_latest_round = true,
                       .oldest_time = headers.get_oldest_time(),
                       .newest_time = headers.get_newest_time()};
  entry.traffic.resize(groups.size());
  entry.detour_traffic.resize(groups.size());
  entry.groups.resize(groups.size());
  std::vector<TrafficGroup> matched_groups(groups.begin(), groups.end());
  for (TrafficGroup& group : matched_groups) {
    if (evidence.is_synthetic) group.filter = reduce_to_flow_fields(group.filter);
  }
  std::vector<std::vector<uint64_t>> group_hashes(groups.size());
  std::vector<LabelWeights> labels(groups.size());
  for (size_t header = 0; header < headers.samples.size(); ++header) {
    ObservedPacket packet = headers.get_packet(header);
    entry.delivered_pps += packet.weight_pps;
    if (const std::optional<size_t> index = find_group(matched_groups, packet)) {
      entry.traffic[*index].add_sample(Handshake::kUnknown, packet.weight_pps, 0);
      entry.groups[*index].samples.samples.push_back(headers.samples[header]);
      if (evidence.lookup) group_hashes[*index].push_back(evidence.input_hashes[header]);
    }
    const bool is_proven = std::exchange(packet.flow, FlowLabel::kUnknown) == FlowLabel::kProven;
    if (const std::optional<size_t> index = find_group(matched_groups, packet))
      ++(is_proven ? labels[*index].proven : labels[*index].unproven);
  }
  for (size_t index = 0; index < groups.size(); ++index) {
    LinkTraffic& traffic = entry.traffic[index];
    entry.groups[index].samples.widen_errors(headers);
    entry.groups[index].is_confirmed =
        evidence.lookup
            ? evidence.lookup->confirmer.confirm_link(evidence.victim_link, group_hashes[index])
                  .has_value()
            : traffic.sample_count >= kMinGroupSampleCount;
    // Sampled headers show neither handshakes nor retransmissions, so a rate alone must exceed
    // what a crowd of clients brings.
    traffic.expected_handshake_count = INFINITY;
    traffic.has_retransmissions = groups[index].filter.vector == wire::VECTOR_TCP_SYN;
    // If the victim's handshakes complete, the link's are taken to do so too.
    if (completes_handshakes(totals[index])) {
      traffic.complete_count = traffic.sample_count;
      traffic.client_pps = traffic.delivered_pps;
    }
    if (labels[index].proven == 0) continue;
    label_weights[{evidence.link, groups[index].filter}] = labels[index];
    traffic.proven_pps = labels[index].proven * headers.details.front().weight;
  }
  sum_vector_traffic(groups, entry.traffic);
  entry.own_traffic = entry.traffic;
  return entry;
}

}  // namespace

HeaderLookup::HeaderLookup(std::shared_ptr<const RoundResult> result)
    : window(make_window(std::move(result))), confirmer(window, make_header_test()) {}

void add_flow_entries(const FlowEvidence& flows, std::span<const TrafficGroup> groups,
                      FoundEntries& found, LinkLabelWeights& label_weights) {
  if (groups.empty()) return;
  for (const FlowLinkEvidence& evidence : flows.links) {
    const EntryKey key{evidence.link};
    const auto position = std::ranges::lower_bound(found.entries, key, {}, &ConfirmedEntry::key);
    if (position != found.entries.end() && position->key == key) continue;
    found.entries.insert(position, build_flow_entry(evidence, groups, found.totals, label_weights));
  }
}

}  // namespace bifrost
