#include "store/replicated_log.h"

#include <gmock/gmock.h>

#include "rpc/frame.h"
#include "tests/support/counter_watcher.h"
#include "tests/support/memory_event_storage.h"
#include "tests/support/simulated_network.h"

namespace bifrost {
namespace {

using testing::ElementsAre;
using testing::UnorderedElementsAre;

NodeId make_manager_id(int index) {
  return {Asn{64512}, Role::kManager, std::to_string(index)};
}

struct Replica {
  Replica(SimulatedLoop& loop, SimulatedNetwork& network, int index, int replica_count,
          MemoryEventStorage disk = {})
      : storage(std::move(disk)),
        log(loop, network.get_transport(make_manager_id(index)), storage) {
    std::vector<NodeId> managers(replica_count);
    for (int other = 0; other < replica_count; ++other) managers[other] = make_manager_id(other);
    log.set_replicas(managers);
    log.subscribe([this](const wire::Event& event) {
      actors.push_back(event.actor());
      order_times_us[event.actor()] = get_order_time_us(event);
    });
    EXPECT_TRUE(log.start());
  }

  void append(const std::string& actor) {
    wire::Event event;
    event.set_actor(actor);
    log.append(event,
               [this](const Result<int>& count) { copy_counts.push_back(count.value_or(0)); });
  }

  void append_with_retry(const std::string& actor) {
    wire::Event event;
    event.set_actor(actor);
    log.append_with_retry(event, nullptr);
  }

  void flush() {
    log.flush([this](const Result<int>& count) { copy_counts.push_back(count.value_or(0)); });
  }

  MemoryEventStorage storage;
  ReplicatedLog log;
  std::vector<std::string> actors;
  std::map<std::string, uint64_t> order_times_us;  // By actor.
  std::vector<int> copy_counts;                    // 0 for an error.
};

class ReplicatedLogTest : public testing::Test {
 protected:
  void connect() {
    network_.connect(make_manager_id(0), make_manager_id(1));
    loop_.run_for(100ms);
  }
  void disconnect() { network_.disconnect(make_manager_id(0), make_manager_id(1)); }

  SimulatedLoop loop_;
  SimulatedNetwork network_{loop_};
  Replica first_{loop_, network_, 0, 2};
  Replica second_{loop_, network_, 1, 2};
};

TEST_F(ReplicatedLogTest, AcknowledgesAfterReachableReplicasStoredEvent) {
  connect();
  first_.append("a");
  loop_.run_for(2ms);
  EXPECT_THAT(first_.actors, ElementsAre("a"));
  EXPECT_THAT(first_.copy_counts, ElementsAre());
  loop_.run_for(10ms);
  EXPECT_THAT(first_.copy_counts, ElementsAre(2));
  EXPECT_THAT(second_.actors, ElementsAre("a"));
}

TEST_F(ReplicatedLogTest, AppendAfterStartWaitsForReplicaToConnect) {
  first_.append("a");
  loop_.run_for(1s);
  connect();
  EXPECT_THAT(first_.copy_counts, ElementsAre(2));
}

TEST_F(ReplicatedLogTest, AbsentReplicaDelaysAppendsOnlyAfterStart) {
  first_.append("a");
  loop_.run_for(2500ms);
  first_.append("b");
  loop_.run_for(10ms);
  EXPECT_THAT(first_.copy_counts, ElementsAre(1, 1));
}

TEST_F(ReplicatedLogTest, IsPossiblyStaleUntilAnotherReplicaAnswers) {
  const CounterWatcher timeouts("store_catch_up_timeouts_total");
  EXPECT_EQ(first_.log.get_state(), HistoryState::kCatchingUp);
  loop_.run_for(3s);
  EXPECT_EQ(first_.log.get_state(), HistoryState::kPossiblyStale);
  connect();
  EXPECT_EQ(first_.log.get_state(), HistoryState::kCurrent);
  disconnect();
  loop_.run_for(5s);
  EXPECT_EQ(first_.log.get_state(), HistoryState::kPossiblyStale);
  EXPECT_GT(timeouts.get_increase(), 0);
}

TEST_F(ReplicatedLogTest, IsPossiblyStaleDuringPartition) {
  connect();
  disconnect();
  EXPECT_EQ(first_.log.get_state(), HistoryState::kPossiblyStale);
  EXPECT_TRUE(first_.log.has_caught_up());
  connect();
  EXPECT_EQ(first_.log.get_state(), HistoryState::kCurrent);
}

TEST_F(ReplicatedLogTest, ReplicaWithFullDiskIsPossiblyStaleBeforeEventIsAcknowledged) {
  connect();
  second_.storage.is_full = true;
  first_.append("a");
  while (first_.copy_counts.empty()) loop_.run_for(10ms);
  EXPECT_EQ(first_.log.get_state(), HistoryState::kCurrent);
  EXPECT_EQ(second_.log.get_state(), HistoryState::kPossiblyStale);
  EXPECT_THAT(second_.actors, ElementsAre("a"));
  second_.storage.is_full = false;
  loop_.run_for(1s);
  EXPECT_EQ(second_.log.get_state(), HistoryState::kCurrent);
  EXPECT_THAT(second_.actors, ElementsAre("a"));
}

TEST_F(ReplicatedLogTest, EmptyReplicaIsNotCurrentBeforeItHasEveryEvent) {
  for (int index = 0; index < 3000; ++index) first_.append(std::to_string(index));
  loop_.run_for(5s);
  network_.connect(make_manager_id(0), make_manager_id(1), 800ms);
  for (int step = 0; step < 1000 && second_.actors.size() < 3000; ++step) {
    ASSERT_EQ(second_.log.get_state(), HistoryState::kCatchingUp);
    loop_.run_for(10ms);
  }
  EXPECT_EQ(second_.log.get_state(), HistoryState::kCurrent);
  EXPECT_EQ(second_.actors, first_.actors);
}

TEST_F(ReplicatedLogTest, CopiesLargeEventsWithinMessageSizeLimit) {
  network_.set_interceptor([](const NodeId&, const NodeId&, const wire::Envelope& message) {
    return message.ByteSizeLong() <= kMaxFramePayloadBytes;
  });
  for (int index = 0; index < 40; ++index) first_.append(std::string(256 << 10, 'x'));
  loop_.run_for(10ms);
  connect();
  loop_.run_for(1s);
  EXPECT_EQ(second_.actors.size(), 40);
}

TEST_F(ReplicatedLogTest, CopiesConcurrentWritersInEventOrder) {
  MemoryEventStorage disk;
  std::map<uint64_t, uint64_t> sequences;
  for (uint64_t time = 1; time <= 3000; ++time) {
    wire::Event event;
    event.set_writer_id(time % 7 == 0 ? 100 : 50 - time / 400);
    event.set_sequence(++sequences[event.writer_id()]);
    event.set_logical_time(time);
    event.set_actor(std::to_string(time));
    ASSERT_TRUE(disk.write({&event, 1}));
  }
  SimulatedNetwork other_network(loop_);
  const Replica source(loop_, other_network, 0, 2, disk);
  const Replica copy(loop_, other_network, 1, 2);
  other_network.connect(make_manager_id(0), make_manager_id(1));
  loop_.run_for(1s);
  EXPECT_EQ(copy.actors, source.actors);
}

TEST_F(ReplicatedLogTest, MergesEventsFromBothSidesOfPartition) {
  connect();
  first_.append("a");
  second_.append("b");
  loop_.run_for(2ms);
  disconnect();
  loop_.run_for(100ms);
  EXPECT_THAT(first_.copy_counts, ElementsAre(1));
  connect();
  EXPECT_THAT(first_.actors, UnorderedElementsAre("a", "b"));
  EXPECT_THAT(second_.actors, UnorderedElementsAre("a", "b"));
}

TEST_F(ReplicatedLogTest, FailedWriteIsReportedAndDoesNotBlockLaterEvents) {
  const CounterWatcher write_errors("store_write_errors_total");
  connect();
  first_.storage.is_full = true;
  first_.append("lost");
  loop_.run_for(100ms);
  first_.storage.is_full = false;
  first_.append("stored");
  loop_.run_for(100ms);
  EXPECT_THAT(first_.copy_counts, ElementsAre(0, 2));
  EXPECT_THAT(second_.actors, ElementsAre("stored"));
  EXPECT_EQ(write_errors.get_increase(), 1);
}

TEST_F(ReplicatedLogTest, ReplicaWithFullDiskIsNotCountedAndRecovers) {
  connect();
  second_.storage.is_full = true;
  first_.append("a");
  loop_.run_for(3s);
  EXPECT_THAT(first_.copy_counts, ElementsAre(1));
  second_.storage.is_full = false;
  loop_.run_for(1s);
  EXPECT_THAT(second_.actors, ElementsAre("a"));
}

TEST_F(ReplicatedLogTest, OnlyReplicaResumesFromItsOwnDisk) {
  first_.append("a");
  loop_.run_for(10ms);
  SimulatedNetwork other_network(loop_);
  const Replica restarted(loop_, other_network, 0, 1, first_.storage);
  EXPECT_EQ(restarted.log.get_state(), HistoryState::kCurrent);
  EXPECT_THAT(restarted.actors, ElementsAre("a"));
}

TEST_F(ReplicatedLogTest, ReadsMatchingEventsNewestFirst) {
  for (const char* actor : {"a", "b", "c", "d"}) first_.append(actor);
  loop_.run_for(10ms);
  std::vector<std::string> actors;
  first_.log.read_backward(
      {}, 2, [](const wire::Event& event) { return event.actor() != "c"; },
      [&](const Result<std::vector<wire::Event>>& events) {
        for (const auto& event : *events) actors.push_back(event.actor());
      });
  loop_.run_for(10ms);
  EXPECT_THAT(actors, ElementsAre("d", "b"));
}

TEST_F(ReplicatedLogTest, LongSearchIsCompleteAndDoesNotDelayAppend) {
  for (int index = 0; index < 5000; ++index) first_.append("old");
  loop_.run_for(10ms);
  size_t event_count = 0;
  first_.log.read_backward(
      {}, 10'000, [](const wire::Event&) { return true; },
      [&](const Result<std::vector<wire::Event>>& events) {
        event_count = events->size();
        EXPECT_EQ(first_.actors.back(), "new");
      });
  first_.append("new");
  loop_.run_for(100ms);
  EXPECT_EQ(event_count, 5000);
}

TEST_F(ReplicatedLogTest, WaitsForConnectedReplicaThatMissesHeartbeats) {
  network_.connect(make_manager_id(0), make_manager_id(1), 1500ms);
  loop_.run_for(5s);
  network_.set_responsive(make_manager_id(0), make_manager_id(1), false);
  first_.append("a");
  loop_.run_for(2s);
  EXPECT_THAT(first_.copy_counts, ElementsAre(2));
}

TEST_F(ReplicatedLogTest, RetriedEventIsStoredBeforeLaterEvents) {
  connect();
  first_.storage.is_full = true;
  first_.append_with_retry("retried");
  first_.flush();
  loop_.run_for(100ms);
  EXPECT_THAT(first_.actors, ElementsAre());
  first_.storage.is_full = false;
  first_.append("later");
  first_.flush();
  loop_.run_for(20ms);
  EXPECT_THAT(first_.copy_counts, ElementsAre(0, 2, 2));
  EXPECT_THAT(second_.actors, ElementsAre("retried", "later"));
}

TEST_F(ReplicatedLogTest, RetriedEventNeedsNoFurtherWriteAndKeepsItsTime) {
  connect();
  first_.storage.is_full = true;
  first_.append_with_retry("earlier");
  loop_.run_for(1s);
  second_.append("later");
  loop_.run_for(1s);
  EXPECT_TRUE(first_.log.get_write_error());
  first_.storage.is_full = false;
  loop_.run_for(1s);
  EXPECT_FALSE(first_.log.get_write_error());
  EXPECT_LT(second_.order_times_us.at("earlier"), second_.order_times_us.at("later"));
}

TEST_F(ReplicatedLogTest, LaterEventWinsAfterBurstAcrossPartition) {
  for (int index = 0; index < 10'000; ++index) first_.append("earlier");
  loop_.run_for(100ms);
  second_.append("later");
  connect();
  loop_.run_for(1s);
  EXPECT_LT(first_.order_times_us.at("earlier"), first_.order_times_us.at("later"));
}

TEST_F(ReplicatedLogTest, ReplicaWithFullDiskReceivesEveryEvent) {
  constexpr size_t kEventCount = 3000;  // Several batches, and more bytes than it retains.
  connect();
  second_.storage.is_full = true;
  for (size_t index = 0; index < kEventCount; ++index) first_.append(std::string(2000, 'x'));
  loop_.run_for(5s);
  EXPECT_EQ(second_.actors.size(), kEventCount);
  second_.storage.is_full = false;
  loop_.run_for(1s);
  EXPECT_EQ(second_.log.get_state(), HistoryState::kCurrent);
  EXPECT_EQ(second_.actors.size(), kEventCount);
}

TEST_F(ReplicatedLogTest, ReplicaWithStalledDiskReceivesEveryEvent) {
  connect();
  loop_.set_blocking_duration(60s);
  second_.append("stalled");
  loop_.run_for(10ms);
  loop_.set_blocking_duration(1ms);
  for (const char* actor : {"a", "b", "c"}) {
    first_.append(actor);
    loop_.run_for(2s);
    ASSERT_THAT(second_.actors, testing::Contains(actor));
  }
  EXPECT_EQ(second_.log.get_state(), HistoryState::kPossiblyStale);
  loop_.run_for(60s);
  EXPECT_EQ(second_.log.get_state(), HistoryState::kCurrent);
  EXPECT_THAT(second_.actors, ElementsAre("a", "b", "c", "stalled"));
}

TEST_F(ReplicatedLogTest, IsPossiblyStaleBehindLinkSlowerThanAcknowledgments) {
  network_.connect(make_manager_id(0), make_manager_id(1), 6s);
  loop_.run_for(30s);
  ASSERT_TRUE(second_.log.has_caught_up());
  EXPECT_EQ(second_.log.get_state(), HistoryState::kPossiblyStale);
}

TEST_F(ReplicatedLogTest, EmptyDiskStaysUnverifiedAcrossRestartsUntilItHasCaughtUp) {
  first_.append("a");
  loop_.run_for(3s);
  const Replica before_catch_up(loop_, network_, 2, 4, first_.storage);
  EXPECT_FALSE(before_catch_up.log.is_verified());
  connect();
  const Replica after_catch_up(loop_, network_, 3, 4, first_.storage);
  EXPECT_TRUE(after_catch_up.log.is_verified());
}

TEST(ReplicatedLogValidationTest, RefusesEventThatCouldNotBeRead) {
  SimulatedLoop loop;
  SimulatedNetwork network(loop);
  Replica replica(loop, network, 0, 1);
  replica.append("j\xFCrgen");
  replica.append("j\xC3\xBCrgen");
  loop.run_for(1s);
  EXPECT_THAT(replica.copy_counts, ElementsAre(0, 1));
  EXPECT_THAT(replica.actors, ElementsAre("j\xC3\xBCrgen"));
}

}  // namespace
}  // namespace bifrost
