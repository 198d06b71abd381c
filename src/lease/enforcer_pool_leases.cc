// The part of EnforcerPool that answers from its copies of the enforcers' lease tables.
#include <algorithm>
#include <ranges>

#include "lease/enforcer_pool.h"
#include "lease/peer_scope.h"

namespace bifrost {

bool EnforcerPool::holds_live_lease(const Enforcer& enforcer, const std::string& lease_id) const {
  const LeaseCopy* copy = enforcer.leases.find_copy(lease_id);
  return copy != nullptr && is_live(copy->status.state()) && copy->expiry > loop_.now();
}

bool EnforcerPool::is_superseded(const LeaseCopy& copy) const {
  if (!copy.has_link_moved) return false;
  const auto successor = enforcers_.find(find_enforcer("", copy.lease.match.link.value));
  return successor != enforcers_.end() && holds_live_lease(successor->second, copy.lease.id);
}

void EnforcerPool::add_final_drop_count(wire::LeaseStatus& status) const {
  // The rule at a link's previous enforcer has another counter, and its own record.
  const std::string& link = status.limit().link();
  const std::string link_enforcer = link.empty() ? "" : find_enforcer("", link);
  for (const auto& [name, enforcer] : enforcers_) {
    if (link_enforcer.empty() || name == link_enforcer)
      enforcer.final_drop_counts.update_status(status);
  }
}

std::vector<std::string> EnforcerPool::list_lease_ids_with_final_count() const {
  std::vector<std::string> lease_ids;
  for (const auto& [name, enforcer] : enforcers_) {
    for (const auto& [lease_id, count] : enforcer.final_drop_counts.get_counts()) {
      if (count > 0) lease_ids.push_back(lease_id);
    }
  }
  return lease_ids;
}

std::string EnforcerPool::find_enforcer(const std::string& lease_id,
                                        const std::string& link) const {
  std::string previous_holder;
  for (const auto& [name, enforcer] : enforcers_) {
    const LeaseCopy* copy = enforcer.leases.find_copy(lease_id);
    if (copy == nullptr) continue;
    if (!copy->has_link_moved) return name;
    if (copy->expiry > loop_.now()) previous_holder = name;
  }
  return previous_holder.empty() ? get_link_enforcer({link}).name : previous_holder;
}

std::vector<std::string> EnforcerPool::list_previous_holders(const std::string& lease_id) const {
  std::vector<std::string> names;
  for (const auto& [name, enforcer] : enforcers_) {
    if (holds_live_lease(enforcer, lease_id) &&
        enforcer.leases.find_copy(lease_id)->has_link_moved) {
      names.push_back(name);
    }
  }
  return names;
}

std::optional<wire::LeaseStatus> EnforcerPool::find_live_lease(
    const std::string& lease_id, const std::string& enforcer_name) const {
  for (const auto& [name, enforcer] : enforcers_) {
    if (!enforcer_name.empty() && name != enforcer_name) continue;
    if (!holds_live_lease(enforcer, lease_id)) continue;
    const LeaseCopy& copy = *enforcer.leases.find_copy(lease_id);
    if (!enforcer_name.empty() || !is_superseded(copy)) return get_status(enforcer, copy);
  }
  return std::nullopt;
}

std::vector<wire::LeaseStatus> EnforcerPool::list_leases(const LeasePredicate& is_selected,
                                                         const std::string& enforcer_name) const {
  std::vector<wire::LeaseStatus> leases;
  for (const auto& [name, enforcer] : enforcers_) {
    if (!enforcer_name.empty() && name != enforcer_name) continue;
    for (const auto& [lease_id, copy] : enforcer.leases.get_copies()) {
      if (!enforcer_name.empty() || !is_superseded(copy))
        add_selected_lease(enforcer, copy, is_selected, leases);
    }
  }
  return leases;
}

void EnforcerPool::add_selected_lease(const Enforcer& enforcer, const LeaseCopy& copy,
                                      const LeasePredicate& is_selected,
                                      std::vector<wire::LeaseStatus>& leases) const {
  if (copy.expiry > loop_.now() && is_selected(copy.lease, get_state(enforcer, copy)))
    leases.push_back(get_status(enforcer, copy));
}

std::vector<wire::LeaseStatus> EnforcerPool::list_overlapping_leases(
    const Prefix& prefix, const LeasePredicate& is_selected) const {
  std::vector<wire::LeaseStatus> leases;
  for (const auto& [name, enforcer] : enforcers_) {
    for (const std::string& lease_id : enforcer.leases.find_overlapping_ids(prefix)) {
      const LeaseCopy& copy = *enforcer.leases.find_copy(lease_id);
      if (!is_superseded(copy)) add_selected_lease(enforcer, copy, is_selected, leases);
    }
  }
  return leases;
}

std::vector<wire::LeaseStatus> EnforcerPool::list_incident_leases(
    Asn requester, const std::string& incident_id, const LeasePredicate& is_selected) const {
  std::vector<wire::LeaseStatus> leases;
  for (const auto& [name, enforcer] : enforcers_) {
    for (const std::string& lease_id : enforcer.leases.find_incident_ids(requester, incident_id)) {
      const LeaseCopy& copy = *enforcer.leases.find_copy(lease_id);
      if (!is_superseded(copy)) add_selected_lease(enforcer, copy, is_selected, leases);
    }
  }
  return leases;
}

size_t EnforcerPool::count_live_leases(Asn requester) const {
  size_t count = 0;
  for (const auto& [name, enforcer] : enforcers_)
    count += enforcer.leases.count_live_leases(requester);
  return count;
}

std::set<std::string_view> EnforcerPool::list_live_incident_ids(Asn requester) const {
  std::set<std::string_view> ids;
  for (const auto& [name, enforcer] : enforcers_) {
    for (const auto& [lease_id, copy] : enforcer.leases.get_copies()) {
      if (copy.lease.requester == requester && is_live(get_state(enforcer, copy))) {
        ids.insert(copy.lease.incident_id);
      }
    }
  }
  return ids;
}

// A BGP announcement needs its enforcer's keepalives, whereas a confirmed rule lasts until its
// expiry.
wire::LeaseState EnforcerPool::get_state(const Enforcer& enforcer, const LeaseCopy& copy) const {
  if (copy.status.state() != wire::LEASE_STATE_ANNOUNCED) return copy.status.state();
  const std::optional<PeerStatus> peer = transport_.get_peer_status(enforcer.node);
  const bool is_running = enforcer.view.is_connected && peer && peer->is_responsive &&
                          !enforcer.channel->has_command_timeout();
  return is_running ? wire::LEASE_STATE_ANNOUNCED : wire::LEASE_STATE_PENDING;
}

wire::LeaseStatus EnforcerPool::get_status(const Enforcer& enforcer, const LeaseCopy& copy) const {
  wire::LeaseStatus status = copy.status;
  status.set_state(get_state(enforcer, copy));
  if (status.state() != copy.status.state()) {
    status.set_detail(enforcer.view.is_connected ? "the enforcer does not respond"
                                                 : "the enforcer is not connected");
  }
  if (is_live(status.state())) {
    status.set_expires_in_ms(std::max<int64_t>(0, to_milliseconds(copy.expiry - loop_.now())));
  }
  return status;
}

PeerScope EnforcerPool::get_peer_scope(const std::string& lease_id) const {
  const auto enforcer = enforcers_.find(find_enforcer(lease_id, ""));
  if (enforcer == enforcers_.end()) return {};
  const LeaseCopy* copy = enforcer->second.leases.find_copy(lease_id);
  return copy == nullptr ? PeerScope{} : copy->lease.peer_scope;
}

// A lease ends with the peers that it limited last.
void EnforcerPool::name_peers(const Enforcer& enforcer, wire::LeaseStatus& status) const {
  if (is_live(status.state())) {
    const auto link = std::ranges::find(links_, LinkId{status.limit().link()}, &Link::id);
    if (link != links_.end()) name_limited_peers(*link, status);
  } else if (const LeaseCopy* copy = enforcer.leases.find_copy(status.lease_id())) {
    *status.mutable_peers() = copy->status.peers();
    status.set_covers_whole_port(copy->status.covers_whole_port());
  }
  status.clear_peer_scope();
}

void EnforcerPool::add_affected_links(const Enforcer& enforcer, wire::LeaseStatus& status) const {
  if (!enforcer.view.is_router_wide || !is_live(status.state())) return;
  for (const Link& link : links_) {
    if (link.enforcer_name == enforcer.node.name && link.id.value != status.limit().link() &&
        decisions_.has_shared_rules(link.id, {status.limit().link()})) {
      status.add_other_affected_links(link.id.value);
    }
  }
}

}  // namespace bifrost
