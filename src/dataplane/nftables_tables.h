// Lists the objects of Bifrost's two nftables tables over netlink. The list commands of libnftables
// 1.0.6 cannot: "list table" fetches all elements, which takes seconds for a filled retransmission
// set, and "list ruleset" formats other applications' tables, of which a dormant one corrupts the
// heap.
#pragma once

#include "dataplane/nftables_ruleset.h"
#include "xdp/netlink_dump.h"

namespace bifrost {

struct NftablesTables {
  NftablesObjects objects;
  // The comments of each chain's statements, which name the chain, gate or counter that they use.
  // A base chain also has the targets of its verdict maps.
  std::map<NftablesObject, std::set<std::string>> references;
  std::map<NftablesObject, std::string> devices;     // Of each chain that has exactly one.
  std::map<NftablesObject, uint64_t> packet_counts;  // Of each counter.
  // The keys in the gates that were read. Of very many, only those with the lowest names are.
  std::map<NftablesObject, std::set<std::string>> gate_keys;
  // By table. A table that is deleted and created again has another handle.
  std::map<std::string, uint64_t> handles;
};

using NetlinkDumper = std::function<decltype(dump_netlink_objects)>;

// Fails if a table is missing or dormant, which the setup script repairs. Blocks.
Result<NftablesTables> read_nftables_tables(
    const NftablesConfig& config, const NetlinkDumper& dump_messages = dump_netlink_objects);

}  // namespace bifrost
