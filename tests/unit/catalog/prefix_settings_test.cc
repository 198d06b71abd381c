#include "catalog/prefix_settings.h"

#include <gtest/gtest.h>

namespace bifrost {
namespace {

Prefix to_prefix(const std::string& text) {
  return parse_prefix(text).value();
}

TEST(PrefixSettingsTest, TakesEachSettingFromLongestEntryThatSetsIt) {
  const std::vector<PrefixSettings> entries = {
      {to_prefix("10.0.0.1"), PacketRate{5}},
      {to_prefix("10.0.0.0/24"), PacketRate{9}, {to_prefix("192.0.2.1")}}};
  const PrefixSettings settings = resolve_prefix_settings(entries, to_prefix("10.0.0.1"));
  EXPECT_EQ(settings.capacity, PacketRate{5});
  EXPECT_EQ(settings.exempt_sources, std::vector{to_prefix("192.0.2.1")});
  EXPECT_EQ(resolve_prefix_settings(entries, to_prefix("10.0.1.1")).capacity, std::nullopt);
}

TEST(PrefixSettingsTest, HostInheritsTheLinkCapacityOfItsPrefix) {
  const std::vector<PrefixSettings> entries = {
      {.prefix = to_prefix("10.0.0.0/16"), .link_capacity = BitRate{1e10}},
      {.prefix = to_prefix("10.0.0.0/24"), .link_capacity = BitRate{1e9}},
      {to_prefix("10.0.0.1"), PacketRate{5}}};
  EXPECT_EQ(resolve_prefix_settings(entries, to_prefix("10.0.0.1")).link_capacity, BitRate{1e9});
}

TEST(PrefixSettingsTest, AddsExemptSourcesOfEnclosedEntriesAndWidensThemToFit) {
  std::vector<PrefixSettings> entries(17);
  for (int host = 0; PrefixSettings & entry : entries) {
    entry = {to_prefix(fmt::format("10.0.0.{}", host)),
             {},
             {to_prefix(fmt::format("192.0.2.{}", host))}};
    ++host;
  }
  std::vector<Prefix> expected{to_prefix("192.0.2.0/31")};
  for (int host = 2; host < 17; ++host) expected.push_back(entries[host].exempt_sources.at(0));
  EXPECT_EQ(resolve_prefix_settings(entries, to_prefix("10.0.0.0/27")).exempt_sources, expected);
  EXPECT_TRUE(keeps_exempt_sources(entries, to_prefix("10.0.0.0/28")));
  EXPECT_FALSE(keeps_exempt_sources(entries, to_prefix("10.0.0.0/27")));
}

}  // namespace
}  // namespace bifrost
