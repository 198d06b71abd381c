#include "incident/scheduling/hiding_links.h"

#include "trace/validation.h"

namespace bifrost {

std::vector<DirectedLink> list_hiding_links(const ObservationSet& observations, Asn local_asn,
                                            std::span<const Link> own_links,
                                            bool has_recent_recovery) {
  std::set<DirectedLink> reentries;
  for (const SampleStream* stream : {&observations.streams.own, &observations.streams.links}) {
    for (const ConfirmedEntry& entry : stream->found.entries) {
      if (entry.has_reentries || stream->detour_exits.contains(entry.key.link))
        reentries.insert(entry.key.link);
    }
  }
  const bool has_unprobed_customer = std::ranges::any_of(own_links, [](const Link& link) {
    return link.kind == wire::LINK_KIND_CUSTOMER && !link.probe;
  });
  std::vector<DirectedLink> links;
  for (const auto& [key, lease] : observations.leases.get_leases()) {
    const bool is_first_entry = !(has_unprobed_customer && key.link.asn == local_asn) &&
                                !has_recent_recovery && key.link.direction == wire::DIRECTION_IN &&
                                lease.requested.placement() == wire::PLACEMENT_INGRESS &&
                                !reentries.contains(key.link);
    if (lease.is_in_force() && !is_first_entry && links.size() < kMaxSampledLinkCount &&
        (key.link.asn == local_asn || observations.leases.shares_samples(key.link.asn)) &&
        (links.empty() || links.back() != key.link)) {
      links.push_back(key.link);
    }
  }
  return links;
}

}  // namespace bifrost
