// The part of IncidentDriver that turns observations into limits and findings.
#include <spdlog/spdlog.h>

#include <ranges>

#include "common/protocol_limits.h"
#include "incident/incident_driver.h"
#include "incident/planning/current_rates.h"
#include "incident/planning/gate_load.h"
#include "incident/planning/limit_overlaps.h"
#include "incident/planning/observations.h"

namespace bifrost {
namespace {

// True if a flood can enter the member and reach a customer without passing a probe. What the
// probes measure then has no upper bound, and cannot show that the victim is within its budget.
bool may_bypass_probes(const SampleStream& stream, std::span<const Link> links) {
  const auto has_unprobed_link = [&](bool is_customer) {
    return std::ranges::any_of(links, [&](const Link& link) {
      return !link.probe && (link.kind == wire::LINK_KIND_CUSTOMER) == is_customer;
    });
  };
  const auto& rounds = stream.window.get_rounds();
  return !rounds.empty() && rounds.back().result->get_samples().is_partial &&
         has_unprobed_link(/*is_customer=*/true) && has_unprobed_link(/*is_customer=*/false);
}

}  // namespace
namespace {

// Half of the smallest entry that must be found.
constexpr double kMinSoughtFraction = 0.005;
// The reports of several members that arrive within this time share one plan.
constexpr Duration kPlanDelay = 20ms;

// True if the latest count of `limit` shows its flood. Behind classes, only a failed handshake
// advances `flood_time`, and rounds are rare, so the flood also lasts until its count falls.
bool is_flood_counted(const DesiredLimit& limit, TimePoint now) {
  if (!limit.count) return false;
  if (limit.flood_time >= limit.count->time) return true;
  return limit.flood_time > std::max(limit.pause.time, now - kLimitHoldTime) &&
         limit.count->offered_pps > std::max(limit.flood_threshold_pps, limit.count->peak_pps / 2);
}

// The own member refuses the queries for a prefix that has lost its protection. No round can then
// find even a boundary.
bool is_trace_refused(const std::vector<UnreachedMember>& unreached, Asn local_asn) {
  return std::ranges::any_of(unreached, [&](const UnreachedMember& member) {
    return member.asn == local_asn && member.failure &&
           member.failure->reason == wire::FAILURE_REASON_REFUSED;
  });
}

}  // namespace

CountFinder IncidentDriver::make_count_finder() const {
  return [this](const DirectedLink& link) {
    return counts_.find_count(link, settings_.filter, loop_.now());
  };
}

wire::IncidentFindings IncidentDriver::get_findings() const {
  const TimePoint now = loop_.now();
  wire::IncidentFindings findings;
  record_.add_to_findings(make_count_finder(), findings);
  flow_record_.add_to_findings(findings);
  lease_controller_.add_limits(findings);
  aggregate_scope_.add_to_findings(findings);
  for (wire::IncidentFindings::Lease& lease : *findings.mutable_limits()) {
    const std::optional<LimitKey> key = parse_limit_key(lease);
    lease.set_is_signature(key &&
                           std::ranges::any_of(streams_.own.groups, [&](const TrafficGroup& group) {
                             return group.is_signature && group.filter == key->rule;
                           }));
  }
  const FloodFigures figures = get_figures();
  const bool has_local_gap = std::ranges::count(rounds_.get_unreached(), environment_.local_asn,
                                                &UnreachedMember::asn) > 0;
  add_current_rates({settings_.filter, counts_, leases_, streams_.own, victim_, has_local_gap,
                     figures.flood_pps, now},
                    findings);
  if (is_trace_refused(rounds_.get_unreached(), environment_.local_asn))
    findings.set_is_offered_unknown(true);
  redirects_.add_to_findings(counts_, findings);
  findings.set_tolerated_pps(figures.tolerated_pps.value_or(
      kDefaultToleratedFraction * std::max(figures.flood_pps, findings.offered_pps())));
  if (profile_.completed_pps) findings.set_handshakes_per_s(*profile_.completed_pps);
  if (profile_.usual_completed_pps) {
    findings.set_usual_handshakes_per_s(*profile_.usual_completed_pps);
  }
  findings.set_is_pulsed(first_pause_time_ == TimePoint::min() || flood_time_ > first_pause_time_);
  findings.set_is_flooded(is_flooded());
  reflections_.add_to_findings(findings);
  if (profile_.saturation_pps) findings.set_saturation_pps(*profile_.saturation_pps);
  for (const auto& [vector, service] : capacity_.services) {
    if (service.is_saturated)
      (*findings.mutable_service_capacities_pps())[vector] = service.served_pps;
  }
  findings.set_requester_mode(settings_.mode);
  findings.set_verdict_policy(settings_.verdict_policy);
  findings.set_overload_cause(overload_.cause);
  if (overload_.capacity_fraction) findings.set_capacity_fraction(*overload_.capacity_fraction);
  findings.set_round_count(rounds_.get_round_count());
  findings.set_used_sample_count(rounds_.get_sample_count());
  findings.set_unused_sample_count(offered_samples_.get_unused_count());
  return findings;
}

bool IncidentDriver::is_flooded() const {
  if (std::max(flood_time_, verdict_time_) > loop_.now() - kEvidenceWindow) return true;
  if (!is_trace_refused(rounds_.get_unreached(), environment_.local_asn)) return false;
  // Without a trace, only a fall of the victim's rate shows that the named flood has ended.
  wire::IncidentFindings findings;
  record_.add_to_findings(make_count_finder(), findings);
  double named_pps = 0;
  for (const auto& entry : findings.ingress()) named_pps += entry.unlimited_pps();
  return named_pps > 0 && victim_.offered_pps > named_pps / 2;
}

void IncidentDriver::schedule_plan() {
  if (std::exchange(is_plan_scheduled_, true)) return;
  plan_timer_ = loop_.schedule(kPlanDelay, [this] {
    is_plan_scheduled_ = false;
    reconcile_limits();
    callbacks_.on_findings();
  });
}

void IncidentDriver::handle_status_outcome(const RoundOutcome& outcome) {
  record_reports(outcome);
  reconcile_limits();
  callbacks_.on_findings();
  if (!outcome.is_update) schedule_step(loop_.now());
}

void IncidentDriver::handle_flow_evidence() {
  streams_.own.update_entries();
  reconcile_limits();
  callbacks_.on_findings();
}

void IncidentDriver::handle_order_outcome() {
  schedule_plan();
}

void IncidentDriver::record_reports(const RoundOutcome& outcome) {
  redirects_.record_reports(outcome);
  reflections_.record_reports(outcome);
  for (const auto& [asn, report] : outcome.reports) {
    // A member that a survey has excluded sends an empty one.
    if (report.ByteSizeLong() > 0) lease_controller_.record_report(asn, report, outcome.query_time);
  }
  lease_controller_.record_failures(outcome.unreached);
  counts_.record_outcome(outcome);
  subscriptions_.record_outcome(outcome);
  flow_record_.record_outcome(outcome, make_count_finder(), victim_.offered_pps);
  confirmer_.record_outcome(outcome);
  enclosing_rules_.update_signature_matches(loop_.now());
  scheduler_.handle_recoveries();
}

FloodFigures IncidentDriver::get_figures() const {
  const auto get_pps = [](const std::optional<PacketRate>& rate) {
    return rate ? std::optional(rate->pps) : std::nullopt;
  };
  const double victim_pps = std::max(victim_.peak_pps, victim_.offered_pps);
  const double observed_pps = victim_pps > 0 ? 0 : get_pps(settings_.observed_rate).value_or(0);
  const double signature_pps = leases_.sum_peak_pps([&](const LeaseKey& key) {
    const auto group = std::ranges::find(streams_.own.groups, key.rule, &TrafficGroup::filter);
    return group != streams_.own.groups.end() && is_separable(*group) &&
           leases_.find_enforced_lease({key.link, key.rule}) != nullptr;
  });
  return {.victim_pps = victim_pps,
          .flood_pps = std::max({victim_pps, leases_.sum_peak_pps(), observed_pps}),
          .tolerated_pps = get_pps(settings_.tolerated_rate),
          .capacity_pps = get_pps(settings_.capacity),
          .answered_pps = profile_.estimate_capacity_pps(),
          .signature_pps = signature_pps};
}

// It rests on the victim's own rate, so that no other member's counts can hide an entry.
double IncidentDriver::get_sought_pps() const {
  const FloodFigures figures = get_figures();
  return std::max(figures.get_negligible_pps(), kMinSoughtFraction * figures.victim_pps);
}

// Returns true if an entry is newly named.
bool IncidentDriver::reconcile_limits(const SampleStream* logged_stream) {
  const TimePoint now = loop_.now();
  plan_time_ = now;
  lease_controller_.expire_leases();
  for (SampleStream* stream : streams_.all) {
    if (stream->window.remove_rounds_before(now - kRetentionWindow)) stream->update_entries();
  }
  streams_.offered.adopt_handshakes(streams_.own);
  shared_capacity_.update_capacity(settings_, now, capacity_);
  const FloodFigures figures = get_figures();
  // A lease without a count drops an unknown part of the load.
  const auto lacks_count = [&](const LeaseSet::Leases::value_type& element) {
    const auto& [key, lease] = element;
    return lease.is_in_force() && !counts_.find_count(key.link, key.rule, now);
  };
  const bool has_complete_load = victim_.offered_pps > 0 &&
                                 (victim_.is_complete || profile_.normal.is_partial) &&
                                 std::ranges::none_of(leases_.get_leases(), lacks_count);
  PlanInput input{
      settings_,
      streams_.all,
      counts_,
      leases_,
      figures,
      now,
      aggregate_scope_.list_narrowed_rules(),
      capacity_,
      {victim_.offered_pps, compute_line_rate({victim_.offered_pps}, {victim_.offered_bps}).bps},
      {},
      logged_stream,
      has_complete_load,
      std::move(ordered_rules_)};
  capacity_.has_recent_profile |= has_restarted_victim_probe(input, victim_);
  input.capacity.has_recent_profile = capacity_.has_recent_profile;
  input.capacity.fallback_ceilings_pps =
      profile_.normal.is_partial && may_bypass_probes(streams_.own, environment_.probes.get_links())
          ? std::map<Vector, double>()
          : find_fallback_ceilings(input);
  LimitPlan plan = plan_limits(input);
  ordered_rules_ = std::move(plan.ordered_rules);
  has_harmful_rule_ =
      std::ranges::count(plan.proposals | std::views::values, wire::PROPOSAL_REASON_HARMFUL,
                         &wire::IncidentFindings::Proposal::reason) > 0;
  // The samples' mean rates understate a young flood, so that some of its vectors look normal.
  double sampled_pps = 0;
  for (const LinkTraffic& total : streams_.own.found.totals) sampled_pps += total.delivered_pps;
  const bool has_unexplained_flood =
      std::max(plan.unexplained_pps, victim_.offered_pps - 2 * sampled_pps) > get_sought_pps();
  for (const DesiredLimit& limit : plan.limits | std::views::values) {
    flood_time_ = std::max(flood_time_, limit.flood_time);
    // A member pushes a count at once only if it changes.
    if (is_flood_counted(limit, now)) verdict_time_ = now;
  }
  const auto is_paused = [&](const DesiredLimit& limit) { return limit.pause.time > flood_time_; };
  if (!plan.limits.empty() && std::ranges::all_of(plan.limits | std::views::values, is_paused)) {
    first_pause_time_ = std::min(first_pause_time_, now);
  }
  verdict_time_ = std::max(verdict_time_, plan.flood_time);
  reflections_.record_limits(plan.limits, plan.flood_time);
  redirects_.update_plan(input, plan);
  if (plan.overload.cause != overload_.cause && plan.overload.cause != wire::OVERLOAD_CAUSE_NONE) {
    spdlog::info("incident {}: the victim is at its capacity: {}", settings_.id,
                 to_string(plan.overload.cause));
  }
  overload_ = plan.overload;
  const bool has_new_name = record_.record_plan(settings_.id, plan, leases_);
  scheduler_.record_plan(record_.has_named_entry(), has_unexplained_flood);
  aggregate_scope_.remove_unneeded_limits(plan.limits, now);
  enclosing_rules_.remove_covered_limits(plan.limits);
  measure_overlaps(streams_.all, leases_, counts_, now, plan.limits);
  if (callbacks_.is_suspended()) return has_new_name;
  redirects_.send_orders(!callbacks_.may_lack_close());
  lease_controller_.send_orders(plan.limits, !callbacks_.may_lack_close());
  update_subscriptions();
  return has_new_name;
}

}  // namespace bifrost
