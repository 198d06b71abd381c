// Checks each alert's status, applies the checks of its entries, and measures its outcome.
#include <algorithm>

#include "lab/report/checks.h"
#include "lab/report/innocence.h"

namespace bifrost::lab {
namespace {

void check_alert_status(const GroundTruth& truth, const AlertSpec& alert, const Json& event,
                        Report& report) {
  const int status = event.at("status");
  const double sent_s = event.at("t_s");
  const double response_s = event.at("response_s");
  const TimeSet uptime = truth.get_faults().get_any_manager_uptime(alert.asn);
  const bool is_excused = (status == 0 || status == 503) &&
                          !covers_interval(uptime, sent_s, response_s) &&
                          !find_window(uptime & make_time_set(sent_s, response_s), kOrderSeconds);
  const bool is_expected =
      may_protect(truth.get_scenario().get_network(alert.asn), alert.destination)
          ? status / 100 == 2
          : status == 403;
  if (!is_expected && !is_excused) {
    add_violation(report, "alert", "alert {}: unexpected status {}", alert.id, status);
  }
}

std::optional<double> find_last_time(const std::vector<EntryReport>& entries,
                                     std::optional<double> EntryReport::* field) {
  std::optional<double> last_s;
  for (const EntryReport& entry : entries) {
    if (!entry.exemption.empty()) continue;
    if (!(entry.*field)) return std::nullopt;
    last_s = std::max(last_s, entry.*field);
  }
  return last_s;
}

// Counts connections for clients, and dropped or delivered packets for other flows. A packet that
// is in flight at `to_s` is neither.
std::optional<double> measure_loss(const Selection& parts, double from_s, double to_s) {
  LossCounts counts;
  for (const auto& [stream, side_index, fraction] : select_counted(parts)) {
    if (stream->flow->has_clients()) {
      counts.offered_count += fraction * stream->connections.sum_counts(from_s, to_s - 1);
      counts.lost_count += fraction * stream->failed_connections.sum_counts(from_s, to_s - 1);
    } else {
      counts.offered_count += fraction * stream->delivered.sum_counts(from_s, to_s);
      for (const CountSeries& drops : stream->drops) {
        const double dropped_count = fraction * drops.sum_counts(from_s, to_s);
        counts.offered_count += dropped_count;
        counts.lost_count += dropped_count;
      }
    }
  }
  counts.lost_count = std::max(0.0, counts.lost_count);
  return counts.get_fraction();
}

void measure_rates(const GroundTruth& truth, const OpenIncident& incident, IncidentReport& result) {
  const CountSeries delivered_counts = sum_series(incident.packets, &Stream::delivered);
  if (const int second = std::floor(incident.sent_s) - 1; second >= 0) {
    result.delivered_before_pps = delivered_counts.get_count(second);
  }
  const Selection floods = select_floods(incident.packets);
  const TimeSet flood_times =
      merge_active_times(floods) & make_time_set(incident.sent_s, incident.end_s);
  if (!result.limited_s || flood_times.empty()) return;
  const double from_s = std::ceil(flood_times.begin()->lower() + *result.limited_s + 1);
  const double to_s = std::floor(
      std::min<double>(flood_times.rbegin()->upper(), truth.get_traffic().get_counted_end()));
  if (from_s >= to_s) return;
  result.delivered_after_pps = delivered_counts.sum_counts(from_s, to_s) / (to_s - from_s);
  result.flood_removed_fraction = measure_loss(floods, from_s, to_s);
  result.legitimate_lost_fraction = measure_loss(
      select_legitimate(truth.get_traffic().select_packets({incident.filter.destination})), from_s,
      to_s);
}

void add_band_entry(const GroundTruth& truth, const OpenIncident& incident, const Selection& parts,
                    BandCounts& counts) {
  const double to_s = std::min<double>(incident.end_s, truth.get_traffic().get_counted_end());
  ++counts.entry_count;
  counts.limited_count += std::ranges::any_of(
      truth.list_rules(parts, incident.filter.destination), [&](const RuleInterval* rule) {
        return rule->begin_s < incident.end_s && rule->end_s > incident.sent_s;
      });
  counts.packets.offered_count +=
      sum_arrivals(select_counted(parts)).sum_counts(incident.sent_s, to_s);
  counts.packets.lost_count += sum_drops(parts).sum_counts(incident.sent_s, to_s);
}

// A floodless entry is in the band if L2 leaves it unprotected at some time during the incident.
void count_floodless_entries(const GroundTruth& truth, const OpenIncident& incident,
                             Report& report) {
  std::set<LinkSide> sides;
  for (const StreamPart& part :
       select_active(select_legitimate(incident.packets), incident.sent_s, incident.end_s)) {
    if (const auto side = find_entry_side(truth.get_scenario(), part.get_hop()))
      sides.insert(*side);
  }
  for (const LinkSide& side : sides) {
    if (has_flood(truth, side, incident.filter, incident.sent_s - kFloodlessSeconds,
                  incident.end_s)) {
      continue;
    }
    if (is_always_protected(truth, side, incident.filter, incident.sent_s, incident.end_s)) {
      ++report.band.protected_count;
    } else {
      add_band_entry(truth, incident,
                     select_legitimate(truth.get_traffic().select_packets(incident.filter, side)),
                     report.band.floodless);
    }
  }
}

IncidentReport check_incident(const GroundTruth& truth, const AlertSpec& alert, const Json& event,
                              Report& report) {
  IncidentReport result{alert.id, alert.asn, alert.destination, event.at("status"),
                        event.at("t_s")};
  result.acknowledged_s = event.value("response_s", result.sent_s) - result.sent_s;
  check_alert_status(truth, alert, event, report);
  if (result.status / 100 != 2) return result;
  const Scenario& scenario = truth.get_scenario();
  const OpenIncident incident(truth, alert, event);
  const bool is_merged = result.status == 200;  // Another alert counts its entries.
  const std::vector<FloodEntry> entries = list_flood_entries(truth, incident);
  const std::map<Asn, int> hop_counts = scenario.count_hops(alert.asn);
  for (const FloodEntry& entry : entries) {
    const EntryReport& entry_report =
        result.entries.emplace_back(check_progress(truth, incident, entry, report));
    if (entry_report.is_in_band && !is_merged) {
      add_band_entry(truth, incident, entry.floods, report.band.flooded);
    }
    if (!entry_report.exemption.empty()) continue;
    report.band.due_count += is_merged ? 0 : 1;
    result.propagation_delay_s = std::max(result.propagation_delay_s,
                                          hop_counts.at(entry.asn) * scenario.round_trip_ms / 2000);
  }
  check_attribution(truth, incident, entries, report);
  check_clients(truth, incident, entries, report);
  if (!is_merged) count_floodless_entries(truth, incident, report);
  std::ranges::stable_sort(result.entries, std::greater(), &EntryReport::share);
  result.named_s = find_last_time(result.entries, &EntryReport::named_s);
  result.timeline_named_s = find_last_time(result.entries, &EntryReport::timeline_named_s);
  result.limited_s = find_last_time(result.entries, &EntryReport::limited_s);
  measure_rates(truth, incident, result);
  return result;
}

}  // namespace

void check_incidents(const GroundTruth& truth, Report& report) {
  for (const AlertSpec& alert : truth.get_scenario().alerts) {
    if (const EventList& events = truth.list_events("alert", alert); !events.empty()) {
      report.incidents.push_back(check_incident(truth, alert, events[0], report));
    } else if (alert.at_s <= truth.get_scenario().duration_s) {
      add_violation(report, "lab", "the history lacks alert {}", alert.id);
    }
  }
}

}  // namespace bifrost::lab
