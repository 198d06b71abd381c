#include "api/reflection_report.h"

#include <fmt/format.h>

#include "api/sample_header.h"

namespace bifrost {
namespace {

std::string describe_request_origin(const Json& entry, const MemberDirectory& members) {
  const std::string origin = entry.at("origin");
  if (origin == "boundary") return "unknown, behind " + members.get_label(entry.at("boundary_asn"));
  if (origin == "unprobed") return "an unprobed link of the member";
  return origin == "customer" ? "the member's customer" : "outside the alliance";
}

std::string describe_request_limit(const Json& entry) {
  const Json& limit = entry.at("limit");
  if (limit.is_null()) return entry.at("state");
  return fmt::format("{} at {}; dropped: {}", describe_lease_state(limit),
                     describe_lease_rate(limit), describe_drop_count(limit));
}

// The packets of a link whose far end is a member appear at both ends, so one is enough.
std::string describe_request_exits(const Json& path, const MemberDirectory& members) {
  std::vector<std::string> exits;
  for (const Json& link : path) {
    if (link.at("direction") == "out" && !link.contains("peer_asn"))
      exits.push_back(members.get_label(link.at("asn")) + " " + link.value("link", ""));
  }
  return exits.empty() ? "unknown" : fmt::to_string(fmt::join(exits, ", "));
}

void add_reflection_section(const Json& reflection, const MemberDirectory& members,
                            Document& document) {
  const Json& service = reflection.at("service");
  Section section{
      .title = fmt::format("Requests to {}port {}, from the victim's address",
                           service.is_null() ? "" : service.get<std::string>() + " reflectors on ",
                           reflection.at("port").dump()),
      .paragraph = reflection.at("explanation"),
      .properties = {{"Sampled reflectors", reflection.at("reflector_count").dump()}},
      .column_names = {"Member", "Link", "Sent from", "Peak", "Evidence", "Forgery", "Limit",
                       "Match"}};
  if (!reflection.at("entries").empty())
    section.properties.emplace_back("Leave toward them on",
                                    describe_request_exits(reflection.at("path"), members));
  Section proposals{.title = "Proposed rules on these requests (not in force)",
                    .column_names = {"Member", "Link", "Reason", "Command"}};
  for (const Json& entry : reflection.at("entries")) {
    section.rows.push_back({members.get_label(entry.at("asn")), bifrost::describe_link(entry),
                            describe_request_origin(entry, members),
                            describe_rate(entry.at("peak_pps")), describe_evidence(entry),
                            entry.at("forgery_proven") ? "proven" : "not proven",
                            describe_request_limit(entry), describe_traffic(entry)});
    if (entry.at("state") != "proposed") continue;
    proposals.rows.push_back({members.get_label(entry.at("asn")), bifrost::describe_link(entry),
                              entry.at("risk").is_null() ? "The prefix's mode is not automatic."
                                                         : entry.value("explanation", ""),
                              entry.at("command").is_null() ? "-" : entry.value("command", "")});
  }
  document.insert(document.end(), {std::move(section), std::move(proposals),
                                   describe_sample_headers(reflection.at("sample_headers"))});
  document.back().title = "Sampled requests";
  Document unreached;
  add_unreached_sections(reflection.at("unreached"), members, unreached);
  for (Section& each : unreached) {
    each.title = "About these requests: " + each.title;
    document.push_back(std::move(each));
  }
}

}  // namespace

void add_reflection_sections(const Json& incident, const MemberDirectory& members,
                             Document& document) {
  for (const Json& reflection : incident.value("reflections", Json::array()))
    add_reflection_section(reflection, members, document);
}

Document describe_spoofing_links(const Json& response) {
  Section section{.column_names = {"Link", "Now", "First", "Last", "Incidents", "Dropped", "Ports",
                                   "Forged sources", "Latest lease"}};
  for (const Json& link : response.at("links")) {
    section.rows.push_back(
        {describe_link(link), link.at("active") ? "active" : "-",
         format_unix_time(link.at("first_unix_s")), format_unix_time(link.at("last_unix_s")),
         link.at("incident_count").dump(), link.at("dropped_packet_count").dump(),
         fmt::to_string(fmt::join(link.at("ports").get<std::vector<int>>(), ", ")),
         fmt::to_string(fmt::join(link.at("sources").get<std::vector<std::string>>(), ", ")),
         link.at("lease_id")});
  }
  if (section.rows.empty()) section = {.paragraph = "No link of this member has proven spoofing."};
  return {section};
}

Document describe_source_trace(const Json& response) {
  const MemberDirectory members(response.at("members"));
  Section section{.title = "Entries of " + describe_traffic(response),
                  .column_names = {"Member", "Link", "Sent from", "Rate", "Evidence",
                                   "Not sent here", "Sent here", "Unknown"}};
  for (const Json& entry : response.at("entries")) {
    section.rows.push_back({members.get_label(entry.at("asn")), describe_link(entry),
                            describe_request_origin(entry, members),
                            describe_rate(entry.at("offered_pps")), describe_evidence(entry),
                            entry.at("unsent_count").dump(), entry.at("sent_count").dump(),
                            entry.at("unknown_count").dump()});
  }
  section.paragraph = fmt::format("{} packets were sampled.", response.at("sample_count").dump());
  if (!response.at("risk").is_null())
    section.paragraph +=
        " \"Not sent here\" proves no forgery. " + response.value("explanation", "");
  Document document = {std::move(section)};
  add_unreached_sections(response.at("unreached"), members, document);
  return document;
}

}  // namespace bifrost
