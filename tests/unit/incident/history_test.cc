// Floods that only the victim's retained samples show.
#include "incident/sampling/history_queue.h"
#include "tests/unit/incident/incident_fixture.h"

namespace bifrost {
namespace {

using testing::ElementsAre;

constexpr TimePoint kHistoryOrigin(1h);

// Returns the ends of the queued intervals, in seconds from kHistoryOrigin.
std::vector<double> take_all_intervals(HistoryQueue& queue, TimePoint now) {
  std::vector<double> ends_s;
  while (!queue.is_empty()) ends_s.push_back(to_seconds(queue.take_end_time(now) - kHistoryOrigin));
  return ends_s;
}

TEST(HistoryQueueTest, RepeatedRangeKeepsPositionOfQueuedIntervals) {
  HistoryQueue queue(kHistoryOrigin);
  queue.add_range(kHistoryOrigin - 12s, kHistoryOrigin - 6s);
  queue.add_range(kHistoryOrigin - 12s, kHistoryOrigin + 1s);
  EXPECT_THAT(take_all_intervals(queue, kHistoryOrigin + 1s), ElementsAre(-5, -10, 5, 0));
}

TEST(HistoryQueueTest, ExpiringIntervalsGoFirst) {
  HistoryQueue queue(kHistoryOrigin);
  queue.add_range(kHistoryOrigin - 25s, kHistoryOrigin);
  queue.remove_expired(kHistoryOrigin + 36s);
  EXPECT_THAT(take_all_intervals(queue, kHistoryOrigin + 36s), ElementsAre(-15, -10, 0, -5));
}

class HistoryTest : public IncidentTest {
 protected:
  // A flood from member c begins and ends while the managers of `member` are down.
  void run_flood_during_outage(char member) {
    start_alliance();
    add_flow(kFromD, 500);
    open_incident();
    run_for(20s);
    kill_managers(member);
    Flow& flood = add_flow(kFromC, 500);
    run_for(6s);
    flood.pps = 0;
    run_for(20s);
    start_managers(member);
    run_for(10s);
  }
};

TEST_F(HistoryTest, NamesFloodThatEndedWhileItsEntryManagersWereDown) {
  run_flood_during_outage('c');
  EXPECT_EQ(get_named_links(), (Names{"c-edge", "d-edge"}));
}

TEST_F(HistoryTest, NamesFloodThatEndedWhileVictimManagersWereDown) {
  run_flood_during_outage('a');
  EXPECT_EQ(get_named_links(), (Names{"c-edge", "d-edge"}));
}

TEST_F(IncidentTest, ShortFloodBeforeASignatureIsNamedFromTheHistory) {
  add_flow(kFromB, 100);
  start_alliance();
  Flow& flood = add_flow(kFromC, 1500);
  run_for(2200ms);
  flood.pps = 0;
  add_flow(kFromD, 500).spec.headers.tcp_window = 512;
  run_for(2s);
  open_incident();
  run_for(10s);
  EXPECT_EQ(get_named_links(), (Names{"c-edge", "d-edge"}));
}

TEST_F(IncidentTest, BurstBeforeASignatureIsNotNamedFromTheHistory) {
  add_flow(kFromB, 100);
  start_alliance();
  Flow& burst = add_flow(kFromC, 10'000);
  run_for(300ms);
  burst.pps = 0;
  add_flow(kFromD, 500).spec.headers.tcp_window = 512;
  run_for(2s);
  open_incident();
  run_for(10s);
  EXPECT_EQ(get_named_links(), Names{"d-edge"});
}

}  // namespace
}  // namespace bifrost
