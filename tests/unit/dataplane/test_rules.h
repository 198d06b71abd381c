#pragma once

#include <rapidcheck.h>

#include "lease/rule.h"

namespace bifrost {

inline Rule make_rule(const std::string& destination, TimePoint expiry) {
  return {
      .match = {{"edge"}, wire::DIRECTION_IN, {*parse_prefix(destination), wire::VECTOR_TCP_SYN}},
      .rate = {225},
      .expiry = expiry,
      .annotations = {"incident AAAA"}};
}

// Call inside rc::check.
inline Rule generate_rule(TimePoint expiry) {
  Rule rule = make_rule(*rc::gen::element<std::string>("198.18.0.0/22", "2001:db8::1"), expiry);
  rule.match.direction = *rc::gen::element(wire::DIRECTION_IN, wire::DIRECTION_OUT);
  rule.rate.pps = (1 + *rc::gen::arbitrary<uint16_t>()) / 7.0;
  TrafficFilter& filter = rule.match.filter;
  filter.vector = static_cast<Vector>(*rc::gen::inRange(0, wire::Vector_ARRAYSIZE));
  for (auto* field : {&filter.source_port, &filter.destination_port, &filter.upper_layer_length}) {
    *field = *rc::gen::arbitrary<uint16_t>();
    if (!validate_filter(filter) || *rc::gen::arbitrary<bool>()) field->reset();
  }
  const bool is_ipv6 = filter.destination.address.is_ipv6;
  const std::vector<Prefix> networks = {
      *parse_prefix(is_ipv6 ? "2001:db8:1::/48" : "192.0.2.0/24"),
      *parse_prefix(is_ipv6 ? "2001:db8:7::/48" : "203.0.113.0/24")};
  const auto set_field = [&](auto& field, const auto& value) {
    field = value;
    if (!validate_filter(filter) || *rc::gen::arbitrary<bool>())
      field = std::decay_t<decltype(field)>();
  };
  set_field(filter.pattern.sources, networks);
  set_field(filter.pattern.excluded_sources,
            std::vector{make_prefix(networks[0].address, networks[0].length + 1)});
  set_field(filter.pattern.protocol, *rc::gen::element(kProtocolTcp, kProtocolUdp));
  set_field(filter.pattern.upper_layer_lengths, FieldRange{20, *rc::gen::arbitrary<uint16_t>()});
  set_field(filter.pattern.tcp_flags, *rc::gen::arbitrary<uint8_t>());
  set_field(filter.pattern.tcp_window, *rc::gen::arbitrary<uint16_t>());
  set_field(filter.pattern.ttls, FieldRange{*rc::gen::arbitrary<uint8_t>(), 255});
  const auto generate_ports = [] {
    return *rc::gen::element(FieldSet{{80, 80}}, FieldSet{{53, 53}, {1024, 1025}},
                             FieldSet{{0, 80}},
                             complement_ranges(FieldSet{{79, 79}, {1025, 1025}}));
  };
  set_field(filter.pattern.source_ports, generate_ports());
  set_field(filter.pattern.destination_ports, generate_ports());
  set_field(filter.pattern.excluded_protocols, std::vector<uint8_t>{kProtocolIcmp, kProtocolUdp});
  set_field(filter.pattern.is_fragment, *rc::gen::arbitrary<bool>());
  set_field(rule.bit_rate, BitRate{1e6});
  if (filter.vector == wire::VECTOR_TCP_SYN) {
    set_field(rule.classes,
              *rc::gen::element(ClientClasses{{1000}}, ClientClasses{{}, {0.5}, networks},
                                ClientClasses{{1000}, {2000}, networks}));
  }
  return rule;
}

}  // namespace bifrost
