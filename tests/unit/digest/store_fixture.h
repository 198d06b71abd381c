#pragma once

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <deque>
#include <mutex>
#include <set>

#include "digest/digest_store.h"
#include "tests/support/counter_watcher.h"
#include "tests/support/memory_file_system.h"
#include "tests/support/simulated_loop.h"
#include "tests/unit/digest/test_inputs.h"

namespace bifrost {

// A SimulatedLoop that can reboot, stall its disk thread and accept posts from other threads.
class MachineLoop final : public EventLoop {
 public:
  explicit MachineLoop(uint64_t seed) : loop_(seed) {}

  bool is_disk_stalled = false;

  TimePoint now() const override { return loop_.now() - boot_time_; }
  WallTime wall_now() const override { return loop_.wall_now(); }
  Timer schedule(Duration delay, std::function<void()> callback) override {
    return loop_.schedule(delay, std::move(callback));
  }
  void post(std::function<void()> callback) override {
    const std::scoped_lock lock(mutex_);
    posted_.push_back(std::move(callback));
  }
  void run_blocking(std::function<void()> work, std::function<void()> on_done) override {
    disk_jobs_.emplace_back([work = std::move(work), on_done = std::move(on_done)] {
      work();
      on_done();
    });
  }
  uint64_t generate_random() override { return loop_.generate_random(); }

  void run_for(Duration duration) {
    while (run_next(posted_) || (!is_disk_stalled && run_next(disk_jobs_))) {
    }
    loop_.run_for(duration);
  }
  void step_wall_clock(Duration step) { loop_.step_wall_clock(step); }
  void reset_monotonic_clock() { boot_time_ = loop_.now().time_since_epoch(); }

 private:
  bool run_next(std::deque<std::function<void()>>& queue) {
    std::unique_lock lock(mutex_);
    if (queue.empty()) return false;
    const std::function<void()> callback = std::move(queue.front());
    queue.pop_front();
    lock.unlock();
    callback();
    return true;
  }

  SimulatedLoop loop_;
  Duration boot_time_{};
  std::mutex mutex_;
  std::deque<std::function<void()>> posted_;
  std::deque<std::function<void()>> disk_jobs_;
};

struct PacketGroup {
  std::vector<DigestInput> inputs;
  TimePoint time;
  Direction direction = wire::DIRECTION_IN;
};

struct GroupAnswer {
  size_t match_count = 0;
  std::set<wire::GapReason> gap_reasons;
  std::vector<BucketResult> buckets;
  size_t disk_bucket_count = 0;
  size_t unread_bucket_count = 0;
};

// Drives a store the way that a probe does.
class StoreDriver {
 public:
  explicit StoreDriver(uint64_t seed = 1) : loop(seed) { restart_process(); }

  MachineLoop loop;
  std::shared_ptr<MemoryFileSystem> disk = std::make_shared<MemoryFileSystem>();
  std::shared_ptr<FileSystem> file_system = disk;
  DigestStoreOptions options{.boot_id = "boot"};
  std::unique_ptr<DigestStore> store;
  int restart_count = 0;

  void restart_process(Duration downtime = 500ms) {
    ++restart_count;
    store.reset();
    loop.run_for(downtime);
    store = DigestStore::open(loop, file_system, options).value();
    writers_ = {&store->add_writer(wire::DIRECTION_IN), &store->add_writer(wire::DIRECTION_OUT)};
    loop.run_for(10ms);
  }

  void reboot_machine(Duration wall_clock_step = 0s) {
    disk->lose_power();
    loop.reset_monotonic_clock();
    loop.step_wall_clock(wall_clock_step);
    options.boot_id += "+";
    restart_process(10s);
  }

  // Returns packets that were never recorded.
  PacketGroup make_group(TimePoint time, size_t count = 1,
                         Direction direction = wire::DIRECTION_IN) {
    return {make_inputs(std::exchange(next_number_, next_number_ + count), count), time, direction};
  }

  PacketGroup record_group(PacketGroup group) {
    loop.run_for(10ms);
    group.time = loop.now();
    writers_[group.direction]->append(group.inputs);
    loop.run_for(10ms);
    return group;
  }

  PacketGroup record_packets(size_t count = 100, Direction direction = wire::DIRECTION_IN) {
    return record_group(make_group({}, count, direction));
  }

  void rotate_buckets(int count = 1, Duration interval = 1s) {
    for (int index = 0; index < count; ++index) {
      loop.run_for(interval);
      store->rotate_bucket(wire::DIRECTION_IN, loop.now());
      store->rotate_bucket(wire::DIRECTION_OUT, loop.now());
      loop.run_for(0s);
    }
  }

  std::vector<PacketGroup> record_buckets(int bucket_count, size_t packet_count = 100) {
    std::vector<PacketGroup> groups;
    for (int index = 0; index < bucket_count; ++index) {
      groups.push_back(record_packets(packet_count));
      rotate_buckets();
    }
    return groups;
  }

  // Looks up at most the group's first 1,000 packets.
  GroupAnswer look_up(const PacketGroup& group) {
    std::vector<Sample> samples;
    for (size_t index = 0; index < std::min<size_t>(group.inputs.size(), 1000); ++index) {
      samples.push_back({group.inputs[index], group.time});
    }
    const wire::SampleBatch batch = encode_sample_batch(samples, group.time, 0s, 0s);
    DigestLookupResult result =
        store->look_up(group.direction, SampleBatchView::create(batch).value(), {group.time});
    const size_t disk_count = result.unread_buckets.size();
    const auto answer = std::make_shared<GroupAnswer>(
        GroupAnswer{0, {}, std::move(result.buckets), disk_count, disk_count});
    if (disk_count != 0) {
      store->look_up_on_disk(group.direction, batch, {group.time}, result.unread_buckets,
                             [answer](const DigestLookupResult& rest) {
                               std::ranges::copy(rest.buckets, std::back_inserter(answer->buckets));
                               answer->unread_bucket_count = rest.unread_buckets.size();
                             });
      loop.run_for(0s);
    }
    std::set<uint32_t> matched_indexes;
    for (const BucketResult& bucket : answer->buckets) {
      matched_indexes.insert(bucket.matched_indexes.begin(), bucket.matched_indexes.end());
    }
    answer->match_count = matched_indexes.size();
    for (const CoverageGap& gap : store->get_gaps(group.direction, group.time, group.time)) {
      answer->gap_reasons.insert(gap.reason);
    }
    return *answer;
  }

  // Returns "seen", "not seen", "unread" or the first gap's reason.
  std::string get_verdict(const PacketGroup& group) {
    const GroupAnswer answer = look_up(group);
    if (answer.match_count == std::min<size_t>(group.inputs.size(), 1000)) return "seen";
    if (!answer.gap_reasons.empty()) return to_string(*answer.gap_reasons.begin());
    return answer.unread_bucket_count != 0 ? "unread" : "not seen";
  }

  bool is_acknowledged(const PacketGroup& group) const {
    return store->get_sealed_through() > group.time;
  }

 private:
  std::array<DigestWriter*, 2> writers_{};
  uint64_t next_number_ = 0;
};

class StoreTest : public testing::Test, public StoreDriver {};

// Counts the reports of one degraded mode since its construction.
class DegradedModeCounter : public CounterWatcher {
 public:
  explicit DegradedModeCounter(const std::string& cause)
      : CounterWatcher("digest_degraded_total", {{"cause", cause}}) {}
};

}  // namespace bifrost
