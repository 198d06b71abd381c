#include "cli/trace_command.h"

#include <set>

#include "api/incident_report.h"
#include "api/path_diagram.h"
#include "api/route.h"
#include "cli/trace_significance.h"
#include "common/files.h"
#include "common/protocol_limits.h"

namespace bifrost {
namespace {

struct PacketCounts {
  size_t found = 0;
  size_t inconclusive = 0;  // False matches can explain all matches of these.
  size_t unknown = 0;
  size_t not_seen = 0;
  size_t expired = 0;
  size_t possibly_merged = 0;
  size_t total = 0;
  std::map<std::string, size_t> skipped_by_reason;
};

std::string format_link_end(const Json& link) {
  return fmt::format("AS{} {} {}", link.at("asn").dump(), link.at("link").get<std::string>(),
                     link.at("direction").get<std::string>());
}

PacketCounts count_packets(const Json& trace) {
  std::set<std::string> path_links;
  for (const Json& link : trace.at("links")) {
    if (is_link_significant(trace, link)) path_links.insert(format_link_end(link));
  }
  const auto is_on_path = [&](const Json& link) {
    return path_links.contains(format_link_end(link));
  };
  PacketCounts counts{.total = trace.at("packets").size() + trace.at("skipped").size()};
  for (const Json& packet : trace.at("packets")) {
    if (std::ranges::any_of(packet.at("matches"), is_on_path)) {
      ++counts.found;
    } else if (!packet.at("matches").empty()) {
      ++counts.inconclusive;
    } else if (packet.value("expired", false)) {
      ++counts.expired;
    } else if (packet.value("may_be_merged", false)) {
      ++counts.possibly_merged;
    } else {
      ++(packet.at("unknown").empty() ? counts.not_seen : counts.unknown);
    }
  }
  for (const Json& packet : trace.at("skipped")) ++counts.skipped_by_reason[packet.at("reason")];
  return counts;
}

Result<Json> request_trace(ApiClient& client, std::string capture, const std::string& time) {
  const std::string any_time_target = "/v1/traces?time=any";
  HttpRequest request{"POST", time == "any" ? any_time_target : "/v1/traces", std::move(capture)};
  BIFROST_ASSIGN(Json trace, client.fetch_json(request));
  const PacketCounts counts = count_packets(trace);
  const bool has_missing_packets = counts.found < trace.at("packets").size() ||
                                   counts.skipped_by_reason.contains("future_timestamp");
  if (time != "auto" || !has_missing_packets) return trace;

  request.target = any_time_target;
  BIFROST_ASSIGN(Json wider_trace, client.fetch_json(request));
  if (!has_significant_gain(trace, wider_trace)) return trace;
  fmt::print(stderr,
             "note: packets were seen at other times than the capture's timestamps; showing the "
             "result of --time any\n");
  return wider_trace;
}

Section describe_counts(const Json& trace, const PacketCounts& counts) {
  Section section{.title = fmt::format("Trace of {} packet(s)", counts.total),
                  .properties = {{"Found", std::to_string(counts.found)},
                                 {"Not seen", std::to_string(counts.not_seen)},
                                 {"Unknown", std::to_string(counts.unknown)},
                                 {"Expired", std::to_string(counts.expired)}}};
  if (counts.inconclusive > 0) {
    section.properties.emplace_back("Inconclusive", std::to_string(counts.inconclusive));
  }
  if (counts.possibly_merged > 0) {
    section.properties.emplace_back("Possibly merged", std::to_string(counts.possibly_merged));
  }
  for (const auto& [reason, count] : counts.skipped_by_reason) {
    section.properties.emplace_back("Skipped", fmt::format("{} ({})", count, reason));
  }
  if (trace.value("capture_truncated", false)) {
    section.properties.emplace_back("Capture", "ends inside a record, which was not traced");
  }
  section.properties.emplace_back("Complete", trace.at("complete") ? "yes" : "no");
  return section;
}

std::string get_hint(const Json& trace, const PacketCounts& counts) {
  if (counts.found > 0) return "";
  if (trace.contains("hint")) {
    return fmt::format(
        "Hint: probes keep digests for {} s, and this capture's timestamps are outside that "
        "window. Trace a fresh capture.",
        to_seconds(kRetentionWindow));
  }
  if (counts.skipped_by_reason.contains("foreign_destination")) {
    return "Hint: a member can trace only packets addressed to its own prefixes, which \"bifrost "
           "status\" lists.";
  }
  return "";
}

Document describe_trace(const Json& trace, const MemberDirectory& members) {
  const PacketCounts counts = count_packets(trace);
  const PathLabels labels{[&](uint32_t asn) { return members.get_label(asn); },
                          [&](const Json& link) {
                            return fmt::format("{} of {}", link.at("match_count").dump(),
                                               trace.at("packets").size());
                          }};
  Json path_links = Json::array();
  Section other_matches{.title = "Matches that chance explains"};
  for (const Json& link : trace.at("links")) {
    if (is_link_significant(trace, link)) {
      path_links.push_back(link);
    } else {
      other_matches.properties.emplace_back(format_link_end(link), labels.get_link_note(link));
    }
  }
  Document document = {describe_counts(trace, counts),
                       {.title = "Path, from the destination upstream",
                        .preformatted_lines = draw_path_tree(path_links, labels)}};
  if (!other_matches.properties.empty()) document.push_back(std::move(other_matches));
  add_unreached_sections(trace.at("unreached"), members, document);
  document.push_back({.paragraph = get_hint(trace, counts)});
  return document;
}

}  // namespace

Result<CommandOutput> trace_file(ApiClient& client, const std::string& file,
                                 const std::string& time) {
  BIFROST_ASSIGN(std::string capture,
                 read_file(file == "-" ? "/dev/stdin" : file, kMaxCaptureBytes));
  BIFROST_ASSIGN(Json trace, request_trace(client, std::move(capture), time));
  BIFROST_ASSIGN(const Json roster, client.fetch_json({"GET", "/v1/members"}));
  std::string text = render_text(describe_trace(trace, MemberDirectory(roster.at("members"))));
  return CommandOutput{std::move(trace), std::move(text)};
}

}  // namespace bifrost
