// Follows every RPKI cache, and uses the first one that has data. That data is also stored, and
// stays valid for `expiry` after the last synchronization, across restarts.
#pragma once

#include <deque>
#include <filesystem>
#include <optional>

#include "publication/rtr_connection.h"

namespace bifrost {

struct RpkiConfig {
  std::vector<Endpoint> caches;  // In order of preference.
  Duration expiry = 2h;
};

struct RpkiStatus {
  std::optional<Endpoint> connected_cache;
  std::optional<WallTime> sync_time;  // Absent without valid data.
  size_t roa_count = 0;
};

void set_rpki_failure_gauge(bool has_failed);

class RtrClient {
 public:
  // Receives null when the data has expired.
  using RoaHandler = std::function<void(std::shared_ptr<const RoaTable> roas)>;

  // Reads the data that is stored in `path`.
  RtrClient(RtrEnvironment environment, RpkiConfig config, std::filesystem::path path);

  // `on_change` runs on the loop.
  void start(RoaHandler on_change);
  const std::shared_ptr<const RoaTable>& get_roas() const { return roas_; }
  const RpkiStatus& get_status() const { return status_; }

 private:
  Result<> restore_roas();
  void set_roas(std::shared_ptr<const RoaTable> roas);
  void set_sync_time(WallTime time);
  void select_cache();
  void report_failures();
  void store_roas();

  const RtrEnvironment environment_;
  EventLoop& loop_ = environment_.loop;
  const RpkiConfig config_;
  const std::filesystem::path path_;
  RoaHandler on_change_;
  std::shared_ptr<const RoaTable> roas_;
  RpkiStatus status_;
  WallTime stored_sync_time_;
  bool has_warned_ = false;
  Timer expiry_timer_;
  std::deque<RtrConnection> connections_;  // Indexed like the caches.
};

}  // namespace bifrost
