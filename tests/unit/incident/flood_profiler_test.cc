#include "incident/flood_profiler.h"

#include <gtest/gtest.h>

namespace bifrost {
namespace {

TEST(FloodProfilerTest, TrafficAtAnotherProbeMakesBaselinePartial) {
  Measurement measurement{.is_available = true, .is_complete = true};
  measurement.active_points = {{LinkId{"exit"}, wire::DIRECTION_OUT}};
  measurement.history_pps = {400, 400, 3, 3, 3, 3};
  FloodProfiler profiler([](const DirectedLink&) { return false; });
  profiler.record_history(measurement, {});
  const FloodProfile stored = profiler.get_profile();
  ASSERT_FALSE(stored.has_partial_baseline);

  measurement.active_points.emplace_back(LinkId{"victim"}, wire::DIRECTION_OUT);
  profiler.record_history(measurement, {});
  profiler.adopt_profile(stored);
  EXPECT_TRUE(profiler.get_profile().has_partial_baseline);
}

TEST(FloodProfilerTest, PartialBaselineGrowsOnlyByUnnamedLinks) {
  Measurement measurement{.is_available = true};
  measurement.active_points = {{LinkId{"peer"}, wire::DIRECTION_IN}};
  measurement.history_pps = {400, 400, 3, 3, 3, 3};
  FloodProfiler profiler([](const DirectedLink& link) { return link.id.value == "named"; });
  profiler.record_history(measurement, {});

  wire::QueryAnswer answer;
  for (const auto& [name, pps] : {std::pair("named", 1000), std::pair("minor", 30)}) {
    wire::LinkResult& link = *answer.add_links();
    link.set_link(name);
    link.set_kind(wire::LINK_KIND_EXTERNAL);
    link.add_results()->mutable_rates()->set_baseline_pps(pps);
  }
  RoundResult round(Asn{1}, {}, {});
  round.add_answer(Asn{2}, answer);
  profiler.record_round(round, {}, {}, {});
  EXPECT_EQ(profiler.get_profile().baseline_pps, 30);
  EXPECT_EQ(profiler.get_visible_baseline_pps(measurement), 3);
}

TEST(FloodProfilerTest, RiseAfterStoredOnsetDoesNotDateAdoptedProfile) {
  for (const Duration stored_age : {1s, 70s}) {
    const IncidentSettings settings{.profile = FloodProfile{.baseline_pps = 3, .peak_pps = 400},
                                    .stored_onset = TimePoint(-stored_age)};
    FloodProfiler profiler([](const DirectedLink&) { return false; });
    profiler.adopt_profile(*settings.profile);
    profiler.record_history({.history_pps = {400, 400, 3, 3, 3, 3}}, settings);
    EXPECT_EQ(profiler.get_profile().onset.has_value(), stored_age == 1s);
  }
}

}  // namespace
}  // namespace bifrost
