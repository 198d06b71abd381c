// Member a redirects the victim to its scrubber. The fixture's routers divert nothing, so what the
// victim receives is the scrubber's load.
#include "tests/unit/incident/incident_fixture.h"

namespace bifrost {
namespace {

class ScrubberLoadTest : public IncidentTest {
 protected:
  static constexpr double kFloodPps = 3000;

  ScrubberLoadTest() {
    edit_links_ = [](char member, std::vector<Link>& links) {
      if (member == 'a')
        links.push_back({.id = {"dirty"}, .kind = wire::LINK_KIND_SCRUBBER, .enforcer_name = "0"});
    };
    data_plane_traits_['a'] = {.is_router_wide = true,
                               .features = kAllRuleFeatures,
                               .scopes = {{{"dirty"}, {.name = {"dirty"}, .is_redirect = true}}}};
    traffic_.counts_drops = true;
  }

  void start_scrubbing(double capacity_pps) {
    capacity_pps_ = capacity_pps;
    start_alliance();
    for (const int index : {0, 1}) {
      // With this capacity, no flood shows that the redirect is ineffective.
      get_service(index).set_prefix_settings(
          {{.prefix = make_alert().filter.destination,
            .capacity = PacketRate{1e6},
            .scrubber = ScrubberSettings{{"dirty"}, PacketRate{capacity_pps}}}});
    }
  }

  void add_flood(const Path& path) {
    floods_.push_back(&add_flow(path, kFloodPps));
    floods_.back()->spec.headers.tcp_window = 512;
  }

  // Returns the load of each second, as a fraction of the capacity.
  std::vector<double> measure_loads(int second_count) {
    const auto count_packets = [&] {
      double count = 0;
      for (const Flow* flood : floods_) count += flood->delivered_count;
      return count;
    };
    std::vector<double> loads;
    while (std::ssize(loads) < second_count) {
      const double previous_count = count_packets();
      run_for(1s);
      loads.push_back((count_packets() - previous_count) / capacity_pps_);
    }
    return loads;
  }

  // The capacity is kept and used. A second of the floods deviates by about 2%.
  void expect_full_scrubber(Duration delay) {
    run_for(delay);
    EXPECT_THAT(measure_loads(40),
                testing::Each(testing::AllOf(testing::Gt(0.75), testing::Lt(1.03))));
    EXPECT_NEAR(get_view().findings.redirect().offered_pps(), floods_.size() * kFloodPps,
                0.15 * floods_.size() * kFloodPps);
  }

  double capacity_pps_ = 0;
  std::vector<Flow*> floods_;
};

TEST_F(ScrubberLoadTest, ExcessIsDroppedWithinASecondOfTheAlert) {
  start_scrubbing(4500);
  add_flood(kFromB);
  add_flood(kFromD);
  open_incident();
  expect_full_scrubber(1s);
}

TEST_F(ScrubberLoadTest, YoungFloodIsNotUnderestimated) {
  start_scrubbing(2000);
  add_flood(kFromB);
  run_for(300ms);
  id_ = submit_alert(make_alert()).value().incident.id;
  expect_full_scrubber(2s);
}

TEST_F(ScrubberLoadTest, SecondFloodIsDroppedWithinTwoSeconds) {
  start_scrubbing(4500);
  add_flood(kFromB);
  open_incident();
  run_for(10s);
  add_flood(kFromD);
  expect_full_scrubber(2s);
}

TEST_F(ScrubberLoadTest, SecondFloodAtAPortThatTheFirstCrosses) {
  ixp_ends_ = {"c-edge2@c", "d-edge@d"};
  start_scrubbing(4500);
  add_flood(kFromCViaD);
  open_incident();
  run_for(10s);
  add_flood(kFromD);
  expect_full_scrubber(2s);
}

TEST_F(ScrubberLoadTest, ReentryCountsOnce) {
  start_scrubbing(4500);
  add_flood(kFromCViaD);
  open_incident();
  run_for(1s);
  expect_limits_throughout({"dirty"}, 20s);
  EXPECT_NEAR(get_view().findings.redirect().offered_pps(), kFloodPps, 0.15 * kFloodPps);
}

TEST_F(ScrubberLoadTest, ReentryAboveTheCapacityIsLimitedOnce) {
  start_scrubbing(2000);
  add_flood(kFromCViaD);
  open_incident();
  expect_full_scrubber(1s);
}

TEST_F(ScrubberLoadTest, TransitCountsOnceOnALinkWithARule) {
  ixp_ends_ = {"c-edge2@c", "d-edge@d"};
  start_scrubbing(2000);
  add_flood(kFromCViaD);
  add_flood(kFromD);
  open_incident();
  expect_full_scrubber(2s);
}

}  // namespace
}  // namespace bifrost
