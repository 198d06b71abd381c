#include "app/decision_file.h"

#include <spdlog/spdlog.h>
#include <sys/stat.h>

#include "common/files.h"
#include "common/metrics.h"

namespace bifrost {
namespace {

// A slower write only makes the file incomplete until the enforcer has caught up.
constexpr int64_t kMaxWriteDurationMs = 2000;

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
  wire::StoredDecisions decisions;
  if (parse_checksummed_message(content, decisions)) return decisions;
  return std::nullopt;
}

std::string format_decision_file(const wire::StoredDecisions& decisions) {
  return format_checksummed_message(decisions);
}

std::optional<wire::StoredDecisions> DecisionFile::read_decisions() const {
  const std::filesystem::path& path = writer_.get_path();
  const Result<std::string> content = read_file(path);
  if (!content) {
    if (content.error().code != ErrorCode::kNotFound) report_failure(content.error().message);
    return std::nullopt;
  }
  auto decisions = parse_decision_file(*content);
  if (!decisions) report_failure(path.native() + " is corrupt");
  if (decisions && is_restored_copy(path, *decisions)) {
    spdlog::warn("{} is a copy, so it may lack later decisions", path.native());
    decisions->set_is_incomplete(true);
  }
  if (!decisions) return decisions;
  decisions->clear_file_id();
  read_appended_messages(path, *content, *decisions);
  return decisions;
}

void DecisionFile::write_decisions(const wire::StoredDecisions& decisions, WriteMode mode,
                                   StoreCallback on_done) {
  const auto report_result = [on_done = std::move(on_done)](const Result<>& result) {
    if (!result) report_failure(result.error().message);
    if (on_done) on_done(result.has_value());
  };
  if (mode == WriteMode::kAppend) return writer_.append_message(decisions, report_result);
  writer_.write_content(
      [content = decisions](uint64_t file_id) mutable {
        content.set_file_id(file_id);
        return format_decision_file(content);
      },
      report_result);
}

}  // namespace bifrost
