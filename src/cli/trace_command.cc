#include "cli/trace_command.h"

#include <ranges>
#include <set>

#include "api/incident_report.h"
#include "api/path_diagram.h"
#include "api/route.h"
#include "cli/trace_significance.h"
#include "common/files.h"
#include "common/protocol_limits.h"
#include "trace/unreached.h"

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

struct TracePath {
  std::set<std::string> link_ends;
  double expected_false_matches = 0;

  bool contains_link(const Json& link) const { return link_ends.contains(format_link_end(link)); }
  bool matches_packet(const Json& packet) const {
    return std::ranges::any_of(packet.at("matches"),
                               [&](const Json& link) { return contains_link(link); });
  }
};

TracePath find_path(const Json& trace, const CaptureIndex& capture) {
  const PacketCopies copies = count_packet_copies(trace, capture);
  TracePath path;
  for (const Json& link : trace.at("links")) {
    if (!is_link_significant(trace, link, copies)) continue;
    path.link_ends.insert(format_link_end(link));
    path.expected_false_matches += link.value("expected_false_matches", 0.0);
  }
  return path;
}

PacketCounts count_packets(const Json& trace, const TracePath& path) {
  PacketCounts counts{.total = trace.at("packets").size() + trace.at("skipped").size()};
  for (const Json& packet : trace.at("packets")) {
    if (path.matches_packet(packet)) {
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

// Returns the capture timestamp from which packets are known to be within the retention window.
std::optional<WallTime> find_retention_start(const Json& trace, const CaptureIndex& capture) {
  const TracePath path = find_path(trace, capture);
  // An expired packet also matches the digest of a later copy.
  std::map<size_t, WallTime> last_copy_times;
  for (const Json& packet : trace.at("packets")) {
    const auto& [time, first_copy_index] = capture.at(packet.at("index"));
    if (!time || !path.matches_packet(packet)) continue;
    WallTime& last_time = last_copy_times[first_copy_index];
    last_time = std::max(last_time, *time);
  }
  if (last_copy_times.empty()) return std::nullopt;
  const auto times = std::views::values(last_copy_times);
  return find_earliest_true_match({times.begin(), times.end()}, path.expected_false_matches);
}

// A trace at any time ignores the timestamps, so it reports an expired packet as not seen.
void mark_expired_packets(const CaptureIndex& capture, const Json& members,
                          std::optional<WallTime> retention_start, Json& trace) {
  std::set<uint32_t> asns;
  for (const Json& member : members) asns.insert(member.at("asn").get<uint32_t>());
  bool has_expired_packets = false;
  for (Json& packet : trace.at("packets")) {
    const std::optional<WallTime> time = capture.at(packet.at("index")).time;
    if (!time || time >= retention_start || !packet.at("matches").empty()) continue;
    packet["expired"] = true;
    packet["unknown"] = asns;
    has_expired_packets = true;
  }
  if (!has_expired_packets) return;
  for (const Json& member : trace.at("unreached")) asns.erase(member.at("asn").get<uint32_t>());
  UnreachedTracker unreached;
  for (const uint32_t asn : asns) unreached.add_expired(Asn{asn});
  for (const UnreachedMember& member : unreached.get_members())
    trace["unreached"].push_back(member);
  trace["complete"] = false;
}

struct TraceUpload {
  std::string capture;
  std::optional<Prefix> source;
};

Result<Json> request_trace(ApiClient& client, const TraceUpload& upload, bool is_any_time) {
  std::string target = is_any_time ? "/v1/traces?time=any" : "/v1/traces";
  if (upload.source) target += fmt::format("{}source={}", is_any_time ? '&' : '?', *upload.source);
  return client.fetch_json({"POST", target, upload.capture});
}

// Returns the result of --time any if it finds packets that `trace` missed, and otherwise `trace`.
Result<Json> widen_trace(ApiClient& client, const TraceUpload& upload, const CaptureIndex& index,
                         const Json& members, Json trace) {
  const PacketCounts counts = count_packets(trace, find_path(trace, index));
  const bool has_missing_packets = counts.found < trace.at("packets").size() ||
                                   counts.skipped_by_reason.contains("future_timestamp");
  const bool has_wrong_times = trace.value("timestamps_ignored", false);
  if (!has_missing_packets && !has_wrong_times) return trace;

  BIFROST_ASSIGN(Json wider_trace, request_trace(client, upload, true));
  if (!has_wrong_times &&
      !has_significant_gain(trace, wider_trace, count_packet_copies(wider_trace, index))) {
    return trace;
  }
  mark_expired_packets(index, members, find_retention_start(wider_trace, index), wider_trace);
  fmt::print(stderr,
             "note: packets were seen at other times than the capture's timestamps; showing the "
             "result of --time any\n");
  return wider_trace;
}

// Returns the retention start for `wider_trace`, the result of --time any. The capture's clock
// counts as correct unless a trace at its timestamps misses packets of `wider_trace`.
Result<WallTime> fetch_retention_start(ApiClient& client, const TraceUpload& upload,
                                       const CaptureIndex& index, const Json& wider_trace) {
  if (const std::optional<WallTime> start = find_retention_start(wider_trace, index)) {
    BIFROST_ASSIGN(const Json trace, request_trace(client, upload, false));
    if (trace.value("timestamps_ignored", false) ||
        has_significant_gain(trace, wider_trace, count_packet_copies(wider_trace, index))) {
      return *start;
    }
  }
  BIFROST_ASSIGN(const Json status, client.fetch_json({"GET", "/v1/status"}));
  return WallTime(from_seconds(status.at("unix_s").get<double>())) - kRetentionWindow;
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
           "status\" lists, or with --source those from one of them.";
  }
  return "";
}

Document describe_trace(const Json& trace, const TracePath& path, const MemberDirectory& members) {
  const PacketCounts counts = count_packets(trace, path);
  const PathLabels labels{[&](uint32_t asn) { return members.get_label(asn); },
                          [&](const Json& link) {
                            return fmt::format("{} of {}", link.at("match_count").dump(),
                                               trace.at("packets").size());
                          }};
  Json path_links = Json::array();
  Section other_matches{.title = "Matches that chance explains"};
  for (const Json& link : trace.at("links")) {
    if (path.contains_link(link)) {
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
                                 const std::string& time, const std::string& source) {
  TraceUpload upload;
  if (!source.empty()) {
    BIFROST_ASSIGN(upload.source, parse_prefix(source));
  }
  BIFROST_ASSIGN(upload.capture, read_file(file == "-" ? "/dev/stdin" : file, kMaxCaptureBytes));
  BIFROST_ASSIGN(Json trace, request_trace(client, upload, time == "any"));
  BIFROST_ASSIGN(const CaptureIndex index, index_capture(upload.capture));
  BIFROST_ASSIGN(const Json roster, client.fetch_json({"GET", "/v1/members"}));
  const Json& members = roster.at("members");
  if (time == "auto") {
    BIFROST_ASSIGN(trace, widen_trace(client, upload, index, members, std::move(trace)));
  }
  const auto is_unmatched = [](const Json& packet) { return packet.at("matches").empty(); };
  if (time == "any" && std::ranges::any_of(trace.at("packets"), is_unmatched)) {
    BIFROST_ASSIGN(const WallTime start, fetch_retention_start(client, upload, index, trace));
    mark_expired_packets(index, members, start, trace);
  }
  std::string text =
      render_text(describe_trace(trace, find_path(trace, index), MemberDirectory(members)));
  return CommandOutput{std::move(trace), std::move(text)};
}

}  // namespace bifrost
