#include "rpc/trust_store.h"

#include <algorithm>

namespace bifrost {
namespace {

tl::unexpected<Error> make_rejection(const NodeId& node, std::string_view cause) {
  return make_error(ErrorCode::kForbidden, "certificate of {} rejected: {}", node, cause);
}

}  // namespace

Result<PeerIdentity> TrustStore::verify_identity(X509& certificate, WallTime now) const {
  BIFROST_ASSIGN(NodeId node, get_claimed_node(certificate));
  const auto member = members_.find(node.asn);
  if (member == members_.end()) return make_rejection(node, "its member is not a neighbor");
  Result<VerifiedChain> chain = verify_certificate(certificate, member->second, now);
  if (!chain) return make_rejection(node, chain.error().message);
  PeerIdentity identity{std::move(*chain), std::move(node)};
  BIFROST_TRY(check_still_valid(identity, now));
  return identity;
}

Result<> TrustStore::check_still_valid(const PeerIdentity& identity, WallTime now) const {
  const auto member = members_.find(identity.node.asn);
  if (member == members_.end() ||
      std::ranges::count(member->second, identity.ca_certificate) == 0) {
    return make_rejection(identity.node, "its CA is no longer trusted");
  }
  if (now > identity.expiry_time) return make_rejection(identity.node, "certificate has expired");
  if (revocations_.is_revoked(identity.ca_certificate, identity.serial_number)) {
    return make_rejection(identity.node,
                          fmt::format("serial number {} is revoked", identity.serial_number.hex));
  }
  return {};
}

bool TrustStore::has_ca(const Certificate& ca_certificate) const {
  return std::ranges::any_of(members_, [&](const auto& member) {
    return std::ranges::count(member.second, ca_certificate) > 0;
  });
}

}  // namespace bifrost
