#include "incident/leasing/redirect_controller.h"

#include <spdlog/spdlog.h>

#include <cmath>

#include "incident/planning/link_overrides.h"
#include "incident/planning/scrubbing.h"
#include "lease/lease.h"

namespace bifrost {
namespace {

// The limits wait this long for the answer to the redirect's first order.
constexpr Duration kRedirectOrderDelay = 1s;
// For the route to reach every router, and for a count to cover only the time since.
constexpr Duration kRedirectSettlingTime = 5s;

// The lease controller creates a lease only with evidence, and a redirect needs no sample.
const SampleSet kEmptyEvidence;

wire::Limit build_redirect(const LimitKey& key) {
  wire::Limit limit;
  limit.set_link(key.link.id.value);
  limit.set_direction(key.link.direction);
  *limit.mutable_filter() = to_wire(key.rule);
  limit.set_rate_pps(kMaxRuleRate.pps);
  limit.set_placement(wire::PLACEMENT_REDIRECT);
  return limit;
}

// A victim at its capacity gains from a scrubber even if no entry has a flood verdict.
TimePoint find_flood_time(const LimitPlan& plan, TimePoint now) {
  if (plan.overload.capacity_fraction >= kSaturatedFraction) return now;
  TimePoint time = plan.flood_time;
  for (const DesiredLimit& limit : plan.limits | std::views::values)
    time = std::max(time, limit.flood_time);
  return time;
}

}  // namespace

RedirectController::RedirectController(EventLoop& loop, Requester& requester, Asn local_asn,
                                       const std::vector<Link>& links,
                                       const IncidentSettings& settings,
                                       std::function<void()> on_change)
    : loop_(loop),
      local_asn_(local_asn),
      links_(links),
      settings_(settings),
      leases_(loop, requester, std::move(on_change), LeaseKind::kRedirect) {}

void RedirectController::record_reports(const RoundOutcome& outcome) {
  const auto report = outcome.reports.find(local_asn_);
  if (report != outcome.reports.end() && !settings_.members.sole_member)
    leases_.record_report(local_asn_, report->second, outcome.query_time);
}

void RedirectController::inherit_findings(const wire::IncidentFindings& findings,
                                          TimePoint report_time) {
  leases_.inherit_lease(findings.redirect().lease(), report_time);
  is_ineffective_ = findings.redirect().lease().is_ineffective();
}

LimitKey RedirectController::get_key() const {
  return {{local_asn_, settings_.scrubber.value().link, wire::DIRECTION_OUT},
          {settings_.filter.destination}};
}

std::vector<DirectedLink> RedirectController::list_victim_links() const {
  std::vector<DirectedLink> links;
  for (const Link& link : links_) {
    if (link.is_edge() && link.probe) links.push_back({local_asn_, link.id, wire::DIRECTION_OUT});
  }
  return links;
}

void RedirectController::select_redirects(LimitPlan& plan) {
  const TimePoint now = loop_.now();
  const LimitKey key = get_key();
  const bool was_desired = std::exchange(desired_, {}).contains(key);
  const LeaseSet::Leases& leases = leases_.get_lease_set().get_leases();
  TimePoint flood_time = find_flood_time(plan, now);
  for (const TrackedLease& lease : leases | std::views::values)
    flood_time = std::max(flood_time, lease.flood_time);
  const auto choice = std::ranges::find_if(settings_.link_overrides, [&](const LinkOverride& each) {
    return get_directed_link(each) == key.link;
  });
  const LinkOverride::Mode mode =
      choice == settings_.link_overrides.end() ? LinkOverride::MODE_AUTOMATIC : choice->mode();
  const bool is_ordered = mode == LinkOverride::MODE_ORDERED || mode == LinkOverride::MODE_PINNED;
  if (mode == LinkOverride::MODE_LIFTED || !settings_.members.includes(local_asn_) ||
      (!is_ordered && flood_time <= now - kLimitHoldTime)) {
    return;
  }
  const bool is_observed = settings_.mode == wire::REQUESTER_MODE_OBSERVE;
  if (is_observed || (settings_.mode == wire::REQUESTER_MODE_MANUAL && !is_ordered)) {
    wire::IncidentFindings::Proposal& proposal = plan.proposals[key];
    proposal.set_asn(local_asn_.value);
    *proposal.mutable_limit() = build_redirect(key);
    proposal.set_matched_pps(load_.pps);
    proposal.set_reason(is_observed ? wire::PROPOSAL_REASON_OBSERVE_MODE
                                    : wire::PROPOSAL_REASON_MANUAL_MODE);
    return;
  }
  if (!was_desired) desire_time_ = now;
  desired_[key] = {build_redirect(key), &kEmptyEvidence, flood_time};
  if (leases_.get_lease_set().find_enforced_lease(key) != nullptr) return;
  // The redirects of merged hosts, or to a previous scrubber, stay until this one is in force.
  for (const auto& [other, lease] : leases) {
    if (lease.is_in_force())
      desired_[{other.link, other.rule}] = {lease.requested, nullptr, flood_time};
  }
}

void RedirectController::update_plan(const PlanInput& input, LimitPlan& plan) {
  leases_.expire_leases();
  if (!has_scrubber()) return desired_.clear();
  load_ = measure_scrubber_load(input, plan);
  select_redirects(plan);
  const LimitKey key = get_key();
  const TrackedLease* lease = leases_.get_lease_set().find_enforced_lease(key);
  if (lease == nullptr) {
    is_ineffective_ = false;
  } else if (!is_ineffective_ && passes_scrubber(input, plan, list_victim_links(),
                                                 lease->state_time + kRedirectSettlingTime)) {
    // The limits will hide this, so it holds for as long as the redirect is in force.
    is_ineffective_ = true;
    spdlog::warn("incident {}: the flood reaches the victim despite the redirect to link {}",
                 settings_.id, key.link.id);
  }
  const bool is_diverting = lease != nullptr || loop_.now() < desire_time_ + kRedirectOrderDelay;
  if (desired_.contains(key) && is_diverting && !is_ineffective_) limit_only_excess(input, plan);
}

void RedirectController::add_to_findings(const LinkCounts& counts,
                                         wire::IncidentFindings& findings) const {
  if (!has_scrubber()) return;
  wire::IncidentFindings own;
  leases_.add_limits(own);
  const auto lease = std::ranges::min_element(own.limits(), {}, [&](const auto& each) {
    return std::pair(!has_rule(each.status().state()), parse_limit_key(each) != get_key());
  });
  if (lease == own.limits().end()) return;
  wire::IncidentFindings::Redirect& redirect = *findings.mutable_redirect();
  *redirect.mutable_lease() = *lease;
  redirect.mutable_lease()->set_is_ineffective(is_ineffective_);
  redirect.set_offered_pps(load_.pps);
  redirect.set_offered_bps(load_.line_bps);
  const TrafficRate capacity = share_scrubber_capacity(settings_, load_);
  if (std::isfinite(capacity.pps)) redirect.set_capacity_pps(capacity.pps);
  if (std::isfinite(capacity.line_bps)) redirect.set_capacity_bps(capacity.line_bps);
  if (leases_.get_lease_set().find_enforced_lease(get_key()) == nullptr) return;
  // The victim's own measurement is from before the scrubber.
  double delivered_pps = 0;
  double delivered_bps = 0;
  for (const DirectedLink& link : list_victim_links()) {
    const std::optional<LinkCount> count = counts.find_count(link, settings_.filter, loop_.now());
    if (!count) return;
    delivered_pps += count->offered_pps;
    delivered_bps += count->offered_pps * count->bits_per_packet;
  }
  if (delivered_pps == 0) return;  // The victim's link may have no probe.
  findings.set_delivered_pps(delivered_pps);
  findings.set_delivered_bps(delivered_bps);
}

}  // namespace bifrost
