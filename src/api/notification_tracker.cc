#include "api/notification_tracker.h"

#include <fmt/format.h>

#include <set>

#include "api/incident_report.h"
#include "api/resources.h"

namespace bifrost {

std::vector<Json> NotificationTracker::find_notifications(
    const std::vector<IncidentView>& incidents, const std::vector<wire::LeaseStatus>& leases,
    TimePoint now) {
  std::vector<Json> notifications;
  std::set<std::string_view> subject_ids;
  for (const IncidentView& incident : incidents) {
    if (!incident.is_open() && *incident.closed_at < start_time_) continue;
    subject_ids.insert(incident.id);
    check_incident(incident, now, notifications);
  }
  for (const wire::LeaseStatus& lease : leases) {
    subject_ids.insert(lease.lease_id());
    check_lease(lease, now, notifications);
  }
  std::erase_if(conditions_, [&](const auto& item) {
    const Condition& condition = item.second;
    return condition.is_sent ? !subject_ids.contains(condition.subject_id)
                             : condition.last_seen_time != now;
  });
  return notifications;
}

bool NotificationTracker::observe_condition(const std::string& id, const std::string& subject_id,
                                            Duration hold_time, TimePoint now) {
  Condition& condition = conditions_.try_emplace(id, Condition{subject_id, now}).first->second;
  condition.last_seen_time = now;
  return now - condition.start_time >= hold_time && !std::exchange(condition.is_sent, true);
}

void NotificationTracker::check_incident(const IncidentView& incident, TimePoint now,
                                         std::vector<Json>& output) {
  if (const std::string id = "incident_opened/" + incident.id;
      observe_condition(id, incident.id, kOpenedHoldTime, now)) {
    Json json = convert_incident_summary(incident);
    const std::string text = fmt::format("Incident {} was opened by {}: {}.", incident.id,
                                         incident.opened_by, describe_traffic(json));
    output.push_back({{"id", id},
                      {"event", "incident_opened"},
                      {"text", text},
                      {"incident_id", incident.id},
                      {"incident", std::move(json)}});
  }
  if (!incident.is_open()) return;
  for (const wire::IncidentFindings::Entry& entry : incident.findings.undecided_entries()) {
    const std::string id = fmt::format("entry_undecided/{}/{}/{}/{}", incident.id, entry.asn(),
                                       entry.link(), to_string(entry.direction()));
    if (!observe_condition(id, incident.id, kUndecidedHoldTime, now)) continue;
    Json json = convert_entry(entry, wire::VERDICT_UNDECIDED);
    const std::string text = fmt::format(
        "Link {} of AS{} is undecided in incident {}, with {} of the traffic. {}", entry.link(),
        entry.asn(), incident.id, format_percentage(entry.share()), json.value("explanation", ""));
    output.push_back({{"id", id},
                      {"event", "entry_undecided"},
                      {"text", text},
                      {"incident_id", incident.id},
                      {"entry", std::move(json)}});
  }
}

void NotificationTracker::check_lease(const wire::LeaseStatus& lease, TimePoint now,
                                      std::vector<Json>& output) {
  const bool needs_approval = lease.state() == wire::LEASE_STATE_AWAITING_APPROVAL;
  if (!needs_approval && lease.state() != wire::LEASE_STATE_ACTIVE &&
      lease.state() != wire::LEASE_STATE_ANNOUNCED) {
    return;
  }
  const std::string event = needs_approval ? "approval_needed" : "limit_placed";
  std::string id = event + "/" + lease.lease_id();
  // Receivers discard a repeated `id`, and each revocation or new grant calls for its own approval.
  if (needs_approval && lease.revocation_id() != 0) id += fmt::format("/{}", lease.revocation_id());
  if (needs_approval && lease.first_grant_id() != 0) {
    id += fmt::format("@{:x}", lease.first_grant_id());
  }
  if (!observe_condition(id, lease.lease_id(), 0s, now)) return;
  // The lease's previous condition has ended, so it is new if it returns.
  std::erase_if(conditions_, [&](const auto& item) {
    return item.second.subject_id == lease.lease_id() && item.first != id;
  });
  Json json = convert_lease(lease);
  const std::string text =
      fmt::format("Lease {} of AS{} {} on link {}: {}, limited to {}.", lease.lease_id(),
                  lease.requester_asn(), needs_approval ? "awaits approval" : "is in force",
                  lease.limit().link(), describe_traffic(json), describe_lease_rate(json));
  output.push_back({{"id", id},
                    {"event", event},
                    {"text", text},
                    {"incident_id", lease.incident_id()},
                    {"lease", std::move(json)}});
}

}  // namespace bifrost
