#include "lease/order_service.h"

#include <algorithm>
#include <set>

#include "common/fault_counter.h"
#include "common/protocol_limits.h"
#include "lease/collect_results.h"
#include "lease/enforcer_pool.h"
#include "lease/lease_audit.h"
#include "lease/lease_auditor.h"
#include "lease/limit_handler.h"
#include "lease/order_decoding.h"
#include "lease/policy_enforcement.h"
#include "lease/shared_prefixes.h"

namespace bifrost {
namespace {

constexpr size_t kMaxWaitingOrderCount = 1024;
constexpr size_t kMaxEndedLeaseCount = 1000;
constexpr Duration kCatchUpPollInterval = 20ms;
constexpr Duration kCatchUpTimeout = 500ms;
constexpr Duration kBusyRetryDelay = 500ms;
constexpr Duration kMovedLeaseOrderWindow = 5s;

// An eighth of the commands that may await an enforcer's answer.
constexpr size_t kMaxResentVersionCount = 4096;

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
      audit_(std::make_unique<LeaseAudit>(loop, event_log)),
      merges_(loop, event_log),
      redundant_grants_(event_log) {
  enforcers_ = std::make_unique<EnforcerPool>(
      loop, transport, links_,
      EnforcerPool::Callbacks{
          .on_change =
              [this](const wire::LeaseStatus& status, bool is_auditor) {
                limits_->complete_move(status);
                limits_->get_peer_tracker().track_lease(status);
                auditor_->handle_lease_change(status, is_auditor);
              },
          .on_report_change = [this](const auto& prefix) { on_report_change_(prefix); },
          .on_connected =
              [this] {
                enforcer_connection_time_ = loop_.now();
                sent_settings_versions_ = {};
                for (const auto& [requester, version] :
                     known_settings_versions_.list_recent_versions(kMaxResentVersionCount)) {
                  send_settings_version(requester, version);
                }
                complete_restored_leases();
                terminate_forbidden_leases();
              },
          .on_decision = [this](const wire::Decision& decision,
                                bool is_new) { decisions_->expect_decision(decision, is_new); },
          .on_complete_decisions = [this] { on_complete_decisions_(); },
          .get_replica_count = [this] { return get_replica_count(); },
          .get_history = [this] { return get_history(); }});
  enforcers_->set_hold_duration(policy_.revocation_hold);
  auditor_ = std::make_unique<LeaseAuditor>(loop, event_log, *audit_, *enforcers_);
  limits_ = std::make_unique<LimitHandler>(
      LimitHandler::Dependencies{.loop = loop,
                                 .local_asn = local_asn_,
                                 .roster = roster,
                                 .probes = probes,
                                 .policy = policy_,
                                 .enforcers = *enforcers_,
                                 .audit = *audit_,
                                 .auditor = *auditor_,
                                 .get_replica_count = [this] { return get_replica_count(); }});
  decisions_ = std::make_unique<DecisionService>(
      loop, event_log, registers, *enforcers_, *audit_, merges_, policy_,
      [this] { return get_replica_count(); },
      [this, node = transport.get_local_node()] { return roster_.get()->check_membership(node); },
      std::bind_front(&LimitHandler::select_mode, limits_.get()));
  update_shared_prefix_warning(policy_, *roster_.get(), local_asn_);
  roster_.subscribe([this] {
    update_shared_prefix_warning(policy_, *roster_.get(), local_asn_);
    terminate_forbidden_leases();
  });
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
  if (!order.further_orders().empty()) return handle_batch(request, std::move(reply));
  if (order.close_incident()) return close_incident(request, reply);
  record_settings_version(request.origin, order.settings_version());
  if (waiting_orders_.size() >= kMaxWaitingOrderCount) return reply(make_busy_answer());
  waiting_orders_.emplace_back(request, std::move(reply));
  if (waiting_orders_.size() == 1) process_waiting_orders(loop_.now() + kCatchUpTimeout);
}

void OrderService::record_settings_version(Asn requester, const wire::SettingsVersion& version) {
  known_settings_versions_.raise_version(requester, version);
  send_settings_version(requester, version);
}

void OrderService::send_settings_version(Asn requester, const wire::SettingsVersion& version) {
  if (!sent_settings_versions_.raise_version(requester, version) && version.lifted_links().empty())
    return;
  wire::LeaseCommand command;
  command.set_is_barrier(true);
  set_settings_version(requester, version, command);
  for (const EnforcerView& enforcer : list_enforcers()) {
    enforcers_->send_command(enforcer.name, command,
                             [this](const EnforcerPool::CommandResult& result) {
                               if (!result) sent_settings_versions_ = {};
                             });
  }
}

// An invalid order gets an empty answer, so that it does not affect the others.
void OrderService::handle_batch(const IncomingRequest& request, ReplyFunction reply) {
  wire::Request first = *request.request;
  auto further_orders = std::move(*first.mutable_order()->mutable_further_orders());
  first.mutable_order()->clear_further_orders();
  collect_results<wire::Answer>(
      1 + further_orders.size(),
      [&](size_t index, ReplyFunction on_answer) {
        auto part = std::make_shared<wire::Request>();
        part->set_roster_version(first.roster_version());
        *part->mutable_order() =
            std::move(index == 0 ? *first.mutable_order() : further_orders[index - 1]);
        handle_order({request.origin, std::move(part), request.reference, request.deadline},
                     std::move(on_answer));
      },
      [reply = std::move(reply)](std::vector<wire::Answer> answers) {
        if (std::ranges::any_of(answers, &wire::Answer::has_busy_retry_after_ms))
          return reply(make_busy_answer());
        wire::OrderAnswer& combined = *answers.front().mutable_order();
        for (wire::Answer& answer : answers | std::views::drop(1))
          *combined.add_further_answers() = std::move(*answer.mutable_order());
        reply(std::move(answers.front()));
      });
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
  const std::vector<Result<Lease>> ordered_leases =
      create_ordered_leases(order, request.origin, *enforcers_);
  collect_results<wire::LeaseStatus>(
      withdrawal_count + order.limits_size(),
      [&](size_t index, const LimitHandler::StatusCallback& on_done) {
        if (index < withdrawal_count) {
          return limits_->withdraw_lease(request, order.withdrawn_lease_ids(index), on_done);
        }
        const Result<Lease>& lease = ordered_leases[index - withdrawal_count];
        limits_->handle_limit(request, order.limits(index - withdrawal_count), lease,
                              [this, on_done, lease](wire::LeaseStatus status) {
                                auditor_->record_outcome(status, lease
                                                                     ? lease->merged_incident_ids
                                                                     : std::vector<std::string>());
                                if (lease && status.state() != wire::LEASE_STATE_REFUSED) {
                                  record_merges(*lease);
                                  describe_revocation(*lease, status);
                                }
                                if (status.state() == wire::LEASE_STATE_REVOKED) {
                                  auditor_->add_final_drop_count(status);
                                }
                                on_done(std::move(status));
                              });
      },
      [this, origin = request.origin, withdrawal_count,
       reply = std::move(reply)](std::vector<wire::LeaseStatus> leases) {
        std::rotate(leases.begin(), leases.begin() + withdrawal_count, leases.end());
        reply(build_answer(origin, std::move(leases)));
      });
}

// An incident without a lease or a decision lists the identifier of `lease` in its own first order.
void OrderService::record_merges(const Lease& lease) {
  const std::vector<std::string>& merged_ids = lease.merged_incident_ids;
  if (merged_ids.empty()) return;
  std::vector<std::string> ids = enforcers_->get_decisions().list_deciding_incidents(lease);
  const auto is_other_incident = [&](const Lease& other, wire::LeaseState /*state*/) {
    return other.requester == lease.requester && other.incident_id != lease.incident_id;
  };
  for (const wire::LeaseStatus& status : enforcers_->list_overlapping_leases(
           get_owned_prefix(lease.match.filter), is_other_incident)) {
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

// A requester orders a lease at once if a report omits it. The omission is temporary, because a
// requester withdraws only the leases that it knows.
bool OrderService::needs_order_after_move(const Lease& lease) const {
  if (loop_.now() >= enforcer_connection_time_ + kMovedLeaseOrderWindow ||
      enforcers_->list_previous_holders(lease.id).empty()) {
    return false;
  }
  const EnforcerView& enforcer = get_link_enforcer(lease.match.link);
  return enforcer.is_connected && !enforcers_->find_live_lease(lease.id, enforcer.name);
}

// The log may not have another replica's latest revocation yet.
std::vector<wire::LeaseStatus> OrderService::list_revoked_leases(
    Asn requester, const std::string& incident_id) const {
  std::vector<wire::LeaseStatus> leases = audit_->list_revoked_leases(requester, incident_id);
  if (!leases.empty()) return leases;
  return enforcers_->list_incident_leases(
      requester, incident_id,
      [](const Lease&, wire::LeaseState state) { return state == wire::LEASE_STATE_REVOKED; });
}

void OrderService::close_incident(const IncomingRequest& request, const ReplyFunction& reply) {
  const std::string& incident_id = request.request->order().incident_id();
  auto leases = enforcers_->list_incident_leases(
      request.origin, incident_id,
      [](const Lease&, wire::LeaseState state) { return is_live(state); });
  for (const wire::LeaseStatus& status : leases) auditor_->audit_grant_before_end(status);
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
      event_log_.append_deferred(
          make_lease_event(decision.action(), recorded, to_string(request.origin)), nullptr);
    }
  }
  // An enforcer may hold a lease, or have an unread order, that this replica does not know of.
  enforcers_->confirm_decisions([=, this, origin = request.origin](bool is_confirmed) {
    if (!is_confirmed && leases.empty()) return reply(make_busy_answer());
    decisions_->inspect_leases(leases, [=, this](DecisionOutcome outcome) {
      if (!outcome.is_applied) return reply(make_busy_answer());
      if (!is_confirmed) {
        for (wire::LeaseStatus& status : outcome.leases) auditor_->add_final_drop_count(status);
        // A requester of any release repeats a close whose answer has a refusal.
        outcome.leases.push_back(
            make_refusal("", wire::REFUSAL_NONE, "an enforcer has not confirmed the close"));
        return reply(build_answer(origin, std::move(outcome.leases)));
      }
      // The requester may lack the last drops of the leases that ended earlier.
      for (wire::LeaseStatus& status : audit_->list_counted_ends(origin, incident_id)) {
        if (std::cmp_less(outcome.leases.size(), kMaxOrderEntryCount) &&
            std::ranges::count(outcome.leases, status.lease_id(), &wire::LeaseStatus::lease_id) ==
                0) {
          outcome.leases.push_back(std::move(status));
        }
      }
      for (wire::LeaseStatus& status : outcome.leases) auditor_->add_final_drop_count(status);
      reply(build_answer(origin, std::move(outcome.leases)));
    });
  });
}

void OrderService::describe_revocation(const Lease& lease, wire::LeaseStatus& status) const {
  const bool is_revoked = status.state() == wire::LEASE_STATE_REVOKED;
  if (!is_revoked && status.state() != wire::LEASE_STATE_AWAITING_APPROVAL) return;
  status.set_revocation_id(enforcers_->get_decisions().find_revocation_time(lease));
  // In manual mode, the leases of the other parts would wait too.
  const bool is_automatic = limits_->select_mode(lease) == wire::POLICY_MODE_AUTOMATIC;
  status.set_is_partly_revoked((is_revoked || is_automatic) &&
                               enforcers_->get_decisions().is_partly_revoked(lease, loop_.now()));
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
  report.set_reads_further_orders(true);
  report.set_allows_fallback(policy.allow_fallback);
  report.set_shares_samples(policy.share_samples);
  enforcers_->add_rule_support(report);
  std::map<std::string, Lease> blocked_leases;  // A status lacks the merged identifiers.
  const auto is_reported = [&](const Lease& lease, wire::LeaseState state) {
    if (lease.requester != origin || needs_order_after_move(lease)) return false;
    if (!has_rule(state)) blocked_leases.emplace(lease.id, lease);
    // A new incident must not adopt a closed one's lease whose removal is not confirmed yet.
    const LeaseVerdict verdict = enforcers_->get_verdict(lease);
    return is_live(state) ? verdict != LeaseVerdict::kIncidentClosed
                          : verdict == LeaseVerdict::kRevoked;
  };
  for (wire::LeaseStatus& status : enforcers_->list_overlapping_leases(watched, is_reported)) {
    if (const auto lease = blocked_leases.find(status.lease_id()); lease != blocked_leases.end()) {
      describe_revocation(lease->second, status);
    }
    *report.add_leases() = std::move(status);
  }
  for (wire::LeaseStatus& status : audit_->list_expired_leases(origin, watched))
    *report.add_expired_leases() = std::move(status);
  const int64_t free_requester_rules = static_cast<int64_t>(policy.max_rules) -
                                       static_cast<int64_t>(enforcers_->count_live_leases(origin));
  report.set_free_rule_count(
      std::clamp<int64_t>(free_requester_rules, 0, enforcers_->count_free_rules()));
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

const EnforcerView& OrderService::get_link_enforcer(const LinkId& link) const {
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
  on_report_change_(std::nullopt);
}

void OrderService::update_links() {
  enforcers_->update_links();
}

void OrderService::terminate_forbidden_leases() {
  apply_policy(*enforcers_, *roster_.get(), links_, local_asn_, policy_, replaced_policies_);
  const auto has_listed_leases = [](const EnforcerView& enforcer) {
    return enforcer.is_connected && !enforcer.is_restoring;
  };
  if (std::ranges::all_of(list_enforcers(), has_listed_leases)) replaced_policies_.clear();
}

}  // namespace bifrost
