#include "capture/overload_detector.h"

#include <gtest/gtest.h>

#include <vector>

namespace bifrost {
namespace {

// Returns the indexes of the checks, 100 ms apart, at which blocks may be skipped.
std::vector<size_t> find_skipping_checks(const std::vector<size_t>& block_counts,
                                         Duration lag = 1s) {
  OverloadDetector detector;
  std::vector<size_t> indexes;
  for (size_t index = 0; index < block_counts.size(); ++index) {
    const TimePoint now(100s + 100ms * index);
    if (block_counts[index] == 0) {
      detector.record_empty_ring();
    } else if (detector.get_read_probability(block_counts[index], lag, now) < 1) {
      indexes.push_back(index);
    }
  }
  return indexes;
}

TEST(OverloadDetector, KeepsTheBacklogOfAPause) {
  EXPECT_TRUE(find_skipping_checks({1, 256, 150, 50, 0, 1, 256, 0}).empty());
}

TEST(OverloadDetector, SkipsPartOfABacklogThatDoesNotShrinkAndSoonerWhileOverloaded) {
  EXPECT_EQ(find_skipping_checks({1, 10, 20, 0, 1, 10, 10}), (std::vector<size_t>{2, 5, 6}));
  EXPECT_EQ(find_skipping_checks({256, 250, 244}), std::vector<size_t>{2});
}

TEST(OverloadDetector, KeepsABacklogThatLookupsCanWaitFor) {
  EXPECT_TRUE(find_skipping_checks({50, 60, 55, 70, 60}, 100ms).empty());
}

}  // namespace
}  // namespace bifrost
