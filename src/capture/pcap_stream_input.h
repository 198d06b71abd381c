// PCAP-over-IP: a TCP listener whose connections each carry a pcap or pcapng stream, as
// `tcpdump -U -w -` writes it. Packets count at their arrival; their timestamps only reveal a
// delay. Time in which a stream is late or missing, or none has sent a valid file header, is a gap.
#pragma once

#include <memory>
#include <span>
#include <vector>

#include "capture/capture_input.h"
#include "capture/frame_dispatcher.h"
#include "common/files.h"

namespace bifrost {

struct PcapStreamOptions {
  FrameOptions frames;
  // The backlog that a sender can hold without dropping. tcpdump's default ring of 2 MiB holds
  // about 1 MiB of the stream of minimum-size frames.
  size_t sender_buffer_bytes = 1 << 20;
  size_t ring_bytes = 0;             // The total of the sinks' StreamBuffers.
  std::vector<Prefix> senders;       // If not empty, connections from other addresses are refused.
  Duration max_mirror_delay = 50ms;  // What the probe's lookups allow for.
  // Keeps the number of streams over a restart, unless it is empty.
  std::filesystem::path stream_count_path;

  bool operator==(const PcapStreamOptions&) const = default;
};

// Returns one input per sink. They may run on different threads, and divide the connections of
// `listening_socket` evenly.
Result<std::vector<std::unique_ptr<CaptureInput>>> create_pcap_stream_inputs(
    FileDescriptor listening_socket, const PcapStreamOptions& options, const Clock& clock,
    std::span<PacketSink* const> sinks);

}  // namespace bifrost
