#include "digest/digest_store.h"

#include <atomic>
#include <thread>

#include "digest/protected_space.h"
#include "packet/network_slot.h"
#include "tests/unit/digest/store_fixture.h"

namespace bifrost {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;
using testing::SizeIs;

TEST_F(StoreTest, FindsPacketsBeforeAndAfterSealingUnderOneBucketId) {
  const PacketGroup group = record_packets();
  const GroupAnswer open = look_up(group);
  rotate_buckets();
  const GroupAnswer sealed = look_up(group);
  for (const GroupAnswer& answer : {open, sealed}) {
    EXPECT_EQ(answer.match_count, 100);
    ASSERT_THAT(answer.buckets, SizeIs(1));
    EXPECT_EQ(answer.buckets[0].trial_count, 100);
    EXPECT_EQ(answer.buckets[0].bucket.id, open.buckets[0].bucket.id);
    EXPECT_FALSE(answer.buckets[0].bucket.is_recovered);
  }
  EXPECT_EQ(get_verdict(make_group(group.time)), "not seen");
  EXPECT_EQ(get_verdict({group.inputs, group.time, wire::DIRECTION_OUT}), "not seen");
}

TEST_F(StoreTest, FindsIpv6Packets) {
  const PacketGroup group = record_group({make_inputs(0, 100, "2001:db8::1")});
  EXPECT_EQ(get_verdict(group), "seen");
  rotate_buckets();
  EXPECT_EQ(get_verdict(group), "seen");
  EXPECT_EQ(get_verdict({make_inputs(0, 1, "2001:db8::2"), group.time}), "not seen");
}

TEST_F(StoreTest, TestsEachSampleOnlyInItsOwnWindow) {
  const std::vector<PacketGroup> groups = record_buckets(5, 1);
  const std::vector<Sample> samples = {{groups[0].inputs[0], groups[0].time},
                                       {groups[0].inputs[0], groups[4].time},
                                       {groups[4].inputs[0], groups[4].time}};
  const wire::SampleBatch batch = encode_sample_batch(samples, loop.now(), 0s, 0s);
  const SampleBatchView view = SampleBatchView::create(batch).value();
  const auto exact = store->look_up(wire::DIRECTION_IN, view, {loop.now()}).buckets;
  ASSERT_THAT(exact, SizeIs(2));
  EXPECT_THAT(exact[0].matched_indexes, ElementsAre(0));
  EXPECT_THAT(exact[1].matched_indexes, ElementsAre(2));
  EXPECT_EQ(exact[1].trial_count, 2);

  const auto widened = store->look_up(wire::DIRECTION_IN, view, {loop.now(), 5s}).buckets;
  ASSERT_THAT(widened, SizeIs(5));
  EXPECT_THAT(widened[0].matched_indexes, ElementsAre(0, 1));
}

TEST_F(StoreTest, SkipsSamplesTowardUnseenDestinations) {
  const PacketGroup recorded = record_packets(1);
  PacketGroup other{make_inputs(0, 50, "198.18.9.9"), recorded.time};
  PacketGroup mixed = other;
  mixed.inputs.push_back(recorded.inputs[0]);
  for (const bool is_sealed : {false, true}) {
    if (is_sealed) rotate_buckets();
    EXPECT_THAT(look_up(other).buckets, IsEmpty());
    const GroupAnswer answer = look_up(mixed);
    ASSERT_THAT(answer.buckets, SizeIs(1));
    EXPECT_EQ(answer.buckets[0].trial_count, 1);
    EXPECT_THAT(answer.buckets[0].matched_indexes, ElementsAre(50));
    const auto destinations =
        store->get_destinations(wire::DIRECTION_IN, recorded.time, loop.now(), std::nullopt);
    ASSERT_THAT(destinations, SizeIs(1));
    EXPECT_THAT(destinations[0].slots, ElementsAre(get_destination_slot(recorded.inputs[0])));
    EXPECT_THAT(destinations[0].network_slots.value(),
                ElementsAre(get_network_slot(recorded.inputs[0])));
  }
}

TEST_F(StoreTest, OmitsDestinationsOnlyForTheSpaceThatABucketWasRecordedWith) {
  store->set_protected_space(
      std::make_shared<ProtectedSpace>(7, std::vector{*parse_prefix("10.99.0.0/16")}));
  const auto count_slots = [&](const PacketGroup& group, uint64_t space_id) {
    return store->get_destinations(wire::DIRECTION_IN, group.time, group.time, space_id)
        .back()
        .slots.size();
  };
  EXPECT_EQ(count_slots(record_packets(1), 7), 1);
  rotate_buckets(2);
  const PacketGroup group = record_packets(1);
  for (const bool is_sealed : {false, true}) {
    if (is_sealed) rotate_buckets();
    EXPECT_EQ(count_slots(group, 7), 0);
    EXPECT_EQ(count_slots(group, 9), 1);
  }
}

TEST_F(StoreTest, ExpiresBucketsAndSegments) {
  const PacketGroup group = record_packets(10'000);
  rotate_buckets(70);
  EXPECT_EQ(get_verdict(group), "seen");
  const size_t usage = store->get_memory_usage_bytes();
  rotate_buckets(7);
  EXPECT_EQ(get_verdict(group), "expired");
  EXPECT_LT(store->get_memory_usage_bytes(), usage - 20'000);
  rotate_buckets(600);
  EXPECT_LE(disk->files.size(), 4);
}

TEST_F(StoreTest, KeepsRecordingWhenAnExpiredSegmentCannotBeRemoved) {
  const DegradedModeCounter failures("remove_failed");
  disk->fails_removals = true;
  const PacketGroup expired = record_packets(100);
  rotate_buckets(120);
  EXPECT_GT(failures.get_increase(), 0);
  EXPECT_EQ(get_verdict(expired), "expired");
  EXPECT_EQ(get_verdict(record_packets(100)), "seen");
}

TEST_F(StoreTest, SyncsOncePerSecondForBothDirectionsAtAnyRotationRate) {
  record_buckets(1);
  disk->sync_count = 0;
  const PacketGroup repeated = make_group({});
  std::set<uint64_t> bucket_ids;
  for (int index = 0; index < 100; ++index) {
    bucket_ids.insert(look_up(record_group(repeated)).buckets.at(0).bucket.id);
    record_packets(1, wire::DIRECTION_OUT);
    rotate_buckets(1, 60ms);
  }
  EXPECT_THAT(bucket_ids, SizeIs(100));
  EXPECT_EQ(disk->sync_count, 10);
}

TEST_F(StoreTest, AcknowledgesEmptyBucketsWithFewSyncs) {
  rotate_buckets(30);
  EXPECT_EQ(disk->sync_count, 10);
  EXPECT_EQ(store->get_memory_usage_bytes(), 0);
  const TimePoint sealed_through = store->get_sealed_through().value();
  EXPECT_GE(sealed_through, loop.now() - 2s);
  disk->lose_power();
  restart_process();
  EXPECT_EQ(get_verdict(make_group(sealed_through - 1ms)), "not seen");
}

TEST_F(StoreTest, ClosesFullBucketsWithoutLoss) {
  std::vector<PacketGroup> groups(10);
  for (PacketGroup& group : groups) group = record_packets(100'000);
  for (const PacketGroup& group : groups) EXPECT_EQ(get_verdict(group), "seen");
  EXPECT_THAT(look_up(groups[0]).buckets, SizeIs(4));
  EXPECT_THAT(store->get_gaps(wire::DIRECTION_IN, groups[0].time, loop.now()), IsEmpty());
}

TEST_F(StoreTest, ReportsPacketsThatCannotBeStaged) {
  const DegradedModeCounter counter("staging_full");
  EXPECT_EQ(get_verdict(record_packets(800'000)), "capture_drops");
  EXPECT_EQ(counter.get_increase(), 1);
}

TEST_F(StoreTest, ReportsUnstagedPacketsWhileTheirBucketIsStillOpen) {
  const PacketGroup group = make_group(loop.now(), 800'000);
  store->add_writer(wire::DIRECTION_IN).append(group.inputs);
  EXPECT_EQ(get_verdict(group), "capture_drops");
}

TEST_F(StoreTest, AnswersFromSealingBucketsAndBoundsSealThreads) {
  const DegradedModeCounter counter("seal_on_loop");
  options.max_inline_seal_packet_count = 0;
  restart_process();
  DigestWriter& writer = store->add_writer(wire::DIRECTION_IN);
  for (int index = 0; index < 6; ++index) {
    const PacketGroup group = make_group(loop.now(), 1000);
    writer.append(group.inputs);
    store->rotate_bucket(wire::DIRECTION_IN, loop.now());
    EXPECT_EQ(get_verdict(group), "seen");
  }
  EXPECT_EQ(counter.get_increase(), 2);
}

TEST_F(StoreTest, FindsEveryPacketOfConcurrentWritersDuringRotations) {
  constexpr size_t kThreadCount = 4;
  constexpr size_t kBatchCount = 500;
  constexpr size_t kBatchSize = 200;
  options.max_inline_seal_packet_count = 5000;
  restart_process();
  const TimePoint time = loop.now();
  const auto make_batch = [](size_t thread, size_t batch) {
    return make_inputs((thread * kBatchCount + batch) * kBatchSize, kBatchSize);
  };
  std::array<std::atomic<size_t>, kThreadCount> appended_counts{};
  std::vector<std::jthread> threads;
  threads.reserve(kThreadCount);
  for (size_t thread = 0; thread < kThreadCount; ++thread) {
    threads.emplace_back([&, thread, &writer = store->add_writer(wire::DIRECTION_IN)] {
      for (size_t batch = 0; batch < kBatchCount; ++batch) {
        writer.append(make_batch(thread, batch));
        ++appended_counts[thread];
      }
    });
  }
  for (size_t thread = 0; thread < kThreadCount; ++thread) {
    for (size_t checked_count = 0; checked_count < kBatchCount; std::this_thread::yield()) {
      const size_t appended_count = appended_counts[thread];
      if (std::exchange(checked_count, appended_count) == appended_count) continue;
      ASSERT_EQ(get_verdict({make_batch(thread, appended_count - 1), time}), "seen");
      rotate_buckets(1, 0s);
    }
  }
  for (size_t batch = 0; batch < kThreadCount * kBatchCount; batch += 7) {
    ASSERT_EQ(get_verdict({make_batch(0, batch), time}), "seen");
  }
}

TEST(CoverageTest, BoundsItsSizeWithoutLosingAGap) {
  Coverage coverage;
  const auto get_time = [](int index) { return TimePoint(index * 1s); };
  for (int index = 0; index < 1000; ++index) {
    coverage.add_gap({wire::GAP_REASON_STALLED, get_time(index), get_time(index) + 1ms});
  }
  EXPECT_THAT(coverage.get_gaps(get_time(0), get_time(1000)), SizeIs(Coverage::kMaxGapCount));
  EXPECT_THAT(coverage.get_gaps(get_time(0) + 2ms, get_time(1) - 1ms), IsEmpty());
  for (int index = 0; index < 1000; ++index) {
    ASSERT_THAT(coverage.get_gaps(get_time(index), get_time(index)), SizeIs(1));
  }
}

}  // namespace
}  // namespace bifrost
