#include "probe/trial_counter.h"

#include <gtest/gtest.h>

#include "packet/packet_builder.h"

namespace bifrost {
namespace {

class TrialAttributionTest : public testing::Test {
 protected:
  // Adds 1 expected false match.
  void add_lookup(const std::vector<std::string>& destinations) {
    std::vector<Sample> samples;
    samples.reserve(destinations.size());
    for (const std::string& text : destinations) {
      const IpAddress address = parse_address(text).value();
      samples.push_back({build_digest_input({.source = address, .destination = address})});
    }
    const wire::SampleBatch batch = encode_sample_batch(samples, {}, 0s, 0s);
    for (const auto& group : group_trial_destinations(SampleBatchView::create(batch).value(),
                                                      PrefixIndex(protected_prefixes_))) {
      counter_.add_trials({.false_match_rate = 1.0 / samples.size()}, group, samples.size());
    }
  }

  double get_sum(std::string_view prefix) const {
    return counter_.get_expected_false_matches(parse_prefix(prefix).value(), TimePoint::min(),
                                               TimePoint::max());
  }

  std::vector<Prefix> protected_prefixes_;
  TrialCounter counter_;
};

TEST_F(TrialAttributionTest, LookupOfDistantDestinationsIsNotChargedToThoseBetween) {
  add_lookup({"192.0.2.1", "203.0.113.1"});
  add_lookup({"2001:db8:1::1", "2001:db8:ffff::1"});
  for (const char* prefix :
       {"192.0.2.1", "203.0.113.0/24", "203.0.0.0/16", "2001:db8:ffff::1", "2001:db8::/32"}) {
    EXPECT_EQ(get_sum(prefix), 1) << prefix;
  }
  EXPECT_EQ(get_sum("198.18.0.1"), 0);
  EXPECT_EQ(get_sum("2001:db8:2::1"), 0);
}

TEST_F(TrialAttributionTest, PrefixesOverTheLimitAreNotChargedToOtherVictims) {
  for (size_t index = 0; index <= TrialCounter::kMaxPrefixesPerBucket; ++index) {
    add_lookup({fmt::format("2001:db8:1::{}", index)});
  }
  EXPECT_EQ(get_sum("2001:db8:1::/48"), TrialCounter::kMaxPrefixesPerBucket + 1);
  EXPECT_EQ(get_sum("2001:db8:2::1"), 0);
}

TEST_F(TrialAttributionTest, LookupIsChargedOnlyWithinItsPrefixesOfTheRoster) {
  for (const char* text : {"198.18.0.0/24", "198.18.8.0/24", "198.19.129.0/24", "10.0.0.0/8"}) {
    protected_prefixes_.push_back(parse_prefix(text).value());
  }
  add_lookup({"198.18.0.1", "198.19.129.1"});  // The second has the slot of 198.18.8.0/24.
  EXPECT_EQ(get_sum("198.19.129.1"), 0.5);
  EXPECT_EQ(get_sum("198.18.0.0/15"), 1);
  for (size_t index = 0; index < 2 * TrialCounter::kMaxPrefixesPerBucket; ++index) {
    add_lookup({fmt::format("10.{}.{}.1", index / 256, index % 256)});
  }
  EXPECT_EQ(get_sum("10.0.0.0/8"), 2 * TrialCounter::kMaxPrefixesPerBucket);
  EXPECT_EQ(get_sum("198.18.8.1"), 0);
}

}  // namespace
}  // namespace bifrost
