#include "digest/segment_store.h"

#include <gtest/gtest.h>

#include "packet/packet_builder.h"
#include "tests/unit/digest/store_fixture.h"

namespace bifrost {
namespace {

// The stores of 20 links on one disk. Link N records the packet N.
class SegmentStoreTest : public testing::Test {
 protected:
  static constexpr size_t kLinkCount = 20;

  SegmentStoreTest() { restart_process(); }

  void restart_process() {
    stores_.clear();
    segments_.reset();
    disk_->lose_power();
    loop_.run_for(100ms);
    segments_ = SegmentStore::open(loop_, disk_, "boot").value();
    for (size_t index = 0; index < kLinkCount; ++index) stores_.push_back(open_link(index));
    loop_.run_for(100ms);
  }

  std::unique_ptr<DigestStore> open_link(size_t index) {
    return DigestStore::open(loop_, segments_, index == 0 ? "" : std::to_string(index), {});
  }

  TimePoint record_second() {
    const TimePoint time = loop_.now();
    for (size_t index = 0; index < kLinkCount; ++index) {
      stores_[index]->add_writer(wire::DIRECTION_IN).append(make_inputs(index, 1));
    }
    loop_.run_for(1s);
    for (const auto& store : stores_) {
      store->rotate_bucket(wire::DIRECTION_IN, loop_.now());
      store->rotate_bucket(wire::DIRECTION_OUT, loop_.now());
    }
    loop_.run_for(0s);
    return time;
  }

  static DigestLookupResult look_up(const DigestStore& store, const DigestInput& input,
                                    TimePoint time) {
    const auto batch = encode_sample_batch(std::array{Sample{input, time}}, time, 0s, 0s);
    return store.look_up(wire::DIRECTION_IN, SampleBatchView::create(batch).value(), {time});
  }

  static bool has_packet(const DigestStore& store, size_t number, TimePoint time) {
    return std::ranges::any_of(look_up(store, make_inputs(number, 1)[0], time).buckets,
                               [](const auto& bucket) { return !bucket.matched_indexes.empty(); });
  }

  MachineLoop loop_{1};
  std::shared_ptr<MemoryFileSystem> disk_ = std::make_shared<MemoryFileSystem>();
  std::shared_ptr<SegmentStore> segments_;
  std::vector<std::unique_ptr<DigestStore>> stores_;
};

TEST_F(SegmentStoreTest, AllLinksShareOneSyncPerSecond) {
  record_second();
  const size_t sync_count = disk_->sync_count;
  for (int second = 0; second < 10; ++second) record_second();
  EXPECT_EQ(disk_->sync_count - sync_count, 10);
}

TEST_F(SegmentStoreTest, EachLinkRecoversExactlyItsAcknowledgedPackets) {
  const TimePoint time = record_second();
  for (const auto& store : stores_) ASSERT_GT(store->get_sealed_through(), time);
  restart_process();
  for (size_t index = 0; index < kLinkCount; ++index) {
    EXPECT_TRUE(has_packet(*stores_[index], index, time));
    EXPECT_FALSE(has_packet(*stores_[index], (index + 1) % kLinkCount, time));
    EXPECT_TRUE(stores_[index]->get_gaps(wire::DIRECTION_IN, time, time).empty());
  }
}

TEST_F(SegmentStoreTest, FailedSyncIsAcknowledgedByNoLinkAndRetriedByAll) {
  disk_->fails_syncs = true;
  const TimePoint time = record_second();
  for (const auto& store : stores_) EXPECT_EQ(store->get_sealed_through(), std::nullopt);
  disk_->fails_syncs = false;
  record_second();
  restart_process();
  for (size_t index = 0; index < kLinkCount; ++index) {
    EXPECT_TRUE(has_packet(*stores_[index], index, time));
  }
}

TEST_F(SegmentStoreTest, TimeBeforeALinkWasAddedIsAGap) {
  record_second();
  restart_process();
  const TimePoint time = record_second();
  for (const size_t index : {size_t{1}, kLinkCount}) {
    EXPECT_EQ(open_link(index)->get_gaps(wire::DIRECTION_IN, time, time).size(), 1);
  }
}

TEST_F(SegmentStoreTest, UncertainFlowSurvivesARestartAndSparesOtherFlows) {
  PacketSpec spec{.source = parse_address("198.18.0.2").value(),
                  .destination = parse_address("198.18.0.1").value()};
  stores_[1]->add_writer(wire::DIRECTION_IN).append_uncertain(build_digest_input(spec));
  const TimePoint time = loop_.now();
  spec.tcp_sequence += 100;
  const DigestInput segment = build_digest_input(spec);
  ++spec.source_port;
  const auto expect_answers = [&] {
    EXPECT_EQ(look_up(*stores_[1], segment, time).uncertain_buckets.size(), 1);
    EXPECT_TRUE(look_up(*stores_[1], build_digest_input(spec), time).uncertain_buckets.empty());
    EXPECT_TRUE(stores_[1]->get_gaps(wire::DIRECTION_IN, time, time).empty());
  };
  expect_answers();
  record_second();
  expect_answers();
  restart_process();
  expect_answers();
}

}  // namespace
}  // namespace bifrost
