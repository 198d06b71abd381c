#include "api/merged_incident_search.h"

#include <gtest/gtest.h>

#include "tests/support/memory_event_storage.h"
#include "tests/support/simulated_network.h"

namespace bifrost {
namespace {

TEST(MergedIncidentSearchTest, FindsIdentifiersThatOnlyTheCloseLists) {
  SimulatedLoop loop;
  SimulatedNetwork network(loop);
  MemoryEventStorage storage;
  ReplicatedLog log(loop, network.get_transport({Asn{1}, Role::kManager, "0"}), storage);
  ASSERT_TRUE(log.start());
  for (const std::string id : {"prefix", "other"}) {
    wire::Event event;
    event.mutable_incident()->set_incident_id(id);
    event.mutable_incident()->mutable_closed()->add_merged_incident_ids(id + "-host");
    log.append(event, nullptr);
  }
  loop.run_for(1s);
  for (const char* id : {"prefix", "prefix-host"}) {
    std::set<std::string> ids;
    find_merged_incident_ids(log, id, std::nullopt, [&](auto result) { ids = result.value(); });
    loop.run_for(1s);
    EXPECT_EQ(ids, (std::set<std::string>{"prefix", "prefix-host"}));
  }
}

}  // namespace
}  // namespace bifrost
