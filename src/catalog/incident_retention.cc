#include "catalog/incident_retention.h"

#include <algorithm>
#include <ranges>

#include "catalog/register_writes.h"

namespace bifrost {
namespace {

// Spreads the cost of a search for the oldest target registers.
constexpr size_t kTargetPruningStepCount = 1024;
constexpr Duration kHorizonInterval = 5s;
// An opening that a quorum read lacks is no older than a confirmation's timeout and the clock skew.
constexpr uint64_t kMinHorizonAgeUs = 15s / 1us;
constexpr uint64_t kMinHorizonStepUs = 1s / 1us;
// Keeps the horizon's register near 1 MiB.
constexpr size_t kMaxRetainedIdCount = 65'536;

// A silence ends by its own rules. Any other register applies to the open records inside it.
bool may_be_in_effect(const TargetEntry& entry, const std::set<Prefix>& open_destinations,
                      WallTime now) {
  if (entry.value.has_flood_silence()) return true;
  if (entry.value.has_timed_silence())
    return now < get_silence_end_time(entry.value.timed_silence());
  const Prefix& destination = entry.target.filter.destination;
  const auto open = open_destinations.lower_bound(destination);
  return open != open_destinations.end() && destination.contains(*open);
}

// Returns the version time of the newest tombstone that is in the older half of a full store, or 0.
uint64_t find_evictable_time_us(const RegisterStore& registers) {
  constexpr size_t kRecentTombstoneCount = kMaxTombstoneCount / 2;
  std::vector<uint64_t> times_us;
  for (const wire::Register& entry : registers.get_registers() | std::views::values) {
    if (!entry.has_value()) times_us.push_back(entry.time_us());
  }
  if (times_us.size() <= kRecentTombstoneCount) return 0;
  std::ranges::nth_element(times_us, times_us.begin() + kRecentTombstoneCount, std::greater<>{});
  return times_us[kRecentTombstoneCount];
}

}  // namespace

void IncidentRetention::delete_old_registers() {
  for (const std::string& id : catalog_.list_expired_ids()) delete_identifier(id);
  delete_old_target_registers();
  schedule_horizon();
}

// The tombstones share one version, which follows those of the earlier identifiers. So the store
// evicts none before it is replicated, and that of the opening after that of the close.
void IncidentRetention::delete_identifier(const std::string& id) {
  const std::string prefix = kIncidentKeyPrefix + id + "/";
  Version version{catalog_.get_expiry_time_us()};
  if (const IncidentRecord* record = catalog_.find_record(id); record && record->closure)
    version = std::max(version, record->closure->version);
  std::vector<std::string> keys;
  for (auto next = registers_.get_registers().lower_bound(prefix);
       next != registers_.get_registers().end() && next->first.starts_with(prefix); ++next) {
    if (!next->second.has_value()) continue;
    version = std::max(version, get_version(next->second));
    keys.push_back(next->first);
  }
  // An opening without its close would be an open incident.
  for (const std::string& key : keys | std::views::reverse)
    delete_register(registers_, key, version);
}

// A close is newer than the alerts that it has ended, so it outlasts them.
void IncidentRetention::delete_old_target_registers() {
  const auto& entries = catalog_.get_target_table().get_entries();
  if (entries.size() <= std::max(kMaxClosedTargetRegisterCount, next_pruning_size_)) return;
  std::set<Prefix> open_destinations;
  for (const IncidentRecord* record : catalog_.get_open_records())
    open_destinations.insert(record->filter.destination);
  std::vector<std::pair<Version, std::string>> closed;
  const WallTime now = loop_.wall_now();
  for (const auto& [key, entry] : entries) {
    if (!may_be_in_effect(entry, open_destinations, now)) closed.emplace_back(entry.version, key);
  }
  std::ranges::sort(closed, std::greater<>{});
  for (const auto& [version, key] : closed | std::views::drop(kMaxClosedTargetRegisterCount))
    delete_register(registers_, key, version);
  next_pruning_size_ = entries.size() + kTargetPruningStepCount;
}

void IncidentRetention::schedule_horizon() {
  if (horizon_timer_ || catalog_.get_horizon_time_us() >= catalog_.get_expiry_time_us()) return;
  horizon_timer_ = loop_.schedule(kHorizonInterval, [this] {
    const uint64_t read_time_us = registers_.create_version().time_us;
    registers_.refresh(guard_.wrap_callback([this, read_time_us](bool has_quorum) {
      // The log may still import the openings of a replica that runs a release without registers.
      if (has_quorum && log_.get_state() != HistoryState::kCatchingUp)
        advance_horizon(read_time_us);
      horizon_timer_.reset();
      schedule_horizon();
    }));
  });
}

void IncidentRetention::advance_horizon(uint64_t read_time_us) {
  const uint64_t expiry_time_us = catalog_.get_expiry_time_us();
  uint64_t time_us =
      std::min(expiry_time_us, std::max(read_time_us, kMinHorizonAgeUs) - kMinHorizonAgeUs);
  // An unreachable replica may have an unconfirmed opening, which the horizon would expire.
  if (log_.get_state() != HistoryState::kCurrent)
    time_us = std::min(time_us, find_evictable_time_us(registers_));
  std::vector<std::pair<uint64_t, std::string_view>> retained;
  for (const auto& [id, record] : catalog_.get_all_records()) {
    if (record.alert && record.get_opening_time_us() <= time_us)
      retained.emplace_back(record.get_opening_time_us(), id);
  }
  if (retained.size() > kMaxRetainedIdCount) {
    std::ranges::sort(retained);
    time_us = retained[kMaxRetainedIdCount].first - 1;
    retained.resize(kMaxRetainedIdCount);
  }
  const uint64_t min_step_us = time_us == expiry_time_us ? 1 : kMinHorizonStepUs;
  if (time_us < catalog_.get_horizon_time_us() + min_step_us) return;
  wire::RetentionHorizon horizon;
  for (const auto& [opening_time_us, id] : retained) horizon.add_retained_ids(std::string(id));
  registers_.merge_register({time_us, registers_.create_version().writer_id},
                            {kRetentionHorizonKey, horizon.SerializeAsString()});
}

}  // namespace bifrost
