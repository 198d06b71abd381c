#include "app/checksummed_file.h"

#include <boost/crc.hpp>
#include <utility>

#include "common/files.h"

namespace bifrost {
namespace {

constexpr size_t kChecksumSize = 8;

std::string prepend_checksum(std::string_view payload) {
  boost::crc_32_type checksum;
  checksum.process_bytes(payload.data(), payload.size());
  return fmt::format("{:0{}x}{}", checksum.checksum(), kChecksumSize, payload);
}

}  // namespace

std::string format_checksummed_message(const google::protobuf::MessageLite& message) {
  return prepend_checksum(message.SerializeAsString());
}

bool parse_checksummed_message(std::string_view content, google::protobuf::MessageLite& message) {
  const std::string payload(content.substr(std::min(kChecksumSize, content.size())));
  return prepend_checksum(payload) == content && message.ParseFromString(payload);
}

void BackgroundFileWriter::write_content(ContentFunction format_content, Callback on_done) {
  const std::lock_guard lock(mutex_);
  format_content_ = std::move(format_content);
  on_written_ = std::move(on_done);
  content_changed_.notify_one();
  if (!writer_.joinable()) {
    writer_ = std::jthread(std::bind_front(&BackgroundFileWriter::run_writer, this));
  }
}

void BackgroundFileWriter::run_writer(const std::stop_token& stop_token) {
  std::unique_lock lock(mutex_);
  while (content_changed_.wait(lock, stop_token, [this] { return format_content_ != nullptr; })) {
    const ContentFunction format_content = std::exchange(format_content_, nullptr);
    const Callback on_done = std::exchange(on_written_, nullptr);
    lock.unlock();
    on_done(write_file_atomically(path_, format_content, 0600));
    lock.lock();
  }
}

}  // namespace bifrost
