#include "lease/limit_handler.h"

#include <algorithm>
#include <ranges>

#include "lease/collect_results.h"
#include "lease/limit_checks.h"
#include "lease/policy_enforcement.h"
#include "lease/settings_version_table.h"
#include "lease/shared_prefixes.h"

namespace bifrost {
namespace {

using CommandResult = EnforcerPool::CommandResult;

wire::Refusal get_refusal(const Error& enforcer_error) {
  if (enforcer_error.code == ErrorCode::kTimeout) return wire::REFUSAL_STALE_NONCE;
  return enforcer_error.code == ErrorCode::kBusy ? wire::REFUSAL_BUSY : wire::REFUSAL_UNAVAILABLE;
}

}  // namespace

LimitHandler::LimitHandler(const Dependencies& dependencies)
    : local_asn_(dependencies.local_asn),
      roster_(dependencies.roster),
      links_(dependencies.probes.get_links()),
      policy_(dependencies.policy),
      enforcers_(dependencies.enforcers),
      audit_(dependencies.audit),
      auditor_(dependencies.auditor),
      get_replica_count_(dependencies.get_replica_count),
      evidence_(dependencies.loop, dependencies.probes),
      peer_tracker_(dependencies.loop, dependencies.probes, dependencies.enforcers) {}

void LimitHandler::handle_limit(const IncomingRequest& request, const wire::LimitOrder& limit,
                                const Result<Lease>& lease, const StatusCallback& on_done) {
  const wire::Order& order = request.request->order();
  if (!lease) return on_done(make_refusal("", wire::REFUSAL_INVALID, lease.error().message));
  const auto roster = roster_.get();
  auto final_status =
      check_limit(*lease, *roster, links_, policy_, request.request->roster_version());
  if (const auto live = final_status ? enforcers_.find_live_lease(lease->id) : std::nullopt) {
    final_status->set_expires_in_ms(live->expires_in_ms());
  }
  if (!final_status) final_status = get_final_status(*lease, enforcers_.get_verdict(*lease));
  if (!final_status)
    final_status = check_support(*lease, enforcers_.get_link_enforcer(lease->match.link));
  if (final_status) return on_done(std::move(*final_status));

  if (audit_.is_over_grant_quota(request.origin)) {
    const auto existing = enforcers_.find_live_lease(lease->id);
    if (!existing || !has_rule(existing->state())) {
      return on_done(make_refusal(*lease, wire::REFUSAL_BUSY,
                                  "the requester has used its quota of new leases"));
    }
  }

  const std::string enforcer = enforcers_.find_enforcer("", lease->match.link.value);
  const bool is_renewal = enforcers_.find_live_lease(lease->id, enforcer).has_value();
  const std::string nonce = is_renewal && order.nonce_age_ms() > 0
                                ? enforcers_.advance_nonce(enforcer, request.origin, order.nonce(),
                                                           1ms * order.nonce_age_ms())
                                : order.nonce();
  // The enforcer checks again; this check keeps a replay from using the evaluation budget.
  if (const auto result = enforcers_.check_nonce(enforcer, request.origin, nonce); !result) {
    return on_done(make_refusal(*lease, get_refusal(result.error()), result.error().message));
  }

  if (!enforcers_.list_previous_holders(lease->id).empty()) moving_lease_ids_.insert(lease->id);

  wire::LeaseCommand command;
  set_settings_version(request.origin, order.settings_version(), command);
  command.mutable_grant()->set_nonce(nonce);
  command.mutable_grant()->set_lifetime_ms(limit.lifetime_ms());
  command.mutable_grant()->set_revocation_id(order.revocation_id());
  *command.mutable_grant()->mutable_replaceable_lease_ids() = limit.replaceable_lease_ids();
  if (order.has_verified_sources() && lease->classes) {
    *command.mutable_grant()->mutable_verified_sources() = order.verified_sources();
  }
  if (order.has_latest_alert()) {
    *command.mutable_grant()->mutable_latest_alert() =
        translate_time(order.latest_alert(), request.reference, TimeBound::kUpper);
  }
  if (const auto predecessor = is_renewal ? std::nullopt : find_predecessor(*lease)) {
    Lease confirmed = *lease;
    confirmed.evidence = predecessor->evidence;
    confirmed.peer_scope = enforcers_.get_peer_scope(predecessor->id);
    command.mutable_grant()->set_has_evidence(true);
    command.mutable_grant()->add_replaceable_lease_ids(predecessor->id);
    return grant_lease(confirmed, std::move(command), on_done);
  }
  const bool is_redirect = lease->placement == wire::PLACEMENT_REDIRECT;
  const auto link = std::ranges::find(links_, lease->match.link, &Link::id);
  const bool needs_samples = link == links_.end() || !link->is_sampled;
  if ((needs_samples && limit.evidence().ages_ms().empty()) || is_renewal || is_redirect) {
    command.mutable_grant()->set_has_evidence(is_redirect);
    return grant_lease(*lease, std::move(command), on_done);
  }
  if (auto refusal = check_new_limit(*lease, links_, policy_);
      refusal && !audit_.was_recently_live(lease->id)) {
    return on_done(std::move(*refusal));
  }
  // A burst of orders that cannot succeed must not use up the evaluations.
  if (order.withdrawn_lease_ids().empty() && limit.replaceable_lease_ids().empty() &&
      lacks_rule_capacity(*lease)) {
    return on_done(make_refusal(*lease, wire::REFUSAL_CAPACITY, "all rules are in use"));
  }
  command.mutable_grant()->set_has_evidence(true);
  evidence_.check_evidence(*lease, limit.evidence(), request.reference, get_replica_count_(),
                           roster->get_members().size(),
                           [this, command, on_done](const auto& confirmed) {
                             if (!confirmed) return on_done(confirmed.error());
                             grant_lease(*confirmed, command, on_done);
                           });
}

// Returns a live lease whose evidence holds for `lease`: itself at its link's previous enforcer, or
// one with fewer exemptions.
std::optional<Lease> LimitHandler::find_predecessor(const Lease& lease) const {
  if (const auto moved = enforcers_.find_live_lease(lease.id)) return *from_wire(*moved);
  if (lease.match.filter.pattern.excluded_sources.empty()) return std::nullopt;
  const auto is_predecessor = [&](const Lease& other, wire::LeaseState state) {
    return is_live(state) && other.requester == lease.requester &&
           has_incident_id(lease, other.incident_id) && other.match.link == lease.match.link &&
           other.match.direction == lease.match.direction &&
           adds_only_exemptions(other.match.filter, lease.match.filter);
  };
  const auto leases =
      enforcers_.list_overlapping_leases(get_owned_prefix(lease.match.filter), is_predecessor);
  return leases.empty() ? std::nullopt : std::optional(*from_wire(leases.front()));
}

// A rule that precedes an upgrade, or another member's listing of its prefix, stays in force.
wire::PolicyMode LimitHandler::select_mode(const Lease& lease) const {
  if (const auto live = enforcers_.find_live_lease(lease.id); live && has_rule(live->state())) {
    return policy_.get_requester_policy(lease.requester).mode;
  }
  const wire::PolicyMode mode = select_policy_mode(
      policy_, *roster_.get(), local_asn_, lease.requester, get_owned_prefix(lease.match.filter));
  return mode != wire::POLICY_MODE_AUTOMATIC
             ? mode
             : get_link_policy_mode(policy_, links_, local_asn_, lease);
}

bool LimitHandler::lacks_rule_capacity(const Lease& lease) const {
  const EnforcerView& enforcer = enforcers_.get_link_enforcer(lease.match.link);
  if (enforcer.rule_count < enforcer.max_rule_count) return false;
  const auto may_share_rule = [&](const Lease& other, wire::LeaseState state) {
    return has_rule(state) && other.match.filter.destination == lease.match.filter.destination;
  };
  std::map<Asn, uint32_t> counts = enforcer.requester_rule_counts;
  const uint32_t own_count = counts[lease.requester];
  const bool may_preempt = std::ranges::max(counts | std::views::values) > own_count + 1;
  return !may_preempt && select_mode(lease) == wire::POLICY_MODE_AUTOMATIC &&
         enforcers_.list_overlapping_leases(get_owned_prefix(lease.match.filter), may_share_rule)
             .empty();
}

void LimitHandler::grant_lease(const Lease& lease, wire::LeaseCommand command,
                               StatusCallback on_done) {
  // The policy or the roster may have changed during the evidence check.
  if (auto refusal = check_limit(lease, *roster_.get(), links_, policy_)) {
    return on_done(std::move(*refusal));
  }
  const RequesterPolicy& policy = policy_.get_requester_policy(lease.requester);
  wire::LeaseCommand::Grant& grant = *command.mutable_grant();
  *grant.mutable_lease() = to_wire(lease, wire::LEASE_STATE_PENDING);
  if (lease.bit_rate) {
    // A bit rate must not undercut the policy's lowest packet rate.
    constexpr double kFullPacketSize = 1500;
    grant.mutable_lease()->mutable_limit()->set_rate_bps(
        std::max(lease.bit_rate->bps, policy.min_rate.pps * kFullPacketSize * kBitsPerByte));
  }
  if (lease.rate < policy.min_rate) {
    grant.mutable_lease()->mutable_limit()->set_rate_pps(policy.min_rate.pps);
    grant.set_requested_pps(lease.rate.pps);
  }
  grant.mutable_merged_incident_ids()->Assign(lease.merged_incident_ids.begin(),
                                              lease.merged_incident_ids.end());
  if (!lease.peer_scope.macs.empty() && peer_tracker_.can_select_peers(lease.match.link)) {
    *grant.mutable_peer_scope() = to_wire(lease.peer_scope);
  }
  grant.set_mode(select_mode(lease));
  grant.set_max_requester_rules(policy.max_rules);
  const bool was_recorded =
      auditor_.has_grant_record(lease.id) && enforcers_.list_previous_holders(lease.id).empty();
  wire::LeaseStatus previous;  // The new rule erases the final count of the previous one.
  previous.set_lease_id(lease.id);
  previous.set_state(wire::LEASE_STATE_EXPIRED);
  enforcers_.add_final_drop_count(previous);
  enforcers_.send_command(
      enforcers_.find_enforcer("", lease.match.link.value), std::move(command),
      [this, lease, was_recorded, drop_count = previous.dropped_packet_count(),
       on_done = std::move(on_done)](const CommandResult& result) {
        if (!result) auditor_.handle_unanswered_grant();
        if (result && result->is_new_lease() && was_recorded) {
          auditor_.audit_previous_lease_end(lease, drop_count);
        }
        on_done(result ? result->lease()
                       : make_refusal(lease, get_refusal(result.error()), result.error().message));
      });
}

void LimitHandler::withdraw_lease(const IncomingRequest& request, const std::string& lease_id,
                                  StatusCallback on_done) {
  wire::LeaseCommand command;
  set_settings_version(request.origin, request.request->order().settings_version(), command);
  command.mutable_withdrawal()->set_lease_id(lease_id);
  command.mutable_withdrawal()->set_requester_asn(request.origin.value);
  command.mutable_withdrawal()->set_nonce(request.request->order().nonce());
  // The order for an unknown or moved lease may still be in flight, so every enforcer needs the
  // tombstone.
  const std::string holder = enforcers_.find_enforcer(lease_id, "");
  std::vector<EnforcerView> targets = enforcers_.list_enforcers();
  if (!holder.empty() && enforcers_.list_previous_holders(lease_id).empty()) {
    targets = {{.name = holder}};
  }
  collect_results<CommandResult>(
      targets.size(),
      [&](size_t index, auto on_result) {
        enforcers_.send_command(targets[index].name, command, std::move(on_result));
      },
      [lease_id, on_done = std::move(on_done)](const std::vector<CommandResult>& results) {
        auto status = make_refusal(lease_id, wire::REFUSAL_INVALID, "the member has no enforcer");
        for (const CommandResult& result : results) {
          if (!result) {
            status = make_refusal(lease_id, get_refusal(result.error()), result.error().message);
          } else if (!result->is_applied()) {
            status = make_refusal(lease_id, wire::REFUSAL_UNAVAILABLE,
                                  "the data plane has not confirmed the removal");
          } else {
            status = result->lease();
          }
          if (status.state() == wire::LEASE_STATE_REFUSED) break;
        }
        on_done(std::move(status));
      });
}

void LimitHandler::complete_move(const wire::LeaseStatus& status) {
  const std::string& id = status.lease_id();
  if (moving_lease_ids_.contains(id) && (enforcers_.list_previous_holders(id).empty() ||
                                         terminate_moved_lease(enforcers_, *from_wire(status)))) {
    moving_lease_ids_.erase(id);
  }
}

}  // namespace bifrost
