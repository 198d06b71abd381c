#include <cstdlib>

#include "packet/packet_parser.h"
#include "packet/traffic_filter.h"
#include "tests/support/parser_equality.h"

extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  using namespace bifrost;
  // A uniform group of frames, and then one that also has the input's second half as a frame.
  std::array<ByteSpan, 33> frames;
  frames.fill({data, size});
  frames[16 + size % 16] = frames[0].subspan(size / 2);
  for (const LinkType link_type : {LinkType::kLoopback, LinkType::kEthernet, LinkType::kRawIp,
                                   LinkType::kLinuxSll, LinkType::kLinuxSll2}) {
    const auto packet = parse_packet({data, size}, link_type);
    if (!is_batch_equal_to_single_packets(frames, link_type)) std::abort();
    if (!packet) continue;
    for (int number = wire::Vector_MIN; number <= wire::Vector_MAX; ++number) {
      const auto vector = static_cast<Vector>(number);
      if (!matches_vector(packet->input, vector) && vector == wire::VECTOR_ANY) std::abort();
    }
    const auto truncated = parse_packet({data, size - 1}, link_type);
    if (truncated ? truncated->input != packet->input : !is_coverage_loss(truncated.error())) {
      std::abort();
    }
  }
  return 0;
}
