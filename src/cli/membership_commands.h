// The commands for published prefixes and for the members' versions. They call a manager's API.
#pragma once

#include <CLI/CLI.hpp>

namespace bifrost {

void add_prefix_commands(CLI::App& app);
void add_roster_status_command(CLI::App& roster_group);

}  // namespace bifrost
