#include "cli/listings.h"

#include <fmt/format.h>

#include "api/incident_report.h"

namespace bifrost {
namespace {

std::string describe_asn(const Json& asn) {
  return "AS" + asn.dump();
}

Section describe_leases(const Json& leases) {
  Section section{.column_names = {"ID", "Requester", "Link", "State", "Expires in", "Dropped",
                                   "Rate", "Match"}};
  for (const Json& lease : leases) {
    section.rows.push_back({lease.at("id"), describe_asn(lease.at("requester_asn")),
                            describe_link(lease), describe_lease_state(lease),
                            describe_lease_expiry(lease), describe_drop_count(lease),
                            describe_lease_rate(lease), describe_traffic(lease)});
  }
  if (leases.empty()) section.paragraph = "No leases.";
  return section;
}

// Appends the columns "State", "Round trip" and "Clock offset".
TableRow append_connection(TableRow row, const Json& node) {
  if (!node.at("connected")) {
    row.insert(row.end(), {"DISCONNECTED", "-", "-"});
  } else {
    row.insert(row.end(),
               {node.value("recording", true) ? "connected" : "NOT RECORDING",
                fmt::format("{:.1f} ms", node.at("round_trip_ms").get<double>()),
                fmt::format("{:+} ms", std::lround(node.at("clock_offset_ms").get<double>()))});
  }
  return row;
}

Section describe_probes(const Json& probes) {
  Section section{.title = "Probes",
                  .column_names = {"Link", "Kind", "State", "Round trip", "Clock offset",
                                   "Coverage", "In", "Out"}};
  for (const Json& probe : probes) {
    TableRow row = append_connection({probe.at("link"), probe.at("kind")}, probe);
    if (probe.at("connected")) {
      row.insert(row.end(), {format_percentage(probe.at("coverage_fraction")),
                             describe_packet_and_bit_rate(probe, "inbound"),
                             describe_packet_and_bit_rate(probe, "outbound")});
    }
    section.rows.push_back(std::move(row));
  }
  return section;
}

Section describe_sampled_links(const Json& links) {
  Section section{.title = "Sampled links", .column_names = {"Link", "Kind", "Exporter"}};
  for (const Json& link : links)
    section.rows.push_back(
        {link.at("link"), link.at("kind"), link.at("receiving") ? "sending" : "SILENT"});
  return section;
}

Section describe_enforcers(const Json& enforcers) {
  Section section{.title = "Enforcers", .column_names = {"Name", "State", "Rules"}};
  for (const Json& enforcer : enforcers) {
    if (!enforcer.at("connected")) {
      section.rows.push_back({enforcer.at("name"), "DISCONNECTED", "-"});
      continue;
    }
    const char* state = enforcer.value("warnings", Json()).empty() ? "connected" : "DEGRADED";
    section.rows.push_back(
        {enforcer.at("name"), enforcer.at("data_plane_ready") ? state : "DATA PLANE DOWN",
         enforcer.at("rule_count").dump() + " of " + enforcer.at("max_rule_count").dump()});
  }
  return section;
}

Section describe_peer_managers(const Json& status) {
  Section section{
      .title = "Other managers",
      .column_names = {"Member", "Manager", "State", "Round trip", "Clock offset", "Roster"}};
  const auto add_row = [&](TableRow row, const Json& peer) {
    section.rows.emplace_back(append_connection(std::move(row), peer))
        .push_back(peer.contains("roster_version") ? peer.at("roster_version").dump() : "-");
  };
  for (const Json& replica : status.at("replicas"))
    add_row({"(replica)", replica.at("name")}, replica);
  const MemberDirectory members(status.at("neighbors"));
  for (const Json& neighbor : status.at("neighbors"))
    add_row({members.get_label(neighbor.at("asn")), neighbor.at("manager")}, neighbor);
  return section;
}

Section describe_disconnections(const Json& status) {
  Section section{.title = "Disconnected nodes",
                  .column_names = {"Node", "Last answer", "Consequence"}};
  for (const auto& [list, role, name_field] : {std::tuple{"probes", "probe", "link"},
                                               {"enforcers", "enforcer", "name"},
                                               {"replicas", "replica", "name"},
                                               {"neighbors", "manager", "manager"}}) {
    for (const Json& node : status.at(list)) {
      if (node.at("connected")) continue;
      const Json& time = node.at("last_seen_unix_s");
      const std::string member = node.contains("asn") ? " of " + describe_asn(node.at("asn")) : "";
      section.rows.push_back(
          {fmt::format("{} {}{}", role, node.at(name_field).get<std::string>(), member),
           time.is_null() ? "none since the start" : format_unix_time(time),
           node.at("consequence")});
    }
  }
  return section;
}

Section describe_prefix_settings(const Json& entries) {
  Section section{.title = "Prefix settings",
                  .column_names = {"Prefix", "Capacity", "Never limited"}};
  for (const Json& entry : entries) {
    const std::vector<std::string> sources = entry.at("never_limit_sources");
    section.rows.push_back({entry.at("prefix"), describe_packet_and_bit_rate(entry, "capacity"),
                            sources.empty() ? "-" : fmt::to_string(fmt::join(sources, ", "))});
  }
  return section;
}

std::string describe_audited_lease(const Json& lease) {
  std::string requester = "for " + describe_asn(lease.at("requester_asn"));
  if (lease.at("destination").is_null()) return requester;
  return fmt::format("{} on {}: {}, {}, {} matches, {}", requester,
                     lease.at("link").get<std::string>(), describe_traffic(lease),
                     describe_lease_rate(lease), lease.at("match_count").dump(),
                     describe_lease_state(lease));
}

std::string describe_configuration_change(const Json& change) {
  const auto describe_value = [&](const char* field) -> std::string {
    return change.at(field).is_null() ? "(none)" : change.at(field);
  };
  return fmt::format("{}: {} -> {}", change.value("name", ""), describe_value("old_value"),
                     describe_value("new_value"));
}

std::string describe_incident_record(const Json& record) {
  if (record.contains("text")) {
    std::string text = record.at("text");
    std::ranges::replace(text, '\n', ' ');
    return text;
  }
  std::vector<std::string> parts;
  if (record.contains("vector")) {
    parts.push_back(record.contains("destination") ? describe_traffic(record)
                                                   : record.at("vector").get<std::string>());
  }
  if (record.contains("override")) {
    const Json& choice = record.at("override");
    parts.push_back(fmt::format("{} of {}: {}", describe_link(choice),
                                describe_asn(choice.at("asn")), describe_override(choice)));
  }
  if (record.contains("tolerated_automatic")) parts.emplace_back("tolerated automatic");
  for (const std::string name : {"observed", "tolerated", "baseline", "peak"}) {
    if (record.contains(name + "_pps"))
      parts.push_back(name + " " + describe_rate(record.at(name + "_pps")));
  }
  return fmt::to_string(fmt::join(parts, ", "));
}

Section describe_cursor(const Json& response, std::string_view subject) {
  const Json& cursor = get_field(response, "next");
  if (cursor.is_null()) return {};
  return {.paragraph =
              fmt::format("For older {}, add --before {}", subject, cursor.get<std::string>())};
}

}  // namespace

Document describe_incident_list(const Json& response) {
  Section section{.column_names = {"ID", "State", "Traffic", "Opened", "Offered", "Delivered",
                                   "Entries", "Undecided", "Limits", "Unreached"}};
  for (const Json& incident : response.at("incidents")) {
    const auto describe_current_rate = [&](const char* field) {
      return incident.at("state") == "open" ? describe_measured_rate(incident, field) : "-";
    };
    const auto describe_count = [&](size_t count) {
      return incident.value("findings_omitted", false) ? "-" : std::to_string(count);
    };
    section.rows.push_back({incident.at("id"), incident.at("state"), describe_traffic(incident),
                            format_unix_time(incident.at("opened_unix_s")),
                            describe_current_rate("offered"), describe_current_rate("delivered"),
                            describe_count(incident.at("ingress").size()),
                            describe_count(incident.at("undecided").size()),
                            describe_count(count_limits_in_force(incident)),
                            describe_count(incident.at("unreached").size())});
  }
  if (section.rows.empty()) section.paragraph = "No incidents.";
  return {section, describe_history(response), describe_cursor(response, "incidents")};
}

Document describe_lease_list(const Json& response) {
  Document document = {describe_leases(response.at("leases"))};
  if (!response.at("complete")) {
    document.push_back(
        {.paragraph = "Warning: an enforcer is disconnected; it may hold other leases."});
  }
  return document;
}

Document describe_decision(const Json& response) {
  return {describe_leases(response.at("leases")),
          {.paragraph = fmt::format(
               "The decision is stored on {} manager(s){}{}.", response.at("copy_count").dump(),
               response.at("stored_by_enforcer") ? " and the enforcer" : "",
               response.at("applied") ? ", and applied"
                                      : ", but the data plane has NOT confirmed it yet")}};
}

Document describe_status(const Json& response) {
  const std::vector<std::string> prefixes = response.at("prefixes");
  return {{.title = fmt::format("Manager {} of {}", response.at("name").get<std::string>(),
                                describe_asn(response.at("asn"))),
           .properties = {{"State", response.at("ready") ? "ready" : "DEGRADED"},
                          {"History", response.at("history")},
                          {"Roster", fmt::format("version {}, {} members",
                                                 response.at("roster_version").dump(),
                                                 response.at("member_count").dump())},
                          {"Prefixes", fmt::to_string(fmt::join(prefixes, ", "))}}},
          describe_probes(response.at("probes")),
          describe_sampled_links(response.value("sampled_links", Json::array())),
          describe_enforcers(response.at("enforcers")),
          describe_peer_managers(response),
          describe_disconnections(response),
          describe_prefix_settings(response.at("prefix_settings"))};
}

Document describe_session(const Json& response) {
  const Json& prefixes = response.at("prefixes");
  return {{.properties = {
               {"Name", response.at("name")},
               {"Role", response.at("role")},
               {"Member", describe_asn(response.at("asn"))},
               {"Prefixes",
                prefixes.is_null()
                    ? "all"
                    : fmt::to_string(fmt::join(prefixes.get<std::vector<std::string>>(), ", "))}}}};
}

Document describe_sign_out(const Json& response) {
  const Json& name = response.at("signed_out");
  return {{.paragraph = name.is_null()
                            ? "This token is no session, so it stays valid."
                            : "The sessions of " + name.get<std::string>() + " have ended."}};
}

Document describe_audit_log(const Json& response) {
  Section section{.column_names = {"Time", "Actor", "Action", "Incident", "Detail"}};
  for (const Json& record : response.at("records")) {
    const auto add_row = [&](const Json& subject, const std::string& detail) {
      section.rows.push_back({format_unix_time(record.at("unix_s")), record.at("actor"),
                              record.at("action"), subject.value("incident_id", "-"), detail});
    };
    const Json leases = record.value("leases", Json::array());
    for (const Json& lease : leases) add_row(lease, describe_audited_lease(lease));
    const Json changes = record.value("changes", Json::array());
    for (const Json& change : changes) add_row(record, describe_configuration_change(change));
    if (leases.empty() && changes.empty()) add_row(record, describe_incident_record(record));
  }
  if (section.rows.empty()) section.paragraph = "No records.";
  return {section, describe_history(response), describe_cursor(response, "records")};
}

Section describe_history(const Json& response) {
  if (response.at("history") == "current") return {};
  return {.paragraph = "Warning: this replica cannot confirm that its history is current."};
}

}  // namespace bifrost
