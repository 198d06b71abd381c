// The enforcer's copy of the operator decisions; see enforcer/decision_keeper.h.
#pragma once

#include <filesystem>
#include <functional>
#include <optional>

#include "app/checksummed_file.h"
#include "enforcer/store_function.h"
#include "proto/enforcer.pb.h"

namespace bifrost {

// Returns nullopt if `content` is corrupt.
std::optional<wire::StoredDecisions> parse_decision_file(std::string_view content);
std::string format_decision_file(const wire::StoredDecisions& decisions);

class DecisionFile {
 public:
  explicit DecisionFile(std::filesystem::path path) : writer_(std::move(path)) {}

  // Returns nullopt if the file is missing or corrupt.
  std::optional<wire::StoredDecisions> read_decisions() const;

  // See BackgroundFileWriter. `on_done` may be null.
  void write_decisions(const wire::StoredDecisions& decisions, WriteMode mode = WriteMode::kReplace,
                       StoreCallback on_done = nullptr);

 private:
  BackgroundFileWriter writer_;
};

}  // namespace bifrost
