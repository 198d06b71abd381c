// The routes of a BMP stream must be valid prefixes, and must not depend on its segmentation.
#include <cstdlib>

#include "publication/bmp_session.h"
#include "publication/prefix_chunk.h"

extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  using namespace bifrost;
  const std::string_view input(reinterpret_cast<const char*>(data), size);
  const RouteFilter filter{.local_asn = {1},
                           .origins = {{1}, {65001}, {65011}},
                           .communities = {std::string("\0\1\0\2", 4)},
                           .includes_pre_policy = true};
  BmpSession whole(filter);
  BmpSession split(filter);
  const Result<size_t> consumed_count = whole.consume_input(input);
  if (const Result<size_t> offset = split.consume_input(input.substr(0, size / 2)))
    std::ignore = split.consume_input(input.substr(*offset));
  const std::vector<Prefix> prefixes = whole.list_prefixes();
  if (consumed_count.value_or(0) > size || split.list_prefixes() != prefixes ||
      join_chunks(split_into_chunks(prefixes)) != prefixes) {
    std::abort();
  }
  return 0;
}
