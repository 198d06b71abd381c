// Decodes a peer's plaintext stream, and feeds its heartbeats to the clock estimator.
#include <cstdlib>

#include "rpc/frame.h"
#include "rpc/peer_clock.h"

extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  using namespace bifrost;
  std::string_view input(reinterpret_cast<const char*>(data), size);
  PeerClock clock;
  TimePoint now(1000h);
  while (const auto frame = take_frame(input).value_or(std::nullopt)) {
    wire::Heartbeat heartbeat;
    now += 500ms;
    if (heartbeat.ParseFromString(std::string(frame->payload)) &&
        clock.add_heartbeat(heartbeat, now).value_or(false)) {
      const PeerStatus status = clock.get_estimate(now, WallTime(1'800'000'000s));
      if (status.clock_error < 0s || status.round_trip < 0s) std::abort();
    }
  }
  return 0;
}
