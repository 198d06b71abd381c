#include <spdlog/spdlog.h>

#include "capture/frame_dispatcher.h"

namespace bifrost {
namespace {

struct DiscardingSink final : PacketSink {
  void record_packets(Direction, const PacketBatch&) override {}
  void report_gap(Direction, const CoverageGap&) override {}
  void mark_drained(TimePoint) override {}
};

// The first byte selects the tunnel and the direction rule; the rest is an Ethernet frame.
void dispatch_input(ByteSpan input) {
  FrameOptions options{DirectionRule(input[0] / 4 % 5), {MacAddress{}}, {{{1}, {2}}}};
  if (input[0] % 4 < 3) options.tunnel = {TunnelType(input[0] % 4)};
  DiscardingSink sink;
  FrameDispatcher dispatcher("fuzz", options, sink);
  const ByteSpan frame = input.subspan(1);
  dispatcher.dispatch_frames(std::span(&frame, 1), LinkType::kEthernet);
  dispatcher.flush({}, {});
}

}  // namespace
}  // namespace bifrost

extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  spdlog::set_level(spdlog::level::off);
  if (size > 0) bifrost::dispatch_input({data, size});
  return 0;
}
