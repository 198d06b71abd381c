// The enforcer's copy of its rules' drop counts, which outlasts the router's restart.
#pragma once

#include "app/checksummed_file.h"
#include "enforcer/store_function.h"
#include "proto/enforcer.pb.h"

namespace bifrost {

class DropCounterFile {
 public:
  explicit DropCounterFile(std::filesystem::path path) : writer_(std::move(path)) {}

  // Returns no counter if the file is missing or corrupt.
  wire::StoredDropCounters read_counters() const;
  // See BackgroundFileWriter. A failure is logged. `on_done` may be null.
  void write_counters(const wire::StoredDropCounters& counters,
                      WriteMode mode = WriteMode::kReplace, StoreCallback on_done = nullptr);

 private:
  BackgroundFileWriter writer_;
};

}  // namespace bifrost
