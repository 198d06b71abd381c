// Loosens the bound until wrong confirmations can be counted, on the production hash and filter.
#include <gtest/gtest.h>

#include "digest/bucket_info.h"
#include "digest/fingerprint_filter.h"
#include "evidence/entries.h"
#include "tests/unit/evidence/test_rounds.h"

namespace bifrost {
namespace {

constexpr uint32_t kBucketCount = 64;
constexpr uint32_t kPacketsPerBucket = 4096;

// A link whose buckets hold none of the sampled packets.
class WrongConfirmationTest : public testing::Test {
 protected:
  WrongConfirmationTest() {
    for (uint32_t bucket = 0; bucket < kBucketCount; ++bucket) {
      const KeyedHash hash({static_cast<uint8_t>(bucket)}, detect_hash_implementation());
      const StagingAreas areas{std::make_shared<StagingArea>(1, 0)};
      areas[0]->append(hash, get_inputs(draw_packet_numbers(kPacketsPerBucket)));
      buckets_.emplace_back(hash, FingerprintFilter::build(areas));
    }
  }

  std::vector<uint32_t> draw_packet_numbers(uint32_t count) {
    return make_range(std::exchange(next_packet_number_, next_packet_number_ + count), count);
  }

  static std::vector<DigestInput> get_inputs(const std::vector<uint32_t>& packet_numbers) {
    std::vector<DigestInput> inputs;
    inputs.reserve(packet_numbers.size());
    for (const uint32_t number : packet_numbers) inputs.push_back(make_sample(number).input);
    return inputs;
  }

  std::shared_ptr<RoundResult> look_up_packets(const std::vector<uint32_t>& packet_numbers,
                                               double earlier_expected_false_matches = 0) {
    const std::vector<DigestInput> inputs = get_inputs(packet_numbers);
    wire::QueryAnswer answer;
    wire::DirectionResult& result = add_edge_link(answer, "edge");
    result.set_expected_false_matches(inputs.size() * kBucketCount * kFalseMatchRate);
    result.set_window_expected_false_matches(earlier_expected_false_matches);
    std::vector<uint64_t> hashes(inputs.size());
    std::vector<uint8_t> is_match(inputs.size());
    for (uint32_t bucket = 0; bucket < kBucketCount; ++bucket) {
      buckets_[bucket].first.hash_inputs(inputs, hashes.data());
      buckets_[bucket].second.match_hashes(hashes, is_match.data());
      std::vector<uint32_t> indexes = make_range(0, inputs.size());
      std::erase_if(indexes, [&](uint32_t index) { return is_match[index] == 0; });
      if (!indexes.empty()) add_matches(result, bucket, indexes);
    }
    auto round = make_round(packet_numbers);
    round->add_answer(Asn{2}, answer);
    return round;
  }

  static bool is_confirmed(const std::shared_ptr<RoundResult>& round, const EvidenceTest& test) {
    EvidenceWindow window;
    window.add_round(round);
    return !find_entries(window, {}, test).entries.empty();
  }

 private:
  uint32_t next_packet_number_ = 0;
  std::vector<std::pair<KeyedHash, FingerprintFilter>> buckets_;
};

TEST_F(WrongConfirmationTest, RateStaysUnderLoosenedBound) {
  constexpr int kEvaluationCount = 5000;
  std::map<double, int> wrong_counts = {{0.5, 0}, {0.1, 0}, {0.01, 0}, {0.001, 0}};
  for (int evaluation = 0; evaluation < kEvaluationCount; ++evaluation) {
    const auto round = look_up_packets(draw_packet_numbers(1024));
    for (auto& [bound, wrong_count] : wrong_counts) {
      wrong_count += is_confirmed(round, {bound, 1, 1, 1});
    }
  }
  for (const auto& [bound, wrong_count] : wrong_counts) {
    fmt::print("bound {}: {} wrong of {} evaluations\n", bound, wrong_count, kEvaluationCount);
    EXPECT_LE(wrong_count, bound * kEvaluationCount);
  }
  EXPECT_GT(wrong_counts.at(0.01), 0);
}

TEST_F(WrongConfirmationTest, ProbeTrialCountDefeatsResubmittedFalseMatches) {
  const std::vector<uint32_t> packet_numbers = draw_packet_numbers(100'000);
  const auto search = look_up_packets(packet_numbers);
  const LinkObservation& link = search->get_members().at(Asn{2}).links[0];
  std::vector<uint32_t> false_matches;
  false_matches.reserve(link.matched_samples.size());
  for (const uint32_t index : link.matched_samples) false_matches.push_back(packet_numbers[index]);

  EXPECT_TRUE(is_confirmed(look_up_packets(false_matches), {}));
  EXPECT_FALSE(is_confirmed(look_up_packets(false_matches, link.expected_false_matches), {}));
}

}  // namespace
}  // namespace bifrost
