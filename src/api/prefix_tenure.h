// A prefix that is added to a customer's token or grant may have had another holder. A register per
// token or grant therefore records since when it has had each prefix, and the history starts then.
#pragma once

#include "api/api_config.h"
#include "common/event_loop.h"
#include "common/register_store.h"

namespace bifrost {

// Returns `scope` with the start times of its configured prefixes. A prefix without a record starts
// at `now`, unless it is one of a token's first ones.
std::shared_ptr<const AccessScope> add_prefix_start_times(const RegisterStore& registers,
                                                          AccessScope scope, WallTime now);

class PrefixTenureRecorder {
 public:
  PrefixTenureRecorder(EventLoop& loop, RegisterStore& registers)
      : loop_(loop), registers_(registers) {}

  // Writes the registers once the replica has caught up.
  void record_config(const ApiConfig& config);

 private:
  using HolderPrefixes = std::map<std::string, std::vector<Prefix>>;

  void write_registers();
  void write_register(const std::string& holder, const std::vector<Prefix>& prefixes,
                      WallTime time);

  EventLoop& loop_;
  RegisterStore& registers_;
  std::vector<std::pair<HolderPrefixes, WallTime>> pending_configs_;  // With their reload's time.
  HolderPrefixes written_prefixes_;
  Timer retry_timer_;
};

}  // namespace bifrost
