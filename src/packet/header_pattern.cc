#include "packet/header_pattern.h"

#include <fmt/format.h>

#include <algorithm>
#include <limits>

#include "common/protocol_limits.h"

namespace bifrost {
namespace {

using WirePrefixes = google::protobuf::RepeatedPtrField<wire::Prefix>;

constexpr int get_source_network_length(bool is_ipv6) {
  return is_ipv6 ? 48 : 24;
}

bool contains_source(const std::vector<Prefix>& prefixes, const DigestInput& input) {
  const IpAddress source = input.get_source();
  return std::ranges::any_of(prefixes,
                             [&](const Prefix& prefix) { return prefix.contains(source); });
}

Result<> validate_sources(const std::vector<Prefix>& sources, bool is_ipv6, std::string_view name) {
  if (sources.size() > HeaderPattern::kMaxSourceCount) {
    return make_input_error("{} has {} prefixes, but the limit is {}", name, sources.size(),
                            HeaderPattern::kMaxSourceCount);
  }
  for (const Prefix& source : sources) {
    if (source.address.is_ipv6 != is_ipv6) {
      return make_input_error("{} in {} is not of the destination's address family", source, name);
    }
  }
  if (normalize_prefixes(sources) != sources) {
    return make_input_error("the prefixes of {} must be sorted and disjoint", name);
  }
  return {};
}

Result<> validate_range(const std::optional<FieldRange>& range, uint16_t max,
                        std::string_view name) {
  if (!range || (range->min <= range->max && range->max <= max)) return {};
  return make_input_error("{} {}-{} is not a range within 0-{}", name, range->min, range->max, max);
}

bool contains_port(const FieldSet& ports, std::optional<uint16_t> port) {
  return ports.empty() || (port && contains_value(ports, *port));
}

Result<> validate_ports(const FieldSet& ports, std::optional<uint8_t> protocol,
                        std::string_view name) {
  if (ports.empty()) return {};
  if (protocol != kProtocolTcp && protocol != kProtocolUdp) {
    return make_input_error("{} requires a TCP or UDP vector, or protocol 6 or 17", name);
  }
  if (ports.size() > HeaderPattern::kMaxPortRangeCount) {
    return make_input_error("{} has {} ranges, but the limit is {}", name, ports.size(),
                            HeaderPattern::kMaxPortRangeCount);
  }
  for (const FieldRange range : ports) BIFROST_TRY(validate_range(range, UINT16_MAX, name));
  if (normalize_ranges(ports) != ports) {
    return make_input_error("the ranges of {} must be sorted, and neither overlap nor touch", name);
  }
  return {};
}

Result<> validate_excluded_protocols(const std::vector<uint8_t>& excluded,
                                     std::optional<uint8_t> protocol) {
  if (protocol && !excluded.empty()) {
    return make_input_error("excluded_protocols requires a filter without a protocol");
  }
  if (excluded.size() > HeaderPattern::kMaxExcludedProtocolCount ||
      std::ranges::adjacent_find(excluded, std::greater_equal()) != excluded.end()) {
    return make_input_error("excluded_protocols must be up to {} ascending numbers",
                            HeaderPattern::kMaxExcludedProtocolCount);
  }
  return {};
}

// "53 or 1024-2047", or "not 51820" if that is shorter.
std::string format_ports(const FieldSet& ports) {
  const FieldSet others = complement_ranges(ports);
  const bool is_exclusion = !others.empty() && others.size() < ports.size();
  std::vector<std::string> parts;
  for (const auto [min, max] : is_exclusion ? others : ports) {
    parts.push_back(min == max ? std::to_string(min) : fmt::format("{}-{}", min, max));
  }
  return fmt::format("{}{}", is_exclusion ? "not " : "", fmt::join(parts, " or "));
}

template <typename Field>
Result<std::optional<Field>> read_pattern_field(bool is_present, uint32_t value,
                                                std::string_view name) {
  constexpr uint32_t kMax = std::numeric_limits<Field>::max();
  if (value > kMax) return make_input_error("{} {} exceeds {}", name, value, kMax);
  return is_present ? std::optional(static_cast<Field>(value)) : std::nullopt;
}

Result<std::optional<FieldRange>> read_range(bool is_present,
                                             const wire::HeaderPattern::Range& range,
                                             std::string_view name) {
  if (!is_present) return std::nullopt;
  BIFROST_ASSIGN(const auto min, read_pattern_field<uint16_t>(true, range.min(), name));
  BIFROST_ASSIGN(const auto max, read_pattern_field<uint16_t>(true, range.max(), name));
  return FieldRange{min.value_or(0), max.value_or(0)};
}

void write_range(const FieldRange& range, wire::HeaderPattern::Range& message) {
  message.set_min(range.min);
  message.set_max(range.max);
}

Result<FieldSet> read_ports(
    const google::protobuf::RepeatedPtrField<wire::HeaderPattern::Range>& messages,
    std::string_view name) {
  FieldSet ports;
  for (const wire::HeaderPattern::Range& message : messages) {
    BIFROST_ASSIGN(const auto range, read_range(true, message, name));
    ports.push_back(range.value_or(FieldRange{}));
  }
  return ports;
}

Result<> read_extension(const wire::HeaderPattern::Extension& message, HeaderPattern& pattern) {
  BIFROST_ASSIGN(pattern.source_ports, read_ports(message.source_ports(), "source_ports"));
  BIFROST_ASSIGN(pattern.destination_ports,
                 read_ports(message.destination_ports(), "destination_ports"));
  for (const uint32_t number : message.excluded_protocols()) {
    BIFROST_ASSIGN(const auto protocol,
                   read_pattern_field<uint8_t>(true, number, "excluded_protocols"));
    pattern.excluded_protocols.push_back(protocol.value_or(0));
  }
  if (message.has_is_fragment()) pattern.is_fragment = message.is_fragment();
  return {};
}

void write_extension(const HeaderPattern& pattern, wire::HeaderPattern::Extension& message) {
  for (const FieldRange range : pattern.source_ports) {
    write_range(range, *message.add_source_ports());
  }
  for (const FieldRange range : pattern.destination_ports) {
    write_range(range, *message.add_destination_ports());
  }
  for (const uint8_t protocol : pattern.excluded_protocols) {
    message.add_excluded_protocols(protocol);
  }
  if (pattern.is_fragment) message.set_is_fragment(*pattern.is_fragment);
}

Result<std::vector<Prefix>> read_prefixes(const WirePrefixes& messages) {
  std::vector<Prefix> prefixes;
  for (const wire::Prefix& message : messages) {
    BIFROST_ASSIGN(prefixes.emplace_back(), from_wire(message));
  }
  return prefixes;
}

}  // namespace

bool HeaderPattern::matches(const DigestInput& input) const {
  return (!protocol || protocol == input.get_protocol()) &&
         (!upper_layer_lengths || upper_layer_lengths->contains(input.get_upper_layer_length())) &&
         (!tcp_flags || tcp_flags == input.get_tcp_flags()) &&
         (!tcp_window || tcp_window == input.get_tcp_window()) &&
         contains_port(source_ports, input.get_source_port()) &&
         contains_port(destination_ports, input.get_destination_port()) &&
         std::ranges::count(excluded_protocols, input.get_protocol()) == 0 &&
         (!is_fragment || is_fragment == input.is_fragment()) &&
         (sources.empty() || contains_source(sources, input)) &&
         (excluded_sources.empty() || !contains_source(excluded_sources, input));
}

Result<> validate_pattern(const HeaderPattern& pattern, bool is_ipv6,
                          std::optional<uint8_t> vector_protocol) {
  BIFROST_TRY(validate_sources(pattern.sources, is_ipv6, "sources"));
  BIFROST_TRY(validate_sources(pattern.excluded_sources, is_ipv6, "excluded_sources"));
  BIFROST_TRY(validate_range(pattern.upper_layer_lengths, UINT16_MAX, "upper_layer_lengths"));
  BIFROST_TRY(validate_range(pattern.ttls, UINT8_MAX, "ttls"));
  if (pattern.protocol && vector_protocol) {
    return make_input_error("protocol {} requires a vector that implies no protocol",
                            *pattern.protocol);
  }
  const std::optional<uint8_t> protocol = vector_protocol ? vector_protocol : pattern.protocol;
  if ((pattern.tcp_flags || pattern.tcp_window) && protocol != kProtocolTcp) {
    return make_input_error("tcp_flags and tcp_window require a TCP vector or protocol 6");
  }
  BIFROST_TRY(validate_ports(pattern.source_ports, protocol, "source_ports"));
  BIFROST_TRY(validate_ports(pattern.destination_ports, protocol, "destination_ports"));
  return validate_excluded_protocols(pattern.excluded_protocols, protocol);
}

std::vector<Prefix> normalize_prefixes(std::vector<Prefix> prefixes) {
  std::ranges::sort(prefixes);
  std::vector<Prefix> disjoint;
  for (const Prefix& prefix : prefixes) {
    if (disjoint.empty() || !disjoint.back().contains(prefix)) disjoint.push_back(prefix);
  }
  return disjoint;
}

wire::HeaderPattern to_wire(const HeaderPattern& pattern) {
  wire::HeaderPattern message;
  for (const Prefix& source : pattern.sources) *message.add_sources() = to_wire(source);
  for (const Prefix& source : pattern.excluded_sources) {
    *message.add_excluded_sources() = to_wire(source);
  }
  if (pattern.protocol) message.set_protocol(*pattern.protocol);
  if (pattern.upper_layer_lengths) {
    write_range(*pattern.upper_layer_lengths, *message.mutable_upper_layer_lengths());
  }
  if (pattern.tcp_flags) message.set_tcp_flags(*pattern.tcp_flags);
  if (pattern.tcp_window) message.set_tcp_window(*pattern.tcp_window);
  if (pattern.ttls) write_range(*pattern.ttls, *message.mutable_ttls());
  if (pattern.is_extended()) write_extension(pattern, *message.mutable_extension());
  return message;
}

Result<HeaderPattern> from_wire(const wire::HeaderPattern& message) {
  HeaderPattern pattern;
  BIFROST_ASSIGN(pattern.sources, read_prefixes(message.sources()));
  BIFROST_ASSIGN(pattern.excluded_sources, read_prefixes(message.excluded_sources()));
  BIFROST_ASSIGN(pattern.protocol, read_pattern_field<uint8_t>(message.has_protocol(),
                                                               message.protocol(), "protocol"));
  BIFROST_ASSIGN(pattern.upper_layer_lengths,
                 read_range(message.has_upper_layer_lengths(), message.upper_layer_lengths(),
                            "upper_layer_lengths"));
  BIFROST_ASSIGN(pattern.tcp_flags, read_pattern_field<uint8_t>(message.has_tcp_flags(),
                                                                message.tcp_flags(), "tcp_flags"));
  BIFROST_ASSIGN(
      pattern.tcp_window,
      read_pattern_field<uint16_t>(message.has_tcp_window(), message.tcp_window(), "tcp_window"));
  BIFROST_ASSIGN(pattern.ttls, read_range(message.has_ttls(), message.ttls(), "ttls"));
  BIFROST_TRY(read_extension(message.extension(), pattern));
  return pattern;
}

std::string to_string(const HeaderPattern& pattern) {
  std::vector<std::string> parts;
  if (!pattern.sources.empty()) {
    parts.push_back(fmt::format("from {}", fmt::join(pattern.sources, " or ")));
  }
  if (!pattern.excluded_sources.empty()) {
    parts.push_back(fmt::format("not from {}", fmt::join(pattern.excluded_sources, " or ")));
  }
  if (pattern.protocol) parts.push_back(fmt::format("protocol {}", *pattern.protocol));
  if (const auto& range = pattern.upper_layer_lengths) {
    parts.push_back(fmt::format("length {}-{}", range->min, range->max));
  }
  if (pattern.tcp_flags) parts.push_back(fmt::format("flags {:#04x}", *pattern.tcp_flags));
  if (pattern.tcp_window) parts.push_back(fmt::format("window {}", *pattern.tcp_window));
  if (pattern.ttls) parts.push_back(fmt::format("TTL {}-{}", pattern.ttls->min, pattern.ttls->max));
  if (!pattern.source_ports.empty()) {
    parts.push_back("source port " + format_ports(pattern.source_ports));
  }
  if (!pattern.destination_ports.empty()) {
    parts.push_back("destination port " + format_ports(pattern.destination_ports));
  }
  if (!pattern.excluded_protocols.empty()) {
    parts.push_back(fmt::format("protocol not {}", fmt::join(pattern.excluded_protocols, " or ")));
  }
  if (pattern.is_fragment) parts.emplace_back(*pattern.is_fragment ? "fragments" : "no fragments");
  return fmt::format("{}", fmt::join(parts, ", "));
}

Prefix get_source_network(const IpAddress& address) {
  return make_prefix(address, get_source_network_length(address.is_ipv6));
}

wire::SourceNetworks encode_source_networks(std::span<const Prefix> networks) {
  wire::SourceNetworks message;
  for (const Prefix& network : networks) {
    message.set_is_ipv6(network.address.is_ipv6);
    const auto bytes = network.address.get_bytes().first(network.length / 8);
    message.mutable_addresses()->append(bytes.begin(), bytes.end());
  }
  return message;
}

Result<std::vector<Prefix>> decode_source_networks(const wire::SourceNetworks& message) {
  const int length = get_source_network_length(message.is_ipv6());
  const size_t size = length / 8;
  const std::string& addresses = message.addresses();
  if (addresses.size() % size != 0 || addresses.size() / size > kMaxVerifiedSourceCount) {
    return make_input_error("source networks have {} bytes: expected up to {} entries of {}",
                            addresses.size(), kMaxVerifiedSourceCount, size);
  }
  std::vector<Prefix> networks(addresses.size() / size, {{message.is_ipv6()}, length});
  for (size_t index = 0; index < networks.size(); ++index) {
    std::copy_n(&addresses[index * size], size, networks[index].address.bytes.begin());
  }
  return networks;
}

}  // namespace bifrost
