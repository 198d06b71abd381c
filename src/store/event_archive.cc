#include "store/event_archive.h"

#include <zstd.h>

#include <algorithm>

#include "common/files.h"

namespace bifrost {
namespace {

constexpr size_t kMaxCachedFileCount = 4;
// Above a full file plus the largest event that the transport carries.
constexpr size_t kMaxDecompressedSize = 32 << 20;

Result<std::string> compress_with_checksum(const std::string& bytes) {
  const std::unique_ptr<ZSTD_CCtx, decltype(&ZSTD_freeCCtx)> context(ZSTD_createCCtx(),
                                                                     ZSTD_freeCCtx);
  ZSTD_CCtx_setParameter(context.get(), ZSTD_c_checksumFlag, 1);
  std::string frame(ZSTD_compressBound(bytes.size()), '\0');
  const size_t size =
      ZSTD_compress2(context.get(), frame.data(), frame.size(), bytes.data(), bytes.size());
  if (ZSTD_isError(size) != 0) {
    return make_error(ErrorCode::kIo, "cannot compress {} bytes: {}", bytes.size(),
                      ZSTD_getErrorName(size));
  }
  frame.resize(size);
  return frame;
}

bool parse_compressed(const std::string& frame, wire::ArchivedEvents& events) {
  const uint64_t size = ZSTD_getFrameContentSize(frame.data(), frame.size());
  if (size > kMaxDecompressedSize) return false;
  std::string bytes(size, '\0');
  return ZSTD_decompress(bytes.data(), size, frame.data(), frame.size()) == size &&
         events.ParseFromString(bytes);
}

}  // namespace

std::filesystem::path EventArchive::get_path(const ArchiveFile& file) const {
  return directory_ /
         fmt::format("{:016x}-{}-{}.zst", file.writer_id, file.first_sequence, file.last_sequence);
}

Result<> EventArchive::write_events(const ArchiveFile& file, const wire::ArchivedEvents& events) {
  BIFROST_ASSIGN(const std::string frame, compress_with_checksum(events.SerializeAsString()));
  BIFROST_TRY(create_private_directories(directory_));
  return write_file_atomically(get_path(file), frame);
}

Result<std::shared_ptr<const wire::ArchivedEvents>> EventArchive::read_events(
    const ArchiveFile& file) {
  for (const auto& [cached_file, content] : cache_) {
    if (cached_file == file) return content;
  }
  BIFROST_ASSIGN(const std::string frame, read_file(get_path(file)));
  const auto content = std::make_shared<wire::ArchivedEvents>();
  const uint64_t event_count = file.last_sequence - file.first_sequence + 1;
  if (!parse_compressed(frame, *content) || content->events().empty() ||
      std::cmp_not_equal(content->events_size(), event_count) ||
      content->logical_times_size() != content->events_size()) {
    return make_error(ErrorCode::kCorrupt, "{} is corrupt; expected {} compressed events",
                      get_path(file).native(), event_count);
  }
  if (cache_.size() == kMaxCachedFileCount) cache_.pop_front();
  return cache_.emplace_back(file, content).second;
}

ArchiveCursor::ArchiveCursor(EventArchive& archive, std::vector<ArchiveFile> files,
                             ScanDirection direction)
    : archive_(archive), direction_(direction), unread_files_(std::move(files)) {
  std::ranges::sort(unread_files_, [this](const ArchiveFile& left, const ArchiveFile& right) {
    return is_before(direction_, get_start(right), get_start(left));
  });
}

EventOrder ArchiveCursor::get_start(const ArchiveFile& file) const {
  return {direction_ == ScanDirection::kForward ? file.first_logical_time : file.last_logical_time,
          static_cast<int64_t>(file.writer_id)};
}

SerializedEvent ArchiveCursor::peek_event(const OpenFile& open_file) const {
  const auto& [file, content, read_count] = open_file;
  const int index =
      direction_ == ScanDirection::kForward ? read_count : content->events_size() - 1 - read_count;
  return {{content->logical_times(index), static_cast<int64_t>(file.writer_id)},
          file.first_sequence + index,
          content->events(index)};
}

Result<std::optional<SerializedEvent>> ArchiveCursor::read_next(std::optional<EventOrder> end) {
  std::erase_if(open_files_, [](const OpenFile& open_file) {
    return open_file.read_count == open_file.content->events_size();
  });
  std::optional<size_t> next_index;
  const auto is_next = [&](EventOrder order) { return !end || is_before(direction_, order, *end); };
  for (size_t index = 0; index < open_files_.size(); ++index) {
    const EventOrder order = peek_event(open_files_[index]).order;
    if (!is_next(order)) continue;
    next_index = index;
    end = order;
  }
  if (!unread_files_.empty() && is_next(get_start(unread_files_.back()))) {
    BIFROST_ASSIGN(auto content, archive_.read_events(unread_files_.back()));
    next_index = open_files_.size();
    open_files_.push_back({unread_files_.back(), std::move(content)});
    unread_files_.pop_back();
  }
  if (!next_index) return std::nullopt;
  const SerializedEvent event = peek_event(open_files_[*next_index]);
  ++open_files_[*next_index].read_count;
  return event;
}

}  // namespace bifrost
