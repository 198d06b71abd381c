#include "lab/report/allowance.h"

#include <algorithm>

#include "lab/report/capacities.h"
#include "lab/report/distinctions.h"

namespace bifrost::lab {
namespace {

// Applies to every rate that the daemons estimate from samples.
constexpr double kEstimateFactor = 1.25;
// A rule passes twice the link's normal traffic, and so may each of its two client classes.
constexpr double kNormalFactor = 2;
constexpr double kMarginPps = 50;
// Of a flood that falls in neither client class, however many clients share its link.
constexpr double kMaxUnclassifiedFraction = 0.5;

// Returns the entry's highest share, in any second, of the floods that the victim can trace.
double find_max_share(const GroundTruth& truth, const OpenIncident& incident,
                      const FloodEntry& entry) {
  const Scenario& scenario = truth.get_scenario();
  const auto is_traceable = [&](const StreamPart& part) {
    return scenario.has_probe(part.get_hop().asn, part.get_hop().inbound_link) &&
           !list_probes(scenario, *part.stream, incident.alert.asn).empty() &&
           part.get_flow().vector == entry.floods[0].get_flow().vector;
  };
  const CountSeries total_counts =
      sum_series(filter_parts(select_floods(incident.packets), is_traceable), &Stream::scheduled);
  const CountSeries counts =
      sum_series(select_floods(truth.get_traffic().select_packets(incident.filter, *entry.side)),
                 &Stream::scheduled);
  double share = 0;
  for (int second = incident.sent_s - kRetentionSeconds; second < incident.end_s; ++second) {
    share =
        std::max(share, counts.get_count(second) / std::max(1.0, total_counts.get_count(second)));
  }
  return share;
}

}  // namespace

Allowance::Allowance(const GroundTruth& truth, const OpenIncident& incident,
                     const FloodEntry& entry, const DueTimes& due_times, const TimeSet& order_times)
    : incident_(incident) {
  const Scenario& scenario = truth.get_scenario();
  const Selection clients =
      select_legitimate(truth.get_traffic().select_packets(entry.filter, *entry.side));

  // A limit that rests on rates may pass up to the rate at which L4 demands one.
  const TimeSet due = due_times.due & make_time_set(incident.sent_s);
  const bool is_labelled = !due.empty() && contains_time(due_times.labelled, due.begin()->lower());
  legitimate_factor_ = is_labelled ? kEstimateFactor * kNormalFactor : kFloodPeakFactor;
  // L3 applies although the link's earlier peak is lost. Only the destination's bounds it.
  const bool has_lost_peak =
      !is_labelled && truth.get_faults().has_fault(entry.side->get_probe(), FaultEffect::kDiskLost,
                                                   -kNever, incident.end_s);
  legitimate_counts_ = sum_series(
      has_lost_peak ? select_legitimate(truth.get_traffic().select_packets(entry.filter)) : clients,
      &Stream::offered);

  const bool has_usable_signature =
      entry.has_header_value && scenario.get_network(entry.asn).rule_features == kAllRuleFeatures &&
      has_victim_history(truth, entry.floods, incident.alert.asn, incident.filter.destination,
                         incident.end_s);
  const Selection link_floods =
      select_floods(truth.get_traffic().select_packets(entry.filter, *entry.side));
  const bool has_usable_classes =
      is_labelled && sends_each_packet_once(link_floods) && has_random_sources(link_floods) &&
      std::ranges::all_of(clients, [&](const StreamPart& part) {
        return part.get_flow().retransmits &&
               can_use_classes(scenario, entry.asn, part.get_flow(), link_floods);
      });
  if (has_usable_classes) class_times_ = due_times.labelled;
  flood_peak_pps_ = sum_series(entry.floods, &Stream::scheduled).find_peak();
  if (!clients.empty() && !has_usable_signature) {
    const Prefix& destination = entry.floods[0].get_flow().destination;
    capacity_pps_ = std::ldexp(scenario.victim_answer_pps,
                               destination.address.get_bit_count() - destination.length);
    const DeclaredCapacities capacities(truth, incident.alert.asn, incident.filter.destination);
    capacity_pps_ = std::max(capacity_pps_, capacities.compute_max_pps(entry.floods));
  }
  // A share is estimated from samples.
  max_share_ = std::min(1.0, 2 * find_max_share(truth, incident, entry) + 0.05);
  index_tolerances(truth, order_times);
}

// A value applies until a later alert's has had the limit deadline to reach the router.
void Allowance::index_tolerances(const GroundTruth& truth, const TimeSet& order_times) {
  const Scenario& scenario = truth.get_scenario();
  const AlertSpec& own_alert = incident_.alert;
  tolerances_.emplace_back();
  for (const AlertSpec& alert : scenario.alerts) {
    if (alert.destination.overlaps(own_alert.destination) &&
        alert.request_body.contains("tolerated_pps")) {
      tolerances_.push_back({alert.request_body.at("tolerated_pps").get<double>(), alert.at_s});
    }
  }
  // The limits of other incidents may share the rule.
  if (std::ranges::any_of(scenario.alerts, [&](const AlertSpec& alert) {
        return alert.destination.overlaps(own_alert.destination) &&
               (alert.asn != own_alert.asn || get_alert_filter(alert) != incident_.filter);
      })) {
    return;
  }
  for (const AlertSpec& alert : scenario.alerts) {
    const Json* acknowledgment = truth.find_acknowledgment("alert", alert);
    if (acknowledgment == nullptr || alert.destination != own_alert.destination ||
        alert.at_s < own_alert.at_s || !alert.request_body.contains("tolerated_pps")) {
      continue;
    }
    const auto start_s =
        find_window(order_times & OpenIncident(truth, alert, *acknowledgment).driven_times &
                        make_time_set(acknowledgment->at("response_s")),
                    scenario.limit_deadline_s);
    if (!start_s) continue;
    for (Tolerance& tolerance : tolerances_) {
      if (tolerance.start_s >= alert.at_s) continue;
      tolerance.replaced_s = std::min(tolerance.replaced_s, *start_s);
      tolerance.end_s = tolerance.replaced_s + scenario.limit_deadline_s;
    }
  }
}

double Allowance::compute_max_pps(double time_s, size_t vector_count) const {
  const double flood_pps = incident_.flood_counts.find_peak(-kNever, time_s);
  const bool has_classes = contains_time(class_times_, time_s);
  const double default_pps =
      std::max(has_classes ? 0 : capacity_pps_,
               kDefaultToleratedShare *
                   std::max(flood_pps, incident_.alert.request_body.value("observed_pps", 0.0)));
  double tolerated_pps = 0;
  for (const Tolerance& tolerance : tolerances_) {
    if (time_s < tolerance.start_s || time_s >= tolerance.end_s) continue;
    tolerated_pps = std::max(tolerated_pps, tolerance.pps.value_or(default_pps));
  }
  const double legitimate_pps = legitimate_counts_.find_peak(-kNever, time_s);
  const double client_allowance_pps =
      has_classes ? std::min(kEstimateFactor * kNormalFactor * legitimate_pps,
                             kMaxUnclassifiedFraction * flood_peak_pps_)
                  : legitimate_factor_ * legitimate_pps;
  return client_allowance_pps + vector_count * kMarginPps +
         kEstimateFactor * max_share_ * tolerated_pps;
}

bool Allowance::is_tolerated(double from_s, double to_s) const {
  const double flood_pps = incident_.flood_counts.find_peak(from_s, to_s);
  return std::ranges::any_of(tolerances_, [&](const Tolerance& tolerance) {
    return tolerance.pps && kEstimateFactor * *tolerance.pps >= flood_pps &&
           tolerance.start_s <= to_s && tolerance.replaced_s > from_s;
  });
}

}  // namespace bifrost::lab
