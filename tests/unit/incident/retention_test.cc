// Retention removes only what has expired, and neither a replay nor an old disk restores that.
#include <gtest/gtest.h>

#include "incident/incident_store.h"
#include "store/register_replica.h"
#include "tests/support/memory_event_log.h"
#include "tests/support/memory_event_storage.h"
#include "tests/support/simulated_network.h"

namespace bifrost {
namespace {

class RetentionTest : public testing::Test {
 protected:
  static constexpr size_t kHostsPerIncident = 50;
  // The opening and the alert of an identifier each leave a tombstone.
  static constexpr size_t kEvictingIdCount =
      kMaxClosedTargetRegisterCount + kMaxTombstoneCount / 2 + 2000;

  struct Process {
    Process(SimulatedLoop& loop, Transport& transport, MemoryEventStorage& disk)
        : registers(loop, transport, disk, {[](const std::string&) { return ""; }}),
          log(loop),
          store(
              loop, registers, log,
              {[](const auto&) {}, [](const auto&, const auto*) {}, [] {}, [] { return false; }}) {}

    RegisterReplica registers;
    MemoryEventLog log;
    IncidentStore store;
  };

  RetentionTest() { restart_manager(); }

  void restart_manager() {
    loop_.run_for(10ms);
    std::vector<wire::Event> events;
    if (process_) events = std::move(process_->log.events);
    process_.reset();
    network_.remove_node(node_);
    process_.emplace(loop_, network_.get_transport(node_), disk_);
    process_->registers.set_members({node_});
    ASSERT_TRUE(process_->registers.start());
    process_->log.replay(events);
    process_->log.events = std::move(events);
    process_->store.delete_old_registers();
  }

  const IncidentCatalog& get_catalog() const { return process_->store.get_catalog(); }

  std::string open_record() {
    const size_t index = record_count_++;
    const std::string host = fmt::format("10.{}.{}.{}", index >> 16, index >> 8 & 255, index & 255);
    wire::IncidentEvent change;
    change.set_incident_id(fmt::format("id{}", index));
    *change.mutable_opened()->mutable_filter() = to_wire(TrafficFilter{*parse_prefix(host)});
    process_->store.apply_system_change(change);
    return change.incident_id();
  }

  void close_records(const std::vector<std::string>& ids, uint32_t silence_s = 0) {
    wire::IncidentEvent change;
    change.set_incident_id(ids.front());
    change.mutable_closed()->mutable_merged_incident_ids()->Assign(ids.begin() + 1, ids.end());
    change.mutable_closed()->set_silence_s(silence_s);
    process_->store.apply_system_change(change);
  }

  void add_closed_records(size_t count) {
    for (size_t index = 0; index < count; index += kHostsPerIncident) {
      std::vector<std::string> ids(kHostsPerIncident);
      std::ranges::generate(ids, [this] { return open_record(); });
      close_records(ids);
      process_->store.delete_old_registers();
      loop_.run_for(100ms);
    }
  }

  size_t count_stored_ids() const {
    return std::ranges::count_if(get_catalog().get_all_records(), [](const auto& element) {
      return element.second.alert.has_value();
    });
  }

  SimulatedLoop loop_;
  SimulatedNetwork network_{loop_};
  const NodeId node_{Asn{1}, Role::kManager, "0"};
  MemoryEventStorage disk_;
  std::optional<Process> process_;
  size_t record_count_ = 0;
};

TEST_F(RetentionTest, RestartsKeepTheRetainedIdentifiers) {
  add_closed_records(kMaxClosedRecordCount + 3000);
  for (int restart_count = 0; restart_count < 3; ++restart_count) {
    EXPECT_EQ(count_stored_ids(), kMaxClosedRecordCount) << restart_count << " restarts";
    restart_manager();
  }
}

TEST_F(RetentionTest, NeitherReplayNorOldDiskRestoresAnIdentifierWhoseTombstonesAreEvicted) {
  const std::string lasting_id = open_record();
  const std::string expired_id = open_record();
  loop_.run_for(10ms);
  const auto old_registers = disk_.registers;
  close_records({expired_id});
  add_closed_records(kEvictingIdCount);
  ASSERT_FALSE(disk_.registers.contains(kIncidentKeyPrefix + expired_id + "/opening"));
  const auto expect_same_state = [&] {
    ASSERT_EQ(get_catalog().get_open_records().size(), 1);
    EXPECT_EQ(get_catalog().get_open_records().front()->id, lasting_id);
    EXPECT_EQ(count_stored_ids(), kMaxClosedRecordCount + 1);
  };
  restart_manager();
  expect_same_state();

  for (const auto& [key, entry] : old_registers)
    process_->registers.merge_register(get_version(entry), {key, entry.value()});
  expect_same_state();
  process_->store.delete_old_registers();
  EXPECT_EQ(process_->registers.find_register(kIncidentKeyPrefix + expired_id + "/opening"),
            nullptr);
}

TEST_F(RetentionTest, OpeningOfUnreachableReplicaOutlastsLaterExpiries) {
  wire::IncidentEvent opening;
  opening.set_incident_id("partitioned");
  *opening.mutable_opened()->mutable_filter() = to_wire(TrafficFilter{*parse_prefix("192.0.2.1")});
  const IncidentStore::Change change =
      process_->store.prepare_change(opening, "test", process_->registers.create_version());
  process_->log.state = HistoryState::kPossiblyStale;
  add_closed_records(kMaxClosedRecordCount + 3000);
  loop_.run_for(30s);
  for (const RegisterWrite& write : change.writes)
    process_->registers.merge_register(change.version, write);
  process_->log.state = HistoryState::kCurrent;
  loop_.run_for(30s);
  process_->store.delete_old_registers();
  EXPECT_GT(get_catalog().get_horizon_time_us(), change.version.time_us);
  EXPECT_NE(get_catalog().find_record("partitioned"), nullptr);
}

TEST_F(RetentionTest, HorizonCoversEvictedTombstonesWhileAReplicaIsUnreachable) {
  process_->log.state = HistoryState::kPossiblyStale;
  const std::string expired_id = open_record();
  loop_.run_for(10ms);
  const auto old_registers = disk_.registers;
  close_records({expired_id});
  add_closed_records(kEvictingIdCount);
  ASSERT_FALSE(disk_.registers.contains(kIncidentKeyPrefix + expired_id + "/opening"));
  for (const auto& [key, entry] : old_registers)
    process_->registers.merge_register(get_version(entry), {key, entry.value()});
  EXPECT_EQ(get_catalog().get_open_records().size(), 0);
}

TEST_F(RetentionTest, OtherTargetsEvictNoSilence) {
  close_records({open_record()}, 86'400);
  add_closed_records(kEvictingIdCount);
  const TargetTable& targets = get_catalog().get_target_table();
  EXPECT_LT(targets.get_entries().size(), kMaxClosedTargetRegisterCount + 2000);
  ASSERT_EQ(targets.list_all(RegisterKind::kSilence).size(), 1);

  // It is now older than every tombstone.
  process_->store.delete_target_register(targets.list_all(RegisterKind::kSilence).front()->key);
  EXPECT_EQ(targets.list_all(RegisterKind::kSilence).size(), 0);
}

}  // namespace
}  // namespace bifrost
