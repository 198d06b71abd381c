#include "trace/response_time_table.h"

#include <algorithm>

#include "trace/requester.h"

namespace bifrost {
namespace {

// Outlasts the interval between a steady incident's rounds.
constexpr Duration kResponseTimeLifetime = 60s;

}  // namespace

void ResponseTimeTable::record_response_time(Asn asn, Duration duration) {
  const TimePoint now = clock_.now();
  const auto entry = entries_.find(asn);
  // An order needs no probe, so it may be answered sooner than the queries beside it.
  if (entry != entries_.end() && entry->second.duration > duration &&
      entry->second.time > now - kMaxRequestTimeout) {
    return;
  }
  if (duration >= kMinSlowResponseTime) {
    entries_[asn] = {duration, now};
  } else if (entry != entries_.end()) {
    entries_.erase(entry);
  }
}

bool ResponseTimeTable::is_current(const Entry& entry) const {
  return entry.time > clock_.now() - kResponseTimeLifetime;
}

Duration ResponseTimeTable::get_max_response_time(std::span<const Asn> targets) const {
  Duration max_duration{};
  const auto add_entry = [&](const Entry& entry) {
    if (is_current(entry)) max_duration = std::max(max_duration, entry.duration);
  };
  if (targets.empty()) {
    for (const auto& [asn, entry] : entries_) add_entry(entry);
  }
  for (const Asn asn : targets) {
    if (const auto entry = entries_.find(asn); entry != entries_.end()) add_entry(entry->second);
  }
  return max_duration;
}

std::vector<Asn> ResponseTimeTable::list_slow_members() const {
  std::vector<Asn> asns;
  for (const auto& [asn, entry] : entries_) {
    if (is_current(entry)) asns.push_back(asn);
  }
  return asns;
}

}  // namespace bifrost
