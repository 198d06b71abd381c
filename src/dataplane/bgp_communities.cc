#include "dataplane/bgp_communities.h"

#include <array>
#include <vector>

#include "common/text.h"
#include "packet/byte_order.h"

namespace bifrost {
namespace {

// The type and subtype octets of extended communities.
enum ExtendedType : uint16_t {
  kTwoOctetAsnTarget = 0x0002,
  kIpv4Target = 0x0102,
  kFourOctetAsnTarget = 0x0202,
  kIpv6NextHopRedirect = 0x000c,
  kIpv4NextHopRedirect = 0x010c,
  kInterfaceSetScope = 0x0702,
};
// These turn a route target's two octets into those of the redirect to it.
constexpr uint8_t kFlowActionTypeBit = 0x80;
constexpr uint8_t kVrfRedirectSubtype = 0x08;
constexpr uint16_t kInboundFlag = 0x4000;
constexpr uint16_t kOutboundFlag = 0x8000;
constexpr uint16_t kMaxInterfaceGroupId = kInboundFlag - 1;

// Parses numbers that are separated by colons, one for each of `max_values`. The first is an ASN,
// with or without "AS".
std::optional<std::vector<uint32_t>> parse_community_fields(
    std::string_view text, std::initializer_list<uint32_t> max_values) {
  const std::string normalized = normalize_text(text);
  text = normalized;
  if (text.starts_with("as")) text.remove_prefix(2);
  std::vector<uint32_t> fields;
  for (const uint32_t max_value : max_values) {
    const bool is_last = fields.size() + 1 == max_values.size();
    const size_t size = is_last ? text.size() : text.find(':');
    const auto value = parse_unsigned(text.substr(0, size), max_value);
    if (size == text.npos || !value) return std::nullopt;
    fields.push_back(*value);
    if (!is_last) text.remove_prefix(size + 1);
  }
  return fields;
}

}  // namespace

BgpCommunities& BgpCommunities::operator+=(const BgpCommunities& other) {
  standard.insert(other.standard.begin(), other.standard.end());
  extended.insert(other.extended.begin(), other.extended.end());
  ipv6_extended.insert(other.ipv6_extended.begin(), other.ipv6_extended.end());
  large.insert(other.large.begin(), other.large.end());
  return *this;
}

size_t BgpCommunities::get_byte_count() const {
  return 4 * standard.size() + 8 * extended.size() + 20 * ipv6_extended.size() + 12 * large.size();
}

std::string encode_bgp_integer(uint32_t value, size_t size) {
  std::array<uint8_t, 4> bytes{};
  store_big_u32(bytes.data(), value);
  return std::string(to_string_view(ByteSpan(bytes).last(size)));
}

// The well-known communities have the highest ASN, and some of them change a route's lifetime.
Result<std::string> parse_community(std::string_view text) {
  const auto fields = parse_community_fields(text, {UINT16_MAX - 1, UINT16_MAX});
  if (!fields) {
    return make_input_error(
        "expected ASN:VALUE with an ASN up to 65534 and a value up to 65535, but got {}",
        quote_text(text));
  }
  return encode_bgp_integer((*fields)[0], 2) + encode_bgp_integer((*fields)[1], 2);
}

Result<std::string> parse_large_community(std::string_view text) {
  const auto fields = parse_community_fields(text, {UINT32_MAX, UINT32_MAX, UINT32_MAX});
  if (!fields) {
    return make_input_error("expected ASN:VALUE:VALUE with 32 bits each, but got {}",
                            quote_text(text));
  }
  std::string bytes;
  for (const uint32_t field : *fields) bytes += encode_bgp_integer(field, 4);
  return bytes;
}

Result<std::string> parse_route_target(std::string_view text) {
  const std::string normalized = normalize_text(text);
  std::string_view value = normalized;
  for (const std::string_view label : {"target:", "rt:"}) {
    if (value.starts_with(label)) value.remove_prefix(label.size());
  }
  const auto encode_target = [](ExtendedType type, uint32_t administrator, uint32_t number) {
    const size_t administrator_size = type == kTwoOctetAsnTarget ? 2 : 4;
    return encode_bgp_integer(type, 2) + encode_bgp_integer(administrator, administrator_size) +
           encode_bgp_integer(number, 6 - administrator_size);
  };
  if (const auto fields = parse_community_fields(value, {UINT16_MAX, UINT32_MAX}))
    return encode_target(kTwoOctetAsnTarget, (*fields)[0], (*fields)[1]);
  if (const auto fields = parse_community_fields(value, {UINT32_MAX, UINT16_MAX}))
    return encode_target(kFourOctetAsnTarget, (*fields)[0], (*fields)[1]);
  if (const size_t colon = value.find(':'); colon != value.npos) {
    const Result<IpAddress> address = parse_address(value.substr(0, colon));
    const auto number = parse_unsigned(value.substr(colon + 1), UINT16_MAX);
    if (address && number)
      return encode_target(kIpv4Target, load_big_u32(address->bytes.data()), *number);
  }
  return make_input_error(
      "expected ASN:VALUE or IPV4_ADDRESS:VALUE with 48 bits in all, but got {}", quote_text(text));
}

Result<InterfaceSet> parse_interface_set(std::string_view text) {
  const auto fields = parse_community_fields(text, {UINT32_MAX, kMaxInterfaceGroupId});
  if (!fields) {
    return make_input_error("expected ASN:GROUP with a group up to {}, but got {}",
                            kMaxInterfaceGroupId, quote_text(text));
  }
  return InterfaceSet{Asn{(*fields)[0]}, static_cast<uint16_t>((*fields)[1])};
}

std::string encode_interface_set(InterfaceSet set, wire::Direction direction) {
  const uint16_t flag = direction == wire::DIRECTION_IN ? kInboundFlag : kOutboundFlag;
  return encode_bgp_integer(kInterfaceSetScope, 2) + encode_bgp_integer(set.asn.value, 4) +
         encode_bgp_integer(flag | set.group_id, 2);
}

BgpCommunities encode_vrf_redirect(std::string route_target) {
  route_target[0] = static_cast<char>(route_target[0] | kFlowActionTypeBit);
  route_target[1] = kVrfRedirectSubtype;
  return {.extended = {std::move(route_target)}};
}

// The last two octets are 0, for a redirect instead of a copy.
BgpCommunities encode_next_hop_redirect(const IpAddress& next_hop) {
  const std::string value = std::string(to_string_view(next_hop.get_bytes())) + std::string(2, 0);
  if (next_hop.is_ipv6)
    return {.ipv6_extended = {encode_bgp_integer(kIpv6NextHopRedirect, 2) + value}};
  return {.extended = {encode_bgp_integer(kIpv4NextHopRedirect, 2) + value}};
}

}  // namespace bifrost
