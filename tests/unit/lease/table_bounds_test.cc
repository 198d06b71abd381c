// What the bounded tables evict when they are full.
#include <gtest/gtest.h>

#include "common/protocol_limits.h"
#include "lease/lease_annotation.h"
#include "lease/lease_table.h"

namespace bifrost {
namespace {

constexpr TimePoint kBoundsTestTime(1h);

Lease create_host_lease(Asn requester, const std::string& incident_id,
                        const HeaderPattern& pattern = {}) {
  wire::Limit limit;
  limit.set_link("edge");
  *limit.mutable_filter() =
      to_wire(TrafficFilter{.destination = *parse_prefix("198.18.0.1"), .pattern = pattern});
  limit.set_rate_pps(1);
  return create_lease(requester, incident_id, limit).value();
}

wire::Decision make_decision(wire::LeaseAction action, const Lease& lease, uint64_t logical_time) {
  wire::Decision decision;
  decision.set_action(action);
  *decision.mutable_lease() = to_wire(lease, {});
  decision.set_logical_time(logical_time);
  return decision;
}

TEST(TableBoundsTest, ClosesOfOneRequesterDoNotEvictAnothers) {
  DecisionTable table;
  const auto close_incident = [&](Asn requester, int index) {
    table.add_decision(make_decision(wire::LEASE_ACTION_INCIDENT_CLOSED,
                                     create_host_lease(requester, std::to_string(index)), 0),
                       kBoundsTestTime);
  };
  close_incident(Asn{1}, 0);
  for (int index = 0; index < 17'000; ++index) close_incident(Asn{2}, index);
  EXPECT_TRUE(table.is_closed(Asn{1}, "0"));
  EXPECT_FALSE(table.is_closed(Asn{2}, "0"));
}

TEST(TableBoundsTest, FullDecisionTableKeepsANewApprovalThatSortsFirst) {
  DecisionTable table;
  const Lease revoked = create_host_lease(Asn{1}, "revoked");
  for (uint64_t index = 0; index < kMaxOperatorDecisionCount; ++index) {
    table.add_decision(make_decision(wire::LEASE_ACTION_REVOKED, revoked, 100 + index),
                       kBoundsTestTime);
  }
  const Lease approved = create_host_lease(Asn{1}, "approved");
  wire::Decision approval = make_decision(wire::LEASE_ACTION_APPROVED, approved, 1);
  EXPECT_FALSE(table.add_decision(approval, kBoundsTestTime));
  approval.set_unix_ms(1'000'000);
  EXPECT_TRUE(table.add_decision(approval, kBoundsTestTime));
  EXPECT_EQ(table.get_verdict(approved, kBoundsTestTime), LeaseVerdict::kApproved);
}

TEST(TableBoundsTest, WaitingLeasesOfOneRequesterDoNotExcludeAnother) {
  LeaseTable table({.max_rules = 1});
  const auto is_granted = [&](Asn requester, int index) {
    const Lease lease = create_host_lease(requester, std::to_string(index));
    return !table.grant_lease({lease, kBoundsTestTime, 60s, true, wire::POLICY_MODE_MANUAL},
                              kBoundsTestTime);
  };
  int lease_count = 0;
  while (is_granted(Asn{1}, lease_count)) ++lease_count;
  EXPECT_TRUE(is_granted(Asn{2}, 0));
  EXPECT_EQ(table.list_lease_ids().size(), lease_count);
}

TEST(TableBoundsTest, PreemptionThatCannotMakeRoomEndsNothing) {
  LeaseTable table({.max_rules = 6, .get_rule_cost = [](const TrafficFilter& filter) {
                      return filter.pattern.ttls->min;
                    }});
  const auto is_granted = [&](Asn requester, uint16_t cost, uint16_t index) {
    const Lease lease = create_host_lease(requester, "i", {.ttls = FieldRange{cost, index}});
    return !table.grant_lease({lease, kBoundsTestTime, 60s, true}, kBoundsTestTime);
  };
  for (uint16_t index = 10; index < 16; ++index) ASSERT_TRUE(is_granted(Asn{1}, 1, index));
  EXPECT_FALSE(is_granted(Asn{2}, 4, 20));
  EXPECT_EQ(table.get_rule_count(), 6);
  EXPECT_TRUE(is_granted(Asn{2}, 3, 20));
  EXPECT_EQ(table.get_requester_rule_counts().at(Asn{1}), 3);
}

// In base64, version 1 starts with "AQ" and version 2 with "Ag".
TEST(LeaseAnnotationTest, PatternNeedsVersionTwo) {
  const Lease lease = create_host_lease(Asn{1}, "i", {.ttls = FieldRange{1, 2}});
  const std::string annotation = format_annotation({lease, 0s});
  EXPECT_TRUE(annotation.starts_with("i Ag"));
  EXPECT_EQ(parse_annotation(annotation, lease.match).value().lease.id, lease.id);
  EXPECT_TRUE(format_annotation({create_host_lease(Asn{1}, "i"), 0s}).starts_with("i AQ"));
}

TEST(TableBoundsTest, OneRequestersDecisionsDoNotEvictAnothersRevocation) {
  DecisionTable table;
  uint64_t logical_time = 0;
  const auto revoke_lease = [&](const Lease& lease) {
    wire::Decision decision;
    decision.set_action(wire::LEASE_ACTION_REVOKED);
    decision.set_logical_time(++logical_time);
    *decision.mutable_lease() = to_wire(lease, wire::LEASE_STATE_REVOKED);
    EXPECT_TRUE(table.add_decision(decision, kBoundsTestTime));
  };
  const Lease oldest = create_host_lease(Asn{1}, "i");
  revoke_lease(oldest);
  for (size_t index = 0; index < kMaxOperatorDecisionCount; ++index) {
    revoke_lease(create_host_lease(Asn{2}, std::to_string(index)));
  }
  EXPECT_EQ(table.get_verdict(oldest, kBoundsTestTime), LeaseVerdict::kRevoked);
  EXPECT_EQ(table.list_decisions(kBoundsTestTime).size(), kMaxOperatorDecisionCount);
}

}  // namespace
}  // namespace bifrost
