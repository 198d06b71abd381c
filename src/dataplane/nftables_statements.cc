#include "dataplane/nftables_statements.h"

#include <algorithm>
#include <cmath>
#include <map>

#include "dataplane/client_allowances.h"
#include "packet/filter_algebra.h"

namespace bifrost {
namespace {

// A set, because nftables 1.0.6 wrongly merges != comparisons of adjacent header fields into one.
constexpr std::string_view kIpv6ExtensionHeaders = "{ 0, 43, 44, 60 }";

constexpr int kMaxPayloadOffset = 255;   // Older kernels reject a larger one.
constexpr int kMaxListedSizeField = 31;  // An extension header of 256 bytes.

std::string_view get_ip_header_name(const TrafficFilter& filter) {
  return filter.destination.address.is_ipv6 ? "ip6" : "ip";
}

std::string format_nftables_range(FieldRange range, int offset = 0) {
  const int min = std::min<int>(range.min + offset, UINT16_MAX);
  const int max = std::min<int>(range.max + offset, UINT16_MAX);
  return min == max ? std::to_string(min) : fmt::format("{}-{}", min, max);
}

std::string format_port_condition(std::string_view field, const FieldSet& ports) {
  std::vector<std::string> ranges;
  for (const FieldRange range : ports) ranges.push_back(format_nftables_range(range));
  return ports.empty() ? "" : fmt::format(" th {} {{ {} }}", field, fmt::join(ranges, ", "));
}

// nftables cannot subtract, so a set lists the payload lengths for each size of one extension
// header. Behind several, a packet is exempt only if its length is certainly outside `lengths`, so
// that adding them does not evade the limit.
void add_extension_length_exemptions(FieldRange lengths, std::vector<std::string>& exemptions) {
  if (lengths.min > 0) exemptions.push_back(fmt::format("ip6 length < {}", lengths.min));
  if (lengths.max <= kMaxPayloadOffset) {
    // Holds if the upper layer has a byte at this offset.
    exemptions.push_back(fmt::format("exthdr frag missing @th,{},8 <= 255", 8 * lengths.max));
  }
  std::vector<std::string> elements;
  for (int size_field = 0; size_field <= kMaxListedSizeField; ++size_field) {
    elements.push_back(
        fmt::format("{} . {}", size_field, format_nftables_range(lengths, 8 * (size_field + 1))));
  }
  for (const auto& [protocol, name] : {std::pair(0, "hbh"), {43, "rt"}, {60, "dst"}}) {
    exemptions.push_back(fmt::format(
        "ip6 nexthdr {0} {1} nexthdr != {2} {1} hdrlength <= {3} {1} hdrlength . ip6 length != {{ "
        "{4} }}",
        protocol, name, kIpv6ExtensionHeaders, kMaxListedSizeField, fmt::join(elements, ", ")));
  }
}

void add_length_exemptions(const TrafficFilter& filter, FieldRange lengths,
                           std::vector<std::string>& exemptions) {
  const auto add_exemption = [&](std::string_view headers, int header_size) {
    exemptions.push_back(fmt::format("{} {} length != {}", headers, get_ip_header_name(filter),
                                     format_nftables_range(lengths, header_size)));
  };
  if (filter.destination.address.is_ipv6) {
    add_exemption(fmt::format("ip6 nexthdr != {}", kIpv6ExtensionHeaders), 0);
    add_exemption(fmt::format("ip6 nexthdr 44 frag nexthdr != {}", kIpv6ExtensionHeaders), 8);
    add_extension_length_exemptions(lengths, exemptions);
  } else {
    for (int word_count = 5; word_count <= 15; ++word_count) {
      add_exemption(fmt::format("ip hdrlength {}", word_count), 4 * word_count);
    }
  }
}

// A probe gives an IPv6 packet the protocol of an extension header that overruns it, whereas
// "meta l4proto" skips that header or has no value. Returns nftables' name of such a protocol.
std::optional<std::string_view> find_extension_header(const TrafficFilter& filter) {
  static const std::map<uint8_t, std::string_view> names = {
      {0, "hbh"}, {43, "rt"}, {44, "frag"}, {60, "dst"}};
  if (!filter.destination.address.is_ipv6 || !filter.pattern.protocol) return std::nullopt;
  const auto name = names.find(*filter.pattern.protocol);
  return name == names.end() ? std::nullopt : std::optional(name->second);
}

// Returns conditions of which any one exempts a packet from the limit.
std::vector<std::string> build_exemptions(const TrafficFilter& filter,
                                          const VectorDefinition& vector) {
  const bool is_ipv6 = filter.destination.address.is_ipv6;
  const HeaderPattern& pattern = filter.pattern;
  std::vector<std::string> exemptions;
  const std::optional<bool> is_fragment = vector.requires_fragment ? true : pattern.is_fragment;
  if (is_fragment == true && is_ipv6) {
    // nftables reads only the first fragment header, and a real one may follow an atomic one.
    exemptions = {"exthdr frag missing",
                  fmt::format("frag frag-off 0 frag more-fragments 0 frag nexthdr != {}",
                              kIpv6ExtensionHeaders)};
  } else if (is_fragment == true) {
    exemptions = {"ip frag-off & 0x3fff == 0"};
  } else if (is_fragment == false) {
    exemptions = {is_ipv6 ? "frag more-fragments 1" : "ip frag-off & 0x2000 != 0"};
  }
  if (!pattern.excluded_protocols.empty()) {
    exemptions.push_back(
        fmt::format("meta l4proto {{ {} }}", fmt::join(pattern.excluded_protocols, ", ")));
  }
  if (is_fragment == false || get_required_header_size(filter) > 0) {
    exemptions.emplace_back(is_ipv6 ? "frag frag-off != 0" : "ip frag-off & 0x1fff != 0");
  }
  if (const auto header = find_extension_header(filter)) {
    exemptions.push_back(fmt::format("ip6 nexthdr != {}", kIpv6ExtensionHeaders));
    exemptions.push_back(fmt::format("meta l4proto != 255 exthdr {} missing", *header));
    if (header == "frag") exemptions.emplace_back("frag id != 0");  // The header is whole.
  }
  if (!pattern.excluded_sources.empty()) {
    exemptions.push_back(fmt::format("{} saddr {{ {} }}", get_ip_header_name(filter),
                                     fmt::join(pattern.excluded_sources, ", ")));
  }
  if (const auto length = filter.upper_layer_length) {
    add_length_exemptions(filter, {*length, *length}, exemptions);
  }
  if (const auto lengths = pattern.upper_layer_lengths) {
    add_length_exemptions(filter, *lengths, exemptions);
  }
  return exemptions;
}

std::string build_conditions(const TrafficFilter& filter, const VectorDefinition& vector) {
  const HeaderPattern& pattern = filter.pattern;
  std::string text;
  if (!pattern.sources.empty()) {
    text += fmt::format(" {} saddr {{ {} }}", get_ip_header_name(filter),
                        fmt::join(pattern.sources, ", "));
  }
  if (pattern.ttls) {
    text += filter.destination.address.is_ipv6 ? " ip6 hoplimit " : " ip ttl ";
    text += format_nftables_range(*pattern.ttls);
  }
  if (const auto protocol = get_protocol(filter); protocol && !find_extension_header(filter)) {
    text += fmt::format(" meta l4proto {}", *protocol);
  }
  if (vector.tcp_flags_mask) {
    text +=
        fmt::format(" tcp flags & {:#x} == {:#x}", vector.tcp_flags_mask, vector.tcp_flags_value);
  }
  if (pattern.tcp_flags) text += fmt::format(" tcp flags == {:#x}", *pattern.tcp_flags);
  if (pattern.tcp_window) text += fmt::format(" tcp window {}", *pattern.tcp_window);
  if (const auto port = filter.source_port ? filter.source_port : vector.source_port) {
    text += fmt::format(" th sport {}", *port);
  }
  if (filter.destination_port) text += fmt::format(" th dport {}", *filter.destination_port);
  return text + format_port_condition("sport", pattern.source_ports) +
         format_port_condition("dport", pattern.destination_ports);
}

// Rates are integers, so a low one is given per minute.
std::string format_nftables_rate(PacketRate rate, double burst_size) {
  const bool is_per_minute = rate.pps < 1000;
  return fmt::format("{:.0f}/{} burst {:.0f} packets",
                     std::ceil(is_per_minute ? 60 * rate.pps : rate.pps),
                     is_per_minute ? "minute" : "second", burst_size);
}

// The kernel's bucket holds 1 s of the rate in addition to `burst`, which fits any packet.
std::string format_nftables_rate(BitRate rate) {
  return fmt::format("{:.0f} bytes/second burst {} bytes", std::ceil(rate.bps / kBitsPerByte),
                     UINT16_MAX);
}

// With the fields themselves as the key, "nft list ruleset" of nftables 1.0.6 aborts.
std::string format_syn_key(const NftablesRule& entry) {
  return fmt::format(
      "jhash {0} saddr . {0} daddr . tcp sport . tcp dport . tcp sequence mod {1} seed {2:#x}",
      get_ip_header_name(entry.rule.match.filter), UINT32_MAX, entry.id & UINT32_MAX);
}

// An update of a full set ends its statement, so the recent set is never the fuller one.
std::string format_syn_updates(const NftablesRule& entry) {
  return fmt::format("update @{1} {{ {0} }} update @{2} {{ {0} }}", format_syn_key(entry),
                     entry.get_object_name("seen"), entry.get_object_name("recent"));
}

// A SYN is a retransmission if it is in the seen set but no longer in the recent one. Every SYN
// restarts both timeouts, so a flood of identical packets never enters the class.
void add_retransmission_statements(const NftablesRule& entry, PacketRate rate,
                                   std::vector<std::string>& statements) {
  statements.push_back(fmt::format("{0} @{1} {0} != @{2} {3} limit rate {4} return",
                                   format_syn_key(entry), entry.get_object_name("seen"),
                                   entry.get_object_name("recent"), format_syn_updates(entry),
                                   format_nftables_rate(rate, get_class_burst_size(rate))));
  statements.push_back(format_syn_updates(entry));
}

// A SYN that one rule drops never reaches the later ones, to which its retransmission would be new.
void add_sibling_updates(const NftablesRule& entry, const NftablesRules& rules,
                         std::vector<std::string>& statements) {
  const RuleMatch& own = entry.rule.match;
  if (!has_class(entry.rule, kFeatureRetransmittedClass) || own.is_count_only) return;
  for (const auto& [match, sibling] : rules) {
    if (has_class(sibling.rule, kFeatureRetransmittedClass) && match.link == own.link &&
        match.direction == own.direction &&
        get_precedence(match.filter) <= get_precedence(own.filter) && match != own &&
        intersects(match.filter, own.filter)) {
      statements.push_back(fmt::format("{} daddr {} {}", get_ip_header_name(own.filter),
                                       match.filter.destination, format_syn_updates(sibling)));
    }
  }
}

}  // namespace

std::vector<std::string> build_match_statements(const NftablesRule& entry) {
  const RuleMatch& match = entry.rule.match;
  const auto vector =
      get_vector_definition(match.filter.vector, match.filter.destination.address.is_ipv6);
  std::vector<std::string> statements = build_exemptions(match.filter, vector);
  if (!entry.rule.source_macs.empty()) {
    statements.push_back(
        fmt::format("ether saddr != {{ {} }}", fmt::join(format_source_macs(entry.rule), ", ")));
  }
  // No forwarded packet has this hop limit.
  if (match.direction == wire::DIRECTION_OUT && match.filter.destination.address.is_ipv6) {
    statements.emplace_back(
        "ip6 hoplimit 255 icmpv6 type { nd-neighbor-solicit, nd-neighbor-advert }");
  }
  for (std::string& statement : statements) statement += " return";
  statements.push_back(fmt::format("{0} @{1}{2} goto {3} comment \"{1}\"",
                                   match.direction == wire::DIRECTION_IN ? "iifname" : "oifname",
                                   entry.gate, build_conditions(match.filter, vector),
                                   entry.get_object_name("limit")));
  return statements;
}

std::vector<std::string> build_limit_statements(const NftablesRule& entry,
                                                const NftablesRules& rules) {
  const std::optional<ClientClasses>& classes = entry.rule.classes;
  const bool is_ipv6 = entry.rule.match.filter.destination.address.is_ipv6;
  std::vector<std::string> statements;
  if (classes && classes->retransmitted_rate.pps > 0) {
    add_retransmission_statements(entry, classes->retransmitted_rate, statements);
  }
  if (classes && classes->verified_rate.pps > 0) {
    statements.push_back(
        fmt::format("{} @{} limit rate {} return",
                    is_ipv6 ? "ip6 saddr & ffff:ffff:ffff::" : "ip saddr & 255.255.255.0",
                    entry.get_object_name("verified"),
                    format_nftables_rate(classes->verified_rate,
                                         get_class_burst_size(classes->verified_rate))));
  }
  // Each statement with a limit has a token bucket of its own.
  const Rule& rule = entry.rule;
  const std::string pass = fmt::format(
      "limit rate {}{} return", format_nftables_rate(rule.rate, get_rule_burst_size(rule.rate)),
      rule.bit_rate ? " limit rate " + format_nftables_rate(*rule.bit_rate) : "");
  const std::string drop =
      fmt::format("counter name {0} {1} comment \"{0}\"", entry.get_object_name("rule"),
                  rule.match.is_count_only ? "return" : "drop");
  if (has_path_mtu_limit(rule.match.filter)) {
    const std::string_view condition = is_ipv6 ? "icmpv6 type 2" : "icmp type 3 icmp code 4";
    statements.push_back(fmt::format("{} {}", condition, pass));
    statements.push_back(fmt::format("{} {}", condition, drop));
  }
  statements.push_back(pass);
  add_sibling_updates(entry, rules, statements);
  statements.push_back(drop);
  return statements;
}

}  // namespace bifrost
