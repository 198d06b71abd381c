#include "incident/findings/merged_view_cache.h"

#include "incident/findings/driver_report.h"

namespace bifrost {
namespace {

constexpr size_t kMinCachedRecordCount = 32;
constexpr Duration kViewLifetimePerRecord = 1ms;
// The interval of a driver's reports, from which a standby builds its views.
constexpr Duration kMaxViewLifetime = 1s;

}  // namespace

bool MergedViewCache::fill_view(IncidentView& view) const {
  const auto entry = entries_.find(view.id);
  if (entry == entries_.end() || entry->second.expiry_time <= clock_.now()) return false;
  const IncidentView& cached = entry->second.view;
  view.peak_rate = cached.peak_rate;
  view.driver_name = cached.driver_name;
  view.findings = cached.findings;
  view.awaits_findings = cached.awaits_findings;
  view.unreached = cached.unreached;
  age_findings(view.findings, clock_.now() - entry->second.creation_time);
  return true;
}

void MergedViewCache::add_view(const IncidentView& view, size_t record_count) {
  if (record_count < kMinCachedRecordCount) return;
  const TimePoint now = clock_.now();
  const Duration lifetime = kViewLifetimePerRecord * static_cast<int64_t>(record_count);
  entries_[view.id] = {view, now, now + std::min(lifetime, kMaxViewLifetime)};
}

void MergedViewCache::remove_expired_views() {
  std::erase_if(entries_,
                [&](const auto& element) { return element.second.expiry_time <= clock_.now(); });
}

}  // namespace bifrost
