#include "lab/report/innocence.h"

#include <algorithm>
#include <ranges>

#include "lab/report/capacities.h"
#include "lab/report/distinctions.h"

namespace bifrost::lab {
namespace {

// True if the legitimate `flow` has a header value that all earlier traffic to `destination` lacks.
bool has_new_header_value(const GroundTruth& truth, const FlowSpec& flow,
                          const Prefix& destination) {
  const Scenario& scenario = truth.get_scenario();
  const double start_s = std::max(kFirstPeakSeconds - scenario.warm_up_s,
                                  find_history_end(truth, destination) - kPeakRiseSeconds);
  std::vector<const FlowSpec*> earlier_flows;
  for (const FlowSpec* other : truth.get_traffic().get_legitimate_flows()) {
    if (other->destination.overlaps(flow.destination) &&
        (other->predates_probes || other->start_s < start_s)) {
      earlier_flows.push_back(other);
    }
  }
  return std::ranges::count(earlier_flows, &flow) == 0 &&
         (flow.distinct_packet_count ||
          has_distinct_value(truth.get_traffic(), flow, earlier_flows));
}

// Evaluates the three conditions for the legitimate traffic of one vector on one link.
class ProtectionFinder {
 public:
  ProtectionFinder(const GroundTruth& truth, const LinkSide& side, const TrafficFilter& filter,
                   double time_s)
      : truth_(truth), side_(side), filter_(filter), time_s_(time_s) {
    for (const AlertSpec& alert : scenario_.alerts) {
      if (alert.at_s <= time_s && alert.destination.overlaps(filter.destination)) {
        victims_.insert(alert.asn);
        alert_filters_.insert(get_alert_filter(alert));
      }
    }
    if (victims_.empty() && !parts_.empty()) {  // A detector raised the alert.
      victims_.insert(parts_[0].stream->path->hops.back().asn);
      alert_filters_.insert(filter);
    }
  }

  const char* find_protection() const {
    if (are_handshakes_complete()) return "its handshakes were seen to complete";
    if (scenario_.is_gated && is_within_budget()) return "the destination was within its budget";
    if (std::ranges::any_of(active_parts_, [&](const StreamPart& part) {
          return resembles_flood(truth_, part, filter_.destination);
        })) {
      return nullptr;
    }
    if (is_within_peak()) return "its rate was within its earlier peak";
    if (is_outside_signatures() && !(scenario_.is_gated && may_clients_reach_a_capacity()))
      return "every flood had a header value that it lacks";
    return nullptr;
  }

 private:
  bool is_observed(const Stream& stream, double from_s) const {
    return std::ranges::all_of(victims_, [&](Asn victim) {
      return std::ranges::any_of(list_probes(scenario_, stream, victim), [&](const NodeId& probe) {
        return covers_interval(truth_.get_faults().get_uptime(probe), from_s, time_s_);
      });
    });
  }

  bool are_handshakes_complete() const {
    const double from_s = time_s_ - kEvidenceSeconds;
    double answered_count = 0;
    for (const StreamPart& part : active_parts_) {
      const Stream& syns =
          part.stream->syn_stream != nullptr ? *part.stream->syn_stream : *part.stream;
      if (!syns.flow->has_clients() || !syns.flow->has_visible_answers ||
          syns.flow->ack_loss_fraction > kMaxCompleteAckLoss || !is_observed(syns, from_s)) {
        return false;
      }
      answered_count += part.fraction * syns.answered.sum_counts(from_s, time_s_ - 1);
    }
    return answered_count >= 1;
  }

  // Retransmissions count, but not the bursts of a router that stalled.
  double find_recent_peak(const Selection& parts) const {
    const CountSeries offered_counts = sum_series(parts, &Stream::offered);
    const double from_s = time_s_ - kFloodlessSeconds;
    if (std::ranges::any_of(parts, [](const auto& part) { return part.get_flow().retransmits; })) {
      return offered_counts.find_peak(from_s, time_s_);
    }
    return sum_series(parts, &Stream::scheduled).find_peak(from_s, time_s_);
  }

  bool is_within_peak() const {
    const double peak_pps =
        compute_earlier_peak(truth_, parts_, side_.get_probe(), filter_.destination, time_s_);
    return find_recent_peak(parts_) <= peak_pps + 1;
  }

  bool may_clients_reach_a_capacity() const {
    return std::ranges::any_of(victims_, [&](Asn victim) {
      return DeclaredCapacities(truth_, victim, filter_.destination)
                 .find_max_utilization(time_s_ - kFloodlessSeconds, time_s_,
                                       /*includes_floods=*/false) >= kWithinCapacityFactor;
    });
  }

  // The budget is also one in bits, so larger packets than the earlier ones count for more.
  bool is_within_budget() const {
    const TrafficTruth& traffic = truth_.get_traffic();
    const Selection all_parts = traffic.select_packets({filter_.destination, filter_.vector});
    const auto sizes = std::views::transform(all_parts, [](const StreamPart& part) {
      return std::ranges::max(std::views::transform(part.stream->sample->packets, get_packet_size));
    });
    const auto [min_size, max_size] = std::ranges::minmax(sizes);
    const double start_s = -scenario_.warm_up_s;
    return std::ranges::all_of(all_parts,
                               [&](const StreamPart& part) {
                                 return part.get_flow().ack_loss_fraction <= kMaxCompleteAckLoss &&
                                        is_observed(*part.stream, start_s);
                               }) &&
           std::ranges::all_of(victims_, [&](Asn victim) {
             const DeclaredCapacities capacities(truth_, victim, filter_.destination);
             if (capacities.find_max_utilization(time_s_ - kFloodlessSeconds, time_s_) >=
                 kWithinCapacityFactor)
               return false;
             if (capacities.has_both()) return true;
             const auto probes = list_probes(scenario_, *active_parts_[0].stream, victim);
             const double end_s = find_history_end(truth_, filter_.destination);
             return has_history(truth_, probes.back(), end_s, time_s_) &&
                    find_recent_peak(all_parts) * double(max_size) / double(min_size) <
                        kWithinBudgetFactor *
                            compute_earlier_peak(truth_, select_legitimate(all_parts),
                                                 probes.back(), filter_.destination, time_s_);
           });
  }

  bool is_outside_signatures() const {
    const TrafficTruth& traffic = truth_.get_traffic();
    const auto select_recent_floods = [&](const TrafficFilter& filter) {
      return select_active(select_floods(traffic.select_packets(filter)),
                           time_s_ - kEvidenceSeconds, time_s_ - 1);
    };
    const Selection floods =
        select_active(select_floods(traffic.select_packets({filter_.destination})),
                      time_s_ - kFloodlessSeconds, time_s_);
    const bool is_reported = std::ranges::all_of(alert_filters_, [&](const TrafficFilter& filter) {
      return std::ranges::any_of(select_recent_floods(filter), [&](const StreamPart& part) {
        // A backlog may still hold all of the flood's packets.
        return is_observed(*part.stream, time_s_ - kEvidenceSeconds) &&
               part.get_flow().count_packets(time_s_ - kEvidenceSeconds, time_s_ - 1) > 0 &&
               part.stream->scheduled.sum_counts(time_s_ - kEvidenceSeconds, time_s_ - 1) > 0;
      });
    });
    if (!is_reported || !std::ranges::all_of(floods, [&](const StreamPart& part) {
          return has_header_value(truth_, part.get_flow());
        })) {
      return false;
    }
    const Selection all_parts = select_legitimate(traffic.select_packets(filter_));
    const double flood_start_s = find_flood_start(truth_, filter_.destination);
    return std::ranges::all_of(victims_, [&](Asn victim) {
      const std::vector<NodeId> probes = list_probes(scenario_, *active_parts_[0].stream, victim);
      return !probes.empty() && has_history(truth_, probes.back(), flood_start_s, time_s_) &&
             find_recent_peak(all_parts) <
                 kCrowdPeakFactor * compute_earlier_peak(truth_, all_parts, probes.back(),
                                                         filter_.destination, time_s_);
    });
  }

  const GroundTruth& truth_;
  const LinkSide& side_;
  const TrafficFilter& filter_;
  const double time_s_;
  const Scenario& scenario_ = truth_.get_scenario();
  const Selection parts_ = select_legitimate(truth_.get_traffic().select_packets(filter_, side_));
  const Selection active_parts_ = select_active(parts_, time_s_ - kFloodlessSeconds, time_s_);
  std::set<Asn> victims_;
  std::set<TrafficFilter> alert_filters_;
};

}  // namespace

bool resembles_flood(const GroundTruth& truth, const StreamPart& part, const Prefix& destination) {
  const FlowSpec& flow = part.get_flow();
  return (flow.has_clients() && flow.has_visible_answers &&
          flow.ack_loss_fraction >= kMinFailedAckLoss) ||
         has_new_header_value(truth, flow, destination);
}

Selection select_limitable(const GroundTruth& truth, const LinkSide& side,
                           const TrafficFilter& filter) {
  const Scenario& scenario = truth.get_scenario();
  const bool allows_fallback =
      side.direction == "in" &&
      has_policy_value(scenario.get_network(side.asn).policy, "allow_fallback", true);
  return filter_parts(
      truth.get_traffic().select_packets(filter, side),
      [&](const StreamPart& part) { return allows_fallback || is_at_entry(scenario, part); });
}

bool has_flood(const GroundTruth& truth, const LinkSide& side, const TrafficFilter& filter,
               double from_s, double to_s) {
  return !select_active(select_floods(select_limitable(truth, side, filter)), from_s, to_s).empty();
}

const char* find_protection(const GroundTruth& truth, const LinkSide& side,
                            const TrafficFilter& filter, double time_s) {
  std::set<Vector> vectors;
  for (const StreamPart& part :
       select_active(select_legitimate(truth.get_traffic().select_packets(filter, side)),
                     time_s - kFloodlessSeconds, time_s)) {
    vectors.insert(filter.vector == wire::VECTOR_ANY ? part.get_flow().vector : filter.vector);
  }
  const char* protection = "it carried no such traffic";
  for (const Vector vector : vectors) {
    TrafficFilter vector_filter = filter;
    vector_filter.vector = vector;
    protection = ProtectionFinder(truth, side, vector_filter, time_s).find_protection();
    if (protection == nullptr) break;
  }
  return protection;
}

bool is_always_protected(const GroundTruth& truth, const LinkSide& side,
                         const TrafficFilter& filter, double from_s, double to_s) {
  // Every condition covers at least the preceding 10 s. A long interval is only sampled.
  constexpr int kMaxStepCount = 60;
  const int step_count =
      std::clamp<int>(std::ceil((to_s - from_s) / kEvidenceSeconds), 1, kMaxStepCount);
  for (int step = 0; step <= step_count; ++step) {
    const double time_s = std::lerp(from_s, to_s, static_cast<double>(step) / step_count);
    if (find_protection(truth, side, filter, time_s) == nullptr) return false;
  }
  return true;
}

bool rests_on_rates(const GroundTruth& truth, const Selection& parts, const Prefix& destination,
                    double time_s) {
  return std::ranges::none_of(select_active(parts, -kNever, time_s), [&](const StreamPart& part) {
    const FlowSpec& flow = part.get_flow();
    if (!flow.is_attack) {
      return flow.ack_loss_fraction > kMaxCompleteAckLoss ||
             resembles_flood(truth, part, destination);
    }
    return may_have_header_value(truth, flow) ||
           part.stream->answered.sum_counts(-kNever, time_s) > 0;
  });
}

}  // namespace bifrost::lab
