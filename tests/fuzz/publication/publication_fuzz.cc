// Covers the chunks and publications of other members, and the stored ROAs and key rotation.
#include <cstdlib>

#include "publication/publication.h"
#include "publication/roa_table.h"
#include "roster/key_rotation.h"

extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  using namespace bifrost;
  const std::string input(reinterpret_cast<const char*>(data), size);
  if (const Result<ChunkPointer> chunk = parse_chunk(input)) {
    const std::vector<Prefix> prefixes = join_chunks({*chunk});
    if (prefixes.size() != (*chunk)->prefix_count ||
        join_chunks(split_into_chunks(prefixes)) != prefixes) {
      std::abort();
    }
    for (const Prefix& prefix : prefixes) {
      if (make_prefix(prefix.address, prefix.length) != prefix) std::abort();
    }
  }
  wire::Signed message;
  message.set_payload(input);
  std::ignore = parse_publication(message);
  if (wire::StoredRoas roas; roas.ParseFromString(input)) std::ignore = decode_roas(roas);
  std::ignore = parse_key_rotation(input);
  return 0;
}
