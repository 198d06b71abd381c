// Follows an RPKI cache over RTR (RFC 8210) with librtr, which runs a thread per cache. The data is
// also stored, and stays valid for `expiry` after the last synchronization, across restarts.
#pragma once

#include <filesystem>
#include <optional>

#include "common/event_loop.h"
#include "publication/roa_table.h"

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

  // Reads the data that is stored in `path`. Destroy the client after `loop` has stopped.
  RtrClient(EventLoop& loop, RpkiConfig config, std::filesystem::path path);
  ~RtrClient();

  // `on_change` runs on the loop.
  Result<> start(RoaHandler on_change);
  const std::shared_ptr<const RoaTable>& get_roas() const { return roas_; }
  const RpkiStatus& get_status() const { return status_; }

 private:
  struct Sessions;

  Result<> restore_roas();
  void set_roas(std::shared_ptr<const RoaTable> roas);
  void set_sync_time(WallTime time);
  void handle_sync(const Endpoint& cache, std::shared_ptr<const RoaTable> roas);
  void handle_failure(const Endpoint& cache);
  void store_roas();

  EventLoop& loop_;
  const RpkiConfig config_;
  const std::filesystem::path path_;
  RoaHandler on_change_;
  std::shared_ptr<const RoaTable> roas_;
  RpkiStatus status_;
  WallTime stored_sync_time_;
  bool has_warned_ = false;
  Timer expiry_timer_;
  std::unique_ptr<Sessions> sessions_;
};

}  // namespace bifrost
