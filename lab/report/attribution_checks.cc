// L1: an entry of 100 traced samples is listed with its share of them, a verdict and a reason.
#include <algorithm>

#include "lab/report/checks.h"
#include "lab/report/distinctions.h"

namespace bifrost::lab {
namespace {

class AttributionChecker {
 public:
  AttributionChecker(const GroundTruth& truth, const OpenIncident& incident, Report& report)
      : truth_(truth), incident_(incident), report_(report) {}

  void check_incident(const std::vector<FloodEntry>& entries) {
    const EventList& events = truth_.list_events("incident", alert_);
    for (const Json& event : events) {
      visit_listed_entries(event, [&](const Json& entry) { check_entry(event, entry); });
    }
    if (events.empty()) return;
    for (const FloodEntry& entry : entries) check_listing(events.back(), entry);
  }

 private:
  // True if every sample until `time_s` had the same chance of being drawn and traced.
  bool is_unbiased(double time_s) const {
    return is_fully_probed_ &&
           !overlaps_interval(truth_.get_faults().get_fault_times(FaultEffect::kDisconnected),
                              -kNever, time_s);
  }

  void check_entry(const Json& event, const Json& entry) {
    const LinkSide side = get_link_side(entry);
    listed_sides_.insert(side);
    if (entry.at("match_count") < kMinEntryPacketCount || reported_sides_.contains(side)) return;
    const double time_s = event.at("t_s");
    const double share = entry.at("share");
    std::string fault;
    if (!entry.contains("verdict") || entry.value("reason", "unspecified") == "unspecified") {
      fault = "without a verdict or a reason";
    } else if (share <= 0) {
      fault = fmt::format("with {} matches and no share", entry.at("match_count").dump());
    } else if (is_unbiased(time_s) && is_named(entry) && !is_widened(event, alert_)) {
      // 100 samples give a share to within 40%, at four standard deviations.
      const double end_s = std::min(time_s, incident_.end_s);
      auto [min, max] = find_share_range(side, end_s);
      min = std::min(min, compute_initial_share(side, entry.at("match_count"), end_s).value_or(1));
      if (share < 0.5 * min || share > 1.5 * max) {
        fault = fmt::format("with a share of {:.3f}; expected {:.3f} to {:.3f}", share, min, max);
      }
    }
    if (fault.empty()) return;
    reported_sides_.insert(side);
    add_violation(report_, "L1", "alert {}: {} was listed at {:.2f} s {}", alert_.id,
                  format_link_side(side), time_s, fault);
  }

  // The history does not show when the samples were taken. Returns the side's highest share in any
  // second since the oldest possible sample, and its lowest in any second since its flood began or
  // in the 60 s that end with one.
  std::pair<double, double> find_share_range(const LinkSide& side, double time_s) const {
    const Selection parts = truth_.get_traffic().select_packets(incident_.filter, side);
    const CountSeries counts = sum_series(parts, &Stream::offered);
    // Uploaded samples lack the ACKs of handshakes.
    const CountSeries counts_without_acks = sum_series(select_counted(parts), &Stream::offered);
    const TimeSet flood_times = merge_active_times(select_floods(parts));
    // A reentry's share depends on the limits upstream.
    const bool has_reentry =
        std::ranges::any_of(parts, [](const StreamPart& part) { return part.side_index > 1; });
    if (has_reentry || !overlaps_interval(flood_times, -kNever, time_s)) return {0, 1};
    double min = 1;
    double max = 0;
    const auto compute_share = [](const CountSeries& part, const CountSeries& total, double from_s,
                                  double to_s) {
      const double total_count = total.sum_counts(from_s, to_s);
      return total_count > 0 ? std::optional(part.sum_counts(from_s, to_s) / total_count)
                             : std::nullopt;
    };
    for (int second = incident_.sent_s - kRetentionSeconds; second < time_s; ++second) {
      max = std::max(
          {max, compute_share(counts, total_counts_, second, second + 1).value_or(0),
           compute_share(counts_without_acks, total_counts_without_acks_, second, second + 1)
               .value_or(0)});
      if (second + 1 <= flood_times.begin()->lower()) continue;
      for (const double from_s : {1.0 * second, second - kRetentionSeconds}) {
        min = std::min(
            min, compute_share(counts_without_acks, total_counts_, from_s, second + 1).value_or(1));
      }
    }
    return {min, max};
  }

  // Sampling may end within a second. If the side's flood began in the 10 s before `time_s`,
  // returns its share of the 60 s that ended when it had sent `match_count` packets.
  std::optional<double> compute_initial_share(const LinkSide& side, double match_count,
                                              double time_s) const {
    const Selection floods =
        select_floods(truth_.get_traffic().select_packets(incident_.filter, side));
    const double start_s = find_next_start(merge_active_times(floods), time_s - kEvidenceSeconds);
    const CountSeries counts = sum_series(floods, &Stream::offered);
    if (start_s > time_s) return std::nullopt;
    for (int to_s = std::floor(start_s) + 1; to_s < time_s + 1; ++to_s) {
      const double from_s = to_s - kRetentionSeconds;
      const double later_count = counts.sum_counts(from_s, to_s) - match_count;
      if (later_count >= 0)
        return match_count / (total_counts_.sum_counts(from_s, to_s) - later_count);
    }
    return std::nullopt;
  }

  // An entry must have been listed if twice the promised number of samples is expected to be its.
  void check_listing(const Json& event, const FloodEntry& entry) const {
    const double time_s = std::min(event.at("t_s").get<double>(), incident_.end_s);
    if (!entry.side || listed_sides_.contains(*entry.side) || !is_unbiased(time_s) ||
        is_widened(event, alert_))
      return;
    const double from_s = incident_.sent_s - kEvidenceSeconds;
    const double to_s = time_s - truth_.get_scenario().name_deadline_s;
    if (to_s < incident_.sent_s) return;
    const double count = sum_series(entry.floods, &Stream::delivered).sum_counts(from_s, to_s);
    const double share = count / std::max(1.0, total_counts_.sum_counts(from_s, time_s));
    const double sample_count = share * event.at("body").value("used_sample_count", 0.0);
    if (share < kMinEntryShare || std::min(count, sample_count) < 2 * kMinEntryPacketCount) return;
    add_violation(report_, "L1", "alert {}: {} had about {:.0f} of the samples, and was not listed",
                  alert_.id, format_link_side(*entry.side), sample_count);
  }

  const GroundTruth& truth_;
  const OpenIncident& incident_;
  Report& report_;
  const AlertSpec& alert_ = incident_.alert;
  const CountSeries total_counts_ = sum_series(incident_.packets, &Stream::offered);
  const CountSeries total_counts_without_acks_ =
      sum_series(select_counted(incident_.packets), &Stream::offered);
  const bool is_fully_probed_ = std::ranges::all_of(incident_.packets, [&](const StreamPart& part) {
    const Scenario& scenario = truth_.get_scenario();
    return !part.get_flow().distinct_packet_count &&
           scenario.has_probe(part.get_hop().asn, part.get_hop().inbound_link) &&
           scenario.has_probe(alert_.asn, part.stream->sides.back().link);
  });
  std::set<LinkSide> listed_sides_;
  std::set<LinkSide> reported_sides_;  // Each gives at most one violation.
};

}  // namespace

void check_attribution(const GroundTruth& truth, const OpenIncident& incident,
                       const std::vector<FloodEntry>& entries, Report& report) {
  AttributionChecker(truth, incident, report).check_incident(entries);
}

}  // namespace bifrost::lab
