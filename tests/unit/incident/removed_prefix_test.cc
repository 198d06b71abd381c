// A roster removes the prefix of an open incident.
#include "tests/support/counter_watcher.h"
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

TEST_F(RemovedPrefixTest, WithdrawalOfAPublishedPrefixEndsItsLimitsAndCounts) {
  start_alliance();
  const auto visit_holders = [&](std::string_view networks, const auto& visit) {
    for (const char network : networks) {
      for (const char* name : {"0", "1"})
        visit(get_roster_holder({get_asn(network), Role::kManager, name}));
    }
  };
  visit_holders("abc", [](RosterHolder& holder) {
    std::vector<Member> members = holder.get()->get_members();
    const auto published = std::make_shared<const PublishedPrefixes>(
        PublishedPrefixes{std::exchange(members.front().prefixes, {})});
    holder.set_published_state({{{members.front().asn, published}},
                                {},
                                std::make_shared<const PublishedSummary>(
                                    PublishedSummary{published->own, published->own})});
    holder.set(std::make_shared<Roster>(holder.get()->get_version(), members));
  });
  add_flow(kFromC, 2000);
  open_incident();
  const CounterWatcher reports("count_reports_total");
  run_for(30s);
  ASSERT_NE(get_limited_links(), Names{});
  ASSERT_GT(reports.get_increase(), 0);

  visit_holders("abc", [](RosterHolder& holder) { holder.set_published_state({}); });
  run_for(2s);
  EXPECT_EQ(get_limited_links(), Names{});
  const CounterWatcher later_reports("count_reports_total");
  run_for(30s);
  EXPECT_EQ(later_reports.get_increase(), 0);
  // The whole flood arrives, although no member traces it.
  const IncidentView view = get_view();
  EXPECT_TRUE(view.findings.is_flooded());
  for (const TimelineTransition& transition : view.timelines.begin()->second.transitions())
    EXPECT_NE(transition.state(), TimelineTransition::STATE_FLOOD_ENDED);
  const Result<IncidentChange> refused = submit_alert(make_alert());
  ASSERT_FALSE(refused);
  EXPECT_THAT(refused.error().message, testing::HasSubstr("bifrost prefix add"));
}

}  // namespace
}  // namespace bifrost
