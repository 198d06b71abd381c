#include "manager/manager_metrics.h"

#include <gtest/gtest.h>

namespace bifrost {
namespace {

TEST(UnlimitedEntriesTest, CountsEachVectorOfCurrentFloods) {
  IncidentView incident;
  auto& entry = *incident.findings.add_ingress();
  entry.set_link("edge");
  const auto add_lease = [&](Vector vector, wire::LeaseState state) {
    wire::LeaseStatus& status = *incident.findings.add_limits()->mutable_status();
    status.set_state(state);
    status.mutable_limit()->set_link("edge");
    *status.mutable_limit()->mutable_filter() =
        to_wire(TrafficFilter{*parse_prefix("10.0.0.1"), vector});
  };
  EXPECT_EQ(count_unlimited_entries(incident), 1);
  add_lease(wire::VECTOR_TCP_SYN, wire::LEASE_STATE_ACTIVE);
  EXPECT_EQ(count_unlimited_entries(incident), 0);
  add_lease(wire::VECTOR_DNS_RESPONSE, wire::LEASE_STATE_AWAITING_APPROVAL);
  EXPECT_EQ(count_unlimited_entries(incident), 1);
  LinkOverride& lift = incident.link_overrides.emplace_back();
  lift.set_link(entry.link());
  lift.set_mode(LinkOverride::MODE_LIFTED);
  lift.set_vector(wire::VECTOR_DNS_RESPONSE);
  EXPECT_EQ(count_unlimited_entries(incident), 0);
  lift.set_vector(wire::VECTOR_TCP_SYN);
  EXPECT_EQ(count_unlimited_entries(incident), 1);
  entry.set_has_flood_ended(true);
  EXPECT_EQ(count_unlimited_entries(incident), 0);
  incident.findings.add_reentries()->set_link("peer");
  EXPECT_EQ(count_unlimited_entries(incident), 1);
}

TEST(UnlimitedEntriesTest, RuleCoversOnlyItsOwnDestination) {
  for (const bool is_prefix_limited : {false, true}) {
    IncidentView incident;
    incident.findings.add_ingress()->set_link("edge");
    for (const bool is_prefix : {false, true}) {
      wire::LeaseStatus& status = *incident.findings.add_limits()->mutable_status();
      status.set_state(is_prefix == is_prefix_limited ? wire::LEASE_STATE_ACTIVE
                                                      : wire::LEASE_STATE_REFUSED);
      status.mutable_limit()->set_link("edge");
      *status.mutable_limit()->mutable_filter() =
          to_wire(TrafficFilter{*parse_prefix(is_prefix ? "10.0.0.0/24" : "10.0.0.1")});
    }
    EXPECT_EQ(count_unlimited_entries(incident), is_prefix_limited ? 0 : 1);
  }
}

TEST(UnlimitedEntriesTest, RuleCoversAnotherSignatureOnlyAtTheSameRate) {
  for (const double order_pps : {100, 420, 1500}) {
    IncidentView incident;
    incident.findings.add_ingress()->set_link("edge");
    for (const bool is_active : {true, false}) {
      TrafficFilter filter{*parse_prefix("10.0.0.1"), wire::VECTOR_UDP};
      (is_active ? filter.source_port : filter.destination_port) = 123;
      wire::IncidentFindings::Lease& lease = *incident.findings.add_limits();
      lease.set_matched_pps(is_active ? 400 : order_pps);
      wire::LeaseStatus& status = *lease.mutable_status();
      status.set_state(is_active ? wire::LEASE_STATE_ACTIVE : wire::LEASE_STATE_AWAITING_APPROVAL);
      status.mutable_limit()->set_link("edge");
      *status.mutable_limit()->mutable_filter() = to_wire(filter);
    }
    EXPECT_EQ(count_unlimited_entries(incident), order_pps == 420 ? 0 : 1) << order_pps;
  }
}

TEST(UnlimitedEntriesTest, HostRuleCoversAPrefixWithoutOtherTraffic) {
  for (const double prefix_pps : {410, 600}) {
    IncidentView incident;
    incident.findings.add_ingress()->set_link("edge");
    for (const bool is_host : {true, false}) {
      wire::IncidentFindings::Lease& lease = *incident.findings.add_limits();
      lease.set_matched_pps(is_host ? 400 : prefix_pps);
      wire::LeaseStatus& status = *lease.mutable_status();
      status.set_state(is_host ? wire::LEASE_STATE_ACTIVE : wire::LEASE_STATE_REFUSED);
      status.mutable_limit()->set_link("edge");
      *status.mutable_limit()->mutable_filter() =
          to_wire(TrafficFilter{*parse_prefix(is_host ? "10.0.0.1" : "10.0.0.0/24")});
    }
    EXPECT_EQ(count_unlimited_entries(incident), prefix_pps == 410 ? 0 : 1) << prefix_pps;
  }
}

TEST(UnlimitedEntriesTest, RuleCoversOnlyItsOwnPorts) {
  for (const char* destination : {"10.0.0.1", "10.0.0.0/24"}) {
    IncidentView incident;
    incident.findings.add_ingress()->set_link("edge");
    const auto add_lease = [&](const char* prefix, std::optional<uint16_t> source_port,
                               wire::LeaseState state) {
      TrafficFilter filter{*parse_prefix(prefix), wire::VECTOR_UDP};
      filter.source_port = source_port;
      wire::LeaseStatus& status = *incident.findings.add_limits()->mutable_status();
      status.set_state(state);
      status.mutable_limit()->set_link("edge");
      *status.mutable_limit()->mutable_filter() = to_wire(filter);
    };
    add_lease(destination, 123, wire::LEASE_STATE_ACTIVE);
    add_lease("10.0.0.1", 1900, wire::LEASE_STATE_AWAITING_APPROVAL);
    EXPECT_EQ(count_unlimited_entries(incident), 1);
    add_lease(destination, std::nullopt, wire::LEASE_STATE_ACTIVE);
    EXPECT_EQ(count_unlimited_entries(incident), 0);
  }
}

}  // namespace
}  // namespace bifrost
