#include "tests/support/test_roster.h"

#include <cstring>

namespace bifrost {
namespace {

std::string compute_checksum(SignatureDomain domain, const wire::Signed& message) {
  const uint64_t checksum = std::hash<std::string>()(message.payload()) ^
                            (uint64_t{message.signer_asn()} << 8 | static_cast<uint64_t>(domain));
  return {reinterpret_cast<const char*>(&checksum), sizeof(checksum)};
}

}  // namespace

PrivateKey make_test_key(Asn asn) {
  KeySeed seed{};
  std::memcpy(seed.data(), &asn.value, sizeof(asn.value));
  return derive_private_key(seed);
}

Member make_test_member(Asn asn, const std::vector<std::string>& prefixes,
                        std::vector<Asn> neighbors, int manager_count) {
  Member member{.asn = asn,
                .name = fmt::format("Network {}", asn.value),
                .contact = fmt::format("noc@as{}.example", asn.value),
                .signing_keys = {make_test_key(asn).public_key},
                .neighbors = std::move(neighbors)};
  for (const auto& prefix : prefixes) member.prefixes.push_back(parse_prefix(prefix).value());
  for (int index = 0; index < manager_count; ++index) {
    member.managers.push_back(
        {std::to_string(index), Endpoint{"127.0.0.1", static_cast<uint16_t>(7400 + index)}});
  }
  return member;
}

std::shared_ptr<const Roster> make_test_roster(std::vector<Member> members, uint64_t version) {
  return std::make_shared<const Roster>(version, std::move(members));
}

wire::Signed FakeSigner::sign(SignatureDomain domain, std::string payload) const {
  wire::Signed message;
  message.set_signer_asn(asn_.value);
  message.set_payload(std::move(payload));
  message.set_signature(compute_checksum(domain, message));
  return message;
}

bool FakeSigner::verify(SignatureDomain domain, const wire::Signed& message,
                        const Roster& roster) const {
  return roster.find_member(Asn{message.signer_asn()}) != nullptr &&
         message.signature() == compute_checksum(domain, message);
}

PublicKey FakeSigner::get_public_key() const {
  if (!public_key_) public_key_ = make_test_key(asn_).public_key;
  return *public_key_;
}

std::optional<SharedKey> FakeSigner::derive_shared_key(const PublicKey& peer_key) const {
  const PublicKey own_key = get_public_key();
  SharedKey key;
  for (size_t index = 0; index < key.size(); ++index) {
    key[index] = own_key.bytes[index] + peer_key.bytes[index];
  }
  return key;
}

}  // namespace bifrost
