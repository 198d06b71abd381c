// P4, and the rule that whatever a fault loses is a gap and never "not seen".
#include <spdlog/spdlog.h>

#include <random>

#include "common/protocol_limits.h"
#include "common/recent_warnings.h"
#include "digest/degraded_mode.h"
#include "tests/support/temporary_directory.h"
#include "tests/unit/digest/store_fixture.h"

namespace bifrost {
namespace {

using testing::AnyOf;

class DurabilityTest : public StoreTest {
 protected:
  DurabilityTest() { spdlog::set_level(spdlog::level::err); }

  std::string& get_only_segment() {
    EXPECT_EQ(disk->files.size(), 1);
    return disk->files.begin()->second.content;
  }
};

TEST_F(DurabilityTest, PowerLossKeepsAcknowledgedBucketsAndReportsTheRest) {
  const PacketGroup inbound = record_packets();
  const PacketGroup outbound = record_packets(100'000, wire::DIRECTION_OUT);
  const uint64_t bucket_id = look_up(inbound).buckets.at(0).bucket.id;
  EXPECT_FALSE(is_acknowledged(inbound));
  rotate_buckets();
  ASSERT_TRUE(is_acknowledged(outbound));
  const PacketGroup unsealed = record_packets();

  disk->lose_power();
  restart_process();
  EXPECT_TRUE(is_acknowledged(outbound));
  EXPECT_EQ(get_verdict(inbound), "seen");
  EXPECT_EQ(get_verdict(outbound), "seen");
  EXPECT_EQ(get_verdict(make_group(inbound.time)), "not seen");
  EXPECT_EQ(get_verdict(unsealed), "not_recording");
  EXPECT_EQ(look_up(inbound).buckets.at(0).bucket.id, bucket_id);
  EXPECT_TRUE(look_up(inbound).buckets.at(0).bucket.is_recovered);
}

TEST_F(DurabilityTest, RecoversFromRealFilesAndSurvivesTheirDeletion) {
  const TemporaryDirectory directory;
  const std::filesystem::path path = directory.get_path() / "segments";
  file_system = open_file_system(path).value();
  options.boot_id = read_boot_id().value();
  restart_process();
  const std::vector<PacketGroup> groups = record_buckets(3, 50'000);
  restart_process();
  for (const PacketGroup& group : groups) EXPECT_EQ(get_verdict(group), "seen");

  record_buckets(1);
  std::filesystem::remove_all(path);
  const PacketGroup after_deletion = record_buckets(1)[0];
  EXPECT_FALSE(is_acknowledged(after_deletion));
  rotate_buckets();
  restart_process();
  EXPECT_EQ(get_verdict(after_deletion), "seen");
  EXPECT_EQ(get_verdict(groups[0]), "not_recording");
}

TEST_F(DurabilityTest, OverlapWithALostBucketIsAGap) {
  const TimePoint backlog_time = loop.now();
  record_packets();
  loop.run_for(1s);
  store->rotate_bucket(wire::DIRECTION_IN, backlog_time - 1ms);
  PacketGroup backlog = record_packets();
  backlog.time = backlog_time;
  EXPECT_EQ(get_verdict(backlog), "seen");
  restart_process();
  EXPECT_EQ(get_verdict(backlog), "not_recording");
}

TEST_F(DurabilityTest, AddedGapsSurviveARestart) {
  const CoverageGap gap{wire::GAP_REASON_CAPTURE_DROPS, loop.now(), loop.now() + 100ms, 0.25};
  store->add_gap(wire::DIRECTION_IN, gap);
  rotate_buckets();
  restart_process();
  EXPECT_THAT(store->get_gaps(wire::DIRECTION_IN, gap.start - 1ms, gap.end + 1ms),
              testing::ElementsAre(gap));
}

TEST_F(DurabilityTest, KillAtAnyByteOfAWriteKeepsEarlierBuckets) {
  const PacketGroup acknowledged = record_buckets(1)[0];
  const size_t synced_size = get_only_segment().size();
  const PacketGroup torn = record_buckets(1)[0];
  const DegradedModeCounter counter("damaged_segment");
  while (get_only_segment().size() > synced_size) {
    get_only_segment().pop_back();
    restart_process(0s);
    ASSERT_EQ(get_verdict(acknowledged), "seen");
    ASSERT_THAT(get_verdict(torn), AnyOf("seen", "not_recording"));
  }
  EXPECT_GT(counter.get_increase(), 0);
}

TEST_F(DurabilityTest, CorruptionOfAnyByteLosesAtMostOneBucket) {
  const std::vector<PacketGroup> groups = record_buckets(3, 20);
  for (char& byte : get_only_segment()) {
    byte ^= 0x10;
    restart_process(0s);
    int seen_count = 0;
    for (const PacketGroup& group : groups) {
      const std::string verdict = get_verdict(group);
      ASSERT_THAT(verdict, AnyOf("seen", "corrupt", "not_recording"));
      seen_count += verdict == "seen" ? 1 : 0;
    }
    ASSERT_GE(seen_count, 2);
    ASSERT_THAT(get_verdict(groups[1]), AnyOf("seen", "corrupt"));
    byte ^= 0x10;
  }
}

TEST_F(DurabilityTest, OldOrEmptyDiskGivesGaps) {
  const PacketGroup before_snapshot = record_buckets(1)[0];
  const MemoryFileSystem snapshot = *disk;
  const PacketGroup after_snapshot = record_buckets(1)[0];
  *disk = snapshot;
  restart_process();
  record_buckets(2);
  restart_process();
  EXPECT_EQ(get_verdict(before_snapshot), "seen");
  EXPECT_EQ(get_verdict(after_snapshot), "not_recording");
  disk->files.clear();
  restart_process();
  EXPECT_EQ(get_verdict(before_snapshot), "not_recording");
  EXPECT_EQ(store->get_sealed_through(), std::nullopt);
}

TEST_F(DurabilityTest, KeepsAnUnreadableSegmentUntilItMustHaveExpired) {
  const PacketGroup group = record_buckets(2)[0];
  const std::string name = disk->files.begin()->first;
  for (const int rotation_count : {5, 80}) {
    disk->fails_reads = true;
    restart_process();
    disk->fails_reads = false;
    EXPECT_EQ(get_verdict(group), "not_recording");
    rotate_buckets(rotation_count);
    restart_process();
    EXPECT_EQ(get_verdict(group), rotation_count == 5 ? "seen" : "expired");
  }
  EXPECT_FALSE(disk->files.contains(name));
}

TEST(DegradedModeTest, DiskErrorBecomesAWarning) {
  report_degraded_mode("write_failed", "no space for segment 7");
  EXPECT_EQ(std::ranges::count(list_recent_warnings(),
                               "the digest store has a disk error: no space for segment 7"),
            1);
}

TEST_F(DurabilityTest, FullFailingOrStalledDiskDelaysOnlyTheAcknowledgment) {
  const DegradedModeCounter counter("write_failed");
  const std::vector<std::function<void(bool)>> faults = {
      [this](bool is_active) { disk->free_bytes = is_active ? 100 : SIZE_MAX; },
      [this](bool is_active) { disk->fails_syncs = is_active; },
      [this](bool is_active) { loop.is_disk_stalled = is_active; }};
  for (const auto& set_fault : faults) {
    set_fault(true);
    const std::vector<PacketGroup> groups = record_buckets(5);
    EXPECT_FALSE(is_acknowledged(groups[0]));
    for (const PacketGroup& group : groups) EXPECT_EQ(get_verdict(group), "seen");

    set_fault(false);
    rotate_buckets();
    EXPECT_TRUE(is_acknowledged(groups.back()));
    disk->lose_power();
    restart_process();
    for (const PacketGroup& group : groups) EXPECT_EQ(get_verdict(group), "seen");
  }
  EXPECT_EQ(counter.get_increase(), 10);
}

TEST_F(DurabilityTest, RestartDoesNotAcknowledgeRecordsThatItCannotSync) {
  record_buckets(1);
  disk->fails_syncs = true;
  const PacketGroup unsynced = record_buckets(1).front();
  restart_process();
  EXPECT_EQ(get_verdict(unsynced), "seen");
  EXPECT_FALSE(is_acknowledged(unsynced));
}

TEST_F(DurabilityTest, RetriedBucketIsRecoveredOnce) {
  record_buckets(1);
  disk->fails_syncs = true;
  const PacketGroup group = record_buckets(1)[0];
  disk->fails_syncs = false;
  rotate_buckets();
  restart_process();
  EXPECT_EQ(look_up(group).buckets.size(), 1);
  EXPECT_EQ(get_verdict(make_group(group.time)), "not seen");
}

TEST_F(DurabilityTest, WallClockStepsChangeNoAnswer) {
  for (const Duration step : {Duration(-1h), Duration(20s), Duration(24h)}) {
    const PacketGroup group = record_buckets(1)[0];
    loop.step_wall_clock(step);
    rotate_buckets();
    restart_process();
    EXPECT_EQ(get_verdict(group), "seen");
    EXPECT_EQ(get_verdict(make_group(group.time)), "not seen");
  }
}

TEST_F(DurabilityTest, RebootKeepsBucketsWhateverTheWallClockSays) {
  for (const Duration step : {0s, 2s, -2s, 30s, -30s, 86400s, -86400s}) {
    PacketGroup group = record_packets();
    rotate_buckets(45);
    group.time -= loop.now().time_since_epoch();
    reboot_machine(step);
    EXPECT_EQ(get_verdict(group), "seen") << "step " << to_seconds(step);
    EXPECT_EQ(get_verdict(make_group(group.time)), "not_recording");
    rotate_buckets(120);
    EXPECT_EQ(get_verdict(group), "expired");
    EXPECT_LE(disk->files.size(), 4);
  }
}

class MemoryLimitTest : public DurabilityTest {
 protected:
  static constexpr size_t kLimit = 300'000;

  MemoryLimitTest() {
    options.memory_limit_bytes = kLimit;
    restart_process();
  }
};

TEST_F(MemoryLimitTest, ServesOlderBucketsFromDisk) {
  const std::vector<PacketGroup> groups = record_buckets(30, 10'000);
  for (const bool is_restarted : {false, true}) {
    if (is_restarted) restart_process();
    EXPECT_LE(store->get_memory_usage_bytes(), kLimit);
    EXPECT_EQ(look_up(groups.front()).disk_bucket_count, 1);
    EXPECT_EQ(look_up(groups.back()).disk_bucket_count, 0);
    for (const PacketGroup& group : groups) EXPECT_EQ(get_verdict(group), "seen");
    EXPECT_EQ(get_verdict(make_group(groups.front().time)), "not seen");
  }
}

TEST_F(MemoryLimitTest, DefaultAllowsForEveryCaptureThread) {
  options.memory_limit_bytes.reset();
  options.link_rate = PacketRate{500'000};
  restart_process();
  for (int index = 0; index < 28; ++index) store->add_writer(wire::DIRECTION_IN);
  const GroupAnswer answer = look_up(record_buckets(5).front());
  EXPECT_EQ(answer.match_count, 100);
  EXPECT_EQ(answer.disk_bucket_count, 0);
}

TEST_F(MemoryLimitTest, RemovedWriterFreesItsStagingMemory) {
  options.link_rate = PacketRate{500'000};
  restart_process();
  const size_t initial_bytes = store->get_memory_usage_bytes();
  const DigestWriter& writer = store->add_writer(wire::DIRECTION_IN);
  ASSERT_GT(store->get_memory_usage_bytes(), initial_bytes);
  store->remove_writer(wire::DIRECTION_IN, writer);
  EXPECT_EQ(store->get_memory_usage_bytes(), initial_bytes);
}

TEST_F(MemoryLimitTest, ReadFailureIsAGap) {
  const DegradedModeCounter counter("read_failed");
  const PacketGroup group = record_buckets(10, 10'000)[0];
  disk->fails_reads = true;
  EXPECT_EQ(get_verdict(group), "corrupt");
  EXPECT_EQ(counter.get_increase(), 1);
  disk->fails_reads = false;
  EXPECT_EQ(get_verdict(group), "seen");
}

TEST_F(MemoryLimitTest, StalledDiskBoundsTheReadQueue) {
  const DegradedModeCounter counter("read_queue_full");
  const std::vector<PacketGroup> groups = record_buckets(10, 10'000);
  loop.is_disk_stalled = true;
  for (int index = 0; index < 100; ++index) ASSERT_EQ(get_verdict(groups.front()), "unread");
  EXPECT_EQ(counter.get_increase(), 36);
  EXPECT_EQ(get_verdict(groups.back()), "seen");
}

TEST_F(MemoryLimitTest, FullDiskEvictsIntoGapsThatAreNeverAcknowledged) {
  const DegradedModeCounter counter("bucket_evicted");
  disk->free_bytes = 0;
  const std::vector<PacketGroup> groups = record_buckets(30, 10'000);
  EXPECT_LE(store->get_memory_usage_bytes(), kLimit);
  EXPECT_EQ(get_verdict(groups.front()), "evicted");
  EXPECT_GT(counter.get_increase(), 20);

  disk->free_bytes = SIZE_MAX;
  rotate_buckets(5);
  EXPECT_FALSE(is_acknowledged(groups.front()));
  restart_process();
  EXPECT_EQ(get_verdict(groups.front()), "evicted");
  EXPECT_EQ(get_verdict(groups.back()), "seen");
}

TEST_F(MemoryLimitTest, RestartDoesNotAcknowledgeAnEvictedBucket) {
  const PacketGroup durable_group = record_buckets(2)[0];
  disk->free_bytes = 0;
  const PacketGroup evicted_group = record_buckets(30, 10'000)[0];
  disk->free_bytes = SIZE_MAX;
  rotate_buckets(5);
  restart_process();
  const PacketGroup later_group = record_buckets(5)[0];
  EXPECT_TRUE(is_acknowledged(durable_group));
  EXPECT_FALSE(is_acknowledged(evicted_group));
  rotate_buckets(75);
  EXPECT_TRUE(is_acknowledged(later_group));
}

void apply_random_fault(StoreDriver& driver, std::mt19937_64& random) {
  switch (random() % 12) {
    case 0:
      driver.disk->lose_power();
      [[fallthrough]];
    case 1:
      driver.restart_process();
      break;
    case 2:
      driver.disk->free_bytes = random() % 2 == 0 ? random() % 2000 : SIZE_MAX;
      break;
    case 3:
      driver.disk->fails_syncs = random() % 3 == 0;
      break;
    case 4:
      driver.loop.is_disk_stalled = random() % 3 == 0;
      break;
    default:
      driver.rotate_buckets(1, random() % 2 == 0 ? 100ms : 1000ms);
  }
}

TEST_F(DurabilityTest, RandomFaultsNeverGiveNotSeenOrLoseAnAcknowledgedPacket) {
  for (uint64_t seed = 0; seed < 300; ++seed) {
    std::mt19937_64 random(seed);
    StoreDriver driver(seed);
    if (seed % 2 == 0) driver.options.memory_limit_bytes = 1;
    std::vector<PacketGroup> groups;
    std::set<size_t> acknowledged_indexes;
    size_t first_index_of_run = 0;
    for (int step = 0; step < 60; ++step) {
      groups.push_back(driver.record_packets(10, static_cast<Direction>(random() % 2)));
      const int restart_count = driver.restart_count;
      apply_random_fault(driver, random);
      if (driver.restart_count != restart_count) first_index_of_run = groups.size();
      for (size_t index = first_index_of_run; index < groups.size(); ++index) {
        if (driver.is_acknowledged(groups[index])) acknowledged_indexes.insert(index);
      }
    }
    driver.loop.is_disk_stalled = false;
    for (size_t index = 0; index < groups.size(); ++index) {
      const std::string verdict = driver.get_verdict(groups[index]);
      ASSERT_TRUE(acknowledged_indexes.contains(index) ? verdict == "seen" : verdict != "not seen")
          << "seed " << seed << ", group " << index << ": " << verdict;
    }
  }
}

}  // namespace
}  // namespace bifrost
