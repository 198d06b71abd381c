#include "lease/enforcer_pool.h"

#include <algorithm>
#include <ranges>

#include "common/protocol_limits.h"
#include "lease/collect_results.h"
#include "lease/peer_scope.h"
#include "trace/count_subscription.h"

namespace bifrost {
namespace {

constexpr Duration kHistoryInterval = 1s;
constexpr Duration kMaxRestoredExpiryError = 100ms;

// Empty unless the enforcer's configuration lacks `link`. `status` has the whole table.
std::string describe_missing_link(const Link& link, const wire::EnforcerStatus& status) {
  if (link.is_scrubber()) {
    if (std::ranges::count(status.redirect_links(), link.id.value) > 0) return "";
    return fmt::format(
        "link {} has no redirect; add it to dataplane.redirects of a FlowSpec enforcer, or give it "
        "enforcer = \"\"",
        link.id);
  }
  if (!status.has_links() || !link.probe ||
      std::ranges::count(status.links().ids(), link.id.value) > 0)
    return "";
  return fmt::format("link {} cannot be limited; add it to dataplane.{} the enforcer", link.id,
                     status.is_router_wide() ? "scopes and restart" : "links and reload");
}

// False for a renewal, and for drops that continue at their rate.
bool changes_report(const LeaseCopy* previous, const wire::LeaseStatus& status) {
  if (previous == nullptr) return true;
  const wire::LeaseStatus& old = previous->status;
  return old.state() != status.state() || old.limit().rate_pps() != status.limit().rate_pps() ||
         old.limit().classes().verified_pps() != status.limit().classes().verified_pps() ||
         old.limit().classes().retransmitted_pps() !=
             status.limit().classes().retransmitted_pps() ||
         (old.dropped_packet_count() == 0 && status.dropped_packet_count() > 0) ||
         old.hidden_drops().has_rate_pps() != status.hidden_drops().has_rate_pps() ||
         is_rate_change({old.hidden_drops().rate_pps()}, {status.hidden_drops().rate_pps()});
}

}  // namespace

// Command ids start at a random value, because an enforcer may still answer the commands of this
// manager's previous process.
EnforcerPool::EnforcerPool(EventLoop& loop, Transport& transport, const std::vector<Link>& links,
                           Callbacks callbacks)
    : loop_(loop),
      transport_(transport),
      links_(links),
      callbacks_(std::move(callbacks)),
      first_command_id_(loop.generate_random()) {
  update_links();
  const auto find_node = [this](const NodeId& node) -> Enforcer* {
    const auto entry = enforcers_.find(node.name);
    return entry != enforcers_.end() && entry->second.node == node ? &entry->second : nullptr;
  };
  transport_.set_handler(wire::Envelope::kEnforcerStatus, [this](auto& sender, auto& message) {
    handle_status(find_or_add_enforcer(sender.name), message.enforcer_status());
  });
  transport_.set_handler(wire::Envelope::kEnforcerResponse, [=, this](auto& sender, auto& message) {
    if (Enforcer* enforcer = find_node(sender)) {
      handle_response(*enforcer, *message.mutable_enforcer_response());
    }
  });
  transport_.add_connection_handler([=, this](const NodeId& peer, bool is_connected) {
    Enforcer* enforcer = find_node(peer);
    if (enforcer != nullptr && !is_connected) handle_disconnection(*enforcer);
  });
}

EnforcerPool::Enforcer& EnforcerPool::find_or_add_enforcer(const std::string& name) {
  const auto [entry, is_new] = enforcers_.try_emplace(name);
  if (is_new) {
    Enforcer& enforcer = entry->second;
    enforcer.node = {transport_.get_local_node().asn, Role::kEnforcer, name};
    enforcer.view.name = name;
    enforcer.nonces = std::make_unique<NonceIssuer>(loop_);
    enforcer.channel = std::make_unique<EnforcerChannel>(
        loop_, transport_, enforcer.node, first_command_id_,
        std::bind_front(&EnforcerPool::complete_request, this, std::cref(enforcer)));
  }
  return entry->second;
}

bool EnforcerPool::is_required(const Enforcer& enforcer) const {
  return !enforcer.links.empty() ||
         std::ranges::any_of(enforcer.leases.get_copies(), [&](const auto& entry) {
           return holds_live_lease(enforcer, entry.first);
         });
}

void EnforcerPool::begin_whole_table(Enforcer& enforcer, const wire::EnforcerStatus& status) {
  enforcer.view.is_connected = true;
  enforcer.has_sent_whole_table = true;
  LeaseCopies::Map copies = enforcer.leases.take_copies();
  copies.merge(enforcer.unlisted_leases);
  enforcer.unlisted_leases = std::move(copies);
  enforcer.channel->send_all_decisions();
  for (const auto& [lease_id, count] : status.final_drop_counts()) {
    enforcer.final_drop_counts.set_count(lease_id, count);
  }
  enforcer.link_status = status;
  enforcer.link_status.clear_leases();
  enforcer.link_status.clear_decisions();
  enforcer.link_status.clear_final_drop_counts();
  compare_links(enforcer);
}

void EnforcerPool::update_links() {
  for (const Link& link : links_) {
    if (!link.enforcer_name.empty()) find_or_add_enforcer(link.enforcer_name);
  }
  for (auto& [name, enforcer] : enforcers_) {
    const std::set<LinkId> previous_links = std::exchange(enforcer.links, list_links(enforcer));
    enforcer.leases.update_moved_links(enforcer.links);
    if (!enforcer.has_sent_whole_table) continue;
    compare_links(enforcer);
    if (enforcer.view.is_connected && enforcer.links != previous_links) {
      enforcer.channel->send_all_decisions();  // That request lists the links.
    }
  }
}

void EnforcerPool::compare_links(Enforcer& enforcer) {
  const wire::EnforcerStatus& status = enforcer.link_status;
  LinkGroups scopes;
  for (const wire::EnforcerStatus::LinkList& scope : status.scopes()) {
    std::set<LinkId>& links = scopes.emplace_back();
    for (const std::string& id : scope.ids()) links.insert({id});
  }
  decisions_.set_router_links(
      enforcer.node.name,
      status.is_router_wide() ? partition_links(list_links(enforcer), scopes) : LinkGroups());
  std::erase_if(enforcer.view.warnings, [&](const std::string& warning) {
    return std::ranges::count(enforcer.missing_link_warnings, warning) > 0;
  });
  enforcer.missing_link_warnings.clear();
  for (const Link& link : links_) {
    if (link.enforcer_name != enforcer.node.name) continue;
    if (const std::string warning = describe_missing_link(link, status); !warning.empty())
      enforcer.missing_link_warnings.push_back(warning);
  }
  std::ranges::copy(enforcer.missing_link_warnings, std::back_inserter(enforcer.view.warnings));
}

void EnforcerPool::complete_status(const Enforcer& enforcer, TimePoint expiry,
                                   wire::LeaseStatus& status) {
  // The audit record of a lease that loses its rule keeps its last count.
  auto copy = enforcer.leases.get_copies().find(status.lease_id());
  if (copy == enforcer.leases.get_copies().end()) {
    copy = enforcer.unlisted_leases.find(status.lease_id());
    if (copy == enforcer.unlisted_leases.end()) return;
  } else if (!has_rule(status.state()) && copy->second.status.has_dropped_packet_count()) {
    status.set_dropped_packet_count(
        std::max(status.dropped_packet_count(), copy->second.status.dropped_packet_count()));
  }
  const wire::LeaseStatus& previous = copy->second.status;
  // The record of the new enforcer's rule may precede that of this end.
  if (copy->second.has_link_moved && !is_live(status.state())) {
    status.set_drop_counter_id(previous.drop_counter_id());
  }
  // A restored lease lacks its requested rate. An order that this replica missed changes the
  // expiry.
  if (!status.has_requested_pps() && previous.has_requested_pps() && is_live(status.state()) &&
      expiry < copy->second.expiry + kMaxRestoredExpiryError) {
    status.set_requested_pps(previous.requested_pps());
  }
}

void EnforcerPool::handle_status(Enforcer& enforcer, const wire::EnforcerStatus& status) {
  const bool is_whole_table = status.nonce_key().size() == NonceKey().size();
  const PeerStatus peer = *transport_.get_peer_status(enforcer.node);
  std::optional<NonceKey> key;
  if (is_whole_table) std::ranges::copy(status.nonce_key(), key.emplace().begin());
  enforcer.nonces->handle_status(peer, key);
  if (is_whole_table) begin_whole_table(enforcer, status);
  merge_decisions(enforcer, status, is_whole_table);
  enforcer.channel->handle_status();
  enforcer.view.is_data_plane_ready = status.is_data_plane_ready();
  enforcer.view.is_router_wide = status.is_router_wide();
  enforcer.view.is_restoring = status.is_restoring();
  enforcer.view.is_auditor = status.is_auditor();
  // A restarted enforcer learns a socket router's features only when it has connected.
  if (status.is_data_plane_ready() || status.rule_features() != 0) {
    enforcer.view.rule_features = status.rule_features() | status.extended_rule_features();
    enforcer.view.are_features_known = true;
  }
  enforcer.view.warnings.assign(status.warnings().begin(), status.warnings().end());
  std::ranges::copy(enforcer.missing_link_warnings, std::back_inserter(enforcer.view.warnings));
  enforcer.view.rule_count = status.rule_count();
  enforcer.view.max_rule_count = status.max_rule_count();
  enforcer.view.requester_rule_counts.clear();
  for (const auto& [asn, count] : status.requester_rule_counts()) {
    enforcer.view.requester_rule_counts[Asn{asn}] = count;
  }

  for (const wire::LeaseStatus& lease_status : status.leases())
    store_status(enforcer, lease_status, peer.to_local_time(status.time_ns()), status.is_auditor());
  enforcer.leases.erase_ended_copies(loop_.now());
  if (is_whole_table && !status.is_restoring()) {
    for (const auto& [lease_id, copy] : std::exchange(enforcer.unlisted_leases, {})) {
      if (!is_live(copy.status.state())) continue;
      callbacks_.on_change(make_lost_status(copy.status), status.is_auditor());
    }
  }
  if (!is_whole_table) return;
  callbacks_.on_connected();
  callbacks_.on_report_change(std::nullopt);
}

void EnforcerPool::store_status(Enforcer& enforcer, wire::LeaseStatus status, TimePoint status_time,
                                bool is_auditor) {
  Result<Lease> lease = from_wire(status);
  if (!lease) return;
  lease->peer_scope = from_wire(status.peer_scope());
  name_peers(enforcer, status);
  const TimePoint expiry = status_time + std::chrono::milliseconds(status.expires_in_ms());
  complete_status(enforcer, expiry, status);
  enforcer.final_drop_counts.add_status(status);
  enforcer.unlisted_leases.erase(lease->id);
  const bool has_new_report = changes_report(enforcer.leases.find_copy(lease->id), status);
  const bool has_link_moved = !enforcer.links.contains(lease->match.link);
  if (is_live(status.state())) {
    LeaseCopy copy{*lease, status, expiry, has_link_moved};
    add_affected_links(enforcer, copy.status);
    enforcer.leases.set_copy(std::move(copy));
  } else if (status.state() == wire::LEASE_STATE_REVOKED) {
    enforcer.leases.set_copy({*lease, status, loop_.now() + kDefaultLeaseLifetime, has_link_moved});
  } else {
    enforcer.leases.erase_copy(lease->id);
  }
  callbacks_.on_change(status, is_auditor);
  if (has_new_report) callbacks_.on_report_change(get_owned_prefix(lease->match.filter));
}

void EnforcerPool::merge_decisions(Enforcer& enforcer, const wire::EnforcerStatus& status,
                                   bool is_whole_table) {
  for (const wire::Decision& decision : status.decisions()) {
    if (add_decision(decision) && !decision.actor().empty()) {
      callbacks_.on_decision(decision, !is_whole_table);
    }
  }
  const bool was_complete =
      !std::exchange(enforcer.view.may_lack_decisions, status.may_lack_decisions());
  if (!status.may_lack_decisions() && !std::exchange(enforcer.has_sent_complete_decisions, true) &&
      std::ranges::all_of(enforcers_ | std::views::values,
                          &Enforcer::has_sent_complete_decisions)) {
    callbacks_.on_complete_decisions();
  }
  if (is_whole_table || was_complete) schedule_history(enforcer);
}

void EnforcerPool::schedule_history(Enforcer& enforcer) {
  if (!enforcer.view.is_connected || !enforcer.view.may_lack_decisions) return;
  enforcer.channel->schedule_send();
  enforcer.history_timer =
      loop_.schedule(kHistoryInterval, [this, &enforcer] { schedule_history(enforcer); });
}

void EnforcerPool::handle_response(Enforcer& enforcer, wire::EnforcerResponse& response) {
  handle_status(enforcer, response.status());
  for (auto& result : *response.mutable_results()) {
    name_peers(enforcer, *result.mutable_lease());
    add_affected_links(enforcer, *result.mutable_lease());
    enforcer.channel->complete_command(result.command_id(), result);
  }
}

void EnforcerPool::handle_disconnection(Enforcer& enforcer) {
  enforcer.view.is_connected = false;
  enforcer.view.is_data_plane_ready = false;
  enforcer.view.warnings.clear();
  enforcer.final_drop_counts = {};
  if (enforcer.links.empty()) enforcer.leases = {};
  enforcer.channel->handle_disconnection();
  callbacks_.on_report_change(std::nullopt);
}

void EnforcerPool::send_command(const std::string& enforcer_name, wire::LeaseCommand command,
                                CommandCallback on_done) {
  const auto entry = enforcers_.find(enforcer_name);
  if (entry == enforcers_.end() || !entry->second.view.is_connected) {
    return on_done(make_disconnection_error(enforcer_name));
  }
  entry->second.channel->send_command(std::move(command), std::move(on_done));
}

bool EnforcerPool::complete_request(const Enforcer& enforcer, wire::EnforcerRequest& request,
                                    bool needs_all_decisions) const {
  if (needs_all_decisions) {
    const std::vector<wire::Decision> decisions = decisions_.list_decisions(loop_.now());
    request.mutable_decisions()->Assign(decisions.begin(), decisions.end());
    request.set_revocation_hold_ms(to_milliseconds(hold_duration_));
    for (const LinkId& link : list_links(enforcer)) request.add_link_ids(link.value);
  }
  request.set_history(callbacks_.get_history());
  if (request.history() == wire::DECISION_HISTORY_EMPTY && enforcer.has_sent_complete_decisions) {
    request.set_history(wire::DECISION_HISTORY_STORED);
  }
  request.set_replica_count(callbacks_.get_replica_count());
  return !request.decisions().empty() || request.has_revocation_hold_ms() ||
         !request.commands().empty() || enforcer.view.may_lack_decisions;
}

bool EnforcerPool::add_decision(const wire::Decision& decision) {
  if (!decisions_.add_decision(decision, loop_.now())) return false;
  for (auto& [name, enforcer] : enforcers_) {
    if (enforcer.view.is_connected) enforcer.channel->send_decision(decision);
  }
  return true;
}

void EnforcerPool::set_hold_duration(Duration duration) {
  hold_duration_ = duration;
  decisions_.set_hold_duration(duration);
  for (auto& [name, enforcer] : enforcers_) {
    if (enforcer.view.is_connected) enforcer.channel->send_hold_duration(duration);
  }
}

void EnforcerPool::confirm_decisions(std::function<void(bool is_confirmed)> on_done) {
  wire::LeaseCommand command;
  command.set_is_barrier(true);
  const std::vector<EnforcerView> targets = list_enforcers();
  collect_results<CommandResult>(
      targets.size(),
      [&](size_t index, auto on_result) {
        send_command(targets[index].name, command, std::move(on_result));
      },
      [on_done = std::move(on_done)](const std::vector<CommandResult>& results) {
        on_done(std::ranges::all_of(results, &CommandResult::has_value));
      });
}

void EnforcerPool::refresh_leases(std::function<void(Result<>)> on_done) {
  confirm_decisions([this, on_done = std::move(on_done)](bool is_confirmed) {
    for (const auto& [name, enforcer] : enforcers_) {
      if (!is_required(enforcer)) continue;
      if (!enforcer.view.is_connected) return on_done(make_disconnection_error(name));
      if (!enforcer.view.is_restoring) continue;
      return on_done(make_error(ErrorCode::kUnavailable,
                                "enforcer {} has not read its router's rules yet", name));
    }
    if (is_confirmed) return on_done({});
    on_done(make_error(ErrorCode::kUnavailable, "an enforcer did not answer"));
  });
}

void EnforcerPool::confirm_storage(const std::set<std::string>& names,
                                   std::function<void(bool)> on_done) {
  wire::LeaseCommand command;
  command.set_is_barrier(true);
  command.set_awaits_storage(true);
  collect_results<CommandResult>(
      names.size(),
      [&](size_t index, auto on_result) {
        send_command(*std::next(names.begin(), index), command, std::move(on_result));
      },
      [on_done = std::move(on_done)](const std::vector<CommandResult>& results) {
        on_done(std::ranges::all_of(
            results, [](const CommandResult& result) { return result && result->is_stored(); }));
      });
}

LeaseVerdict EnforcerPool::get_verdict(const Lease& lease) const {
  return decisions_.get_verdict(lease, loop_.now());
}

bool EnforcerPool::has_ambiguous_revocation(const Lease& lease) const {
  const auto enforcer = enforcers_.find(find_enforcer("", lease.match.link.value));
  if (enforcer == enforcers_.end() || enforcer->second.has_sent_whole_table) return false;
  return std::ranges::any_of(list_links(enforcer->second), [&](const LinkId& link) {
    Lease moved = lease;
    moved.match.link = link;
    return decisions_.find_revocation_time(moved) > decisions_.find_revocation_time(lease);
  });
}

std::set<LinkId> EnforcerPool::list_links(const Enforcer& enforcer) const {
  std::set<LinkId> ids;
  for (const Link& link : links_) {
    if (link.enforcer_name == enforcer.node.name) ids.insert(link.id);
  }
  return ids;
}

std::optional<PeerStatus> EnforcerPool::find_connection(const std::string& enforcer_name) const {
  const auto entry = enforcers_.find(enforcer_name);
  if (entry == enforcers_.end() || !entry->second.view.is_connected) return std::nullopt;
  return transport_.get_peer_status(entry->second.node);
}

std::string EnforcerPool::create_nonce(Asn requester, Duration age) const {
  std::string nonce;
  for (const auto& [name, enforcer] : enforcers_) {
    if (const auto peer = find_connection(name); peer && is_required(enforcer))
      nonce += enforcer.nonces->create_nonce(*peer, requester, age);
  }
  return nonce;
}

std::string EnforcerPool::advance_nonce(const std::string& enforcer_name, Asn requester,
                                        std::string_view nonce, Duration age) const {
  const auto peer = find_connection(enforcer_name);
  return peer ? enforcers_.at(enforcer_name).nonces->advance_nonce(*peer, requester, nonce, age)
              : "";
}

Result<> EnforcerPool::check_nonce(const std::string& enforcer_name, Asn requester,
                                   std::string_view nonce) const {
  const auto peer = find_connection(enforcer_name);
  if (!peer) return make_disconnection_error(enforcer_name);
  if (enforcers_.at(enforcer_name).nonces->is_fresh(*peer, requester, nonce)) return {};
  return make_error(ErrorCode::kTimeout, "the nonce is invalid or has expired");
}

std::vector<EnforcerView> EnforcerPool::list_enforcers() const {
  std::vector<EnforcerView> views;
  views.reserve(enforcers_.size());
  for (const auto& [name, enforcer] : enforcers_) {
    if (is_required(enforcer)) views.push_back(enforcer.view);
  }
  return views;
}

int64_t EnforcerPool::count_free_rules() const {
  int64_t count = 0;
  for (const auto& [name, enforcer] : enforcers_) {
    if (is_required(enforcer))
      count = std::max(count, int64_t{enforcer.view.max_rule_count} - enforcer.view.rule_count);
  }
  return count;
}

const EnforcerView& EnforcerPool::get_link_enforcer(const LinkId& link) const {
  static const EnforcerView kDefaultView;
  for (const auto& [name, enforcer] : enforcers_) {
    if (enforcer.links.contains(link)) return enforcer.view;
  }
  return kDefaultView;
}

// Most members have one kind of data plane, and then the report names no link.
void EnforcerPool::add_rule_support(wire::EnforcementReport& report) const {
  auto& entries = *report.mutable_rule_support();
  for (const Link& link : links_) {
    if (link.enforcer_name.empty()) continue;
    const EnforcerView& view = enforcers_.at(link.enforcer_name).view;
    const auto entry = std::ranges::find_if(entries, [&](const wire::RuleSupport& support) {
      return support.features() == view.get_assumed_features() &&
             support.is_router_wide() == view.is_router_wide;
    });
    wire::RuleSupport& support = entry == entries.end() ? *entries.Add() : *entry;
    support.set_features(view.get_assumed_features());
    support.set_is_router_wide(view.is_router_wide);
    if (&support != &entries[0]) support.add_links(link.id.value);
  }
}

}  // namespace bifrost
