// The text of new configuration files for a member's `directory`.
#pragma once

#include <string>

#include "onboarding/member_setup.h"

namespace bifrost {

std::string format_manager_config(const std::filesystem::path& directory, const MemberSetup& setup,
                                  const ManagerAddress& manager, const Endpoint& enforcer_address);
std::string format_enforcer_config(const std::filesystem::path& directory, const MemberSetup& setup,
                                   const Endpoint& enforcer_address);
// Requires setup.link.probe.
std::string format_probe_config(const std::filesystem::path& directory, Asn asn,
                                const LinkSetup& setup);

// Tables to append to a manager's and an nftables enforcer's configuration.
std::string format_manager_link(const LinkSetup& setup);
std::string format_enforcer_link(const LinkSetup& setup);

}  // namespace bifrost
