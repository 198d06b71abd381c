// The settings of a [[links]] entry that name the networks at its far end.
#pragma once

#include "app/ixf_export.h"
#include "common/toml_reader.h"

namespace bifrost {

// Returns null for a link without such settings. A member link's peer_asn is left to the caller.
// Without `ixf_cache`, a faulty ixf_file is an error.
std::shared_ptr<const PeerTable> read_peer_table(const TomlTable& link, LinkKind kind,
                                                 Asn local_asn, IxfFileCache* ixf_cache = nullptr);

}  // namespace bifrost
