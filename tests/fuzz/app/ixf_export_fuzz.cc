#include <cstdlib>

#include "app/ixf_export.h"
#include "packet/digest_input.h"

// A description must be valid in a message, which requires UTF-8.
extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  using namespace bifrost;
  const auto peers = parse_ixf_export(to_string_view({data, size}));
  if (!peers) return 0;
  for (const auto& [mac, name] : *peers) {
    wire::Peer peer;
    peer.set_description(name.description);
    if (name.asn.value == 0 || name.description.size() > kMaxPeerDescriptionSize ||
        !peer.ParseFromString(peer.SerializeAsString())) {
      std::abort();
    }
  }
  return 0;
}
