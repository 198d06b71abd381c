// Decides which revocation lists a node sends to a peer, and which it accepts.
#pragma once

#include "roster/certificates.h"
#include "rpc/peer_connection.h"

namespace bifrost {

class RevocationExchange {
 public:
  // The arguments outlive this object.
  RevocationExchange(const RevocationStore& revocations, const TrustStore& trust_store,
                     const TlsCredentials& credentials)
      : revocations_(revocations), trust_store_(trust_store), credentials_(credentials) {}

  void send_list(PeerConnection& connection, const RevocationList& list) const;
  void send_all_lists(PeerConnection& connection) const;
  // Returns a new list of a trusted CA. Closes `connection` if that list is invalid.
  std::optional<RevocationList> receive_list(PeerConnection& connection,
                                             wire::RevocationList& message) const;

 private:
  const RevocationStore& revocations_;
  const TrustStore& trust_store_;
  const TlsCredentials& credentials_;
};

}  // namespace bifrost
