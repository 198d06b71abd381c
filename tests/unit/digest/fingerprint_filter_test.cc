#include "digest/fingerprint_filter.h"

#include <gtest/gtest.h>
#include <rapidcheck.h>

#include <optional>

#include "digest/bucket_info.h"
#include "tests/unit/digest/test_inputs.h"

namespace bifrost {
namespace {

constexpr uint64_t kFirstAbsentNumber = uint64_t{1} << 40;

// Stages and looks up packets by their make_inputs() numbers.
class TestBucket {
 public:
  explicit TestBucket(size_t partition_count, const HashKey& key = {1})
      : hash_(key, detect_hash_implementation()),
        areas_{std::make_shared<StagingArea>(partition_count, 0),
               std::make_shared<StagingArea>(partition_count, 0)} {}

  void stage_packets(uint64_t first_number, size_t count) {
    visit_chunks(first_number, count, [this](const std::vector<DigestInput>& inputs) {
      areas_[chunk_count_++ % areas_.size()]->append(hash_, inputs);
    });
  }

  const FingerprintFilter& seal(InstructionSet instruction_set = detect_instruction_set()) {
    return filter_.emplace(FingerprintFilter::build(areas_, instruction_set));
  }

  std::vector<uint64_t> find_matches(uint64_t first_number, size_t count) const {
    std::vector<uint64_t> numbers;
    uint64_t number = first_number;
    visit_chunks(first_number, count, [&](const std::vector<DigestInput>& inputs) {
      std::vector<uint64_t> hashes(inputs.size());
      std::vector<uint8_t> matches(inputs.size());
      hash_.hash_inputs(inputs, hashes.data());
      if (filter_) {
        filter_->match_hashes(hashes, matches.data());
      } else {
        match_staged_hashes(areas_, hashes, matches.data());
      }
      for (const uint8_t is_match : matches) {
        if (is_match != 0) numbers.push_back(number);
        ++number;
      }
    });
    return numbers;
  }

 private:
  template <typename Visitor>
  static void visit_chunks(uint64_t first_number, size_t count, const Visitor& visit) {
    constexpr size_t kChunkSize = 1000;
    for (size_t offset = 0; offset < count; offset += kChunkSize) {
      visit(make_inputs(first_number + offset, std::min(kChunkSize, count - offset)));
    }
  }

  KeyedHash hash_;
  StagingAreas areas_;
  size_t chunk_count_ = 0;
  std::optional<FingerprintFilter> filter_;
};

TEST(FingerprintFilterTest, HasNoFalseNegativesForAnyCountOrRepetition) {
  EXPECT_TRUE(rc::check([](const HashKey& key) {
    const size_t count = *rc::gen::inRange(1, 5000);
    const int repetition_count = *rc::gen::inRange(1, 9);
    TestBucket bucket(*rc::gen::element(1, 16), key);
    for (int index = 0; index < repetition_count; ++index) bucket.stage_packets(0, count);
    RC_ASSERT(bucket.find_matches(0, count).size() == count);
    bucket.seal();
    RC_ASSERT(bucket.find_matches(0, count).size() == count);
  }));
}

TEST(FingerprintFilterTest, SmallFilterAnswersABatchAsItAnswersSingleHashes) {
  constexpr size_t kInputCount = 3000;
  const std::vector<DigestInput> inputs = make_inputs(0, kInputCount);
  std::vector<uint64_t> hashes(kInputCount);
  KeyedHash({1}, detect_hash_implementation()).hash_inputs(inputs, hashes.data());
  // The same fingerprints in other slots and partitions.
  for (size_t index = 0; index < kInputCount; ++index) {
    for (const int bit : {28, 32}) hashes.push_back(hashes[index] ^ uint64_t{1} << bit);
  }
  for (const size_t packet_count : {1, 4, 100, 400}) {
    TestBucket bucket(16);
    bucket.stage_packets(0, packet_count);
    const FingerprintFilter& filter = bucket.seal();
    std::vector<uint8_t> expected(hashes.size());
    for (size_t index = 0; index < hashes.size(); ++index)
      filter.match_hashes({&hashes[index], 1}, &expected[index]);
    std::vector<uint8_t> matches(hashes.size());
    filter.match_hashes(hashes, matches.data());
    EXPECT_EQ(matches, expected);
    EXPECT_EQ(std::count(matches.data(), matches.data() + packet_count, 1), packet_count);
  }
}

TEST(FingerprintFilterTest, HasTheSameBytesWithEveryInstructionSet) {
  EXPECT_TRUE(rc::check([](const HashKey& key) {
    TestBucket bucket(*rc::gen::element(4, 16), key);
    bucket.stage_packets(0, *rc::gen::inRange(1, 190'000));
    // Too few duplicates to be removed, which gives some slots large key counts.
    const int repetition_count = *rc::gen::element(0, 6, 30, 300);
    for (int index = 0; index < repetition_count; ++index) bucket.stage_packets(0, 8);
    const std::string expected(to_string_view(bucket.seal(InstructionSet::kPortable).get_bytes()));
    for (const InstructionSet instruction_set : list_supported_instruction_sets()) {
      RC_ASSERT((to_string_view(bucket.seal(instruction_set).get_bytes()) == expected));
    }
  }));
}

TEST(FingerprintFilterTest, FindsKeysWhoseDuplicatesSurviveSealing) {
  TestBucket bucket(1);
  for (int index = 0; index < 4; ++index) bucket.stage_packets(0, 12'000);
  bucket.seal();
  EXPECT_EQ(bucket.find_matches(0, 12'000).size(), 12'000);
  EXPECT_LE(bucket.find_matches(kFirstAbsentNumber, 1'000'000).size(), 15);
}

TEST(FingerprintFilterTest, FindsTheNeighborsOfOftenRepeatedKeys) {
  TestBucket bucket(16);
  bucket.stage_packets(0, 200'000);
  for (int index = 0; index < 150; ++index) bucket.stage_packets(0, 30);
  bucket.seal();
  EXPECT_EQ(bucket.find_matches(0, 200'000).size(), 200'000);
}

TEST(FingerprintFilterTest, StagesOneOfEachRunOfIdenticalPackets) {
  const KeyedHash hash({1}, detect_hash_implementation());
  const std::vector<DigestInput> distinct = make_inputs(0, 100);
  std::vector<DigestInput> inputs;
  for (size_t index = 0; index < distinct.size(); ++index) {
    inputs.insert(inputs.end(), 3 - index % 3, distinct[index]);
  }
  const StagingAreas areas = {std::make_shared<StagingArea>(1, 0)};
  areas[0]->append(hash, inputs);
  EXPECT_EQ(areas[0]->get_partition_size(0), distinct.size());

  std::vector<uint64_t> hashes(distinct.size());
  std::vector<uint8_t> matches(distinct.size());
  hash.hash_inputs(distinct, hashes.data());
  match_staged_hashes(areas, hashes, matches.data());
  EXPECT_EQ(std::ranges::count(matches, 1), distinct.size());
}

TEST(FingerprintFilterTest, StoresAFloodOfFewDistinctPacketsInLittleSpace) {
  for (const size_t distinct_count : {1, 10, 1000}) {
    TestBucket bucket(16);
    for (size_t count = 0; count < 200'000; count += distinct_count) {
      bucket.stage_packets(0, distinct_count);
    }
    EXPECT_LT(bucket.seal().get_bytes().size(), 5000);
    EXPECT_EQ(bucket.find_matches(0, distinct_count).size(), distinct_count);
  }
}

TEST(FingerprintFilterTest, FalseMatchesDifferBetweenKeys) {
  std::array<TestBucket, 2> buckets = {TestBucket(16, {1}), TestBucket(16, {2})};
  for (TestBucket& bucket : buckets) {
    bucket.stage_packets(0, 100'000);
    bucket.seal();
  }
  const std::vector<uint64_t> false_matches =
      buckets[0].find_matches(kFirstAbsentNumber, 2'000'000);
  ASSERT_GT(false_matches.size(), 10);
  for (const uint64_t number : false_matches)
    EXPECT_TRUE(buckets[1].find_matches(number, 1).empty());
}

TEST(FingerprintFilterTest, LookupsStayWithinAnyAcceptedBuffer) {
  TestBucket bucket(2);
  bucket.stage_packets(0, 100);
  const ByteSpan bytes = bucket.seal().get_bytes();
  EXPECT_TRUE(rc::check([bytes](const std::vector<std::pair<size_t, uint8_t>>& changes,
                                const std::vector<uint64_t>& hashes) {
    PageBuffer buffer(bytes.size());
    std::ranges::copy(bytes, buffer.data());
    for (const auto& [offset, value] : changes) buffer.data()[offset % bytes.size()] = value;
    const Result<FingerprintFilter> filter = FingerprintFilter::parse(std::move(buffer));
    RC_ASSERT(filter.has_value() || !changes.empty());
    std::vector<uint8_t> matches(hashes.size());
    if (filter) filter->match_hashes(hashes, matches.data());
  }));
}

// Returns the measured false-match rate divided by kFalseMatchRate. Its standard deviation is
// 0.032.
double measure_relative_false_match_rate(size_t packet_count, size_t partition_count) {
  TestBucket bucket(partition_count);
  bucket.stage_packets(0, packet_count);
  EXPECT_LT(8.0 * bucket.seal().get_bytes().size() / packet_count, 19.5);
  EXPECT_EQ(bucket.find_matches(packet_count - 500'000, 500'000).size(), 500'000);

  constexpr double kExpectedCount = 1000;
  const auto lookup_count = static_cast<size_t>(kExpectedCount / kFalseMatchRate);
  const size_t match_count = bucket.find_matches(kFirstAbsentNumber, lookup_count).size();
  testing::Test::RecordProperty("false_match_count", static_cast<int>(match_count));
  return match_count / kExpectedCount;
}

TEST(FalseMatchRateTest, EqualsTheDocumentedRateAt2MillionPackets) {
  EXPECT_NEAR(measure_relative_false_match_rate(2'000'000, 256), 1, 0.1);
}

TEST(FalseMatchRateTest, EqualsTheDocumentedRateAt45MillionPackets) {
  EXPECT_NEAR(measure_relative_false_match_rate(45'000'000, 4096), 1, 0.1);
}

// Here the extra slots overcompensate for the uneven scaling; the exact ratio is 0.9.
TEST(FalseMatchRateTest, StaysBelowTheDocumentedRateAtTheStagingLimit) {
  EXPECT_LT(measure_relative_false_match_rate(16 * kMaxMeanPartitionSize, 16), 1);
}

}  // namespace
}  // namespace bifrost
