// A lasting gap at the victim's probe leaves every handshake without an outcome.
#include "tests/unit/incident/incident_fixture.h"

namespace bifrost {
namespace {

class LossyMirrorTest : public IncidentTest {
 protected:
  void report_loss_repeatedly() {
    traffic_.get_mirror("a-victim@a")
        .report_gap(wire::DIRECTION_OUT,
                    {wire::GAP_REASON_CAPTURE_DROPS, loop_.now() - 20ms, loop_.now(), 0.05});
    loss_timer_ = loop_.schedule(20ms, [this] { report_loss_repeatedly(); });
  }

  Timer loss_timer_;
};

TEST_F(LossyMirrorTest, FloodIsJudgedByItsCeiling) {
  traffic_.are_answers_visible = true;
  add_clients(kFromC, 20);
  add_clients(kFromD, 20);
  start_alliance();
  run_for(20s);
  report_loss_repeatedly();
  add_flow(kFromC, 2000);
  run_for(2s);
  open_incident();
  run_for(25s);
  for (int step = 0; step < 10; ++step) {
    EXPECT_EQ(get_limited_links(), Names{"c-edge"}) << "step " << step;
    run_for(10s);
  }
}

}  // namespace
}  // namespace bifrost
