#include "cli/trace_significance.h"

#include <gtest/gtest.h>

namespace bifrost {
namespace {

// A trace of the whole retention window with matches on one link.
Json make_trace(size_t packet_count, size_t match_count) {
  const Json link = {{"asn", 1},
                     {"link", "edge"},
                     {"direction", "in"},
                     {"match_count", match_count},
                     {"expected_false_matches", packet_count * 65.0 / 65536}};
  return {{"packets", std::vector<Json>(packet_count)},
          {"links", match_count == 0 ? Json::array() : Json::array({link})}};
}

TEST(TraceSignificanceTest, FalseMatchesAreNoPathAndNoGain) {
  EXPECT_FALSE(is_link_significant(make_trace(5000, 9), make_trace(5000, 9)["links"][0]));
  EXPECT_FALSE(has_significant_gain(make_trace(5000, 0), make_trace(5000, 9)));
  EXPECT_FALSE(has_significant_gain(make_trace(5000, 2500), make_trace(5000, 2509)));
  EXPECT_FALSE(has_significant_gain(make_trace(2, 0), make_trace(2, 1)));
}

TEST(TraceSignificanceTest, BoundCoversAllSearchedLinks) {
  for (const size_t packet_count : {1, 5}) {
    Json trace = make_trace(packet_count, 1);
    EXPECT_TRUE(is_link_significant(trace, trace["links"][0]));
    trace["searched_link_count"] = 60;
    EXPECT_FALSE(is_link_significant(trace, trace["links"][0]));
    EXPECT_FALSE(has_significant_gain(make_trace(packet_count, 0), trace));
  }
}

TEST(TraceSignificanceTest, PathOfOnePacketIsFoundAmongManyLinks) {
  Json trace = make_trace(1, 1);
  trace["searched_link_count"] = 60;
  trace["links"].push_back(trace["links"][0]);
  trace["links"][1]["link"] = "customer";
  EXPECT_TRUE(is_link_significant(trace, trace["links"][0]));
  EXPECT_TRUE(has_significant_gain(make_trace(1, 0), trace));
}

TEST(TraceSignificanceTest, CopiesOfOnePacketAreOneTrial) {
  const auto is_significant = [](size_t match_count, size_t distinct_count, size_t unique_count) {
    Json trace = make_trace(4000, match_count);
    CaptureIndex capture;
    for (size_t index = 0; index < 4000; ++index) {
      trace["packets"][index]["index"] = index;
      capture.push_back(
          {.first_copy_index = index + unique_count < 4000 ? index % distinct_count : index});
    }
    return is_link_significant(trace, trace["links"][0], count_packet_copies(trace, capture));
  };
  EXPECT_TRUE(is_significant(20, 4000, 0));
  EXPECT_TRUE(is_significant(20, 3990, 0));
  EXPECT_FALSE(is_significant(20, 200, 0));
  EXPECT_FALSE(is_significant(40, 200, 0));
  EXPECT_TRUE(is_significant(100, 200, 0));
  EXPECT_TRUE(is_significant(4000, 1, 0));
  EXPECT_TRUE(is_significant(2000, 1, 2000));
}

TEST(TraceSignificanceTest, CopiesOfOnePacketDoNotExplainDistinctMatches) {
  // The link matches the first 30 packets, and the other 1,970 are copies of one.
  for (const size_t distinct_count : {1, 30}) {
    Json trace = make_trace(2000, 30);
    CaptureIndex capture;
    for (size_t index = 0; index < 2000; ++index) {
      trace["packets"][index]["index"] = index;
      if (index < 30) trace["packets"][index]["matches"] = trace["links"];
      capture.push_back({.first_copy_index = index < 30 ? index % distinct_count : 30});
    }
    const auto copies = count_packet_copies(trace, capture);
    EXPECT_EQ(is_link_significant(trace, trace["links"][0], copies), distinct_count == 30);
    EXPECT_EQ(has_significant_gain(make_trace(2000, 0), trace, copies), distinct_count == 30);
    EXPECT_FALSE(has_significant_gain(make_trace(2000, 26), trace, copies));
  }
}

TEST(TraceSignificanceTest, FalseMatchesDoNotDateTheRetentionWindow) {
  std::vector<WallTime> match_times(100, WallTime(60s));
  match_times[5] = match_times[50] = WallTime(1s);
  EXPECT_EQ(find_earliest_true_match(match_times, 2), WallTime(60s));
  EXPECT_EQ(find_earliest_true_match(match_times, 1e-3), WallTime(1s));
}

TEST(TraceSignificanceTest, CaptureWithWrongClockIsFoundAtAnySize) {
  for (const size_t packet_count : {1, 2, 5000}) {
    const Json wider_trace = make_trace(packet_count, packet_count);
    EXPECT_TRUE(is_link_significant(wider_trace, wider_trace["links"][0]));
    EXPECT_TRUE(has_significant_gain(make_trace(packet_count, 0), wider_trace));
  }
  EXPECT_TRUE(has_significant_gain(make_trace(5000, 0), make_trace(5000, 100)));
}

}  // namespace
}  // namespace bifrost
