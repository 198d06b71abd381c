#include "common/recent_warnings.h"

#include <spdlog/spdlog.h>

#include <map>
#include <mutex>

#include "common/log_throttle.h"

namespace bifrost {
namespace {

struct WarningRegistry {
  struct Warning {
    std::string message;
    TimePoint time;
    LogThrottle log_throttle{1min};
  };

  std::mutex mutex;
  std::map<std::string, Warning> warnings_by_topic;
};

WarningRegistry& get_warning_registry() {
  static WarningRegistry registry;
  return registry;
}

}  // namespace

void record_warning(const std::string& topic, std::string message, TimePoint now) {
  WarningRegistry& registry = get_warning_registry();
  const std::lock_guard lock(registry.mutex);
  WarningRegistry::Warning& warning = registry.warnings_by_topic[topic];
  warning.message = std::move(message);
  warning.time = now;
  if (warning.log_throttle.admit_record(now)) spdlog::warn("{}", warning.message);
}

void set_warning(const std::string& topic, std::string message) {
  spdlog::warn("{}", message);
  WarningRegistry& registry = get_warning_registry();
  const std::lock_guard lock(registry.mutex);
  WarningRegistry::Warning& warning = registry.warnings_by_topic[topic];
  warning.message = std::move(message);
  warning.time = TimePoint::max();
}

void clear_warning(const std::string& topic) {
  WarningRegistry& registry = get_warning_registry();
  const std::lock_guard lock(registry.mutex);
  registry.warnings_by_topic.erase(topic);
}

std::vector<std::string> list_recent_warnings(TimePoint now) {
  WarningRegistry& registry = get_warning_registry();
  const std::lock_guard lock(registry.mutex);
  std::vector<std::string> messages;
  for (const auto& [topic, warning] : registry.warnings_by_topic) {
    if (now - warning.time < kWarningLifetime) messages.push_back(warning.message);
  }
  return messages;
}

}  // namespace bifrost
