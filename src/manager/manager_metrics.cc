#include "manager/manager_metrics.h"

#include <set>

#include "common/metrics.h"
#include "manager/manager.h"

namespace bifrost {
namespace {

constexpr Duration kUpdateInterval = 5s;

size_t count_unlimited_entries(const wire::IncidentFindings& findings) {
  std::set<std::pair<uint32_t, std::string_view>> links;
  for (const auto& entry : findings.ingress()) links.emplace(entry.asn(), entry.link());
  for (const auto& limit : findings.limits()) {
    const wire::LeaseState state = limit.status().state();
    if (state == wire::LEASE_STATE_ACTIVE || state == wire::LEASE_STATE_ANNOUNCED) {
      links.erase({limit.asn(), limit.status().limit().link()});
    }
  }
  return links.size();
}

void update_incident_gauges(std::vector<IncidentView> incidents) {
  std::erase_if(incidents, std::not_fn(&IncidentView::is_open));
  const auto set_sum = [&](const char* name, const char* help, auto get_value) {
    double sum = 0;
    for (const IncidentView& incident : incidents) sum += get_value(incident.findings);
    get_gauge(name, help).Set(sum);
  };
  set_sum("unlimited_entries", "Named entries without a limit in force.", count_unlimited_entries);
  set_sum("offered_packets_per_second", "The open incidents' rate before the limits.",
          std::mem_fn(&wire::IncidentFindings::offered_pps));
  set_sum("delivered_packets_per_second", "The open incidents' rate at the victims.",
          std::mem_fn(&wire::IncidentFindings::delivered_pps));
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

void ManagerMetrics::update_gauges() {
  update_incident_gauges(manager_.get_incidents().list_incidents());
  update_lease_gauges(manager_.get_orders().list_leases());
  for (const ProbeView& probe : manager_.get_probes().get_probes()) update_probe_gauges(probe);
  get_gauge("history_current", "1 once this replica has caught up with the others.")
      .Set(manager_.get_log().get_state() == HistoryState::kCurrent);
  timer_ = manager_.get_loop().schedule_coalesced(kUpdateInterval, [this] { update_gauges(); });
}

}  // namespace bifrost
