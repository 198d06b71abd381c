// A member whose replicas run different releases.
#include <gtest/gtest-spi.h>

#include "tests/unit/incident/incident_fixture.h"

namespace bifrost {
namespace {

using MixedReleasesTest = IncidentTest;

TEST_F(MixedReleasesTest, KnownIssueTakeoverByRelease030IgnoresOverride) {
  start_alliance();
  add_flow(kFromC, 2000);
  open_incident();
  run_for(3s);
  // Release 0.3.0 stores an override as an unknown field.
  network_.set_interceptor([](const NodeId&, const NodeId& receiver, wire::Envelope& message) {
    if (receiver.name != "0" || !message.has_replica_sync()) return true;
    for (wire::Event& event : *message.mutable_replica_sync()->mutable_events()) {
      if (event.incident().has_link_override()) event.mutable_incident()->clear_link_override();
    }
    return true;
  });
  kill_manager('a', 0);
  run_for(5s);
  start_manager('a', 0);
  run_for(5s);
  LinkOverride choice;
  choice.set_asn(get_asn('c').value);
  choice.set_link("c-edge");
  choice.set_mode(LinkOverride::MODE_LIFTED);
  ASSERT_TRUE(wait_for_change([&](const auto& on_done) {
    get_service(1).set_link_override(id_, choice, "test", on_done);
  }));
  run_for(3s);
  ASSERT_EQ(get_limited_links(), Names{});
  kill_manager('a', 1);
  run_for(15s);
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(get_limited_links(), Names{}), "c-edge");
}

}  // namespace
}  // namespace bifrost
