#include "app/pending_restart.h"

#include <algorithm>
#include <array>
#include <set>

#include "common/metrics.h"
#include "common/recent_warnings.h"

namespace bifrost {

bool is_reloaded_setting(Role role, std::string_view name) {
  if (role == Role::kProbe) return name == "inputs" || name == "links";
  if (role == Role::kEnforcer) return name == "dataplane.links";
  constexpr auto kNames = std::to_array<std::string_view>(
      {"api.tokens", "api.oidc.grants", "policy", "prefixes", "verdict_policy", "links", "probes",
       "enforcers", "flows.exporters"});
  return std::ranges::any_of(kNames, [&](std::string_view reloaded) {
    return name == reloaded || name.starts_with(fmt::format("{}.", reloaded));
  });
}

void report_pending_restart(const NodeConfig& config, const RestartChecks& checks) {
  const Result<TomlTable> root = read_toml_file(config.file);
  if (!root) return set_warning("restart_pending", "cannot restart: " + root.error().message);
  std::vector<std::pair<std::string, std::string>> differences;
  std::ranges::set_symmetric_difference(config.settings, root->format_settings(),
                                        std::back_inserter(differences));
  std::set<std::string> names;
  for (const auto& [name, value] : differences) {
    if (!is_reloaded_setting(config.id.role, name)) names.insert(name);
  }
  for (const auto& [name, is_changed] : checks) {
    if (is_changed()) names.insert(name);
  }
  get_gauge("config_restart_pending", "1 if a reload has found changes that need a restart.")
      .Set(names.empty() ? 0 : 1);
  if (names.empty()) return clear_warning("restart_pending");
  set_warning("restart_pending",
              fmt::format("restart {} to apply the changes to {} in {}", config.id,
                          fmt::join(names, ", "), config.file.native()));
}

}  // namespace bifrost
