// Gives a handwritten or altered history the traffic that its rules would have let through.
#pragma once

#include <algorithm>

#include "lab/report/ground_truth.h"

namespace bifrost::lab {

// Treats packets as a fluid: a rule drops the same fraction of every stream that it matches, and so
// does a victim. Clients do not retransmit, and client classes only add to a rule's rate.
class FluidTraffic {
 public:
  explicit FluidTraffic(const GroundTruth& truth) : truth_(truth) {
    const auto add_rule = [&](const RuleInterval& rule) {
      Selection parts = select_counted(truth.get_traffic().select_packets(rule.filter, rule.side));
      if (!parts.empty()) rules_.emplace_back(&rule, std::move(parts));
    };
    std::ranges::for_each(truth.get_rules(), add_rule);
    std::ranges::for_each(truth.get_source_rules(), add_rule);
    // Upstream rules come first.
    std::ranges::stable_sort(rules_, {},
                             [](const auto& rule) { return rule.second[0].side_index; });
  }

  // Appends the "traffic" events of one second.
  void count_second(int second, std::vector<Json>& events) const {
    const auto add_event = [&](const Stream& stream, Asn asn, Json counts) {
      counts["flow"] = stream.flow->id;
      counts["path"] = stream.path - stream.flow->paths.data();
      events.push_back({{"event", "traffic"},
                        {"t_s", second + 1},
                        {"start_s", second},
                        {"asn", asn.value},
                        {"flows", Json::array({std::move(counts)})}});
    };
    std::map<const Stream*, double> counts;
    for (const Stream& stream : truth_.get_traffic().get_streams()) {
      if (stream.syn_stream == nullptr) counts[&stream] = stream.scheduled.get_count(second);
    }
    for (const auto& [rule, parts] : rules_) {
      const double fraction = compute_drop_fraction(*rule, parts, counts, second);
      if (fraction <= 0) continue;
      for (const StreamPart& part : parts) {
        const double count = fraction * part.fraction * counts[part.stream];
        counts[part.stream] -= count;
        const Json drop = {
            {"link", rule->side.link}, {"direction", rule->side.direction}, {"count", count}};
        add_event(*part.stream, rule->side.asn, {{"drops", Json::array({drop})}});
      }
    }
    std::map<Prefix, double> syn_counts;
    for (const auto& [stream, count] : counts) {
      if (stream->flow->vector == wire::VECTOR_TCP_SYN)
        syn_counts[stream->flow->destination] += count;
    }
    for (const auto& [stream, count] : counts) {
      const FlowSpec& flow = *stream->flow;
      const double answered_fraction =
          flow.vector == wire::VECTOR_TCP_SYN
              ? std::min(1.0, truth_.get_scenario().victim_answer_pps /
                                  std::max(1.0, syn_counts[flow.destination]))
              : 0;
      add_event(*stream, stream->sides.back().asn,
                {{"offered_count", stream->scheduled.get_count(second)},
                 {"delivered_count", count},
                 {"answered_count", answered_fraction * count}});
    }
  }

 private:
  static double compute_drop_fraction(const RuleInterval& rule, const Selection& parts,
                                      const std::map<const Stream*, double>& counts, int second) {
    const double from_s = std::max<double>(second, rule.begin_s);
    const double to_s = std::min<double>(second + 1, rule.end_s);
    double count = 0;
    for (const StreamPart& part : parts) count += part.fraction * counts.at(part.stream);
    if (from_s >= to_s || count == 0) return 0;
    const auto next_update =
        std::ranges::upper_bound(rule.updates, from_s, {}, &RuleUpdate::time_s);
    return (to_s - from_s) * (1 - std::prev(next_update)->rate_pps / count);
  }

  const GroundTruth& truth_;
  std::vector<std::pair<const RuleInterval*, Selection>> rules_;
};

// Replaces the "traffic" events, and orders the history by time.
inline void recompute_traffic(const Scenario& scenario, std::vector<Json>& events) {
  const auto sort_events = [&] {
    std::ranges::stable_sort(events, {}, [](const Json& event) { return event.value("t_s", 0.0); });
  };
  std::erase_if(events, [](const Json& event) { return event.at("event") == "traffic"; });
  sort_events();
  std::vector<Json> traffic_events;
  const GroundTruth truth(scenario, events);
  const FluidTraffic traffic(truth);
  for (int second = 0; second < scenario.duration_s; ++second) {
    traffic.count_second(second, traffic_events);
  }
  std::ranges::move(traffic_events, std::back_inserter(events));
  sort_events();
}

}  // namespace bifrost::lab
