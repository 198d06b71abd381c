#include "lease/settings_version_table.h"

#include <gtest/gtest.h>

namespace bifrost {
namespace {

wire::SettingsVersion make_settings_version(size_t host_index, uint64_t time_us, bool has_quorum) {
  wire::SettingsVersion version;
  *version.mutable_destination() =
      to_wire(*parse_prefix(fmt::format("10.0.{}.{}", host_index / 256, host_index % 256)));
  version.set_time_us(time_us);
  version.set_has_quorum(has_quorum);
  return version;
}

TEST(SettingsVersionTableTest, RejectsOnlyLowerVersionOfSameDestinationWithoutQuorum) {
  SettingsVersionTable table;
  EXPECT_TRUE(table.raise_version(Asn{1}, make_settings_version(0, 5, true)));
  EXPECT_FALSE(table.raise_version(Asn{1}, make_settings_version(0, 4, true)));
  EXPECT_FALSE(table.raise_version(Asn{1}, make_settings_version(0, 9, false)));
  EXPECT_TRUE(table.is_outdated(Asn{1}, make_settings_version(0, 4, false)));
  EXPECT_FALSE(table.is_outdated(Asn{1}, make_settings_version(0, 5, false)));
  EXPECT_FALSE(table.is_outdated(Asn{1}, make_settings_version(0, 4, true)));
  EXPECT_FALSE(table.is_outdated(Asn{1}, make_settings_version(1, 4, false)));
  EXPECT_FALSE(table.is_outdated(Asn{2}, make_settings_version(0, 4, false)));
  EXPECT_FALSE(table.is_outdated(Asn{1}, {}));
}

TEST(SettingsVersionTableTest, MissedRateAllowsLeasesExceptWhereOneWasWithdrawn) {
  SettingsVersionTable table;
  wire::SettingsVersion current = make_settings_version(0, 5, true);
  current.set_override_time_us(1);
  table.raise_version(Asn{1}, current);
  table.record_withdrawal(Asn{1}, current, {"first"});
  const auto may_create = [&](uint64_t time_us, const char* link) {
    return table.may_create_lease(Asn{1}, make_settings_version(0, time_us, false), {link},
                                  {*parse_prefix("10.0.0.0")}, TimePoint());
  };
  EXPECT_FALSE(may_create(4, "first"));
  EXPECT_TRUE(may_create(4, "second"));
  EXPECT_TRUE(may_create(5, "first"));
}

TEST(SettingsVersionTableTest, VersionWithoutAnOverrideTimeCountsAsAnOverride) {
  const auto may_create = [](uint64_t stored_override_time_us, uint64_t time_us,
                             uint64_t override_time_us) {
    SettingsVersionTable table;
    wire::SettingsVersion version = make_settings_version(0, 5, true);
    version.set_override_time_us(stored_override_time_us);
    table.raise_version(Asn{1}, version);
    version = make_settings_version(0, time_us, false);
    version.set_override_time_us(override_time_us);
    return table.may_create_lease(Asn{1}, version, {"edge"}, {*parse_prefix("10.0.0.0")}, {});
  };
  EXPECT_TRUE(may_create(3, 5, 0));
  EXPECT_TRUE(may_create(0, 5, 2));
  EXPECT_FALSE(may_create(0, 4, 0));
  EXPECT_FALSE(may_create(0, 4, 2));
  EXPECT_FALSE(may_create(3, 5, 2));
}

TEST(SettingsVersionTableTest, EvictsNeitherRepeatedVersionNorThatOfAnotherRequester) {
  SettingsVersionTable table;
  table.raise_version(Asn{2}, make_settings_version(0, 5, true));
  for (size_t index = 1; index < 10 * kMaxSettingsVersionCount; ++index) {
    table.raise_version(Asn{1}, make_settings_version(index, 5, true));
    if (index % 1000 == 0) table.raise_version(Asn{1}, make_settings_version(0, 5, true));
  }
  EXPECT_TRUE(table.is_outdated(Asn{1}, make_settings_version(0, 4, false)));
  EXPECT_TRUE(table.is_outdated(Asn{2}, make_settings_version(0, 4, false)));
  EXPECT_FALSE(table.is_outdated(Asn{1}, make_settings_version(1, 4, false)));
}

}  // namespace
}  // namespace bifrost
