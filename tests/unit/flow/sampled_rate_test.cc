#include "flow/sampled_rate.h"

#include <gtest/gtest.h>

namespace bifrost {
namespace {

constexpr TimePoint kStart(100s);
constexpr TimePoint kFloodStart = kStart + 20s;

// The flood has 4,000 packets/s, sampled at 1:20. Its exporter sends them once per `period`.
wire::RateReport build_flood_report(Duration period, Duration flood_duration, Duration elapsed) {
  SampledRate rate(kStart, kFloodStart + elapsed);
  const auto batch_size = int(std::round(200 * to_seconds(period)));
  for (Duration offset = period; offset <= std::min(flood_duration, elapsed); offset += period) {
    for (int index = 0; index < batch_size; ++index) {
      rate.add_sample({{.time = kFloodStart + offset - index * 50us}, 20, 64});
    }
  }
  return rate.build_report();
}

TEST(SampledRateTest, RateIsIndependentOfTheExportersBatchesFromTheSecondBatch) {
  for (const Duration period : {5ms, 400ms, 700ms, 1000ms, 1430ms, 1900ms}) {
    for (Duration elapsed = std::max<Duration>(2 * period, 3s); elapsed < 15s; elapsed += 70ms) {
      const wire::RateReport report = build_flood_report(period, 1h, elapsed);
      SCOPED_TRACE(testing::Message() << to_seconds(period) << " s, at " << to_seconds(elapsed));
      ASSERT_NEAR(report.offered_pps(), 4000, 600);
      ASSERT_NEAR(report.offered_bps(), 4000 * 64 * 8, 600 * 64 * 8);
      ASSERT_LT(report.peak_pps(), 4600);
    }
  }
}

TEST(SampledRateTest, RateEndsOnceTheNextBatchIsOverdue) {
  const wire::RateReport report = build_flood_report(1430ms, 10010ms, 12500ms);
  EXPECT_EQ(report.offered_pps(), 0);
  EXPECT_NEAR(report.peak_pps(), 4000, 600);
}

TEST(SampledRateTest, PulsesThatNoExporterDelayExplainsKeepTheirPeak) {
  EXPECT_GT(build_flood_report(5s, 1h, 17s).peak_pps(), 4 * 4000);
}

}  // namespace
}  // namespace bifrost
