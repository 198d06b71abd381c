// One capture thread's part of a live input: reads the rings of an interface, and reopens them
// after an outage. Drops, skipped blocks and outages are gaps.
#pragma once

#include <functional>

#include "capture/frame_ring.h"
#include "common/files.h"

namespace bifrost {

// Adds the rings' sockets, if they have any, to `poll_set`.
using RingOpener =
    std::function<Result<std::unique_ptr<RingSource>>(const FileDescriptor& poll_set)>;

// Fails if the first call of `open_rings` does, except with kUnavailable.
Result<std::unique_ptr<CaptureInput>> create_ring_input(const std::string& interface_name,
                                                        const FrameOptions& options,
                                                        RingOpener open_rings, const Clock& clock,
                                                        PacketSink& sink, uint64_t seed);

}  // namespace bifrost
