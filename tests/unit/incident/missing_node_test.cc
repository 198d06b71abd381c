// The driver lacks a probe or the enforcer of its own member, which the other replica reaches.
#include <gtest/gtest-spi.h>

#include "tests/unit/incident/incident_fixture.h"

namespace bifrost {
namespace {

// The parameters are the driver's index and the node's role.
class MissingNodeTest : public IncidentTest,
                        public testing::WithParamInterface<std::tuple<int, Role>> {};

TEST_P(MissingNodeTest, OtherReplicaLimitsTheOwnMembersEntry) {
  const auto [index, role] = GetParam();
  start_alliance();
  network_.disconnect({get_asn('a'), Role::kManager, std::to_string(index)},
                      {get_asn('a'), role, role == Role::kProbe ? "a-edge" : "0"});
  add_flow({"a-edge", "a-victim"}, 2000);
  run_for(3s);
  id_ = submit_alert(make_alert(), index).value().incident.id;
  run_for(10s);
  expect_limits_throughout({"a-edge"}, 90s);
  for (const int reader : {0, 1})
    EXPECT_EQ(get_view(reader).driver_name, std::to_string(1 - index));
}

INSTANTIATE_TEST_SUITE_P(Nodes, MissingNodeTest,
                         testing::Combine(testing::Values(0, 1),
                                          testing::Values(Role::kProbe, Role::kEnforcer)));

class MissingEnforcerTest : public IncidentTest {
 protected:
  void disconnect_manager(int index, Role role, const std::string& name) {
    network_.disconnect({get_asn('a'), Role::kManager, std::to_string(index)},
                        {get_asn('a'), role, name});
  }

  void start_limited_flood() {
    start_alliance();
    add_flow({"a-edge", "a-victim"}, 2000);
    open_incident();
    run_for(3s);
  }
};

TEST_F(MissingEnforcerTest, StandbyWithoutTheEnforcerOfALimitDoesNotTakeOver) {
  start_limited_flood();
  disconnect_manager(1, Role::kEnforcer, "0");
  disconnect_manager(0, Role::kProbe, "a-b");
  expect_limits_throughout({"a-edge"}, 150s);
  for (const int reader : {0, 1}) EXPECT_EQ(get_view(reader).driver_name, "0");
}

TEST_F(MissingEnforcerTest, StandbyWithTheEnforcerOfALimitTakesOver) {
  start_limited_flood();
  disconnect_manager(0, Role::kProbe, "a-b");
  expect_limits_throughout({"a-edge"}, 150s);
  for (const int reader : {0, 1}) EXPECT_EQ(get_view(reader).driver_name, "1");
}

TEST_F(MissingEnforcerTest, KnownIssueLimitExpiresIfItsDriverLosesTheEnforcer) {
  start_limited_flood();
  disconnect_manager(0, Role::kEnforcer, "0");
  bool has_expired = false;
  for (int step = 0; step < 90; ++step) {
    run_for(1s);
    has_expired |= get_rules().empty();
  }
  EXPECT_NONFATAL_FAILURE(EXPECT_FALSE(has_expired), "has_expired");
  EXPECT_EQ(get_limited_links(), Names{"a-edge"});
}

}  // namespace
}  // namespace bifrost
