#include "manager/trace_result.h"

#include <fmt/format.h>

#include <nlohmann/json.hpp>

// The packet lists reach tens of megabytes, so they are written without a JSON tree. Link names
// and reasons need no escaping.
namespace bifrost {
namespace {

// Each element was written with a trailing comma.
void close_array(std::string& text) {
  if (text.back() == ',') text.pop_back();
  text += ']';
}

// Returns the part of a packet's element that follows its index.
std::string format_outcome(const TraceOutcome& outcome) {
  std::string text = R"(,"matches":[)";
  for (const TraceMatch& match : outcome.matches) {
    text += fmt::format(R"({{"asn":{},"link":"{}","direction":"{}"}},)", match.asn.value,
                        match.link.value, to_string(match.direction));
  }
  close_array(text);
  text += R"(,"unknown":[)";
  for (const Asn asn : outcome.unknown) text += fmt::format("{},", asn.value);
  close_array(text);
  text += outcome.is_expired ? R"(,"expired":true},)" : "},";
  return text;
}

nlohmann::json summarize_links(const std::vector<TraceOutcome>& outcomes) {
  std::map<TraceMatch, size_t> match_counts;
  for (const TraceOutcome& outcome : outcomes) {
    for (const TraceMatch& match : outcome.matches) match_counts[match] += outcome.packet_count;
  }
  auto links = nlohmann::json::array();
  for (const auto& [match, match_count] : match_counts) {
    nlohmann::json& link = links.emplace_back();
    link["asn"] = match.asn.value;
    link["link"] = match.link.value;
    link["direction"] = to_string(match.direction);
    link["kind"] = to_string(match.kind);
    link["match_count"] = match_count;
    if (match.kind == wire::LINK_KIND_MEMBER) link["peer_asn"] = match.peer_asn.value;
  }
  return links;
}

}  // namespace

size_t estimate_json_size(const TraceOutcome& outcome) {
  size_t size = (outcome.matches.empty() ? 88 : 64) + 11 * outcome.unknown.size();
  for (const TraceMatch& match : outcome.matches) size += 48 + match.link.value.size();
  return size * outcome.packet_count;
}

std::string format_json(const TraceResult& result) {
  std::string text =
      fmt::format(R"({{"complete":{},"unreached":{},"links":{},"skipped":[)", result.is_complete(),
                  nlohmann::json(result.unreached)
                      .dump(-1, ' ', false, nlohmann::json::error_handler_t::replace),
                  summarize_links(result.outcomes).dump());
  for (const SkippedPacket& packet : result.skipped) {
    text += fmt::format(R"({{"index":{},"reason":"{}"}},)", packet.index, packet.reason);
  }
  close_array(text);
  text += R"(,"packets":[)";

  std::vector<std::string> outcome_texts;
  size_t size = text.size();
  for (const TraceOutcome& outcome : result.outcomes) {
    outcome_texts.push_back(format_outcome(outcome));
    size += estimate_json_size(outcome);
  }
  text.reserve(size);
  for (const TracedPacket& packet : result.packets) {
    const fmt::format_int index(packet.index);
    text.append(R"({"index":)").append(index.data(), index.size());
    if (packet.may_be_merged) text += R"(,"may_be_merged":true)";
    text += outcome_texts[packet.outcome_index];
  }
  close_array(text);
  text += '}';
  return text;
}

}  // namespace bifrost
