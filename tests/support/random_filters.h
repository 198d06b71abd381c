// Random filters with every condition, and the packets that tell any two of them apart.
#pragma once

#include <random>
#include <vector>

#include "packet/packet_builder.h"
#include "packet/traffic_filter.h"

namespace bifrost {

struct GeneratedPacket {
  DigestInput input;
  uint8_t ttl = 0;
};

class FilterGenerator {
 public:
  explicit FilterGenerator(bool is_ipv6)
      : is_ipv6_(is_ipv6),
        hosts_{*parse_prefix(is_ipv6 ? "2001:db8::" : "198.18.0.0"),
               *parse_prefix(is_ipv6 ? "2001:db8::1" : "198.18.0.1"),
               *parse_prefix(is_ipv6 ? "2001:db8::2" : "198.18.0.2")},
        network_(find_common_prefix(hosts_[0], hosts_[1])) {}

  // Returns a valid filter.
  TrafficFilter generate_filter() {
    TrafficFilter filter{choose<Prefix>({hosts_[0], network_}),
                         static_cast<Vector>(random_() % wire::Vector_ARRAYSIZE)};
    if (random_() % 4 == 0) filter.vector = wire::VECTOR_ANY;
    const auto add_condition =
        [&]<typename T>(T& field, std::initializer_list<std::type_identity_t<T>> values) {
          if (random_() % 7 != 0) return;
          field = choose(values);
          if (!validate_filter(filter)) field = {};
        };
    HeaderPattern& pattern = filter.pattern;
    const std::initializer_list<FieldSet> port_sets = {
        {{53, 53}}, {{53, 1023}}, {{0, UINT16_MAX}}, complement_ranges(FieldSet{{53, 53}})};
    const std::initializer_list<std::vector<Prefix>> source_lists = {
        {hosts_[0]}, {hosts_[0], hosts_[1]}, {network_}};
    add_condition(pattern.protocol, {kProtocolTcp, kProtocolUdp});
    add_condition(pattern.excluded_protocols, {{kProtocolTcp}, {kProtocolTcp, kProtocolUdp}});
    add_condition(filter.source_port, {53});
    add_condition(filter.destination_port, {53});
    add_condition(filter.upper_layer_length, {20});
    add_condition(pattern.upper_layer_lengths, {FieldRange{0, 20}, FieldRange{20, UINT16_MAX}});
    add_condition(pattern.source_ports, port_sets);
    add_condition(pattern.destination_ports, port_sets);
    add_condition(pattern.sources, source_lists);
    add_condition(pattern.excluded_sources, source_lists);
    add_condition(pattern.tcp_flags, {kTcpFlagSyn});
    add_condition(pattern.tcp_window, {0});
    add_condition(pattern.ttls, {FieldRange{0, 64}});
    add_condition(pattern.is_fragment, {false, true});
    return filter;
  }

  // Returns whole packets and fragments with a complete upper-layer header, in each combination of
  // the intervals that generate_filter() distinguishes.
  std::vector<PacketSpec> list_specs() const {
    std::vector<PacketSpec> specs(1);
    const auto vary_field = [&]<typename T>(T PacketSpec::* field,
                                            std::initializer_list<std::type_identity_t<T>> values,
                                            bool needs_tcp = false) {
      std::vector<PacketSpec> varied;
      for (PacketSpec spec : specs) {
        for (const T& value : values) {
          spec.*field = value;
          varied.push_back(spec);
          if (needs_tcp && spec.protocol != kProtocolTcp) break;
        }
      }
      specs = std::move(varied);
    };
    vary_field(&PacketSpec::protocol,
               {kProtocolTcp, kProtocolUdp, is_ipv6_ ? kProtocolIcmpv6 : kProtocolIcmp, 47});
    vary_field(&PacketSpec::tcp_flags, {0x00, 0x02, 0x03, 0x04, 0x10, 0x12}, true);
    vary_field(&PacketSpec::tcp_window, {0, 512}, true);
    vary_field(&PacketSpec::source_port, {53, 1023, 1024});
    vary_field(&PacketSpec::destination_port, {53, 1023, 1024});
    vary_field(&PacketSpec::source, {hosts_[0].address, hosts_[1].address, hosts_[2].address});
    vary_field(&PacketSpec::destination, {hosts_[0].address, hosts_[1].address});
    vary_field(&PacketSpec::ttl, {64, 65});
    for (size_t index = 0, count = specs.size(); index < count; ++index) {
      PacketSpec fragment = specs[index];
      fragment.has_more_fragments = true;
      specs.push_back(fragment);
      fragment.fragment_offset = 100;
      specs.push_back(fragment);
    }
    return specs;
  }

  // Returns list_specs() with each length that matters, including those that cut the header.
  std::vector<GeneratedPacket> list_packets() const {
    std::vector<GeneratedPacket> packets;
    for (const PacketSpec& spec : list_specs()) {
      const DigestInput whole = build_digest_input(spec);
      for (const uint16_t length : {3, 4, 14, 16, 20, 21}) {
        DigestInput input = whole;
        store_big_u16(&input.bytes[DigestInput::kLengthOffset], length);
        for (size_t offset = length; offset < DigestInput::kUpperLayerSize; ++offset) {
          input.bytes[DigestInput::kUpperLayerOffset + offset] = 0;
        }
        packets.push_back({input, spec.ttl});
      }
    }
    return packets;
  }

 private:
  template <typename T>
  T choose(std::initializer_list<T> values) {
    return values.begin()[random_() % values.size()];
  }

  bool is_ipv6_;
  std::array<Prefix, 3> hosts_;
  Prefix network_;  // Of the first two hosts.
  std::mt19937 random_{1};
};

}  // namespace bifrost
