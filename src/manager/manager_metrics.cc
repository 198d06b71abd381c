#include "manager/manager_metrics.h"

#include <set>

#include "common/metrics.h"
#include "incident/findings/limit_state.h"
#include "incident/planning/limit_harm.h"
#include "manager/manager.h"

namespace bifrost {
namespace {

constexpr Duration kUpdateInterval = 5s;

using MemberLinks = std::set<std::pair<uint32_t, std::string_view>>;

template <typename Entries>
MemberLinks collect_links(const Entries& entries) {
  MemberLinks links;
  for (const auto& entry : entries) links.emplace(entry.asn(), entry.link());
  return links;
}

size_t count_undecided_entries(const IncidentView& incident) {
  MemberLinks links = collect_links(incident.findings.undecided_entries());
  for (const wire::IncidentFindings::Entry& entry : incident.findings.undecided_entries()) {
    if (entry.has_flood_ended()) links.erase({entry.asn(), entry.link()});
  }
  for (const auto& link : collect_links(incident.link_overrides)) links.erase(link);
  return links.size();
}

void update_incident_gauges(const IncidentService& service) {
  std::vector<IncidentView> incidents;
  for (const IncidentRecord* primary : service.get_catalog().get_open_primaries())
    incidents.push_back(service.build_view(*primary, false));
  const auto set_sum = [&](const char* name, const char* help, auto get_value) {
    double sum = 0;
    for (const IncidentView& incident : incidents) sum += get_value(incident);
    get_gauge(name, help).Set(sum);
  };
  set_sum("unlimited_entries", "Flood entries without an effective limit, unless it was lifted.",
          count_unlimited_entries);
  set_sum("undecided_entries", "Undecided entries without an operator's override.",
          count_undecided_entries);
  set_sum("proposed_limits", "Rules that await an operator's order.",
          [](const IncidentView& view) { return view.findings.proposals_size(); });
  set_sum("overloaded_victims", "Open incidents whose victim is at its capacity.",
          [](const IncidentView& view) {
            return view.findings.overload_cause() == wire::OVERLOAD_CAUSE_NONE ? 0 : 1;
          });
  set_sum("redirects", "Open incidents whose destination is redirected to a scrubber.",
          [](const IncidentView& view) {
            return view.findings.redirect().lease().status().state() == wire::LEASE_STATE_ANNOUNCED
                       ? 1
                       : 0;
          });
  set_sum("ineffective_redirects", "Redirects despite which the flood reaches the victim.",
          [](const IncidentView& view) {
            return view.findings.redirect().lease().is_ineffective() ? 1 : 0;
          });
  set_sum("harmful_limits", "Ordered limits that drop over 5% of a link's legitimate traffic.",
          [](const IncidentView& view) {
            return std::ranges::count_if(view.findings.limits(), is_harmful);
          });
  set_sum("offered_packets_per_second", "The open incidents' rate before the limits.",
          [](const IncidentView& view) { return view.findings.offered_pps(); });
  set_sum("delivered_packets_per_second", "The open incidents' rate at the victims.",
          [](const IncidentView& view) { return view.findings.delivered_pps(); });
  set_sum("offered_bytes_per_second", "The open incidents' IP byte rate before the limits.",
          [](const IncidentView& view) { return view.findings.offered_bps() / kBitsPerByte; });
  set_sum("delivered_bytes_per_second", "The open incidents' IP byte rate at the victims.",
          [](const IncidentView& view) { return view.findings.delivered_bps() / kBitsPerByte; });
  set_sum("unknown_offered_rates", "Open incidents whose offered rate is only a lower bound.",
          [](const IncidentView& view) { return view.findings.is_offered_unknown() ? 1 : 0; });
  set_sum("unknown_delivered_rates", "Open incidents whose delivered rate is only a lower bound.",
          [](const IncidentView& view) { return view.findings.is_delivered_unknown() ? 1 : 0; });
  set_sum("handshakes_per_second", "TCP handshakes that the open incidents' victims complete.",
          [](const IncidentView& view) { return view.findings.handshakes_per_s(); });
  set_sum("usual_handshakes_per_second", "The same victims' handshakes before the incidents.",
          [](const IncidentView& view) { return view.findings.usual_handshakes_per_s(); });
}

void update_lease_gauges(const std::vector<wire::LeaseStatus>& leases) {
  for (const auto state :
       {wire::LEASE_STATE_PENDING, wire::LEASE_STATE_ACTIVE, wire::LEASE_STATE_ANNOUNCED,
        wire::LEASE_STATE_AWAITING_APPROVAL, wire::LEASE_STATE_DRY_RUN}) {
    get_gauge("leases", "Leases in this member's network.", {{"state", to_string(state)}})
        .Set(std::ranges::count(leases, state, &wire::LeaseStatus::state));
  }
}

void update_probe_gauges(const ProbeView& probe) {
  const MetricLabels labels = {{"link", probe.link.id.value}};
  get_gauge("probe_connected", "1 while the manager is connected to the probe.", labels)
      .Set(probe.is_connected);
  get_gauge("probe_clock_offset_seconds", "The probe's wall clock minus the manager's.", labels)
      .Set(to_seconds(probe.clock_offset));
}

}  // namespace

size_t count_unlimited_entries(const IncidentView& incident) {
  const wire::IncidentFindings& findings = incident.findings;
  size_t count = 0;
  std::set<uint32_t> unlimited_members;
  for (const auto* entries : {&findings.ingress(), &findings.reentries(), &findings.boundaries()}) {
    for (const auto& entry : *entries) {
      if (get_limit_state(incident, entry) < wire::LIMIT_STATE_INEFFECTIVE) continue;
      // The boundary to a member that has fallen silent repeats the flood of its named entry.
      if (entries != &findings.boundaries()) {
        unlimited_members.insert(entry.asn());
      } else if (unlimited_members.contains(entry.boundary_asn())) {
        continue;
      }
      ++count;
    }
  }
  return count;
}

void ManagerMetrics::update_gauges() {
  update_incident_gauges(manager_.get_incidents());
  update_lease_gauges(manager_.get_orders().list_leases());
  for (const ProbeView& probe : manager_.get_probes().get_probes()) update_probe_gauges(probe);
  get_gauge("history_current", "1 once this replica has caught up with the others.")
      .Set(manager_.get_log().get_state() == HistoryState::kCurrent);
  get_gauge("quorum_available", "1 while a majority of the nodes can confirm a change.")
      .Set(manager_.get_registers().has_quorum());
  timer_ = manager_.get_loop().schedule_coalesced(kUpdateInterval, [this] { update_gauges(); });
}

}  // namespace bifrost
