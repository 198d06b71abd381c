#include "lease/decision_service.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <set>

#include "common/fault_counter.h"
#include "common/protocol_limits.h"
#include "common/text.h"
#include "lease/collect_results.h"
#include "lease/enforcer_pool.h"
#include "lease/lease_audit.h"
#include "lease/merge_index.h"

namespace bifrost {
namespace {

auto make_unknown_lease_error(const std::string& lease_id, const Result<>& refresh,
                              HistoryState history) {
  if (refresh && history == HistoryState::kCurrent)
    return make_error(ErrorCode::kNotFound, "there is no lease {}", quote_text(lease_id));
  return make_error(ErrorCode::kUnavailable, "this manager knows no lease {}, but {}",
                    quote_text(lease_id),
                    refresh ? "another replica may have it" : refresh.error().message);
}

}  // namespace

DecisionService::DecisionService(EventLoop& loop, EventLog& event_log, RegisterStore& registers,
                                 EnforcerPool& enforcers, const LeaseAudit& audit,
                                 const MergeIndex& merges, const Policy& policy,
                                 std::function<size_t()> get_replica_count,
                                 std::function<Result<>()> check_membership,
                                 ModeSelector select_mode)
    : loop_(loop),
      event_log_(event_log),
      enforcers_(enforcers),
      audit_(audit),
      merges_(merges),
      policy_(policy),
      get_replica_count_(std::move(get_replica_count)),
      check_membership_(std::move(check_membership)),
      select_mode_(std::move(select_mode)),
      log_(loop, event_log),
      registers_(registers, enforcers.get_decisions(),
                 std::bind_front(&DecisionService::apply_decision, this)) {
  event_log.subscribe([this](const wire::Event& event) {
    for (const wire::Decision& decision : list_decisions(event)) {
      if (decision.action() == wire::LEASE_ACTION_INCIDENT_CLOSED) {
        enforcers_.add_decision(decision);
      } else {
        registers_.import_decision(decision);
      }
      log_.confirm_decision(decision, event);
    }
  });
}

// The replica that accepted the decision may have failed before it stored the audit record.
void DecisionService::apply_decision(wire::Decision decision) {
  set_hold(decision);
  if (!enforcers_.add_decision(decision) || decision.actor().empty()) return;
  log_.expect_decision(decision, 1ms * decision.age_ms() <= kMaxClockSkew);
}

void DecisionService::expect_decision(const wire::Decision& decision, bool is_new) {
  if (decision.action() != wire::LEASE_ACTION_INCIDENT_CLOSED) registers_.import_decision(decision);
  log_.expect_decision(decision, is_new);
}

// The enforcer may be disconnected or may not have confirmed a revocation yet, and the log may not
// have stored it.
std::optional<wire::LeaseStatus> DecisionService::find_lease(const std::string& lease_id,
                                                             bool is_refreshed) const {
  auto leases = enforcers_.list_leases(
      [&](const Lease& lease, wire::LeaseState /*state*/) { return lease.id == lease_id; });
  const wire::LeaseStatus* recorded = audit_.find_status(lease_id);
  if (recorded != nullptr) leases.push_back(*recorded);
  if (leases.empty()) {
    leases = list_unaudited_leases();
    std::erase_if(leases, [&](const auto& status) { return status.lease_id() != lease_id; });
  }
  if (leases.empty()) return std::nullopt;
  Result<Lease> lease = from_wire(leases.front());
  if (!lease) return std::nullopt;
  if (!is_refreshed) lease->merged_incident_ids = merges_.list_merged_ids(*lease);
  if (enforcers_.get_verdict(*lease) == LeaseVerdict::kRevoked) {
    set_final_state(leases, LeaseVerdict::kRevoked);
  }
  const wire::LeaseState state = leases.front().state();
  if (!is_live(state) && state != wire::LEASE_STATE_REVOKED) return std::nullopt;
  return leases.front();
}

// Returns the revoked leases, lifted ones included, whose decisions have arrived through an
// enforcer while their audit records are at an unreachable replica.
std::vector<wire::LeaseStatus> DecisionService::list_unaudited_leases() const {
  std::vector<wire::LeaseStatus> leases;
  if (event_log_.get_state() == HistoryState::kCurrent) return leases;
  for (const wire::Decision& decision : enforcers_.get_decisions().list_decisions(loop_.now())) {
    const bool is_revoked = decision.action() == wire::LEASE_ACTION_REVOKED ||
                            decision.action() == wire::LEASE_ACTION_REVOKED_ALL ||
                            decision.lease().state() == wire::LEASE_STATE_REVOKED;
    if (is_revoked && audit_.find_status(decision.lease().lease_id()) == nullptr) {
      leases.push_back(decision.lease());
    }
  }
  set_final_state(leases, LeaseVerdict::kRevoked);
  return leases;
}

// A lease that an enforcer's restart has lost, or whose revocation is lifted, returns with its
// requester's next order.
std::vector<wire::LeaseStatus> DecisionService::list_revocable_leases() const {
  std::vector<wire::LeaseStatus> leases =
      enforcers_.list_leases([](const Lease&, wire::LeaseState state) { return is_live(state); });
  std::ranges::move(audit_.list_live_leases(), std::back_inserter(leases));
  std::ranges::move(audit_.list_recently_ended_leases(wire::LEASE_STATE_EXPIRED),
                    std::back_inserter(leases));
  std::vector<wire::LeaseStatus> ended_leases = audit_.list_ended_leases(SIZE_MAX);
  std::ranges::move(list_unaudited_leases(), std::back_inserter(ended_leases));
  for (wire::LeaseStatus& status : ended_leases) {
    if (status.state() != wire::LEASE_STATE_REVOKED &&
        status.state() != wire::LEASE_STATE_REFUSED) {
      continue;
    }
    const Result<Lease> lease = from_wire(status);
    if (lease && enforcers_.get_verdict(*lease) == LeaseVerdict::kApproved) {
      leases.push_back(std::move(status));
    }
  }
  std::set<std::string> lease_ids;
  std::erase_if(leases, [&](const wire::LeaseStatus& status) {
    return !lease_ids.insert(status.lease_id()).second;
  });
  return leases;
}

void DecisionService::approve_lease(const std::string& lease_id, const ApprovalCondition& condition,
                                    const std::string& actor, const Callback& on_done,
                                    std::optional<Version> version) {
  enforcers_.refresh_leases([=, this](const Result<>& refresh) {
    const auto status = find_lease(lease_id, refresh.has_value());
    if (!status)
      return on_done(make_unknown_lease_error(lease_id, refresh, event_log_.get_state()));
    const Lease lease = *from_wire(*status);
    if (const Result<> result = check_approval(lease, status->state(), condition); !result) {
      return on_done(tl::make_unexpected(result.error()));
    }
    const bool is_conditional = condition.state || condition.revocation_id || !refresh;
    const DecisionTable& decisions = enforcers_.get_decisions();
    const uint64_t request_time = registers_.get_request_time(version);
    if (decisions.find_revocation_time(lease) >= request_time) {
      return on_done(make_error(ErrorCode::kConflict,
                                "lease {} was revoked after this approval was requested",
                                lease_id));
    }
    const uint64_t decision_time =
        is_conditional ? create_conditional_approval_time(*status) : request_time;
    record_decision(
        {wire::LEASE_ACTION_APPROVED, {*status}, actor, request_time, decision_time},
        [=, &decisions](Result<DecisionOutcome> outcome) {
          if (is_conditional && decisions.find_revocation_time(lease) >= decision_time) {
            outcome = make_error(ErrorCode::kConflict,
                                 "lease {} is now revoked by a concurrent decision", lease_id);
          }
          on_done(std::move(outcome));
        });
  });
}

Result<> DecisionService::check_approval(const Lease& lease, wire::LeaseState state,
                                         const ApprovalCondition& condition) const {
  if (condition.state && state != *condition.state && !has_rule(state)) {
    return make_error(ErrorCode::kConflict, "lease {} is now {}, not {}", lease.id,
                      to_string(state), to_string(*condition.state));
  }
  if (state == wire::LEASE_STATE_DRY_RUN ||
      policy_.get_requester_policy(lease.requester).mode == wire::POLICY_MODE_DRY_RUN) {
    return make_input_error("lease {} is in dry run; change the policy mode for {}", lease.id,
                            lease.requester);
  }
  const DecisionTable& decisions = enforcers_.get_decisions();
  if (decisions.is_closed(lease.requester, lease.incident_id)) {
    return make_error(ErrorCode::kConflict, "incident {} of lease {} is closed", lease.incident_id,
                      lease.id);
  }
  if (enforcers_.has_ambiguous_revocation(lease)) {
    return make_error(ErrorCode::kUnavailable,
                      "another link's revocation may cover lease {}; repeat the request when its "
                      "enforcer is connected",
                      lease.id);
  }
  const uint64_t revocation_id = decisions.find_revocation_time(lease);
  if (condition.revocation_id && *condition.revocation_id != revocation_id) {
    return make_error(ErrorCode::kConflict, "the revocation_id of lease {} is now {}, not {}",
                      lease.id, revocation_id, *condition.revocation_id);
  }
  // If the lease may have awaited approval, an earlier attempt can have failed without a trace.
  // A current history has every attempt that a replica accepted.
  const bool may_predate_revocation =
      state == wire::LEASE_STATE_REVOKED && !condition.state &&
      (decisions.is_revoked_directly(lease) || event_log_.get_state() != HistoryState::kCurrent) &&
      (select_mode_(lease) == wire::POLICY_MODE_MANUAL || decisions.count_revocations(lease) > 1);
  if (!condition.revocation_id && !has_rule(state) &&
      (may_predate_revocation || decisions.has_revoked_approval(lease))) {
    return make_error(
        ErrorCode::kConflict,
        "lease {0} may have been revoked after this approval; to lift that revocation, pass "
        "revocation_id={1} (--revocation-id {1})",
        lease.id, revocation_id);
  }
  return {};
}

void DecisionService::revoke_lease(const std::string& lease_id, const std::string& actor,
                                   const Callback& on_done, std::optional<Version> version) {
  if (const auto status = find_lease(lease_id, false))
    return record_revocation(*status, actor, on_done, version);
  enforcers_.refresh_leases([=, this](const Result<>& refresh) {
    const std::vector<wire::LeaseStatus> leases = list_revocable_leases();
    const auto status = std::ranges::find(leases, lease_id, &wire::LeaseStatus::lease_id);
    if (status == leases.end())
      return on_done(make_unknown_lease_error(lease_id, refresh, event_log_.get_state()));
    record_revocation(*status, actor, on_done, version);
  });
}

// The router-wide rules of the requester's leases on other links limit the revoked link too.
void DecisionService::record_revocation(const wire::LeaseStatus& status, const std::string& actor,
                                        const Callback& on_done, std::optional<Version> version) {
  const uint64_t request_time = registers_.get_request_time(version);
  if (const Result<> result = registers_.check_revocation(status, request_time); !result) {
    return on_done(tl::make_unexpected(result.error()));
  }
  std::vector<wire::LeaseStatus> leases = {status};
  const Result<Lease> revoked = from_wire(status);
  const EnforcerView enforcer = enforcers_.get_link_enforcer(LinkId{status.limit().link()});
  if (revoked && enforcer.is_router_wide) {
    const auto limits_link = [&](const Lease& lease, wire::LeaseState state) {
      return is_live(state) && lease.requester == revoked->requester &&
             lease.match.link != revoked->match.link &&
             enforcers_.get_decisions().has_shared_rules(lease.match.link, revoked->match.link) &&
             get_owned_prefix(lease.match.filter).overlaps(get_owned_prefix(revoked->match.filter));
    };
    std::ranges::move(enforcers_.list_leases(limits_link, enforcer.name),
                      std::back_inserter(leases));
  }
  record_decision({wire::LEASE_ACTION_REVOKED, std::move(leases), actor, request_time},
                  [=, this](const Result<DecisionOutcome>& outcome) {
                    // The other nodes' registers have arrived with their confirmations.
                    const Result<> result = registers_.check_revocation(status, request_time);
                    const bool is_superseded =
                        !result && revoked &&
                        enforcers_.get_verdict(*revoked) != LeaseVerdict::kRevoked;
                    on_done(is_superseded ? tl::make_unexpected(result.error()) : outcome);
                  });
}

void DecisionService::revoke_all_leases(const std::string& actor, const Callback& on_done,
                                        std::optional<Version> version) {
  enforcers_.refresh_leases([=, this](const Result<>& refresh) {
    const uint64_t request_time = registers_.get_request_time(version);
    if (const Result<> result = registers_.check_revocation_of_all(request_time); !result) {
      return on_done(tl::make_unexpected(result.error()));
    }
    // The data plane may not have removed the rules of earlier revocations.
    const auto revoked = audit_.list_recently_ended_leases(wire::LEASE_STATE_REVOKED);
    const auto on_recorded = [=, this](const Result<DecisionOutcome>& outcome) {
      if (!outcome) return on_done(outcome);
      if (!refresh) {
        return on_done(make_error(ErrorCode::kUnavailable,
                                  "revoked the {} known leases, but there may be more: {}; "
                                  "repeat the request or use another replica",
                                  outcome->leases.size(), refresh.error().message));
      }
      inspect_leases(revoked, [on_done, result = *outcome](const DecisionOutcome& earlier) mutable {
        result.is_applied &= earlier.is_applied;
        on_done(std::move(result));
      });
    };
    // Another copy of a completed request must spare the leases that were granted since.
    const auto completed = registers_.find_revocation_of_all(request_time);
    record_decision({.action = wire::LEASE_ACTION_REVOKED_ALL,
                     .leases = completed ? *completed : list_revocable_leases(),
                     .actor = actor,
                     .request_time = request_time,
                     .completes_revocation_of_all = refresh.has_value()},
                    on_recorded);
  });
}

// Follows only the known revocations. An enforcer that may lack one ignores the approvals that it
// already has, so a lease that still waits needs another.
uint64_t DecisionService::create_conditional_approval_time(const wire::LeaseStatus& status) const {
  const DecisionTable& decisions = enforcers_.get_decisions();
  const Lease lease = *from_wire(status);
  wire::Decision approval;
  approval.set_action(wire::LEASE_ACTION_APPROVED);
  *approval.mutable_lease() = status;
  approval.set_logical_time(decisions.find_revocation_time(lease) + 1);
  const bool is_held = status.state() == wire::LEASE_STATE_AWAITING_APPROVAL;
  while (is_held && decisions.contains(approval)) {
    approval.set_logical_time(approval.logical_time() + 1);
  }
  return approval.logical_time();
}

void DecisionService::record_decision(Command command, const Callback& on_done) {
  if (const Result<> result = check_membership_(); !result) {
    return on_done(tl::make_unexpected(result.error()));
  }
  std::vector<wire::LeaseStatus>& leases = command.leases;
  const bool is_approval = command.action == wire::LEASE_ACTION_APPROVED;
  if (!is_approval) set_final_state(leases, LeaseVerdict::kRevoked);
  spdlog::info("decision {} by {} for {} leases", get_action_name(command.action),
               quote_text(command.actor), leases.size());
  wire::Event event = make_lease_event(command.action, leases, command.actor);
  event.set_unix_ms(to_unix_ms(loop_.wall_now()));
  event.set_decision_time(command.decision_time);
  if (is_approval) {
    const std::vector<std::string> ids = merges_.list_merged_ids(*from_wire(leases.front()));
    // Only an earlier decision can be lifted, and each identifier is stored with the approval.
    for (std::string& id : enforcers_.get_decisions().select_decided_incidents(
             Asn{leases.front().requester_asn()}, {ids.begin(), ids.end()})) {
      event.mutable_lease()->add_merged_incident_ids(std::move(id));
    }
  }
  std::set<std::string> holders;
  for (const wire::LeaseStatus& status : leases) {
    holders.insert(enforcers_.find_enforcer(status.lease_id(), status.limit().link()));
  }
  store_decision(command, std::move(event),
                 [=, this](WriteOutcome write, const Result<int>& copies) {
                   enforcers_.confirm_storage(holders, [=, this](bool is_stored) {
                     inspect_leases(leases, [=, this](DecisionOutcome outcome) {
                       outcome.copy_count = copies.value_or(0);
                       outcome.is_stored_by_enforcer = is_stored && !holders.empty();
                       outcome.storage_error = find_storage_error(outcome, write, copies);
                       describe_revocations(outcome.leases);
                       on_done(std::move(outcome));
                     });
                   });
                 });
}

// The registers apply the decision during the call. Its audit record is written in parallel, and
// also carries the decision to replicas without registers.
void DecisionService::store_decision(const Command& command, wire::Event event,
                                     std::function<void(WriteOutcome, Result<int>)> on_done) {
  struct Results {
    std::optional<WriteOutcome> write;
    std::optional<Result<int>> copy_count;
    Timer log_timer;
  };
  const auto results = std::make_shared<Results>();
  const auto complete_storage = [results, on_done = std::move(on_done)] {
    if (results->write && results->copy_count) on_done(*results->write, *results->copy_count);
  };
  std::vector<wire::Decision> decisions = list_decisions(event);
  for (wire::Decision& decision : decisions) decision.set_actor(command.actor);
  const bool is_repetition =
      !decisions.empty() && std::ranges::all_of(decisions, [&](const wire::Decision& decision) {
        return registers_.contains(decision);
      });
  registers_.write_decisions(decisions, command.request_time, command.completes_revocation_of_all,
                             [=](WriteOutcome write) {
                               results->write = write;
                               complete_storage();
                             });
  const auto on_logged = [=](Result<int> copy_count) {
    if (results->copy_count) return;
    results->copy_count = std::move(copy_count);
    complete_storage();
  };
  // The callback of the log owns the timer, and the timer must not own itself.
  const auto log_callback = std::make_shared<EventLog::AppendCallback>(on_logged);
  results->log_timer = loop_.schedule(kLocalWriteTimeout, [weak = std::weak_ptr(log_callback)] {
    if (const auto callback = weak.lock())
      (*callback)(make_error(ErrorCode::kTimeout, "this manager's disk is stalled"));
  });
  const auto finish_logging = [log_callback](Result<int> count) {
    (*log_callback)(std::move(count));
  };
  is_repetition ? event_log_.flush(finish_logging)
                : log_.append_decisions(decisions, std::move(event), finish_logging);
}

// A restarted enforcer combines its file with any one manager's disk. A majority of the nodes need
// not include either, so the enforcer or every manager must have the decision too.
std::optional<std::string> DecisionService::find_storage_error(
    const DecisionOutcome& outcome, WriteOutcome write, const Result<int>& copy_count) const {
  const size_t manager_count = outcome.leases.empty() ? 0 : get_replica_count_();
  std::string cause;
  if (!write.is_confirmed()) {
    cause = fmt::format("{} of the required {} nodes have stored it", write.copy_count,
                        write.required_count);
  } else if (!outcome.is_stored_by_enforcer && std::cmp_less(outcome.copy_count, manager_count)) {
    cause = fmt::format("only {} of {} managers and not its enforcer have stored it",
                        outcome.copy_count, manager_count);
  } else {
    return std::nullopt;
  }
  if (!copy_count) cause += " (" + copy_count.error().message + ")";
  std::string message = fmt::format(
      "the decision {}, but is not confirmed: {}; it may be lost if a node fails, so repeat the "
      "request later",
      outcome.is_applied ? "is in force" : "has not reached the router", cause);
  static FaultCounter counter("unconfirmed_decisions_total",
                              "Operator decisions that too few nodes have stored.");
  counter.record(loop_, "{}", message);
  return message;
}

void DecisionService::describe_revocations(std::vector<wire::LeaseStatus>& leases) const {
  for (wire::LeaseStatus& status : leases) {
    const bool is_revoked = status.state() == wire::LEASE_STATE_REVOKED;
    if (!is_revoked && status.state() != wire::LEASE_STATE_AWAITING_APPROVAL) continue;
    const Result<Lease> lease = from_wire(status);
    if (!lease) continue;
    const LeaseVerdict verdict = enforcers_.get_verdict(*lease);
    if (verdict == LeaseVerdict::kIncidentClosed) {
      status.set_detail("the incident is closed");
      continue;
    }
    status.set_revocation_id(enforcers_.get_decisions().find_revocation_time(*lease));
    if (is_revoked && verdict == LeaseVerdict::kApproved) {
      status.set_detail(
          "the revocation is lifted; the rule returns with the requester's next order");
    }
  }
}

void DecisionService::inspect_leases(const std::vector<wire::LeaseStatus>& leases,
                                     std::function<void(DecisionOutcome)> on_done) {
  // By lease index. The holders come first, and then the previous enforcers of moved links.
  std::vector<std::pair<size_t, std::string>> targets;
  targets.reserve(leases.size());
  for (const wire::LeaseStatus& status : leases) {
    targets.emplace_back(targets.size(),
                         enforcers_.find_enforcer(status.lease_id(), status.limit().link()));
  }
  for (size_t index = 0; index < leases.size(); ++index) {
    for (std::string& name : enforcers_.list_previous_holders(leases[index].lease_id())) {
      if (name != targets[index].second) targets.emplace_back(index, std::move(name));
    }
  }
  collect_results<EnforcerPool::CommandResult>(
      targets.size(),
      [&](size_t index, auto on_result) {
        wire::LeaseCommand command;
        *command.mutable_inspection() = leases[targets[index].first];
        enforcers_.send_command(targets[index].second, std::move(command), std::move(on_result));
      },
      [leases,
       on_done = std::move(on_done)](const std::vector<EnforcerPool::CommandResult>& results) {
        DecisionOutcome outcome{leases};
        for (size_t index = 0; index < results.size(); ++index) {
          if (results[index] && index < leases.size())
            outcome.leases[index] = results[index]->lease();
          if (!results[index] || !results[index]->is_applied()) outcome.is_applied = false;
        }
        on_done(std::move(outcome));
      });
}

// A stored decision has only a wall-clock time. From here on the hold runs on the monotonic clock.
void DecisionService::set_hold(wire::Decision& decision) const {
  const int64_t now_ms = to_unix_ms(loop_.wall_now());
  const int64_t age_ms = now_ms - std::clamp(decision.unix_ms(), now_ms - UINT32_MAX, now_ms);
  decision.set_hold_ms(std::max<int64_t>(0, to_milliseconds(policy_.revocation_hold) - age_ms));
  decision.set_age_ms(age_ms);
}

std::vector<wire::Decision> DecisionService::list_decisions(const wire::Event& event) {
  if (event.lease().action() < wire::LEASE_ACTION_APPROVED) return {};
  wire::Decision decision;
  decision.set_action(event.lease().action());
  decision.set_logical_time(event.decision_time() != 0 ? event.decision_time()
                                                       : event.logical_time());
  decision.set_unix_ms(get_record_unix_ms(event));
  *decision.mutable_merged_incident_ids() = event.lease().merged_incident_ids();
  std::vector<wire::Decision> decisions;
  for (const wire::LeaseStatus& status : event.lease().leases()) {
    *decisions.emplace_back(decision).mutable_lease() = status;
  }
  return decisions;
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

wire::Event make_lease_event(wire::LeaseAction action, const std::vector<wire::LeaseStatus>& leases,
                             const std::string& actor) {
  wire::Event event;
  event.set_actor(actor);
  event.mutable_lease()->set_action(action);
  event.mutable_lease()->mutable_leases()->Assign(leases.begin(), leases.end());
  return event;
}

std::string get_action_name(wire::LeaseAction action) {
  const std::string& name = wire::LeaseAction_Name(action);
  return name.empty() ? "unknown"
                      : normalize_text(name.substr(std::string_view("LEASE_ACTION_").size()));
}

}  // namespace bifrost
