#include "api/notification_tracker.h"

#include <fmt/format.h>

#include <set>

#include "api/incident_report.h"
#include "api/reflection_resources.h"
#include "api/resources.h"
#include "api/timeline.h"
#include "api/timeline_report.h"
#include "api/verdict_text.h"
#include "common/protocol_limits.h"
#include "evidence/round_result.h"

namespace bifrost {
namespace {

// Each vector and source port of `proposals` is a condition of its own. Without any, the link is.
std::set<std::string> list_condition_keys(
    const std::string& link_key,
    std::span<const wire::IncidentFindings::Proposal* const> proposals) {
  if (proposals.empty()) return {link_key};
  std::set<std::string> keys;
  for (const wire::IncidentFindings::Proposal* proposal : proposals) {
    const wire::TrafficFilter& filter = proposal->limit().filter();
    keys.insert(fmt::format("{}/{}", link_key, to_string(filter.vector())) +
                (filter.has_source_port() ? fmt::format("/{}", filter.source_port()) : ""));
  }
  return keys;
}

}  // namespace

std::vector<Json> NotificationTracker::find_notifications(
    const std::vector<IncidentView>& incidents, const std::vector<wire::LeaseStatus>& leases,
    TimePoint now) {
  std::vector<Json> notifications;
  std::set<std::string_view> subject_ids;
  for (const IncidentView& incident : incidents) {
    subject_ids.insert(incident.id);
    if (incident.is_open() || *incident.closed_at >= start_time_)
      check_incident(incident, now, notifications);
    if (!incident.is_open()) check_close(incident, now, notifications);
  }
  for (const wire::LeaseStatus& lease : leases) {
    subject_ids.insert(lease.lease_id());
    check_lease(lease, now, notifications);
  }
  std::erase_if(conditions_, [&](const auto& item) {
    const Condition& condition = item.second;
    return condition.is_sent || condition.flood_number ? !subject_ids.contains(condition.subject_id)
                                                       : condition.last_seen_time != now;
  });
  previous_poll_time_ = now;
  return notifications;
}

bool NotificationTracker::observe_condition(const std::string& id, const std::string& subject_id,
                                            Duration hold_time, TimePoint now) {
  Condition& condition = conditions_.try_emplace(id, Condition{subject_id, now}).first->second;
  condition.last_seen_time = now;
  return now - condition.start_time >= hold_time && !std::exchange(condition.is_sent, true);
}

std::optional<std::string> NotificationTracker::observe_flood_condition(
    const std::string& key, const std::string& incident_id, Duration hold_time, TimePoint now) {
  if (const auto known = conditions_.find(key); known != conditions_.end() &&
                                                known->second.flood_number &&
                                                now - known->second.last_seen_time > hold_time) {
    known->second.start_time = now;
    known->second.is_sent = false;
    known->second.has_returned |=
        previous_poll_time_ - known->second.last_seen_time > kEvidenceWindow;
  }
  if (!observe_condition(key, incident_id, hold_time, now)) return std::nullopt;
  // Receivers discard a repeated `id`, and the replicas agree on the number of floods.
  const size_t flood_number = std::max<size_t>(1, count_floods_(incident_id));
  Condition& condition = conditions_.at(key);
  const bool has_returned = std::exchange(condition.has_returned, false);
  if (std::exchange(condition.flood_number, flood_number) == flood_number) {
    // The timeline has one flood for as long as any vector lasts.
    if (!has_returned) return std::nullopt;
    return fmt::format("{}@{}.{}", key, flood_number, ++condition.return_count);
  }
  condition.return_count = 0;
  return flood_number == 1 ? key : fmt::format("{}@{}", key, flood_number);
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
  check_entries(incident, now, output);
  check_reflections(incident, now, output);
  const wire::OverloadCause cause = incident.findings.overload_cause();
  if (cause == wire::OVERLOAD_CAUSE_NONE) return;
  const std::string key = fmt::format("victim_overloaded/{}/{}", incident.id, to_string(cause));
  if (const auto id = observe_flood_condition(key, incident.id, kOverloadHoldTime, now)) {
    output.push_back(
        {{"id", *id},
         {"event", "victim_overloaded"},
         {"text", fmt::format("The victim of incident {} receives {} of its capacity. {}",
                              incident.id, format_percentage(incident.findings.capacity_fraction()),
                              explain_overload(cause))},
         {"incident_id", incident.id},
         {"incident", convert_incident_summary(incident)}});
  }
}

std::vector<const IncidentRecord*> NotificationTracker::select_unreported_closes(
    std::vector<const IncidentRecord*> closed_primaries) {
  std::set<std::string> previous_ids = std::exchange(reported_closed_ids_, {});
  std::erase_if(closed_primaries, [&](const IncidentRecord* primary) {
    return primary->closure->value.time < start_time_ - kRepeatedCloseAge ||
           reported_closed_ids_.insert(previous_ids.extract(primary->id)).inserted;
  });
  return closed_primaries;
}

void NotificationTracker::check_close(const IncidentView& incident, TimePoint now,
                                      std::vector<Json>& output) {
  const std::string id = "incident_closed/" + incident.id;
  if (!observe_condition(id, incident.id, kClosedHoldTime, now)) return;
  reported_closed_ids_.insert(incident.id);
  Json json = convert_incident_summary(incident);
  const Json& volumes = json["volumes"] = convert_volumes(incident);
  std::string text = fmt::format(
      "Incident {} was closed by {} after {:.0f} s: {}", incident.id, incident.closed_by,
      std::max(0.0, to_seconds(*incident.closed_at - incident.opened_at)), describe_traffic(json));
  if (!volumes.is_null()) text += "; " + summarize_volumes(volumes);
  output.push_back({{"id", id},
                    {"event", "incident_closed"},
                    {"text", text + "."},
                    {"incident_id", incident.id},
                    {"incident", std::move(json)}});
}

// A link's notification has all of its proposals.
void NotificationTracker::check_entries(const IncidentView& incident, TimePoint now,
                                        std::vector<Json>& output) {
  const wire::IncidentFindings& findings = incident.findings;
  std::map<DirectedLink, std::vector<const wire::IncidentFindings::Proposal*>> link_proposals;
  for (const auto& proposal : findings.proposals()) {
    if (findings.requester_mode() == wire::REQUESTER_MODE_OBSERVE) break;
    link_proposals[{Asn{proposal.asn()}, LinkId{proposal.limit().link()},
                    proposal.limit().direction()}]
        .push_back(&proposal);
  }
  for (const auto* entries : {&findings.undecided_entries(), &findings.ingress(),
                              &findings.reentries(), &findings.boundaries()}) {
    const bool is_undecided = entries == &findings.undecided_entries();
    for (const wire::IncidentFindings::Entry& entry : *entries) {
      const auto& proposals = link_proposals[get_directed_link(entry)];
      if (!is_undecided && proposals.empty()) continue;
      const std::string event = is_undecided ? "entry_undecided" : "limit_proposed";
      const std::string link_key = fmt::format("{}/{}/{}/{}/{}", event, incident.id, entry.asn(),
                                               entry.link(), to_string(entry.direction()));
      std::optional<std::string> id;
      for (const std::string& key : list_condition_keys(link_key, proposals)) {
        auto new_id = observe_flood_condition(key, incident.id, kUndecidedHoldTime, now);
        if (!id) id = std::move(new_id);
      }
      if (!id) continue;
      Json json = convert_entry(incident, entry, wire::VERDICT_UNDECIDED);
      std::string text =
          fmt::format("Link {} of AS{} {} in incident {}, with {} of the traffic. {}", entry.link(),
                      entry.asn(), is_undecided ? "is undecided" : "awaits an order", incident.id,
                      format_percentage(entry.share()), json.value("explanation", ""));
      const Json rules = convert_all(
          proposals, [&](const auto* proposal) { return convert_proposal(incident, *proposal); });
      for (const Json& rule : rules)
        text += fmt::format(" Proposed: {}, limited to {}.", describe_traffic(rule),
                            describe_lease_rate(rule));
      if (!rules.empty()) text += " To order it: " + rules.front().value("command", "");
      output.push_back({{"id", *id},
                        {"event", event},
                        {"text", text},
                        {"incident_id", incident.id},
                        {"entry", std::move(json)},
                        {"proposals", rules}});
    }
  }
}

void NotificationTracker::check_reflections(const IncidentView& incident, TimePoint now,
                                            std::vector<Json>& output) {
  if (incident.findings.requester_mode() == wire::REQUESTER_MODE_OBSERVE) return;
  for (const wire::Reflection& reflection : incident.findings.reflections()) {
    for (const wire::Reflection::Entry& entry : reflection.entries()) {
      if (entry.action() != wire::Reflection::ACTION_PROPOSED) continue;
      const std::string key = fmt::format("request_limit_proposed/{}/{}/{}/{}/{}", incident.id,
                                          entry.asn(), entry.link(), to_string(entry.direction()),
                                          reflection.filter().destination_port());
      const auto id = observe_flood_condition(key, incident.id, kUndecidedHoldTime, now);
      if (!id) continue;
      Json json = convert_request_entry(incident, entry);
      const std::string text = fmt::format(
          "The requests of the reflection in incident {} enter at link {} of AS{}. {} Proposed: "
          "{}. To order it: {}",
          incident.id, entry.link(), entry.asn(), json.value("explanation", ""),
          describe_traffic(json), json.value("command", ""));
      output.push_back({{"id", *id},
                        {"event", "request_limit_proposed"},
                        {"text", text},
                        {"incident_id", incident.id},
                        {"entry", std::move(json)}});
    }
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
