// A client chooses the version of its change, which may be far older than any clock.
#include "catalog/register_writes.h"
#include "tests/unit/incident/incident_fixture.h"

namespace bifrost {
namespace {

class AncientVersionTest : public IncidentTest {
 protected:
  void expect_alert_to_stay_open() {
    open_incident();
    run_for(3s);
    EXPECT_TRUE(get_view().is_open());
  }
};

TEST_F(AncientVersionTest, CloseEndsNoLaterAlert) {
  start_alliance();
  Alert alert = make_alert();
  alert.version = {1, 1};
  open_incident(alert);
  ASSERT_TRUE(wait_for_change([&](auto on_done) {
    get_service().close_incident(id_, "test", std::move(on_done), Version{2, 1});
  }));
  expect_alert_to_stay_open();
}

TEST_F(AncientVersionTest, StoredCloseWhoseTimeWrappedAroundEndsNoLaterAlert) {
  start_alliance();
  get_manager('a').get_registers().merge_register(
      {2, 1}, encode_target_close({.id = "closed", .filter = make_alert().filter},
                                  UINT64_MAX - 1'999'997, true));
  expect_alert_to_stay_open();
}

}  // namespace
}  // namespace bifrost
