// Requests and answers cross relays that are not trusted, so their member signs them.
#pragma once

#include <string>
#include <string_view>

#include "proto/query.pb.h"
#include "roster/roster.h"

namespace bifrost {

// A signature made in one domain is invalid in the others.
enum class SignatureDomain { kRequest, kAnswer, kRegister, kRoster, kPublication, kSession };

// Returns the 32 bytes that are signed: SHA-256 over the domain, `signer_asn` and `payload`.
std::string hash_payload(SignatureDomain domain, Asn signer_asn, std::string_view payload);

// Returns the value of Answer.request_hash. It covers the signer and the signature, which once
// verified determines the payload and is up to 10,000 times shorter.
std::string hash_request(const wire::Signed& request);

// Abstract, so that a simulation can use a cheaper scheme.
class Signer {
 public:
  virtual ~Signer() = default;

  // Signs as the local member.
  virtual wire::Signed sign(SignatureDomain domain, std::string payload) const = 0;
  // True when message.signer_asn is in `roster` and one of its keys made the signature.
  // Thread-safe.
  virtual bool verify(SignatureDomain domain, const wire::Signed& message,
                      const Roster& roster) const = 0;

  virtual PublicKey get_public_key() const = 0;
  // As the function of this name in keys.h, with the local member's key.
  virtual std::optional<SharedKey> derive_shared_key(const PublicKey& peer_key) const = 0;
};

class Ed25519Signer final : public Signer {
 public:
  Ed25519Signer(Asn asn, const PrivateKey& key) : asn_(asn), key_(key) {}

  wire::Signed sign(SignatureDomain domain, std::string payload) const override;
  bool verify(SignatureDomain domain, const wire::Signed& message,
              const Roster& roster) const override;
  PublicKey get_public_key() const override { return key_.public_key; }
  std::optional<SharedKey> derive_shared_key(const PublicKey& peer_key) const override {
    return bifrost::derive_shared_key(key_, peer_key);
  }

 private:
  Asn asn_;
  PrivateKey key_;
};

}  // namespace bifrost
