// The enforcer's copy of the operator decisions; see enforcer/decision_keeper.h.
#pragma once

#include <condition_variable>
#include <filesystem>
#include <functional>
#include <mutex>
#include <optional>
#include <thread>

#include "proto/enforcer.pb.h"

namespace bifrost {

// Returns nullopt if `content` is corrupt.
std::optional<wire::StoredDecisions> parse_decision_file(std::string_view content);
std::string format_decision_file(const wire::StoredDecisions& decisions);

class DecisionFile {
 public:
  explicit DecisionFile(std::filesystem::path path) : path_(std::move(path)) {}

  // Returns nullopt if the file is missing or corrupt.
  std::optional<wire::StoredDecisions> read_decisions() const;

  // Replaces the file on a thread of its own, so that a stalled disk delays no rule change. The
  // destructor waits for the last write. `on_done` may be null; it runs on that thread, unless a
  // later call replaces `decisions` first.
  void write_decisions(const wire::StoredDecisions& decisions,
                       std::function<void(bool is_stored)> on_done = nullptr);

 private:
  void run_writer(const std::stop_token& stop_token);

  const std::filesystem::path path_;
  std::mutex mutex_;
  std::condition_variable_any content_changed_;
  std::optional<wire::StoredDecisions> unwritten_content_;
  std::function<void(bool)> on_written_;
  std::jthread writer_;  // Started by the first write.
};

}  // namespace bifrost
