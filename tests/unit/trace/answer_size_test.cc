#include <gtest/gtest.h>

#include <numeric>

#include "packet/sample_batch.h"
#include "trace/validation.h"

namespace bifrost {
namespace {

TEST(AnswerSizeTest, LinksWithTheSameUnknownSamplesCountOnce) {
  constexpr size_t kSampleCount = 2048;
  const auto build_answer = [](bool has_equal_sets) {
    wire::QueryAnswer answer;
    for (int link_index = 0; link_index < 1024; ++link_index) {
      std::vector<uint32_t> indexes(kSampleCount);
      std::iota(indexes.begin(), indexes.end(), 0);
      if (!has_equal_sets) indexes.erase(indexes.begin() + link_index);
      *answer.add_links()->add_results()->mutable_unknown() = encode_index_set(indexes);
    }
    return answer;
  };
  EXPECT_TRUE(check_link_sample_pairs(build_answer(true), kSampleCount));
  EXPECT_FALSE(check_link_sample_pairs(build_answer(false), kSampleCount));
}

}  // namespace
}  // namespace bifrost
