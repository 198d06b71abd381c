#include "incident/incident_catalog.h"

#include <gtest/gtest.h>

#include <random>

#include "incident/alert_aggregation.h"
#include "tests/support/simulated_loop.h"
#include "tests/support/test_roster.h"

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

  // Opens incidents and aggregates as the IncidentService does.
  void submit_alert(const std::string& destination, bool is_aggregate = false) {
    const std::string id = std::to_string(events_.size());
    add_opening(id, destination).set_is_aggregate(is_aggregate);
    catalog_.apply_event(events_.back());
    const IncidentRecord& incident = *catalog_.find_primary(id);
    if (incident.id != id) return;
    if (const auto aggregate = find_aggregate(incident, catalog_, member_, false)) {
      submit_alert(to_string(aggregate->destination), true);
    }
  }

  std::set<std::string> get_destinations() const {
    std::set<std::string> destinations;
    for (const IncidentRecord* incident : catalog_.get_open_primaries()) {
      destinations.insert(to_string(incident->get_filter().destination));
    }
    return destinations;
  }

  const Member member_ = make_test_member(Asn{1}, {"10.0.0.0/16", "10.1.0.0/28", "10.1.0.16/28"});
  std::vector<wire::Event> events_;
  IncidentCatalog catalog_;
  std::mt19937 random_{1};
};

TEST_F(CatalogTest, StateIsIndependentOfEventOrder) {
  add_opening("old", "10.0.0.1");
  add_opening("old-duplicate", "10.0.0.1");
  add_event("old").mutable_closed()->add_merged_incident_ids("old-duplicate");
  add_opening("new", "10.0.0.1").set_tolerated_pps(5);
  add_opening("inferred", "10.0.0.1", wire::VECTOR_ANY).set_infers_vector(true);
  add_event("inferred").set_inferred_vector(wire::VECTOR_UDP);
  add_event("inferred").set_inferred_vector(wire::VECTOR_ICMP);
  add_event("new").set_tolerated_pps(6);
  add_event("inferred").set_tolerated_pps(7);
  add_opening("other-vector", "10.0.0.1", wire::VECTOR_ICMP);

  for (int trial = 0; trial < 500; ++trial) {
    std::ranges::shuffle(events_, random_);
    IncidentCatalog catalog;
    for (const wire::Event& event : events_) {
      catalog.apply_event(event);
      for (const auto* incident : catalog.get_closed_primaries(9)) EXPECT_EQ(incident->id, "old");
    }
    EXPECT_EQ(catalog.get_open_primaries().size(), 2);
    EXPECT_EQ(catalog.find_primary("old-duplicate")->id, "old");
    const IncidentRecord& incident = *catalog.find_primary("inferred");
    EXPECT_EQ(incident.id, "new");
    EXPECT_EQ(catalog.get_tolerated_rate(incident), PacketRate{7});
  }
}

TEST_F(CatalogTest, AggregatesHostAlertsInAnyOrder) {
  std::vector<int> hosts(1000);
  std::iota(hosts.begin(), hosts.end(), 1);
  std::ranges::shuffle(hosts, random_);
  submit_alert("10.0.77.1");
  for (const int host : hosts) submit_alert(fmt::format("10.0.{}.{}", host / 256, host % 256));
  submit_alert("10.0.4.1");
  EXPECT_EQ(get_destinations(),
            (std::set<std::string>{"10.0.0.0/22", "10.0.4.1/32", "10.0.77.1/32"}));
}

TEST_F(CatalogTest, ScatteredVictimsKeepTheirIncidents) {
  for (int index = 0; index < 40; ++index)
    submit_alert(fmt::format("10.0.{}.{}", index % 4, index));
  EXPECT_EQ(get_destinations().size(), 40);
}

TEST_F(CatalogTest, AggregateStaysWithinOneRosterPrefix) {
  for (int host = 0; host < 32; ++host) submit_alert(fmt::format("10.1.0.{}", host));
  EXPECT_EQ(get_destinations(), (std::set<std::string>{"10.1.0.0/28", "10.1.0.16/28"}));
}

TEST_F(CatalogTest, AcceptedAlertIsPrimaryOfEarlierRefusedAlert) {
  add_opening("refused", "10.0.0.1");
  add_opening("accepted", "10.0.0.1");
  for (const wire::Event& event : events_) catalog_.apply_event(event);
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
    for (const wire::Event& event : events_) catalog_.apply_event(event);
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
