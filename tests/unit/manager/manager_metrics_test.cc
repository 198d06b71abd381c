#include "manager/manager_metrics.h"

#include <gtest/gtest.h>

namespace bifrost {
namespace {

TEST(UnlimitedEntriesTest, CountsEntriesReentriesAndBoundariesByTheirState) {
  IncidentView incident;
  wire::IncidentFindings& findings = incident.findings;
  for (const auto state : {wire::LIMIT_STATE_NO_FLOOD, wire::LIMIT_STATE_LIMITED,
                           wire::LIMIT_STATE_PASSED, wire::LIMIT_STATE_LIFTED}) {
    findings.add_ingress()->set_limit_state(state);
  }
  EXPECT_EQ(count_unlimited_entries(incident), 0);
  for (auto* entry : {findings.add_ingress(), findings.add_reentries(), findings.add_boundaries()})
    entry->set_limit_state(wire::LIMIT_STATE_UNLIMITED);
  EXPECT_EQ(count_unlimited_entries(incident), 2);
  findings.mutable_boundaries(0)->set_boundary_asn(64514);
  EXPECT_EQ(count_unlimited_entries(incident), 3);
}

TEST(UnlimitedEntriesTest, EntryWithoutAStateNeedsARuleWhileItsFloodLasts) {
  IncidentView incident;
  auto& entry = *incident.findings.add_ingress();
  entry.set_link("edge");
  entry.set_verdict(wire::VERDICT_FLOOD);
  wire::LeaseStatus& status = *incident.findings.add_limits()->mutable_status();
  status.mutable_limit()->set_link("edge");
  *status.mutable_limit()->mutable_filter() = to_wire(TrafficFilter{*parse_prefix("10.0.0.1")});
  status.set_state(wire::LEASE_STATE_ACTIVE);
  EXPECT_EQ(count_unlimited_entries(incident), 0);
  status.set_state(wire::LEASE_STATE_AWAITING_APPROVAL);
  EXPECT_EQ(count_unlimited_entries(incident), 1);
  entry.set_has_flood_ended(true);
  EXPECT_EQ(count_unlimited_entries(incident), 0);
}

}  // namespace
}  // namespace bifrost
