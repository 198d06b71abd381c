// A retry has the effect of one request, and every request gets a reply.
#include "tests/unit/incident/incident_fixture.h"

namespace bifrost {
namespace {

class RetriedChangeTest : public IncidentTest {
 protected:
  void SetUp() override { start_alliance(); }

  Version read_version(int index = 0) {
    return get_manager('a', index).get_registers().create_version();
  }

  Result<IncidentChange> close_with_version(Version version, int index) {
    return wait_for_change([&](auto on_done) {
      get_service(index).close_incident(id_, "test", std::move(on_done), version);
    });
  }
};

TEST_F(RetriedChangeTest, ReplicasKeepTheSameCopyOfAClose) {
  open_incident();
  isolate_replica(1, true);
  set_tolerated_pps(400);
  run_for(3s);
  const Version version = read_version(1);
  ASSERT_TRUE(close_with_version(version, 1));
  run_for(3s);
  ASSERT_TRUE(close_with_version(version, 0));
  isolate_replica(1, false);
  run_for(5s);
  const Closure& first = get_service(0).get_catalog().find_record(id_)->closure->value;
  const Closure& second = get_service(1).get_catalog().find_record(id_)->closure->value;
  EXPECT_EQ(first.time, second.time);
  EXPECT_EQ(first.tolerated_rate, second.tolerated_rate);
}

TEST_F(RetriedChangeTest, NoteThatIsRepeatedAtAnotherReplicaIsListedOnce) {
  open_incident();
  isolate_replica(1, true);
  wire::IncidentNote note;
  note.set_text("Called the peer.");
  for (const int index : {1, 0}) {
    ASSERT_TRUE(get_service(index).get_notes().add_note(id_, note, nullptr, {},
                                                        [](const auto&, const auto&) {}));
    run_for(3s);
  }
  isolate_replica(1, false);
  run_for(3s);
  for (const int index : {0, 1})
    EXPECT_EQ(get_service(index).get_catalog().find_record(id_)->list_notes().size(), 1);
}

TEST_F(RetriedChangeTest, AlertIsResumedAlthoughAnotherCopyWasRefused) {
  add_flow(kFromC, 2000);
  isolate_replica(0, true);
  run_for(4s);
  Alert alert = make_alert();
  alert.version = read_version();
  ASSERT_FALSE(submit_alert(alert, 0));
  ASSERT_TRUE(submit_alert(alert, 1));
  isolate_replica(0, false);
  run_for(5s);
  kill_managers('a');
  start_manager('a', 0);
  expect_limits_throughout({"c-edge"}, 80s);
}

TEST_F(RetriedChangeTest, AlertWithOutdatedRateIsAConflictButItsRetryIsNot) {
  open_incident();
  Alert alert = make_alert();
  alert.version = read_version();
  alert.tolerated_rate = {50};
  set_tolerated_pps(400);
  EXPECT_EQ(submit_alert(alert).error().code, ErrorCode::kConflict);
  alert.version = read_version();
  EXPECT_TRUE(submit_alert(alert));
  EXPECT_TRUE(submit_alert(alert, 1));
  alert.tolerated_rate = {200};
  EXPECT_EQ(submit_alert(alert).error().code, ErrorCode::kConflict);
}

TEST_F(RetriedChangeTest, StalledDiskDelaysNoReplyBeyondTheTimeout) {
  open_incident();
  loop_.set_blocking_duration(60s);
  std::optional<Result<IncidentChange>> result;
  get_service().set_tolerated_rate(id_, {9}, "test", [&](const auto& change) { result = change; });
  run_for(1ms);
  loop_.set_blocking_duration(1ms);
  run_for(11s);
  EXPECT_TRUE(result.has_value());
  run_for(60s);
}

TEST_F(RetriedChangeTest, DelayedCloseLosesToLaterSettings) {
  open_incident();
  const Version first_version = read_version();
  override_link("c-edge", LinkOverride::MODE_PINNED);
  EXPECT_EQ(close_with_version(first_version, 1).error().code, ErrorCode::kConflict);
  const Version second_version = read_version();
  set_tolerated_pps(5);
  EXPECT_EQ(close_with_version(second_version, 1).error().code, ErrorCode::kConflict);
  EXPECT_TRUE(close_with_version(read_version(), 1));
}

TEST_F(RetriedChangeTest, ChangeThatLosesDuringItsConfirmationIsAConflict) {
  open_incident();
  const Version version = read_version(1);
  isolate_replica(1, true);
  run_for(10ms);
  set_tolerated_pps(400);
  const Result<IncidentChange> result = wait_for_change([&](auto on_done) {
    get_service(1).set_tolerated_rate(id_, {50}, "test", std::move(on_done), version);
    isolate_replica(1, false);
  });
  ASSERT_FALSE(result);
  EXPECT_EQ(result.error().code, ErrorCode::kConflict);
}

TEST_F(RetriedChangeTest, PrefixAlertDuringConfirmationIsNoConflict) {
  open_incident();
  const Version version = read_version();
  run_for(10ms);
  EXPECT_TRUE(wait_for_change([&](auto on_done) {
    get_service().set_tolerated_rate(id_, {50}, "test", std::move(on_done), version);
    get_service().submit_alert(make_alert("198.18.0.0/24"), [](const auto&) {});
  }));
  const IncidentCatalog& catalog = get_service().get_catalog();
  ASSERT_NE(catalog.find_primary(id_)->id, id_);
  EXPECT_EQ(catalog.get_tolerated_rates(*catalog.find_record(id_)).rate, PacketRate{50});
}

TEST_F(RetriedChangeTest, AlertThatIsReplicatedLatePostponesTheIdleClose) {
  open_incident();
  run_for(13min);
  isolate_replica(1, true);
  ASSERT_TRUE(submit_alert(make_alert()));
  run_for(8s);
  isolate_replica(1, false);
  run_for(10s);
  kill_manager('a', 0);
  run_for(3min);
  EXPECT_TRUE(get_view(1).is_open());
}

TEST_F(RetriedChangeTest, AlertThatIsReplicatedLateFollowsTheCloseBeforeIt) {
  open_incident();
  isolate_replica(1, true);
  run_for(5s);
  ASSERT_TRUE(close_incident());
  open_incident();
  run_for(6s);
  kill_manager('a', 0);
  isolate_replica(1, false);
  run_for(10s);
  add_flow(kFromD, 2000);
  run_for(15s);
  EXPECT_EQ(get_limited_links(), Names{"d-edge"});
}

}  // namespace
}  // namespace bifrost
