// Creates a member's keys and the starter configuration of its daemons.
#pragma once

#include <optional>

#include "common/link.h"
#include "onboarding/file_changes.h"
#include "roster/roster.h"

namespace bifrost {

struct MemberSetup {
  Member member;  // Without keys.
  Endpoint api_listen = {"127.0.0.1", 7480};
  std::optional<Endpoint> enforcer;           // Absent: on the only manager's host.
  std::optional<Endpoint> socket_data_plane;  // Absent: nftables.
};

struct LinkSetup {
  Link link;                   // Without link.probe, the probe runs on the only manager's host.
  std::vector<Asn> peer_asns;  // The far end of the link, or the members at an IXP.
  bool is_unprobed = false;
  std::string interface;  // For nftables, and for capture unless there are feeds.
  std::optional<Endpoint> feed_in;
  std::optional<Endpoint> feed_out;
  std::optional<IpAddress> exporter;  // Sends the flows of `ifindexes`, in place of a probe.
  std::vector<uint32_t> ifindexes;
};

// Returns the content of a new API token file.
std::string generate_token();

// Fails rather than replace an existing file.
Result<FileChanges> initialize_member(const std::filesystem::path& directory,
                                      const MemberSetup& setup);

// Returns `address`, or else `default_port` on the host of the member's only manager.
Result<Endpoint> choose_address(const Member& member, const std::optional<Endpoint>& address,
                                Role role, uint16_t default_port);

}  // namespace bifrost
