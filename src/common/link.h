#pragma once

#include <optional>
#include <string>

#include "common/address.h"
#include "common/enum_names.h"
#include "common/identifiers.h"

namespace bifrost {

// One of a member's own links, as its managers are configured.
struct Link {
  LinkId id;
  LinkKind kind = wire::LINK_KIND_EXTERNAL;
  Asn peer_asn;                   // The member at the far end of a member link.
  std::optional<Endpoint> probe;  // Absent for an unprobed link.
  std::string enforcer_name;      // Empty when the link cannot be limited.
  std::string circuit_id;         // The name that both ends give a member link; may be empty.

  bool is_edge() const { return kind != wire::LINK_KIND_MEMBER; }
};

}  // namespace bifrost
