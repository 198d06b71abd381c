// Rosters and signers for tests, with keys that depend only on the ASN.
#pragma once

#include <memory>
#include <string>
#include <vector>

#include "roster/roster.h"
#include "roster/signature.h"

namespace bifrost {

PrivateKey make_test_key(Asn asn);

// The member has the signing key make_test_key(asn), managers named "0", "1", ..., and no CA.
Member make_test_member(Asn asn, const std::vector<std::string>& prefixes,
                        std::vector<Asn> neighbors = {}, int manager_count = 1);

std::shared_ptr<const Roster> make_test_roster(std::vector<Member> members, uint64_t version = 1);

// Signs with a checksum, which is much faster than Ed25519. It detects altered messages and
// signers that are not in the roster.
class FakeSigner final : public Signer {
 public:
  explicit FakeSigner(Asn asn) : asn_(asn) {}

  wire::Signed sign(SignatureDomain domain, std::string payload) const override;
  bool verify(SignatureDomain domain, const wire::Signed& message,
              const Roster& roster) const override;
  PublicKey get_public_key() const override;
  std::optional<SharedKey> derive_shared_key(const PublicKey& peer_key) const override;

 private:
  Asn asn_;
  mutable std::optional<PublicKey> public_key_;
};

}  // namespace bifrost
