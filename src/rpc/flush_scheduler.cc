#include "rpc/flush_scheduler.h"

#include <algorithm>

namespace bifrost {
namespace {

// Coalescing more than this saves nothing, and delays the peer's start on it.
constexpr size_t kMaxCoalescedBytes = 64 << 10;
// A node with this many peers is short of CPU time first. It encrypts and writes on several
// threads, and holds large messages until the end of the loop iteration for that.
constexpr size_t kMinHubPeerCount = 128;

}  // namespace

void FlushScheduler::request_flush(const std::shared_ptr<PeerConnection>& connection,
                                   size_t peer_count) {
  const bool is_hub = peer_count >= kMinHubPeerCount;
  if (connection->get_unflushed_bytes() >= (is_hub ? kMaxUnflushedBytes : kMaxCoalescedBytes)) {
    return connection->flush_frames();
  }
  if (connections_.empty()) {
    loop_.post(guard_.wrap_callback([this, is_hub] { flush_connections(is_hub); }));
  }
  if (std::ranges::find(connections_, connection) == connections_.end()) {
    connections_.push_back(connection);
  }
}

void FlushScheduler::flush_connections(bool is_hub) {
  const auto connections = std::exchange(connections_, {});
  if (is_hub) return PeerConnection::flush_all(loop_, connections);
  for (const auto& connection : connections) connection->flush_frames();
}

}  // namespace bifrost
