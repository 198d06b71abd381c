// Records in the audit log how a start or a reload has changed a manager's policy and access rules.
// The data directory keeps the recorded settings, so an edit while it was stopped is recorded too.
#pragma once

#include <filesystem>
#include <map>
#include <string>

#include "app/node_config.h"
#include "common/event_log.h"

namespace bifrost {

// Maps a name such as "prefixes[198.18.0.0/24].mode" to its value as TOML.
using AuditedSettings = std::map<std::string, std::string>;

// Takes NodeConfig::settings, and gives each entry of a list of tables its own names.
AuditedSettings select_audited_settings(const std::map<std::string, std::string>& settings);

class SettingsAuditor {
 public:
  // Records the changes since the previous process. The first start records nothing.
  SettingsAuditor(const NodeConfig& config, EventLog& log);

  // Records the changes of the settings that a reload applies.
  void record_reload(const NodeConfig& reloaded);

 private:
  void record_settings(AuditedSettings settings);
  void store_settings(const AuditedSettings& settings) const;

  EventLog& log_;
  const std::string actor_;
  const std::filesystem::path file_;
  const std::map<std::string, std::string> start_settings_;
  AuditedSettings settings_;
};

}  // namespace bifrost
