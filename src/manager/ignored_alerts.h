// An alert from a program has no person who reads the refusal.
#pragma once

#include <spdlog/spdlog.h>

#include "common/metrics.h"
#include "common/result.h"

namespace bifrost {

// `source` is the counter's label, and `description` names the alert in the log.
inline void report_ignored_alert(const std::string& source, std::string_view description,
                                 const Error& error) {
  get_counter("ignored_alerts_total", "Flood alerts that opened no incident.", {{"source", source}})
      .Increment();
  spdlog::warn("ignoring {}: {}", description, error.message);
}

}  // namespace bifrost
