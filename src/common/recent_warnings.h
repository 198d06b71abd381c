// Problems that only an operator can correct, such as a misconfigured sFlow agent. The process logs
// each one, and lists it for `bifrost doctor` until it has stopped recurring. Thread-safe.
#pragma once

#include <string>
#include <vector>

#include "common/clock.h"

namespace bifrost {

inline constexpr Duration kWarningLifetime = 10min;

// Replaces the previous warning of `topic`, which comes from a bounded set. Logs at most one record
// per topic and minute.
void record_warning(const std::string& topic, std::string message,
                    TimePoint now = std::chrono::steady_clock::now());

// For a state: logs `message`, and lists it until clear_warning().
void set_warning(const std::string& topic, std::string message);
void clear_warning(const std::string& topic);

// Returns the latest message of each topic that is set, or was recorded within kWarningLifetime.
std::vector<std::string> list_recent_warnings(TimePoint now = std::chrono::steady_clock::now());

}  // namespace bifrost
