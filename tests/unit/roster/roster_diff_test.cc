#include "roster/roster_diff.h"

#include <gmock/gmock.h>

#include "roster/revocations.h"
#include "roster/roster_file.h"
#include "tests/support/test_roster.h"

namespace bifrost {
namespace {

TEST(RosterDiffTest, EachSignedFieldChangesTheHashAndIsListed) {
  Member member = make_test_member({1}, {"198.18.0.0/24"});
  member.ca_certificates = {{"ca"}};
  const Member other = make_test_member({2}, {});
  const Roster before(1, {member, other});
  const Prefix prefix = parse_prefix("10.0.0.0/8").value();
  const std::map<std::string, std::function<void(Member&)>> edits = {
      {"name", [](Member& each) { each.name += "x"; }},
      {"contact", [](Member& each) { each.contact += "x"; }},
      {"prefixes", [&](Member& each) { each.prefixes.push_back(prefix); }},
      {"grants", [&](Member& each) { each.grants.push_back(prefix); }},
      {"customer_asns", [](Member& each) { each.customer_asns.push_back({9}); }},
      {"neighbors", [](Member& each) { each.neighbors.push_back({2}); }},
      {"managers", [](Member& each) { ++each.managers[0].address.port; }},
      {"signing_keys", [](Member& each) { ++each.signing_keys[0].bytes[0]; }},
      {"ca_certificates", [](Member& each) { each.ca_certificates[0].der += "x"; }}};
  EXPECT_THAT(list_roster_changes(before, before), testing::IsEmpty());
  for (const auto& [field, edit] : edits) {
    Member edited = member;
    edit(edited);
    const Roster after(1, {edited, other});
    EXPECT_NE(hash_roster(after), hash_roster(before)) << field;
    EXPECT_THAT(list_roster_changes(before, after),
                testing::AllOf(testing::Not(testing::IsEmpty()),
                               testing::Each(testing::Field(&RosterChange::field, field))));
  }
  EXPECT_THAT(list_roster_changes(before, Roster(2, {member})),
              testing::ElementsAre(RosterChange{{2}, "member", other.name, ""}));
}

TEST(RosterDiffTest, RosterThatIsNotInstalledOnlyNarrowsGrantsAndCustomers) {
  Member installed = make_test_member({2}, {});
  Member newer = installed;
  installed.grants = {parse_prefix("10.0.0.0/8").value()};
  installed.customer_asns = {{7}, {8}};
  newer.grants = {parse_prefix("10.1.0.0/16").value(), parse_prefix("11.0.0.0/8").value()};
  newer.customer_asns = {{8}, {9}};
  const Roster result = apply_revocations(Roster(1, {installed}), Roster(2, {newer}), {1}, {});
  EXPECT_THAT(result.find_member({2})->grants, testing::ElementsAre(newer.grants[0]));
  EXPECT_THAT(result.find_member({2})->customer_asns, testing::ElementsAre(Asn{8}));
}

}  // namespace
}  // namespace bifrost
