#include "incident/findings/flow_link_record.h"

#include <ranges>

#include "evidence/link_map.h"

namespace bifrost {

namespace {

auto list_entry_lists(wire::IncidentFindings& findings) {
  return std::array{findings.mutable_ingress(), findings.mutable_undecided_entries(),
                    findings.mutable_minor_entries()};
}

}  // namespace

void FlowLinkRecord::inherit_findings(const wire::IncidentFindings& findings) {
  for (const auto* entries : {&findings.ingress(), &findings.undecided_entries()}) {
    for (const wire::IncidentFindings::Entry& entry : *entries) {
      if (entry.evidence_grade() != wire::EVIDENCE_GRADE_DIGEST)
        links_[get_directed_link(entry)] = {entry.unlimited_pps(), entry.share()};
    }
  }
}

void FlowLinkRecord::record_outcome(const RoundOutcome& outcome, const CountFinder& find_count,
                                    double victim_pps) {
  const auto get_pps = [&](const DirectedLink& link) {
    return find_count(link).value_or(LinkCount{}).offered_pps;
  };
  double ixp_received_pps = 0;
  for (const auto& [asn, results] : outcome.flow_links) {
    for (const wire::FlowLinkResult& result : results) {
      const DirectedLink link{asn, LinkId{result.link()}};
      if (has_capacity_for(links_, link)) links_.try_emplace(link);
      if (result.kind() == wire::LINK_KIND_IXP) ixp_received_pps += get_pps(link);
    }
  }
  // Only a round of the whole alliance has the counts of all entries.
  if (links_.empty() || !outcome.has_headers) return;
  double entering_pps = 0;
  double ixp_sent_pps = 0;
  for (const DirectedLink& link : links_ | std::views::keys) entering_pps += get_pps(link);
  for (const MemberObservation& member : outcome.result->get_members() | std::views::values) {
    for (const LinkObservation& link : member.links) {
      if (!link.has_transit() && link.kind != wire::LINK_KIND_SCRUBBER)
        entering_pps += get_pps(link.link);
      if (link.kind == wire::LINK_KIND_IXP && !link.is_inbound())
        ixp_sent_pps += get_pps(link.link);
    }
  }
  entering_pps -= std::min(ixp_sent_pps, ixp_received_pps);  // It has entered elsewhere.
  for (auto& [link, rate] : links_) {
    const double pps = get_pps(link);
    if (pps == 0 || pps < rate.peak_pps / 2) continue;
    rate = {std::max(rate.peak_pps, pps), pps / std::max({entering_pps, victim_pps, pps}), pps};
  }
}

// Each share is of the total at its own time, which lacks a link whose exporter is dead or whose
// flood has ended. The entries' own rates are then the common total.
void FlowLinkRecord::bound_shares(wire::IncidentFindings& findings) const {
  std::vector<std::pair<wire::IncidentFindings::Entry*, double>> rates;
  std::map<Asn, double> sampled_pps;
  double share_sum = 0;
  for (auto* entries : list_entry_lists(findings)) {
    for (wire::IncidentFindings::Entry& entry : *entries) {
      const auto rate = links_.find(get_directed_link(entry));
      rates.emplace_back(&entry, rate == links_.end() ? entry.unlimited_pps() : rate->second.pps);
      if (rate != links_.end()) sampled_pps[rate->first.asn] += rate->second.pps;
      share_sum += entry.share();
    }
  }
  if (share_sum <= 1) return;
  double total_pps = 0;
  for (auto& [entry, pps] : rates) {
    // To digests, the flood of a sampled link is an outbound entry of its member.
    if (entry->direction() == wire::DIRECTION_OUT) {
      double& remaining_pps = sampled_pps[Asn{entry->asn()}];
      const double common_pps = std::min(pps, remaining_pps);
      pps -= common_pps;
      remaining_pps -= common_pps;
    }
    total_pps += pps;
  }
  for (const auto& [entry, pps] : rates)
    entry->set_share(pps > 0 ? std::min(entry->share(), pps / total_pps) : 0);
}

void FlowLinkRecord::add_to_findings(wire::IncidentFindings& findings) const {
  if (links_.empty()) return;
  for (auto* entries : list_entry_lists(findings)) {
    for (wire::IncidentFindings::Entry& entry : *entries) {
      const auto rate = links_.find(get_directed_link(entry));
      if (rate == links_.end()) continue;
      // Only its lease shows the entry, and that was ordered after a confirmation.
      if (entry.evidence_grade() == wire::EVIDENCE_GRADE_DIGEST)
        entry.set_evidence_grade(wire::EVIDENCE_GRADE_SAMPLED);
      entry.set_unlimited_pps(rate->second.peak_pps);
      entry.set_share(rate->second.share);
    }
  }
  bound_shares(findings);
  for (auto* entries : list_entry_lists(findings)) {
    std::stable_sort(
        entries->pointer_begin(), entries->pointer_end(),
        [](const auto* left, const auto* right) { return left->share() > right->share(); });
  }
}

}  // namespace bifrost
