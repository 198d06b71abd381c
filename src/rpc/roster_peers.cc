// Derives a manager's peers and trusted CAs from the roster.
#include <spdlog/spdlog.h>

#include <algorithm>

#include "rpc/tls_transport.h"

namespace bifrost {

void TlsTransport::apply_roster(const Roster& roster, PeerAddresses own_nodes,
                                bool keeps_connected_managers) {
  PeerAddresses peers = std::move(own_nodes);
  TrustedMembers neighbors;
  const auto add_managers = [&](const Member& member) {
    for (const auto& [name, address] : member.managers) {
      peers.try_emplace(NodeId{member.asn, Role::kManager, name}, address);
    }
  };
  const NodeId& local_node = get_local_node();
  const Member* local_member = roster.find_member(local_node.asn);
  const auto is_listed = [&](const NodeId& manager) {
    return std::ranges::count(local_member->managers, manager.name, &ManagerAddress::name) > 0;
  };
  if (local_member == nullptr || !is_listed(local_node)) {
    // Probes and enforcers have no roster, and would go on obeying and reporting to this manager.
    spdlog::error("the roster does not list {}, so it connects to no node", local_node);
    peers.clear();
  } else {
    // `own_nodes` only replaces the address of a replica that the roster lists.
    std::erase_if(peers, [&](const auto& peer) {
      return peer.first.role == Role::kManager && !is_listed(peer.first);
    });
    add_managers(*local_member);
    for (const Asn asn : local_member->neighbors) {
      const Member& neighbor = *roster.find_member(asn);
      add_managers(neighbor);
      neighbors[asn] = neighbor.ca_certificates;
    }
  }
  for (const PeerReport& peer : list_peers()) {
    const Member* member = roster.find_member(peer.node.asn);
    if (!keeps_connected_managers || !peer.status || peer.node.role != Role::kManager ||
        member == nullptr) {
      continue;
    }
    // A manager that a neighbor has removed gets the roster from its own member.
    if (member != local_member &&
        std::ranges::count(member->managers, peer.node.name, &ManagerAddress::name) == 0) {
      continue;
    }
    peers.try_emplace(peer.node, peer.address);
    neighbors.try_emplace(member->asn, member->ca_certificates);
  }
  set_member_count(roster.get_members().size());
  set_peers(peers);
  set_trusted_members(neighbors);
}

}  // namespace bifrost
