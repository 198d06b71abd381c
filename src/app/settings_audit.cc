#include "app/settings_audit.h"

#include <spdlog/spdlog.h>
#include <toml++/toml.h>

#include <sstream>

#include "api/json.h"
#include "app/pending_restart.h"
#include "common/files.h"
#include "common/text.h"

namespace bifrost {
namespace {

// Keeps one record far below the size of a message between replicas.
constexpr int kMaxChangeCountPerRecord = 200;

// Returns "" for a setting that is not audited.
std::string get_audit_action(std::string_view name) {
  if (name.starts_with("api.tokens") || name.starts_with("api.oidc")) return "access_changed";
  for (const char* start : {"policy", "prefixes", "verdict_policy", "detector"}) {
    if (name.starts_with(start)) return "policy_changed";
  }
  return "";
}

std::string format_toml_node(const toml::node& node) {
  if (const auto* text = node.as_string()) return quote_toml(text->get());
  std::ostringstream text;
  text << toml::toml_formatter(node, toml::format_flags::none);
  std::string line;
  // A long array is printed on several lines.
  std::istringstream lines(text.str());
  for (std::string part; std::getline(lines, part);) line += (line.empty() ? "" : " ") + part;
  return line;
}

// An entry keeps its name when another one is inserted, unless its position is all that it has.
std::string get_entry_name(const toml::table& entry, size_t index) {
  for (const auto& [key, value] : entry) {
    const std::string name = normalize_text(key.str());
    if (name == "name" || name == "prefix" || name == "asn")
      return value.is_string() ? value.as_string()->get() : format_toml_node(value);
  }
  return std::to_string(index + 1);
}

void add_audited_values(const std::string& name, const toml::node& node,
                        AuditedSettings& settings) {
  if (const toml::table* table = node.as_table()) {
    for (const auto& [key, value] : *table)
      add_audited_values(name + "." + normalize_text(key.str()), value, settings);
  } else if (node.is_array_of_tables()) {
    size_t index = 0;
    std::map<std::string, int> entry_counts;
    for (const toml::node& entry : *node.as_array()) {
      std::string path = fmt::format("{}[{}]", name, get_entry_name(*entry.as_table(), index++));
      if (const int count = ++entry_counts[path]; count > 1) path += fmt::format("[{}]", count);
      add_audited_values(path, entry, settings);
    }
  } else {
    settings[name] = format_toml_node(node);
  }
}

Result<AuditedSettings> read_audited_settings(const std::filesystem::path& file) try {
  BIFROST_ASSIGN(const std::string text, read_file(file));
  return Json::parse(text).get<AuditedSettings>();
} catch (const Json::exception& error) {
  return make_error(ErrorCode::kCorrupt, "{} is corrupt: {}", file.native(), error.what());
}

}  // namespace

AuditedSettings select_audited_settings(const std::map<std::string, std::string>& settings) {
  AuditedSettings selected;
  for (const auto& [name, value] : settings) {
    if (!get_audit_action(name).empty())
      add_audited_values(name, *toml::parse("value = " + value).get("value"), selected);
  }
  return selected;
}

SettingsAuditor::SettingsAuditor(const NodeConfig& config, EventLog& log)
    : log_(log),
      actor_(to_string(config.id)),
      file_(config.data_directory / "audited_settings.json"),
      start_settings_(config.settings) {
  AuditedSettings settings = select_audited_settings(config.settings);
  if (std::error_code error; !std::filesystem::exists(file_, error)) {
    settings_ = std::move(settings);
    store_settings(settings_);
    return;
  }
  const Result<AuditedSettings> stored = read_audited_settings(file_);
  if (!stored) spdlog::warn("recording every setting as new: {}", stored.error().message);
  settings_ = stored.value_or(AuditedSettings{});
  record_settings(std::move(settings));
}

void SettingsAuditor::record_reload(const NodeConfig& reloaded) {
  const auto is_reloaded = [](const auto& setting) {
    return is_reloaded_setting(Role::kManager, setting.first);
  };
  std::map<std::string, std::string> in_force = start_settings_;
  std::erase_if(in_force, is_reloaded);
  std::ranges::copy_if(reloaded.settings, std::inserter(in_force, in_force.end()), is_reloaded);
  record_settings(select_audited_settings(in_force));
}

void SettingsAuditor::record_settings(AuditedSettings settings) {
  if (settings == settings_) return;
  std::map<std::string, wire::ConfigurationEvent::Change> changes;
  for (const auto& [name, value] : settings_) changes[name].set_old_value(value);
  for (const auto& [name, value] : settings) changes[name].set_new_value(value);
  std::vector<wire::Event> events;
  for (auto& [name, change] : changes) {
    if (change.old_value() == change.new_value()) continue;
    const std::string action = get_audit_action(name);
    if (events.empty() || events.back().configuration().action() != action ||
        events.back().configuration().changes_size() == kMaxChangeCountPerRecord) {
      events.emplace_back().set_actor(actor_);
      events.back().mutable_configuration()->set_action(action);
    }
    change.set_name(name);
    *events.back().mutable_configuration()->add_changes() = std::move(change);
  }
  for (wire::Event& event : events) log_.append_with_retry(std::move(event), nullptr);
  settings_ = std::move(settings);
  // After a crash before this, the next start records the changes again.
  log_.flush([this, settings = settings_](const Result<int>& copy_count) {
    if (copy_count) store_settings(settings);
  });
}

void SettingsAuditor::store_settings(const AuditedSettings& settings) const {
  if (const Result<> result = write_file_atomically(file_, serialize_json(settings), 0600); !result)
    spdlog::warn("the next start may repeat or omit a policy change: {}", result.error().message);
}

}  // namespace bifrost
