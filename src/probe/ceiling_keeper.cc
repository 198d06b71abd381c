#include "probe/ceiling_keeper.h"

#include <spdlog/spdlog.h>

#include "capture/capture_input.h"

namespace bifrost {
namespace {

// After a longer downtime, the traffic may have outgrown the stored ceilings.
constexpr Duration kMaxCeilingAge = 1h;
constexpr Duration kMaxCeilingWriteInterval = kMaxCeilingAge / 2;
constexpr Duration kWriteRetryDelay = 10s;

// The monotonic clock is valid within one boot, and the wall clock unless it was stepped.
bool is_recent(const wire::StoredCeilings& message, const Clock& clock) {
  const auto is_recent_time = [](int64_t now_ms, int64_t time_ms) {
    return time_ms <= now_ms && time_ms >= now_ms - to_milliseconds(kMaxCeilingAge);
  };
  return is_recent_time(to_unix_ms(clock.wall_now()), message.write_unix_ms()) ||
         is_recent_time(to_milliseconds(clock.now().time_since_epoch()), message.write_time_ms());
}

}  // namespace

CeilingKeeper::CeilingKeeper(EventLoop& loop, std::shared_ptr<FileSystem> file_system)
    : loop_(loop),
      file_(loop, std::move(file_system), kCeilingFormat),
      random_(loop.generate_random()),
      learned_through_{loop.now(), loop.now()},
      write_time_(loop.now()) {
  wire::StoredCeilings message;
  file_.read_latest(message, [&] { return restore_tables(message); });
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
  tables_ = std::move(tables);
  prefixes_ = prefixes;
  if (is_recent(message, loop_)) {
    write_time_ -= kMaxCeilingWriteInterval - 1min;  // The file's age must not add up.
    return {};
  }
  spdlog::warn("the stored ceilings are older than {} s, and apply again after 5 s of recording",
               kMaxCeilingAge / 1s);
  for (CeilingTable& table : tables_) table.restart_learning();
  return {};
}

void CeilingKeeper::set_protected_prefixes(const std::shared_ptr<const PrefixIndex>& prefixes) {
  prefixes_ = prefixes;
  for (CeilingTable& table : tables_) table.set_protected_prefixes(prefixes);
}

void CeilingKeeper::set_watched_ranges(RangeSet ranges) {
  watched_ = std::move(ranges);
  for (CeilingTable& table : tables_) table.set_watched_ranges(watched_);
}

std::vector<RecordedSecond> CeilingKeeper::learn_seconds(Direction direction,
                                                         const RateTable& rates) {
  if (!prefixes_) return {};
  std::vector<RecordedSecond> seconds;
  TimePoint& start = learned_through_[direction];
  for (const RateSlice& last : rates.get_slices_since(start)) {
    if (!last.is_complete()) start = last.end;
    if (last.end - start < kMinSecondDuration) continue;
    RateSample sample;
    for (const RateSlice& slice : rates.get_slices_since(start)) {
      if (slice.end <= last.end) sample.merge(slice.sample);
    }
    sample.compact(SIZE_MAX, nullptr, random_);
    if (!is_dominated_by_incidents(sample)) {
      seconds.push_back({start, last.end, tables_[direction].add_second(sample, last.end - start)});
    }
    start = last.end;
  }
  return seconds;
}

// A flood makes the sample coarse, and that sampling error would raise every ceiling of the link.
bool CeilingKeeper::is_dominated_by_incidents(const RateSample& sample) const {
  if (sample.get_resolution() <= 1 || watched_.empty()) return false;
  double watched_count = 0;
  for (const RateEntry& entry : sample.get_entries()) {
    if (watched_.contains(entry.destination)) watched_count += entry.packet_count;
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
  file_.start_write(message);
}

}  // namespace bifrost
