#include "app/publication_config.h"

#include "dataplane/bgp_communities.h"

namespace bifrost {
namespace {

constexpr size_t kMaxRpkiCacheCount = 8;

template <typename Parser>
auto read_distinct_list(const TomlTable& table, const char* key, Parser parse, size_t max_count) {
  auto values = table.get_list(key, parse);
  if (values.empty() || values.size() > max_count ||
      std::set(values.begin(), values.end()).size() < values.size()) {
    table.reject_value(key, fmt::format("expected 1 to {} distinct entries", max_count));
  }
  return values;
}

}  // namespace

RpkiConfig read_rpki_config(const TomlTable& root) {
  RpkiConfig config;
  if (!root.contains("rpki")) return config;
  const TomlTable table = root.get_table("rpki");
  config.caches = read_distinct_list(table, "caches", parse_endpoint, kMaxRpkiCacheCount);
  config.expiry = 1s * table.get_integer("expire_s", 4, 172'800, config.expiry / 1s);
  return config;
}

BmpConfig read_bmp_config(const TomlTable& root) {
  BmpConfig config;
  if (!root.contains("bmp")) return config;
  const TomlTable table = root.get_table("bmp");
  config.listen = table.get("listen", parse_endpoint);
  config.routers = read_distinct_list(table, "routers", parse_address, kMaxBmpRouterCount);
  RouteFilter& filter = config.filter;
  for (const Asn asn : table.get_list("origin_asns", parse_asn)) filter.origins.insert(asn);
  for (const auto& [key, parse] : {std::pair("communities", &parse_community),
                                   {"large_communities", &parse_large_community}}) {
    for (const std::string& community : table.get_list(key, parse))
      filter.communities.insert(community);
  }
  filter.includes_pre_policy = table.get_bool("pre_policy", false);
  return config;
}

}  // namespace bifrost
