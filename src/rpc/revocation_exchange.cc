#include "rpc/revocation_exchange.h"

#include <algorithm>

namespace bifrost {

// Probes and enforcers accept only their own member's certificates.
void RevocationExchange::send_list(PeerConnection& connection, const RevocationList& list) const {
  const bool is_own = std::ranges::count(credentials_.ca_certificates, list.ca_certificate) > 0;
  if (is_own || (connection.get_peer().node.role == Role::kManager &&
                 trust_store_.has_ca(list.ca_certificate))) {
    connection.send_revocation_list(list);
  }
}

void RevocationExchange::send_all_lists(PeerConnection& connection) const {
  for (const auto& [ca_certificate, lists] : revocations_.get_lists()) {
    for (const RevocationList& list : lists) send_list(connection, list);
  }
}

std::optional<RevocationList> RevocationExchange::receive_list(
    PeerConnection& connection, wire::RevocationList& message) const {
  const Certificate ca_certificate{std::move(*message.mutable_ca_certificate())};
  if (revocations_.has_list(ca_certificate, message.list()) ||
      !trust_store_.has_ca(ca_certificate)) {
    return std::nullopt;
  }
  auto list = verify_revocation_list(ca_certificate, std::move(*message.mutable_list()));
  if (list) return std::move(*list);
  connection.close(list.error().message);
  return std::nullopt;
}

}  // namespace bifrost
