#include "bench/alternatives/onset_rule.h"

#include <ranges>

#include "lab/report/ground_truth.h"
#include "lab/router/forwarder.h"

namespace bifrost::bench {
namespace {

using lab::CountSeries;

constexpr int kTicksPerSecond = 20;
constexpr int kRateSeconds = 2;
constexpr int kBaselineSeconds = 10;
constexpr int kMinHistorySeconds = 5;
constexpr double kOnsetToleratedFraction = 0.005;
constexpr double kCountDeviations = 3;
constexpr Duration kOnsetHoldTime = 60s;

// One vector of one alert.
class OnsetRule {
 public:
  struct EntryLimit {
    lab::LinkSide side;
    double rate_pps = 0;
  };

  OnsetRule(const lab::Scenario& scenario, const lab::AlertSpec& alert, Vector vector)
      : alert_(alert),
        filter_{alert.destination, vector},
        first_second_(static_cast<int>(std::ceil(-scenario.warm_up_s))) {
    for (const lab::FlowSpec& flow : scenario.flows) {
      if (!flow.is_attack || flow.predates_probes || flow.vector != vector ||
          !flow.destination.overlaps(alert.destination)) {
        continue;
      }
      flood_start_ = std::min(flood_start_.value_or(INT_MAX), static_cast<int>(flow.start_s));
    }
  }

  const TrafficFilter& get_filter() const { return filter_; }

  void count_packet(const lab::LinkSide& entry, int second) {
    entries_[entry].add_count(second, 1);
    total_.add_count(second, 1);
  }

  // Returns the entries that flood at the start of `second`.
  std::vector<EntryLimit> decide_limits(int second) {
    if (second < alert_.at_s || second >= alert_.close_s.value_or(lab::kNever)) return {};
    if (!onset_) onset_ = find_onset(second);
    if (!onset_) return {};
    const double tolerated_pps = alert_.request_body.value(
        "tolerated_pps", kOnsetToleratedFraction * total_.find_peak(*onset_, second));
    if (get_rate(total_, second) <= 2 * get_baseline(total_) + tolerated_pps) return {};

    std::multimap<double, EntryLimit> excesses;
    for (const auto& [side, counts] : entries_) {
      const double rate_pps = get_rate(counts, second);
      const double baseline_pps = get_baseline(counts);
      const double rate_error = kCountDeviations * std::sqrt(rate_pps / kRateSeconds);
      const double baseline_error = kCountDeviations * std::sqrt(baseline_pps / kBaselineSeconds);
      if (rate_pps - rate_error > 2 * (baseline_pps + baseline_error)) {
        excesses.emplace(rate_pps - 2 * baseline_pps, EntryLimit{side, baseline_pps});
      }
    }
    std::vector<EntryLimit> limits;
    double excess_sum_pps = 0;
    for (const auto& [excess_pps, limit] : excesses) {
      excess_sum_pps += excess_pps;
      if (excess_sum_pps > tolerated_pps) limits.push_back(limit);
    }
    for (EntryLimit& limit : limits) {
      limit.rate_pps += tolerated_pps / static_cast<double>(limits.size());
    }
    return limits;
  }

 private:
  static double get_rate(const CountSeries& counts, int end_second, int length = kRateSeconds) {
    return counts.sum_counts(end_second - length, end_second) / length;
  }

  // The highest of the mean rates over the 1, 3 and 10 s before `end_second`.
  double get_earlier_rate(const CountSeries& counts, int end_second) const {
    double rate_pps = 0;
    for (const int length : {1, 3, kBaselineSeconds}) {
      if (end_second - length < first_second_) break;
      rate_pps = std::max(rate_pps, get_rate(counts, end_second, length));
    }
    return rate_pps;
  }

  double get_baseline(const CountSeries& counts) const { return get_earlier_rate(counts, *onset_); }

  // Without a flood that began under the probes, it is the latest doubling of the victim's rate.
  // Traffic with too short a history is all flood.
  std::optional<int> find_onset(int now_second) const {
    if (flood_start_) return *flood_start_ < now_second ? flood_start_ : std::nullopt;
    if (now_second - first_second_ < kMinHistorySeconds) return first_second_;
    for (int second = now_second - 1; second > first_second_; --second) {
      if (total_.get_count(second) > 2 * get_earlier_rate(total_, second)) return second;
    }
    return std::nullopt;
  }

  const lab::AlertSpec& alert_;
  TrafficFilter filter_;
  int first_second_;
  std::optional<int> flood_start_;
  std::optional<int> onset_;
  CountSeries total_;
  std::map<lab::LinkSide, CountSeries> entries_;
};

// An alert without a vector gets the true ones, or SYNs if there is no flood.
std::set<Vector> list_alert_vectors(const lab::Scenario& scenario, const lab::AlertSpec& alert) {
  if (alert.vector) return {*alert.vector};
  std::set<Vector> vectors;
  for (const lab::FlowSpec& flow : scenario.flows) {
    if (flow.is_attack && flow.destination.overlaps(alert.destination)) vectors.insert(flow.vector);
  }
  return vectors.empty() ? std::set{wire::VECTOR_TCP_SYN} : vectors;
}

class OnsetRulePlayer {
 public:
  explicit OnsetRulePlayer(const lab::Scenario& scenario) : scenario_(scenario) {
    for (const lab::AlertSpec& alert : scenario.alerts) {
      for (const Vector vector : list_alert_vectors(scenario, alert)) {
        rules_.emplace_back(scenario, alert, vector);
      }
    }
    const lab::Forwarder::Outputs outputs{
        .get_mirror = [](const std::string& /*link*/, Direction /*direction*/) { return nullptr; },
        .get_next_hop =
            [this](Asn asn) {
              return std::bind_front(&OnsetRulePlayer::forward_packet, this, asn);
            },
        .on_delivery = [](const lab::Packet& /*packet*/) {}};
    for (const lab::NetworkSpec& network : scenario.networks) {
      const auto table = tables_.try_emplace(
          network.asn, network, std::bind_front(&OnsetRulePlayer::record_event, this, "rule"));
      forwarders_.try_emplace(network.asn, scenario, network.asn, table.first->second,
                              from_seconds(1.0 / kTicksPerSecond), outputs);
    }
  }

  std::vector<lab::Json> play_scenario() {
    for (auto second = static_cast<int>(std::floor(-scenario_.warm_up_s));
         second < scenario_.duration_s; ++second) {
      for (OnsetRule& rule : rules_) {
        for (const auto& limit : rule.decide_limits(second)) set_rule(rule.get_filter(), limit);
      }
      for (int tick = 1; tick <= kTicksPerSecond; ++tick) run_tick(second, tick);
      for (auto& [asn, forwarder] : forwarders_) {
        record_event("traffic",
                     {{"asn", asn.value}, {"start_s", second}, {"flows", forwarder.take_counts()}});
      }
    }
    record_event("end", lab::Json::object());
    return std::move(history_);
  }

 private:
  TimePoint get_time() const { return TimePoint(from_seconds(now_s_ + scenario_.warm_up_s + 1)); }

  void record_event(const char* type, lab::Json fields) {
    fields.update({{"event", type}, {"t_s", now_s_}});
    history_.push_back(std::move(fields));
  }

  void forward_packet(Asn asn, const lab::Packet& packet) {
    forwarders_.at(asn).forward_packet(packet, now_s_, get_time());
  }

  void set_rule(const TrafficFilter& filter, const OnsetRule::EntryLimit& limit) {
    const Direction direction =
        limit.side.direction == "in" ? wire::DIRECTION_IN : wire::DIRECTION_OUT;
    const Rule rule{.match = {{limit.side.link}, direction, filter},
                    .rate = {std::max({1.0, limit.rate_pps, scenario_.get_min_rate_pps()})},
                    .expiry = get_time() + kOnsetHoldTime};
    tables_.at(limit.side.asn)
        .execute_command({.operation = SocketOperation::kSet, .rule = rule}, get_time());
  }

  void run_tick(int second, int tick) {
    const double previous_s = std::exchange(now_s_, second + 1.0 * tick / kTicksPerSecond);
    std::vector<lab::Packet> packets;
    for (auto& [asn, forwarder] : forwarders_) {
      tables_.at(asn).advance_time(get_time());
      forwarder.generate_packets(previous_s, now_s_, get_time(), packets);
    }
    std::ranges::shuffle(packets, random_);
    for (const lab::Packet& packet : packets) {
      const lab::Hop& hop = scenario_.flows[packet.flow_index].paths[packet.path_index].hops[0];
      const std::optional<lab::LinkSide> entry = lab::find_entry_side(scenario_, hop);
      const DigestInput input = build_digest_input(packet.spec);
      for (OnsetRule& rule : rules_) {
        if (entry && rule.get_filter().matches(input)) rule.count_packet(*entry, second);
      }
      forward_packet(hop.asn, packet);
    }
  }

  const lab::Scenario& scenario_;
  double now_s_ = std::floor(-scenario_.warm_up_s);
  lab::Random random_{scenario_.seed};
  std::vector<OnsetRule> rules_;
  std::map<Asn, lab::RuleTable> tables_;
  std::map<Asn, lab::Forwarder> forwarders_;
  std::vector<lab::Json> history_;
};

}  // namespace

std::vector<lab::Json> play_onset_rule(const lab::Scenario& scenario) {
  return OnsetRulePlayer(scenario).play_scenario();
}

}  // namespace bifrost::bench
