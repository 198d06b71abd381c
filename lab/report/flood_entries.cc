#include "lab/report/flood_entries.h"

#include <algorithm>
#include <ranges>

#include "lab/report/capacities.h"
#include "lab/report/distinctions.h"
#include "lab/report/stored_change.h"

namespace bifrost::lab {
namespace {

// Adds the probes around the networks that packets can leave for `entry.asn` without passing one.
// Returns those networks.
std::vector<Asn> add_surrounding_probes(const Scenario& scenario, FloodEntry& entry) {
  std::vector<Asn> networks = {entry.asn};
  for (size_t index = 0; index < networks.size(); ++index) {
    const Asn asn = networks[index];
    for (const LinkSpec& link : scenario.links) {
      if (link.find_end(asn) == nullptr) continue;
      const Asn observer = scenario.has_probe(asn, link.id) ? asn : link.get_far_asn(asn);
      if (scenario.has_probe(observer, link.id)) {
        entry.required_probes.insert({observer, Role::kProbe, link.id});
      } else if (link.is_edge()) {
        entry.is_ambiguous |= asn != entry.asn;
      } else if (std::ranges::count(networks, observer) == 0) {
        networks.push_back(observer);
      }
    }
  }
  return networks;
}

// True if `flow` comes into `networks` from outside on a link other than `link`.
bool has_other_way_in(const Scenario& scenario, const FlowSpec& flow,
                      const std::vector<Asn>& networks, const std::string& link) {
  return std::ranges::any_of(flow.paths, [&](const PathSpec& path) {
    return std::ranges::any_of(path.hops, [&](const Hop& hop) {
      if (std::ranges::count(networks, hop.asn) == 0 || hop.inbound_link == link) return false;
      if (hop.asn == networks[0] || hop.inbound_link.empty()) return true;
      const LinkSpec& inbound = scenario.get_link(hop.inbound_link);
      return inbound.is_edge() || std::ranges::count(networks, inbound.get_far_asn(hop.asn)) == 0;
    });
  });
}

void add_flood(const Scenario& scenario, StreamPart part, FloodEntry& entry) {
  if (entry.side) {
    part.side_index = entry.side->direction == "out" ? 1 : 0;
    entry.required_probes.insert(entry.side->get_probe());
  }
  entry.floods.push_back(part);
  if (scenario.has_probe(entry.asn, entry.link)) return;
  // Packets that return to this network match the same probes as ones that came from the network of
  // their reentry first, left here and returned unprobed.
  entry.is_ambiguous |= std::ranges::count(part.stream->path->hops, entry.asn, &Hop::asn) > 1;
  const std::vector<Asn> networks = add_surrounding_probes(scenario, entry);
  entry.is_ambiguous |= part.get_flow().distinct_packet_count &&
                        has_other_way_in(scenario, part.get_flow(), networks, entry.link);
}

// Evaluates the conditions of L4 for one entry, at the end of each second.
class DueTimeFinder {
 public:
  DueTimeFinder(const GroundTruth& truth, const OpenIncident& incident, const FloodEntry& entry)
      : truth_(truth), incident_(incident), entry_(entry) {
    for (const StreamPart& part : entry.floods) {
      victim_probes_.push_back(list_probes(scenario_, *part.stream, incident.alert.asn));
      all_victim_probes_.insert(victim_probes_.back().begin(), victim_probes_.back().end());
    }
    const Selection link_packets = truth.get_traffic().select_packets(entry.filter, *entry.side);
    legitimate_answers_ = sum_series(select_legitimate(link_packets), &Stream::answered);
    // The routers count nothing during the warm-up.
    for (const StreamPart& part : select_counted(select_legitimate(link_packets))) {
      if (!part.get_flow().has_clients() || !part.get_flow().has_visible_answers) continue;
      for (int second = -kEvidenceSeconds; second < 0; ++second) {
        legitimate_answers_.add_count(second, part.fraction *
                                                  part.stream->sample->visible_fraction *
                                                  part.stream->scheduled.get_count(second));
      }
    }
    link_peak_pps_ = find_legitimate_peak(link_packets);

    const Selection all_packets = truth.get_traffic().select_packets(entry.filter);
    destination_peak_pps_ = find_legitimate_peak(all_packets);
    if (scenario_.is_gated) measure_budget();
    const auto is_decoy = [&](const StreamPart& part) {
      return part.get_flow().is_attack && may_have_header_value(truth, part.get_flow());
    };
    remaining_counts_ =
        sum_series(filter_parts(all_packets, std::not_fn(is_decoy)), &Stream::scheduled);
    decoy_times_ = merge_active_times(filter_parts(incident.packets, [&](const StreamPart& part) {
      return is_decoy(part) && std::ranges::none_of(entry.floods, [&](const StreamPart& own) {
               return own.stream->flow == part.stream->flow;
             });
    }));
  }

  DueTimes find_times() const {
    DueTimes times;
    for (int second = std::floor(incident_.sent_s - kRetainedSeconds); second < incident_.end_s;
         ++second) {
      if (!has_share(second - kEvidenceSeconds, second) ||
          !has_share(second - kEvidenceSeconds, second + scenario_.name_deadline_s)) {
        continue;
      }
      if (!can_be_confirmed(second)) continue;
      const Evidence evidence = collect_evidence(second);
      const double min_count = kMinEntryPacketCount / vector_fraction_;
      if (evidence.sampled_count + evidence.uploaded_count < min_count) continue;
      const TimeInterval interval(second, find_evidence_end(second));
      times.sized += interval;
      const bool is_labelled = shows_handshakes(evidence, second) || shows_header_value(second);
      if (is_labelled) times.labelled += interval;
      const bool is_rated = shows_rate(evidence, second);
      if (is_rated) times.rated += interval;
      if (!is_labelled && !is_rated) continue;
      times.due += interval;
      TimeSet retained(interval);
      if (evidence.sampled_count >= min_count && !has_few_packets_)
        retained += retain_evidence(second);
      times.retained +=
          evidence.uploaded_count > 0 ? retained : retained & find_sampler_uptime(second);
    }
    return times;
  }

 private:
  // The oldest packet of the evidence must still be in retention at the naming deadline.
  static constexpr double kRetainedSeconds = kRetentionSeconds - 2 * kEvidenceSeconds;

  struct Evidence {
    double sampled_count = 0;   // Past a working probe of the victim.
    double uploaded_count = 0;  // Of the others.
    double answered_count = 0;
  };

  double find_legitimate_peak(const Selection& parts) const {
    return std::max(kMinPeakPps, sum_series(select_legitimate(parts), &Stream::scheduled)
                                     .find_peak(-kNever, entry_start_s_));
  }

  void measure_budget() {
    const TrafficTruth& traffic = truth_.get_traffic();
    const Prefix& destination = incident_.filter.destination;
    TrafficFilter filter = entry_.filter;
    filter.destination = destination;
    load_parts_ = traffic.select_packets(filter);
    load_counts_ = sum_series(load_parts_, &Stream::scheduled);
    const Selection clients =
        select_legitimate(traffic.select_packets({destination, filter.vector}));
    client_counts_ = sum_series(clients, &Stream::scheduled);
    vector_peak_pps_ = find_legitimate_peak(clients);
    total_peak_pps_ = find_legitimate_peak(traffic.select_packets({destination}));
    const Selection floods = select_floods(load_parts_);
    const auto is_floodless = [&](const StreamPart& client) {
      return std::ranges::none_of(floods, [&](const StreamPart& flood) {
        return std::ranges::count(flood.stream->sides, client.stream->sides[0]) > 0;
      });
    };
    floodless_counts_ = sum_series(filter_parts(clients, is_floodless), &Stream::scheduled);
  }

  // True if the destination's clients have risen, or under a tenth of them use floodless links.
  bool may_be_crowd(int second) const {
    return client_counts_.find_peak(second - kRetentionSeconds,
                                    second + scenario_.name_deadline_s) > vector_peak_pps_ + 1 ||
           floodless_counts_.get_count(second - 1) < 0.1 * vector_peak_pps_;
  }

  bool exceeds_budget(double peak_pps, int second, bool may_be_crowd = false) const {
    if (!scenario_.is_gated) return true;
    if (capacities_.has_any()) {
      return vector_fraction_ *
                 capacities_.find_min_utilization(load_parts_, vector_peak_pps_, second - 1) >=
             kAboveCapacityFactor;
    }
    return vector_fraction_ * load_counts_.get_count(second - 1) >=
           (may_be_crowd ? kFloodPeakFactor : kAboveBudgetFactor) * peak_pps +
               kAboveBudgetMarginPps;
  }

  bool has_share(double from_s, double to_s) const {
    const double count = vector_fraction_ * counts_.sum_counts(from_s, to_s);
    return count > 0 && count >= kMinEntryShare * incident_.flood_counts.sum_counts(from_s, to_s);
  }

  // What holds at `second` holds until the next one, unless the entry's probe loses its disk.
  double find_evidence_end(int second) const {
    const TimeSet losses =
        faults_.get_fault_times(entry_.side->get_probe(), FaultEffect::kDiskLost);
    return std::min<double>(second + 1, find_next_start(losses, second));
  }

  // Returns since when `probe` has recorded without interruption at `time_s`, or kNever.
  double find_recording_start(const NodeId& probe, double time_s) const {
    return std::ceil(find_part_start(
        make_time_set() - faults_.get_fault_times(probe, FaultEffect::kNotRecording), time_s));
  }

  Evidence collect_evidence(int second) const {
    double from_s = std::max(second - kEvidenceSeconds, -scenario_.warm_up_s);
    for (const NodeId& probe : entry_.required_probes) {
      from_s = std::max(from_s, find_recording_start(probe, second));
    }
    Evidence evidence;
    for (size_t index = 0; index < entry_.floods.size(); ++index) {
      const auto& [stream, side_index, fraction] = entry_.floods[index];
      double sampled_s = kNever;
      for (const NodeId& probe : victim_probes_[index]) {
        sampled_s = std::min(sampled_s, std::max(from_s, find_recording_start(probe, second)));
      }
      if (sampled_s >= second) {
        evidence.uploaded_count += fraction * count_uploads(*stream, from_s, second);
        continue;
      }
      // An entry does not shrink by being limited.
      evidence.sampled_count +=
          fraction * (stream->delivered.sum_counts(sampled_s, second) +
                      stream->drops[side_index].sum_counts(sampled_s, second));
      evidence.answered_count += fraction * stream->answered.sum_counts(sampled_s, second);
    }
    return evidence;
  }

  double count_uploads(const Stream& stream, double from_s, double to_s) const {
    const auto& uploads = incident_.alert.samples;
    if (!uploads) return 0;
    from_s = std::ceil(std::max({from_s, uploads->start_s, incident_.sent_s}));
    to_s = std::floor(std::min(to_s, uploads->stop_s));
    const double total_count = delivered_counts_.sum_counts(from_s, to_s);
    if (from_s >= to_s || total_count == 0) return 0;
    return stream.delivered.sum_counts(from_s, to_s) *
           std::min(1.0, uploads->per_s * (to_s - from_s) / total_count);
  }

  bool shows_handshakes(const Evidence& evidence, int second) const {
    const double link_count =
        evidence.answered_count + legitimate_answers_.sum_counts(second - kEvidenceSeconds, second);
    return evidence.answered_count >= std::max(kMinAnswerCount, kMinAnswerShare * link_count);
  }

  // The entry's probe has the earlier rate, and some probe of the victim on each path has one too.
  bool has_earlier_record(int second) const {
    const auto has_record = [&](const NodeId& probe) {
      return has_history(truth_, probe, flood_start_s_, second);
    };
    return find_first_alert_time(scenario_, incident_.filter.destination) <=
               flood_start_s_ + kMaxUnreportedSeconds &&
           has_record(entry_.side->get_probe()) &&
           std::ranges::all_of(victim_probes_, [&](const std::vector<NodeId>& probes) {
             return std::ranges::any_of(probes, has_record);
           });
  }

  bool shows_header_value(int second) const {
    return entry_.has_header_value && exceeds_budget(vector_peak_pps_, second) &&
           has_earlier_record(second) &&
           has_victim_history(truth_, entry_.floods, incident_.alert.asn,
                              incident_.filter.destination, second);
  }

  // P2 counts a repeated packet once per bucket, so a few such packets need a flood that goes on.
  bool can_be_confirmed(int second) const {
    const double deadline_s = std::min(second + scenario_.name_deadline_s, incident_.end_s - 1);
    return !has_few_packets_ ||
           (second + 1 > incident_.sent_s && covers_interval(active_times_, second, deadline_s));
  }

  bool shows_rate(const Evidence& evidence, int second) const {
    // If probes see only answers to clients, the flood looks like a crowd at a saturated victim.
    if (evidence.answered_count == 0 && entry_.filter.vector == wire::VECTOR_TCP_SYN &&
        legitimate_answers_.sum_counts(second - kEvidenceSeconds,
                                       second + scenario_.name_deadline_s) >= 1) {
      return false;
    }
    const bool has_decoy = overlaps_interval(decoy_times_, second - kFloodlessSeconds,
                                             second + scenario_.limit_deadline_s);
    return vector_fraction_ * counts_.get_count(second - 1) >= kFloodPeakFactor * link_peak_pps_ &&
           (!has_decoy ||
            remaining_counts_.get_count(second - 1) >= kFloodPeakFactor * destination_peak_pps_) &&
           exceeds_budget(total_peak_pps_, second, may_be_crowd(second)) &&
           has_earlier_record(second);
  }

  // Samples are lost with their probe's memory, and digests only with its disk or before a seal.
  TimeSet retain_evidence(int second) const {
    double lost_s = kNever;
    for (const NodeId& probe : all_victim_probes_) {
      lost_s = std::min(lost_s, find_next_fault(probe, FaultEffect::kMemoryLost, second));
    }
    for (const NodeId& probe : entry_.required_probes) {
      if (find_next_fault(probe, FaultEffect::kMemoryLost, second) < second + kSealSeconds)
        return {};
      lost_s = std::min(lost_s, find_next_fault(probe, FaultEffect::kDiskLost, second));
    }
    if (!has_share(second - kEvidenceSeconds, second + kRetentionSeconds)) return {};
    return make_time_set(second,
                         std::min(second + kRetainedSeconds, lost_s - scenario_.name_deadline_s));
  }

  // Returns the times at which the victim can reach a probe that has recorded any of the flood in
  // the evidence window that ends at `second`.
  TimeSet find_sampler_uptime(int second) const {
    TimeSet times;
    for (const NodeId& probe : all_victim_probes_) {
      const double from_s =
          std::max<double>(second - kEvidenceSeconds, find_recording_start(probe, second));
      if (counts_.sum_counts(from_s, second) > 0) times += faults_.get_uptime(probe);
    }
    return times;
  }

  double find_next_fault(const NodeId& probe, FaultEffect effect, double from_s) const {
    return find_next_start(faults_.get_fault_times(probe, effect), from_s - kEvidenceSeconds);
  }

  const GroundTruth& truth_;
  const OpenIncident& incident_;
  const FloodEntry& entry_;
  const Scenario& scenario_ = truth_.get_scenario();
  const FaultTimeline& faults_ = truth_.get_outages();
  // A flow of all vectors is that many floods, each of which must meet the conditions.
  const double vector_fraction_ =
      entry_.filter.vector == wire::VECTOR_ANY ? 1.0 / static_cast<int>(wire::Vector_MAX) : 1;
  const double flood_start_s_ = find_flood_start(truth_, incident_.filter.destination);
  const TimeSet active_times_ = merge_active_times(entry_.floods);
  const double entry_start_s_ = active_times_.begin()->lower();
  const bool has_few_packets_ = std::ranges::all_of(entry_.floods, [](const StreamPart& part) {
    return part.get_flow().distinct_packet_count.value_or(UINT64_MAX) < kMinEvidenceCount;
  });
  const CountSeries counts_ = sum_series(entry_.floods, &Stream::scheduled);
  const CountSeries delivered_counts_ = sum_series(
      truth_.get_traffic().select_packets({incident_.filter.destination}), &Stream::delivered);
  std::vector<std::vector<NodeId>> victim_probes_;  // Indexed like the entry's floods.
  std::set<NodeId> all_victim_probes_;
  CountSeries legitimate_answers_;
  double link_peak_pps_ = 0;
  double destination_peak_pps_ = 0;
  TimeSet decoy_times_;           // Of the other floods that have a header value.
  CountSeries remaining_counts_;  // The destination's traffic without such floods.
  // For the gate: the destination's traffic of the entry's vector, its legitimate part, and the
  // part of that on floodless links.
  Selection load_parts_;
  CountSeries load_counts_;
  CountSeries client_counts_;
  CountSeries floodless_counts_;
  const DeclaredCapacities capacities_{truth_, incident_.alert.asn, incident_.filter.destination};
  double vector_peak_pps_ = 0;
  double total_peak_pps_ = 0;  // Of all vectors.
};

}  // namespace

OpenIncident::OpenIncident(const GroundTruth& truth, const AlertSpec& spec,
                           const Json& acknowledgment)
    : alert(spec),
      filter(get_alert_filter(spec)),
      sent_s(acknowledgment.at("t_s")),
      end_s(truth.get_scenario().duration_s),
      driven_times((make_time_set(sent_s, acknowledgment.at("request_s")) &
                    truth.get_outages().get_any_manager_uptime(spec.asn)) +
                   StoredChange(truth, acknowledgment).find_effective_times(truth.get_outages())),
      packets(truth.get_traffic().select_packets(filter)),
      flood_counts(sum_series(select_floods(packets), &Stream::scheduled)) {
  for (const AlertSpec& other : truth.get_scenario().alerts) {
    if (!other.close_s || other.asn != spec.asn) continue;
    const Json* close = truth.find_acknowledgment("close", other);
    const bool may_be_merged =
        other.destination.overlaps(spec.destination) &&
        (other.vector == spec.vector || get_alert_filter(other).vector == wire::VECTOR_ANY ||
         filter.vector == wire::VECTOR_ANY);
    if (!may_be_merged && (close == nullptr || !is_widened(*close, spec))) continue;
    // A close takes effect at some time between its first attempt and its acknowledgment.
    if (&other == &spec || close == nullptr || close->at("response_s") >= sent_s) {
      end_s = std::min(end_s, *other.close_s);
    }
  }
}

std::vector<FloodEntry> list_flood_entries(const GroundTruth& truth, const OpenIncident& incident) {
  const Scenario& scenario = truth.get_scenario();
  using Key = std::tuple<std::string, std::optional<LinkSide>, Asn, Vector, Prefix, bool>;
  std::map<Key, FloodEntry> entries;
  for (const StreamPart& part : select_active(
           select_floods(incident.packets), incident.sent_s - kRetentionSeconds, incident.end_s)) {
    const FlowSpec& flow = part.get_flow();
    const Hop& hop = part.get_hop();
    FloodEntry entry{hop.asn, hop.inbound_link, find_entry_side(scenario, hop), incident.filter,
                     has_header_value(truth, flow)};
    if (entry.filter.vector == wire::VECTOR_ANY) entry.filter.vector = flow.vector;
    const Key key(entry.link, entry.side, entry.asn, flow.vector, flow.destination,
                  entry.has_header_value);
    add_flood(scenario, part, entries.try_emplace(key, std::move(entry)).first->second);
  }
  const auto values = entries | std::views::values;
  return {values.begin(), values.end()};
}

DueTimes find_due_times(const GroundTruth& truth, const OpenIncident& incident,
                        const FloodEntry& entry) {
  return DueTimeFinder(truth, incident, entry).find_times();
}

bool has_victim_history(const GroundTruth& truth, const Selection& parts, Asn victim,
                        const Prefix& destination, double time_s) {
  const double flood_start_s = find_flood_start(truth, destination);
  return std::ranges::all_of(parts, [&](const StreamPart& part) {
    const std::vector<NodeId> probes = list_probes(truth.get_scenario(), *part.stream, victim);
    return !probes.empty() && has_history(truth, probes.back(), flood_start_s, time_s);
  });
}

}  // namespace bifrost::lab
