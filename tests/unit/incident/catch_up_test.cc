// A replica that copies a long history must not hold back its member.
#include "tests/unit/incident/incident_fixture.h"

namespace bifrost {
namespace {

TEST_F(IncidentTest, LongCatchUpOfIngressReplicaDoesNotBlockLimits) {
  std::vector<wire::Event> events(3000);
  for (uint64_t sequence = 0; wire::Event & event : events) {
    event.set_sequence(++sequence);
    event.set_logical_time(sequence);
  }
  ASSERT_TRUE((disks_[{get_asn('c'), Role::kManager, "1"}].write(events)));
  start_alliance();
  // With one event per batch, a catch-up takes about 12 s.
  network_.set_interceptor([](const NodeId&, const NodeId&, wire::Envelope& message) {
    if (const int count = message.replica_sync().events_size(); count > 1) {
      message.mutable_replica_sync()->mutable_events()->DeleteSubrange(1, count - 1);
    }
    return true;
  });
  add_flow(kFromC, 2000);
  for (const int index : {0, 1}) {
    kill_manager('c', index);
    disks_[{get_asn('c'), Role::kManager, std::to_string(index)}] = {};
    start_manager('c', index);
    run_for(3s);
    open_incident();
    run_for(1s);
    EXPECT_EQ(get_limited_links(), Names{"c-edge"}) << "replica " << index;
    ASSERT_TRUE(close_incident());
    run_for(15s);
  }
}

}  // namespace
}  // namespace bifrost
