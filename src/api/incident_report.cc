#include "api/incident_report.h"

#include <fmt/format.h>

#include <set>

#include "api/path_diagram.h"
#include "api/reflection_report.h"
#include "api/sample_header.h"
#include "api/timeline_report.h"

namespace bifrost {
namespace {

std::string describe_change(const Json& unix_s, const Json& actor) {
  return fmt::format("{} by {}", format_unix_time(unix_s), actor.get<std::string>());
}

std::string describe_handshakes(const Json& incident) {
  const Json& usual = incident.at("usual_handshakes_per_s");
  return fmt::format("{:.1f}/s; before the incident {}",
                     incident.at("handshakes_per_s").get<double>(),
                     usual.is_null() ? "unknown" : fmt::format("{:.1f}/s", usual.get<double>()));
}

Section describe_overview(const Json& incident, const MemberDirectory& members) {
  Section section{.title = "Incident " + incident.at("id").get<std::string>()};
  auto& properties = section.properties;
  properties.emplace_back("State", incident.at("state"));
  properties.emplace_back("Traffic", describe_traffic(incident));
  if (const std::string mode = incident.value("mode", "automatic"); mode != "automatic")
    properties.emplace_back("Mode", mode);
  properties.emplace_back("Member", members.get_label(incident.at("asn")));
  if (const std::string contact = members.get_contact(incident.at("asn")); !contact.empty()) {
    properties.emplace_back("Contact", contact);
  }
  properties.emplace_back("Opened",
                          describe_change(incident.at("opened_unix_s"), incident.at("opened_by")));
  if (incident.at("state") == "closed") {
    properties.emplace_back(
        "Closed", describe_change(incident.at("closed_unix_s"), incident.at("closed_by")));
  }
  const std::string suffix = incident.at("state") == "closed" ? " at close" : "";
  for (const auto& [name, field] : {std::pair<std::string, std::string>{"Peak rate", "peak"},
                                    {"Offered rate" + suffix, "offered"},
                                    {"Delivered rate" + suffix, "delivered"},
                                    {"Tolerated rate", "tolerated"},
                                    {"Capacity", "capacity"}}) {
    if (std::string rates = describe_packet_and_bit_rate(incident, field); rates != "-")
      properties.emplace_back(name, std::move(rates));
  }
  if (!incident.at("handshakes_per_s").is_null()) {
    properties.emplace_back("Clients' handshakes" + suffix, describe_handshakes(incident));
  }
  if (const std::vector<std::string> sources = incident.at("never_limit_sources");
      !sources.empty()) {
    properties.emplace_back("Never limited", fmt::to_string(fmt::join(sources, ", ")));
  }
  properties.emplace_back(
      "Samples", fmt::format("{} used, {} not needed", incident.at("used_sample_count").dump(),
                             incident.at("unused_sample_count").dump()));
  return section;
}

std::string describe_peer(const Json& peer) {
  std::vector<std::string> parts;
  if (peer.contains("asn")) parts.push_back("AS" + peer.at("asn").dump());
  for (const char* field : {"mac", "description"}) {
    if (peer.contains(field)) parts.push_back(peer.at(field));
  }
  return fmt::to_string(fmt::join(parts, " "));
}

Section describe_entries(std::string title, const Json& entries, const MemberDirectory& members) {
  Section section{
      .title = std::move(title),
      .column_names = {"Member", "Link", "Share", "Offered", "Evidence", "Verdict", "Reason"}};
  for (const Json& entry : entries) {
    const std::string link = entry.at("link");
    section.rows.push_back(
        {members.get_label(entry.at("asn")),
         entry.at("direction") == "in" ? describe_link(entry) : "unknown; leaves on " + link,
         format_percentage(entry.at("share")), describe_packet_and_bit_rate(entry, "offered"),
         describe_evidence(entry), entry.at("verdict"), entry.at("explanation")});
  }
  return section;
}

Section describe_boundaries(const Json& boundaries, const MemberDirectory& members) {
  Section section{.title = "Boundaries (the trace cannot see further upstream)",
                  .column_names = {"Last seen at", "Link", "Share", "Upstream member", "Contact"}};
  for (const Json& boundary : boundaries) {
    section.rows.push_back({members.get_label(boundary.at("asn")), boundary.at("link"),
                            format_percentage(boundary.at("share")),
                            members.get_label(boundary.value("boundary_asn", 0U)),
                            boundary.at("contact")});
  }
  return section;
}

Section describe_limits(const Json& limits, const MemberDirectory& members) {
  Section section{.title = "Limits",
                  .column_names = {"Member", "Link", "Placement", "State", "Expires in", "Dropped",
                                   "Legitimate loss", "Member's evidence", "Rate", "Match"}};
  for (const Json& limit : limits) {
    const Json& loss = limit.at("legitimate_loss_fraction");
    section.rows.push_back(
        {members.get_label(limit.at("asn")), describe_link(limit), limit.at("placement"),
         describe_lease_state(limit), describe_lease_expiry(limit), describe_drop_count(limit),
         loss.is_null() ? "unknown" : format_percentage(loss), describe_evidence(limit),
         describe_lease_rate(limit), describe_traffic(limit)});
  }
  return section;
}

Section describe_shared_limits(const Json& limits, const MemberDirectory& members) {
  Section section{.title = "Limits for a wider prefix",
                  .column_names = {"Member", "Link", "Placement", "State"}};
  for (const Json& limit : limits) {
    section.rows.push_back({members.get_label(limit.at("asn")), describe_link(limit),
                            limit.at("placement"), limit.at("state")});
  }
  return section;
}

void add_harm_warnings(const Json& limits, const MemberDirectory& members, Document& document) {
  for (const Json& limit : limits) {
    if (!limit.at("harmful")) continue;
    document.push_back(
        {.paragraph = fmt::format(
             "Warning: the limit on {} of {} drops an estimated {} of that link's legitimate "
             "traffic. Raise the tolerated rate, or lift the limit.",
             describe_link(limit), members.get_label(limit.at("asn")),
             format_percentage(limit.at("legitimate_loss_fraction")))});
  }
}

void add_redirect(const Json& redirect, Document& document) {
  if (redirect.is_null()) return;
  const auto describe_load = [&](const std::string& unit, auto format_value) {
    const Json& capacity = redirect.at("capacity_" + unit);
    return format_value(redirect.at("offered_" + unit)) +
           (capacity.is_null() ? "" : " of " + format_value(capacity));
  };
  document.push_back(
      {.paragraph = fmt::format(
           "Redirect to the scrubber at link {}: {}. Its load without limits is {} and {}.{}",
           redirect.value("link", ""), describe_lease_state(redirect),
           describe_load("pps", [](double pps) { return format_rate(pps); }),
           describe_load("bps", [](double bps) { return format_bit_rate(bps); }),
           redirect.at("ineffective")
               ? " Warning: the flood still reached the victim, so it is limited in full."
               : "")});
}

void add_ineffective_rule_warnings(const Json& incident, const MemberDirectory& members,
                                   Document& document) {
  for (const char* list : {"ingress", "reentries"}) {
    for (const Json& entry : incident.at(list)) {
      if (entry.value("limit_state", Json()) != "ineffective") continue;
      document.push_back(
          {.paragraph = fmt::format("Warning: {} has a rule for link {}, but the flood "
                                    "still arrives from there. "
                                    "Its router may not apply the rule.",
                                    members.get_label(entry.at("asn")), entry.value("link", ""))});
    }
  }
}

Section describe_proposals(const Json& proposals, const MemberDirectory& members) {
  Section section{.title = "Proposed rules (not in force)",
                  .column_names = {"Member", "Link", "Matches", "Legitimate loss", "Rate", "Match",
                                   "Reason", "Command"}};
  for (const Json& proposal : proposals) {
    const Json& command = proposal.at("command");
    section.rows.push_back({members.get_label(proposal.at("asn")), describe_link(proposal),
                            describe_rate(proposal.at("matched_pps")),
                            format_percentage(proposal.at("legitimate_loss_fraction")),
                            describe_lease_rate(proposal), describe_traffic(proposal),
                            proposal.at("explanation"),
                            command.is_null() ? "-" : command.get<std::string>()});
  }
  return section;
}

Section describe_overrides(const Json& overrides, const MemberDirectory& members) {
  Section section{.title = "Operator's overrides", .column_names = {"Member", "Link", "Mode"}};
  for (const Json& choice : overrides) {
    section.rows.push_back(
        {members.get_label(choice.at("asn")), describe_link(choice), describe_override(choice)});
  }
  return section;
}

PathLabels make_path_labels(const Json& incident, const MemberDirectory& members) {
  const auto get_key = [](const Json& link) {
    return std::tuple<uint32_t, std::string, std::string>(link.at("asn"), link.at("link"),
                                                          link.at("direction"));
  };
  std::map<decltype(get_key(incident)), std::string> limit_notes;
  for (const Json& limit : incident.at("limits")) {
    limit_notes[get_key(limit)] += fmt::format("; limit {}, {}", describe_lease_rate(limit),
                                               limit.at("state").get<std::string>());
  }
  return {[&members](uint32_t asn) { return members.get_label(asn); },
          [get_key, limit_notes = std::move(limit_notes)](const Json& link) {
            const auto note = limit_notes.find(get_key(link));
            return describe_rate(link.at("offered_pps")) +
                   (note == limit_notes.end() ? "" : note->second);
          }};
}

}  // namespace

MemberDirectory::MemberDirectory(const Json& members) {
  for (const Json& member : members) members_[member.at("asn")] = member;
}

std::string MemberDirectory::get_label(uint32_t asn) const {
  const auto member = members_.find(asn);
  const std::string number = fmt::format("AS{}", asn);
  const std::string name = member == members_.end() ? "" : member->second.at("name");
  return name.empty() || name == number ? number : number + " " + name;
}

std::string MemberDirectory::get_contact(uint32_t asn) const {
  const auto member = members_.find(asn);
  return member == members_.end() ? "" : member->second.at("contact");
}

std::string describe_traffic(const Json& resource) {
  return resource.at("match").is_null() ? "-" : resource.at("match");
}

std::string describe_link(const Json& resource) {
  std::string link = resource.at("link");
  if (resource.at("direction") != "in") return link + " (outbound)";
  if (resource.value("covers_whole_port", false)) return link + " (whole port)";
  if (!resource.contains("peers")) return link;
  constexpr size_t kMaxListedPeerCount = 3;
  const Json& peers = resource.at("peers");
  std::vector<std::string> names;
  for (size_t index = 0; index < std::min(peers.size(), kMaxListedPeerCount); ++index) {
    std::string& name = names.emplace_back(describe_peer(peers[index]));
    if (const double share = peers[index].value("share", 1.0); share < 1)
      name += fmt::format(" ({})", share > 0 ? format_percentage(share) : "earlier");
  }
  if (peers.size() > names.size())
    names.push_back(fmt::format("{} more", peers.size() - names.size()));
  return fmt::format("{} at {}", fmt::join(names, ", "), link);
}

std::string describe_evidence(const Json& resource) {
  const uint64_t match_count = resource.at("match_count");
  const Json& bound = resource.at("false_match_bound");
  const std::string grade = resource.value("evidence_grade", "");
  if (match_count == 0 || !bound.is_number()) return grade.empty() ? "-" : grade;
  // A sampled link's own member counts its samples, and claims no bound.
  const std::string evidence = bound == 1 ? fmt::format("{} samples", match_count)
                                          : fmt::format("{} matches, p <= {:.0e}", match_count,
                                                        std::max(bound.get<double>(), 1e-300));
  return grade.empty() ? evidence : grade + ": " + evidence;
}

std::string describe_override(const Json& choice) {
  const std::string mode =
      choice.value("mode", "") + (choice.value("requests", false) ? " for the requests" : "");
  const std::string rates = describe_packet_and_bit_rate(choice, "rate");
  return rates == "-" ? mode : mode + " at " + rates;
}

std::string describe_lease_rate(const Json& lease) {
  if (lease.value("placement", "") == "redirect") return "redirect to the scrubber";
  std::string text = describe_packet_and_bit_rate(lease, "rate");
  const Json classes = lease.value("classes", Json::object());
  for (const std::string name : {"verified", "retransmitted"}) {
    if (const double pps = classes.value(name + "_pps", 0.0); pps > 0) {
      text += fmt::format(" + {} {}", format_rate(pps), name);
    }
  }
  return text;
}

std::string describe_drop_count(const Json& resource) {
  if (resource.contains("would_drop_packet_count")) {
    return "would drop " + resource.at("would_drop_packet_count").dump();
  }
  return resource.contains("dropped_packet_count") ? resource.at("dropped_packet_count").dump()
                                                   : "unknown";
}

std::string describe_lease_state(const Json& lease) {
  std::vector<std::string> notes;
  for (const char* field : {"refusal", "detail"}) {
    if (lease.contains(field)) notes.push_back(lease.at(field));
  }
  if (lease.contains("other_affected_links")) {
    const std::vector<std::string> links = lease.at("other_affected_links");
    notes.push_back(fmt::format("also on {}", fmt::join(links, ", ")));
  }
  const std::string state = lease.at("state");
  return notes.empty() ? state : fmt::format("{} ({})", state, fmt::join(notes, ": "));
}

std::string describe_lease_expiry(const Json& lease) {
  const double seconds = lease.at("expires_in_s");
  return seconds > 0 ? fmt::format("{:.0f} s", seconds) : "-";
}

std::string describe_measured_rate(const Json& object, const std::string& name) {
  return object.value(name + "_unknown", false) ? "unknown"
                                                : describe_rate(object.at(name + "_pps"));
}

std::string describe_packet_and_bit_rate(const Json& object, const std::string& name) {
  std::string packet_rate = describe_measured_rate(object, name);
  const Json bps = object.value(name + "_bps", Json());
  if (!bps.is_number() || object.value(name + "_unknown", false)) return packet_rate;
  return (object.at(name + "_pps").is_null() ? "" : packet_rate + ", ") + format_bit_rate(bps);
}

std::string describe_rate(const Json& pps) {
  return pps.is_number() ? format_rate(pps) : "-";
}

size_t count_limits_in_force(const Json& incident) {
  const Json& limits = incident.at("limits");
  return std::count_if(limits.begin(), limits.end(), [](const Json& limit) {
    return limit.at("state") == "active" || limit.at("state") == "announced";
  });
}

void add_unreached_sections(const Json& unreached, const MemberDirectory& members,
                            Document& document) {
  Section silent{.title = "Members that did not answer",
                 .column_names = {"Member", "Reason", "Contact", "Detail"}};
  Section partial{.title = "Members that answered with gaps (their matches count)",
                  .column_names = {"Member", "Reason", "Links"}};
  size_t expired_count = 0;
  size_t pending_count = 0;
  for (const Json& member : unreached) {
    const uint32_t asn = member.at("asn");
    if (member.at("reason") == "pending") {
      ++pending_count;
      continue;
    }
    if (!member.at("partial")) {
      silent.rows.push_back({members.get_label(asn), member.at("reason"), members.get_contact(asn),
                             member.value("detail", "")});
      continue;
    }
    if (member.at("reason") == "expired") {
      ++expired_count;
      continue;
    }
    std::map<std::string, std::set<std::string>> links_by_reason;
    for (const Json& gap : member.value("gaps", Json::array())) {
      links_by_reason[gap.at("reason")].insert(gap.at("link").get<std::string>());
    }
    for (const auto& [reason, links] : links_by_reason) {
      partial.rows.push_back(
          {members.get_label(asn), reason, fmt::to_string(fmt::join(links, ", "))});
    }
  }
  if (expired_count > 0) {
    partial.paragraph = fmt::format("Digests have expired at {} member(s).", expired_count);
  }
  if (pending_count > 0) {
    silent.paragraph = fmt::format("The answers of {} member(s) are pending.", pending_count);
  }
  document.push_back(std::move(silent));
  document.push_back(std::move(partial));
}

Document describe_incident(const Json& incident) {
  const MemberDirectory members(incident.at("members"));
  Document document = {describe_overview(incident, members)};
  if (const Json overload = incident.value("overload", Json()); !overload.is_null()) {
    document.push_back(
        {.paragraph = fmt::format("Warning: the victim receives {} of its capacity. {}",
                                  format_percentage(incident.at("capacity_fraction")),
                                  overload.value("explanation", ""))});
  }
  if (incident.value("shared", false)) {
    document.push_back({.paragraph = "This traffic is part of a wider incident, which the "
                                     "network's operator manages."});
  }
  add_harm_warnings(incident.at("limits"), members, document);
  add_ineffective_rule_warnings(incident, members, document);
  add_redirect(incident.value("redirect", Json()), document);
  document.push_back(describe_volumes(incident.value("volumes", Json())));
  document.push_back(describe_entries("Ingress", incident.at("ingress"), members));
  if (incident.at("ingress").empty()) document.back().paragraph = "No entry has a flood verdict.";
  for (const auto& [title, list] :
       {std::pair{"Reentries (after leaving the alliance elsewhere)", "reentries"},
        {"Undecided (limited only on an operator's order)", "undecided"},
        {"Other entries", "minor"}}) {
    document.push_back(describe_entries(title, incident.at(list), members));
  }
  document.insert(document.end(),
                  {describe_boundaries(incident.at("boundaries"), members),
                   describe_limits(incident.at("limits"), members),
                   describe_shared_limits(incident.value("shared_limits", Json::array()), members),
                   describe_proposals(incident.value("proposals", Json::array()), members),
                   describe_overrides(incident.at("overrides"), members),
                   {.title = "Path, from the victim upstream",
                    .preformatted_lines =
                        draw_path_tree(incident.at("path"), make_path_labels(incident, members))},
                   describe_sample_headers(incident.at("sample_headers"))});
  add_unreached_sections(incident.at("unreached"), members, document);
  add_reflection_sections(incident, members, document);
  return document;
}

std::string draw_incident_dot(const Json& incident) {
  const MemberDirectory members(incident.at("members"));
  return draw_path_dot(
      incident.at("path"), make_path_labels(incident, members),
      {"Incident " + incident.at("id").get<std::string>(), describe_traffic(incident)});
}

}  // namespace bifrost
