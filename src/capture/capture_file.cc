#include "capture/capture_file.h"

#include "capture/capture_input.h"
#include "capture/offload.h"
#include "capture/pcap_decoder.h"
#include "packet/frame_format.h"

namespace bifrost {
namespace {

constexpr size_t kEthernetMtu = 1500;

CapturedPacket extract_packet(ByteSpan frame, const PcapDecoder& decoder) {
  const auto skip_packet = [&](SkipReason reason) {
    return CapturedPacket{tl::unexpected(reason), decoder.get_capture_time()};
  };
  const std::optional<LinkType> link_type = find_link_type(decoder.get_link_type());
  if (!link_type) return skip_packet(SkipReason::kUnsupportedLinkType);
  const auto packet = parse_packet(frame, *link_type);
  if (!packet) return skip_packet(packet.error());

  const size_t length = packet->input.get_upper_layer_length();
  const size_t header_size =
      packet->input.is_ipv6() ? frame_format::kIpv6HeaderSize : frame_format::kIpv4HeaderSize;
  const bool is_jumbo = header_size + length > kEthernetMtu;
  const bool may_differ = may_differ_from_wire(*packet);
  if (decoder.is_merged() || length > kMaxJumboPacketSize || (is_jumbo && may_differ)) {
    return skip_packet(SkipReason::kMerged);
  }
  // A merge in hardware or by another operating system need not leave a partial checksum.
  const bool is_jumbo_segment = is_jumbo && packet->input.get_protocol() == kProtocolTcp;
  return {packet->input, decoder.get_capture_time(), may_differ || is_jumbo_segment};
}

Result<CaptureSummary> validate_capture_file(ByteSpan bytes) {
  PcapDecoder decoder;
  size_t packet_count = 0;
  std::array<ByteSpan, PacketBatch::kCapacity> frames;
  Result<size_t> frame_count = 0;
  do {
    packet_count += *frame_count;
    frame_count = decoder.decode_frames(bytes, frames);
  } while (frame_count && *frame_count > 0);
  if (!frame_count) {
    return make_input_error("invalid capture file{}: {}",
                            packet_count == 0 ? "" : fmt::format(" after {} packets", packet_count),
                            frame_count.error().message);
  }
  const Result<> end = decoder.validate_end(bytes);
  if (!decoder.has_header())
    return make_input_error("invalid capture file: {}", end.error().message);
  return CaptureSummary{packet_count, !end};
}

}  // namespace

Result<CaptureSummary> read_capture_file(ByteSpan bytes, const PacketVisitor& visit,
                                         size_t max_packet_count) {
  BIFROST_ASSIGN(const CaptureSummary summary, validate_capture_file(bytes));
  if (summary.packet_count > max_packet_count) {
    return make_error(ErrorCode::kTooLarge, "the capture file has more than {} packets",
                      max_packet_count);
  }
  PcapDecoder decoder;
  for (ByteSpan frame; decoder.decode_frames(bytes, {&frame, 1}).value_or(0) > 0;) {
    visit(extract_packet(frame, decoder));
  }
  return summary;
}

}  // namespace bifrost
