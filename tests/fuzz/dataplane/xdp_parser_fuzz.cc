// Runs the BPF programs' packet parser on the host, and compares it with the probes' parser.
#include <linux/bpf.h>

#include <cstdlib>

#include "packet/packet_parser.h"

// `context` points to the whole frame.
static int load_frame_bytes(const void* context, size_t offset, void* buffer, size_t size) {
  const bifrost::ByteSpan frame = *static_cast<const bifrost::ByteSpan*>(context);
  if (offset + size > frame.size()) return -1;
  std::memcpy(buffer, frame.data() + offset, size);
  return 0;
}

#define bpf_skb_load_bytes(...) (-1)
#define bpf_xdp_load_bytes load_frame_bytes
#define barrier_var(variable)
#define __noinline inline
#include "dataplane/bpf/parser.h"

// The input is an Ethernet frame.
extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  using namespace bifrost;
  ByteSpan bytes(data, size);
  // No byte is linear. The verifier bounds the reads in place, which are unaligned on the host.
  const Frame frame{&bytes, false, data, data};
  Packet packet{};
  const bool is_parsed = parse_network_layer(&frame, &packet) && parse_upper_layer(&frame, &packet);
  const auto expected = parse_packet(bytes, LinkType::kEthernet);
  // Probes also read link headers that a Linux router does not forward.
  if (!expected || !is_ip(packet.ether_type)) return 0;
  const DigestInput& input = expected->input;
  const size_t header_size = std::min<size_t>(packet.header_size, kUpperLayerSize);
  if (!is_parsed || packet.is_ipv6 != input.is_ipv6() || packet.ttl != expected->ttl ||
      packet.protocol != input.get_protocol() || packet.length != input.get_upper_layer_length() ||
      packet.is_fragment != input.is_fragment() ||
      packet.is_later_fragment != (input.get_fragment_offset() != 0) ||
      std::memcmp(packet.source, input.get_source().bytes.data(), 16) != 0 ||
      std::memcmp(packet.destination, input.get_destination().bytes.data(), 16) != 0 ||
      std::memcmp(packet.header, &input.bytes[DigestInput::kUpperLayerOffset], header_size) != 0) {
    std::abort();
  }
  return 0;
}
