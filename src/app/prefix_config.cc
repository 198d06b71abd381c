#include "app/prefix_config.h"

#include <set>

#include "common/enum_names.h"
#include "lease/rule.h"

namespace bifrost {
namespace {

constexpr BitRate kMinLinkCapacity{1e3};
constexpr BitRate kMaxLinkCapacity{1e15};

PrefixSettings read_prefix_settings(const TomlTable& table) {
  PrefixSettings settings{
      .prefix = table.get("prefix", parse_prefix),
      .exempt_sources = normalize_prefixes(table.get_list("never_limit_sources", parse_prefix)),
      .mode = table.get_optional("mode", parse_requester_mode),
      .verdict_policy = table.get_optional("verdict_policy", parse_verdict_policy)};
  settings.clears_exempt_sources =
      table.contains("never_limit_sources") && settings.exempt_sources.empty();
  if (table.contains("capacity_pps")) {
    settings.capacity =
        PacketRate{table.get_number("capacity_pps", kMinRuleRate.pps, kMaxRuleRate.pps)};
  }
  if (table.contains("capacity_bps")) {
    settings.link_capacity =
        BitRate{table.get_number("capacity_bps", kMinLinkCapacity.bps, kMaxLinkCapacity.bps)};
  }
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

std::vector<PrefixSettings> read_prefixes(const TomlTable& root) {
  std::vector<PrefixSettings> entries;
  std::set<Prefix> prefixes;
  for (const TomlTable& table : root.get_tables("prefixes")) {
    const Prefix& prefix = entries.emplace_back(read_prefix_settings(table)).prefix;
    if (!prefixes.insert(prefix).second) {
      table.reject_value("prefix", fmt::format("{} is listed twice", prefix));
    }
  }
  return entries;
}

}  // namespace bifrost
