// One pool of all members' CAs would let any member issue certificates in another member's name.
// This store verifies a certificate against only the CAs of the member that it names.
#pragma once

#include <map>
#include <vector>

#include "roster/openssl.h"
#include "rpc/revocation_store.h"

namespace bifrost {

struct PeerIdentity : VerifiedChain {
  NodeId node;
};

class TrustStore {
 public:
  explicit TrustStore(const RevocationStore& revocations) : revocations_(revocations) {}

  void set_members(std::map<Asn, std::vector<Certificate>> members) {
    members_ = std::move(members);
  }

  Result<PeerIdentity> verify_identity(X509& certificate, WallTime now) const;
  // Fails once a verified identity has expired or was revoked, or its CA was removed. Uses no
  // cryptography.
  Result<> check_still_valid(const PeerIdentity& identity, WallTime now) const;
  bool has_ca(const Certificate& ca_certificate) const;

 private:
  const RevocationStore& revocations_;
  std::map<Asn, std::vector<Certificate>> members_;
};

}  // namespace bifrost
