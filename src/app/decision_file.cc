#include "app/decision_file.h"

#include <spdlog/spdlog.h>
#include <sys/stat.h>

#include <boost/crc.hpp>
#include <functional>

#include "common/files.h"
#include "common/metrics.h"

namespace bifrost {
namespace {

// The file is a hexadecimal CRC-32 followed by the serialized message.
constexpr size_t kChecksumSize = 8;
// A slower write only makes the file incomplete until the enforcer has caught up.
constexpr int64_t kMaxWriteDurationMs = 2000;

std::string prepend_checksum(std::string_view payload) {
  boost::crc_32_type checksum;
  checksum.process_bytes(payload.data(), payload.size());
  return fmt::format("{:0{}x}{}", checksum.checksum(), kChecksumSize, payload);
}

void report_failure(std::string_view cause) {
  spdlog::error("only the managers hold the operator decisions: {}", cause);
  get_counter("decision_file_errors_total", "Failed reads and writes of an enforcer's decisions")
      .Increment();
}

// Releases up to 0.4.0 store no file_id. Restoring a file sets its inode's change time, which for
// an original is the time in its content.
bool is_restored_copy(const std::filesystem::path& path, const wire::StoredDecisions& content) {
  if (content.file_id() != 0) return get_file_id(path) != content.file_id();
  struct stat status = {};
  if (stat(path.c_str(), &status) != 0) return true;
  const int64_t change_unix_ms = status.st_ctim.tv_sec * 1000 + status.st_ctim.tv_nsec / 1'000'000;
  return change_unix_ms - kMaxWriteDurationMs > content.unix_ms();
}

}  // namespace

std::optional<wire::StoredDecisions> parse_decision_file(std::string_view content) {
  const std::string payload(content.substr(std::min(kChecksumSize, content.size())));
  wire::StoredDecisions decisions;
  if (prepend_checksum(payload) == content && decisions.ParseFromString(payload)) return decisions;
  return std::nullopt;
}

std::string format_decision_file(const wire::StoredDecisions& decisions) {
  return prepend_checksum(decisions.SerializeAsString());
}

std::optional<wire::StoredDecisions> DecisionFile::read_decisions() const {
  const Result<std::string> content = read_file(path_);
  if (!content) {
    if (content.error().code != ErrorCode::kNotFound) report_failure(content.error().message);
    return std::nullopt;
  }
  auto decisions = parse_decision_file(*content);
  if (!decisions) report_failure(path_.native() + " is corrupt");
  if (decisions && is_restored_copy(path_, *decisions)) {
    spdlog::warn("{} is a copy, so it may lack later decisions", path_.native());
    decisions->set_is_incomplete(true);
  }
  if (decisions) decisions->clear_file_id();
  return decisions;
}

void DecisionFile::write_decisions(const wire::StoredDecisions& decisions,
                                   std::function<void(bool is_stored)> on_done) {
  const std::lock_guard lock(mutex_);
  unwritten_content_ = decisions;
  on_written_ = std::move(on_done);
  content_changed_.notify_one();
  if (!writer_.joinable()) writer_ = std::jthread(std::bind_front(&DecisionFile::run_writer, this));
}

void DecisionFile::run_writer(const std::stop_token& stop_token) {
  std::unique_lock lock(mutex_);
  while (
      content_changed_.wait(lock, stop_token, [this] { return unwritten_content_.has_value(); })) {
    wire::StoredDecisions content = *std::exchange(unwritten_content_, std::nullopt);
    const auto on_done = std::exchange(on_written_, nullptr);
    lock.unlock();
    const Result<> result = write_file_atomically(
        path_,
        [&](uint64_t file_id) {
          content.set_file_id(file_id);
          return format_decision_file(content);
        },
        0600);
    if (!result) report_failure(result.error().message);
    if (on_done) on_done(result.has_value());
    lock.lock();
  }
}

}  // namespace bifrost
