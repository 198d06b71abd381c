#include "dataplane/bgp_message.h"

#include <algorithm>
#include <array>
#include <bit>
#include <numeric>
#include <vector>

#include "packet/header_size.h"

namespace bifrost {
namespace {

constexpr size_t kMarkerSize = 16;
constexpr size_t kHeaderSize = 19;
constexpr size_t kMaxMessageSize = 4096;
constexpr size_t kOpenFixedSize = 10;
// Indexed by message type.
constexpr std::array<size_t, 6> kMinBodySizes = {0, kOpenFixedSize, 4, 2, 0, 0};
constexpr uint8_t kVersion = 4;
constexpr uint16_t kTransitionAsn = 23456;
constexpr uint8_t kFlowSpecSafi = 133;

constexpr uint8_t kHeaderError = 1;
enum HeaderError : uint8_t { kNotSynchronized = 1, kBadLength, kBadType };
enum OpenError : uint8_t {
  kMalformedOpen = 0,
  kUnsupportedVersion = 1,
  kBadPeerAsn = 2,
  kBadRouterId = 3,
  kUnsupportedParameter = 4,
  kUnacceptableHoldTime = kBgpUnacceptableHoldTime,
  kUnsupportedCapability = 7,
};

constexpr uint8_t kCapabilitiesParameter = 2;
constexpr uint8_t kExtendedLengthParameter = 255;
constexpr uint8_t kMultiprotocolCapability = 1;
constexpr uint8_t kGracefulRestartCapability = 64;
constexpr uint8_t kFourOctetAsnCapability = 65;
constexpr uint8_t kAddPathCapability = 69;
constexpr uint8_t kForwardingStateFlag = 0x80;  // A router keeps stale routes until End-of-RIB.

// The flags octet and the type code.
enum Attribute : uint16_t {
  kOrigin = 0x4001,
  kAsPath = 0x4002,
  kLocalPreference = 0x4005,
  kCommunities = 0xc008,
  kReachableNlri = 0x800e,
  kUnreachableNlri = 0x800f,
  kExtendedCommunities = 0xc010,
  kIpv6ExtendedCommunities = 0xc019,
  kLargeCommunities = 0xc020,
};
constexpr uint8_t kAsSequence = 2;
constexpr uint32_t kDefaultLocalPreference = 100;
constexpr uint16_t kByteRateAction = 0x8006;
constexpr uint16_t kPacketRateAction = 0x800c;

enum Component : uint8_t {
  kDestinationPrefix = 1,
  kSourcePrefix = 2,
  kProtocol = 3,
  kDestinationPortComponent = 5,
  kSourcePortComponent = 6,
  kIcmpType = 7,
  kIcmpCode = 8,
  kTcpFlags = 9,
  kPacketLength = 10,
  kFragment = 12,
};
constexpr uint8_t kEndOfList = 0x80;
constexpr uint8_t kAnd = 0x40;
constexpr uint8_t kTwoOctetValue = 0x10;
constexpr uint8_t kEqual = 0x01;
constexpr uint8_t kGreater = 0x02;
constexpr uint8_t kLess = 0x04;
constexpr uint8_t kAllBitsSet = 0x01;  // Without it, a bitmask operator matches any set bit.
constexpr uint8_t kNot = 0x02;
constexpr uint8_t kLaterFragmentBit = 0x02;
constexpr uint8_t kFirstFragmentBit = 0x04;
constexpr uint16_t kExtendedLengthFlag = 0x1000;
constexpr size_t kMinLongNlriSize = 240;
constexpr size_t kMaxTermCount = 5;

std::string encode_octets(std::initializer_list<int> values) {
  return {values.begin(), values.end()};
}

uint32_t decode_integer(std::string_view bytes) {
  uint32_t value = 0;
  for (const uint8_t byte : to_byte_span(bytes)) value = value << 8 | byte;
  return value;
}

std::string prepend_length(const std::string& value, size_t length_size = 1) {
  return encode_bgp_integer(value.size(), length_size) + value;
}

std::string encode_attribute(Attribute attribute, const std::string& value) {
  if (value.size() <= UINT8_MAX) return encode_bgp_integer(attribute, 2) + prepend_length(value);
  return encode_bgp_integer(attribute | kExtendedLengthFlag, 2) + prepend_length(value, 2);
}

std::string encode_message(BgpMessageType type, const std::string& body) {
  return std::string(kMarkerSize, '\xff') + encode_bgp_integer(kHeaderSize + body.size(), 2) +
         static_cast<char>(type) + body;
}

std::string encode_update(const std::string& attributes) {
  return encode_message(
      BgpMessageType::kUpdate,
      encode_bgp_integer(0, 2) + encode_bgp_integer(attributes.size(), 2) + attributes);
}

std::string encode_afi(bool is_ipv6) {
  return encode_bgp_integer(is_ipv6 ? 2 : 1, 2);
}

std::string encode_family(bool is_ipv6) {
  return encode_afi(is_ipv6) + encode_octets({kFlowSpecSafi});
}

std::string encode_path(const FlowSpecPath& path) {
  return (path.id ? encode_bgp_integer(*path.id, 4) : "") + path.nlri.bytes;
}

std::string encode_communities(Attribute attribute, const std::set<std::string>& communities) {
  if (communities.empty()) return "";
  return encode_attribute(attribute,
                          std::accumulate(communities.begin(), communities.end(), std::string()));
}

std::string encode_family_capability_value(bool is_ipv6) {
  return encode_afi(is_ipv6) + encode_octets({0, kFlowSpecSafi});
}

std::string encode_capabilities(const BgpOpen& open) {
  std::string capabilities;
  const auto add_capability = [&](bool is_present, uint8_t code, const std::string& value) {
    if (is_present) capabilities += encode_octets({code}) + prepend_length(value);
  };
  add_capability(open.has_ipv4_flowspec, kMultiprotocolCapability,
                 encode_family_capability_value(false));
  add_capability(open.has_ipv6_flowspec, kMultiprotocolCapability,
                 encode_family_capability_value(true));
  add_capability(open.has_four_octet_asn, kFourOctetAsnCapability,
                 encode_bgp_integer(open.asn.value, 4));
  std::string restart = encode_bgp_integer(open.restart_time.count(), 2);
  std::string add_path;
  for (const bool is_ipv6 : {false, true}) {
    restart += encode_family(is_ipv6) + encode_octets({kForwardingStateFlag});
    if (const uint8_t mode = open.add_path_modes[is_ipv6]; mode != 0)
      add_path += encode_family(is_ipv6) + encode_octets({mode});
  }
  add_capability(open.restart_time > 0s, kGracefulRestartCapability, restart);
  add_capability(!add_path.empty(), kAddPathCapability, add_path);
  return capabilities;
}

struct FlowTerm {
  uint8_t operation = 0;
  uint16_t value = 0;
  bool starts_alternative = false;
};

// A packet must meet all terms of one alternative.
std::string encode_component(Component component, const std::vector<FlowTerm>& terms) {
  std::string bytes = terms.empty() ? "" : encode_octets({component});
  for (const FlowTerm& term : terms) {
    const bool is_wide = term.value > UINT8_MAX;
    bytes += encode_octets({term.operation | (is_wide ? kTwoOctetValue : 0) |
                            (&term == &terms.front() || term.starts_alternative ? 0 : kAnd) |
                            (&term == &terms.back() ? kEndOfList : 0)});
    bytes += encode_bgp_integer(term.value, is_wide ? 2 : 1);
  }
  return bytes;
}

std::string encode_equality(Component component, std::optional<uint16_t> value) {
  return value ? encode_component(component, {{kEqual, *value}}) : "";
}

std::vector<FlowTerm> build_value_terms(const FieldSet& values, uint16_t max_value) {
  std::vector<FlowTerm> terms;
  for (const auto [min, max] : values) {
    const bool is_single = min == max;
    const bool has_lower_bound = is_single || min > 0 || max == max_value;
    if (has_lower_bound)
      terms.push_back({is_single ? kEqual : uint8_t{kGreater | kEqual}, min, true});
    if (!is_single && max < max_value) terms.push_back({kLess | kEqual, max, !has_lower_bound});
  }
  return terms;
}

// `values` is empty for no condition.
std::string encode_values(Component component, const FieldSet& values, uint16_t max_value) {
  return encode_component(component, build_value_terms(values, max_value));
}

// Returns one empty set for no condition.
std::vector<FieldSet> partition_values(const FieldSet& values, uint16_t max_value) {
  std::vector<FieldSet> parts(1);
  for (const FieldRange& range : values) {
    parts.back().push_back(range);
    if (build_value_terms(parts.back(), max_value).size() <= kMaxTermCount) continue;
    parts.back().pop_back();
    parts.push_back({range});
  }
  return parts;
}

FieldSet get_included_protocols(const HeaderPattern& pattern) {
  FieldSet excluded = {{UINT8_MAX + 1, UINT16_MAX}};
  for (const uint8_t number : pattern.excluded_protocols) excluded.push_back({number, number});
  return complement_ranges(normalize_ranges(excluded));
}

std::string encode_ports(Component component, std::optional<uint16_t> port, const FieldSet& ports) {
  if (!port) return encode_values(component, ports, UINT16_MAX);
  if (ports.empty() || contains_value(ports, *port)) return encode_equality(component, port);
  return encode_component(component, {{kLess, 0}});  // The conditions contradict each other.
}

std::string encode_protocols(const TrafficFilter& filter) {
  if (filter.pattern.excluded_protocols.empty()) {
    return encode_equality(kProtocol, get_protocol(filter));
  }
  return encode_values(kProtocol, get_included_protocols(filter.pattern), UINT8_MAX);
}

// One bit per term, with the match bit: some decoders keep only one bit of a term, and some routers
// require the match bit.
std::string encode_fragment_condition(std::optional<bool> is_fragment) {
  if (!is_fragment) return "";
  const uint8_t operation = *is_fragment ? kAllBitsSet : kAllBitsSet | kNot;
  return encode_component(
      kFragment, {{operation, kLaterFragmentBit}, {operation, kFirstFragmentBit, *is_fragment}});
}

std::string encode_prefix(Component component, const Prefix& prefix) {
  std::string bytes = encode_octets({component, prefix.length});
  if (prefix.address.is_ipv6) bytes += encode_octets({0});  // Offset of the pattern.
  return bytes.append(to_string_view(prefix.address.get_bytes().first((prefix.length + 7) / 8)));
}

// Routers prefer the lower encoding. The vector's terms come first, and only the last term has the
// high bit set, so a route with exact flags precedes the route of its vector.
std::string encode_tcp_flags(const VectorDefinition& vector, std::optional<uint8_t> exact_flags) {
  std::vector<FlowTerm> terms;
  const auto add_terms = [&](uint8_t mask, uint8_t set_flags) {
    const uint8_t clear_flags = mask & ~set_flags;
    if (set_flags != 0) terms.push_back({kAllBitsSet, set_flags});
    if (clear_flags != 0) terms.push_back({kNot, clear_flags});
  };
  add_terms(vector.tcp_flags_mask, vector.tcp_flags_value);
  if (exact_flags) add_terms(UINT8_MAX, *exact_flags);
  return encode_component(kTcpFlags, terms);
}

std::string encode_packet_length(const TrafficFilter& filter) {
  std::vector<FlowTerm> terms;
  const auto add_term = [&](uint8_t operation, int length) {
    const int packet_length = std::min<int>(length + get_assumed_header_size(filter), UINT16_MAX);
    terms.push_back({operation, static_cast<uint16_t>(packet_length)});
  };
  if (filter.upper_layer_length) add_term(kEqual, *filter.upper_layer_length);
  if (const auto& lengths = filter.pattern.upper_layer_lengths) {
    add_term(kGreater | kEqual, lengths->min);
    add_term(kLess | kEqual, lengths->max);
  }
  return encode_component(kPacketLength, terms);
}

auto reject_open(OpenError subcode, std::string description, std::string data = {}) {
  return tl::make_unexpected(
      BgpNotification{kBgpOpenError, subcode, std::move(description), std::move(data)});
}

// Removes a (type, length, value) triple from the front of `input`.
std::optional<std::pair<uint8_t, std::string_view>> take_triple(std::string_view& input,
                                                                size_t length_size = 1) {
  const size_t header_size = 1 + length_size;
  if (input.size() < header_size) return std::nullopt;
  const size_t length = decode_integer(input.substr(1, length_size));
  if (input.size() - header_size < length) return std::nullopt;
  const std::pair triple(static_cast<uint8_t>(input[0]), input.substr(header_size, length));
  input.remove_prefix(header_size + length);
  return triple;
}

// An invalid mode is ignored (RFC 7911, 4).
void parse_add_path_modes(std::string_view entries, BgpOpen& open) {
  for (; entries.size() >= 4; entries.remove_prefix(4)) {
    const auto mode = static_cast<uint8_t>(entries[3]);
    for (const bool is_ipv6 : {false, true}) {
      if (entries.starts_with(encode_family(is_ipv6)) &&
          mode <= (kBgpReceivesPaths | kBgpSendsPaths))
        open.add_path_modes[is_ipv6] = mode;
    }
  }
}

BgpResult<void> parse_capabilities(std::string_view input, BgpOpen& open) {
  while (!input.empty()) {
    const auto capability = take_triple(input);
    if (!capability) return reject_open(kMalformedOpen, "a capability is truncated");
    const auto [code, value] = *capability;
    if (code == kMultiprotocolCapability && value.size() == 4) {
      std::string family(value);
      family[2] = 0;  // Reserved.
      open.has_ipv4_flowspec |= family == encode_family_capability_value(false);
      open.has_ipv6_flowspec |= family == encode_family_capability_value(true);
    } else if (code == kFourOctetAsnCapability && value.size() == 4) {
      open.has_four_octet_asn = true;
      open.asn = Asn{decode_integer(value)};
    } else if (code == kAddPathCapability) {
      parse_add_path_modes(value, open);
    }
  }
  return {};
}

}  // namespace

BgpResult<std::optional<BgpMessage>> parse_bgp_message(std::string_view input) {
  if (input.size() < kHeaderSize) return std::nullopt;
  const auto reject_header = [](HeaderError subcode, const char* field, std::string_view data) {
    return tl::make_unexpected(BgpNotification{
        kHeaderError, subcode, fmt::format("invalid message {}", field), std::string(data)});
  };
  if (input.find_first_not_of('\xff') < kMarkerSize) {
    return reject_header(kNotSynchronized, "marker", "");
  }
  const std::string_view size_field = input.substr(kMarkerSize, 2);
  const std::string_view type_field = input.substr(kMarkerSize + 2, 1);
  const size_t size = decode_integer(size_field);
  const size_t type_code = decode_integer(type_field);
  if (type_code == 0 || type_code >= kMinBodySizes.size()) {
    return reject_header(kBadType, "type", type_field);
  }
  const auto type = static_cast<BgpMessageType>(type_code);
  if (size < kHeaderSize + kMinBodySizes[type_code] ||
      size > (type == BgpMessageType::kKeepalive ? kHeaderSize : kMaxMessageSize)) {
    return reject_header(kBadLength, "length", size_field);
  }
  if (input.size() < size) return std::nullopt;
  return BgpMessage{type, input.substr(kHeaderSize, size - kHeaderSize), size};
}

BgpResult<BgpOpen> parse_bgp_open(std::string_view body) {
  if (body.size() < kOpenFixedSize) return reject_open(kMalformedOpen, "the OPEN is truncated");
  std::string_view parameters = body.substr(kOpenFixedSize);
  size_t declared_size = decode_integer(body.substr(kOpenFixedSize - 1, 1));
  // RFC 9072: this marker announces two-octet lengths, for the whole field and for each parameter.
  const bool is_extended = declared_size != 0 && parameters.size() >= 3 &&
                           decode_integer(parameters.substr(0, 1)) == kExtendedLengthParameter;
  if (is_extended) {
    declared_size = decode_integer(parameters.substr(1, 2));
    parameters.remove_prefix(3);
  }
  if (parameters.size() != declared_size) {
    return reject_open(kMalformedOpen, "the OPEN's parameter length is wrong");
  }
  if (body[0] != kVersion) {
    return reject_open(kUnsupportedVersion, "the version is not 4",
                       encode_bgp_integer(kVersion, 2));
  }
  BgpOpen open{.asn = Asn{decode_integer(body.substr(1, 2))},
               .hold_time = std::chrono::seconds(decode_integer(body.substr(3, 2))),
               .router_id = decode_integer(body.substr(5, 4)),
               .has_extended_lengths = is_extended};
  if (open.hold_time < 3s) {
    return reject_open(kUnacceptableHoldTime,
                       fmt::format("the hold time of {} s is below 3 s", open.hold_time.count()));
  }
  while (!parameters.empty()) {
    const auto parameter = take_triple(parameters, is_extended ? 2 : 1);
    if (!parameter) return reject_open(kMalformedOpen, "an optional parameter is truncated");
    if (parameter->first != kCapabilitiesParameter) {
      return reject_open(kUnsupportedParameter,
                         fmt::format("optional parameter {} is unsupported", parameter->first));
    }
    if (const auto result = parse_capabilities(parameter->second, open); !result) {
      return tl::make_unexpected(result.error());
    }
  }
  return open;
}

BgpResult<void> check_bgp_peer(const BgpOpen& local, const BgpOpen& peer, Asn expected_asn) {
  if (peer.asn != expected_asn) {
    return reject_open(kBadPeerAsn,
                       fmt::format("the router is in {}, not {}", peer.asn, expected_asn));
  }
  if (peer.router_id == 0 || (peer.asn == local.asn && peer.router_id == local.router_id)) {
    return reject_open(kBadRouterId, "the router's identifier is 0 or equals router_id");
  }
  if (!peer.has_ipv4_flowspec && !peer.has_ipv6_flowspec) {
    return reject_open(kUnsupportedCapability, "the router offers no FlowSpec address family",
                       encode_capabilities({.has_ipv4_flowspec = true, .has_ipv6_flowspec = true}));
  }
  if (!peer.has_four_octet_asn && local.asn.value > UINT16_MAX) {
    return reject_open(kUnsupportedCapability, "the router does not support four-octet ASNs",
                       encode_capabilities({.asn = local.asn, .has_four_octet_asn = true}));
  }
  return {};
}

std::string encode_bgp_open(const BgpOpen& open) {
  const uint32_t short_asn = open.asn.value > UINT16_MAX ? kTransitionAsn : open.asn.value;
  const size_t length_size = open.has_extended_lengths ? 2 : 1;
  const std::string parameters = encode_octets({kCapabilitiesParameter}) +
                                 prepend_length(encode_capabilities(open), length_size);
  const std::string marker =
      open.has_extended_lengths ? encode_octets({UINT8_MAX, kExtendedLengthParameter}) : "";
  return encode_message(BgpMessageType::kOpen, encode_octets({kVersion}) +
                                                   encode_bgp_integer(short_asn, 2) +
                                                   encode_bgp_integer(open.hold_time.count(), 2) +
                                                   encode_bgp_integer(open.router_id, 4) + marker +
                                                   prepend_length(parameters, length_size));
}

std::string encode_bgp_keepalive() {
  return encode_message(BgpMessageType::kKeepalive, "");
}

std::string encode_bgp_notification(const BgpNotification& notification) {
  return encode_message(
      BgpMessageType::kNotification,
      encode_octets({notification.code, notification.subcode}) + notification.data);
}

std::vector<TrafficFilter> partition_flow_filter(const TrafficFilter& filter) {
  const HeaderPattern& pattern = filter.pattern;
  std::vector<TrafficFilter> parts;
  // Excluded protocols and ports exclude each other.
  if (!pattern.excluded_protocols.empty()) {
    for (const FieldSet& protocols : partition_values(get_included_protocols(pattern), UINT8_MAX)) {
      std::vector<uint8_t>& excluded = parts.emplace_back(filter).pattern.excluded_protocols = {};
      for (uint16_t number = 0; number <= UINT8_MAX; ++number) {
        if (!contains_value(protocols, number)) excluded.push_back(number);
      }
    }
    return parts;
  }
  const auto partition_ports = [](bool has_single_port, const FieldSet& ports) {
    return has_single_port ? std::vector<FieldSet>{ports} : partition_values(ports, UINT16_MAX);
  };
  const bool has_source_port =
      filter.source_port || get_vector_definition(filter.vector, false).source_port;
  for (const FieldSet& source_ports : partition_ports(has_source_port, pattern.source_ports)) {
    for (const FieldSet& destination_ports :
         partition_ports(filter.destination_port.has_value(), pattern.destination_ports)) {
      HeaderPattern& part = parts.emplace_back(filter).pattern;
      part.source_ports = source_ports;
      part.destination_ports = destination_ports;
    }
  }
  return parts;
}

FlowNlri encode_flow_nlri(const TrafficFilter& filter, const std::optional<Prefix>& source,
                          bool selects_path_mtu_errors) {
  const bool is_ipv6 = filter.destination.address.is_ipv6;
  const auto vector = get_vector_definition(filter.vector, is_ipv6);
  // Components must be in increasing order of type.
  std::string nlri = encode_prefix(kDestinationPrefix, filter.destination);
  if (source) nlri += encode_prefix(kSourcePrefix, *source);
  nlri += encode_protocols(filter);
  nlri += encode_ports(kDestinationPortComponent, filter.destination_port,
                       filter.pattern.destination_ports);
  nlri += encode_ports(kSourcePortComponent,
                       filter.source_port ? filter.source_port : vector.source_port,
                       filter.pattern.source_ports);
  if (selects_path_mtu_errors) {
    nlri += is_ipv6 ? encode_equality(kIcmpType, 2)
                    : encode_equality(kIcmpType, 3) + encode_equality(kIcmpCode, 4);
  }
  nlri += encode_tcp_flags(vector, filter.pattern.tcp_flags);
  nlri += encode_packet_length(filter);
  nlri += encode_fragment_condition(get_fragment_condition(filter));
  if (nlri.size() < kMinLongNlriSize) return {prepend_length(nlri), filter.destination};
  return {encode_bgp_integer(0xf000 | nlri.size(), 2) + nlri, filter.destination};
}

std::string encode_flow_announcement(const FlowSpecPath& path, const FlowSpecAttributes& attributes,
                                     const BgpOrigin& origin) {
  // This attribute comes first (RFC 7606). It has an empty next hop and a reserved octet.
  std::string bytes =
      encode_attribute(kReachableNlri, encode_family(path.nlri.is_ipv6()) + encode_octets({0, 0}) +
                                           encode_path(path));
  bytes += encode_attribute(kOrigin, encode_octets({0}));
  if (origin.external_local_asn) {
    bytes += encode_attribute(kAsPath, encode_octets({kAsSequence, 1}) +
                                           encode_bgp_integer(origin.external_local_asn->value,
                                                              origin.has_four_octet_asn ? 4 : 2));
  } else {
    bytes += encode_attribute(kAsPath, "");
    bytes += encode_attribute(kLocalPreference, encode_bgp_integer(kDefaultLocalPreference, 4));
  }
  std::set<std::string> extended = attributes.communities.extended;
  if (const FlowAction& rate = attributes.rate) {
    extended.insert(
        encode_bgp_integer(rate->is_packet_rate ? kPacketRateAction : kByteRateAction, 2) +
        encode_bgp_integer(0, 2) +
        encode_bgp_integer(std::bit_cast<uint32_t>(rate->units_per_s), 4));
  }
  return encode_update(
      bytes + encode_communities(kCommunities, attributes.communities.standard) +
      encode_communities(kExtendedCommunities, extended) +
      encode_communities(kIpv6ExtendedCommunities, attributes.communities.ipv6_extended) +
      encode_communities(kLargeCommunities, attributes.communities.large));
}

std::string encode_flow_withdrawal(const FlowSpecPath& path) {
  return encode_update(
      encode_attribute(kUnreachableNlri, encode_family(path.nlri.is_ipv6()) + encode_path(path)));
}

std::string encode_end_of_rib(bool is_ipv6) {
  return encode_update(encode_attribute(kUnreachableNlri, encode_family(is_ipv6)));
}

}  // namespace bifrost
