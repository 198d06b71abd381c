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
