#pragma once

#include <string>
#include <string_view>

namespace bifrost {

// Increments bifrost_digest_degraded_total{cause} and logs `detail`. To bound the log volume, after
// a cause's first 10 occurrences only every 100th is logged. A cause that ends in "_failed" is a
// disk error, and also becomes a warning of `bifrost doctor`. Thread-safe.
void report_degraded_mode(const std::string& cause, std::string_view detail);

}  // namespace bifrost
