#include "incident/findings/flow_link_record.h"

#include <ranges>

#include "evidence/link_map.h"

namespace bifrost {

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
    rate = {std::max(rate.peak_pps, pps), pps / std::max({entering_pps, victim_pps, pps})};
  }
}

void FlowLinkRecord::add_to_findings(wire::IncidentFindings& findings) const {
  if (links_.empty()) return;
  for (auto* entries : {findings.mutable_ingress(), findings.mutable_undecided_entries(),
                        findings.mutable_minor_entries()}) {
    for (wire::IncidentFindings::Entry& entry : *entries) {
      const auto rate = links_.find(get_directed_link(entry));
      if (rate == links_.end()) continue;
      // Only its lease shows the entry, and that was ordered after a confirmation.
      if (entry.evidence_grade() == wire::EVIDENCE_GRADE_DIGEST)
        entry.set_evidence_grade(wire::EVIDENCE_GRADE_SAMPLED);
      entry.set_unlimited_pps(rate->second.peak_pps);
      entry.set_share(rate->second.share);
    }
    std::stable_sort(
        entries->pointer_begin(), entries->pointer_end(),
        [](const auto* left, const auto* right) { return left->share() > right->share(); });
  }
}

}  // namespace bifrost
