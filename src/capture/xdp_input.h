// Live capture in the driver of an Ethernet interface, before the XDP limiter and before the kernel
// allocates a socket buffer. XDP sees no sent frames, so AF_PACKET rings capture those of a router.
// Needs CAP_BPF, CAP_NET_ADMIN, CAP_NET_RAW and CAP_PERFMON. See journal/xdp-input.md.
#pragma once

#include <filesystem>

#include "capture/af_packet_input.h"

namespace bifrost {

// `ring_bytes` is for all CPUs together. The rings of sent frames take at most as much again.
struct XdpInputOptions : AfPacketOptions {
  std::filesystem::path pin_directory = "/run/bifrost/bpf";
  // Drops each frame after copying it, which spares the kernel a socket buffer: see "Discarding" in
  // journal/xdp-input.md. Off, because a bridge or another capture may need the frames. Turn it on
  // for a mirror port that only this probe reads.
  bool discards_frames = false;

  bool operator==(const XdpInputOptions&) const = default;
};

// Returns one input per sink. They may run on different threads. Their descriptors do not show new
// frames, so each needs a drain() every few milliseconds.
Result<std::vector<std::unique_ptr<CaptureInput>>> create_xdp_inputs(
    const XdpInputOptions& options, const Clock& clock, std::span<PacketSink* const> sinks);

}  // namespace bifrost
