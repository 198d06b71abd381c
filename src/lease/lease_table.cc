#include "lease/lease_table.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <ranges>

#include "common/metrics.h"
#include "common/protocol_limits.h"
#include "lease/lease_annotation.h"
#include "lease/rule_merging.h"
#include "lease/settings_version_table.h"

namespace bifrost {
namespace {

constexpr size_t kMaxLeasedIncidentCount = 1024;  // For each requester.
// So no rule gets less than a tenth of the policy's lowest rate.
constexpr size_t kMaxRateSharingRuleCount = 10;

PacketRate get_shared_rate(PacketRate requested, PacketRate unshared, size_t rule_count) {
  const auto divisor = static_cast<double>(std::min(rule_count, kMaxRateSharingRuleCount));
  return std::max(requested, PacketRate{unshared.pps / divisor});
}

PacketRate apply_min_rate(PacketRate requested, PacketRate min_rate) {
  return std::min(kMaxRuleRate, std::max(requested, min_rate));
}

wire::LeaseState select_state(const Lease& lease, wire::PolicyMode mode, LeaseVerdict verdict,
                              bool needs_new_approval) {
  if (lease.is_dry_run || mode == wire::POLICY_MODE_DRY_RUN) return wire::LEASE_STATE_DRY_RUN;
  if (needs_new_approval) return wire::LEASE_STATE_AWAITING_APPROVAL;
  const bool is_allowed =
      verdict == LeaseVerdict::kApproved ||
      (verdict == LeaseVerdict::kUndecided && mode == wire::POLICY_MODE_AUTOMATIC);
  return is_allowed ? wire::LEASE_STATE_PENDING : wire::LEASE_STATE_AWAITING_APPROVAL;
}

}  // namespace

Duration get_max_lease_lifetime(Duration removal_delay) {
  return kMaxRuleLifetime - removal_delay - kRateHandoverTime;
}

std::optional<wire::LeaseStatus> LeaseTable::grant_lease(const LeaseGrant& grant, TimePoint now) {
  std::optional<wire::LeaseStatus> rejection = apply_grant(grant, now);
  const Asn requester = grant.lease.requester;
  const bool may_get_rule = has_rule(select_state(
      grant.lease, grant.mode, decisions_.get_verdict(grant.lease, now), grant.needs_new_approval));
  std::vector<Entry> replaced;
  for (const std::string& lease_id : grant.replaceable_lease_ids) {
    if (!may_get_rule || !rejection || rejection->refusal() != wire::REFUSAL_CAPACITY) break;
    const auto entry = entries_.find(lease_id);
    if (entry == entries_.end() || entry->second.lease.requester != requester ||
        grant.nonce_time < entry->second.first_nonce_time) {
      continue;
    }
    replaced.push_back(entry->second);
    erase_entry(lease_id);
    rejection = apply_grant(grant, now);
  }
  for (const Entry& entry : replaced) {
    insert_entry(entry);
    if (!rejection) withdraw_lease(entry.lease.id, requester, grant.nonce_time, now);
  }
  return rejection;
}

std::optional<wire::LeaseStatus> LeaseTable::apply_grant(const LeaseGrant& grant, TimePoint now) {
  const Lease& lease = grant.lease;
  if (grant.lifetime <= 0s) {
    return make_refusal(lease, wire::REFUSAL_INVALID, "lifetime_ms must be positive");
  }
  const TimePoint nonce_time = std::min(grant.nonce_time, now);
  const Duration lifetime =
      std::min(grant.lifetime, get_max_lease_lifetime(options_.removal_delay));
  if (nonce_time <= now - std::min(kNonceLifetime, lifetime)) {
    return make_refusal(lease, wire::REFUSAL_STALE_NONCE, "the nonce has expired");
  }

  if (grant.has_outdated_settings) {
    const auto existing = entries_.find(lease.id);
    if (existing == entries_.end()) {
      const auto decided = get_final_status(lease, decisions_.get_verdict(lease, now));
      return decided ? decided : mark_outdated(to_wire(lease, wire::LEASE_STATE_REFUSED));
    }
    Entry extended = existing->second;
    extended.expiry = std::max(extended.expiry, nonce_time + lifetime);
    return admit_entry(std::move(extended), now);
  }

  Entry entry{lease, grant.mode, {}, nonce_time, nonce_time, nonce_time + lifetime};
  entry.requested_rate = grant.requested_rate.value_or(lease.rate);
  entry.is_requested_rate_known = true;
  entry.needs_new_approval = grant.needs_new_approval;
  entry.first_grant_id = now.time_since_epoch().count();
  if (const auto existing = entries_.find(lease.id); existing != entries_.end()) {
    if (nonce_time < existing->second.last_nonce_time) return std::nullopt;
    entry.first_nonce_time = existing->second.first_nonce_time;
    entry.first_grant_id = existing->second.first_grant_id;
    if (!grant.has_evidence) entry.lease.evidence = existing->second.lease.evidence;
    if (lease.mean_length == 0) entry.lease.mean_length = existing->second.lease.mean_length;
    entry.verified_sources = existing->second.verified_sources;
    entry.lease.peer_scope = existing->second.lease.peer_scope;
  } else if (auto refusal = check_new_lease(grant)) {
    const auto decided = get_final_status(lease, decisions_.get_verdict(lease, now));
    return decided ? decided : refusal;
  }
  if (grant.verified_sources) {
    entry.verified_sources = std::make_shared<std::vector<Prefix>>(*grant.verified_sources);
  }
  return admit_entry(std::move(entry), now);
}

std::optional<wire::LeaseStatus> LeaseTable::check_new_lease(const LeaseGrant& grant) const {
  const Lease& lease = grant.lease;
  if (grant.nonce_time <= tombstones_.get_time({lease.requester, lease.id})) {
    return make_refusal(lease, wire::REFUSAL_STALE_NONCE, "the nonce predates a withdrawal");
  }
  if (grant.latest_alert && decisions_.has_close_after(lease.requester, *grant.latest_alert)) {
    static auto& counter = get_counter("closed_duplicate_leases_total",
                                       "New leases rejected because a close followed their alert");
    counter.Increment();
    return to_wire(lease, wire::LEASE_STATE_WITHDRAWN,
                   "a duplicate of the incident was closed after its latest alert");
  }
  if (!grant.has_evidence) {
    return make_refusal(lease, wire::REFUSAL_INSUFFICIENT_EVIDENCE, "a new lease needs samples");
  }
  const auto count = requester_lease_counts_.find(lease.requester);
  if ((count == requester_lease_counts_.end() ? 0 : count->second) >= grant.max_requester_rules) {
    return make_refusal(
        lease, wire::REFUSAL_CAPACITY,
        fmt::format("the requester has reached its max_rules of {}", grant.max_requester_rules));
  }
  return std::nullopt;
}

bool LeaseTable::has_requester(const std::set<std::string>& lease_ids, Asn requester) const {
  return std::ranges::any_of(lease_ids, [&](const std::string& lease_id) {
    return find_lease(lease_id)->requester == requester;
  });
}

LeaseTable::RateGroup LeaseTable::get_rate_group(const Lease& lease) {
  return {lease.requester, lease.incident_id, lease.match.link, lease.match.direction,
          lease.match.filter.destination};
}

// An incident's rules for one destination and link share the policy's lowest rate. Otherwise each
// further vector or signature would let more of a flood pass.
void LeaseTable::share_min_rate(const RateGroup& group) {
  const auto lease_ids = rate_groups_.find(group);
  if (lease_ids == rate_groups_.end() || lease_ids->second.size() > kMaxRateSharingRuleCount)
    return;
  for (const std::string& lease_id : lease_ids->second) {
    Entry& entry = entries_.at(lease_id);
    const PacketRate rate =
        get_shared_rate(entry.requested_rate, entry.unshared_rate, lease_ids->second.size());
    if (std::exchange(entry.lease.rate, rate) == rate) continue;
    changes_.push_back({get_rule_match(entry.lease), to_wire(entry.lease, entry.state)});
  }
}

std::optional<wire::LeaseStatus> LeaseTable::admit_entry(Entry entry, TimePoint now) {
  const LeaseVerdict verdict = decisions_.get_verdict(entry.lease, now);
  entry.state = select_state(entry.lease, entry.mode, verdict, entry.needs_new_approval);
  auto final_status = get_final_status(entry.lease, verdict);
  const bool is_redirect = entry.lease.placement == wire::PLACEMENT_REDIRECT;
  if (!final_status && is_redirect != get_scope(entry.lease.match.link).is_redirect) {
    final_status = make_refusal(entry.lease, wire::REFUSAL_UNSUPPORTED,
                                is_redirect ? "the link has no entry in dataplane.redirects"
                                            : "a link in dataplane.redirects hosts no limit");
  }
  if (!final_status) final_status = reserve_capacity(entry);
  if (final_status) {
    end_lease(*final_status);
    return final_status;
  }
  if (const auto previous = entries_.find(entry.lease.id);
      previous != entries_.end() && previous->second.state != entry.state &&
      entry.state == wire::LEASE_STATE_AWAITING_APPROVAL) {
    entry.first_grant_id = now.time_since_epoch().count();  // Gives the notification a new `id`.
  }
  erase_entry(entry.lease.id);
  const RateGroup group = get_rate_group(entry.lease);
  const auto others = rate_groups_.find(group);
  entry.lease.rate = get_shared_rate(entry.requested_rate, entry.unshared_rate,
                                     others == rate_groups_.end() ? 1 : others->second.size() + 1);
  insert_entry(entry);
  share_min_rate(group);
  return std::nullopt;
}

void LeaseTable::insert_entry(const Entry& entry) {
  const Lease& lease = entry.lease;
  entries_.emplace(lease.id, entry);
  expiries_.emplace(entry.expiry, lease.id);
  incident_leases_.emplace(lease.requester, lease.incident_id, lease.id);
  ++requester_lease_counts_[lease.requester];
  if (has_rule(entry.state)) {
    const auto [rule, is_new] = rule_leases_.try_emplace(get_rule_match(lease));
    if (!has_requester(rule->second, lease.requester)) {
      requester_rule_counts_[lease.requester] += get_rule_cost(rule->first);
    }
    rule->second.insert(lease.id);
    rate_groups_[get_rate_group(lease)].insert(lease.id);
    if (is_new) rule_count_ += get_rule_cost(rule->first);
  } else if (entry.state == wire::LEASE_STATE_DRY_RUN) {
    dry_run_leases_[get_counting_match(lease)].insert(lease.id);
    changed_counting_matches_.insert(get_counting_match(lease));
  }
  changes_.push_back({get_rule_match(lease), to_wire(lease, entry.state)});
}

void LeaseTable::erase_entry(const std::string& lease_id) {
  const auto node = entries_.extract(lease_id);
  if (!node) return;
  const Entry& entry = node.mapped();
  expiries_.erase({entry.expiry, lease_id});
  incident_leases_.erase({entry.lease.requester, entry.lease.incident_id, lease_id});
  --requester_lease_counts_[entry.lease.requester];
  if (entry.state == wire::LEASE_STATE_DRY_RUN) {
    const auto rule = dry_run_leases_.find(get_counting_match(entry.lease));
    changed_counting_matches_.insert(rule->first);
    rule->second.erase(lease_id);
    if (rule->second.empty()) dry_run_leases_.erase(rule);
  }
  if (!has_rule(entry.state)) return;
  const auto rule = rule_leases_.find(get_rule_match(entry.lease));
  rule->second.erase(lease_id);
  if (!has_requester(rule->second, entry.lease.requester)) {
    requester_rule_counts_[entry.lease.requester] -= get_rule_cost(rule->first);
  }
  const auto group = rate_groups_.find(get_rate_group(entry.lease));
  group->second.erase(lease_id);
  if (group->second.empty()) rate_groups_.erase(group);
  if (!rule->second.empty()) return;
  rule_count_ -= get_rule_cost(rule->first);
  rule_leases_.erase(rule);
}

void LeaseTable::end_lease(const wire::LeaseStatus& final_status) {
  const Lease* lease = find_lease(final_status.lease_id());
  if (lease == nullptr) return;
  changes_.push_back({get_rule_match(*lease), final_status});
  std::set<std::string>& incident_ids = leased_incident_ids_[lease->requester];
  if (!decisions_.is_closed(lease->requester, lease->incident_id)) {
    if (incident_ids.size() == kMaxLeasedIncidentCount) incident_ids.erase(incident_ids.begin());
    incident_ids.insert(lease->incident_id);
  }
  const RateGroup group = get_rate_group(*lease);
  erase_entry(final_status.lease_id());
  share_min_rate(group);
}

bool LeaseTable::withdraw_lease(const std::string& lease_id, Asn requester, TimePoint nonce_time,
                                TimePoint now) {
  const WithdrawalTombstones::Key key{requester, lease_id};
  if (const auto entry = entries_.find(lease_id); entry != entries_.end()) {
    const Lease& lease = entry->second.lease;
    if (lease.requester != requester || nonce_time < entry->second.first_nonce_time) return false;
    end_lease(to_wire(lease, wire::LEASE_STATE_WITHDRAWN, "withdrawn by the requester"));
    tombstones_.add_tombstone(key, now, now);
  } else if (nonce_time > tombstones_.get_time(key)) {
    // A repeated or delayed withdrawal must not reject the orders that followed it.
    tombstones_.add_tombstone(key, std::min(now, nonce_time + kNonceLifetime), now);
  }
  return true;
}

void LeaseTable::terminate_lease(const std::string& lease_id, const std::string& detail) {
  if (const Lease* lease = find_lease(lease_id)) {
    end_lease(make_refusal(*lease, wire::REFUSAL_POLICY, detail));
  }
}

void LeaseTable::set_mode(const std::string& lease_id, wire::PolicyMode mode, TimePoint now) {
  const auto entry = entries_.find(lease_id);
  if (entry == entries_.end() || std::exchange(entry->second.mode, mode) == mode) return;
  admit_entry(entry->second, now);
}

void LeaseTable::set_peer_scope(const std::string& lease_id, PeerScope scope) {
  const auto entry = entries_.find(lease_id);
  if (entry == entries_.end() || entry->second.lease.peer_scope == scope) return;
  Entry changed = entry->second;
  changed.lease.peer_scope = std::move(scope);
  erase_entry(lease_id);
  insert_entry(changed);
}

void LeaseTable::set_min_rate(const std::string& lease_id, PacketRate min_rate, TimePoint now) {
  const auto entry = entries_.find(lease_id);
  if (entry == entries_.end()) return;
  const PacketRate rate = apply_min_rate(entry->second.requested_rate, min_rate);
  if (std::exchange(entry->second.unshared_rate, rate) != rate) admit_entry(entry->second, now);
}

void LeaseTable::set_router_links(std::set<LinkId> links, TimePoint now) {
  if (options_.is_router_wide &&
      decisions_.set_router_links(
          "", partition_links(std::move(links), list_scope_links(options_.scopes)))) {
    apply_verdicts(list_lease_ids(), now);
  }
}

bool LeaseTable::set_hold_duration(Duration duration, TimePoint now) {
  if (!decisions_.set_hold_duration(duration)) return false;
  apply_verdicts(list_lease_ids(), now);
  return true;
}

// The order of an earlier lease cannot list an identifier that joined its incident afterwards.
void LeaseTable::propagate_incident_id(const std::string& lease_id) {
  const Lease* source = find_lease(lease_id);
  if (source == nullptr || source->merged_incident_ids.empty()) return;
  for (Entry& entry : entries_ | std::views::values) {
    std::vector<std::string>& ids = entry.lease.merged_incident_ids;
    const auto position = std::ranges::lower_bound(ids, source->incident_id);
    if (entry.lease.requester == source->requester &&
        entry.lease.incident_id != source->incident_id &&
        std::ranges::binary_search(source->merged_incident_ids, entry.lease.incident_id) &&
        (position == ids.end() || *position != source->incident_id)) {
      ids.insert(position, source->incident_id);
    }
  }
}

bool LeaseTable::apply_decisions(
    const google::protobuf::RepeatedPtrField<wire::Decision>& decisions, TimePoint now) {
  bool affects_any_lease = false;
  std::vector<std::string> closed_lease_ids;
  bool needs_storing = false;
  for (const auto& decision : decisions) {
    if (!decisions_.add_decision(decision, now)) continue;
    const Asn requester{decision.lease().requester_asn()};
    // A close also ends the effect of its incident's approvals on the merged incidents.
    affects_any_lease |= decisions_.has_operator_decision(requester);
    for (auto next = incident_leases_.lower_bound({requester, decision.lease().incident_id(), ""});
         next != incident_leases_.end() && std::get<0>(*next) == requester &&
         std::get<1>(*next) == decision.lease().incident_id();
         ++next) {
      closed_lease_ids.push_back(std::get<2>(*next));
    }
    if (decision.action() == wire::LEASE_ACTION_REVOKED) {
      propagate_incident_id(decision.lease().lease_id());
    }
    if (const auto entry = entries_.find(decision.lease().lease_id());
        entry != entries_.end() && decision.action() == wire::LEASE_ACTION_APPROVED) {
      entry->second.needs_new_approval = false;
    }
    // A saved ruleset may still have the rule of an ended lease.
    const auto ids = leased_incident_ids_.find(requester);
    needs_storing |= decision.action() != wire::LEASE_ACTION_INCIDENT_CLOSED ||
                     (ids != leased_incident_ids_.end() &&
                      ids->second.erase(decision.lease().incident_id()) > 0);
  }
  return apply_verdicts(affects_any_lease ? list_lease_ids() : closed_lease_ids, now) ||
         needs_storing;
}

bool LeaseTable::apply_verdicts(const std::vector<std::string>& lease_ids, TimePoint now) {
  bool has_closed_lease = false;
  for (const std::string& lease_id : lease_ids) {
    if (!entries_.contains(lease_id)) continue;  // An approved lease has preempted it.
    const Entry& entry = entries_.at(lease_id);
    const LeaseVerdict verdict = decisions_.get_verdict(entry.lease, now);
    if (get_final_status(entry.lease, verdict) ||
        select_state(entry.lease, entry.mode, verdict, entry.needs_new_approval) != entry.state) {
      has_closed_lease |= verdict == LeaseVerdict::kIncidentClosed;
      admit_entry(entry, now);
    }
  }
  return has_closed_lease;
}

void LeaseTable::expire_leases(TimePoint now) {
  while (!expiries_.empty() && expiries_.begin()->first <= now) {
    end_lease(
        to_wire(*find_lease(expiries_.begin()->second), wire::LEASE_STATE_EXPIRED, "not renewed"));
  }
}

void LeaseTable::shorten_leases(Duration duration) {
  expiries_.clear();
  for (auto& [lease_id, entry] : entries_) {
    entry.expiry -= duration;
    expiries_.emplace(entry.expiry, lease_id);
    changes_.push_back({get_rule_match(entry.lease), to_wire(entry.lease, entry.state)});
  }
}

// An annotation has no merged identifiers. A rule that is in force despite a hold was allowed by a
// merged incident's approval, if there is one. The managers supply the real identifiers.
void LeaseTable::infer_merged_ids(Lease& lease, TimePoint now) const {
  if (decisions_.get_verdict(lease, now) != LeaseVerdict::kNeedsApproval) return;
  lease.merged_incident_ids = decisions_.list_overlapping_incidents(lease);
  if (decisions_.get_verdict(lease, now) == LeaseVerdict::kRevoked)
    lease.merged_incident_ids.clear();
}

void LeaseTable::restore_leases(const Rule& rule, TimePoint now) {
  for (const std::string& annotation : rule.annotations) {
    const Result<AnnotatedLease> annotated = parse_annotation(annotation, rule.match);
    if (!annotated) {
      spdlog::warn("cannot restore a lease from the data plane: {}", annotated.error().message);
      get_counter("invalid_lease_annotations_total", "Leases that a restart could not restore")
          .Increment();
      continue;
    }
    const Lease& lease = annotated->lease;
    const TimePoint expiry = rule.expiry + annotated->expiry_offset;
    if (expiry <= now || expiry > now + kMaxRuleLifetime || entries_.contains(lease.id) ||
        tombstones_.contains({lease.requester, lease.id})) {
      continue;
    }
    Entry entry{.lease = lease, .expiry = expiry};
    entry.first_grant_id = now.time_since_epoch().count();
    entry.lease.peer_scope.macs = rule.source_macs;
    entry.lease.mean_length = rule.mean_length;
    infer_merged_ids(entry.lease, now);
    if (rule.classes) {
      entry.verified_sources =
          std::make_shared<std::vector<Prefix>>(rule.classes->verified_sources);
    }
    if (!admit_entry(std::move(entry), now)) spdlog::info("restored {}", lease);
  }
}

void LeaseTable::complete_restored_lease(const wire::LeaseCommand::Restoration& restoration,
                                         TimePoint now) {
  const auto entry = entries_.find(restoration.lease_id());
  if (entry == entries_.end() || entry->second.last_nonce_time != TimePoint::min()) return;
  add_merged_ids(entry->second.lease, restoration.merged_incident_ids());
  if (restoration.requested_pps() >= kMinRuleRate.pps && !entry->second.is_requested_rate_known) {
    entry->second.requested_rate =
        std::min(entry->second.requested_rate, PacketRate{restoration.requested_pps()});
    entry->second.is_requested_rate_known = true;
    entry->second.unshared_rate =
        apply_min_rate(entry->second.requested_rate, {restoration.min_rate_pps()});
  }
  admit_entry(entry->second, now);
}

std::optional<wire::LeaseStatus> LeaseTable::find_status(const std::string& lease_id,
                                                         TimePoint now) const {
  const auto entry = entries_.find(lease_id);
  if (entry == entries_.end()) return std::nullopt;
  wire::LeaseStatus status = to_wire(entry->second.lease, entry->second.state);
  status.set_expires_in_ms(std::max<int64_t>(0, to_milliseconds(entry->second.expiry - now)));
  status.set_first_grant_id(entry->second.first_grant_id);
  if (entry->second.is_requested_rate_known) {
    status.set_requested_pps(entry->second.requested_rate.pps);
  }
  return status;
}

const Lease* LeaseTable::find_lease(const std::string& lease_id) const {
  const auto entry = entries_.find(lease_id);
  return entry == entries_.end() ? nullptr : &entry->second.lease;
}

std::vector<std::string> LeaseTable::list_lease_ids() const {
  std::vector<std::string> lease_ids;
  lease_ids.reserve(entries_.size());
  for (const auto& entry : entries_) lease_ids.push_back(entry.first);
  return lease_ids;
}

std::set<std::string> LeaseTable::list_lease_ids(const RuleMatch& rule_match) const {
  const auto& leases = rule_match.is_count_only ? dry_run_leases_ : rule_leases_;
  const auto rule = leases.find(rule_match);
  return rule == leases.end() ? std::set<std::string>() : rule->second;
}

std::optional<TimePoint> LeaseTable::get_next_expiry() const {
  if (expiries_.empty()) return std::nullopt;
  return expiries_.begin()->first;
}

}  // namespace bifrost
