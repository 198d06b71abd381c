// A reload applies only some settings. The changes of the others are reported until a restart.
#pragma once

#include "app/node_config.h"

namespace bifrost {

// `name` is a key of NodeConfig::settings.
bool is_reloaded_setting(Role role, std::string_view name);

// For the changes that the settings' text does not show. Each returns true for a changed setting.
using RestartChecks = std::map<std::string, std::function<bool()>>;

// Compares the file with `config`, runs `checks`, and updates the warning and the metric.
void report_pending_restart(const NodeConfig& config, const RestartChecks& checks);

}  // namespace bifrost
