// udp contains the packets of dns_response, but the two are separate incidents.
#include "tests/unit/incident/incident_fixture.h"

namespace bifrost {
namespace {

class NestedVectorsTest : public IncidentTest {
 protected:
  static Alert make_vector_alert(Vector vector, std::string_view destination = "198.18.0.1") {
    Alert alert = make_alert(destination);
    alert.filter.vector = vector;
    return alert;
  }

  void start_dns_flood() { add_flow(kFromC, 2000).spec.vector = wire::VECTOR_DNS_RESPONSE; }

  void expect_lift_to_spare_link(const Alert& lifted, const Alert& other) {
    start_alliance();
    start_dns_flood();
    open_incident(lifted);
    run_for(3s);
    ASSERT_EQ(get_limited_links(), Names{"c-edge"});
    override_link("c-edge", LinkOverride::MODE_LIFTED);
    run_for(1s);
    ASSERT_NE(submit_alert(other).value().incident.id, id_);
    expect_limits_throughout({}, 15s);
  }

  // Returns the overrides that the driver of the incident `id` applies.
  std::vector<LinkOverride> list_driver_overrides(const std::string& id) {
    const IncidentCatalog& catalog = get_service().get_catalog();
    return catalog.get_target_overrides(*catalog.find_record(id));
  }
};

TEST_F(NestedVectorsTest, UdpRuleSparesLinkThatIsLiftedForDnsResponses) {
  expect_lift_to_spare_link(make_vector_alert(wire::VECTOR_DNS_RESPONSE),
                            make_vector_alert(wire::VECTOR_UDP, "198.18.0.0/24"));
}

TEST_F(NestedVectorsTest, DnsRuleSparesLinkThatIsLiftedForUdp) {
  expect_lift_to_spare_link(make_vector_alert(wire::VECTOR_UDP),
                            make_vector_alert(wire::VECTOR_DNS_RESPONSE));
}

TEST_F(NestedVectorsTest, UdpOverrideReplacesNoOverrideOfDnsIncident) {
  start_alliance();
  open_incident(make_vector_alert(wire::VECTOR_DNS_RESPONSE));
  const std::string dns_id = id_;
  open_incident(make_vector_alert(wire::VECTOR_UDP));
  const std::string udp_id = id_;
  for (const auto dns_mode : {LinkOverride::MODE_PINNED, LinkOverride::MODE_LIFTED}) {
    id_ = dns_id;
    override_link("c-edge", dns_mode, 100);
    id_ = udp_id;
    for (const auto udp_mode : {LinkOverride::MODE_PINNED, LinkOverride::MODE_ORDERED,
                                LinkOverride::MODE_LIFTED, LinkOverride::MODE_AUTOMATIC}) {
      override_link("c-edge", udp_mode, 5000);
      const std::vector<LinkOverride> overrides = list_driver_overrides(dns_id);
      ASSERT_EQ(overrides.size(), 1) << udp_mode;
      EXPECT_EQ(overrides.front().mode(), dns_mode) << udp_mode;
      EXPECT_EQ(overrides.front().rate_pps(), 100) << udp_mode;
    }
  }
}

TEST_F(NestedVectorsTest, UdpPinSetsNoRateOfDnsIncident) {
  start_alliance();
  open_incident(make_vector_alert(wire::VECTOR_DNS_RESPONSE));
  const std::string dns_id = id_;
  open_incident(make_vector_alert(wire::VECTOR_UDP));
  override_link("c-edge", LinkOverride::MODE_PINNED, 5000);
  EXPECT_EQ(list_driver_overrides(dns_id).size(), 0);
}

TEST_F(NestedVectorsTest, LaterUdpOrderPassesPinnedRateOfDnsResponses) {
  start_alliance();
  start_dns_flood();
  open_incident(make_vector_alert(wire::VECTOR_DNS_RESPONSE));
  override_link("c-edge", LinkOverride::MODE_PINNED, 500);
  open_incident(make_vector_alert(wire::VECTOR_UDP));
  for (const std::optional<double> rate_pps : {std::optional<double>(), std::optional(100.0)}) {
    override_link("c-edge", LinkOverride::MODE_ORDERED, rate_pps);
    run_for(10s);
    ASSERT_EQ(get_rules().size(), 2);
    for (const Rule& rule : get_rules())
      EXPECT_GE(rule.rate.pps, 500) << to_string(rule.match.filter);
  }
}

TEST_F(NestedVectorsTest, UdpRulePassesLaterRateOfDnsResponses) {
  start_alliance();
  start_dns_flood();
  open_incident(make_vector_alert(wire::VECTOR_UDP));
  open_incident(make_vector_alert(wire::VECTOR_DNS_RESPONSE));
  set_tolerated_pps(500);
  run_for(10s);
  ASSERT_FALSE(get_rules().empty());
  for (const Rule& rule : get_rules())
    EXPECT_GT(rule.rate.pps, 400) << to_string(rule.match.filter);
}

TEST_F(NestedVectorsTest, UdpCloseDoesNotEndDnsIncident) {
  start_alliance();
  kill_manager('a', 1);
  const std::string dns_id =
      submit_alert(make_vector_alert(wire::VECTOR_DNS_RESPONSE)).value().incident.id;
  open_incident(make_vector_alert(wire::VECTOR_UDP));
  run_for(3s);
  ASSERT_TRUE(close_incident());
  start_dns_flood();
  run_for(15s);
  EXPECT_EQ(get_limited_links(), Names{"c-edge"});
  EXPECT_TRUE(get_service().get_incident(dns_id)->is_open());
}

}  // namespace
}  // namespace bifrost
