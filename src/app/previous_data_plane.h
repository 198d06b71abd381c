// Ends the rules that the enforcer installed under an earlier configuration. The data directory
// names the previous nftables table, pin directory and socket router.
#pragma once

#include <memory>

#include "app/enforcer_config.h"
#include "dataplane/data_plane.h"
#include "rpc/asio_loop.h"

namespace bifrost {

class PreviousDataPlane {
 public:
  // The old rules stay this long, in which the requesters order their limits again.
  static constexpr Duration kHandoverTime = 5s;

  // Call before the configured back end starts. Both arguments must outlive the object.
  PreviousDataPlane(AsioLoop& loop, const EnforcerConfig& config);

 private:
  // A setting that identifies the objects of one back end. An empty value means another back end.
  struct Setting {
    std::filesystem::path path;
    std::string previous;
    std::string current;

    bool is_abandoned() const { return !previous.empty() && previous != current; }
    // Replaces the previous value, unless `cleanup` has failed.
    void store_current(const Result<>& cleanup = {});
  };

  Setting read_setting(const char* file_name, std::string current) const;
  void remove_rules();
  void remove_router_rules();
  void remove_listed_rules();
  void close_router_after(Duration delay);

  AsioLoop& loop_;
  const EnforcerConfig& config_;
  Setting table_;
  Setting pin_directory_;
  Setting router_address_;
  std::unique_ptr<DataPlane> router_;
  bool is_router_connected_ = false;
  Timer timer_;
  Timer removal_timer_;
};

}  // namespace bifrost
