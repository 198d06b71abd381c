#include <cmath>
#include <cstdlib>

#include "probe/profile_table.h"

// ceiling_files_fuzz.cc covers the header and checksum, which both files share.
extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  using namespace bifrost;
  wire::StoredProfiles::Table message;
  if (!message.ParseFromArray(data, static_cast<int>(size))) return 0;
  Result<ProfileTable> table = ProfileTable::decode(message, 1);
  if (!table) return 0;
  table->add_second({1s});
  for (const Prefix& prefix : {*parse_prefix("0.0.0.0/0"), *parse_prefix("::/0")}) {
    for (const ObservedPacket& packet : table->draw_packets(prefix, 4)) {
      if (!std::isfinite(packet.weight_pps) || packet.weight_pps < 0 ||
          !prefix.contains(packet.input.get_destination())) {
        std::abort();
      }
    }
    encode_source_networks(table->list_verified_sources(prefix, 16));
    if (table->get_learned_time(prefix) < 0s) std::abort();
  }
  return 0;
}
