#include "lease/peer_tracker.h"

#include <spdlog/spdlog.h>

#include "common/metrics.h"

namespace bifrost {
namespace {

constexpr Duration kPeerPollInterval = 500ms;
constexpr Duration kPeerPollTimeout = 2s;

std::string describe_peer_scope(const PeerScope& scope) {
  const std::vector<std::string> macs = format_source_macs({.source_macs = scope.macs});
  return macs.empty() ? "the whole port" : fmt::to_string(fmt::join(macs, ", "));
}

}  // namespace

bool PeerTracker::can_select_peers(const LinkId& link) const {
  return (enforcers_.get_link_enforcer(link).get_assumed_features() & kFeatureSourceMacs) != 0;
}

void PeerTracker::track_lease(const wire::LeaseStatus& status) {
  if (!is_live(status.state()) || leases_.contains(status.lease_id())) return;
  const std::vector<Link>& links = probes_.get_links();
  const auto link = std::ranges::find(links, LinkId{status.limit().link()}, &Link::id);
  if (link != links.end() && has_several_peers(*link, status.limit().direction())) {
    schedule_poll(status.lease_id(), 0s);
  }
}

void PeerTracker::schedule_poll(const std::string& lease_id, Duration delay) {
  leases_[lease_id].timer = loop_.schedule(delay, [this, lease_id] { poll_probe(lease_id); });
}

void PeerTracker::poll_probe(const std::string& lease_id) {
  const std::optional<wire::LeaseStatus> status = enforcers_.find_live_lease(lease_id);
  if (!status) {
    leases_.erase(lease_id);
    return;
  }
  wire::EvidenceRequest request;
  *request.mutable_reference() = to_wire(TimeEstimate{loop_.now()});
  *request.mutable_filter() = status->limit().filter();
  probes_.request_evidence({status->limit().link()}, std::move(request), kPeerPollTimeout,
                           [this, lease_id](const Result<wire::EvidenceResponse>& response) {
                             // A failed probe leaves the scope as it is.
                             const auto rates = response.value_or(wire::EvidenceResponse());
                             update_scope(lease_id,
                                          {rates.peer_rates().begin(), rates.peer_rates().end()});
                             schedule_poll(lease_id, kPeerPollInterval);
                           });
}

void PeerTracker::update_scope(const std::string& lease_id, std::vector<wire::PeerRate> peers) {
  const std::optional<wire::LeaseStatus> status = enforcers_.find_live_lease(lease_id);
  if (!status) return;
  std::map<uint64_t, double>& normal_pps = leases_.at(lease_id).normal_pps;
  const auto has_normal_rate = [](const wire::PeerRate& peer) { return peer.normal_pps() > 0; };
  if (normal_pps.empty()) {
    for (const wire::PeerRate& peer : peers) {
      if (has_normal_rate(peer)) normal_pps[peer.mac()] += peer.normal_pps();
    }
  } else if (!peers.empty() && std::ranges::none_of(peers, has_normal_rate)) {
    for (const auto& [mac, pps] : normal_pps) {
      peers.emplace_back().set_mac(mac);
      peers.back().set_normal_pps(pps);
    }
  }

  const Lease lease = *from_wire(*status);
  CurrentPeerScope current{enforcers_.get_peer_scope(lease_id)};
  if (status->has_hidden_drops()) current.hidden_drops = status->hidden_drops();
  const PeerScope scope =
      can_select_peers(lease.match.link) ? choose_peer_scope(lease, peers, current) : PeerScope{};
  if (scope == current.scope) return;
  wire::LeaseCommand command;
  command.mutable_peer_change()->set_lease_id(lease_id);
  *command.mutable_peer_change()->mutable_peer_scope() = to_wire(scope);
  // The next poll repeats a command that fails.
  enforcers_.send_command(
      enforcers_.find_enforcer(lease_id, ""), std::move(command),
      [lease_id, scope, current](const EnforcerPool::CommandResult& result) {
        if (!result || scope.macs == current.scope.macs) return;
        get_counter("lease_peer_changes_total", "Changes of the IXP peers that a lease limits.")
            .Increment();
        spdlog::info("lease {} now limits {}", lease_id, describe_peer_scope(scope));
      });
}

}  // namespace bifrost
