#include <gmock/gmock.h>

#include "store/local_log.h"
#include "store/sqlite_storage.h"
#include "tests/support/simulated_loop.h"
#include "tests/support/temporary_directory.h"

namespace bifrost {
namespace {

using testing::ElementsAre;

class CheckpointTest : public testing::Test {
 protected:
  // The actor names the event.
  wire::Event& add_event(const std::string& actor) {
    wire::Event& event = unwritten_events_.emplace_back();
    event.set_actor(actor);
    event.set_writer_id(1);
    event.set_sequence(++event_count_);
    event.set_logical_time(event_count_);
    return event;
  }

  wire::IncidentEvent& add_change(const std::string& id, const std::string& action) {
    wire::IncidentEvent& change = *add_event(action + " " + id).mutable_incident();
    change.set_incident_id(id);
    return change;
  }

  // Returns the actors of the events that a start replays.
  std::vector<std::string> restart_log() {
    storage_.reset();
    storage_ = open_sqlite_storage(directory_.get_path() / "events.sqlite").value();
    EXPECT_TRUE(storage_->write(std::exchange(unwritten_events_, {})));
    LocalLog log(loop_, *storage_);
    std::vector<std::string> actors;
    log.subscribe([&](const wire::Event& event) { actors.push_back(event.actor()); });
    EXPECT_TRUE(log.replay(1));
    positions_ = log.get_positions();
    return actors;
  }

  TemporaryDirectory directory_;
  SimulatedLoop loop_;
  std::unique_ptr<EventStorage> storage_;
  std::vector<wire::Event> unwritten_events_;
  uint64_t event_count_ = 0;
  LogPositions positions_;
};

TEST_F(CheckpointTest, ReplaysIncidentsAndDecisionsAndKeepsAuditRecords) {
  add_change("a", "open").mutable_opened();
  add_change("b", "open").mutable_opened();
  add_change("a", "tolerate").set_tolerated_pps(1);
  add_change("b", "close").mutable_closed();
  add_event("accept").mutable_lease();
  add_event("revoke").mutable_lease()->set_action(wire::LEASE_ACTION_REVOKED);
  add_event("recent");
  for (int start = 0; start < 2; ++start) {
    EXPECT_THAT(restart_log(),
                ElementsAre("open a", "open b", "tolerate a", "close b", "revoke", "recent"));
  }

  add_change("a", "close").mutable_closed();
  add_event("latest");
  EXPECT_THAT(restart_log(), ElementsAre("open a", "open b", "tolerate a", "close b", "revoke",
                                         "close a", "latest"));
  uint64_t stored_count = 0;
  ASSERT_TRUE(storage_->scan_backward({}, [&](const auto&) { return ++stored_count > 0; }));
  EXPECT_EQ(stored_count, event_count_);
}

TEST_F(CheckpointTest, KeepsLatestLeaseRecordsAndMerges) {
  for (int index = 0; index < 9000; ++index) add_event("accept").mutable_lease()->add_leases();
  add_event("merge").mutable_incident_merge();
  add_event("end").mutable_lease()->add_leases();
  add_event("recent");
  for (int start = 0; start < 2; ++start) {
    const std::vector<std::string> actors = restart_log();
    ASSERT_EQ(actors.size(), 8192 + 2);
    EXPECT_THAT(std::vector(actors.end() - 3, actors.end()), ElementsAre("merge", "end", "recent"));
  }
}

TEST_F(CheckpointTest, KeepsRateUpdateBesideLaterRateOfAlert) {
  add_change("a", "open").mutable_opened();
  add_change("a", "update").set_tolerated_pps(900);
  wire::IncidentEvent& change = add_change("a", "alert");
  change.set_tolerated_pps(800);
  change.set_is_alert_rate(true);
  add_event("recent");
  EXPECT_THAT(restart_log(), ElementsAre("open a", "update a", "alert a", "recent"));
}

TEST_F(CheckpointTest, MergedIdentifiersDoNotEvictListedIncident) {
  add_change("a0", "open").mutable_opened();
  for (const std::string id : {"a", "b", "c"}) {
    wire::IncidentEvent::Closed& closed = *add_change(id, "close").mutable_closed();
    for (size_t index = 0; index < kMaxClosedRecordCount / 2; ++index) {
      closed.add_merged_incident_ids(id + std::to_string(index));
    }
  }
  add_event("recent");
  for (int start = 0; start < 2; ++start) {
    EXPECT_THAT(restart_log(), ElementsAre("close a", "close b", "close c", "recent"));
  }
}

TEST_F(CheckpointTest, KeepsCloseOfDuplicateThatPrecedesItsOpening) {
  add_change("a", "open").mutable_opened();
  add_change("a", "close").mutable_closed()->add_merged_incident_ids("b");
  add_change("b", "open").mutable_opened();
  EXPECT_THAT(restart_log(), ElementsAre("open a", "close a", "open b"));
  add_event("latest");
  EXPECT_THAT(restart_log(), ElementsAre("open a", "close a", "open b", "latest"));
}

TEST_F(CheckpointTest, KeepsOnlyLatestOfChangesThatReplaceEachOther) {
  add_change("a", "open").mutable_opened();
  add_change("a", "lift").mutable_link_override()->set_link("other");
  for (const std::string version : {"1", "2"}) {
    add_change("a", "rate" + version).set_tolerated_pps(1);
    add_change("a", "pin" + version).mutable_link_override()->set_link("edge");
    add_change("a", "alert" + version).mutable_repeated_alert();
    add_change("a", "findings" + version).mutable_snapshot();
  }
  add_event("recent");
  EXPECT_THAT(restart_log(), ElementsAre("open a", "lift a", "rate2 a", "pin2 a", "alert2 a",
                                         "findings2 a", "recent"));
}

TEST_F(CheckpointTest, KeepsAsManyClosedIncidentsAndFindingsAsTheCatalog) {
  for (size_t index = 0; index < kMaxClosedRecordCount + 50; ++index) {
    const std::string id = std::to_string(index);
    add_change(id, "open").mutable_opened();
    add_change(id, "findings").mutable_snapshot();
    add_change(id, "close").mutable_closed()->set_findings("findings");
  }
  add_event("recent");
  const std::vector<std::string> actors = restart_log();
  EXPECT_EQ(actors.size(), 2 * kMaxClosedRecordCount + kMaxListedClosedIncidents + 1);
  EXPECT_EQ(actors.front(), "open 50");
  const wire::LogCheckpoint checkpoint = storage_->read_checkpoint().value();
  EXPECT_EQ(
      std::ranges::count(checkpoint.events(), "findings",
                         [](const auto& event) { return event.incident().closed().findings(); }),
      kMaxListedClosedIncidents);
}

TEST_F(CheckpointTest, RestoresClosedIncidentsThatRelease040Omitted) {
  add_change("a", "open").mutable_opened();
  add_change("a", "close").mutable_closed();
  add_event("recent");
  restart_log();
  wire::LogCheckpoint checkpoint = storage_->read_checkpoint().value();
  checkpoint.clear_events();
  checkpoint.clear_has_closed_incidents();
  ASSERT_TRUE(storage_->write_checkpoint(checkpoint));
  EXPECT_THAT(restart_log(), ElementsAre("open a", "close a", "recent"));
}

TEST_F(CheckpointTest, LateEventOfAnotherWriterIsNotSkipped) {
  for (int index = 0; index < 5; ++index) add_event("audit");
  restart_log();
  add_change("a", "open").mutable_opened();
  unwritten_events_[0].set_writer_id(2);
  unwritten_events_[0].set_sequence(1);
  unwritten_events_[0].set_logical_time(1);
  EXPECT_THAT(restart_log(), ElementsAre("open a", "audit"));
  EXPECT_EQ(positions_.get_sequence(1), 5);
  EXPECT_EQ(positions_.get_sequence(2), 1);
}

}  // namespace
}  // namespace bifrost
