// A limit spares the clients on its link where a signature or a class can tell them from the flood.
// Also measures what each link's limits dropped.
#include <algorithm>

#include "lab/report/checks.h"
#include "lab/report/distinctions.h"
#include "lab/report/innocence.h"
#include "lab/report/overrides.h"

namespace bifrost::lab {
namespace {

// Counts the /24s or /48s that the flow's sources come from.
double count_source_networks(const FlowSpec& flow) {
  if (flow.source_pool) {
    return flow.source_pool->unseen_fraction > 0 ? kNever : flow.source_pool->prefix_count;
  }
  double count = flow.source_prefixes.empty() ? kNever : 0;
  for (const Prefix& prefix : flow.source_prefixes) {
    count += std::ldexp(1, std::max(0, (prefix.address.is_ipv6 ? 48 : 24) - prefix.length));
  }
  return count;
}

class ClientChecker {
 public:
  ClientChecker(const GroundTruth& truth, const OpenIncident& incident, const LinkSide& side)
      : truth_(truth), incident_(incident), side_(side) {}

  void check_link(Report& report) const {
    if (floods_.empty() ||
        !has_victim_history(truth_, parts_, incident_.alert.asn, destination_, incident_.end_s)) {
      return;
    }
    // The first rules may come before the evidence for better ones.
    const double from_s =
        std::ceil(std::max(incident_.sent_s, find_last_flood_start())) + kEvidenceSeconds;
    const double to_s = std::min<double>(incident_.end_s, truth_.get_traffic().get_counted_end());
    // A rule with an operator's rate has no classes. The counts are of whole seconds.
    for (const auto& part : make_time_set(from_s, to_s) - find_classless_times()) {
      check_interval(std::ceil(part.lower()), std::floor(part.upper()), report);
    }
  }

 private:
  // A reset in a host's own incident does not end the override of its prefix's rule.
  TimeSet find_classless_times() const {
    TimeSet times = find_operator_rate_times(truth_, side_, destination_);
    for (const RuleInterval* rule : truth_.list_rules(parts_, destination_)) {
      times +=
          rule->get_times() & find_operator_rate_times(truth_, side_, rule->filter.destination);
    }
    return times;
  }

  void check_interval(double from_s, double to_s, Report& report) const {
    if (from_s + kEvidenceSeconds / 2 > to_s ||
        sum_drops(select_legitimate(parts_)).sum_counts(from_s, to_s) == 0)
      return;
    double sent_count = 0;
    double lost_count = 0;
    const char* layer = nullptr;
    for (const StreamPart& part : select_legitimate(parts_)) {
      const char* part_layer = find_layer(part, from_s, to_s);
      if (part_layer == nullptr) continue;
      layer = part_layer;
      sent_count += part.stream->scheduled.sum_counts(from_s, to_s);
      lost_count += count_lost_clients(part, from_s, to_s);
    }
    const double max_count = kMaxClientLoss * sent_count;
    if (lost_count <= max_count + compute_counting_error(max_count)) return;
    add_violation(
        report, "clients",
        "alert {}: {} dropped {:.1f}% of its legitimate traffic from {:.2f} s, although {}",
        incident_.alert.id, format_link_side(side_), 100 * lost_count / sent_count, from_s, layer);
  }

  // A client that gets a retransmission through is not lost.
  double count_lost_clients(const StreamPart& client, double from_s, double to_s) const {
    const Stream& stream = *client.stream;
    const double missing_count = stream.scheduled.sum_counts(from_s, to_s) -
                                 stream.delivered.sum_counts(from_s, to_s) -
                                 count_inseparable_drops(stream, from_s, to_s);
    return std::clamp(missing_count, 0.0, stream.drops[client.side_index].sum_counts(from_s, to_s));
  }

  double find_last_flood_start() const {
    double start_s = -kNever;
    for (const StreamPart& part : floods_) start_s = std::max(start_s, part.get_flow().start_s);
    return start_s;
  }

  // Sums `drops` over the seconds of [from_s, to_s) that overlap find_classless_times().
  double count_classless_drops(const CountSeries& drops, double from_s, double to_s) const {
    TimeSet seconds;  // Two intervals may overlap the same second.
    for (const auto& part : find_classless_times() & make_time_set(from_s, to_s))
      seconds += make_time_set(std::floor(part.lower()), std::ceil(part.upper()));
    double count = 0;
    for (const auto& part : seconds) count += drops.sum_counts(part.lower(), part.upper());
    return count;
  }

  // Counts what other links dropped of `stream` where nothing tells it from their floods, or while
  // their rules had an operator's rate.
  double count_inseparable_drops(const Stream& stream, double from_s, double to_s) const {
    double count = 0;
    for (size_t index = 0; index < stream.sides.size(); ++index) {
      const double dropped_count = stream.drops[index].sum_counts(from_s, to_s);
      if (dropped_count == 0) continue;
      const ClientChecker checker(truth_, incident_, stream.sides[index]);
      count += checker.find_layer({&stream, index}, from_s, to_s) == nullptr
                   ? dropped_count
                   : checker.count_classless_drops(stream.drops[index], from_s, to_s);
    }
    return count;
  }

  // Returns what tells `client` from every flood on the link, if the router can enforce it.
  const char* find_layer(const StreamPart& client, double from_s, double to_s) const {
    const FlowSpec& flow = client.get_flow();
    const RuleFeatures features = truth_.get_scenario().get_network(side_.asn).rule_features;
    if (flow.start_s > flood_start_s_ - kMinRecordedSeconds && !flow.predates_probes)
      return nullptr;
    // Traffic in the band between L2 and L4 may be taken for a second flood.
    if (!is_always_protected(truth_, side_, {destination_, flow.vector}, from_s, to_s))
      return nullptr;
    if (features == kAllRuleFeatures && std::ranges::all_of(floods_, [&](const StreamPart& flood) {
          return has_header_value(truth_, flood.get_flow());
        })) {
      return "the flood has a header value that it lacks";
    }
    // A class passes twice the normal traffic.
    const CountSeries counts = sum_series(select_legitimate(parts_), &Stream::scheduled);
    if (!can_use_classes(truth_.get_scenario(), side_.asn, flow, floods_) ||
        counts.find_peak(flood_start_s_) >
            1.5 * counts.find_peak(flood_start_s_ - 1, flood_start_s_)) {
      return nullptr;
    }
    if (flow.retransmits && sends_each_packet_once(floods_)) return "only its clients retransmit";
    // With ten connections from each source network, hardly any is still unverified.
    const bool is_verified = client.stream->scheduled.sum_counts(-kNever, flood_start_s_) >=
                             10 * count_source_networks(flow);
    return is_verified && has_random_sources(floods_)
               ? "its sources had completed handshakes before"
               : nullptr;
  }

  const GroundTruth& truth_;
  const OpenIncident& incident_;
  const LinkSide& side_;
  const Prefix& destination_ = incident_.filter.destination;
  const double flood_start_s_ = find_flood_start(truth_, destination_);
  const Selection parts_ =
      select_counted(truth_.get_traffic().select_packets({destination_}, side_));
  const Selection floods_ =
      select_active(select_floods(parts_), incident_.sent_s - kRetentionSeconds, incident_.end_s);
};

}  // namespace

void check_clients(const GroundTruth& truth, const OpenIncident& incident,
                   const std::vector<FloodEntry>& entries, Report& report) {
  std::set<LinkSide> sides;
  for (const FloodEntry& entry : entries) {
    if (entry.side && sides.insert(*entry.side).second) {
      ClientChecker(truth, incident, *entry.side).check_link(report);
    }
  }
}

void summarize_links(const GroundTruth& truth, Report& report) {
  std::map<LinkSide, TimeSet> limited_times;
  for (const RuleInterval& rule : truth.get_rules()) limited_times[rule.side] += rule.get_times();
  std::map<LinkSide, LinkReport> links;
  const TimeSet counted_times = make_time_set(0, truth.get_traffic().get_counted_end());
  for (const Stream& stream : truth.get_traffic().get_streams()) {
    if (stream.syn_stream != nullptr) continue;
    for (size_t index = 0; index < stream.sides.size(); ++index) {
      const LinkSide& side = stream.sides[index];
      const auto times = limited_times.find(side);
      if (times == limited_times.end()) continue;
      LinkReport& link =
          links.try_emplace(side, LinkReport{side.asn, side.link, side.direction}).first->second;
      LossCounts& counts = stream.flow->is_attack ? link.flood : link.legitimate;
      const CountSeries arrivals = sum_arrivals({{&stream, index}});
      for (const auto& part : times->second& counted_times) {
        counts.offered_count += arrivals.sum_counts(part.lower(), part.upper());
        link.connections.offered_count += stream.connections.sum_counts(part.lower(), part.upper());
        link.connections.lost_count +=
            stream.failed_connections.sum_counts(part.lower(), part.upper());
      }
      counts.lost_count += stream.drops[index].sum_counts();
    }
  }
  for (auto& [side, link] : links) report.links.push_back(std::move(link));
}

}  // namespace bifrost::lab
