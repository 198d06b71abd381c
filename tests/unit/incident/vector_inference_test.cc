// Alerts without a vector whose flood does not reach the victim's probes.
#include "tests/unit/incident/incident_fixture.h"

namespace bifrost {
namespace {

TEST_F(IncidentTest, LeasesOfLostIncidentSupplyVector) {
  apply_vector(wire::VECTOR_TCP_ACK, add_flow(kFromD, 200).spec);
  start_alliance();
  add_flow(kFromC, 2000);
  open_incident();
  run_for(5s);
  kill_managers('a');
  for (auto& [node, disk] : disks_) {
    if (node.asn == get_asn('a')) disk = {};
  }
  start_managers('a');
  open_incident({.filter = {make_alert().filter.destination}, .infers_vector = true});
  EXPECT_EQ(get_view().filter.vector, wire::VECTOR_TCP_SYN);
  expect_limits_throughout({"c-edge"}, 70s);
  EXPECT_EQ(get_named_links(), Names{"c-edge"});
}

TEST_F(IncidentTest, LeaseWithoutFloodDoesNotSupplyVector) {
  start_alliance();
  Flow& flood = add_flow(kFromC, 2000);
  connect_replicas(false);
  open_incident();
  run_for(1s);
  flood.pps = 0;
  run_for(5s);
  ASSERT_EQ(get_limited_links(), Names{"c-edge"});
  const Alert alert{.filter = {make_alert().filter.destination}, .infers_vector = true};
  id_ = submit_alert(alert, 1)->incident.id;
  run_for(5s);
  EXPECT_TRUE(get_view(1).is_vector_pending);
}

TEST_F(IncidentTest, MajorityVectorThatHasNotDoubledIsNotInferred) {
  apply_vector(wire::VECTOR_UDP, add_flow(kFromD, 2000).spec);
  start_alliance();
  for (const Vector vector : {wire::VECTOR_UDP, wire::VECTOR_TCP_SYN, wire::VECTOR_TCP_ACK}) {
    apply_vector(vector, add_flow(kFromC, 1000).spec);
  }
  open_incident({.filter = {make_alert().filter.destination}, .infers_vector = true});
  run_for(2s);
  EXPECT_EQ(get_view().filter.vector, wire::VECTOR_ANY);
  EXPECT_EQ(get_limited_links(), Names{"c-edge"});
}

class UploadedVectorTest : public IncidentTest {
 protected:
  void upload_flood_without_vector() {
    start_alliance();
    add_flow(kFromC, 3000);
    open_incident({.filter = {make_alert().filter.destination}, .infers_vector = true});
    ASSERT_TRUE(get_service().add_samples(id_, capture_delivered(1s)));
    run_for(3s);
  }
};

TEST_F(UploadedVectorTest, UploadsSupplyVectorOfFloodThatBypassesVictimProbes) {
  unprobed_ends_ = {"a-victim@a", "a-b@a"};
  apply_vector(wire::VECTOR_TCP_ACK, add_flow(kFromD, 200).spec);
  ASSERT_NO_FATAL_FAILURE(upload_flood_without_vector());
  EXPECT_EQ(get_view().filter.vector, wire::VECTOR_TCP_SYN);
  EXPECT_EQ(get_limited_links(), Names{"c-edge"});
}

TEST_F(UploadedVectorTest, UploadsSupplyVectorAfterOtherMembersGaveBaseline) {
  unprobed_ends_ = {"a-victim@a", "a-b@a"};
  apply_vector(wire::VECTOR_TCP_ACK, add_flow(kFromB, 200).spec);
  ASSERT_NO_FATAL_FAILURE(upload_flood_without_vector());
  EXPECT_EQ(get_view().filter.vector, wire::VECTOR_TCP_SYN);
}

}  // namespace
}  // namespace bifrost
