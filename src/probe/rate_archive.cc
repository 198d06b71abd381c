#include "probe/rate_archive.h"

#include <algorithm>
#include <charconv>
#include <cmath>
#include <map>

#include "digest/degraded_mode.h"
#include "digest/segment_format.h"

namespace bifrost {
namespace {

// The interval is half of the process's age, so that a short history is stored too.
constexpr Duration kMinWriteInterval = 900ms;
constexpr Duration kMaxWriteInterval = 10s;
constexpr size_t kMaxRateFileCount = kRateHistoryDuration / kMaxWriteInterval;
constexpr size_t kMaxRateFileSize = 64 << 10;
constexpr size_t kMaxArchivedEntryCount = 256;
// The last character is the format version.
constexpr std::string_view kRateFileMagic = "BFRSTRT1";
constexpr size_t kRateHeaderSize = kRateFileMagic.size() + sizeof(uint64_t);
// Legitimate traffic may have doubled in a longer time.
constexpr Duration kMaxDowntime = 5min;

std::string format_rate_file_name(uint64_t number) {
  return fmt::format("{}.rates", number);
}

std::optional<uint64_t> parse_rate_file_name(const std::string& name) {
  uint64_t number = 0;
  std::from_chars(name.data(), name.data() + name.size(), number);
  return name == format_rate_file_name(number) ? std::optional(number) : std::nullopt;
}

Result<wire::StoredRates> read_rate_file(FileSystem& file_system, const FileEntry& file) {
  if (file.size < kRateHeaderSize || file.size > kMaxRateFileSize) {
    return make_error(ErrorCode::kCorrupt, "{} has the invalid size {}", file.name, file.size);
  }
  std::vector<uint8_t> bytes(file.size);
  BIFROST_TRY(file_system.read_range(file.name, 0, bytes));
  const ByteSpan payload = ByteSpan(bytes).subspan(kRateHeaderSize);
  wire::StoredRates rates;
  if (!to_string_view(bytes).starts_with(kRateFileMagic) ||
      compute_checksum(payload) != load_big_u64(&bytes[kRateFileMagic.size()]) ||
      !rates.ParseFromArray(payload.data(), static_cast<int>(payload.size())) ||
      std::cmp_not_equal(rates.slices_size(), kDirections.size())) {
    return make_error(ErrorCode::kCorrupt, "{} is torn, corrupt or of another version", file.name);
  }
  return rates;
}

Result<> write_rate_file(FileSystem& file_system, uint64_t number, const std::string& content) {
  BIFROST_ASSIGN(const auto file, file_system.open_for_append(format_rate_file_name(number), 0));
  BIFROST_TRY(file->append(to_byte_span(content)));
  BIFROST_TRY(file->sync());
  return file_system.sync_directory();
}

// The monotonic clock is valid within one boot, and the wall clock unless it was stepped.
std::optional<Duration> find_recent_age(const wire::StoredRates& rates, int64_t time_ms,
                                        int64_t unix_ms) {
  for (const double age_ms : {double(unix_ms) - double(rates.write_unix_ms()),
                              double(time_ms) - double(rates.write_time_ms())}) {
    if (age_ms >= 0 && age_ms <= to_milliseconds(kMaxDowntime)) return from_seconds(age_ms / 1000);
  }
  return std::nullopt;
}

void encode_entry(const RateEntry& entry, wire::StoredRates::Entry& message) {
  message.set_destination_high(static_cast<uint64_t>(entry.destination >> 64));
  message.set_destination_low(static_cast<uint64_t>(entry.destination));
  message.set_packet_count(entry.packet_count);
  message.set_vector_mask(entry.vector_mask);
  message.set_source_port(entry.source_port);
  message.set_destination_port(entry.destination_port);
  message.set_upper_layer_length(entry.upper_layer_length);
  message.set_has_ports(entry.has_ports);
}

RateEntry decode_entry(const wire::StoredRates::Entry& message) {
  const float packet_count = message.packet_count();
  return {.destination = AddressKey{message.destination_high()} << 64 | message.destination_low(),
          .packet_count = packet_count >= 0 && packet_count < 1e15 ? packet_count : 0,
          .vector_mask = static_cast<uint16_t>(message.vector_mask()),
          .source_port = static_cast<uint16_t>(message.source_port()),
          .destination_port = static_cast<uint16_t>(message.destination_port()),
          .upper_layer_length = static_cast<uint16_t>(message.upper_layer_length()),
          .has_ports = message.has_ports()};
}

}  // namespace

std::string encode_rate_file(const wire::StoredRates& rates) {
  const std::string payload = rates.SerializeAsString();
  std::array<uint8_t, sizeof(uint64_t)> checksum{};
  store_big_u64(checksum.data(), compute_checksum(to_byte_span(payload)));
  return std::string(kRateFileMagic).append(to_string_view(checksum)).append(payload);
}

RateArchive::RateArchive(EventLoop& loop, std::shared_ptr<FileSystem> file_system)
    : loop_(loop),
      file_system_(std::move(file_system)),
      random_(loop.generate_random()),
      start_time_(loop.now()),
      next_write_time_(start_time_ + kMinWriteInterval) {
  if (file_system_) read_files();
}

void RateArchive::read_files() {
  const auto entries = file_system_->list_files();
  if (!entries) return report_degraded_mode("damaged_rates", entries.error().message);
  std::map<uint64_t, FileEntry, std::greater<>> files;
  for (const FileEntry& file : *entries) {
    if (const auto number = parse_rate_file_name(file.name)) files[*number] = file;
  }
  for (const auto& [number, file] : files) file_numbers_.push_front(number);

  int64_t time_ms = to_milliseconds(start_time_.time_since_epoch());
  int64_t unix_ms = to_unix_ms(loop_.wall_now());
  for (const auto& [number, file] : files) {
    const Result<wire::StoredRates> rates = read_rate_file(*file_system_, file);
    if (!rates) {
      report_degraded_mode("damaged_rates", rates.error().message);
      continue;
    }
    const std::optional<Duration> age = find_recent_age(*rates, time_ms, unix_ms);
    if (!age || earlier_slices_[0].size() == kMaxRateFileCount) return;
    if (earlier_slices_[0].empty()) downtime_ = *age;
    restore_slices(*rates);
    time_ms = rates->write_time_ms();
    unix_ms = rates->write_unix_ms();
  }
}

void RateArchive::restore_slices(const wire::StoredRates& rates) {
  for (const Direction direction : kDirections) {
    const wire::StoredRates::Slice& message = rates.slices(direction);
    std::vector<RateEntry> entries;
    for (const auto& entry : message.entries()) entries.push_back(decode_entry(entry));
    RateSample sample(std::move(entries), 1);
    sample.compact(kMaxArchivedEntryCount, nullptr, random_);
    earlier_slices_[direction].push_back({1ms * message.duration_ms(), std::move(sample)});
  }
}

void RateArchive::add_slice(Direction direction, const RateSlice& slice) {
  if (!file_system_ || slice.has_gap) return;
  Slice& open_slice = open_slices_[direction];
  open_slice.duration += slice.end - slice.start;
  open_slice.sample.merge(slice.sample);
  open_slice.sample.compact(kMaxArchivedEntryCount, nullptr, random_);
}

void RateArchive::write_slices() {
  const TimePoint now = loop_.now();
  if (!file_system_ || is_writing_ || now < next_write_time_) return;
  next_write_time_ =
      now + std::clamp((now - start_time_) / 2, kMinWriteInterval, kMaxWriteInterval);
  if (now - start_time_ > kRateHistoryDuration) earlier_slices_ = {};

  wire::StoredRates rates;
  rates.set_write_time_ms(to_milliseconds(now.time_since_epoch()));
  rates.set_write_unix_ms(to_unix_ms(loop_.wall_now()));
  for (const Slice& slice : std::exchange(open_slices_, {})) {
    wire::StoredRates::Slice& message = *rates.add_slices();
    message.set_duration_ms(to_milliseconds(slice.duration));
    for (const RateEntry& entry : slice.sample.get_entries())
      encode_entry(entry, *message.add_entries());
  }
  const uint64_t number = file_numbers_.empty() ? 0 : file_numbers_.back() + 1;
  file_numbers_.push_back(number);
  std::vector<std::string> expired_names;
  for (; file_numbers_.size() > kMaxRateFileCount; file_numbers_.pop_front()) {
    expired_names.push_back(format_rate_file_name(file_numbers_.front()));
  }

  is_writing_ = true;
  const auto result = std::make_shared<Result<>>();
  loop_.run_blocking(
      [file_system = file_system_, number, expired_names, result,
       content = encode_rate_file(rates)] {
        // A failed write may have left no file to remove.
        for (const std::string& name : expired_names) std::ignore = file_system->remove_file(name);
        *result = write_rate_file(*file_system, number, content);
      },
      guard_.wrap_callback([this, result] {
        is_writing_ = false;
        if (!*result) report_degraded_mode("rate_write_failed", result->error().message);
      }));
}

std::vector<double> RateArchive::get_earlier_history(const TrafficFilter& filter,
                                                     Direction direction) const {
  std::vector<double> history;
  Duration total_duration{};
  for (const Slice& slice : earlier_slices_[direction]) {
    total_duration = std::min(total_duration + slice.duration, kRateHistoryDuration);
    history.resize(
        std::lround(to_seconds(total_duration)),
        RateMeasurement{slice.sample.count_packets(filter), slice.duration}.get_rate().pps);
  }
  return history;
}

}  // namespace bifrost
