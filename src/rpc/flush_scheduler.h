// Lets the messages of one loop iteration leave in one write per connection.
#pragma once

#include "common/callback_guard.h"
#include "rpc/peer_connection.h"

namespace bifrost {

class FlushScheduler {
 public:
  static constexpr size_t kMaxUnflushedBytes = 256 << 10;

  explicit FlushScheduler(EventLoop& loop) : loop_(loop) {}

  // `peer_count` is that of the whole node.
  void request_flush(const std::shared_ptr<PeerConnection>& connection, size_t peer_count);

 private:
  void flush_connections(bool is_hub);

  EventLoop& loop_;
  std::vector<std::shared_ptr<PeerConnection>>
      connections_;  // In the order of their first message.
  CallbackGuard guard_;
};

}  // namespace bifrost
