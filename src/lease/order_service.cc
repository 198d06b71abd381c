#include "lease/order_service.h"

#include <algorithm>
#include <ranges>
#include <set>

#include "common/fault_counter.h"
#include "common/metrics.h"
#include "common/protocol_limits.h"
#include "lease/collect_results.h"
#include "lease/enforcer_pool.h"
#include "lease/evidence_checker.h"
#include "lease/lease_audit.h"
#include "lease/limit_checks.h"
#include "lease/policy_enforcement.h"
#include "lease/shared_prefixes.h"

namespace bifrost {
namespace {

constexpr size_t kMaxWaitingOrderCount = 1024;
constexpr size_t kMaxEndedLeaseCount = 1000;
constexpr size_t kMaxUndecidedMergedIdCount = 64;
constexpr Duration kCatchUpPollInterval = 20ms;
constexpr Duration kCatchUpTimeout = 500ms;
constexpr Duration kBusyRetryDelay = 500ms;
constexpr Duration kLostLeaseAuditInterval = 5s;
// Leaves an answered grant's record to the replica that received the order.
constexpr Duration kUnansweredGrantAuditDelay = 1s;
constexpr Duration kMovedLeaseOrderWindow = 5s;

using CommandResult = EnforcerPool::CommandResult;

wire::Refusal get_refusal(const Error& enforcer_error) {
  if (enforcer_error.code == ErrorCode::kTimeout) return wire::REFUSAL_STALE_NONCE;
  return enforcer_error.code == ErrorCode::kBusy ? wire::REFUSAL_BUSY : wire::REFUSAL_UNAVAILABLE;
}

Result<> validate_order(const wire::Order& order, Asn local_asn) {
  BIFROST_TRY(validate_name(order.incident_id()));
  const bool is_broadcast = order.target_asn() == 0 && order.close_incident();
  if (order.target_asn() != local_asn.value && !is_broadcast) {
    return make_input_error("the order is for {}, not {}", Asn{order.target_asn()}, local_asn);
  }
  if (order.nonce().size() > kMaxNonceSize) {
    return make_input_error("the nonce exceeds {} bytes", kMaxNonceSize);
  }
  if (order.merged_incident_ids_size() > kMaxMergedIncidentIdCount) {
    return make_input_error("merged_incident_ids has over {} entries", kMaxMergedIncidentIdCount);
  }
  for (const std::string& id : order.merged_incident_ids()) BIFROST_TRY(validate_name(id));
  if (order.has_operator_close()) BIFROST_TRY(from_wire(order.operator_close().filter()));
  if (order.has_latest_alert()) BIFROST_TRY(from_wire(order.latest_alert().filter()));
  BIFROST_TRY(decode_source_networks(order.verified_sources()));
  for (const std::string& lease_id : order.withdrawn_lease_ids()) {
    BIFROST_TRY(validate_name(lease_id));
  }
  for (const wire::LimitOrder& limit : order.limits()) {
    if (limit.replaceable_lease_ids_size() > kMaxReplaceableLeaseCount) {
      return make_input_error("replaceable_lease_ids has over {} entries",
                              kMaxReplaceableLeaseCount);
    }
    for (const std::string& lease_id : limit.replaceable_lease_ids()) {
      BIFROST_TRY(validate_name(lease_id));
    }
  }
  return {};
}

wire::Answer make_busy_answer() {
  wire::Answer answer;
  answer.set_busy_retry_after_ms(to_milliseconds(kBusyRetryDelay));
  return answer;
}

}  // namespace

OrderService::OrderService(EventLoop& loop, Transport& transport, EventLog& event_log,
                           RegisterStore& registers, RosterHolder& roster, ProbeClient& probes,
                           Policy policy)
    : loop_(loop),
      local_asn_(transport.get_local_node().asn),
      event_log_(event_log),
      roster_(roster),
      links_(probes.get_links()),
      policy_(std::move(policy)),
      evidence_(std::make_unique<EvidenceChecker>(loop, probes)),
      audit_(std::make_unique<LeaseAudit>(loop, event_log)),
      merges_(loop, event_log),
      redundant_grants_(event_log),
      audit_timer_(loop.schedule(kLostLeaseAuditInterval, [this] { audit_lost_leases(); })) {
  enforcers_ = std::make_unique<EnforcerPool>(
      loop, transport, links_,
      EnforcerPool::Callbacks{
          .on_change = std::bind_front(&OrderService::handle_lease_change, this),
          .on_connected =
              [this] {
                enforcer_connection_time_ = loop_.now();
                complete_restored_leases();
                terminate_forbidden_leases();
              },
          .on_decision = [this](const wire::Decision& decision,
                                bool is_new) { decisions_->expect_decision(decision, is_new); },
          .get_replica_count = [this] { return get_replica_count(); },
          .get_history = [this] { return get_history(); }});
  enforcers_->set_hold_duration(policy_.revocation_hold);
  decisions_ = std::make_unique<DecisionService>(
      loop, event_log, registers, *enforcers_, *audit_, merges_, policy_,
      [this] { return get_replica_count(); },
      [this, node = transport.get_local_node()] { return roster_.get()->check_membership(node); });
  update_shared_prefix_warning(policy_, *roster_.get(), local_asn_);
  roster_.subscribe([this] {
    update_shared_prefix_warning(policy_, *roster_.get(), local_asn_);
    terminate_forbidden_leases();
  });
}

OrderService::~OrderService() = default;

void OrderService::handle_lease_change(const wire::LeaseStatus& status, bool is_auditor) {
  const std::string& id = status.lease_id();
  if (moving_lease_ids_.contains(id) && (enforcers_->list_previous_holders(id).empty() ||
                                         terminate_moved_lease(*enforcers_, *from_wire(status)))) {
    moving_lease_ids_.erase(id);
  }
  if (is_live(status.state())) {
    if (!is_auditor) return;
    audit_rule_change(status);
    return expect_grant_record(status);
  }
  const auto remaining = enforcers_->find_live_lease(id);  // At another enforcer, after a move.
  if (!is_auditor) {
    if (!remaining) unaudited_ends_[id] = status;
    return;
  }
  audit_lease_end(status);
  if (remaining && status.state() != wire::LEASE_STATE_REVOKED &&
      status.state() != wire::LEASE_STATE_WITHDRAWN) {
    audit_->record_outcome(*remaining);
  }
}

void OrderService::handle_order(const IncomingRequest& request, ReplyFunction reply) {
  const wire::Order& order = request.request->order();
  wire::Answer answer;
  if (const Result<> result = validate_order(order, local_asn_); !result) {
    static FaultCounter invalid_orders("invalid_orders_total",
                                       "Orders that were refused as a whole");
    invalid_orders.record(loop_, "refused an order of {}: {}", request.origin,
                          result.error().message);
    answer.set_refusal(result.error().message);
    return reply(std::move(answer));
  }
  if (order.close_incident()) return close_incident(request, reply);
  if (waiting_orders_.size() >= kMaxWaitingOrderCount) return reply(make_busy_answer());
  waiting_orders_.emplace_back(request, std::move(reply));
  if (waiting_orders_.size() == 1) process_waiting_orders(loop_.now() + kCatchUpTimeout);
}

// A long catch-up would outlast the leases. The busy answer sends an order to another replica.
void OrderService::process_waiting_orders(TimePoint deadline) {
  const bool is_catching_up = event_log_.is_starting();
  if (is_catching_up && loop_.now() < deadline) {
    catch_up_timer_ =
        loop_.schedule(kCatchUpPollInterval, [=, this] { process_waiting_orders(deadline); });
    return;
  }
  for (auto& [request, reply] : std::exchange(waiting_orders_, {})) {
    is_catching_up ? reply(make_busy_answer()) : process_order(request, std::move(reply));
  }
}

void OrderService::process_order(const IncomingRequest& request, ReplyFunction reply) {
  // Withdrawals run first, so that the limits that replace them fit the rule capacity.
  const wire::Order& order = request.request->order();
  const size_t withdrawal_count = order.withdrawn_lease_ids_size();
  const std::vector<Result<Lease>> ordered_leases = create_ordered_leases(request);
  collect_results<wire::LeaseStatus>(
      withdrawal_count + order.limits_size(),
      [&](size_t index, const StatusCallback& on_done) {
        if (index < withdrawal_count) {
          return withdraw_lease(request, order.withdrawn_lease_ids(index), on_done);
        }
        const Result<Lease>& lease = ordered_leases[index - withdrawal_count];
        handle_limit(request, order.limits(index - withdrawal_count), lease,
                     [this, on_done, lease](wire::LeaseStatus status) {
                       record_outcome(
                           status, lease ? lease->merged_incident_ids : std::vector<std::string>());
                       if (lease && status.state() != wire::LEASE_STATE_REFUSED) {
                         record_merges(*lease);
                         describe_revocation(*lease, status);
                       }
                       if (status.state() == wire::LEASE_STATE_REVOKED)
                         add_final_drop_count(status);
                       on_done(std::move(status));
                     });
      },
      [this, origin = request.origin, withdrawal_count,
       reply = std::move(reply)](std::vector<wire::LeaseStatus> leases) {
        std::rotate(leases.begin(), leases.begin() + withdrawal_count, leases.end());
        reply(build_answer(origin, std::move(leases)));
      });
}

void OrderService::handle_limit(const IncomingRequest& request, const wire::LimitOrder& limit,
                                const Result<Lease>& lease, const StatusCallback& on_done) {
  const wire::Order& order = request.request->order();
  if (!lease) return on_done(make_refusal("", wire::REFUSAL_INVALID, lease.error().message));
  const auto roster = roster_.get();
  auto final_status =
      check_limit(*lease, *roster, links_, policy_, request.request->roster_version());
  if (const auto live = final_status ? enforcers_->find_live_lease(lease->id) : std::nullopt) {
    final_status->set_expires_in_ms(live->expires_in_ms());
  }
  if (!final_status) final_status = get_final_status(*lease, enforcers_->get_verdict(*lease));
  if (!final_status) final_status = check_support(*lease, get_link_enforcer(lease->match.link));
  if (final_status) return on_done(std::move(*final_status));

  if (audit_->is_over_grant_quota(request.origin)) {
    const auto existing = enforcers_->find_live_lease(lease->id);
    if (!existing || !has_rule(existing->state())) {
      return on_done(make_refusal(*lease, wire::REFUSAL_BUSY,
                                  "the requester has used its quota of new leases"));
    }
  }

  const std::string enforcer = enforcers_->find_enforcer("", lease->match.link.value);
  const bool is_renewal = enforcers_->find_live_lease(lease->id, enforcer).has_value();
  const std::string nonce = is_renewal && order.nonce_age_ms() > 0
                                ? enforcers_->advance_nonce(enforcer, request.origin, order.nonce(),
                                                            1ms * order.nonce_age_ms())
                                : order.nonce();
  // The enforcer checks again; this check keeps a replay from using the evaluation budget.
  if (const auto result = enforcers_->check_nonce(enforcer, request.origin, nonce); !result) {
    return on_done(make_refusal(*lease, get_refusal(result.error()), result.error().message));
  }

  if (!enforcers_->list_previous_holders(lease->id).empty()) moving_lease_ids_.insert(lease->id);

  wire::LeaseCommand command;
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
    command.mutable_grant()->set_has_evidence(true);
    command.mutable_grant()->add_replaceable_lease_ids(predecessor->id);
    return grant_lease(confirmed, std::move(command), on_done);
  }
  if (limit.evidence().ages_ms().empty() || is_renewal) {
    return grant_lease(*lease, std::move(command), on_done);
  }
  if (auto refusal = check_new_limit(*lease, links_, policy_);
      refusal && !audit_->was_recently_live(lease->id)) {
    return on_done(std::move(*refusal));
  }
  // A burst of orders that cannot succeed must not use up the evaluations.
  if (order.withdrawn_lease_ids().empty() && limit.replaceable_lease_ids().empty() &&
      lacks_rule_capacity(*lease)) {
    return on_done(make_refusal(*lease, wire::REFUSAL_CAPACITY, "all rules are in use"));
  }
  command.mutable_grant()->set_has_evidence(true);
  evidence_->check_evidence(*lease, limit.evidence(), request.reference, get_replica_count(),
                            [this, command, on_done](const auto& confirmed) {
                              if (!confirmed) return on_done(confirmed.error());
                              grant_lease(*confirmed, command, on_done);
                            });
}

// A decision can follow before the next order, and it then names the incident of a live lease.
std::vector<std::string> OrderService::select_merged_ids(const IncomingRequest& request) const {
  const auto& ordered_ids = request.request->order().merged_incident_ids();
  std::vector<std::string> ids(ordered_ids.begin(), ordered_ids.end());
  if (ids.size() > kMaxUndecidedMergedIdCount) {
    const std::set<std::string_view> live_ids = enforcers_->list_live_incident_ids(request.origin);
    std::ranges::partition(ids, [&](const std::string& id) { return live_ids.contains(id); });
    ids.resize(kMaxUndecidedMergedIdCount);
    std::ranges::move(
        enforcers_->get_decisions().select_decided_incidents(request.origin, ordered_ids),
        std::back_inserter(ids));
  }
  std::ranges::sort(ids);
  ids.erase(std::unique(ids.begin(), ids.end()), ids.end());
  return ids;
}

std::vector<Result<Lease>> OrderService::create_ordered_leases(
    const IncomingRequest& request) const {
  const wire::Order& order = request.request->order();
  const std::vector<std::string> merged_ids = select_merged_ids(request);
  std::vector<Result<Lease>> leases;
  for (const wire::LimitOrder& limit : order.limits()) {
    Result<Lease>& lease = leases.emplace_back(
        create_lease(request.origin, order.incident_id(), get_ordered_limit(limit)));
    if (lease) lease->merged_incident_ids = merged_ids;
  }
  return leases;
}

// An incident without a lease or a decision lists the identifier of `lease` in its own first order.
void OrderService::record_merges(const Lease& lease) {
  const std::vector<std::string>& merged_ids = lease.merged_incident_ids;
  if (merged_ids.empty()) return;
  std::vector<std::string> ids = enforcers_->get_decisions().list_deciding_incidents(lease);
  const auto overlaps = [&](const Lease& other, wire::LeaseState /*state*/) {
    return other.requester == lease.requester && other.incident_id != lease.incident_id &&
           other.match.filter.destination.overlaps(lease.match.filter.destination);
  };
  for (const wire::LeaseStatus& status : enforcers_->list_leases(overlaps)) {
    ids.push_back(status.incident_id());
  }
  std::erase_if(ids, [&](const auto& id) { return !std::ranges::binary_search(merged_ids, id); });
  merges_.record_merges(lease, ids);
}

void OrderService::complete_restored_leases() {
  for (const wire::LeaseStatus& status : list_leases()) {
    const std::vector<std::string> ids = merges_.list_merged_ids(*from_wire(status));
    const bool has_raised_rate =
        status.has_requested_pps() && status.requested_pps() < status.limit().rate_pps();
    if (ids.empty() && !has_raised_rate) continue;
    wire::LeaseCommand command;
    if (has_raised_rate) {
      command.mutable_restoration()->set_requested_pps(status.requested_pps());
      command.mutable_restoration()->set_min_rate_pps(
          policy_.get_requester_policy(Asn{status.requester_asn()}).min_rate.pps);
    }
    command.mutable_restoration()->set_lease_id(status.lease_id());
    command.mutable_restoration()->mutable_merged_incident_ids()->Assign(ids.begin(), ids.end());
    // A command that a broken connection loses is repeated on the next one.
    enforcers_->send_command(enforcers_->find_enforcer(status.lease_id(), ""), std::move(command),
                             [](const CommandResult& /*result*/) {});
  }
}

// Returns a live lease whose evidence holds for `lease`: itself at its link's previous enforcer, or
// one with fewer exemptions.
std::optional<Lease> OrderService::find_predecessor(const Lease& lease) const {
  if (const auto moved = enforcers_->find_live_lease(lease.id)) return *from_wire(*moved);
  if (lease.match.filter.pattern.excluded_sources.empty()) return std::nullopt;
  const auto leases = enforcers_->list_leases([&](const Lease& other, wire::LeaseState state) {
    return is_live(state) && other.requester == lease.requester &&
           has_incident_id(lease, other.incident_id) && other.match.link == lease.match.link &&
           other.match.direction == lease.match.direction &&
           adds_only_exemptions(other.match.filter, lease.match.filter);
  });
  return leases.empty() ? std::nullopt : std::optional(*from_wire(leases.front()));
}

// A requester orders a lease at once if a report omits it. The omission is temporary, because a
// requester withdraws only the leases that it knows.
bool OrderService::needs_order_after_move(const Lease& lease) const {
  if (loop_.now() >= enforcer_connection_time_ + kMovedLeaseOrderWindow ||
      enforcers_->list_previous_holders(lease.id).empty()) {
    return false;
  }
  const EnforcerView enforcer = get_link_enforcer(lease.match.link);
  return enforcer.is_connected && !enforcers_->find_live_lease(lease.id, enforcer.name);
}

// A rule that precedes an upgrade, or another member's listing of its prefix, stays in force.
wire::PolicyMode OrderService::select_mode(const Lease& lease) const {
  if (const auto live = enforcers_->find_live_lease(lease.id); live && has_rule(live->state())) {
    return policy_.get_requester_policy(lease.requester).mode;
  }
  return select_policy_mode(policy_, *roster_.get(), local_asn_, lease.requester,
                            lease.match.filter.destination);
}

bool OrderService::lacks_rule_capacity(const Lease& lease) const {
  EnforcerView enforcer = get_link_enforcer(lease.match.link);
  const auto may_share_rule = [&](const Lease& other, wire::LeaseState state) {
    return has_rule(state) && other.match.filter.destination == lease.match.filter.destination;
  };
  const uint32_t own_count = enforcer.requester_rule_counts[lease.requester];
  const bool may_preempt =
      std::ranges::max(enforcer.requester_rule_counts | std::views::values) > own_count + 1;
  return enforcer.rule_count >= enforcer.max_rule_count && !may_preempt &&
         select_mode(lease) == wire::POLICY_MODE_AUTOMATIC &&
         enforcers_->list_leases(may_share_rule).empty();
}

void OrderService::grant_lease(const Lease& lease, wire::LeaseCommand command,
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
  grant.set_mode(select_mode(lease));
  grant.set_max_requester_rules(policy.max_rules);
  const bool was_recorded =
      has_grant_record(lease.id) && enforcers_->list_previous_holders(lease.id).empty();
  wire::LeaseStatus previous;  // The new rule erases the final count of the previous one.
  previous.set_lease_id(lease.id);
  previous.set_state(wire::LEASE_STATE_EXPIRED);
  enforcers_->add_final_drop_count(previous);
  enforcers_->send_command(
      enforcers_->find_enforcer("", lease.match.link.value), std::move(command),
      [this, lease, was_recorded, drop_count = previous.dropped_packet_count(),
       on_done = std::move(on_done)](const CommandResult& result) {
        if (!result) unanswered_grant_time_ = loop_.now();
        if (result && result->is_new_lease() && was_recorded) {
          audit_previous_lease_end(lease, drop_count);
        }
        on_done(result ? result->lease()
                       : make_refusal(lease, get_refusal(result.error()), result.error().message));
      });
}

void OrderService::record_outcome(const wire::LeaseStatus& status,
                                  const std::vector<std::string>& merged_ids) {
  get_counter("ordered_limits_total", "Limits that other members ordered or renewed here",
              {{"state", to_string(status.state())}, {"refusal", to_string(status.refusal())}})
      .Increment();
  const bool is_transient = status.refusal() == wire::REFUSAL_STALE_NONCE ||
                            status.refusal() == wire::REFUSAL_UNAVAILABLE ||
                            status.refusal() == wire::REFUSAL_BUSY;
  const bool is_refused_renewal =
      status.state() == wire::LEASE_STATE_REFUSED && enforcers_->find_live_lease(status.lease_id());
  if (!is_transient && !is_refused_renewal) audit_->record_outcome(status, merged_ids);
}

void OrderService::withdraw_lease(const IncomingRequest& request, const std::string& lease_id,
                                  StatusCallback on_done) {
  wire::LeaseCommand command;
  command.mutable_withdrawal()->set_lease_id(lease_id);
  command.mutable_withdrawal()->set_requester_asn(request.origin.value);
  command.mutable_withdrawal()->set_nonce(request.request->order().nonce());
  // The order for an unknown or moved lease may still be in flight, so every enforcer needs the
  // tombstone.
  const std::string holder = enforcers_->find_enforcer(lease_id, "");
  std::vector<EnforcerView> targets = enforcers_->list_enforcers();
  if (!holder.empty() && enforcers_->list_previous_holders(lease_id).empty()) {
    targets = {{.name = holder}};
  }
  collect_results<CommandResult>(
      targets.size(),
      [&](size_t index, auto on_result) {
        enforcers_->send_command(targets[index].name, command, std::move(on_result));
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

// The log may not have another replica's latest revocation yet.
std::vector<wire::LeaseStatus> OrderService::list_revoked_leases(
    Asn requester, const std::string& incident_id) const {
  std::vector<wire::LeaseStatus> leases = audit_->list_revoked_leases(requester, incident_id);
  if (!leases.empty()) return leases;
  return enforcers_->list_leases([&](const Lease& lease, wire::LeaseState state) {
    return lease.requester == requester && lease.incident_id == incident_id &&
           state == wire::LEASE_STATE_REVOKED;
  });
}

void OrderService::close_incident(const IncomingRequest& request, const ReplyFunction& reply) {
  const std::string& incident_id = request.request->order().incident_id();
  auto leases = enforcers_->list_leases([&](const Lease& lease, wire::LeaseState state) {
    return lease.requester == request.origin && lease.incident_id == incident_id && is_live(state);
  });
  for (const wire::LeaseStatus& status : leases) audit_grant_before_end(status);
  set_final_state(leases, LeaseVerdict::kIncidentClosed);

  wire::Decision decision;
  decision.set_action(wire::LEASE_ACTION_INCIDENT_CLOSED);
  decision.mutable_lease()->set_requester_asn(request.origin.value);
  decision.mutable_lease()->set_incident_id(incident_id);
  if (const wire::Order& order = request.request->order(); order.has_operator_close()) {
    *decision.mutable_operator_close() =
        translate_time(order.operator_close(), request.reference, TimeBound::kLower);
  }
  // The order goes to every member, so only those that host a lease write to their disks.
  // Without a record, the other replicas would still let an operator approve a revoked one.
  if (enforcers_->add_decision(decision)) {
    const auto recorded =
        leases.empty() ? list_revoked_leases(request.origin, incident_id) : leases;
    if (!recorded.empty()) {
      event_log_.append_with_retry(
          make_lease_event(decision.action(), recorded, to_string(request.origin)), nullptr);
    }
  }
  // An enforcer may hold a lease, or have an unread order, that this replica does not know of.
  enforcers_->confirm_decisions([=, this, origin = request.origin](bool is_confirmed) {
    if (!is_confirmed) return reply(make_busy_answer());
    decisions_->inspect_leases(leases, [=, this](DecisionOutcome outcome) {
      // The requester may lack the last drops of the leases that ended earlier.
      for (wire::LeaseStatus& status : audit_->list_counted_ends(origin, incident_id)) {
        if (std::cmp_less(outcome.leases.size(), kMaxOrderEntryCount) &&
            std::ranges::count(outcome.leases, status.lease_id(), &wire::LeaseStatus::lease_id) ==
                0) {
          outcome.leases.push_back(std::move(status));
        }
      }
      for (wire::LeaseStatus& status : outcome.leases) add_final_drop_count(status);
      reply(outcome.is_applied ? build_answer(origin, std::move(outcome.leases))
                               : make_busy_answer());
    });
  });
}

void OrderService::describe_revocation(const Lease& lease, wire::LeaseStatus& status) const {
  const bool is_revoked = status.state() == wire::LEASE_STATE_REVOKED;
  if (!is_revoked && status.state() != wire::LEASE_STATE_AWAITING_APPROVAL) return;
  status.set_revocation_id(enforcers_->get_decisions().find_revocation_time(lease));
  // In manual mode, the leases of the other parts would wait too.
  const bool is_automatic = select_mode(lease) == wire::POLICY_MODE_AUTOMATIC;
  status.set_is_partly_revoked((is_revoked || is_automatic) &&
                               enforcers_->get_decisions().is_partly_revoked(lease, loop_.now()));
}

// The enforcer reports it with the lease's end, which may precede an inspection.
void OrderService::add_final_drop_count(wire::LeaseStatus& status) const {
  const auto end = unaudited_ends_.find(status.lease_id());
  const wire::LeaseStatus* latest =
      end != unaudited_ends_.end() ? &end->second : audit_->find_status(status.lease_id());
  if (latest != nullptr && latest->dropped_packet_count() > status.dropped_packet_count()) {
    status.set_dropped_packet_count(latest->dropped_packet_count());
  }
  enforcers_->add_final_drop_count(status);
}

wire::Answer OrderService::build_answer(Asn origin, std::vector<wire::LeaseStatus> leases) const {
  wire::Answer answer;
  answer.mutable_order()->set_nonce(enforcers_->create_nonce(origin));
  for (wire::LeaseStatus& status : leases) {
    *answer.mutable_order()->add_leases() = std::move(status);
  }
  return answer;
}

std::string OrderService::create_nonce(Asn requester, Duration age) const {
  return enforcers_->create_nonce(requester, age);
}

wire::EnforcementReport OrderService::build_report(Asn origin, const Prefix& watched) const {
  const RequesterPolicy& policy = policy_.get_requester_policy(origin);
  wire::EnforcementReport report;
  report.set_nonce(enforcers_->create_nonce(origin));
  report.set_replaces_leases(true);
  report.set_allows_fallback(policy.allow_fallback);
  report.set_shares_samples(policy.share_samples);
  enforcers_->add_rule_support(report);
  int64_t free_requester_rules = policy.max_rules;
  std::map<std::string, Lease> blocked_leases;  // A status lacks the merged identifiers.
  const auto is_reported = [&](const Lease& lease, wire::LeaseState state) {
    if (lease.requester != origin || needs_order_after_move(lease)) return false;
    if (is_live(state)) --free_requester_rules;
    if (!lease.match.filter.destination.overlaps(watched)) return false;
    if (!has_rule(state)) blocked_leases.emplace(lease.id, lease);
    // A new incident must not adopt a closed one's lease whose removal is not confirmed yet.
    const LeaseVerdict verdict = enforcers_->get_verdict(lease);
    return is_live(state) ? verdict != LeaseVerdict::kIncidentClosed
                          : verdict == LeaseVerdict::kRevoked;
  };
  for (wire::LeaseStatus& status : enforcers_->list_leases(is_reported)) {
    if (const auto lease = blocked_leases.find(status.lease_id()); lease != blocked_leases.end()) {
      describe_revocation(lease->second, status);
    }
    *report.add_leases() = std::move(status);
  }
  int64_t free_rules = 0;
  for (const EnforcerView& enforcer : enforcers_->list_enforcers()) {
    free_rules = std::max(free_rules, int64_t{enforcer.max_rule_count} - enforcer.rule_count);
  }
  report.set_free_rule_count(std::clamp<int64_t>(free_requester_rules, 0, free_rules));
  return report;
}

std::vector<wire::LeaseStatus> OrderService::list_leases() const {
  return enforcers_->list_leases(
      [](const Lease&, wire::LeaseState state) { return is_live(state); });
}

void OrderService::fetch_leases(const LeaseListCallback& on_done) {
  enforcers_->refresh_leases([this, on_done](const Result<>& result) {
    std::vector<wire::LeaseStatus> leases = list_leases();
    decisions_->describe_revocations(leases);
    on_done(std::move(leases), result.has_value());
  });
}

std::vector<wire::LeaseStatus> OrderService::list_ended_leases() const {
  std::vector<wire::LeaseStatus> leases = audit_->list_ended_leases(kMaxEndedLeaseCount);
  std::erase_if(leases, [this](const wire::LeaseStatus& status) {
    return enforcers_->find_live_lease(status.lease_id()).has_value();
  });
  decisions_->describe_revocations(leases);
  return leases;
}

std::vector<EnforcerView> OrderService::list_enforcers() const {
  return enforcers_->list_enforcers();
}

EnforcerView OrderService::get_link_enforcer(const LinkId& link) const {
  return enforcers_->get_link_enforcer(link);
}

std::set<EventId> OrderService::list_redundant_records() const {
  std::set<EventId> ids = decisions_->get_redundant_copies();
  ids.insert(redundant_grants_.get_event_ids().begin(), redundant_grants_.get_event_ids().end());
  return ids;
}

size_t OrderService::get_replica_count() const {
  const auto roster = roster_.get();
  const Member* member = roster->find_member(local_asn_);
  return std::max<size_t>(1, member == nullptr ? 0 : member->managers.size());
}

wire::DecisionHistory OrderService::get_history() const {
  if (event_log_.get_state() == HistoryState::kCurrent) return wire::DECISION_HISTORY_COMPLETE;
  return event_log_.is_verified() ? wire::DECISION_HISTORY_STORED : wire::DECISION_HISTORY_EMPTY;
}

void OrderService::set_policy(Policy policy) {
  replaced_policies_.push_back(std::exchange(policy_, std::move(policy)));
  update_shared_prefix_warning(policy_, *roster_.get(), local_asn_);
  enforcers_->set_hold_duration(policy_.revocation_hold);
  terminate_forbidden_leases();
}

void OrderService::terminate_forbidden_leases() {
  apply_policy(*enforcers_, *roster_.get(), links_, policy_, replaced_policies_);
  const auto has_listed_leases = [](const EnforcerView& enforcer) {
    return enforcer.is_connected && !enforcer.is_restoring;
  };
  if (std::ranges::all_of(list_enforcers(), has_listed_leases)) replaced_policies_.clear();
}

// No order accompanies the rule that an approval installs.
// A decision or a reload gives a live lease its rule, or removes it, without an order.
void OrderService::audit_rule_change(const wire::LeaseStatus& status) {
  const wire::LeaseStatus* recorded = audit_->find_status(status.lease_id());
  if (recorded == nullptr || !is_live(recorded->state())) return;
  if (has_rule(status.state()) != has_rule(recorded->state()) ||
      (!has_rule(status.state()) && status.has_dropped_packet_count())) {
    audit_->record_outcome(status);
  }
}

// A replica that was disconnected from the enforcer takes every missing lease for expired.
void OrderService::audit_lease_end(wire::LeaseStatus status) {
  if (const auto grant = unrecorded_grants_.extract(status.lease_id())) {
    audit_grant_before_end(grant.mapped().status);
  }
  const wire::LeaseStatus* recorded = audit_->find_status(status.lease_id());
  const Result<Lease> lease = from_wire(status);
  if (lease && status.state() == wire::LEASE_STATE_EXPIRED) {
    if (recorded != nullptr && !is_live(recorded->state())) {
      if (const auto end = find_undercounted_end(lease->id)) audit_->record_outcome(*end);
      return;
    }
    if (const auto decided = get_final_status(*lease, enforcers_->get_verdict(*lease))) {
      status.set_state(decided->state());
      status.set_detail(decided->detail());
    }
  }
  enforcers_->add_final_drop_count(status);
  audit_->record_outcome(status);
}

// An order can create a lease again before the end of the previous one with its id is recorded.
void OrderService::audit_previous_lease_end(const Lease& lease, uint64_t drop_count) {
  if (!has_grant_record(lease.id)) return;
  const auto end = unaudited_ends_.extract(lease.id);
  if (end && !get_link_enforcer(lease.match.link).is_auditor) {
    return audit_->expect_record(end.mapped());
  }
  wire::LeaseStatus status = end ? end.mapped() : make_lost_status(*audit_->find_status(lease.id));
  // The new rule may continue the count, which only the identifier shows.
  if (status.drop_counter_id() != 0 && drop_count > status.dropped_packet_count()) {
    status.set_dropped_packet_count(drop_count);
  }
  audit_->record_outcome(status);
}

// A log that may be stale lacks the records of the other replica's answered grants.
bool OrderService::may_audit_grants() const {
  const HistoryState state = event_log_.get_state();
  return state == HistoryState::kCurrent ||
         (state == HistoryState::kPossiblyStale && unanswered_grant_time_ &&
          loop_.now() < *unanswered_grant_time_ + kMaxRuleLifetime);
}

bool OrderService::has_grant_record(const std::string& lease_id) const {
  const wire::LeaseStatus* recorded = audit_->find_status(lease_id);
  return recorded != nullptr && is_live(recorded->state());
}

// A grant can take effect after its command's timeout, or after its connection has closed.
void OrderService::expect_grant_record(const wire::LeaseStatus& status) {
  const std::string& id = status.lease_id();
  if (has_grant_record(id) || unrecorded_grants_.contains(id)) return;
  unrecorded_grants_[id] = {
      status, loop_.schedule(kUnansweredGrantAuditDelay, [this, id] { audit_grant(id); })};
}

void OrderService::audit_grant(const std::string& lease_id) {
  const auto grant = unrecorded_grants_.extract(lease_id);
  const auto status = enforcers_->find_live_lease(lease_id);
  if (!status || has_grant_record(lease_id) || !may_audit_grants()) return;
  // The enforcer may not have applied a recorded revocation or close yet.
  const Result<Lease> lease = from_wire(*status);
  if (!lease || get_final_status(*lease, enforcers_->get_verdict(*lease))) return;
  // A disconnected enforcer may have ended the lease.
  if (get_link_enforcer(lease->match.link).is_connected) audit_->record_outcome(*status);
}

void OrderService::audit_grant_before_end(const wire::LeaseStatus& status) {
  if (audit_->find_status(status.lease_id()) == nullptr && may_audit_grants()) {
    audit_->record_outcome(status);
  }
}

// The auditor or the state of its log may have changed since the enforcer reported a lease.
void OrderService::audit_unanswered_grants() {
  const std::vector<EnforcerView> enforcers = list_enforcers();
  if (enforcers.empty() || !enforcers.front().is_auditor) return;
  const auto lacks_record = [this](const Lease& lease, wire::LeaseState state) {
    return is_live(state) && audit_->find_status(lease.id) == nullptr;
  };
  for (const wire::LeaseStatus& status : enforcers_->list_leases(lacks_record)) {
    expect_grant_record(status);
  }
}

// Returns the record of an end that lacks its final count, with that count.
std::optional<wire::LeaseStatus> OrderService::find_undercounted_end(
    const std::string& lease_id) const {
  const wire::LeaseStatus* recorded = audit_->find_status(lease_id);
  if (recorded == nullptr) return std::nullopt;
  // That is a later order's refusal, and not the lease's end.
  if (recorded->state() == wire::LEASE_STATE_REFUSED && !recorded->has_dropped_packet_count()) {
    return std::nullopt;
  }
  wire::LeaseStatus status = *recorded;
  enforcers_->add_final_drop_count(status);
  if (status.dropped_packet_count() == recorded->dropped_packet_count()) return std::nullopt;
  return status;
}

std::vector<wire::LeaseStatus> OrderService::list_undercounted_ends() const {
  std::vector<wire::LeaseStatus> ends;
  for (const std::string& lease_id : enforcers_->list_lease_ids_with_final_count()) {
    if (auto end = find_undercounted_end(lease_id)) ends.push_back(std::move(*end));
  }
  return ends;
}

// A lease can end while no manager is connected to its enforcer, or the auditor is about to fail.
void OrderService::audit_lost_leases() {
  audit_timer_ = loop_.schedule(kLostLeaseAuditInterval, [this] { audit_lost_leases(); });
  audit_unanswered_grants();
  std::vector<wire::LeaseStatus> leases = audit_->list_live_leases();
  std::erase_if(leases, [this](const wire::LeaseStatus& status) {
    return enforcers_->find_live_lease(status.lease_id()).has_value();
  });
  std::erase_if(unaudited_ends_, [this](const auto& entry) {
    const wire::LeaseStatus* recorded = audit_->find_status(entry.first);
    return recorded == nullptr || !is_live(recorded->state()) ||
           enforcers_->find_live_lease(entry.first);
  });
  if (event_log_.get_state() == HistoryState::kCatchingUp) return;
  if (leases.empty() && list_undercounted_ends().empty()) return;
  enforcers_->refresh_leases([this, leases](const Result<>& result) {
    const std::vector<EnforcerView> enforcers = list_enforcers();
    if (!result || enforcers.empty() || !enforcers.front().is_auditor) return;
    for (const wire::LeaseStatus& status : leases) {
      const wire::LeaseStatus* latest = audit_->find_status(status.lease_id());
      if (latest == nullptr || !is_live(latest->state())) continue;
      if (enforcers_->find_live_lease(status.lease_id())) continue;
      const auto end = unaudited_ends_.extract(status.lease_id());
      audit_lease_end(end ? end.mapped() : make_lost_status(*latest));
    }
    for (const wire::LeaseStatus& status : list_undercounted_ends()) audit_->record_outcome(status);
  });
}

}  // namespace bifrost
