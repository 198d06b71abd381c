// State that earlier releases wrote must open whole. Never regenerate the files in state-*/. Each
// set comes from a lab probe that recorded for 77 s, with 10 SYNs a second to 198.18.3.1.
#include "common/files.h"
#include "tests/support/counter_watcher.h"
#include "tests/unit/probe/probe_fixture.h"

namespace bifrost {
namespace {

struct StoredProbe {
  std::string release;
  int64_t copy_unix_ms = 0;
};

class StoredProbeTest : public ProbeTest, public testing::WithParamInterface<StoredProbe> {
 protected:
  void SetUp() override {
    const std::string directory = "tests/unit/probe/state-" + GetParam().release;
    for (const auto& [name, disk] : {std::pair("/segments", disk_), {"/rates", rate_disk_}}) {
      for (const auto& entry : std::filesystem::directory_iterator(directory + name)) {
        disk->files[entry.path().filename()].content = read_file(entry.path()).value();
      }
    }
    loop_.step_wall_clock(from_unix_ms(GetParam().copy_unix_ms) - loop_.wall_now());
    start_probe();
  }

  const CounterWatcher damaged_segments_{"digest_degraded_total", {{"cause", "damaged_segment"}}};
};

// A bucket of another boot is searched for every earlier packet to one of its destinations.
TEST_P(StoredProbeTest, EveryBucketIsSearched) {
  const TimePoint time = loop_.now() - 70s;
  const std::vector<Sample> samples = {{build_digest_input(make_spec("198.18.3.1")), time}};
  const wire::SampleBatch batch = encode_sample_batch(samples, time, 0s, 0s);
  const DigestLookupResult result =
      store_->look_up(kIn, SampleBatchView::create(batch).value(), {time});
  // One a second, up to the start 2 s ago.
  EXPECT_EQ(result.buckets.size() + result.unread_buckets.size(), 68);
  EXPECT_EQ(damaged_segments_.get_increase(), 0);
}

TEST_P(StoredProbeTest, CeilingAndProfileAreKept) {
  const wire::SampleResponse response =
      call_sampler(make_sample_request(make_filter("198.18.3.1"), 1s, kIn));
  EXPECT_GT(response.rates().ceiling_pps(), kCeilingMarginPps + 2 * 10);
  EXPECT_LT(response.rates().ceiling_pps(), 100);
  EXPECT_GT(response.profile().learned_ms(), 4000);
  EXPECT_GT(response.profile().weights_pps_size(), 50);
}

INSTANTIATE_TEST_SUITE_P(Releases, StoredProbeTest,
                         testing::Values(StoredProbe{"0.4.0", 1'799'533'330'985},
                                         StoredProbe{"3ceab89", 1'799'533'023'239}));

}  // namespace
}  // namespace bifrost
