#include "app/prefix_config.h"

#include <set>

#include "common/enum_names.h"
#include "lease/rule.h"

namespace bifrost {
namespace {

constexpr BitRate kMinLinkCapacity{1e3};
constexpr BitRate kMaxLinkCapacity{1e15};

std::optional<PacketRate> read_packet_capacity(const TomlTable& table, std::string_view key) {
  if (!table.contains(key)) return std::nullopt;
  return PacketRate{table.get_number(key, kMinRuleRate.pps, kMaxRuleRate.pps)};
}

std::optional<BitRate> read_line_capacity(const TomlTable& table, std::string_view key) {
  if (!table.contains(key)) return std::nullopt;
  return BitRate{table.get_number(key, kMinLinkCapacity.bps, kMaxLinkCapacity.bps)};
}

ScrubberSettings read_scrubber(const TomlTable& table, std::span<const Link> links) {
  ScrubberSettings scrubber{LinkId{table.get_name("link")},
                            read_packet_capacity(table, "capacity_pps"),
                            read_line_capacity(table, "capacity_bps")};
  const auto link = std::ranges::find(links, scrubber.link, &Link::id);
  if (link == links.end() || !link->is_scrubber() || link->enforcer_name.empty()) {
    table.reject_value(
        "link",
        fmt::format("[[links]] must have the link {}, with kind = \"scrubber\" and an enforcer",
                    scrubber.link));
  }
  if (!scrubber.packet_rate && !scrubber.line_rate)
    table.reject_value("capacity_bps", "a scrubber needs capacity_bps, capacity_pps or both");
  return scrubber;
}

PrefixSettings read_prefix_settings(const TomlTable& table, std::span<const Link> links) {
  PrefixSettings settings{
      .prefix = table.get("prefix", parse_prefix),
      .exempt_sources = normalize_prefixes(table.get_list("never_limit_sources", parse_prefix)),
      .mode = table.get_optional("mode", parse_requester_mode),
      .verdict_policy = table.get_optional("verdict_policy", parse_verdict_policy)};
  settings.clears_exempt_sources =
      table.contains("never_limit_sources") && settings.exempt_sources.empty();
  settings.capacity = read_packet_capacity(table, "capacity_pps");
  settings.link_capacity = read_line_capacity(table, "capacity_bps");
  if (table.contains("multihomed")) settings.is_multihomed = table.get_bool("multihomed", false);
  if (table.contains("scrubber"))
    settings.scrubber = read_scrubber(table.get_table("scrubber"), links);
  // One list may serve a host's IPv4 and IPv6 entries.
  std::erase_if(settings.exempt_sources, [&](const Prefix& source) {
    return source.address.is_ipv6 != settings.prefix.address.is_ipv6;
  });
  if (settings.exempt_sources.size() > HeaderPattern::kMaxSourceCount) {
    table.reject_value("never_limit_sources",
                       fmt::format("has {} prefixes of one address family, but the limit is {}",
                                   settings.exempt_sources.size(), HeaderPattern::kMaxSourceCount));
  }
  return settings;
}

}  // namespace

std::vector<PrefixSettings> read_prefixes(const TomlTable& root, std::span<const Link> links) {
  std::vector<PrefixSettings> entries;
  std::set<Prefix> prefixes;
  for (const TomlTable& table : root.get_tables("prefixes")) {
    const Prefix& prefix = entries.emplace_back(read_prefix_settings(table, links)).prefix;
    if (!prefixes.insert(prefix).second) {
      table.reject_value("prefix", fmt::format("{} is listed twice", prefix));
    }
  }
  return entries;
}

}  // namespace bifrost
