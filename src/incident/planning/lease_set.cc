#include "incident/planning/lease_set.h"

#include <cmath>

#include "evidence/limit_decision.h"
#include "lease/lease.h"
#include "packet/filter_algebra.h"

namespace bifrost {
namespace {

template <typename Leases, typename Value, typename Projection>
auto find_leases(Leases& leases, const DirectedLink& first_link, const Value& value,
                 Projection get_value) {
  const auto begin = leases.lower_bound(LeaseKey{.link = first_link});
  auto end = begin;
  while (end != leases.end() && std::invoke(get_value, end->first.link) == value) ++end;
  return std::ranges::subrange(begin, end);
}

// Of a link's rules for one vector that may match the same packets, only the one with the highest
// rate counts.
template <typename Function>
double sum_link_maxima(const LeaseSet::Leases& leases, Function get_pps) {
  using RuleRate = std::pair<double, const TrafficFilter*>;
  std::map<std::pair<DirectedLink, Vector>, std::vector<RuleRate>> link_rates;
  for (const auto& [key, lease] : leases) {
    if (lease.count)
      link_rates[{key.link, key.rule.vector}].emplace_back(get_pps(key, lease, *lease.count),
                                                           &key.rule);
  }
  double sum_pps = 0;
  for (std::vector<RuleRate>& rates : link_rates | std::views::values) {
    std::ranges::stable_sort(rates, std::greater{}, &RuleRate::first);
    std::vector<const TrafficFilter*> counted_rules;
    for (const auto& [pps, rule] : rates) {
      const auto is_disjoint = [&](const auto* counted) { return !intersects(*counted, *rule); };
      if (pps <= 0 || !std::ranges::all_of(counted_rules, is_disjoint)) continue;
      counted_rules.push_back(rule);
      sum_pps += pps;
    }
  }
  return sum_pps;
}

}  // namespace

std::optional<LimitKey> parse_limit_key(const wire::IncidentFindings::Lease& lease) {
  const wire::Limit& limit = lease.status().limit();
  const auto rule = from_wire(limit.filter());
  if (!rule) return std::nullopt;
  return LimitKey{{Asn{lease.asn()}, LinkId{limit.link()}, limit.direction()}, *rule};
}

bool TrackedLease::is_in_force() const {
  return status && (status->state() == wire::LEASE_STATE_ACTIVE ||
                    status->state() == wire::LEASE_STATE_ANNOUNCED);
}

bool TrackedLease::is_held() const {
  return status && status->state() <= wire::LEASE_STATE_DRY_RUN;
}

bool TrackedLease::is_declined() const {
  return status && (status->state() == wire::LEASE_STATE_AWAITING_APPROVAL ||
                    status->state() == wire::LEASE_STATE_DRY_RUN ||
                    status->state() == wire::LEASE_STATE_REVOKED ||
                    status->refusal() >= wire::REFUSAL_CAPACITY);
}

bool TrackedLease::is_refused_for(wire::Refusal refusal) const {
  return status && status->state() == wire::LEASE_STATE_REFUSED && status->refusal() == refusal;
}

double TrackedLease::get_total_pps() const {
  return requested.rate_pps() + requested.classes().verified_pps() +
         requested.classes().retransmitted_pps();
}

double TrackedLease::get_passed_fraction() const {
  const double pps = count ? std::max(count->peak_pps, count->offered_pps) : 0;
  return pps > 0 ? std::min(1.0, requested.rate_pps() / pps) : 0;
}

double TrackedLease::sum_upstream_fractions(const DirectedLink& link) const {
  double sum = 0;
  for (const auto& [other, fraction] : overlaps) {
    if (other.link != link) sum += fraction;
  }
  return sum;
}

double TrackedLease::bound_own_peak_pps() const {
  return own_peaks.empty() ? INFINITY : own_peaks.front().own_pps;
}

std::ranges::subrange<LeaseSet::Leases::iterator> LeaseSet::find_member_leases(Asn asn) {
  return find_leases(leases_, {.asn = asn}, asn, &DirectedLink::asn);
}

std::ranges::subrange<LeaseSet::Leases::const_iterator> LeaseSet::find_member_leases(
    Asn asn) const {
  return find_leases(leases_, {.asn = asn}, asn, &DirectedLink::asn);
}

std::ranges::subrange<LeaseSet::Leases::const_iterator> LeaseSet::find_link_leases(
    const DirectedLink& link) const {
  return find_leases(leases_, link, link, std::identity{});
}

const TrackedLease* LeaseSet::find_enforced_lease(const LimitKey& limit_key) const {
  for (const auto& [key, lease] : find_link_leases(limit_key.link)) {
    if (key.rule == limit_key.rule && lease.is_in_force()) return &lease;
  }
  return nullptr;
}

const TrackedLease* LeaseSet::find_counted_lease(const LimitKey& limit_key) const {
  for (const auto& [key, lease] : find_link_leases(limit_key.link)) {
    if (key.rule == limit_key.rule && lease.count) return &lease;
  }
  return nullptr;
}

bool LeaseSet::has_held_lease(const LimitKey& key) const {
  return std::ranges::any_of(find_link_leases(key.link), [&](const auto& element) {
    return element.first.rule == key.rule && element.second.is_held();
  });
}

bool LeaseSet::enforces_all_limits(Asn asn) const {
  const auto leases = find_member_leases(asn) | std::views::values;
  return !leases.empty() && std::ranges::none_of(leases, &TrackedLease::is_unenforced);
}

const wire::EnforcementReport& LeaseSet::get_report(Asn asn) const {
  const auto report = reports_.find(asn);
  return report == reports_.end() ? wire::EnforcementReport::default_instance() : report->second;
}

const wire::RuleSupport& LeaseSet::get_rule_support(const DirectedLink& link) const {
  return find_rule_support(get_report(link.asn), link.id);
}

double LeaseSet::get_exclusive_peak_pps(const DirectedLink& link, const TrackedLease& lease,
                                        const LeaseSelector& is_selected) const {
  const auto get_entering_pps = [](const TrackedLease* each) {
    return each != nullptr && each->count && each->requested.placement() != wire::PLACEMENT_REENTRY
               ? each->count->peak_pps
               : 0;
  };
  const double peak_pps = get_entering_pps(&lease);
  double exclusive_pps = peak_pps;
  for (const auto& [other, fraction] : lease.overlaps) {
    // Rules that pass their rates independently each need a share for the common packets.
    if (other.link == link && !applies_all_rules(link)) continue;
    if (is_selected && !is_selected({other.link, other.rule})) continue;
    exclusive_pps -= std::min(fraction * peak_pps, get_entering_pps(find_counted_lease(other)));
  }
  return std::clamp(exclusive_pps, 0.0, lease.bound_own_peak_pps());
}

double LeaseSet::sum_peak_pps(const LeaseSelector& is_selected) const {
  return sum_link_maxima(
      leases_, [&](const LeaseKey& key, const TrackedLease& lease, const LinkCount& /*count*/) {
        if (is_selected && !is_selected(key)) return 0.0;
        return get_exclusive_peak_pps(key.link, lease, is_selected);
      });
}

double LeaseSet::estimate_dropped_pps() const {
  return sum_link_maxima(leases_, [&](const LeaseKey& key, const TrackedLease& lease,
                                      const LinkCount& count) {
    if (!lease.is_in_force()) return 0.0;
    // A wider rule's count includes this rule's drops, but an upstream rule's does not.
    double exclusive_fraction = 1;
    for (const auto& [other, fraction] : lease.overlaps) {
      const TrackedLease* wider = other.link == key.link ? find_enforced_lease(other) : nullptr;
      if (wider != nullptr && wider->count && wider->count->offered_pps > wider->get_total_pps())
        exclusive_fraction -= fraction;
    }
    const wire::Limit& limit = lease.status->limit();
    // A new signature has no count yet, but its limit is a known part of the flood.
    if (count.counted_duration < 1s)
      return exclusive_fraction * limit.rate_pps() / kDefaultToleratedFraction;
    return exclusive_fraction *
           (count.offered_pps - limit.rate_pps() - limit.classes().verified_pps() / 2);
  });
}

bool LeaseSet::lacks_evidence() const {
  return std::ranges::any_of(leases_ | std::views::values, [](const TrackedLease& lease) {
    return lease.is_refused_for(wire::REFUSAL_INSUFFICIENT_EVIDENCE);
  });
}

}  // namespace bifrost
