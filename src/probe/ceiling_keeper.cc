#include "probe/ceiling_keeper.h"

#include <spdlog/spdlog.h>

#include "capture/capture_input.h"

namespace bifrost {
namespace {

// After a longer downtime, the traffic may have outgrown the stored ceilings.
constexpr Duration kMaxCeilingAge = 1h;
constexpr Duration kMaxCeilingWriteInterval = kMaxCeilingAge / 2;
constexpr Duration kWriteRetryDelay = 10s;
constexpr Duration kMaxTimerDelay = 30ms;
// HostCeilings start once a lasting sampling error has made the ceiling of an idle host this high,
// which a sample of this resolution does.
constexpr float kMaxIdleHostCeilingPps = 70;
constexpr double kMaxPreciseResolution = 2;

}  // namespace

CeilingKeeper::CeilingKeeper(EventLoop& loop, const std::shared_ptr<FileSystem>& file_system)
    : loop_(loop),
      file_(loop, file_system, kCeilingFormat),
      random_(loop.generate_random()),
      learned_through_{loop.now(), loop.now()},
      write_time_(loop.now()),
      start_time_(loop.now()) {
  wire::StoredCeilings message;
  file_.read_latest(message, [&] { return restore_tables(message); });
  if (file_system) legacy_rates_ = read_legacy_rates(*file_system, random_);
}

Result<> CeilingKeeper::restore_tables(const wire::StoredCeilings& message) {
  if (std::cmp_not_equal(message.tables_size(), tables_.size())) {
    return make_error(ErrorCode::kCorrupt, "the table count is {}", message.tables_size());
  }
  std::vector<AddressRange> ranges;
  for (const std::string& bytes : message.protected_ranges()) {
    BIFROST_ASSIGN(ranges.emplace_back(), decode_address_range(bytes));
  }
  const auto prefixes = make_prefix_set(std::move(ranges));
  std::array<CeilingTable, 2> tables;
  for (const Direction direction : kDirections) {
    BIFROST_ASSIGN(tables[direction], CeilingTable::decode(message.tables(direction), prefixes));
  }
  std::array<HostCeilings, 2> host_ceilings;
  for (const Direction direction : kDirections) {
    if (direction >= message.host_ceilings_size()) break;
    BIFROST_ASSIGN(host_ceilings[direction],
                   HostCeilings::decode(message.host_ceilings(direction)));
  }
  host_ceilings_ = std::move(host_ceilings);
  tables_ = std::move(tables);
  prefixes_ = prefixes;
  write_time_ -= kMaxCeilingWriteInterval - 1min;  // The ages before and after a restart add up.
  restart_learning_if_old(message.write_time_ms(), message.write_unix_ms());
  return {};
}

// The monotonic clock is valid within one boot, and the wall clock unless it was stepped.
void CeilingKeeper::restart_learning_if_old(int64_t write_time_ms, int64_t write_unix_ms) {
  const auto is_recent = [](int64_t time_ms, int64_t now_ms) {
    return time_ms <= now_ms && time_ms >= now_ms - to_milliseconds(kMaxCeilingAge);
  };
  if (is_recent(write_unix_ms, to_unix_ms(loop_.wall_now())) ||
      is_recent(write_time_ms, to_milliseconds(loop_.now().time_since_epoch()))) {
    return;
  }
  spdlog::warn("the stored ceilings are older than {} s, and apply again after 5 s of recording",
               kMaxCeilingAge / 1s);
  for (CeilingTable& table : tables_) table.restart_learning();
}

void CeilingKeeper::set_protected_prefixes(const std::shared_ptr<const PrefixIndex>& prefixes) {
  const bool has_no_ceilings = std::exchange(prefixes_, prefixes) == nullptr;
  for (CeilingTable& table : tables_) table.set_protected_prefixes(prefixes);
  if (has_no_ceilings && !legacy_rates_.file_names.empty()) learn_legacy_rates();
  legacy_rates_.slices = {};
}

void CeilingKeeper::learn_legacy_rates() {
  spdlog::info("converting {} files of stored rates to ceilings", legacy_rates_.file_names.size());
  for (const Direction direction : kDirections) {
    for (const auto& [duration, sample] : legacy_rates_.slices[direction]) {
      tables_[direction].add_second(sample, duration, loop_.now() - CeilingTable::kRaiseDelay);
      tables_[direction].apply_due_raises(loop_.now());
    }
  }
  restart_learning_if_old(legacy_rates_.write_time_ms, legacy_rates_.write_unix_ms);
}

void CeilingKeeper::set_watched_filters(std::span<const TrafficFilter> filters,
                                        std::span<const TrafficFilter> frozen_filters) {
  std::vector<AddressRange> ranges;
  ranges.reserve(filters.size());
  for (const TrafficFilter& filter : filters)
    ranges.push_back(to_address_range(filter.destination));
  watched_ranges_ = RangeSet(std::move(ranges));
  for (CeilingTable& table : tables_) table.set_watched_filters(frozen_filters);
  for (HostCeilings& ceilings : host_ceilings_) ceilings.set_watched_filters(frozen_filters);
}

std::vector<RecordedSecond> CeilingKeeper::learn_seconds(Direction direction,
                                                         const RateTable& rates) {
  if (!prefixes_) return {};
  std::vector<RecordedSecond> seconds;
  TimePoint& start = learned_through_[direction];
  for (const RateSlice& last : rates.get_slices_since(start)) {
    if (const auto end = get_learning_end(direction); end && last.end >= *end) {
      learn_last_second(direction, rates,
                        last.end <= *end + kMaxTimerDelay ? last.end : last.start);
    }
    if (!last.is_complete) {
      start = last.end;
      host_ceilings_[direction].discard_counts();
    }
    if (last.end - start < kMinSecondDuration) continue;
    const RateSample sample = merge_slices({rates.get_slices_since(start).data(), &last + 1});
    if (!is_dominated_by_incidents(sample)) {
      learn_host_ceilings(direction, sample, start, last.end);
      seconds.push_back(
          {start, last.end, tables_[direction].add_second(sample, last.end - start, last.end)});
      seconds.back().exceeded_ranges.insert(get_watched_ranges());
    }
    host_ceilings_[direction].discard_counts();
    start = last.end;
  }
  tables_[direction].apply_due_raises(loop_.now());
  return seconds;
}

// Call before the table learns the same second, whose sampling error must not be inherited.
void CeilingKeeper::learn_host_ceilings(Direction direction, const RateSample& sample,
                                        TimePoint start, TimePoint end) {
  const CeilingTable& table = tables_[direction];
  HostCeilings& ceilings = host_ceilings_[direction];
  if (ceilings.is_active()) return ceilings.learn_second(start, end, table.is_learning());
  if (sample.get_resolution() > kMaxPreciseResolution &&
      (table.is_learning() || table.get_default_host_ceiling() > kMaxIdleHostCeilingPps)) {
    ceilings.activate(table);
  }
}

std::optional<VectorRates> CeilingKeeper::find_precise_ceilings(Direction direction,
                                                                const Prefix& destination) const {
  const std::optional<VectorRates> ceilings = tables_[direction].find_ceilings(destination);
  if (!ceilings) return std::nullopt;
  return host_ceilings_[direction].lower_ceilings(destination, *ceilings);
}

std::optional<TimePoint> CeilingKeeper::get_learning_end(Direction direction) const {
  const std::optional<TimePoint> end = tables_[direction].get_full_learning_end();
  // The first slice is usually incomplete, but counts toward the probe's first 5 s.
  const TimePoint first_end = start_time_ + CeilingTable::kFullLearningTime;
  return end && *end < first_end + 1s ? first_end : end;
}

RateSample CeilingKeeper::merge_slices(std::span<const RateSlice> slices) {
  RateSample sample;
  for (const RateSlice& slice : slices) sample.merge(slice.sample);
  sample.compact(SIZE_MAX, nullptr, random_);
  return sample;
}

void CeilingKeeper::learn_last_second(Direction direction, const RateTable& rates, TimePoint end) {
  std::span<const RateSlice> slices = rates.get_slices_since(end - 1s);
  slices = slices.first(slices.size() - rates.get_slices_since(end).size());
  // A slice that lies mostly before the second would dilute it.
  if (slices.size() > 1 && slices.front().start < end - 1500ms) slices = slices.subspan(1);
  if (!std::ranges::all_of(slices, &RateSlice::is_complete)) slices = {};
  const Duration duration = slices.empty() ? 1s : std::max<Duration>(end - slices[0].start, 1s);
  tables_[direction].add_last_learning_second(merge_slices(slices), duration);
}

// A flood makes the sample coarse, and that sampling error would raise every ceiling of the link.
bool CeilingKeeper::is_dominated_by_incidents(const RateSample& sample) const {
  if (sample.get_resolution() <= 1 || get_watched_ranges().empty()) return false;
  double watched_count = 0;
  for (const RateEntry& entry : sample.get_entries()) {
    if (get_watched_ranges().contains(entry.destination)) watched_count += entry.packet_count;
  }
  return watched_count > sample.get_link_packet_count() / 2;
}

void CeilingKeeper::write_if_due() {
  const TimePoint now = loop_.now();
  const uint64_t version = tables_[0].get_version() + tables_[1].get_version();
  const Duration interval = file_.has_failed_write() ? kWriteRetryDelay : kMaxCeilingWriteInterval;
  if (!prefixes_ || !file_.is_writable() ||
      (version == written_version_ && now - write_time_ < interval)) {
    return;
  }
  written_version_ = version;
  write_time_ = now;
  wire::StoredCeilings message;
  message.set_write_time_ms(to_milliseconds(now.time_since_epoch()));
  message.set_write_unix_ms(to_unix_ms(loop_.wall_now()));
  for (const AddressRange& range : prefixes_->get_ranges()) {
    message.add_protected_ranges(encode_address_range(range));
  }
  for (const CeilingTable& table : tables_) *message.add_tables() = table.encode();
  for (const HostCeilings& ceilings : host_ceilings_) message.add_host_ceilings(ceilings.encode());
  file_.start_write(message, std::exchange(legacy_rates_.file_names, {}));
}

}  // namespace bifrost
