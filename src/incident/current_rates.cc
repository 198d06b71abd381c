#include "incident/current_rates.h"

namespace bifrost {
namespace {

auto list_entry_lists(wire::IncidentFindings& findings) {
  return std::array{findings.mutable_ingress(), findings.mutable_reentries(),
                    findings.mutable_boundaries(), findings.mutable_undecided_entries(),
                    findings.mutable_minor_entries()};
}

// `traffic` has one element for each of `groups`.
double sum_other_vectors(std::span<const LinkTraffic> traffic, std::span<const TrafficGroup> groups,
                         Vector vector) {
  double pps = 0;
  for (size_t index = 0; index < std::min(traffic.size(), groups.size()); ++index) {
    if (groups[index].filter.vector != vector) pps += traffic[index].delivered_pps;
  }
  return pps;
}

double estimate_other_vector_pps(const RateSources& sources,
                                 const wire::IncidentFindings::Entry& entry, Vector vector) {
  const DirectedLink link = get_directed_link(entry);
  TrafficFilter filter = sources.filter;
  filter.vector = vector;
  if (const auto count = sources.counts.find_count(link, filter, sources.now)) {
    return std::max(0.0, entry.offered_pps() - count->offered_pps);
  }
  for (const ConfirmedEntry& found : sources.stream.found.entries) {
    if (found.key.link == link)
      return sum_other_vectors(found.traffic, sources.stream.groups, vector);
  }
  return 0;
}

}  // namespace

void add_current_rates(const RateSources& sources, wire::IncidentFindings& findings) {
  const auto lacks_count = [&](const DirectedLink& link) {
    return !sources.counts.find_count(link, sources.filter, sources.now);
  };
  const bool has_one_vector = sources.filter.vector == wire::VECTOR_ANY &&
                              findings.vectors_size() == 1 &&
                              findings.vectors(0) != wire::VECTOR_ANY;
  double entering_pps = 0;
  for (auto* entries : list_entry_lists(findings)) {
    const bool is_first_entry =
        entries != &findings.reentries() && entries != &findings.boundaries();
    for (wire::IncidentFindings::Entry& entry : *entries) {
      entry.set_is_offered_unknown(lacks_count(get_directed_link(entry)));
      if (is_first_entry && entry.direction() == wire::DIRECTION_IN)
        entering_pps += entry.offered_pps();
      if (has_one_vector) {
        entry.set_other_vector_pps(estimate_other_vector_pps(sources, entry, findings.vectors(0)));
      }
    }
  }
  // The victim's mean still includes packets from before a new limit, which count as dropped too.
  findings.set_offered_pps(
      std::min(sources.victim.offered_pps + sources.leases.estimate_dropped_pps(),
               std::max(sources.flood_pps, entering_pps)));
  findings.set_delivered_pps(sources.victim.offered_pps);
  // The probes of idle links still answer when those that carry the traffic have failed.
  findings.set_is_delivered_unknown(!sources.victim.is_available ||
                                    (!sources.victim.is_complete && sources.has_local_gap));
  findings.set_is_offered_unknown(
      findings.is_delivered_unknown() ||
      std::ranges::any_of(sources.leases.get_leases(), [&](const auto& lease) {
        return lease.second.is_in_force() && lacks_count(lease.first.link);
      }));
  if (has_one_vector) {
    findings.set_other_vector_pps(
        sum_other_vectors(sources.stream.found.totals, sources.stream.groups, findings.vectors(0)));
  }
}

void subtract_other_vectors(wire::IncidentFindings& findings) {
  const auto subtract_from_offered = [](auto& message) {
    message.set_offered_pps(std::max(0.0, message.offered_pps() - message.other_vector_pps()));
    message.clear_other_vector_pps();
  };
  for (auto* entries : list_entry_lists(findings))
    std::ranges::for_each(*entries, subtract_from_offered);
  findings.set_delivered_pps(std::max(0.0, findings.delivered_pps() - findings.other_vector_pps()));
  subtract_from_offered(findings);
}

}  // namespace bifrost
