// A manager with a new disk gets the member's decisions from the enforcer.
#include "tests/unit/incident/incident_fixture.h"

namespace bifrost {
namespace {

using ReplacedDiskTest = IncidentTest;

TEST_F(ReplacedDiskTest, OnlyManagerGrantsLeaseAfterItsRestart) {
  start_alliance();
  add_flow(kFromD, 2000);
  open_incident();
  run_for(3s);
  ASSERT_EQ(get_limited_links(), Names{"d-edge"});
  kill_manager('d', 1);
  const NodeId node{get_asn('d'), Role::kManager, "1"};
  disks_.erase(node);
  start_manager('d', 1);
  network_.disconnect(node, {get_asn('d'), Role::kManager, "0"});
  run_for(5s);
  kill_manager('d', 0);
  ASSERT_FALSE(get_manager('d', 1).get_log().has_caught_up());
  run_for(5s);
  kill_manager('d', 1);
  start_manager('d', 1);
  run_for(5s);
  add_flow(kFromD2, 2000);
  run_for(30s);
  EXPECT_EQ(get_limited_links(), (Names{"d-edge", "d-edge2"}));
}

}  // namespace
}  // namespace bifrost
