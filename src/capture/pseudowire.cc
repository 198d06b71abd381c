#include "capture/pseudowire.h"

#include "packet/frame_format.h"
#include "packet/link_headers.h"

namespace bifrost {
namespace {

IpPayloadResult find_ip_payload(ByteSpan frame, LinkType link_type) {
  const std::optional<TypedPayload> payload = remove_vlan_tags(frame, link_type);
  if (!payload) return tl::unexpected(SkipReason::kUnsupportedLinkType);
  return remove_link_headers(payload->type, payload->bytes);
}

// Routers discard a packet with a wrong checksum. IPv6 has no such proof.
bool has_invalid_ipv4_header(const IpPayload& payload) {
  const size_t header_size = (payload.bytes[0] & 0x0fU) * 4;
  return !payload.is_ipv6 && payload.bytes.size() >= header_size &&
         !has_valid_ipv4_checksum(payload.bytes.first(header_size));
}

[[gnu::noinline]] void inspect_mpls_frame(ByteSpan frame, LinkType link_type,
                                          PseudowireFindings& findings) {
  IpPayloadResult payload = find_ip_payload(frame, link_type);
  if (payload && payload->follows_mpls) ++findings.mpls_frame_count;
  // A pseudowire may carry another one.
  while (payload && payload->follows_mpls) {
    const IpPayloadResult inner = find_ip_payload(payload->bytes, LinkType::kEthernet);
    const auto packet = parse_packet(payload->bytes, LinkType::kEthernet);
    if (packet) {
      findings.packets.push_back(*packet);
    } else if (is_coverage_loss(packet.error()) &&
               (has_invalid_ipv4_header(*payload) || (payload->is_ipv6 && inner))) {
      ++findings.unreadable_count;
      return;
    }
    payload = inner;
  }
}

}  // namespace

PseudowireFindings find_pseudowires(std::span<const ByteSpan> frames, LinkType link_type) {
  PseudowireFindings findings;
  constexpr size_t kTypeOffset = 12;
  for (const ByteSpan frame : frames) {
    if (link_type == LinkType::kEthernet && frame.size() >= kTypeOffset + 2 &&
        load_big_u16(&frame[kTypeOffset]) == frame_format::kEtherTypeIpv4) [[likely]] {
      continue;
    }
    const std::optional<TypedPayload> payload = remove_vlan_tags(frame, link_type);
    if (payload && payload->type != frame_format::kEtherTypeIpv4 &&
        payload->type != frame_format::kEtherTypeIpv6) [[unlikely]] {
      inspect_mpls_frame(frame, link_type, findings);
    }
  }
  return findings;
}

}  // namespace bifrost
