#include "probe/snapshot_file.h"

#include <algorithm>
#include <charconv>
#include <ranges>

#include "digest/degraded_mode.h"
#include "digest/segment_format.h"

namespace bifrost {
namespace {

constexpr size_t kMaxSnapshotSize = 64 << 20;

uint64_t parse_snapshot_number(const FileEntry& file) {
  uint64_t number = 0;
  std::from_chars(file.name.data(), file.name.data() + file.name.size(), number);
  return number;
}

std::string format_snapshot_name(const SnapshotFormat& format, uint64_t number) {
  return fmt::format("{}.{}", number, format.extension);
}

Result<> write_snapshot(FileSystem& file_system, const std::string& name,
                        const std::string& content) {
  BIFROST_ASSIGN(const auto file, file_system.open_for_append(name, 0));
  BIFROST_TRY(file->append(to_byte_span(content)));
  BIFROST_TRY(file->sync());
  return file_system.sync_directory();
}

void remove_snapshots(FileSystem& file_system, const std::vector<std::string>& names) {
  // A failed write may have left no file to remove.
  for (const std::string& name : names) std::ignore = file_system.remove_file(name);
}

}  // namespace

std::string encode_snapshot(const SnapshotFormat& format, const std::string& payload) {
  std::array<uint8_t, sizeof(uint64_t)> checksum{};
  store_big_u64(checksum.data(), compute_checksum(to_byte_span(payload)));
  return std::string(format.magic).append(to_string_view(checksum)).append(payload);
}

std::vector<FileEntry> list_snapshots(FileSystem& file_system, const SnapshotFormat& format) {
  Result<std::vector<FileEntry>> files = file_system.list_files();
  if (!files) {
    report_degraded_mode("damaged_rates", files.error().message);
    return {};
  }
  std::erase_if(*files, [&](const FileEntry& file) {
    return file.name != format_snapshot_name(format, parse_snapshot_number(file));
  });
  std::ranges::sort(*files, {}, parse_snapshot_number);
  return std::move(*files);
}

Result<> read_snapshot(FileSystem& file_system, const SnapshotFormat& format, const FileEntry& file,
                       google::protobuf::MessageLite& message) {
  const size_t header_size = format.magic.size() + sizeof(uint64_t);
  if (file.size < header_size || file.size > kMaxSnapshotSize) {
    return make_error(ErrorCode::kCorrupt, "the size {} is invalid", file.size);
  }
  std::vector<uint8_t> bytes(file.size);
  BIFROST_TRY(file_system.read_range(file.name, 0, bytes));
  const ByteSpan payload = ByteSpan(bytes).subspan(header_size);
  if (!to_string_view(bytes).starts_with(format.magic) ||
      compute_checksum(payload) != load_big_u64(&bytes[format.magic.size()]) ||
      !message.ParseFromArray(payload.data(), static_cast<int>(payload.size()))) {
    return make_error(ErrorCode::kCorrupt, "the file is torn, corrupt or of another version");
  }
  return {};
}

void SnapshotFile::read_latest(google::protobuf::MessageLite& message,
                               const std::function<Result<>()>& restore) {
  if (!file_system_) return;
  const std::vector<FileEntry> files = list_snapshots(*file_system_, format_);
  if (!files.empty()) next_number_ = parse_snapshot_number(files.back()) + 1;
  for (const FileEntry& file : std::views::reverse(files)) {
    if (valid_name_.empty()) {
      const Result<> result =
          read_snapshot(*file_system_, format_, file, message).and_then(restore);
      if (result) {
        valid_name_ = file.name;
        continue;
      }
      report_degraded_mode("damaged_rates",
                           fmt::format("{}: {}", file.name, result.error().message));
    }
    older_names_.push_back(file.name);
  }
}

void SnapshotFile::start_write(const google::protobuf::MessageLite& message,
                               std::vector<std::string> obsolete_names) {
  is_writing_ = true;
  const std::string name = format_snapshot_name(format_, next_number_++);
  const auto result = std::make_shared<Result<>>();
  loop_.run_blocking(
      [file_system = file_system_, name, result, older_names = std::exchange(older_names_, {}),
       obsolete_names = std::move(obsolete_names),
       content = encode_snapshot(format_, message.SerializeAsString())] {
        remove_snapshots(*file_system, older_names);
        *result = write_snapshot(*file_system, name, content);
        if (*result) remove_snapshots(*file_system, obsolete_names);
      },
      guard_.wrap_callback([this, name, result] {
        is_writing_ = false;
        has_failed_write_ = !*result;
        if (!*result) report_degraded_mode("rate_write_failed", result->error().message);
        std::string older_name = *result ? std::exchange(valid_name_, name) : name;
        if (!older_name.empty()) older_names_.push_back(std::move(older_name));
      }));
}

}  // namespace bifrost
