// A ring that the kernel fills with frames, block by block, and that one thread reads.
#pragma once

#include <memory>
#include <optional>
#include <vector>

#include "capture/frame_dispatcher.h"
#include "capture/interface_drop_monitor.h"

namespace bifrost {

class FrameRing {
 public:
  struct Statistics {
    uint64_t packet_count = 0;  // Includes the dropped packets.
    uint64_t drop_count = 0;
  };

  virtual ~FrameRing() = default;

  // Dispatches the frames of the next block, releases it and returns their number. Returns nullopt
  // if the kernel is still filling that block.
  virtual std::optional<uint32_t> consume_block(FrameDispatcher& dispatcher) = 0;
  // Call after that result. Returns true if all frames that arrived before this call have been
  // dispatched.
  virtual bool consume_open_block(FrameDispatcher& dispatcher) = 0;
  // Of the blocks that consume_block() would return now.
  virtual size_t count_ready_blocks() const = 0;
  // Releases the next block, which must be ready, without reading it. Returns its number of frames.
  virtual uint32_t skip_block() = 0;
  // Returns the counts since the last call.
  virtual Statistics take_statistics() = 0;
};

// The rings from which one thread reads an interface, until the interface fails.
class RingSource {
 public:
  virtual ~RingSource() = default;

  virtual std::vector<FrameRing*> list_rings() = 0;
  // Returns true if a loss of the carrier was announced since the last call.
  virtual bool take_carrier_loss() = 0;
  // Returns the frames that are newly known to have been dropped before the rings.
  virtual InterfaceDrops take_interface_drops() { return {}; }
  // Fails if the rings may have missed frames since the last call, other than by their drops.
  virtual Result<> check_interface() = 0;
};

}  // namespace bifrost
