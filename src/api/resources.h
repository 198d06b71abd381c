// The JSON forms of incidents, leases and audit records. docs/openapi.yaml specifies them.
#pragma once

#include "api/json.h"
#include "common/event_log.h"
#include "incident/findings/incident_view.h"
#include "roster/roster.h"

namespace bifrost {

// An element of the list of incidents.
Json convert_incident_summary(const IncidentView& incident);
// The summary with the path, the rate history, and the name and contact of each member mentioned.
Json convert_incident(const IncidentView& incident, const Roster& roster, Asn local_asn);

// Releases before 0.4.0 stored no verdict; `implied_verdict` is that of the entry's list.
Json convert_entry(const IncidentView& incident, const wire::IncidentFindings::Entry& entry,
                   wire::Verdict implied_verdict);
Json convert_proposal(const IncidentView& incident,
                      const wire::IncidentFindings::Proposal& proposal);
Json convert_rule(const wire::Limit& limit);
Json convert_wire_filter(const wire::TrafficFilter& message);
Json convert_peer(const wire::Peer& peer);
Json convert_path_link(const wire::IncidentFindings::PathLink& link);
Json convert_lease(const wire::LeaseStatus& lease);
Json convert_audit_record(const wire::Event& event);
Json convert_prefixes(const std::vector<Prefix>& prefixes);
Json convert_member(const Member& member);

std::string to_string(HistoryState state);

template <typename Range, typename Converter>
Json convert_all(const Range& values, Converter convert) {
  Json array = Json::array();
  for (const auto& value : values) array.push_back(convert(value));
  return array;
}

}  // namespace bifrost
