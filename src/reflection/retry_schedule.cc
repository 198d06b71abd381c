#include "reflection/retry_schedule.h"

#include <algorithm>
#include <ranges>

namespace bifrost {
namespace {

constexpr int kFaultAgePerRetryInterval = 32;
constexpr Duration kMaxRetryInterval = 30s;
// A fault that resumes after this long counts as a new one.
constexpr Duration kMinFaultPause = 30s;

}  // namespace

TimePoint RetrySchedule::Fault::compute_due_time() const {
  return round_time + std::clamp((round_time - start_time) / kFaultAgePerRetryInterval,
                                 kMinRequestRoundInterval, kMaxRetryInterval);
}

void RetrySchedule::set_members(const std::set<Asn>& members, TimePoint now) {
  std::erase_if(faults_, [&](const auto& element) {
    return element.second.end_time.value_or(now) < now - kMinFaultPause;
  });
  for (auto& [asn, fault] : faults_) {
    if (!fault.end_time && !members.contains(asn)) fault.end_time = now;
  }
  for (const Asn asn : members) {
    Fault& fault = faults_.try_emplace(asn, Fault{now, now}).first->second;
    if (std::exchange(fault.end_time, std::nullopt)) fault.round_time = now;
  }
}

void RetrySchedule::record_round(const std::set<Asn>& members, TimePoint now) {
  for (auto& [asn, fault] : faults_) {
    if (members.contains(asn)) fault.round_time = now;
  }
}

std::optional<TimePoint> RetrySchedule::find_due_time() const {
  std::optional<TimePoint> time;
  for (const Fault& fault : faults_ | std::views::values) {
    if (!fault.end_time) time = std::min(time.value_or(TimePoint::max()), fault.compute_due_time());
  }
  return time;
}

std::set<Asn> RetrySchedule::list_due_members(TimePoint now) const {
  std::set<Asn> members;
  for (const auto& [asn, fault] : faults_) {
    if (!fault.end_time && fault.compute_due_time() <= now + kMinRequestRoundInterval)
      members.insert(asn);
  }
  return members;
}

}  // namespace bifrost
