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

TEST_F(CheckpointTest, ReplaysOpenIncidentsAndDecisionsAndKeepsAuditRecords) {
  add_change("a", "open").mutable_opened();
  add_change("b", "open").mutable_opened();
  add_change("a", "tolerate").set_tolerated_pps(1);
  add_change("b", "close").mutable_closed();
  add_event("accept").mutable_lease();
  add_event("revoke").mutable_lease()->set_action(wire::LEASE_ACTION_REVOKED);
  add_event("recent");
  for (int start = 0; start < 2; ++start) {
    EXPECT_THAT(restart_log(), ElementsAre("open a", "tolerate a", "revoke", "recent"));
  }

  add_change("a", "close").mutable_closed();
  add_event("latest");
  EXPECT_THAT(restart_log(), ElementsAre("revoke", "latest"));
  uint64_t stored_count = 0;
  ASSERT_TRUE(storage_->scan_backward({}, [&](const auto&) { return ++stored_count > 0; }));
  EXPECT_EQ(stored_count, event_count_);
}

TEST_F(CheckpointTest, KeepsCloseOfDuplicateUntilItsOpening) {
  add_change("a", "open").mutable_opened();
  add_change("a", "close").mutable_closed()->add_merged_incident_ids("b");
  add_change("b", "open").mutable_opened();
  EXPECT_THAT(restart_log(), ElementsAre("close a", "open b"));
  add_event("latest");
  EXPECT_THAT(restart_log(), ElementsAre("latest"));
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
