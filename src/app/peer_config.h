// The settings of a [[links]] entry that name the networks at its far end.
#pragma once

#include "common/peer_table.h"
#include "common/toml_reader.h"

namespace bifrost {

// Returns null for a link without such settings. A member link's peer_asn is left to the caller.
std::shared_ptr<const PeerTable> read_peer_table(const TomlTable& link, LinkKind kind,
                                                 Asn local_asn);

}  // namespace bifrost
