// Typed identifiers of members, links and nodes.
#pragma once

#include <compare>
#include <cstdint>
#include <functional>
#include <string>
#include <string_view>

#include "common/format.h"
#include "common/result.h"

namespace bifrost {

struct Asn {
  uint32_t value = 0;
  auto operator<=>(const Asn&) const = default;
};

// Unique within one member.
struct LinkId {
  std::string value;
  auto operator<=>(const LinkId&) const = default;
};

enum class Role { kManager, kProbe, kEnforcer };

// The identity in a node's certificate. By default, a probe's name is the identifier of its link.
struct NodeId {
  Asn asn;
  Role role = Role::kManager;
  std::string name;
  auto operator<=>(const NodeId&) const = default;
};

// Accepts "64512", "AS64512" in any letter case, and asdot ("1.10"). Rejects 0.
Result<Asn> parse_asn(std::string_view text);
Result<Role> parse_role(std::string_view text);

// Checks a link, node or incident name: 1 to 64 characters of [A-Za-z0-9._-], starting with a
// letter or digit. A valid name needs no escaping in paths, logs or data plane commands.
Result<> validate_name(std::string_view name);

std::string to_string(Asn asn);  // "AS64512"
std::string to_string(const LinkId& link);
std::string to_string(Role role);
std::string to_string(const NodeId& node);  // "manager:64512/0"

}  // namespace bifrost

BIFROST_DEFINE_FORMATTER(bifrost::Asn);
BIFROST_DEFINE_FORMATTER(bifrost::LinkId);
BIFROST_DEFINE_FORMATTER(bifrost::Role);
BIFROST_DEFINE_FORMATTER(bifrost::NodeId);

template <>
struct std::hash<bifrost::Asn> {
  size_t operator()(bifrost::Asn asn) const noexcept { return asn.value; }
};
