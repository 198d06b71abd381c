// The kind of a link in an answer. Protocol revision 1 rejects an answer with an unknown `kind`,
// so the newer kinds travel in `exact_kind`, beside the older kind that is safest for them.
#pragma once

#include "common/link.h"
#include "proto/query.pb.h"

namespace bifrost {

inline void set_link_kind(const Link& link, wire::LinkResult& result) {
  result.set_kind(link.kind);
  result.set_peer_asn(link.peer_asn.value);
  if (link.kind == wire::LINK_KIND_IXP) {
    result.set_exact_kind(link.kind);
    result.set_kind(wire::LINK_KIND_EXTERNAL);
  } else if (link.is_scrubber()) {
    // A link from a member to itself is no entry.
    result.set_exact_kind(link.kind);
    result.set_kind(wire::LINK_KIND_MEMBER);
    result.set_peer_asn(link.owner_asn.value);
  }
}

inline LinkKind get_link_kind(const wire::LinkResult& result) {
  return result.has_exact_kind() && wire::LinkKind_IsValid(result.exact_kind())
             ? result.exact_kind()
             : result.kind();
}

// Unset unless the link is a member link.
inline Asn get_peer_asn(const wire::LinkResult& result) {
  return get_link_kind(result) == wire::LINK_KIND_MEMBER ? Asn{result.peer_asn()} : Asn{};
}

}  // namespace bifrost
