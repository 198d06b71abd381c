// A carrier loss sets no socket error, and may end before the interface's flags are read. The
// kernel counts the losses, and announces the count over netlink, as it does a change of XDP
// program.
#pragma once

#include <optional>

#include "common/clock.h"
#include "common/files.h"

namespace bifrost {

class CarrierMonitor {
 public:
  // The kernel announces carrier changes, and updates IFF_RUNNING, at most once in this time.
  static constexpr Duration kMaxNotificationDelay = 1s;

  static Result<CarrierMonitor> open(int interface_index);

  // Returns true if a loss was announced since the last call.
  bool take_carrier_loss();
  // Of the program in the driver, as of that call. 0: none.
  uint32_t get_xdp_program_id() const { return xdp_program_id_; }

 private:
  CarrierMonitor(FileDescriptor socket, int interface_index)
      : socket_(std::move(socket)), interface_index_(interface_index) {}

  Result<> request_link() const;

  FileDescriptor socket_;
  int interface_index_;
  std::optional<uint32_t> loss_count_;
  uint32_t xdp_program_id_ = 0;
};

}  // namespace bifrost
