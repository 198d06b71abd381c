// A roster removes the prefix of an open incident.
#include "tests/unit/incident/incident_fixture.h"

namespace bifrost {
namespace {

using RemovedPrefixTest = IncidentTest;

TEST_F(RemovedPrefixTest, ForbiddenLimitIsNotListedAsActive) {
  start_alliance();
  add_flow(kFromC, 2000);
  open_incident();
  run_for(3s);
  for (const char* name : {"0", "1"}) {
    RosterHolder& roster = get_roster_holder({get_asn('c'), Role::kManager, name});
    std::vector<Member> members = roster.get()->get_members();
    members.front().prefixes.clear();
    roster.set(std::make_shared<Roster>(roster.get()->get_version() + 1, members));
  }
  run_for(5s);
  ASSERT_EQ(get_limited_links(), Names{});
  const auto count_active_limits = [&] {
    const wire::IncidentFindings findings = get_view().findings;
    return std::ranges::count_if(findings.limits(), [](const auto& limit) {
      return limit.status().state() == wire::LEASE_STATE_ACTIVE;
    });
  };
  EXPECT_EQ(count_active_limits(), 0);
  run_for(40s);
  EXPECT_EQ(count_active_limits(), 0);
}

}  // namespace
}  // namespace bifrost
