#include "digest/degraded_mode.h"

#include <spdlog/spdlog.h>

#include "common/metrics.h"
#include "common/recent_warnings.h"

namespace bifrost {

void report_degraded_mode(const std::string& cause, std::string_view detail) {
  prometheus::Counter& counter = get_counter(
      "digest_degraded_total", "Failures and overloads of the digest store.", {{"cause", cause}});
  counter.Increment();
  if (cause.ends_with("_failed"))
    record_warning("digest_" + cause, fmt::format("the digest store has a disk error: {}", detail));
  const auto count = static_cast<uint64_t>(counter.Value());
  if (count <= 10 || count % 100 == 0) {
    spdlog::warn("digest store: {} ({}, occurrence {})", detail, cause, count);
  }
}

}  // namespace bifrost
