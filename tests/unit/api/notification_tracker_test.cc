#include "api/notification_tracker.h"

#include <gmock/gmock.h>

namespace bifrost {
namespace {

class NotificationTrackerTest : public testing::Test {
 protected:
  // Returns the identifiers of the notifications one second later.
  std::vector<std::string> poll_ids() {
    now_ += 1s;
    std::vector<std::string> ids;
    for (const Json& json : tracker_.find_notifications(incidents_, leases_, now_)) {
      ids.push_back(json.at("id"));
    }
    return ids;
  }

  const WallTime start_time_{100s};
  size_t flood_count_ = 1;
  NotificationTracker tracker_{start_time_, [this](const std::string&) { return flood_count_; }};
  std::vector<IncidentView> incidents_;
  std::vector<wire::LeaseStatus> leases_;
  TimePoint now_;
};

TEST_F(NotificationTrackerTest, ReportsEachCloseOnceAndEachOpeningUnlessClosedBeforeStart) {
  incidents_ = {{.id = "open"},
                {.id = "brief", .closed_at = start_time_ + 1s},
                {.id = "old", .closed_at = start_time_ - 1s}};
  EXPECT_THAT(poll_ids(), testing::IsEmpty());
  EXPECT_THAT(poll_ids(), testing::ElementsAre("incident_opened/open", "incident_opened/brief"));
  incidents_[0].closed_at = start_time_ + 2s;
  EXPECT_THAT(poll_ids(), testing::ElementsAre("incident_closed/brief", "incident_closed/old"));
  EXPECT_THAT(poll_ids(), testing::IsEmpty());
  EXPECT_THAT(poll_ids(), testing::ElementsAre("incident_closed/open"));
  EXPECT_THAT(poll_ids(), testing::IsEmpty());
}

TEST_F(NotificationTrackerTest, NeedsOnlyRecentClosesAndOnlyUntilTheyAreReported) {
  IncidentRecord recent{.id = "recent", .closure = {{{}, {start_time_ - 9min}}}};
  IncidentRecord old{.id = "old", .closure = {{{}, {start_time_ - 11min}}}};
  incidents_ = {{.id = "recent", .closed_at = start_time_ - 9min}};
  do {
    ASSERT_THAT(tracker_.select_unreported_closes({&recent, &old}), testing::ElementsAre(&recent));
  } while (poll_ids().empty());
  for (int index = 0; index < 2; ++index)
    EXPECT_THAT(tracker_.select_unreported_closes({&recent, &old}), testing::IsEmpty());
}

TEST_F(NotificationTrackerTest, ReportsProposedRuleOnRequestsOnce) {
  incidents_ = {{.id = "i"}};
  wire::Reflection& reflection = *incidents_[0].findings.add_reflections();
  *reflection.mutable_filter() = to_wire(make_source_filter(*parse_prefix("198.18.0.1"), 123));
  for (const auto action : {wire::Reflection::ACTION_PROPOSED, wire::Reflection::ACTION_ORDERED}) {
    wire::Reflection::Entry& entry = *reflection.add_entries();
    entry.set_asn(reflection.entries_size());
    entry.set_link("edge");
    *entry.mutable_rule() = reflection.filter();
    entry.set_action(action);
  }
  std::vector<std::string> ids;
  for (int index = 0; index < 6; ++index) std::ranges::copy(poll_ids(), std::back_inserter(ids));
  EXPECT_THAT(ids,
              testing::ElementsAre("incident_opened/i", "request_limit_proposed/i/1/edge/in/123"));
}

TEST_F(NotificationTrackerTest, OmitsDuplicateThatIsMergedAtOnce) {
  incidents_ = {{.id = "duplicate"}};
  EXPECT_THAT(poll_ids(), testing::IsEmpty());
  incidents_ = {{.id = "primary"}};
  EXPECT_THAT(poll_ids(), testing::IsEmpty());
  EXPECT_THAT(poll_ids(), testing::ElementsAre("incident_opened/primary"));
}

TEST_F(NotificationTrackerTest, ReportsUndecidedEntryOnceAfterUninterruptedHoldTime) {
  incidents_ = {{.id = "i"}};
  poll_ids();
  poll_ids();
  const auto poll_undecided = [&](int poll_count) {
    wire::IncidentFindings::Entry& entry = *incidents_[0].findings.add_undecided_entries();
    entry.set_asn(1);
    entry.set_link("edge");
    std::vector<std::string> ids;
    for (int index = 0; index < poll_count; ++index) {
      std::ranges::copy(poll_ids(), std::back_inserter(ids));
    }
    incidents_[0].findings.clear_undecided_entries();
    poll_ids();
    return ids;
  };
  EXPECT_THAT(poll_undecided(3), testing::IsEmpty());
  EXPECT_THAT(poll_undecided(3), testing::IsEmpty());
  EXPECT_THAT(poll_undecided(4), testing::ElementsAre("entry_undecided/i/1/edge/in"));
  EXPECT_THAT(poll_undecided(10), testing::IsEmpty());
}

TEST_F(NotificationTrackerTest, ReportsProposalWithItsCommandAndALastingOverload) {
  incidents_ = {{.id = "i"}};
  wire::IncidentFindings& findings = incidents_[0].findings;
  findings.set_overload_cause(wire::OVERLOAD_CAUSE_OPERATOR_CHOICE);
  findings.add_ingress()->set_link("edge");
  findings.add_proposals()->mutable_limit()->set_link("edge");
  for (int index = 0; index < 3; ++index) poll_ids();
  const Json json = tracker_.find_notifications(incidents_, leases_, now_ += 1s).at(0);
  EXPECT_EQ(json.at("event"), "limit_proposed");
  EXPECT_THAT(json.value("text", ""), testing::EndsWith("bifrost limit order i 0 edge"));
  for (int index = 0; index < 6; ++index) EXPECT_THAT(poll_ids(), testing::IsEmpty());
  EXPECT_THAT(poll_ids(), testing::ElementsAre("victim_overloaded/i/operator_choice"));
}

TEST_F(NotificationTrackerTest, ReportsProposalsForAnotherVectorOrALaterFloodOnTheSameLink) {
  incidents_ = {{.id = "i"}};
  poll_ids();
  poll_ids();
  wire::IncidentFindings& findings = incidents_[0].findings;
  findings.add_ingress()->set_link("edge");
  const auto poll_proposals = [&](std::initializer_list<Vector> vectors) {
    findings.clear_proposals();
    for (const Vector vector : vectors) {
      wire::Limit& limit = *findings.add_proposals()->mutable_limit();
      limit.set_link("edge");
      *limit.mutable_filter() = to_wire(TrafficFilter{*parse_prefix("198.18.0.1"), vector});
    }
    std::vector<std::string> ids;
    for (int index = 0; index < 5; ++index) std::ranges::copy(poll_ids(), std::back_inserter(ids));
    return ids;
  };
  EXPECT_THAT(poll_proposals({wire::VECTOR_UDP}),
              testing::ElementsAre("limit_proposed/i/0/edge/in/udp"));
  flood_count_ = 2;  // A pulse, during which the proposal stays.
  EXPECT_THAT(poll_proposals({wire::VECTOR_UDP}), testing::IsEmpty());
  EXPECT_THAT(poll_proposals({wire::VECTOR_UDP, wire::VECTOR_ICMP}),
              testing::ElementsAre("limit_proposed/i/0/edge/in/icmp@2"));
  EXPECT_THAT(poll_proposals({}), testing::IsEmpty());
  EXPECT_THAT(poll_proposals({wire::VECTOR_ICMP}), testing::IsEmpty());
  flood_count_ = 3;
  EXPECT_THAT(poll_proposals({wire::VECTOR_UDP}),
              testing::ElementsAre("limit_proposed/i/0/edge/in/udp@3"));
  // The timeline stays at its third flood, because the ICMP flood never pauses.
  poll_proposals({wire::VECTOR_UDP, wire::VECTOR_ICMP});
  for (int index = 0; index < 3; ++index) poll_proposals({wire::VECTOR_ICMP});
  EXPECT_THAT(poll_proposals({wire::VECTOR_UDP, wire::VECTOR_ICMP}),
              testing::ElementsAre("limit_proposed/i/0/edge/in/udp@3.1"));
  now_ += 1min;  // A pause of this process is no absence.
  EXPECT_THAT(poll_proposals({wire::VECTOR_UDP, wire::VECTOR_ICMP}), testing::IsEmpty());
}

TEST_F(NotificationTrackerTest, ReportsApprovalAndPlacementOncePerLiveLease) {
  const auto poll_state = [&](wire::LeaseState state) {
    leases_.resize(1);
    leases_[0].set_lease_id("l");
    leases_[0].set_state(state);
    return poll_ids();
  };
  EXPECT_THAT(poll_state(wire::LEASE_STATE_DRY_RUN), testing::IsEmpty());
  EXPECT_THAT(poll_state(wire::LEASE_STATE_AWAITING_APPROVAL),
              testing::ElementsAre("approval_needed/l"));
  EXPECT_THAT(poll_state(wire::LEASE_STATE_ACTIVE), testing::ElementsAre("limit_placed/l"));
  EXPECT_THAT(poll_state(wire::LEASE_STATE_PENDING), testing::IsEmpty());
  EXPECT_THAT(poll_state(wire::LEASE_STATE_ACTIVE), testing::IsEmpty());
  EXPECT_THAT(poll_state(wire::LEASE_STATE_AWAITING_APPROVAL),
              testing::ElementsAre("approval_needed/l"));
  EXPECT_THAT(poll_state(wire::LEASE_STATE_ACTIVE), testing::ElementsAre("limit_placed/l"));
  leases_[0].set_revocation_id(7);
  EXPECT_THAT(poll_state(wire::LEASE_STATE_AWAITING_APPROVAL),
              testing::ElementsAre("approval_needed/l/7"));
  leases_[0].set_first_grant_id(9);
  EXPECT_THAT(poll_state(wire::LEASE_STATE_AWAITING_APPROVAL),
              testing::ElementsAre("approval_needed/l/7@9"));
  leases_.clear();
  poll_ids();
  EXPECT_THAT(poll_state(wire::LEASE_STATE_ANNOUNCED), testing::ElementsAre("limit_placed/l"));
}

}  // namespace
}  // namespace bifrost
