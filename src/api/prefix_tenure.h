// A prefix that is added to a customer's token or grant may have had another holder. A register per
// token, grant or person records since when it has had each prefix, and the history starts then.
#pragma once

#include "api/api_config.h"
#include "common/event_loop.h"
#include "common/register_store.h"

namespace bifrost {

// Records the prefixes from the claims of `principal`, which has a scope. A claim has no date, so
// the history of such a prefix starts with the person's first request that has it.
void record_claimed_prefixes(RegisterStore& registers, const Principal& principal, WallTime now);

// Returns `scope` with the start times of its prefixes. A prefix without a record starts at `now`,
// unless it is one of the first ones of a token or grant that has a `history_since`.
std::shared_ptr<const AccessScope> add_prefix_start_times(const RegisterStore& registers,
                                                          AccessScope scope, WallTime now);

class PrefixTenureRecorder {
 public:
  PrefixTenureRecorder(EventLoop& loop, RegisterStore& registers)
      : loop_(loop), registers_(registers) {}

  // Writes the registers once the replica has caught up.
  void record_config(const ApiConfig& config);

 private:
  struct ConfiguredPrefixes {
    std::vector<Prefix> prefixes;
    bool has_history_since = true;  // In each of the holder's entries.
  };
  using HolderPrefixes = std::map<std::string, ConfiguredPrefixes>;

  void write_registers();
  void write_register(const std::string& holder, const ConfiguredPrefixes& configured,
                      WallTime time);

  EventLoop& loop_;
  RegisterStore& registers_;
  std::vector<std::pair<HolderPrefixes, WallTime>> pending_configs_;  // With their reload's time.
  std::map<std::string, std::vector<Prefix>> written_prefixes_;
  Timer retry_timer_;
};

}  // namespace bifrost
