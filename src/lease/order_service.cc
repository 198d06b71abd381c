#include "lease/order_service.h"

#include <spdlog/spdlog.h>

#include <algorithm>

#include "common/fault_counter.h"
#include "common/metrics.h"
#include "common/text.h"
#include "lease/collect_results.h"
#include "lease/decision_log.h"
#include "lease/enforcer_pool.h"
#include "lease/evidence_checker.h"
#include "lease/lease_audit.h"
#include "lease/limit_checks.h"

namespace bifrost {
namespace {

constexpr size_t kMaxWaitingOrderCount = 1024;
constexpr size_t kMaxEndedLeaseCount = 1000;
// So no rule gets less than a tenth of the policy's lowest rate.
constexpr size_t kMaxRateSharingRuleCount = 10;
constexpr Duration kCatchUpPollInterval = 20ms;
constexpr Duration kCatchUpTimeout = 500ms;
constexpr Duration kBusyRetryDelay = 500ms;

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
  if (order.has_operator_close()) BIFROST_TRY(from_wire(order.operator_close().filter()));
  if (order.has_latest_alert()) BIFROST_TRY(from_wire(order.latest_alert().filter()));
  BIFROST_TRY(decode_source_networks(order.verified_sources()));
  for (const std::string& lease_id : order.withdrawn_lease_ids()) {
    BIFROST_TRY(validate_name(lease_id));
  }
  return {};
}

wire::Answer make_busy_answer() {
  wire::Answer answer;
  answer.set_busy_retry_after_ms(to_milliseconds(kBusyRetryDelay));
  return answer;
}

void set_final_state(std::vector<wire::LeaseStatus>& leases, LeaseVerdict verdict) {
  for (wire::LeaseStatus& status : leases) {
    const auto lease = from_wire(status);
    if (!lease) continue;
    const wire::LeaseStatus previous = std::exchange(status, *get_final_status(*lease, verdict));
    if (previous.has_dropped_packet_count()) {
      status.set_dropped_packet_count(previous.dropped_packet_count());
    }
  }
}

bool is_lifted(const wire::LeaseStatus& status, const EnforcerPool& enforcers) {
  if (status.state() != wire::LEASE_STATE_REVOKED) return false;
  const Result<Lease> lease = from_wire(status);
  return lease && enforcers.get_verdict(*lease) == LeaseVerdict::kApproved;
}

void mark_lifted(wire::LeaseStatus& status) {
  status.set_detail("the revocation is lifted; the rule returns with the requester's next order");
}

wire::Event make_event(wire::LeaseAction action, const std::vector<wire::LeaseStatus>& leases,
                       const std::string& actor) {
  wire::Event event;
  event.set_actor(actor);
  event.mutable_lease()->set_action(action);
  event.mutable_lease()->mutable_leases()->Assign(leases.begin(), leases.end());
  return event;
}

}  // namespace

OrderService::OrderService(EventLoop& loop, Transport& transport, EventLog& event_log,
                           RosterHolder& roster, ProbeClient& probes, Policy policy)
    : loop_(loop),
      local_asn_(transport.get_local_node().asn),
      event_log_(event_log),
      roster_(roster),
      links_(probes.get_links()),
      policy_(std::move(policy)),
      evidence_(std::make_unique<EvidenceChecker>(loop, probes)),
      audit_(std::make_unique<LeaseAudit>(loop, event_log)),
      decision_log_(std::make_unique<DecisionLog>(loop, event_log)),
      replay_timer_(loop.schedule(0s, [this] { is_replaying_ = false; })) {
  enforcers_ = std::make_unique<EnforcerPool>(
      loop, transport, links_,
      EnforcerPool::Callbacks{
          .on_change =
              [this](const wire::LeaseStatus& status, bool is_auditor) {
                if (!is_live(status.state()) && is_auditor) audit_->record_outcome(status);
              },
          .on_connected = [this] { terminate_forbidden_leases(); },
          .on_decision = std::bind_front(&DecisionLog::expect_decision, decision_log_.get()),
          .get_history = [this] { return get_history(); }});
  event_log_.subscribe([this](const wire::Event& event) { apply_event(event); });
  roster_.subscribe([this] { terminate_forbidden_leases(); });
}

OrderService::~OrderService() = default;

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
        handle_limit(request, order.limits(index - withdrawal_count),
                     ordered_leases[index - withdrawal_count],
                     [this, on_done](wire::LeaseStatus status) {
                       record_outcome(status);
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
  auto final_status = check_limit(*lease, *roster, links_, policy_);
  if (!final_status) final_status = get_final_status(*lease, enforcers_->get_verdict(*lease));
  if (!final_status) final_status = check_support(*lease, get_link_enforcer(lease->match.link));
  if (final_status) return on_done(std::move(*final_status));

  const std::string enforcer = enforcers_->find_enforcer(lease->id, lease->match.link.value);
  // The enforcer checks again; this check keeps a replay from using the evaluation budget.
  if (const auto result = enforcers_->check_nonce(enforcer, request.origin, order.nonce());
      !result) {
    return on_done(make_refusal(*lease, get_refusal(result.error()), result.error().message));
  }

  wire::LeaseCommand command;
  command.mutable_grant()->set_nonce(order.nonce());
  command.mutable_grant()->set_lifetime_ms(limit.lifetime_ms());
  if (order.has_verified_sources() && lease->classes) {
    *command.mutable_grant()->mutable_verified_sources() = order.verified_sources();
  }
  if (order.has_latest_alert()) {
    *command.mutable_grant()->mutable_latest_alert() =
        translate_time(order.latest_alert(), request.reference, TimeBound::kUpper);
  }
  if (limit.evidence().ages_ms().empty() || enforcers_->find_live_lease(lease->id)) {
    return grant_lease(*lease, std::move(command), on_done);
  }
  // A burst of orders that cannot succeed must not use up the evaluations.
  if (order.withdrawn_lease_ids().empty() && lacks_rule_capacity(*lease)) {
    return on_done(make_refusal(*lease, wire::REFUSAL_CAPACITY, "all rules are in use"));
  }
  command.mutable_grant()->set_has_evidence(true);
  evidence_->check_evidence(*lease, limit.evidence(), request.reference, get_replica_count(),
                            [this, command, on_done](const auto& confirmed) {
                              if (!confirmed) return on_done(confirmed.error());
                              grant_lease(*confirmed, command, on_done);
                            });
}

// An incident's rules for one destination and link share the policy's lowest rate. Otherwise each
// further vector or signature would let more of a flood pass.
std::vector<Result<Lease>> OrderService::create_ordered_leases(
    const IncomingRequest& request) const {
  const wire::Order& order = request.request->order();
  std::map<RuleMatch, std::set<std::string>> lease_ids;
  const auto get_sharing_ids = [&](const Lease& lease) -> std::set<std::string>& {
    return lease_ids[{lease.match.link, lease.match.direction, {lease.match.filter.destination}}];
  };
  std::vector<Result<Lease>> leases;
  for (const wire::LimitOrder& limit : order.limits()) {
    const Result<Lease>& lease = leases.emplace_back(
        create_lease(request.origin, order.incident_id(), get_ordered_limit(limit)));
    if (lease) get_sharing_ids(*lease).insert(lease->id);
  }
  const auto is_of_incident = [&](const Lease& lease, wire::LeaseState state) {
    return is_live(state) && lease.requester == request.origin &&
           lease.incident_id == order.incident_id();
  };
  for (const wire::LeaseStatus& status : enforcers_->list_leases(is_of_incident)) {
    if (const Result<Lease> lease = from_wire(status)) get_sharing_ids(*lease).insert(lease->id);
  }
  const double min_pps = policy_.get_requester_policy(request.origin).min_rate.pps;
  for (Result<Lease>& lease : leases) {
    if (!lease) continue;
    const size_t rule_count = std::min(get_sharing_ids(*lease).size(), kMaxRateSharingRuleCount);
    lease->rate.pps = std::max(lease->rate.pps, min_pps / static_cast<double>(rule_count));
  }
  return leases;
}

bool OrderService::lacks_rule_capacity(const Lease& lease) const {
  const EnforcerView enforcer = get_link_enforcer(lease.match.link);
  const auto may_share_rule = [&](const Lease& other, wire::LeaseState state) {
    return has_rule(state) && other.match.filter.destination == lease.match.filter.destination;
  };
  return enforcer.rule_count >= enforcer.max_rule_count &&
         policy_.get_requester_policy(lease.requester).mode == wire::POLICY_MODE_AUTOMATIC &&
         enforcers_->list_leases(may_share_rule).empty();
}

void OrderService::grant_lease(const Lease& lease, wire::LeaseCommand command,
                               StatusCallback on_done) {
  const RequesterPolicy& policy = policy_.get_requester_policy(lease.requester);
  wire::LeaseCommand::Grant& grant = *command.mutable_grant();
  *grant.mutable_lease() = to_wire(lease, wire::LEASE_STATE_PENDING);
  grant.set_mode(policy.mode);
  grant.set_max_requester_rules(policy.max_rules);
  enforcers_->send_command(
      enforcers_->find_enforcer(lease.id, lease.match.link.value), std::move(command),
      [lease, on_done = std::move(on_done)](const CommandResult& result) {
        on_done(result ? result->lease()
                       : make_refusal(lease, get_refusal(result.error()), result.error().message));
      });
}

void OrderService::record_outcome(const wire::LeaseStatus& status) {
  get_counter("ordered_limits_total", "Limits that other members ordered or renewed here",
              {{"state", to_string(status.state())}, {"refusal", to_string(status.refusal())}})
      .Increment();
  const bool is_transient = status.refusal() == wire::REFUSAL_STALE_NONCE ||
                            status.refusal() == wire::REFUSAL_UNAVAILABLE ||
                            status.refusal() == wire::REFUSAL_BUSY;
  const bool is_refused_renewal =
      status.state() == wire::LEASE_STATE_REFUSED && enforcers_->find_live_lease(status.lease_id());
  if (!is_transient && !is_refused_renewal) audit_->record_outcome(status);
}

void OrderService::withdraw_lease(const IncomingRequest& request, const std::string& lease_id,
                                  StatusCallback on_done) {
  wire::LeaseCommand command;
  command.mutable_withdrawal()->set_lease_id(lease_id);
  command.mutable_withdrawal()->set_requester_asn(request.origin.value);
  command.mutable_withdrawal()->set_nonce(request.request->order().nonce());
  // The order for an unknown lease may still be in flight, so every enforcer needs the tombstone.
  const std::string holder = enforcers_->find_enforcer(lease_id, "");
  std::vector<EnforcerView> targets = enforcers_->list_enforcers();
  if (!holder.empty()) targets = {{.name = holder}};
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

void OrderService::close_incident(const IncomingRequest& request, const ReplyFunction& reply) {
  const std::string& incident_id = request.request->order().incident_id();
  auto leases = enforcers_->list_leases([&](const Lease& lease, wire::LeaseState state) {
    return lease.requester == request.origin && lease.incident_id == incident_id && is_live(state);
  });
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
  if (enforcers_->add_decision(decision) && !leases.empty()) {
    event_log_.append(make_event(decision.action(), leases, to_string(request.origin)), nullptr);
  }
  // An enforcer may hold a lease, or have an unread order, that this replica does not know of.
  enforcers_->confirm_decisions([=, this, origin = request.origin](bool is_confirmed) {
    if (!is_confirmed) return reply(make_busy_answer());
    inspect_leases(leases, [=, this](DecisionOutcome outcome) {
      reply(outcome.is_applied ? build_answer(origin, std::move(outcome.leases))
                               : make_busy_answer());
    });
  });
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
  report.set_allows_fallback(policy.allow_fallback);
  report.set_shares_samples(policy.share_samples);
  enforcers_->add_rule_support(report);
  int64_t free_requester_rules = policy.max_rules;
  const auto is_reported = [&](const Lease& lease, wire::LeaseState state) {
    if (lease.requester != origin) return false;
    if (is_live(state)) --free_requester_rules;
    if (!lease.match.filter.destination.overlaps(watched)) return false;
    // A new incident must not adopt a closed one's lease whose removal is not confirmed yet.
    const LeaseVerdict verdict = enforcers_->get_verdict(lease);
    return is_live(state) ? verdict != LeaseVerdict::kIncidentClosed
                          : verdict == LeaseVerdict::kRevoked;
  };
  for (wire::LeaseStatus& status : enforcers_->list_leases(is_reported)) {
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

std::vector<wire::LeaseStatus> OrderService::list_ended_leases() const {
  std::vector<wire::LeaseStatus> leases = audit_->list_ended_leases(kMaxEndedLeaseCount);
  std::erase_if(leases, [this](const wire::LeaseStatus& status) {
    return enforcers_->find_live_lease(status.lease_id()).has_value();
  });
  for (wire::LeaseStatus& status : leases) {
    if (is_lifted(status, *enforcers_)) mark_lifted(status);
  }
  return leases;
}

std::vector<EnforcerView> OrderService::list_enforcers() const {
  return enforcers_->list_enforcers();
}

EnforcerView OrderService::get_link_enforcer(const LinkId& link) const {
  return enforcers_->get_link_enforcer(link);
}

bool OrderService::is_closed(const std::string& incident_id) const {
  return enforcers_->get_decisions().is_closed(local_asn_, incident_id);
}

// The enforcer may not have confirmed a revocation yet, and the log may not have stored it.
Result<wire::LeaseStatus> OrderService::find_live_or_revoked_lease(
    const std::string& lease_id) const {
  auto leases = enforcers_->list_leases(
      [&](const Lease& lease, wire::LeaseState /*state*/) { return lease.id == lease_id; });
  const wire::LeaseStatus* ended = audit_->find_status(lease_id);
  if (ended != nullptr && ended->state() == wire::LEASE_STATE_REVOKED) leases.push_back(*ended);
  if (leases.empty()) {
    return make_error(ErrorCode::kNotFound, "there is no lease {}", quote_text(lease_id));
  }
  BIFROST_ASSIGN(const Lease lease, from_wire(leases.front()));
  if (enforcers_->get_verdict(lease) == LeaseVerdict::kRevoked) {
    set_final_state(leases, LeaseVerdict::kRevoked);
  }
  return leases.front();
}

void OrderService::approve_lease(const std::string& lease_id,
                                 std::optional<wire::LeaseState> expected_state,
                                 const std::string& actor, const DecisionCallback& on_done) {
  const auto status = find_live_or_revoked_lease(lease_id);
  if (!status) return on_done(tl::make_unexpected(status.error()));
  if (expected_state && status->state() != *expected_state && !has_rule(status->state())) {
    return on_done(make_error(ErrorCode::kConflict, "lease {} is now {}, not {}", lease_id,
                              to_string(status->state()), to_string(*expected_state)));
  }
  if (status->state() == wire::LEASE_STATE_DRY_RUN) {
    return on_done(make_input_error("lease {} is in dry run; change the policy mode for {}",
                                    lease_id, Asn{status->requester_asn()}));
  }
  record_decision(wire::LEASE_ACTION_APPROVED, {*status}, actor, on_done);
}

void OrderService::revoke_lease(const std::string& lease_id, const std::string& actor,
                                const DecisionCallback& on_done) {
  const auto status = find_live_or_revoked_lease(lease_id);
  if (!status) return on_done(tl::make_unexpected(status.error()));
  record_decision(wire::LEASE_ACTION_REVOKED, {*status}, actor, on_done);
}

void OrderService::revoke_all_leases(const std::string& actor, DecisionCallback on_done) {
  const std::vector<EnforcerView> enforcers = list_enforcers();
  const auto disconnected = std::ranges::find(enforcers, false, &EnforcerView::is_connected);
  if (disconnected != enforcers.end()) {
    // That enforcer may hold leases that this replica has never seen.
    on_done = [name = disconnected->name, on_done](const Result<DecisionOutcome>& outcome) {
      if (!outcome) return on_done(outcome);
      on_done(make_error(ErrorCode::kUnavailable,
                         "revoked the {} known leases, but enforcer {} is not connected to this "
                         "manager and may hold more; repeat the request or use another replica",
                         outcome->leases.size(), name));
    };
  }
  record_decision(wire::LEASE_ACTION_REVOKED_ALL, list_leases(), actor, on_done);
}

void OrderService::record_decision(wire::LeaseAction action, std::vector<wire::LeaseStatus> leases,
                                   const std::string& actor, const DecisionCallback& on_done) {
  if (action != wire::LEASE_ACTION_APPROVED) set_final_state(leases, LeaseVerdict::kRevoked);
  spdlog::info("decision {} by {} for {} leases", get_action_name(action), quote_text(actor),
               leases.size());
  // The wall clock orders decisions of replicas that do not know of each other.
  wire::Event event = make_event(action, leases, actor);
  event.set_unix_ms(to_unix_ms(loop_.wall_now()));
  event.set_decision_time(
      std::max<uint64_t>(enforcers_->get_decisions().get_latest_logical_time() + 1,
                         std::max<int64_t>(0, event.unix_ms())));
  std::vector<wire::Decision> decisions = list_decisions(event);
  std::set<std::string> holders;
  for (wire::Decision& decision : decisions) {
    const wire::LeaseStatus& status = decision.lease();
    holders.insert(enforcers_->find_enforcer(status.lease_id(), status.limit().link()));
    decision.set_actor(actor);
    enforcers_->add_decision(decision);
  }
  decision_log_->append_decisions(
      decisions, std::move(event), [=, this](const Result<int>& copies) {
        enforcers_->confirm_storage(holders, [=, this](bool is_stored) {
          inspect_leases(leases, [=, this](DecisionOutcome outcome) {
            outcome.copy_count = copies.value_or(0);
            outcome.is_stored_by_enforcer = is_stored && !holders.empty();
            for (wire::LeaseStatus& status : outcome.leases) {
              if (is_lifted(status, *enforcers_)) mark_lifted(status);
            }
            on_done(check_durability(outcome, copies).map([&] { return std::move(outcome); }));
          });
        });
      });
}

Result<> OrderService::check_durability(const DecisionOutcome& outcome,
                                        const Result<int>& copy_count) const {
  const size_t required_count = outcome.is_applied ? 1 : std::min<size_t>(2, get_replica_count());
  if (outcome.is_stored_by_enforcer || std::cmp_greater_equal(outcome.copy_count, required_count)) {
    return {};
  }
  static FaultCounter counter("unconfirmed_decisions_total",
                              "Operator decisions that too few nodes have stored.");
  const auto error = make_error(
      ErrorCode::kUnavailable,
      "the decision {}, but {}; it may be lost if a node fails, so repeat the request later",
      outcome.is_applied ? "is in force" : "has not reached the router",
      copy_count ? "only this manager has stored it"
                 : "no disk has stored it (" + copy_count.error().message + ")");
  counter.record(loop_, "{}", error.value().message);
  return error;
}

size_t OrderService::get_replica_count() const {
  const auto roster = roster_.get();
  const Member* member = roster->find_member(local_asn_);
  return std::max<size_t>(1, member == nullptr ? 0 : member->managers.size());
}

wire::DecisionHistory OrderService::get_history() const {
  if (event_log_.has_caught_up()) return wire::DECISION_HISTORY_COMPLETE;
  return has_stored_events_ ? wire::DECISION_HISTORY_STORED : wire::DECISION_HISTORY_EMPTY;
}

void OrderService::inspect_leases(const std::vector<wire::LeaseStatus>& leases,
                                  std::function<void(DecisionOutcome)> on_done) {
  collect_results<CommandResult>(
      leases.size(),
      [&](size_t index, auto on_result) {
        const wire::LeaseStatus& status = leases[index];
        wire::LeaseCommand command;
        *command.mutable_inspection() = status;
        enforcers_->send_command(
            enforcers_->find_enforcer(status.lease_id(), status.limit().link()), std::move(command),
            std::move(on_result));
      },
      [leases, on_done = std::move(on_done)](const std::vector<CommandResult>& results) {
        DecisionOutcome outcome{leases};
        for (size_t index = 0; index < results.size(); ++index) {
          if (results[index]) outcome.leases[index] = results[index]->lease();
          if (!results[index] || !results[index]->is_applied()) outcome.is_applied = false;
        }
        on_done(std::move(outcome));
      });
}

void OrderService::apply_event(const wire::Event& event) {
  has_stored_events_ |= is_replaying_;
  for (const wire::Decision& decision : list_decisions(event)) {
    enforcers_->add_decision(decision);
    decision_log_->confirm_decision(decision);
  }
}

std::vector<wire::Decision> OrderService::list_decisions(const wire::Event& event) const {
  if (event.lease().action() < wire::LEASE_ACTION_APPROVED) return {};
  // A stored event has only a wall-clock time. From here on the hold runs on the monotonic clock.
  const int64_t hold_ms = to_milliseconds(policy_.revocation_hold);
  const int64_t now_ms = to_milliseconds(loop_.wall_now().time_since_epoch());
  const int64_t age_ms = now_ms - std::clamp(event.unix_ms(), now_ms - hold_ms, now_ms);
  wire::Decision decision;
  decision.set_action(event.lease().action());
  decision.set_logical_time(event.decision_time() != 0 ? event.decision_time()
                                                       : event.logical_time());
  decision.set_hold_ms(hold_ms - age_ms);
  std::vector<wire::Decision> decisions;
  for (const wire::LeaseStatus& status : event.lease().leases()) {
    *decisions.emplace_back(decision).mutable_lease() = status;
  }
  return decisions;
}

void OrderService::set_policy(Policy policy) {
  policy_ = std::move(policy);
  terminate_forbidden_leases();
}

void OrderService::terminate_forbidden_leases() {
  for (const wire::LeaseStatus& status : list_leases()) {
    const Result<Lease> lease = from_wire(status);
    if (!lease) continue;
    const auto refusal = check_limit(*lease, *roster_.get(), links_, policy_);
    if (!refusal) continue;
    wire::LeaseCommand command;
    command.mutable_termination()->set_lease_id(lease->id);
    command.mutable_termination()->set_detail(refusal->detail());
    enforcers_->send_command(enforcers_->find_enforcer(lease->id, ""), std::move(command),
                             [lease](const CommandResult& result) {
                               if (result) return;
                               spdlog::warn("{} is forbidden but remains for now: {}", *lease,
                                            result.error().message);
                             });
  }
}

std::string get_action_name(wire::LeaseAction action) {
  const std::string& name = wire::LeaseAction_Name(action);
  return name.empty() ? "unknown"
                      : normalize_text(name.substr(std::string_view("LEASE_ACTION_").size()));
}

}  // namespace bifrost
