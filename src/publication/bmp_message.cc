#include "publication/bmp_message.h"

#include <algorithm>

namespace bifrost {
namespace {

constexpr size_t kBmpHeaderBytes = 6;
constexpr size_t kMaxBmpMessageBytes = 1 << 20;
constexpr size_t kBgpMarkerBytes = 16;
constexpr size_t kBgpHeaderBytes = 19;
constexpr uint32_t kUnicastSafi = 1;
enum BgpType : uint8_t { kBgpOpen = 1, kBgpUpdate = 2 };
enum BmpPeerType : uint8_t { kGlobalPeer = 0, kLocalRibPeer = 3 };
enum BmpPeerFlag : uint8_t { kPostPolicyFlag = 0x40, kTwoOctetFlag = 0x20, kOutboundFlag = 0x10 };
constexpr uint32_t kExtendedLengthFlag = 0x10;
enum PathAttribute : uint8_t {
  kAsPathAttribute = 2,
  kCommunitiesAttribute = 8,
  kReachableAttribute = 14,
  kUnreachableAttribute = 15,
  kAs4PathAttribute = 17,
  kLargeCommunitiesAttribute = 32,
};

// A read beyond the end returns zeros or an empty view, and sets the flag that its readers share.
class FieldReader {
 public:
  FieldReader(std::string_view input, bool& is_malformed)
      : input_(input), is_malformed_(is_malformed) {}

  bool has_input() const { return !input_.empty() && !is_malformed_; }
  std::string_view get_remainder() const { return input_; }
  void require(bool condition) { is_malformed_ |= !condition; }

  std::string_view read_bytes(size_t count) {
    require(count <= input_.size());
    if (is_malformed_) return {};
    return std::exchange(input_, input_.substr(count)).substr(0, count);
  }
  uint32_t read_integer(size_t byte_count) {
    uint32_t value = 0;
    for (const char byte : read_bytes(byte_count)) value = value << 8 | uint8_t(byte);
    return value;
  }
  FieldReader read_field(size_t count) { return {read_bytes(count), is_malformed_}; }
  // Reads a length of `byte_count` bytes, and the field that it describes.
  FieldReader read_sized_field(size_t byte_count) { return read_field(read_integer(byte_count)); }

 private:
  std::string_view input_;
  bool& is_malformed_;
};

FieldReader read_bgp_body(FieldReader& reader, BgpType type) {
  reader.read_bytes(kBgpMarkerBytes);
  const size_t size = reader.read_integer(2);
  reader.require(reader.read_integer(1) == type && size >= kBgpHeaderBytes);
  return reader.read_field(size - kBgpHeaderBytes);
}

// Returns the index into PathIdFamilies, or nullopt unless the family is IP unicast.
std::optional<size_t> read_family(FieldReader& reader) {
  const uint32_t afi = reader.read_integer(2);
  if (reader.read_integer(1) != kUnicastSafi || afi < 1 || afi > 2) return std::nullopt;
  return afi - 1;
}

// Returns the ADD-PATH modes of an OPEN: 1 receives, and 2 sends.
std::array<uint32_t, 2> read_add_path_modes(FieldReader open) {
  constexpr uint32_t kCapabilitiesParameter = 2;
  constexpr uint32_t kAddPathCapability = 69;
  open.read_bytes(9);
  const bool has_extended_lengths = open.get_remainder().starts_with("\xff\xff");  // RFC 9072.
  const size_t length_bytes = has_extended_lengths ? 2 : 1;
  if (has_extended_lengths) open.read_bytes(2);
  std::array<uint32_t, 2> modes{};
  for (FieldReader parameters = open.read_sized_field(length_bytes); parameters.has_input();) {
    const bool has_capabilities = parameters.read_integer(1) == kCapabilitiesParameter;
    FieldReader capabilities = parameters.read_sized_field(length_bytes);
    while (has_capabilities && capabilities.has_input()) {
      const bool is_add_path = capabilities.read_integer(1) == kAddPathCapability;
      for (FieldReader value = capabilities.read_sized_field(1);
           is_add_path && value.has_input();) {
        const std::optional<size_t> family = read_family(value);
        const uint32_t mode = value.read_integer(1);
        if (family) modes[*family] = mode;
      }
    }
  }
  return modes;
}

void read_paths(FieldReader reader, size_t family, PathIdFamilies has_path_ids,
                std::vector<BgpPath>& paths, bool& has_trailing_bits) {
  while (reader.has_input()) {
    const uint32_t id = has_path_ids[family] ? reader.read_integer(4) : 0;
    IpAddress address{.is_ipv6 = family == 1};
    const auto length = int(reader.read_integer(1));
    reader.require(length <= address.get_bit_count());
    std::ranges::copy(reader.read_bytes((length + 7) / 8), address.bytes.begin());
    paths.push_back({make_prefix(address, std::min(length, address.get_bit_count())), id});
    has_trailing_bits |= paths.back().prefix.address != address;
  }
}

void read_origin(FieldReader path, size_t asn_bytes, BgpUpdate& update) {
  constexpr uint32_t kAsSequenceSegment = 2;
  while (path.has_input()) {
    const uint32_t type = path.read_integer(1);
    FieldReader asns = path.read_field(asn_bytes * path.read_integer(1));
    if (type > kAsSequenceSegment || !asns.has_input()) continue;  // Within a confederation.
    update.has_empty_as_path = false;
    while (asns.has_input()) update.origin = Asn{asns.read_integer(asn_bytes)};
    if (type != kAsSequenceSegment) update.origin.reset();
  }
}

// `address` has 16 bytes, of which an IPv4 address takes the last 4.
bool is_link_local_peer(std::string_view address) {
  return (address.starts_with('\xfe') && (uint8_t(address[1]) & 0xc0) == 0x80) ||
         address.starts_with(std::string(12, '\0') + "\xa9\xfe");
}

}  // namespace

Result<std::optional<BmpMessage>> parse_bmp_message(std::string_view input) {
  if (input.size() < kBmpHeaderBytes) return std::nullopt;
  bool is_malformed = false;
  FieldReader reader(input, is_malformed);
  const uint32_t version = reader.read_integer(1);
  const size_t size = reader.read_integer(4);
  if (version != 3) return make_input_error("BMP version {} is not supported; expected 3", version);
  if (size < kBmpHeaderBytes || size > kMaxBmpMessageBytes) {
    return make_input_error("BMP message length {} is not from {} to {}", size, kBmpHeaderBytes,
                            kMaxBmpMessageBytes);
  }
  if (input.size() < size) return std::nullopt;
  return BmpMessage{BmpMessageType(reader.read_integer(1)),
                    input.substr(kBmpHeaderBytes, size - kBmpHeaderBytes), size};
}

Result<BmpPeer> parse_bmp_peer(const BmpMessage& message) {
  const std::string_view body = message.body;
  bool is_malformed = false;
  FieldReader reader(body, is_malformed);
  const uint32_t type = reader.read_integer(1);
  const uint32_t flags = reader.read_integer(1);
  const std::string_view distinguisher = reader.read_bytes(8);
  const std::string_view address = reader.read_bytes(16);
  const std::string_view asn_and_identifier = reader.read_bytes(8);
  reader.read_bytes(8);  // The time.
  if (is_malformed) return make_input_error("a per-peer header has only {} bytes", body.size());
  BmpPeer peer{.id = std::string(1, char(type)).append(distinguisher).append(address),
               .payload = reader.get_remainder()};
  // Each interface may have a peer with this address. Any other address identifies its peer alone,
  // also in a Peer Down whose BGP identifier is already reset.
  if (is_link_local_peer(address)) peer.id.append(asn_and_identifier);
  // A Peer Up or Peer Down applies to all tables of the session (RFC 8671, section 6.3).
  const bool is_outbound =
      message.type == BmpMessageType::kRouteMonitoring && (flags & kOutboundFlag) != 0;
  if (type == kGlobalPeer && !is_outbound) {
    peer.table = (flags & kPostPolicyFlag) != 0 ? BmpTable::kPostPolicy : BmpTable::kPrePolicy;
    peer.has_two_octet_asns = (flags & kTwoOctetFlag) != 0;
  } else if (type == kLocalRibPeer && distinguisher.find_first_not_of('\0') == std::string::npos) {
    peer.table = BmpTable::kLocal;
  }
  return peer;
}

Result<PathIdFamilies> parse_peer_up(const BmpPeer& peer) {
  bool is_malformed = false;
  FieldReader reader(peer.payload, is_malformed);
  reader.read_bytes(20);  // The local address and both ports.
  const auto sent = read_add_path_modes(read_bgp_body(reader, kBgpOpen));
  const auto received = read_add_path_modes(read_bgp_body(reader, kBgpOpen));
  if (is_malformed) return make_input_error("a Peer Up message has a malformed OPEN");
  const auto has_ids = [&](size_t family) {
    if (peer.table == BmpTable::kLocal) return sent[family] != 0;
    return (sent[family] & 1) != 0 && (received[family] & 2) != 0;
  };
  return PathIdFamilies{has_ids(0), has_ids(1)};
}

Result<BgpUpdate> parse_route_monitoring(const BmpPeer& peer, PathIdFamilies has_path_ids) {
  constexpr Asn kTransitionAsn{23456};
  bool is_malformed = false;
  FieldReader message(peer.payload, is_malformed);
  FieldReader body = read_bgp_body(message, kBgpUpdate);
  BgpUpdate update;
  BgpUpdate four_octet_path;
  read_paths(body.read_sized_field(2), 0, has_path_ids, update.withdrawn, update.has_trailing_bits);
  for (FieldReader attributes = body.read_sized_field(2); attributes.has_input();) {
    const uint32_t flags = attributes.read_integer(1);
    const uint32_t type = attributes.read_integer(1);
    FieldReader value = attributes.read_sized_field((flags & kExtendedLengthFlag) != 0 ? 2 : 1);
    if (type == kAsPathAttribute) {
      read_origin(value, peer.has_two_octet_asns ? 2 : 4, update);
    } else if (type == kAs4PathAttribute) {
      read_origin(value, 4, four_octet_path);
    } else if (type == kCommunitiesAttribute || type == kLargeCommunitiesAttribute) {
      while (value.has_input())
        update.communities.push_back(value.read_bytes(type == kCommunitiesAttribute ? 4 : 12));
    } else if (type == kReachableAttribute || type == kUnreachableAttribute) {
      const std::optional<size_t> family = read_family(value);
      if (!family) continue;
      if (type == kReachableAttribute) value.read_bytes(value.read_integer(1) + 1);  // Next hop.
      read_paths(value, *family, has_path_ids,
                 type == kReachableAttribute ? update.announced : update.withdrawn,
                 update.has_trailing_bits);
    }
  }
  read_paths(body, 0, has_path_ids, update.announced, update.has_trailing_bits);
  if (is_malformed)
    return make_input_error("an UPDATE of {} bytes is malformed", peer.payload.size());
  if (update.origin == kTransitionAsn) update.origin = four_octet_path.origin;
  return update;
}

Result<BgpUpdateScope> parse_update_scope(const BmpPeer& peer) {
  bool is_malformed = false;
  FieldReader message(peer.payload, is_malformed);
  FieldReader body = read_bgp_body(message, kBgpUpdate);
  BgpUpdateScope scope;
  bool has_content = body.read_sized_field(2).has_input();
  for (FieldReader attributes = body.read_sized_field(2); attributes.has_input();) {
    const uint32_t flags = attributes.read_integer(1);
    const uint32_t type = attributes.read_integer(1);
    FieldReader value = attributes.read_sized_field((flags & kExtendedLengthFlag) != 0 ? 2 : 1);
    if (type == kReachableAttribute || type == kUnreachableAttribute) {
      scope.afi = value.read_integer(2);
      scope.safi = value.read_integer(1);
    }
    has_content |= type != kUnreachableAttribute || value.has_input();
  }
  if (is_malformed)
    return make_input_error("an UPDATE of {} bytes is malformed", peer.payload.size());
  scope.is_end_of_rib = !has_content && !body.has_input();
  return scope;
}

}  // namespace bifrost
