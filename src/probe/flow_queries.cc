#include "probe/flow_queries.h"

namespace bifrost {
namespace {

// `quoted_flow` is 0 unless `received` is an ICMP error with a quote.
FlowMatch find_recorded_match(const Recording& recording, const Sample& received,
                              FlowKey quoted_flow) {
  const auto find_match = [&](const FlowTable& table) {
    return quoted_flow != 0 ? table.find_quoted_match(quoted_flow, received.time)
                            : table.find_match(received);
  };
  const FlowMatch match = find_match(recording.flow_table);
  if (!match.is_forgotten || !recording.incident_flow_table) return match;
  const FlowTable* table = recording.incident_flow_table->find_table(received);
  if (table == nullptr) return match;
  const FlowMatch other = find_match(*table);
  return {std::max(match.role, other.role), std::max(match.sent_pps, other.sent_pps),
          other.is_forgotten};
}

}  // namespace

std::vector<FlowMatch> match_flows(RecorderGroup& recorders, Direction direction,
                                   std::span<const Sample> received,
                                   std::span<const FlowKey> quoted_flows) {
  // The capture thread waits for one chunk at a time.
  constexpr size_t kChunkSize = 512;
  std::vector<FlowMatch> matches(received.size());
  for (size_t start = 0; start < received.size(); start += kChunkSize) {
    recorders.visit_recordings(direction, [&](const Recording& recording) {
      if (recording.flow_table.get_entry_count() == 0) return;
      for (size_t index = start; index < std::min(received.size(), start + kChunkSize); ++index) {
        matches[index].merge(find_recorded_match(recording, received[index],
                                                 quoted_flows.empty() ? 0 : quoted_flows[index]));
      }
    });
  }
  return matches;
}

void label_link_flows(RecorderGroup& recorders, Direction direction, Duration duration,
                      std::span<RetainedSample> packets) {
  std::vector<Sample> samples;
  std::vector<FlowKey> quoted_flows;
  std::vector<double> packet_counts;
  for (const RetainedSample& retained : packets) {
    samples.push_back(retained.sample);
    quoted_flows.push_back(retained.quoted_flow);
    packet_counts.push_back(1 / retained.probability);
  }
  const std::vector<FlowLabel> labels =
      label_flows({samples, quoted_flows, packet_counts, duration},
                  match_flows(recorders, kDirections[1 - direction], samples, quoted_flows));
  for (size_t index = 0; index < packets.size(); ++index) packets[index].flow = labels[index];
}

std::vector<wire::FlowReport> build_flow_reports(RecorderGroup& recorders, const Prefix& hosts,
                                                 TimePoint now) {
  const AddressRange range = to_address_range(hosts);
  const TimePoint last_second = std::chrono::floor<std::chrono::seconds>(now) - 1s;
  std::vector<wire::FlowReport> reports;
  for (const Direction direction : kDirections) {
    bool has_flows = false;
    std::map<TimePoint, AnswerCounts> seconds;
    recorders.visit_recordings(direction, [&](const Recording& recording) {
      has_flows |= recording.flow_table.count_answers(range, seconds);
    });
    if (!has_flows) continue;
    AnswerCounts peak_counts{};
    for (const auto& [start, counts] : seconds)
      std::ranges::transform(peak_counts, counts, peak_counts.begin(), std::ranges::max);
    wire::FlowReport& report = reports.emplace_back();
    report.set_direction(direction);
    report.mutable_answer_pps()->Assign(seconds[last_second].begin(), seconds[last_second].end());
    report.mutable_peak_answer_pps()->Assign(peak_counts.begin(), peak_counts.end());
  }
  return reports;
}

}  // namespace bifrost
