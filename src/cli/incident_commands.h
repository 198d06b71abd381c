// The commands `alert`, `incident` and `limit`.
#pragma once

#include "cli/api_commands.h"

namespace bifrost {

void add_alert_command(CLI::App& app, const OperatorArgumentsPointer& arguments);
void add_incident_commands(CLI::App& app, const OperatorArgumentsPointer& arguments);
void add_limit_commands(CLI::App& app, const OperatorArgumentsPointer& arguments);

}  // namespace bifrost
