#pragma once

#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "common/address.h"
#include "common/enum_names.h"
#include "common/identifiers.h"

namespace bifrost {

struct PeerTable;

// One of a member's own links, as its managers are configured.
struct Link {
  LinkId id;
  LinkKind kind = wire::LINK_KIND_EXTERNAL;
  Asn peer_asn;                   // The member at the far end of a member link.
  std::optional<Endpoint> probe;  // Absent for an unprobed link.
  std::string enforcer_name;      // Empty when the link cannot be limited.
  std::string circuit_id;         // The name that both ends give a member link; may be empty.
  // The roster version whose installation turned this edge into a member link, or 0.
  uint64_t peer_join_version = 0;
  Asn owner_asn;  // This member. Set by the probe pool, like `peer_join_version`.
  std::shared_ptr<const PeerTable> peer_table;  // Names the far end of an edge link. May be null.
  // The probes that record the link. Those of a LAG each see a part of its packets, and `probe` is
  // the address of the first. Empty if the only probe has the name of the link.
  std::vector<std::string> probe_names;
  bool is_sampled = false;  // A router exports its inbound flows, and it has no probe.

  bool is_member_link() const { return kind == wire::LINK_KIND_MEMBER; }
  bool is_scrubber() const { return kind == wire::LINK_KIND_SCRUBBER; }
  // True if packets can enter or leave the alliance here. A scrubber is a part of its member.
  bool is_edge() const { return !is_member_link() && !is_scrubber(); }

  std::vector<std::string> list_probe_names() const {
    return probe && probe_names.empty() ? std::vector{id.value} : probe_names;
  }

  // Returns the link as a requester with `roster_version` sees it. One whose roster lacks the peer
  // can neither query it nor order a limit there, so its alliance still ends at this link.
  Link get_requester_view(uint64_t roster_version) const {
    Link view = *this;
    if (roster_version < peer_join_version) {
      view.kind = wire::LINK_KIND_EXTERNAL;
      view.peer_asn = {};
    }
    return view;
  }
};

}  // namespace bifrost
