#include "api/visible_incident.h"

#include <ranges>

#include "api/resources.h"
#include "api/timeline.h"
#include "common/text.h"
#include "incident/findings/merged_findings.h"
#include "incident/findings/stored_findings.h"
#include "manager/manager.h"

namespace bifrost {
namespace {

using ReportedLease = wire::IncidentFindings::Lease;

void erase_messages_if(auto* messages, auto predicate) {
  messages->erase(std::remove_if(messages->begin(), messages->end(), predicate), messages->end());
}

bool is_limit_within(const wire::Limit& limit, const Prefix& destination) {
  const Result<TrafficFilter> filter = from_wire(limit.filter());
  return filter && destination.contains(get_owned_prefix(*filter));
}

bool does_limit_overlap(const wire::Limit& limit, const TrafficFilter& target) {
  const Result<TrafficFilter> filter = from_wire(limit.filter());
  return filter && overlaps_target({get_owned_prefix(*filter), filter->vector},
                                   {target.destination, target.vector});
}

// Removes what concerns other destinations than `target`, or the member's own affairs.
void restrict_findings(const TrafficFilter& target, VisibleIncident& incident) {
  IncidentView& view = incident.view;
  wire::IncidentFindings& findings = view.findings;
  const auto restrict_lease = [&](ReportedLease& lease) {
    wire::LeaseStatus& status = *lease.mutable_status();
    const bool is_own = is_limit_within(status.limit(), target.destination);
    if (!is_own && does_limit_overlap(status.limit(), target))
      incident.shared_limits.push_back(lease);
    // A member's explanation may name another prefix or incident.
    status.clear_detail();
    status.set_incident_id(view.id);
    return !is_own;
  };
  for (auto* leases : {findings.mutable_limits(), findings.mutable_request_limits()}) {
    for (int index = leases->size() - 1; index >= 0; --index) {
      if (restrict_lease(leases->at(index))) leases->DeleteSubrange(index, 1);
    }
  }
  erase_messages_if(findings.mutable_reflections(), [&](const wire::Reflection& reflection) {
    const Result<Prefix> source = from_wire(reflection.filter().source());
    return !source || !target.destination.contains(*source);
  });
  for (wire::Reflection& reflection : *findings.mutable_reflections()) {
    for (auto& member : *reflection.mutable_unreached()) member.clear_detail();
  }
  if (findings.has_redirect()) {
    // What remains of the scrubber's capacity shows the other customers' floods.
    findings.mutable_redirect()->clear_capacity_pps();
    findings.mutable_redirect()->clear_capacity_bps();
    if (restrict_lease(*findings.mutable_redirect()->mutable_lease())) findings.clear_redirect();
  }
  erase_messages_if(findings.mutable_limit_history(), [&](const ReportedLease& lease) {
    return !is_limit_within(lease.status().limit(), target.destination);
  });
  erase_messages_if(findings.mutable_proposals(), [&](const auto& proposal) {
    return !is_limit_within(proposal.limit(), target.destination);
  });
  for (UnreachedMember& member : view.unreached) {
    if (member.failure) member.failure->detail.clear();
  }
  std::erase_if(view.timelines,
                [&](const auto& element) { return !target.destination.contains(element.first); });
  for (wire::TargetTimeline& timeline : view.timelines | std::views::values) {
    erase_messages_if(timeline.mutable_transitions(), [&](const TimelineTransition& transition) {
      return transition.limit().has_filter() &&
             !is_limit_within(transition.limit(), target.destination);
    });
  }
}

Json convert_shared_limit(const ReportedLease& lease) {
  const wire::LeaseStatus& status = lease.status();
  return {{"asn", lease.asn()},
          {"link", status.limit().link()},
          {"direction", to_string(status.limit().direction())},
          {"placement", to_string(status.limit().placement())},
          {"state", to_string(status.state())}};
}

void add_visibility_fields(const VisibleIncident& incident, Json& json) {
  if (incident.lacks_findings) json["findings_omitted"] = true;
  if (!incident.is_scoped) return;
  json["shared"] = incident.is_part;
  json["shared_limits"] = convert_all(incident.shared_limits, convert_shared_limit);
}

}  // namespace

void set_first_opening(const IncidentCatalog& catalog, const IncidentRecord& root,
                       IncidentView& view) {
  for (const IncidentRecord* record : list_root_records(catalog, root)) {
    if (!record->alert || record->opened_at >= view.opened_at) continue;
    view.opened_at = record->opened_at;
    view.opened_by = record->alert->value.actor;
  }
}

IncidentReader::IncidentReader(Manager& manager, const Principal& token, bool includes_history)
    : IncidentReader(manager.get_incidents().get_catalog(), token.scope.get(),
                     [&manager, includes_history](const IncidentRecord& record) {
                       return manager.get_incidents().build_view(record, includes_history);
                     }) {}

VisibleIncident IncidentReader::read_incident(const IncidentRecord& root) {
  const IncidentRecord& primary = *catalog_.find_primary(root.id);
  VisibleIncident incident{
      .view = &root == &primary ? build_view_(root) : build_part_view(root),
      .is_scoped = scope_ != nullptr,
      .is_part = &root != &primary,
      .lacks_findings = primary.closure && catalog_.find_final_state(primary) == nullptr};
  set_first_opening(catalog_, root, incident.view);
  if (!incident.is_scoped) return incident;
  restrict_findings(root.filter, incident);
  incident.may_close = check_scoped_close(catalog_, root).has_value();
  return incident;
}

// Entries and rates come only from the part's own records. The limits and timelines name their
// destinations, so restrict_findings() selects them from those of the whole incident.
IncidentView IncidentReader::build_part_view(const IncidentRecord& root) {
  IncidentView view = build_view_(root);
  const auto is_target = [&](const IncidentRecord* record) {
    return record->closure ? has_final_figures(*record)
                           : catalog_.find_target(record->id) == record;
  };
  std::vector<TargetView> parts;
  const std::vector<const IncidentRecord*> records = list_root_records(catalog_, root);
  for (const IncidentRecord* record : records | std::views::drop(1)) {
    parts.push_back({build_view_(*record), is_target(record)});
    view.merged_ids.push_back(record->id);
  }
  merge_target_views(parts, is_target(&root), view);
  view.link_overrides.clear();

  const IncidentRecord& primary = *catalog_.find_primary(root.id);
  const auto [whole, is_new] = whole_views_.try_emplace(primary.id);
  if (is_new) whole->second = build_view_(primary);
  const wire::IncidentFindings& findings = whole->second.findings;
  *view.findings.mutable_limits() = findings.limits();
  *view.findings.mutable_request_limits() = findings.request_limits();
  *view.findings.mutable_limit_history() = findings.limit_history();
  if (findings.has_redirect() && !view.findings.has_redirect())
    *view.findings.mutable_redirect() = findings.redirect();
  view.timelines = whole->second.timelines;
  // An aggregate that serves the part counts only the sum of its hosts.
  if (std::ranges::none_of(records, is_target)) {
    view.findings.set_is_offered_unknown(true);
    view.findings.set_is_delivered_unknown(true);
  }
  return view;
}

Result<const IncidentRecord*> find_visible_root(Manager& manager, const Principal& token,
                                                const std::string& id) {
  const IncidentService& incidents = manager.get_incidents();
  if (const IncidentRecord* root = find_root(incidents.get_catalog(), id, token.scope.get()))
    return root;
  return incidents.make_unknown_incident_error(id);
}

Json convert_visible_summary(const VisibleIncident& incident) {
  Json json = convert_incident_summary(incident.view);
  add_visibility_fields(incident, json);
  return json;
}

IncidentConverter::IncidentConverter(Manager& manager)
    : roster_(manager.get_roster()),
      local_asn_(manager.get_transport().get_local_node().asn),
      history_(manager.get_log().get_state()) {}

Json IncidentConverter::convert(const VisibleIncident& incident) const {
  const IncidentView& view = incident.view;
  Json json = convert_incident(view, *roster_, local_asn_);
  add_visibility_fields(incident, json);
  json["history"] = to_string(get_shown_history(history_, view.awaits_findings));
  json["tolerated_automatic"] = view.is_rate_automatic;
  json["volumes"] = convert_volumes(view);
  if (view.silenced_until) json["silenced_until_unix_s"] = to_unix_seconds(*view.silenced_until);
  if (!incident.is_scoped) return json;
  json["may_close"] = incident.may_close;
  // The other members' contacts are for members.
  for (Json& member : json["members"]) {
    if (member["asn"] != local_asn_.value) member["contact"] = "";
  }
  for (Json& boundary : json["boundaries"]) boundary["contact"] = "";
  return json;
}

}  // namespace bifrost
