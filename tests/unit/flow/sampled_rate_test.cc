#include "flow/sampled_rate.h"

#include <gtest/gtest.h>

namespace bifrost {
namespace {

// 4,000 packets/s at 1:20, from an exporter that sends 286 samples at a time.
TEST(SampledRateTest, EmptySecondBetweenBatchesIsNotTheFloodsStart) {
  const TimePoint start(100s);
  const TimePoint now = start + 20s;
  for (Duration newest_age = 0s; newest_age < 1s; newest_age += 100ms) {
    SampledRate rate(start, now);
    for (TimePoint time = now - newest_age; time > start; time -= 1430ms) {
      for (int index = 0; index < 286; ++index) rate.add_sample({{.time = time}, 20, 64});
    }
    EXPECT_NEAR(rate.build_report().offered_pps(), 4000, 1200) << to_seconds(newest_age);
  }
}

}  // namespace
}  // namespace bifrost
