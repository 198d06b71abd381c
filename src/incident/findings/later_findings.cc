#include "incident/findings/later_findings.h"

#include <algorithm>
#include <map>
#include <ranges>

namespace bifrost {
namespace {

void remove_messages_if(auto& messages, auto predicate) {
  messages.erase(std::remove_if(messages.begin(), messages.end(), predicate), messages.end());
}

}  // namespace

void remove_later_findings(WallTime end_time, IncidentView& view) {
  using Transition = wire::TargetTimeline::Transition;
  const auto is_later = [&](const Transition& transition) {
    return from_unix_ms(transition.unix_ms()) > end_time;
  };
  // By ASN and link or lease id: true if all of its transitions are later.
  std::map<std::pair<uint32_t, std::string>, bool> links;
  std::map<std::pair<uint32_t, std::string>, bool> leases;
  for (wire::TargetTimeline& timeline : view.timelines | std::views::values) {
    for (const Transition& transition : timeline.transitions()) {
      links.try_emplace({transition.asn(), transition.limit().link()}, true).first->second &=
          is_later(transition);
      leases.try_emplace({transition.asn(), transition.lease_id()}, true).first->second &=
          is_later(transition);
    }
    remove_messages_if(*timeline.mutable_transitions(), is_later);
    timeline.clear_volumes();
  }
  const auto is_later_link = [&](const auto& entry) { return links[{entry.asn(), entry.link()}]; };
  const auto is_later_lease = [&](const wire::IncidentFindings::Lease& lease) {
    return leases[{lease.asn(), lease.status().lease_id()}];
  };
  wire::IncidentFindings& findings = view.findings;
  remove_messages_if(*findings.mutable_ingress(), is_later_link);
  remove_messages_if(*findings.mutable_reentries(), is_later_link);
  remove_messages_if(*findings.mutable_path(), is_later_link);
  remove_messages_if(*findings.mutable_limits(), is_later_lease);
  remove_messages_if(*findings.mutable_request_limits(), is_later_lease);
  remove_messages_if(*findings.mutable_limit_history(), is_later_lease);
  view.peak_rate.reset();
  for (const RatePoint& point : view.rate_history) {
    if (point.time <= end_time) view.peak_rate = std::max(view.peak_rate, {point.offered});
  }
}

}  // namespace bifrost
