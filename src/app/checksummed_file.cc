#include "app/checksummed_file.h"

#include <fcntl.h>
#include <unistd.h>

#include <boost/crc.hpp>
#include <charconv>
#include <utility>

#include "common/files.h"

namespace bifrost {
namespace {

constexpr size_t kChecksumSize = 8;
constexpr size_t kLengthSize = 8;

std::string prepend_checksum(std::string_view payload) {
  boost::crc_32_type checksum;
  checksum.process_bytes(payload.data(), payload.size());
  return fmt::format("{:0{}x}{}", checksum.checksum(), kChecksumSize, payload);
}

std::filesystem::path get_changes_path(const std::filesystem::path& path) {
  return path.native() + ".changes";
}

}  // namespace

std::string format_checksummed_message(const google::protobuf::MessageLite& message) {
  return prepend_checksum(message.SerializeAsString());
}

bool parse_checksummed_message(std::string_view content, google::protobuf::MessageLite& message) {
  const std::string payload(content.substr(std::min(kChecksumSize, content.size())));
  return prepend_checksum(payload) == content && message.ParseFromString(payload);
}

void merge_appended_messages(std::string_view content, std::string_view changes,
                             google::protobuf::MessageLite& message) {
  if (content.size() < kChecksumSize || !changes.starts_with(content.substr(0, kChecksumSize)))
    return;
  const std::unique_ptr<google::protobuf::MessageLite> change(message.New());
  for (changes.remove_prefix(kChecksumSize); changes.size() > kLengthSize;) {
    size_t size = 0;
    std::from_chars(changes.begin(), changes.begin() + kLengthSize, size, 16);
    changes.remove_prefix(kLengthSize);
    if (size > changes.size() || !parse_checksummed_message(changes.substr(0, size), *change))
      return;
    message.CheckTypeAndMergeFrom(*change);
    changes.remove_prefix(size);
  }
}

void read_appended_messages(const std::filesystem::path& path, std::string_view content,
                            google::protobuf::MessageLite& message) {
  merge_appended_messages(content, read_file(get_changes_path(path)).value_or(""), message);
}

void BackgroundFileWriter::write_content(ContentFunction format_content, Callback on_done) {
  start_write(
      [this, format_content = std::move(format_content)]() -> Result<> {
        checksum_.clear();
        changes_file_ = FileDescriptor();
        std::string checksum;
        const auto build_content = [&](uint64_t file_id) {
          std::string content = format_content(file_id);
          checksum = content.substr(0, kChecksumSize);
          return content;
        };
        BIFROST_TRY(write_file_atomically(path_, build_content, 0600));
        checksum_ = checksum;
        std::error_code ignored;
        std::filesystem::remove(get_changes_path(path_), ignored);
        return {};
      },
      std::move(on_done));
}

void BackgroundFileWriter::append_message(const google::protobuf::MessageLite& message,
                                          Callback on_done) {
  const std::string content = format_checksummed_message(message);
  start_write(
      [this, record = fmt::format("{:0{}x}{}", content.size(), kLengthSize, content)] {
        const Result<> result = append_record(record);
        if (!result) checksum_.clear();
        return result;
      },
      std::move(on_done));
}

Result<> BackgroundFileWriter::append_record(const std::string& record) {
  const std::string path = get_changes_path(path_);
  if (checksum_.empty()) return make_error(ErrorCode::kIo, "{} must be replaced", path_.native());
  if (!changes_file_) {
    BIFROST_TRY(write_file_atomically(path, checksum_ + record, 0600));
    changes_file_ = FileDescriptor(open(path.c_str(), O_WRONLY | O_APPEND | O_CLOEXEC));
    if (!changes_file_) return make_system_error("open", path);
    return {};
  }
  BIFROST_TRY(write_all(changes_file_, record, path));
  if (fdatasync(changes_file_.get()) != 0) return make_system_error("sync", path);
  return {};
}

void BackgroundFileWriter::start_write(std::function<Result<>()> write, Callback on_done) {
  const std::lock_guard lock(mutex_);
  write_ = std::move(write);
  on_written_ = std::move(on_done);
  content_changed_.notify_one();
  if (!writer_.joinable()) {
    writer_ = std::jthread(std::bind_front(&BackgroundFileWriter::run_writer, this));
  }
}

void BackgroundFileWriter::run_writer(const std::stop_token& stop_token) {
  std::unique_lock lock(mutex_);
  while (content_changed_.wait(lock, stop_token, [this] { return write_ != nullptr; })) {
    const std::function<Result<>()> write = std::exchange(write_, nullptr);
    const Callback on_done = std::exchange(on_written_, nullptr);
    lock.unlock();
    on_done(write());
    lock.lock();
  }
}

}  // namespace bifrost
