#include "rpc/inbound_handshakes.h"

#include <algorithm>

namespace bifrost {
namespace {

// Allowed in addition to one per configured peer.
constexpr size_t kSpareHandshakeCount = 128;

}  // namespace

// Closes the oldest handshake of the host that has the most, so one host cannot exclude others.
void InboundHandshakes::add_connection(std::shared_ptr<PeerConnection> connection,
                                       std::string source_host, size_t peer_count) {
  handshakes_.push_back({std::move(connection), std::move(source_host)});
  if (handshakes_.size() <= peer_count + kSpareHandshakeCount) return;
  std::map<std::string_view, int> counts;
  for (const Handshake& handshake : handshakes_) ++counts[handshake.source_host];
  std::ranges::max_element(handshakes_, {}, [&](const Handshake& handshake) {
    return counts[handshake.source_host];
  })->connection->close("too many pending handshakes");
}

std::optional<std::string> InboundHandshakes::remove_connection(const PeerConnection& connection) {
  const auto handshake = std::ranges::find(
      handshakes_, &connection, [](const Handshake& entry) { return entry.connection.get(); });
  if (handshake == handshakes_.end()) return std::nullopt;
  std::string source_host = std::move(handshake->source_host);
  handshakes_.erase(handshake);
  return source_host;
}

}  // namespace bifrost
