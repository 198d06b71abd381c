// The file of an enforcer's LeaseSnapshot.
#pragma once

#include "app/checksummed_file.h"
#include "proto/enforcer.pb.h"

namespace bifrost {

class LeaseFile {
 public:
  LeaseFile(std::filesystem::path path, std::string boot_id)
      : boot_id_(std::move(boot_id)), writer_(std::move(path)) {}

  // Returns no lease if the file is missing, corrupt or from another boot.
  wire::StoredLeases read_leases() const;
  // Does not wait for the disk. A failure is logged.
  void write_leases(wire::StoredLeases leases);

 private:
  std::string boot_id_;
  BackgroundFileWriter writer_;
};

}  // namespace bifrost
