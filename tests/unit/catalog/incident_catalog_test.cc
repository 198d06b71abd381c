#include "catalog/incident_catalog.h"

#include <gtest/gtest.h>

#include <random>

#include "tests/support/simulated_loop.h"

namespace bifrost {
namespace {

class CatalogTest : public testing::Test {
 protected:
  CatalogTest() { catalog_.mark_history_verified(); }

  wire::IncidentEvent& add_event(const std::string& id) {
    wire::Event& event = events_.emplace_back();
    event.set_logical_time(events_.size());
    event.mutable_incident()->set_incident_id(id);
    return *event.mutable_incident();
  }

  wire::IncidentEvent::Opened& add_opening(const std::string& id, const std::string& destination,
                                           Vector vector = wire::VECTOR_UDP) {
    wire::IncidentEvent::Opened& opened = *add_event(id).mutable_opened();
    *opened.mutable_filter() = to_wire(TrafficFilter{parse_prefix(destination).value(), vector});
    return opened;
  }

  void add_override(const std::string& id, const std::string& link, LinkOverride::Mode mode) {
    LinkOverride& choice = *add_event(id).mutable_link_override();
    choice.set_link(link);
    choice.set_mode(mode);
  }

  void apply_events() {
    for (const wire::Event& event : events_) catalog_.apply_event(event);
  }

  std::vector<wire::Event> events_;
  IncidentCatalog catalog_;
  std::mt19937 random_{1};
};

TEST_F(CatalogTest, StateIsIndependentOfEventOrder) {
  add_opening("old", "10.0.0.1");
  add_opening("old-duplicate", "10.0.0.1");
  add_event("old").mutable_closed()->add_merged_incident_ids("old-duplicate");
  add_opening("new", "10.0.0.1").set_tolerated_pps(5);
  add_opening("widened", "10.0.0.1", wire::VECTOR_ICMP);
  add_event("widened").set_covers_all_vectors(true);
  add_event("widened").set_tolerated_pps(6);
  add_event("new").set_tolerated_pps(7);
  add_override("new", "first", LinkOverride::MODE_PINNED);
  add_override("widened", "first", LinkOverride::MODE_LIFTED);
  add_override("widened", "second", LinkOverride::MODE_ORDERED);
  add_override("new", "second", LinkOverride::MODE_AUTOMATIC);
  add_opening("other-host", "10.0.0.2");

  for (int trial = 0; trial < 500; ++trial) {
    std::ranges::shuffle(events_, random_);
    IncidentCatalog catalog;
    for (const wire::Event& event : events_) {
      catalog.apply_event(event);
      for (const auto* incident : catalog.get_closed_primaries(9)) EXPECT_EQ(incident->id, "old");
    }
    EXPECT_EQ(catalog.get_open_primaries().size(), 2);
    EXPECT_EQ(catalog.find_primary("old-duplicate")->id, "old");
    const IncidentRecord& incident = *catalog.find_primary("new");
    EXPECT_EQ(incident.id, "widened");
    EXPECT_EQ(incident.filter.vector, wire::VECTOR_ANY);
    ASSERT_EQ(catalog.get_link_overrides(incident).size(), 1);
    EXPECT_EQ(catalog.get_link_overrides(incident)[0].mode(), LinkOverride::MODE_LIFTED);
    EXPECT_EQ(catalog.get_tolerated_rate(incident), PacketRate{7});
  }
}

TEST_F(CatalogTest, AlertWithoutVectorWidensOnlyIncidentOfSameDestination) {
  add_opening("subnet", "10.0.0.0/24");
  apply_events();
  const auto find_incident = [&](const char* destination) {
    return catalog_.find_covering_incident({{*parse_prefix(destination)}, true});
  };
  EXPECT_EQ(find_incident("10.0.0.0/24"), catalog_.find_primary("subnet"));
  EXPECT_EQ(find_incident("10.0.0.1"), nullptr);
}

TEST_F(CatalogTest, MergesSiblingOfEarlierReleaseAndClosesItWithItsParent) {
  add_opening("parent", "10.0.0.1", wire::VECTOR_ANY).set_infers_vector(true);
  add_event("parent").set_inferred_vector(wire::VECTOR_UDP);
  add_opening("sibling", "10.0.0.1", wire::VECTOR_ICMP).set_parent_id("parent");
  apply_events();
  const IncidentRecord& incident = *catalog_.find_primary("sibling");
  EXPECT_EQ(incident.id, "parent");
  EXPECT_EQ(catalog_.get_stored_vectors(incident), (std::set{wire::VECTOR_UDP, wire::VECTOR_ICMP}));

  add_event("parent").mutable_closed();
  apply_events();
  const SimulatedLoop loop;
  EXPECT_EQ(catalog_.find_duplicates_of_closed(ReplicaClocks("0", loop, TimePoint())).size(), 1);
}

TEST_F(CatalogTest, CloseOfEarlierReleaseCoversOnlyItsInferredVector) {
  add_opening("other-vector", "10.0.0.1", wire::VECTOR_UDP).set_latest_close_unix_ms(0);
  add_opening("duplicate", "10.0.0.2", wire::VECTOR_TCP_SYN).set_latest_close_unix_ms(0);
  add_opening("inferred", "10.0.0.3", wire::VECTOR_ANY).set_latest_close_unix_ms(0);
  add_event("inferred").set_inferred_vector(wire::VECTOR_ICMP);
  add_opening("subnet", "10.0.0.0/28", wire::VECTOR_ANY).set_infers_vector(true);
  add_event("subnet").set_inferred_vector(wire::VECTOR_TCP_SYN);
  add_event("subnet").mutable_closed();
  SimulatedLoop loop;
  for (wire::Event& event : events_) {
    loop.run_for(1s);
    event.set_unix_ms(to_unix_ms(loop.wall_now()));
    *event.mutable_incident()->mutable_writer_clock() = make_writer_clock("0", loop);
  }
  apply_events();
  EXPECT_EQ(catalog_.find_duplicates_of_closed(ReplicaClocks("0", loop, TimePoint())),
            std::vector{catalog_.find_record("duplicate")});
}

TEST_F(CatalogTest, RecordThatTwoReplicasOpenedHasTheEarlierTime) {
  for (const int64_t unix_ms : {1000, 2000}) {
    add_opening("successor", "10.0.0.1");
    events_.back().set_unix_ms(unix_ms);
  }
  for (int trial = 0; trial < 2; ++trial) {
    IncidentCatalog catalog;
    for (const wire::Event& event : events_) catalog.apply_event(event);
    EXPECT_EQ(catalog.find_record("successor")->opened_at, from_unix_ms(1000));
    std::ranges::reverse(events_);
  }
}

TEST_F(CatalogTest, MergedRecordStaysInItsIncidentAfterOverlappingAlert) {
  add_opening("host", "10.0.0.1");
  add_opening("subnet", "10.0.0.0/24", wire::VECTOR_ANY);
  add_opening("wider", "10.0.0.0/23");
  apply_events();
  EXPECT_EQ(catalog_.find_primary("host")->id, "subnet");
}

TEST_F(CatalogTest, MergedIdentifiersDoNotEvictListedIncident) {
  for (const std::string id : {"first", "second", "third"}) {
    add_opening(id, "10.0.0.0/8");
    wire::IncidentEvent::Closed& closed = *add_event(id).mutable_closed();
    for (size_t index = 0; index < kMaxClosedRecordCount / 2; ++index) {
      closed.add_merged_incident_ids(id + std::to_string(index));
    }
  }
  add_opening("first0", "10.0.0.1");
  std::ranges::rotate(events_, events_.end() - 1);
  apply_events();
  EXPECT_EQ(catalog_.get_closed_primaries(9).size(), 3);
  EXPECT_EQ(catalog_.find_record("first0"), nullptr);
}

TEST_F(CatalogTest, RemovesOldestClosedIncidentsButNoOpenOne) {
  add_opening("open", "10.0.0.2");
  for (size_t index = 0; index <= kMaxClosedRecordCount / 2; ++index) {
    const std::string id = std::to_string(index);
    add_opening(id, "10.0.0.1");
    add_opening(id + "-merged", "10.0.0.1");
    add_event(id).mutable_closed()->add_merged_incident_ids(id + "-merged");
  }
  apply_events();
  EXPECT_EQ(catalog_.find_primary("0"), nullptr);
  EXPECT_EQ(catalog_.find_primary("0-merged"), nullptr);
  EXPECT_EQ(catalog_.find_primary("1-merged")->id, "1");
  EXPECT_EQ(catalog_.get_open_primaries().at(0)->id, "open");
}

TEST_F(CatalogTest, AcceptedAlertIsPrimaryOfEarlierRefusedAlert) {
  add_opening("refused", "10.0.0.1");
  add_opening("accepted", "10.0.0.1");
  apply_events();
  ASSERT_EQ(catalog_.find_primary("accepted")->id, "refused");
  add_event("refused").set_is_refused(true);
  catalog_.apply_event(events_.back());
  EXPECT_EQ(catalog_.find_primary("refused")->id, "accepted");
}

// Replica 1 opens a duplicate 5 s before replica 0, the local one, closes the incident.
class DuplicateCloseTest : public CatalogTest {
 protected:
  DuplicateCloseTest() {
    add_opening("closed", "198.18.0.1");
    add_opening("duplicate", "198.18.0.1").set_latest_close_unix_ms(0);
    set_last_writer("1");
    add_opening("unrelated", "198.18.0.1", wire::VECTOR_ICMP).set_latest_close_unix_ms(0);
    set_last_writer("1");
    loop_.run_for(5s);
    add_event("closed").mutable_closed();
    set_last_writer("0");
  }

  void set_last_writer(const std::string& name) {
    events_.back().set_unix_ms(to_unix_ms(loop_.wall_now()));
    *events_.back().mutable_incident()->mutable_writer_clock() = make_writer_clock(name, loop_);
  }

  size_t count_duplicates(std::optional<PeerStatus> opener_status) {
    apply_events();
    ReplicaClocks clocks("0", loop_, TimePoint());
    if (opener_status) clocks.add_replica("1", *opener_status);
    return catalog_.find_duplicates_of_closed(clocks).size();
  }

  SimulatedLoop loop_;
};

TEST_F(DuplicateCloseTest, AppliesOnlyBeyondClockError) {
  EXPECT_EQ(count_duplicates(PeerStatus{.clock_offset = 4s, .wall_clock_offset = 4s}), 1);
  EXPECT_EQ(count_duplicates(PeerStatus{.clock_offset = 6s, .wall_clock_offset = 6s}), 0);
  EXPECT_EQ(count_duplicates(PeerStatus{.clock_error = 6s}), 0);
  loop_.run_for(1h);
  EXPECT_EQ(count_duplicates(PeerStatus{}), 0);
}

TEST_F(DuplicateCloseTest, DoesNotApplyIfOpenerIsDisconnectedOrRebooted) {
  EXPECT_EQ(count_duplicates(std::nullopt), 0);
  EXPECT_EQ(count_duplicates(PeerStatus{.clock_offset = -100s}), 0);
}

TEST_F(DuplicateCloseTest, DoesNotApplyToEventsWithoutWriterClock) {
  for (wire::Event& event : events_) event.mutable_incident()->clear_writer_clock();
  EXPECT_EQ(count_duplicates(PeerStatus{}), 0);
  EXPECT_EQ(catalog_.get_open_primaries().size(), 2);
}

}  // namespace
}  // namespace bifrost
