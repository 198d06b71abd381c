#include "manager/trace_result.h"

#include <fmt/format.h>

#include <nlohmann/json.hpp>

// The packet lists reach hundreds of megabytes, so they are written without a JSON tree. Link names
// and reasons need no escaping.
namespace bifrost {
namespace {

// Every connection may hold one chunk before the server has counted it toward its memory limit.
constexpr size_t kJsonChunkBytes = 64 << 10;

// Each element was written with a trailing comma.
void close_array(std::string& text) {
  if (text.back() == ',') text.pop_back();
  text += ']';
}

// Starts the element at `position` of a packet list.
void open_element(size_t position, uint32_t packet_index, std::string& text) {
  const fmt::format_int digits(packet_index);
  text.append(position == 0 ? R"({"index":)" : R"(,{"index":)")
      .append(digits.data(), digits.size());
}

nlohmann::json summarize_links(const TraceResult& result) {
  std::vector<size_t> match_counts(result.links.size());
  for (const TraceOutcome& outcome : result.outcomes) {
    for (const uint32_t index : outcome.link_indexes) match_counts[index] += outcome.packet_count;
  }
  auto links = nlohmann::json::array();
  for (const auto& [match, index] : result.link_indexes) {
    nlohmann::json& link = links.emplace_back();
    link["asn"] = match.asn.value;
    link["link"] = match.link.value;
    link["direction"] = to_string(match.direction);
    link["kind"] = to_string(match.kind);
    link["match_count"] = match_counts[index];
    link["expected_false_matches"] = result.false_match_rates[index] * result.packets.size();
    if (match.kind == wire::LINK_KIND_MEMBER) link["peer_asn"] = match.peer_asn.value;
  }
  return links;
}

// Returns the object's text up to the first element of "skipped".
std::string format_summary(const TraceResult& result) {
  nlohmann::json summary = {{"complete", result.is_complete()},
                            {"unreached", result.unreached},
                            {"links", summarize_links(result)},
                            {"searched_link_count", result.searched_link_count}};
  if (result.is_capture_truncated) summary["capture_truncated"] = true;
  if (result.ignores_timestamps) summary["timestamps_ignored"] = true;
  if (!result.hint.empty()) summary["hint"] = result.hint;
  std::string text = summary.dump(-1, ' ', false, nlohmann::json::error_handler_t::replace);
  text.back() = ',';
  return text + R"("skipped":[)";
}

}  // namespace

uint32_t TraceResult::add_link(const TraceMatch& match) {
  const auto [entry, is_new] = link_indexes.try_emplace(match, links.size());
  if (is_new) links.push_back(match);
  false_match_rates.resize(links.size());
  return entry->second;
}

size_t TraceResult::estimate_json_size(const TraceOutcome& outcome) const {
  size_t size = (outcome.link_indexes.empty() ? 88 : 64) + 11 * outcome.unknown.size();
  for (const uint32_t index : outcome.link_indexes) size += 48 + links[index].link.value.size();
  return size * outcome.packet_count;
}

size_t estimate_memory_size(const TraceOutcome& outcome) {
  constexpr size_t kAllocationOverheadBytes = 32;
  return sizeof(outcome) + kAllocationOverheadBytes +
         outcome.link_indexes.capacity() * sizeof(uint32_t) +
         outcome.unknown.capacity() * sizeof(Asn);
}

size_t estimate_memory_size(const TraceResult& result) {
  size_t size =
      result.packets.size() * sizeof(TracedPacket) + result.skipped.size() * sizeof(SkippedPacket);
  for (const TraceOutcome& outcome : result.outcomes) size += estimate_memory_size(outcome);
  return size;
}

TraceJsonWriter::TraceJsonWriter(std::shared_ptr<const TraceResult> result)
    : result_(std::move(result)) {
  for (const TraceMatch& match : result_->links) {
    link_texts_.push_back(fmt::format(R"({{"asn":{},"link":"{}","direction":"{}"}},)",
                                      match.asn.value, match.link.value,
                                      to_string(match.direction)));
  }
}

std::string TraceJsonWriter::read_chunk() {
  std::string text = std::exchange(is_started_, true) ? "" : format_summary(*result_);
  while (!is_done_ && text.size() < kJsonChunkBytes) {
    if (skipped_count_ < result_->skipped.size()) {
      const SkippedPacket& packet = result_->skipped[skipped_count_];
      open_element(skipped_count_++, packet.index, text);
      text.append(R"(,"reason":")").append(packet.reason).append("\"}");
    } else if (!std::exchange(is_in_packet_list_, true)) {
      text += R"(],"packets":[)";
    } else if (packet_count_ < result_->packets.size()) {
      append_packet(result_->packets[packet_count_], text);
    } else {
      text += "]}";
      is_done_ = true;
    }
  }
  return text;
}

void TraceJsonWriter::append_packet(const TracedPacket& packet, std::string& text) {
  open_element(packet_count_++, packet.index, text);
  if (packet.may_be_merged) text += R"(,"may_be_merged":true)";
  if (std::exchange(outcome_index_, packet.outcome_index) != packet.outcome_index) {
    outcome_text_ = format_outcome(result_->outcomes[outcome_index_]);
  }
  text += outcome_text_;
}

// Returns the part of a packet's element that follows its index.
std::string TraceJsonWriter::format_outcome(const TraceOutcome& outcome) const {
  std::string text = R"(,"matches":[)";
  for (const uint32_t index : outcome.link_indexes) text += link_texts_[index];
  close_array(text);
  text += R"(,"unknown":[)";
  for (const Asn asn : outcome.unknown) text.append(fmt::format_int(asn.value).c_str()) += ',';
  close_array(text);
  text += outcome.is_expired ? R"(,"expired":true})" : "}";
  return text;
}

}  // namespace bifrost
