#include "probe/rate_archive.h"

#include <rapidcheck/gtest.h>

#include "common/files.h"
#include "tests/support/counter_watcher.h"
#include "tests/unit/probe/probe_fixture.h"

namespace bifrost {
namespace {

class RateArchiveTest : public ProbeTest {
 protected:
  // Records `pps` for `duration` in a process of its own.
  void record_rate(float pps, Duration duration) {
    RateArchive archive(loop_, archive_disk_);
    const DigestInput input = build_digest_input(make_spec("2001:db8::1"));
    const RateSample sample({{.destination = get_destination_key(input),
                              .packet_count = pps,
                              .vector_mask = get_vector_mask(input)}},
                            1);
    for (; duration > 0s; duration -= 1s) {
      archive.add_slice(kIn, {loop_.now(), loop_.now() + 1s, sample});
      loop_.run_for(1s);
      archive.write_slices();
    }
    loop_.run_for(1s);
  }

  std::vector<double> read_history() {
    return RateArchive(loop_, archive_disk_).get_earlier_history(make_filter("2001:db8::1"), kIn);
  }

  std::shared_ptr<MemoryFileSystem> archive_disk_ = std::make_shared<MemoryFileSystem>();
};

TEST_F(RateArchiveTest, KeepsSeveralProcessesAcrossPowerLoss) {
  record_rate(50, 3s);
  record_rate(900, 2s);
  archive_disk_->lose_power();
  EXPECT_EQ(read_history(), (std::vector<double>{900, 900, 50, 50, 50}));
}

// rates-0.2.0/ must never be regenerated. A probe of release 0.2.0 wrote it on a link with 500 pps.
TEST_F(RateArchiveTest, OpensFilesOfRelease020) {
  constexpr int64_t kRestartUnixMs = 1'799'402'920'000;
  loop_.step_wall_clock(from_unix_ms(kRestartUnixMs) - loop_.wall_now());
  for (const auto& entry : std::filesystem::directory_iterator("tests/unit/probe/rates-0.2.0")) {
    archive_disk_->files[entry.path().filename()].content = read_file(entry.path()).value();
  }
  const RateArchive archive(loop_, archive_disk_);
  const std::vector<double> history = archive.get_earlier_history(make_filter("198.18.0.1"), kIn);
  EXPECT_EQ(history.size(), 5);
  for (const double pps : history) EXPECT_NEAR(pps, 500, 10);
}

TEST_F(RateArchiveTest, IgnoresRatesBeforeLongDowntime) {
  record_rate(50, 3s);
  loop_.run_for(6min);
  record_rate(900, 2s);
  EXPECT_EQ(read_history(), (std::vector<double>{900, 900}));
}

TEST_F(RateArchiveTest, KeepsFifteenMinutes) {
  record_rate(50, 20min);
  EXPECT_EQ(archive_disk_->files.size(), 90);
  EXPECT_EQ(read_history().size(), 900);
}

TEST_F(RateArchiveTest, ContinuesAfterFullDisk) {
  const CounterWatcher failed_writes("digest_degraded_total", {{"cause", "rate_write_failed"}});
  const CounterWatcher damaged_files("digest_degraded_total", {{"cause", "damaged_rates"}});
  archive_disk_->free_bytes = 10;
  record_rate(50, 3s);
  archive_disk_->free_bytes = SIZE_MAX;
  record_rate(900, 2s);
  EXPECT_EQ(read_history(), (std::vector<double>{900, 900}));
  EXPECT_GT(failed_writes.get_increase(), 0);
  EXPECT_GT(damaged_files.get_increase(), 0);
}

RC_GTEST_FIXTURE_PROP(RateArchiveTest, SkipsCorruptFile, (size_t offset, uint8_t bit)) {
  record_rate(50, 1s);
  record_rate(900, 1s);
  std::string& content = archive_disk_->files.at("1.rates").content;
  content[offset % content.size()] ^= static_cast<char>(1 << bit % 8);
  RC_ASSERT(read_history() == std::vector<double>{50});
}

}  // namespace
}  // namespace bifrost
