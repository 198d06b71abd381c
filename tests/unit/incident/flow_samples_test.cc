// sFlow samples beside the victim's probes, and in their place.
#include "tests/unit/incident/incident_fixture.h"

namespace bifrost {
namespace {

using FlowSampleTest = IncidentTest;

TEST_F(FlowSampleTest, ClientsOfANewPortAreNeitherNamedNorLimited) {
  traffic_.are_answers_visible = true;
  add_clients(kFromD, 20);
  start_alliance();
  add_flow(kFromB, 2000);
  add_clients(kFromD, 100).spec.destination_port = 8443;
  get_service().add_flow_samples(capture_delivered(3s));
  open_incident();
  for (int second = 0; second < 30; ++second) {
    get_service().add_flow_samples(capture_delivered(1s));
    ASSERT_EQ(get_limited_links(), Names{"b-edge"}) << second;
  }
  EXPECT_EQ(get_named_links(), Names{"b-edge"});
}

}  // namespace
}  // namespace bifrost
