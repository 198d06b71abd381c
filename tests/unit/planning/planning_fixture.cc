#include "planning_fixture.h"

#include <ranges>

#include "packet/packet_builder.h"

namespace bifrost {

DigestInput UdpPacket::build_input() const {
  return build_digest_input({.source = parse_prefix("192.0.2.1")->address,
                             .destination = parse_prefix("198.18.0.1")->address,
                             .protocol = kProtocolUdp,
                             .source_port = source_port,
                             .destination_port = destination_port,
                             .payload_size = payload_size});
}

PlanningTest::PlanningTest() {
  set_rule_features(~RuleFeatures{0});
}

size_t PlanningTest::add_plain_group(double ceiling_pps) {
  stream_.groups.push_back({.filter = kUdp,
                            .plain_filter = kUdp,
                            .ceiling_pps = ceiling_pps,
                            .is_overlapped = !stream_.groups.empty()});
  return stream_.groups.size() - 1;
}

size_t PlanningTest::add_signature_group(uint16_t source_port, double ceiling_pps) {
  TrafficGroup group{
      .filter = kUdp, .plain_filter = kUdp, .is_signature = true, .ceiling_pps = ceiling_pps};
  group.filter.source_port = source_port;
  stream_.groups.push_back(group);
  return stream_.groups.size() - 1;
}

void PlanningTest::add_traffic(const DirectedLink& link, size_t group_index, double pps,
                               double ceiling_pps, const UdpPacket& packet) {
  constexpr uint32_t kSampleCount = 100;
  const size_t group_count = stream_.groups.size();
  std::vector<ConfirmedEntry>& entries = stream_.found.entries;
  auto entry = std::ranges::lower_bound(entries, EntryKey{link}, {}, &ConfirmedEntry::key);
  if (entry == entries.end() || entry->key.link != link) {
    entry = entries.insert(entry, {.key = {link},
                                   .is_in_latest_round = true,
                                   .oldest_time = now_,
                                   .newest_time = now_,
                                   .traffic = std::vector<LinkTraffic>(group_count),
                                   .own_traffic = std::vector<LinkTraffic>(group_count),
                                   .detour_traffic = std::vector<LinkTraffic>(group_count),
                                   .groups = std::vector<GroupEvidence>(group_count)});
  }
  entry->traffic[group_index] = {
      .sample_count = kSampleCount, .delivered_pps = pps, .vector_sample_count = kSampleCount};
  entry->groups[group_index] = {
      .samples = {std::vector<Sample>(kSampleCount, {.input = packet.build_input(), .time = now_})},
      .is_confirmed = true};
  stream_.found.totals.resize(group_count);
  stream_.found.totals[group_index].delivered_pps += pps;
  figures_.flood_pps = figures_.victim_pps += pps;
  delivered_ += TrafficRate::from_packets(pps, packet.build_input().get_packet_size());
  // The plain filter also counts the packets of its signatures.
  const double plain_pps = reports_[{link, kUdp}].offered_pps() + pps;
  set_count({link, get_filter(group_index)}, pps, ceiling_pps);
  set_count({link, kUdp}, plain_pps, ceiling_pps);
}

wire::RateReport& PlanningTest::set_count(const LimitKey& key, double pps, double ceiling_pps) {
  wire::RateReport& report = reports_[key];
  report.set_offered_pps(pps);
  report.set_peak_pps(pps);
  report.set_ceiling_pps(ceiling_pps);
  report.set_counted_ms(30'000);
  return report;
}

TrackedLease& PlanningTest::add_lease(const LimitKey& key, double rate_pps, Duration flood_age) {
  TrackedLease lease{.state_time = now_ - 30s, .flood_time = now_ - flood_age};
  lease.requested.set_link(key.link.id.value);
  *lease.requested.mutable_filter() = to_wire(key.rule);
  lease.requested.set_rate_pps(rate_pps);
  *lease.status.emplace().mutable_limit() = lease.requested;
  lease.status->set_state(wire::LEASE_STATE_ACTIVE);
  return leases_.get_leases()[{key.link, key.rule}] = lease;
}

LinkOverride& PlanningTest::add_override(const DirectedLink& link, LinkOverride::Mode mode) {
  LinkOverride& choice = settings_.link_overrides.emplace_back();
  choice.set_asn(link.asn.value);
  choice.set_link(link.id.value);
  choice.set_mode(mode);
  return choice;
}

void PlanningTest::set_rule_features(RuleFeatures features) {
  wire::EnforcementReport report;
  report.add_rule_support()->set_features(features);
  leases_.set_report(kMember, report);
}

PlanInput PlanningTest::get_input() {
  std::set<TrafficFilter> filters{kUdp};
  for (const LimitKey& key : reports_ | std::views::keys) filters.insert(key.rule);
  wire::QueryAnswer answer;
  for (const DirectedLink& link : {kEdge, kOtherEdge, kThirdEdge}) {
    wire::LinkResult& link_result = *answer.add_links();
    link_result.set_link(link.id.value);
    wire::DirectionResult& result = *link_result.add_results();
    for (const TrafficFilter& filter : filters) {
      *(result.has_rates() ? result.add_further_rates() : result.mutable_rates()) =
          reports_[{link, filter}];
    }
  }
  const auto result = std::make_shared<RoundResult>(Asn{64512}, WeightedSamples{});
  result->add_answer(kMember, answer);
  counts_.record_outcome(
      {.query_time = now_,
       .filters = std::make_shared<std::vector<TrafficFilter>>(filters.begin(), filters.end()),
       .result = result,
       .reports = {{kMember, report_}}});
  stream_.found_groups = stream_.groups;
  return {settings_, streams_, counts_, leases_, figures_, now_, {}, capacity_, delivered_};
}

}  // namespace bifrost
