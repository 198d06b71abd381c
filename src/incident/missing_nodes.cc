#include "incident/missing_nodes.h"

#include <algorithm>

#include "incident/findings/lease_lists.h"
#include "trace/probe_nodes.h"

namespace bifrost {

std::set<std::vector<NodeId>> list_missing_nodes(const wire::DriverReport& report, Asn local_asn,
                                                 std::span<const Link> links) {
  std::set<std::vector<NodeId>> nodes;
  for (const wire::DriverReport::Unreached& member : report.unreached()) {
    if (member.asn() != local_asn.value) continue;
    for (const auto& gap : member.gaps()) {
      if (gap.reason() != wire::GAP_REASON_PROBE_DOWN) continue;
      const auto link = std::ranges::find(links, LinkId{gap.link()}, &Link::id);
      if (link != links.end() && link->probe) nodes.insert(list_probe_nodes(local_asn, {link, 1}));
    }
  }
  for (const auto* limits : {&report.findings().limits(), &report.findings().request_limits()}) {
    for (const wire::IncidentFindings::Lease& limit : *limits) {
      if (limit.asn() != local_asn.value || limit.status().refusal() != wire::REFUSAL_UNAVAILABLE)
        continue;
      const auto link = std::ranges::find(links, LinkId{limit.status().limit().link()}, &Link::id);
      if (link != links.end() && !link->enforcer_name.empty())
        nodes.insert(std::vector{NodeId{local_asn, Role::kEnforcer, link->enforcer_name}});
    }
  }
  return nodes;
}

std::vector<NodeId> list_used_enforcers(const wire::DriverReport& report, Asn local_asn,
                                        std::span<const Link> links) {
  auto leases = list_all_leases(report.findings());
  leases.push_back(&report.findings().redirect().lease());
  std::vector<NodeId> enforcers;
  for (const auto* lease : leases) {
    if (lease->asn() != local_asn.value || lease->status().expires_in_ms() == 0) continue;
    const auto link = std::ranges::find(links, LinkId{lease->status().limit().link()}, &Link::id);
    if (link != links.end() && !link->enforcer_name.empty())
      enforcers.push_back({local_asn, Role::kEnforcer, link->enforcer_name});
  }
  return enforcers;
}

}  // namespace bifrost
