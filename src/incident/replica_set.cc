#include "incident/replica_set.h"

#include <sodium.h>

#include <algorithm>
#include <array>

#include "trace/surveying_requester.h"

namespace bifrost {
namespace {

auto compute_rank_hash(const std::string& name, const std::string& incident_id) {
  const std::string text = incident_id + "/" + name;
  const std::array<uint8_t, crypto_shorthash_KEYBYTES> key{};
  std::array<uint8_t, crypto_shorthash_BYTES> hash{};
  crypto_shorthash(hash.data(), reinterpret_cast<const uint8_t*>(text.data()), text.size(),
                   key.data());
  return hash;
}

}  // namespace

std::vector<std::string> ReplicaSet::get_other_names() const {
  std::vector<std::string> names;
  const auto roster = roster_.get();
  if (const Member* member = roster->find_member(transport_.get_local_node().asn)) {
    for (const ManagerAddress& manager : member->managers) {
      if (manager.name != get_local_name()) names.push_back(manager.name);
    }
  }
  return names;
}

bool ReplicaSet::is_responsive(const std::string& name) const {
  const auto status = transport_.get_peer_status(get_node(name));
  return status && status->is_responsive;
}

bool ReplicaSet::has_responsive_replica() const {
  return std::ranges::any_of(get_other_names(),
                             [&](const std::string& name) { return is_responsive(name); });
}

bool ReplicaSet::reaches_nodes(const std::vector<NodeId>& nodes) const {
  return std::ranges::all_of(nodes, [&](const NodeId& node) {
    const auto status = transport_.get_peer_status(node);
    return status && status->is_responsive;
  });
}

bool ReplicaSet::accepts_rate_updates() const {
  constexpr uint32_t kMinRevision = 3;
  return std::ranges::all_of(get_other_names(), [&](const std::string& name) {
    const auto status = transport_.get_peer_status(get_node(name));
    return !status || status->protocol_revision >= kMinRevision;
  });
}

bool ReplicaSet::has_missed_ping(const std::string& name, Duration margin) const {
  auto status = transport_.get_peer_status(get_node(name));
  if (!status) return true;
  if (roster_.get()->get_members().size() < kMinSurveyMemberCount) {
    status->overload_allowance = discount_burst(status->overload_allowance);
  }
  return status->is_silent(margin);
}

Duration ReplicaSet::get_overload_allowance() const {
  Duration allowance{};
  for (const std::string& name : get_other_names()) {
    const auto status = transport_.get_peer_status(get_node(name));
    if (status) allowance = std::max(allowance, status->overload_allowance);
  }
  return allowance;
}

bool ReplicaSet::precedes_local(const std::string& name, const std::string& incident_id) const {
  return compute_rank_hash(name, incident_id) > compute_rank_hash(get_local_name(), incident_id);
}

bool ReplicaSet::send_message(const std::string& name, const wire::Envelope& message) {
  return transport_.send(get_node(name), message);
}

NodeId ReplicaSet::get_node(const std::string& name) const {
  return {transport_.get_local_node().asn, Role::kManager, name};
}

}  // namespace bifrost
