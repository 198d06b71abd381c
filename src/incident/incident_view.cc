#include "incident/incident_view.h"

#include <algorithm>
#include <map>

namespace bifrost {
namespace {

using FindingsEntry = wire::IncidentFindings::Entry;
using google::protobuf::RepeatedPtrField;

// Appends `additions` to `links`, and sums the figures of a link that is in both.
template <typename Element>
void merge_links(const RepeatedPtrField<Element>& additions, RepeatedPtrField<Element>& links) {
  const auto get_key = [](const Element& link) {
    return std::tuple(link.asn(), link.link(), link.direction());
  };
  std::map<std::tuple<uint32_t, std::string, Direction>, Element*> links_by_key;
  for (Element& link : links) links_by_key[get_key(link)] = &link;
  for (const Element& addition : additions) {
    Element* link = links_by_key[get_key(addition)];
    if (link == nullptr) {
      *links.Add() = addition;
      continue;
    }
    link->set_match_count(link->match_count() + addition.match_count());
    link->set_false_match_bound(std::min(link->false_match_bound(), addition.false_match_bound()));
    link->set_offered_pps(link->offered_pps() + addition.offered_pps());
    if constexpr (std::is_same_v<Element, FindingsEntry>) {
      link->set_share(link->share() + addition.share());
      if (link->has_baseline_pps() && addition.has_baseline_pps()) {
        link->set_baseline_pps(link->baseline_pps() + addition.baseline_pps());
      } else {
        link->clear_baseline_pps();
      }
    }
  }
}

// `sibling_share` is the sibling's fraction of the combined flood.
void merge_findings(wire::IncidentFindings sibling, double sibling_share,
                    wire::IncidentFindings& findings) {
  for (const auto& [additions, entries] :
       {std::pair(sibling.mutable_ingress(), findings.mutable_ingress()),
        {sibling.mutable_reentries(), findings.mutable_reentries()},
        {sibling.mutable_boundaries(), findings.mutable_boundaries()},
        {sibling.mutable_minor_entries(), findings.mutable_minor_entries()}}) {
    for (FindingsEntry& entry : *additions) entry.set_share(entry.share() * sibling_share);
    for (FindingsEntry& entry : *entries) entry.set_share(entry.share() * (1 - sibling_share));
    merge_links(*additions, *entries);
    std::stable_sort(
        entries->pointer_begin(), entries->pointer_end(),
        [](const auto* left, const auto* right) { return left->share() > right->share(); });
  }
  merge_links(sibling.path(), *findings.mutable_path());
  findings.mutable_limits()->MergeFrom(sibling.limits());
  findings.set_offered_pps(findings.offered_pps() + sibling.offered_pps());
  findings.set_delivered_pps(findings.delivered_pps() + sibling.delivered_pps());
  findings.set_round_count(findings.round_count() + sibling.round_count());
  findings.set_used_sample_count(findings.used_sample_count() + sibling.used_sample_count());
  findings.set_unused_sample_count(findings.unused_sample_count() + sibling.unused_sample_count());
}

// Adds to each point of `history` the latest point of `additions` that is not newer.
void merge_rate_history(const std::vector<RatePoint>& additions, std::vector<RatePoint>& history) {
  auto next = additions.begin();
  for (RatePoint& point : history) {
    while (next != additions.end() && next->time <= point.time) ++next;
    if (next == additions.begin()) continue;
    point.offered.pps += std::prev(next)->offered.pps;
    point.delivered.pps += std::prev(next)->delivered.pps;
  }
}

double get_view_peak_pps(const IncidentView& view) {
  return std::max({view.peak_rate.value_or(PacketRate{}).pps, view.findings.offered_pps(), 1.0});
}

}  // namespace

void IncidentView::add_sibling(const IncidentView& sibling) {
  const double own_pps = get_view_peak_pps(*this);
  const double sibling_pps = get_view_peak_pps(sibling);
  merge_findings(sibling.findings, sibling_pps / (own_pps + sibling_pps), findings);
  merge_rate_history(sibling.rate_history, rate_history);
  for (const UnreachedMember& member : sibling.unreached) {
    if (std::ranges::count(unreached, member.asn, &UnreachedMember::asn) == 0) {
      unreached.push_back(member);
    }
  }
}

}  // namespace bifrost
