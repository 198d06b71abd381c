// Follows one RPKI cache: connects, polls it, and keeps its table. Every failure discards the table
// and starts again with a whole transfer, so that nothing depends on an earlier connection.
#pragma once

#include "common/callback_guard.h"
#include "publication/coalescing_task.h"
#include "publication/rtr_session.h"
#include "rpc/tcp.h"

namespace bifrost {

struct RtrEnvironment {
  EventLoop& loop;
  BackgroundExecutor run_in_background;
  std::function<std::unique_ptr<TcpStream>(const Endpoint& cache)> connect;
};

class RtrConnection {
 public:
  // Calls `on_update` after each complete answer and each failure. `environment` outlives it.
  RtrConnection(const RtrEnvironment& environment, Endpoint cache, Duration poll_interval,
                std::function<void()> on_update);

  const Endpoint& get_cache() const { return cache_; }
  // Null until the first answer of a connection. An answer without changes keeps the pointer.
  const std::shared_ptr<const RoaTable>& get_roas() const { return roas_; }
  WallTime get_sync_time() const { return sync_time_; }
  // Why the last connection ended, or empty if it has delivered a table since.
  const std::string& get_failure() const { return failure_; }

 private:
  // The state that ends with a connection.
  struct Attempt {
    RtrSession session;
    std::unique_ptr<TcpStream> stream;
    TimePoint query_time;
    bool is_applying = false;
    CallbackGuard guard;
  };

  void connect_to_cache();
  void send_query();
  void start_timeout();
  size_t handle_input(std::string_view input);
  void apply_transfer(RoaTransfer transfer);
  void finish_transfer(std::shared_ptr<const RoaTable> roas);
  void handle_failure(std::string reason);

  const RtrEnvironment& environment_;
  const Endpoint cache_;
  const Duration poll_interval_;
  const std::function<void()> on_update_;
  uint8_t version_ = 1;
  std::optional<Attempt> attempt_;
  std::shared_ptr<const RoaTable> roas_;
  WallTime sync_time_;
  std::string failure_;
  Timer timer_;  // For the next connection, the next query or the pending one's timeout.
};

}  // namespace bifrost
