#include "enforcer/enforcer_service.h"

#include <spdlog/spdlog.h>

#include <algorithm>

#include "common/fault_counter.h"
#include "lease/peer_scope.h"

namespace bifrost {
namespace {

constexpr Duration kConfirmationTimeout = 500ms;
constexpr Duration kStartupTimeout = 2s;
constexpr Duration kSendRetryInterval = 1s;
constexpr const char* kMissingDecisionsDetail =
    "a disk was lost, and a manager replica that is unreachable may hold a revocation";

NonceKey generate_nonce_key(EventLoop& loop) {
  NonceKey key{};
  store_big_u64(key.data(), loop.generate_random());
  store_big_u64(&key[8], loop.generate_random());
  return key;
}

Result<std::vector<Prefix>> read_verified_sources(const wire::SourceNetworks& message,
                                                  const Prefix& destination) {
  if (!message.addresses().empty() && message.is_ipv6() != destination.address.is_ipv6) {
    return make_input_error("verified_sources are not of the address family of {}", destination);
  }
  return decode_source_networks(message);
}

// After a partition, the kernel still delivers what a manager sent before it ended the connection.
// The heartbeats among that data make it responsive, but give a round trip of seconds.
bool is_connection_current(const std::optional<PeerStatus>& manager) {
  constexpr Duration kMaxCurrentRoundTrip = 1s;
  return manager && manager->is_responsive &&
         manager->round_trip <= kMaxCurrentRoundTrip + manager->overload_allowance;
}

void translate_request_times(wire::EnforcerRequest& request, const PeerStatus& sender) {
  for (wire::Decision& decision : *request.mutable_decisions()) {
    if (!decision.has_operator_close()) continue;
    *decision.mutable_operator_close() =
        translate_time(decision.operator_close(), sender, TimeBound::kLower);
  }
  for (wire::LeaseCommand& command : *request.mutable_commands()) {
    if (!command.grant().has_latest_alert()) continue;
    *command.mutable_grant()->mutable_latest_alert() =
        translate_time(command.grant().latest_alert(), sender, TimeBound::kUpper);
  }
}

}  // namespace

EnforcerService::EnforcerService(EventLoop& loop, Transport& transport, DataPlane& data_plane,
                                 size_t max_rules)
    : loop_(loop),
      transport_(transport),
      traits_(data_plane.get_traits()),
      links_(data_plane.list_links()),
      nonce_key_(generate_nonce_key(loop)),
      startup_deadline_(loop.now() + kStartupTimeout),
      table_({max_rules, traits_.is_router_wide, traits_.removal_delay, traits_.get_rule_cost,
              traits_.scopes}),
      synchronizer_(loop, data_plane, table_, [this] { schedule_processing(); }),
      rule_gauge_(get_gauge("enforcer_rules", "Rules that the enforcer's leases need")),
      readiness_gauge_(get_gauge("data_plane_ready", "1 while the data plane is available")) {
  get_gauge("enforcer_max_rules", "The enforcer's rule capacity").Set(max_rules);
  transport_.set_handler(wire::Envelope::kEnforcerRequest,
                         [this](const NodeId& sender, wire::Envelope& message) {
                           const auto peer = transport_.get_peer_status(sender);
                           if (!peer) return;
                           translate_request_times(*message.mutable_enforcer_request(), *peer);
                           handle_request(sender, message.enforcer_request());
                         });
  transport_.add_connection_handler([this](const NodeId& peer, bool is_connected) {
    if (peer.role != Role::kManager || peer.asn != transport_.get_local_node().asn) return;
    managers_.erase(peer);
    const auto is_current = [this](const auto& manager) {
      return is_connection_current(transport_.get_peer_status(manager.first));
    };
    if (std::ranges::none_of(managers_, is_current)) {
      keeper_.handle_isolation();
      for (auto& [node, manager] : managers_) manager.may_be_delayed = true;
    }
    if (is_connected) managers_.try_emplace(peer);
    process_changes();
  });
}

void EnforcerService::attach_counter_storage(const wire::StoredDropCounters& stored,
                                             RuleSynchronizer::StoreFunction store) {
  synchronizer_.attach_counter_storage(stored, std::move(store));
}

void EnforcerService::set_process_warnings(std::vector<std::string> warnings) {
  if (std::exchange(process_warnings_, std::move(warnings)) != process_warnings_)
    schedule_processing();
}

void EnforcerService::set_links(std::optional<std::vector<LinkId>> links) {
  if (std::exchange(links_, std::move(links)) == links_ || !links_) return;
  for (const std::string& lease_id : table_.list_lease_ids()) {
    const LinkId link = table_.find_lease(lease_id)->match.link;
    if (std::ranges::count(*links_, link) > 0) continue;
    table_.terminate_lease(lease_id, fmt::format("the enforcer no longer has link {}", link));
  }
  for (auto& [node, manager] : managers_) manager.needs_whole_table = true;
  process_changes();
}

void EnforcerService::handle_request(const NodeId& sender, const wire::EnforcerRequest& request) {
  const TimePoint now = loop_.now();
  expire_leases(now);
  if (!request.link_ids().empty()) {
    std::set<LinkId> links;
    for (const std::string& id : request.link_ids()) links.insert({id});
    table_.set_router_links(std::move(links), now);
  }
  const auto manager = managers_.find(sender);
  const bool may_be_delayed = manager != managers_.end() && manager->second.may_be_delayed &&
                              !is_connection_current(transport_.get_peer_status(sender));
  if (manager != managers_.end()) manager->second.may_be_delayed = may_be_delayed;
  std::ranges::move(keeper_.apply_request(sender.name, request, may_be_delayed),
                    std::back_inserter(unsent_decisions_));
  release_held_grants(now);
  for (const wire::LeaseCommand& command : request.commands()) {
    if (command.awaits_storage()) {
      confirm_storage(sender, command.command_id());
      continue;
    }
    CommandOutcome outcome = execute_command(command, now);
    PendingUpdate::WaitingCommand waiting{sender, command.command_id(), std::move(outcome.status),
                                          outcome.is_new_lease};
    if (outcome.rule_match) {
      get_pending_update(*outcome.rule_match).commands.push_back(std::move(waiting));
    } else {
      add_result(waiting, waiting.status.state() == wire::LEASE_STATE_REFUSED ||
                              synchronizer_.has_removed_lease(waiting.status.lease_id()));
    }
  }
  process_changes();
}

// The monotonic clock stops while the host is suspended, but leases and nonces must age.
void EnforcerService::expire_leases(TimePoint now) {
  const Duration suspension = loop_.get_suspended_duration() - known_suspended_duration_;
  if (suspension >= kMinSuspension) {
    spdlog::warn("the host was suspended for {:.1f} s", to_seconds(suspension));
    known_suspended_duration_ += suspension;
    table_.shorten_leases(suspension);
    for (auto& [lease_id, grant] : held_grants_) grant.lifetime -= suspension;
    nonce_key_ = generate_nonce_key(loop_);
    for (auto& [node, manager] : managers_) manager.needs_whole_table = true;
  }
  table_.expire_leases(now);
}

void EnforcerService::confirm_storage(const NodeId& manager, uint64_t command_id) {
  keeper_.confirm_storage([this, manager, command_id](bool is_stored) {
    const auto entry = managers_.find(manager);
    if (entry == managers_.end()) return;
    auto& result = *entry->second.unsent_response.add_results();
    result.set_command_id(command_id);
    result.set_is_stored(is_stored);
    schedule_processing();
  });
}

EnforcerService::CommandOutcome EnforcerService::execute_command(const wire::LeaseCommand& command,
                                                                 TimePoint now) {
  const Asn requester{command.requester_asn()};
  const wire::SettingsVersion& version = command.settings_version();
  settings_versions_.raise_version(requester, version);
  settings_versions_.record_lifts(requester, version, now);
  const bool is_outdated = settings_versions_.is_outdated(requester, version);
  if (is_outdated) {
    static FaultCounter counter("outdated_orders_total",
                                "Orders from a replica that lacked a confirmed setting");
    counter.record(loop_, "a replica of {} lacks a confirmed setting, so it changes no lease",
                   requester);
  }
  if (command.is_barrier()) return {};
  if (command.has_grant()) return grant_lease(command.grant(), version, now);
  if (command.has_withdrawal()) {
    const std::string& lease_id = command.withdrawal().lease_id();
    if (is_outdated) return {mark_outdated(make_refusal(lease_id, wire::REFUSAL_NONE, ""))};
    if (const Lease* lease = table_.find_lease(lease_id))
      settings_versions_.record_withdrawal(requester, version, lease->match.link);
    return withdraw_lease(command.withdrawal(), now);
  }
  if (command.has_termination()) {
    const auto& termination = command.termination();
    table_.terminate_lease(termination.lease_id(), termination.detail());
    return {make_refusal(termination.lease_id(), wire::REFUSAL_POLICY, termination.detail())};
  }
  if (command.has_mode_change()) {
    held_grants_.erase(command.mode_change().lease_id());
    table_.set_mode(command.mode_change().lease_id(), command.mode_change().mode(), now);
    return {};
  }
  if (command.has_min_rate_change()) {
    const auto& change = command.min_rate_change();
    table_.set_min_rate(change.lease_id(), {change.min_rate_pps()}, now);
    return {};
  }
  if (command.has_peer_change()) {
    const auto& change = command.peer_change();
    table_.set_peer_scope(change.lease_id(), from_wire(change.peer_scope()));
    return {};
  }
  if (command.has_restoration()) {
    table_.complete_restored_lease(command.restoration(), now);
    return {};
  }
  const Result<Lease> lease = from_wire(command.inspection());
  if (!lease) return {make_refusal("", wire::REFUSAL_INVALID, "unknown command")};
  if (!is_live(command.inspection().state())) {
    return {command.inspection(), table_.get_rule_match(*lease)};
  }
  return {to_wire(*lease, wire::LEASE_STATE_EXPIRED), table_.get_rule_match(*lease)};
}

EnforcerService::CommandOutcome EnforcerService::grant_lease(const wire::LeaseCommand::Grant& grant,
                                                             const wire::SettingsVersion& version,
                                                             TimePoint now) {
  const Result<Lease> lease = from_wire(grant.lease());
  if (!lease) return {make_refusal("", wire::REFUSAL_INVALID, lease.error().message)};
  const auto nonce_time = read_nonce(nonce_key_, lease->requester, grant.nonce());
  if (!nonce_time) return {make_refusal(*lease, wire::REFUSAL_STALE_NONCE, "the nonce is invalid")};
  LeaseGrant validated{.lease = *lease,
                       .nonce_time = *nonce_time,
                       .lifetime = std::chrono::milliseconds(grant.lifetime_ms()),
                       .has_evidence = grant.has_evidence(),
                       .mode = grant.mode(),
                       .max_requester_rules = grant.max_requester_rules(),
                       .latest_alert = from_wire(grant.latest_alert())};
  const bool is_new = table_.find_lease(lease->id) == nullptr;
  validated.has_outdated_settings =
      is_new ? !settings_versions_.may_create_lease(lease->requester, version, lease->match.link,
                                                    lease->match.filter, now)
             : settings_versions_.is_outdated(lease->requester, version);
  // A replacement withdraws a lease, and the new one would have an outdated rate.
  const bool may_replace = !settings_versions_.is_outdated(lease->requester, version);
  validated.lease.peer_scope = from_wire(grant.peer_scope());
  add_merged_ids(validated.lease, grant.merged_incident_ids());
  if (may_replace) {
    validated.replaceable_lease_ids.assign(grant.replaceable_lease_ids().begin(),
                                           grant.replaceable_lease_ids().end());
  }
  if (grant.requested_pps() >= kMinRuleRate.pps) {
    validated.requested_rate = std::min(lease->rate, PacketRate{grant.requested_pps()});
  }
  if (grant.has_verified_sources()) {
    auto sources = read_verified_sources(grant.verified_sources(), lease->match.filter.destination);
    if (!sources) return {make_refusal(*lease, wire::REFUSAL_INVALID, sources.error().message)};
    validated.verified_sources = std::move(*sources);
  }
  keeper_.check_reported_revocation(lease->requester, grant.revocation_id());
  validated.reported_revocation_id = grant.revocation_id();
  hold_grant(validated);
  if (auto final_status = table_.grant_lease(keeper_.restrict_grant(std::move(validated)), now)) {
    return {std::move(*final_status)};
  }
  keeper_.record_lease();
  if (is_new) spdlog::info("granted {}", *lease);
  return {to_wire(*lease, wire::LEASE_STATE_EXPIRED), table_.get_rule_match(*lease),
          is_new && synchronizer_.has_restored_leases()};
}

// A rule that outlasted the enforcer's restart is renewed as usual.
void EnforcerService::hold_grant(LeaseGrant& grant) {
  const std::string& lease_id = grant.lease.id;
  if (keeper_.is_complete(grant.lease.requester) || grant.mode == wire::POLICY_MODE_DRY_RUN) return;
  const bool is_approved =
      table_.get_decisions().get_verdict(grant.lease, loop_.now()) == LeaseVerdict::kApproved;
  if (grant.mode != wire::POLICY_MODE_AUTOMATIC && !is_approved) return;
  const auto status = table_.find_status(lease_id, loop_.now());
  if (status && has_rule(status->state())) return;
  static FaultCounter counter("held_leases_total",
                              "Orders that needed approval because a revocation may be missing");
  counter.record(loop_, "{} needs approval: {}", grant.lease, kMissingDecisionsDetail);
  held_grants_.insert_or_assign(lease_id, grant);
  grant.mode = wire::POLICY_MODE_MANUAL;
  grant.needs_new_approval = is_approved;
}

// A grant whose nonce has expired is refused here, and takes effect with its next renewal.
void EnforcerService::release_held_grants(TimePoint now) {
  std::erase_if(held_grants_, [&](auto& entry) {
    if (table_.find_lease(entry.first) == nullptr) return true;
    const bool is_complete = keeper_.is_complete(entry.second.lease.requester);
    if (is_complete) table_.grant_lease(keeper_.restrict_grant(entry.second), now);
    return is_complete;
  });
}

EnforcerService::CommandOutcome EnforcerService::withdraw_lease(
    const wire::LeaseCommand::Withdrawal& withdrawal, TimePoint now) {
  const std::string& lease_id = withdrawal.lease_id();
  CommandOutcome outcome;
  outcome.status.set_lease_id(lease_id);
  outcome.status.set_state(wire::LEASE_STATE_WITHDRAWN);
  if (const Lease* lease = table_.find_lease(lease_id)) {
    outcome.rule_match = table_.get_rule_match(*lease);
  }
  const Asn requester{withdrawal.requester_asn()};
  const auto nonce_time = read_nonce(nonce_key_, requester, withdrawal.nonce());
  if (nonce_time && table_.withdraw_lease(lease_id, requester, *nonce_time, now)) return outcome;
  return {make_refusal(lease_id, wire::REFUSAL_STALE_NONCE, "the nonce is invalid for this lease")};
}

EnforcerService::PendingUpdate& EnforcerService::get_pending_update(const RuleMatch& rule_match) {
  const PendingUpdate empty_update{.deadline = loop_.now() + kConfirmationTimeout};
  return pending_updates_.try_emplace(rule_match, empty_update).first->second;
}

void EnforcerService::schedule_processing() {
  if (std::exchange(is_processing_scheduled_, true)) return;
  wakeup_timer_ = loop_.schedule(0s, [this] { process_changes(); });
}

void EnforcerService::process_changes() {
  is_processing_scheduled_ = false;
  const TimePoint now = loop_.now();
  expire_leases(now);
  for (const LeaseChange& change : table_.take_changes()) {
    const wire::LeaseStatus& status = change.status;
    if (!is_live(status.state())) {
      spdlog::info("lease {} has ended: {}", status.lease_id(), status.detail());
    }
    if (!has_rule(status.state())) {
      synchronizer_.record_lease_without_rule(status.lease_id(), change.rule_match);
    }
    synchronizer_.mark_dirty(change.rule_match);
    get_pending_update(change.rule_match).changed_leases[status.lease_id()] = status;
  }
  synchronizer_.send_changes();
  for (const RuleMatch& match : synchronizer_.take_updated_matches()) {
    for (const std::string& lease_id : table_.list_lease_ids(match)) {
      get_pending_update(match).changed_leases.try_emplace(lease_id);
    }
  }
  if (synchronizer_.get_readiness() || startup_deadline_ <= now) startup_deadline_.reset();
  publish_updates(now);
  schedule_wakeup(now);
  rule_gauge_.Set(table_.get_rule_count());
  readiness_gauge_.Set(synchronizer_.get_readiness() ? 1 : 0);
}

void EnforcerService::publish_updates(TimePoint now) {
  wire::EnforcerStatus changes = build_summary(now);
  for (auto entry = pending_updates_.begin(); entry != pending_updates_.end();) {
    auto& [match, update] = *entry;
    if (now < update.deadline && synchronizer_.is_in_flight(match)) {
      ++entry;
      continue;
    }
    const std::optional<uint64_t> drop_count = synchronizer_.take_final_drop_count(match);
    for (auto& [lease_id, status] : update.changed_leases) {
      if (drop_count) status.set_dropped_packet_count(*drop_count);
      wire::LeaseStatus& current = *changes.add_leases() =
          find_status(lease_id, now).value_or(status);
      if (drop_count && !has_rule(current.state())) current.set_dropped_packet_count(*drop_count);
      final_drop_counts_.add_status(current);
    }
    for (auto& command : update.commands) {
      const std::string lease_id = command.status.lease_id();
      const auto changed = update.changed_leases.find(lease_id);
      if (changed != update.changed_leases.end()) command.status = changed->second;
      command.status = find_status(lease_id, now).value_or(command.status);
      add_result(command, synchronizer_.get_error(match).empty());
    }
    entry = pending_updates_.erase(entry);
  }
  for (wire::Decision& decision : std::exchange(unsent_decisions_, {})) {
    *changes.add_decisions() = std::move(decision);
  }
  if (!startup_deadline_) send_to_managers(changes, now);
}

void EnforcerService::add_result(const PendingUpdate::WaitingCommand& command, bool is_applied) {
  const auto manager = managers_.find(command.manager);
  if (manager == managers_.end()) return;
  auto& result = *manager->second.unsent_response.add_results();
  result.set_command_id(command.command_id);
  *result.mutable_lease() = command.status;
  result.set_is_applied(is_applied);
  result.set_is_new_lease(command.is_new_lease);
}

void EnforcerService::send_to_managers(const wire::EnforcerStatus& changes, TimePoint now) {
  const bool is_ready = changes.is_data_plane_ready();
  const std::vector<std::string> warnings(changes.warnings().begin(), changes.warnings().end());
  const bool has_new_warnings = std::exchange(published_warnings_, warnings) != warnings;
  const bool has_changes = std::exchange(was_data_plane_ready_, is_ready) != is_ready ||
                           !changes.leases().empty() || !changes.decisions().empty() ||
                           was_complete_ != keeper_.is_complete() || has_new_warnings;
  was_complete_ = keeper_.is_complete();
  // The managers check a whole table against their policy, so restored leases arrive as one.
  const bool is_restored =
      std::exchange(was_restoring_, changes.is_restoring()) && !changes.is_restoring();
  const auto auditor = std::ranges::max_element(managers_, {}, [this](const auto& manager) {
    const auto peer = transport_.get_peer_status(manager.first);
    return peer && peer->is_responsive;
  });
  for (auto& [node, manager] : managers_) {
    manager.needs_whole_table |= is_restored;
    wire::EnforcerResponse response = std::exchange(manager.unsent_response, {});
    if (!has_changes && !manager.needs_whole_table && response.results().empty()) continue;
    wire::EnforcerStatus& status = *response.mutable_status() = changes;
    status.set_is_auditor(node == auditor->first);
    if (manager.needs_whole_table) add_whole_table(now, status);
    wire::Envelope message;
    if (response.results().empty()) {
      *message.mutable_enforcer_status() = std::move(status);
    } else {
      *message.mutable_enforcer_response() = std::move(response);
    }
    manager.needs_whole_table = !transport_.send(node, message);
  }
}

void EnforcerService::add_whole_table(TimePoint now, wire::EnforcerStatus& status) const {
  status.set_nonce_key(nonce_key_.data(), nonce_key_.size());
  for (wire::Decision& decision : keeper_.list_shared_decisions()) {
    *status.add_decisions() = std::move(decision);
  }
  for (const std::string& lease_id : table_.list_lease_ids()) {
    *status.add_leases() = *find_status(lease_id, now);
  }
  const auto& counts = final_drop_counts_.get_counts();
  status.mutable_final_drop_counts()->insert(counts.begin(), counts.end());
  for (const auto& [lease_id, count] : synchronizer_.list_inherited_drop_counts()) {
    if (count > 0) (*status.mutable_final_drop_counts())[lease_id] = count;
  }
  for (const std::set<LinkId>& scope : list_scope_links(traits_.scopes)) {
    wire::EnforcerStatus::LinkList& links = *status.add_scopes();
    for (const LinkId& link : scope) links.add_ids(link.value);
  }
  for (const auto& [link, scope] : traits_.scopes) {
    if (scope.is_redirect) status.add_redirect_links(link.value);
  }
  if (!links_) return;
  wire::EnforcerStatus::LinkList& links = *status.mutable_links();
  for (const LinkId& link : *links_) links.add_ids(link.value);
}

wire::EnforcerStatus EnforcerService::build_summary(TimePoint now) const {
  wire::EnforcerStatus status;
  status.set_time_ns(now.time_since_epoch().count());
  status.set_max_rule_count(table_.get_options().max_rules);
  status.set_rule_count(table_.get_rule_count());
  // Managers need these only to foresee a preemption.
  if (status.rule_count() >= status.max_rule_count()) {
    for (const auto& [requester, count] : table_.get_requester_rule_counts()) {
      if (count > 0) (*status.mutable_requester_rule_counts())[requester.value] = count;
    }
  }
  status.set_is_restoring(!synchronizer_.has_restored_leases());
  status.set_rule_features(synchronizer_.get_features() & kRevision1RuleFeatures);
  status.set_extended_rule_features(synchronizer_.get_features() & ~kRevision1RuleFeatures);
  status.set_may_lack_decisions(!keeper_.is_complete());
  for (const std::string& warning : synchronizer_.list_warnings()) status.add_warnings(warning);
  for (const std::string& warning : process_warnings_) status.add_warnings(warning);
  if (keeper_.has_last_write_failed()) {
    status.add_warnings("cannot store decisions in its data_directory; see its log");
  }
  if (has_register_write_failed_) {
    status.add_warnings("cannot store registers in its data_directory; see its log");
  }
  status.set_is_router_wide(traits_.is_router_wide);
  status.set_is_data_plane_ready(synchronizer_.get_readiness().has_value());
  return status;
}

std::optional<wire::LeaseStatus> EnforcerService::find_status(const std::string& lease_id,
                                                              TimePoint now) const {
  std::optional<wire::LeaseStatus> status = table_.find_status(lease_id, now);
  if (status && held_grants_.contains(lease_id)) status->set_detail(kMissingDecisionsDetail);
  if (!status) return status;
  const Lease& lease = *table_.find_lease(lease_id);
  if (!lease.peer_scope.macs.empty()) *status->mutable_peer_scope() = to_wire(lease.peer_scope);
  if (status->state() == wire::LEASE_STATE_DRY_RUN) {
    if (const Rule* rule = synchronizer_.find_installed_rule(table_.get_counting_match(lease))) {
      status->set_would_drop_packet_count(rule->dropped_packet_count.value_or(0));
    }
  }
  if (!has_rule(status->state())) return status;
  const RuleMatch match = table_.get_rule_match(lease);
  status->set_detail(synchronizer_.get_error(match));
  status->set_drop_counter_id(synchronizer_.get_drop_counter_id(match));
  const Rule* rule = synchronizer_.find_installed_rule(match);
  if (rule == nullptr || rule->expiry <= now) return status;
  // After an unconfirmed change, the previous rule counts only if it is strict enough.
  if (!status->detail().empty() && rule->source_macs != lease.peer_scope.macs) return status;
  if (!status->detail().empty() &&
      (get_total_rate(rule->rate, rule->classes) > get_total_rate(lease.rate, lease.classes) ||
       rule->bit_rate.value_or(kMaxRuleBitRate) > lease.bit_rate.value_or(kMaxRuleBitRate))) {
    return status;
  }
  // Where packets can bypass a rule, only its drops show that it applies to the flood.
  const std::string bypass = synchronizer_.describe_bypass(match);
  if (status->detail().empty()) status->set_detail(bypass);
  const bool is_confirmed =
      traits_.confirms_rules && (bypass.empty() || rule->dropped_packet_count.value_or(0) > 0);
  status->set_state(is_confirmed ? wire::LEASE_STATE_ACTIVE : wire::LEASE_STATE_ANNOUNCED);
  if (synchronizer_.hides_drops(match)) {
    wire::HiddenDrops& drops = *status->mutable_hidden_drops();
    if (const auto pps = synchronizer_.find_drop_pps(match)) drops.set_rate_pps(*pps);
  }
  if (rule->dropped_packet_count) status->set_dropped_packet_count(*rule->dropped_packet_count);
  return status;
}

void EnforcerService::schedule_wakeup(TimePoint now) {
  TimePoint wakeup = std::min(table_.get_next_expiry().value_or(TimePoint::max()),
                              startup_deadline_.value_or(TimePoint::max()));
  for (const auto& [match, update] : pending_updates_) wakeup = std::min(wakeup, update.deadline);
  for (const auto& [node, manager] : managers_) {
    if (manager.needs_whole_table) wakeup = std::min(wakeup, now + kSendRetryInterval);
  }
  wakeup_timer_ = wakeup == TimePoint::max()
                      ? Timer()
                      : loop_.schedule(wakeup - now, [this] { process_changes(); });
}

}  // namespace bifrost
