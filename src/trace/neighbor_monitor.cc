#include "trace/neighbor_monitor.h"

#include <algorithm>
#include <array>

#include "trace/member_outcome.h"
#include "trace/response_time_table.h"
#include "trace/surveying_requester.h"

namespace bifrost {
namespace {

// A queue can grow severalfold before a message that has waited in it is reported.
constexpr int kQueueDelayFactor = 8;
// A longer queue delay can explain missed heartbeats.
constexpr Duration kMaxHeartbeatQueueDelay = 500ms;

}  // namespace

Duration get_progress_interval(const wire::QueueReport& report) {
  constexpr Duration kMaxProgressInterval = 1s;
  const Duration delay = std::min<Duration>(1ms * report.queue_delay_ms(), RecentPeak::kMaxDelay);
  return std::min(kProgressInterval + kQueueDelayFactor / 2 * delay, kMaxProgressInterval);
}

void NeighborMonitor::record_delegation(const NodeId& peer) {
  Peer& state = peers_[peer];
  state.last_request_time = clock_.now();
  if (!state.silent_since) state.silent_since = state.last_request_time;
}

void NeighborMonitor::ping_replicas(const Member& member) {
  for (const ManagerAddress& manager : member.managers) {
    const NodeId replica{member.asn, Role::kManager, manager.name};
    peers_[replica].last_request_time = clock_.now();
    transport_.send_ping(replica);
  }
}

void NeighborMonitor::record_reply(const NodeId& peer) {
  Peer& state = peers_[peer];
  state.last_reply_time = clock_.now();
  state.silent_since.reset();
}

void NeighborMonitor::expect_reply(const NodeId& peer) {
  Peer& state = peers_.at(peer);
  if (!state.silent_since) state.silent_since = state.last_reply_time;
}

bool NeighborMonitor::is_responsive(const NodeId& peer) const {
  const auto status = transport_.get_peer_status(peer);
  return status &&
         (status->is_responsive || queue_delays_.get_delay(peer.asn) > kMaxHeartbeatQueueDelay);
}

// In a small alliance a needless hedge duplicates few delegations, so only a lasting overload
// justifies a long wait.
bool NeighborMonitor::has_missed_ping(Asn asn, PeerStatus status) const {
  if (status.ping_age == 0s) return false;
  const Duration queue_delay = queue_delays_.get_delay(asn);
  status.overload_allowance += kQueueDelayFactor * queue_delay;
  if (graph_->get_roster().get_members().size() < kMinSurveyMemberCount) {
    status.overload_allowance = discount_burst(status.overload_allowance);
  }
  return status.is_silent(kPingMargin);
}

bool NeighborMonitor::is_late(const NodeId& peer) const {
  const auto entry = peers_.find(peer);
  if (entry == peers_.end()) return false;
  const Peer& state = entry->second;
  // Routes avoid a late peer, so without this limit one lost reply would exclude it permanently.
  if (clock_.now() - state.last_request_time > kMaxRequestTimeout) return false;
  const Duration silence = get_silence(state);
  const auto status = transport_.get_peer_status(peer);
  if (!status || has_missed_ping(peer.asn, *status)) return true;
  if (silence == 0s) return false;
  const Duration allowance = is_responsive(peer)
                                 ? std::max(kQueueDelayFactor * queue_delays_.get_delay(peer.asn),
                                            status->overload_allowance)
                                 : 0s;
  return silence > 2 * kProgressInterval + status->round_trip + allowance;
}

bool NeighborMonitor::is_down(const NodeId& peer, Duration max_silence) const {
  const auto status = transport_.get_peer_status(peer);
  if (!status) return true;
  if (status->is_responsive) return false;
  const auto entry = peers_.find(peer);
  return entry != peers_.end() && get_silence(entry->second) > max_silence;
}

bool NeighborMonitor::is_prompt(const NodeId& peer) const {
  return is_responsive(peer) && !is_late(peer);
}

bool NeighborMonitor::is_available(const Member& member, const std::set<NodeId>& excluded) const {
  return std::ranges::any_of(member.managers, [&](const ManagerAddress& manager) {
    const NodeId replica{member.asn, Role::kManager, manager.name};
    return !excluded.contains(replica) && is_prompt(replica);
  });
}

std::vector<Asn> NeighborMonitor::list_unavailable_neighbors(const Roster& roster) const {
  // Every request and answer needs the list, so a hub would otherwise scan its neighbors for each.
  constexpr Duration kHubListLifetime = 50ms;
  const Member* member = roster.find_member(transport_.get_local_node().asn);
  if (member == nullptr) return {};
  if (clock_.now() < unavailable_neighbors_expiry_) return unavailable_neighbors_;
  if (member->neighbors.size() >= kMinHubNeighborCount) {
    unavailable_neighbors_expiry_ = clock_.now() + kHubListLifetime;
  }
  unavailable_neighbors_.clear();
  std::ranges::copy_if(member->neighbors, std::back_inserter(unavailable_neighbors_),
                       [&](Asn asn) { return !is_available(*roster.find_member(asn)); });
  return unavailable_neighbors_;
}

Duration NeighborMonitor::estimate_round_trip(const Roster& roster,
                                              std::span<const Asn> targets) const {
  const Member* local_member = roster.find_member(transport_.get_local_node().asn);
  if (local_member == nullptr) return 0s;
  // Of the fastest connected replica.
  const auto find_round_trip = [&](Asn asn) {
    std::optional<Duration> round_trip;
    const Member* member = roster.find_member(asn);
    if (member == nullptr || member == local_member) return round_trip;
    for (const ManagerAddress& manager : member->managers) {
      if (const auto status = transport_.get_peer_status({asn, Role::kManager, manager.name}))
        round_trip = std::min(round_trip.value_or(Duration::max()), status->round_trip);
    }
    return round_trip;
  };
  std::optional<Duration> min_round_trip;
  for (const Asn asn : local_member->neighbors) {
    if (const auto round_trip = find_round_trip(asn))
      min_round_trip = std::min(min_round_trip.value_or(Duration::max()), *round_trip);
    if (min_round_trip && *min_round_trip < kMinSlowResponseTime) break;
  }
  Duration max_round_trip = min_round_trip.value_or(0s);
  for (const Asn asn : targets.empty() ? std::span(local_member->neighbors) : targets)
    max_round_trip = std::max(max_round_trip, find_round_trip(asn).value_or(0s));
  return max_round_trip;
}

std::vector<std::optional<uint32_t>> NeighborMonitor::list_replica_revisions(
    const Roster& roster) const {
  const NodeId& local_node = transport_.get_local_node();
  const Member* member = roster.find_member(local_node.asn);
  if (member == nullptr) return {};
  std::vector<std::optional<uint32_t>> revisions;
  for (const ManagerAddress& manager : member->managers) {
    if (manager.name == local_node.name) continue;
    const auto status = transport_.get_peer_status({member->asn, Role::kManager, manager.name});
    revisions.push_back(status ? std::optional(status->protocol_revision) : std::nullopt);
  }
  return revisions;
}

std::optional<NodeId> NeighborMonitor::choose_replica(const Member& member, uint64_t seed,
                                                      const std::set<NodeId>& excluded,
                                                      Duration max_silence) const {
  std::optional<NodeId> best_replica;
  std::array<bool, 5> best_defects{};
  const size_t replica_count = member.managers.size();
  for (size_t offset = 0; offset < replica_count; ++offset) {
    NodeId replica{member.asn, Role::kManager,
                   member.managers[(seed + offset) % replica_count].name};
    if (excluded.contains(replica) || is_down(replica, max_silence)) continue;
    const PeerStatus status = *transport_.get_peer_status(replica);
    // During an upgrade, the member's answers must not alternate between two releases.
    const std::array defects = {
        !is_prompt(replica), !status.is_responsive, is_overloaded(replica, kOverloadRetryDelay),
        is_newly_connected(replica), status.protocol_revision < kProtocolRevision};
    if (defects == std::array<bool, 5>{}) return replica;
    if (best_replica && defects >= best_defects) continue;
    best_replica = std::move(replica);
    best_defects = defects;
  }
  return best_replica;
}

bool NeighborMonitor::is_overloaded(const NodeId& peer, Duration max_age) const {
  const auto entry = peers_.find(peer);
  return entry != peers_.end() && entry->second.overload_time > clock_.now() - max_age;
}

bool NeighborMonitor::is_newly_connected(const NodeId& peer) const {
  constexpr Duration kReconnectionTime = 5s;
  const auto entry = peers_.find(peer);
  return entry != peers_.end() && entry->second.connection_time > clock_.now() - kReconnectionTime;
}

}  // namespace bifrost
