#include "incident/leasing/redirect_controller.h"

#include <gtest/gtest.h>

#include "common/protocol_limits.h"
#include "incident/planning/link_overrides.h"
#include "lease/lease.h"
#include "tests/support/simulated_loop.h"

namespace bifrost {
namespace {

constexpr Asn kOwnMember{64512};
constexpr Duration kStepDuration = 250ms;

// Grants each order in `state`, or ignores it without one.
class ScriptedMember final : public Requester {
 public:
  explicit ScriptedMember(EventLoop& loop) : loop_(loop) {}

  void send_request(wire::Request request, RequestOptions options, AnswerHandler on_answer,
                    CompletionHandler on_done) override {
    EXPECT_EQ(options.targets, std::vector{kOwnMember});
    if (!state) return;
    wire::Answer answer;
    for (const wire::LimitOrder& order : request.order().limits()) {
      lease = to_wire(create_lease(kOwnMember, "first", get_ordered_limit(order)).value(), *state);
      lease->set_expires_in_ms(order.lifetime_ms());
      *answer.mutable_order()->add_leases() = *lease;
    }
    if (!request.order().withdrawn_lease_ids().empty()) {
      answer.mutable_order()->add_leases()->set_state(wire::LEASE_STATE_WITHDRAWN);
      lease.reset();
    }
    loop_.post([=]() mutable {
      on_answer(kOwnMember, answer);
      on_done({});
    });
  }

  std::optional<wire::LeaseState> state = wire::LEASE_STATE_ANNOUNCED;
  std::optional<wire::LeaseStatus> lease;

 private:
  EventLoop& loop_;
};

// One entry has a flood of 1,000 pps, which fits the scrubber.
class RedirectControllerTest : public testing::Test {
 protected:
  RedirectControllerTest() { start_controller(); }

  void start_controller() {
    controller_.emplace(loop_, member_, kOwnMember, links_, settings_, [] {});
    controller_->apply_settings();
  }

  // Returns the last plan.
  LimitPlan run_steps(Duration duration, bool has_flood = true) {
    LimitPlan plan;
    for (const TimePoint end = loop_.now() + duration; loop_.now() < end;) {
      RoundOutcome outcome{.query_time = loop_.now()};
      wire::EnforcementReport& report = outcome.reports[kOwnMember];
      report.set_nonce("nonce");
      if (member_.lease) *report.add_leases() = *member_.lease;
      controller_->record_reports(outcome);
      plan = {};
      if (has_flood) plan.limits[kEntry] = {{}, &samples_, loop_.now(), {}, {}, 1000};
      controller_->update_plan({settings_, streams_, counts_, limits_, {}, loop_.now()}, plan);
      controller_->send_orders(true);
      loop_.run_for(kStepDuration);
    }
    return plan;
  }

  void set_override(LinkOverride::Mode mode) {
    LinkOverride& choice = settings_.link_overrides.emplace_back();
    choice.set_asn(kOwnMember.value);
    choice.set_link("dirty");
    choice.set_direction(wire::DIRECTION_OUT);
    choice.set_mode(mode);
  }

  const TrafficFilter kFilter{*parse_prefix("198.18.0.1"), wire::VECTOR_UDP};
  const LimitKey kEntry{{Asn{64513}, {"edge"}}, kFilter};
  SimulatedLoop loop_;
  ScriptedMember member_{loop_};
  std::vector<Link> links_;
  IncidentSettings settings_{
      .id = "first", .filter = kFilter, .scrubber = ScrubberSettings{{"dirty"}, PacketRate{5000}}};
  SampleSet samples_;
  SampleStream stream_{SampleSource::kVictim};
  std::array<SampleStream*, 1> streams_{&stream_};
  LinkCounts counts_;
  LeaseSet limits_;
  std::optional<RedirectController> controller_;
};

TEST_F(RedirectControllerTest, RedirectLastsForTheFloodAndTheHoldTime) {
  run_steps(5s, false);
  EXPECT_FALSE(member_.lease);
  EXPECT_TRUE(run_steps(kStepDuration).limits.empty());
  EXPECT_EQ(member_.lease.value().limit().placement(), wire::PLACEMENT_REDIRECT);
  EXPECT_EQ(from_wire(member_.lease.value().limit().filter()), TrafficFilter{kFilter.destination});
  EXPECT_TRUE(run_steps(200s).limits.empty());
  run_steps(kLimitHoldTime - 1s, false);
  EXPECT_TRUE(member_.lease);
  run_steps(2s, false);
  EXPECT_FALSE(member_.lease);
}

TEST_F(RedirectControllerTest, LimitsWaitAtMostASecondForARedirectThatIsNotInForce) {
  for (const std::optional<wire::LeaseState> state : {std::optional<wire::LeaseState>(),
                                                      {wire::LEASE_STATE_PENDING},
                                                      {wire::LEASE_STATE_AWAITING_APPROVAL},
                                                      {wire::LEASE_STATE_REVOKED}}) {
    start_controller();
    member_.state = state;
    EXPECT_TRUE(run_steps(1s).limits.empty());
    EXPECT_TRUE(run_steps(kStepDuration).limits.contains(kEntry));
  }
}

TEST_F(RedirectControllerTest, ManualModeProposesUntilAnOperatorOrders) {
  settings_.mode = wire::REQUESTER_MODE_MANUAL;
  const LimitPlan plan = run_steps(2s);
  EXPECT_FALSE(member_.lease);
  ASSERT_EQ(plan.proposals.size(), 1);
  EXPECT_EQ(plan.proposals.begin()->second.limit().placement(), wire::PLACEMENT_REDIRECT);
  set_override(LinkOverride::MODE_ORDERED);
  run_steps(2 * kLimitHoldTime, false);
  EXPECT_TRUE(member_.lease);
  settings_.mode = wire::REQUESTER_MODE_OBSERVE;
  run_steps(1s);
  EXPECT_FALSE(member_.lease);
}

TEST_F(RedirectControllerTest, LiftOrReloadWithdrawsTheRedirectAndRestoresTheLimits) {
  for (const bool is_lift : {true, false}) {
    settings_.link_overrides.clear();
    run_steps(2s);
    ASSERT_TRUE(member_.lease);
    is_lift ? set_override(LinkOverride::MODE_LIFTED) : settings_.scrubber.reset();
    EXPECT_TRUE(run_steps(kStepDuration).limits.contains(kEntry));
    EXPECT_FALSE(member_.lease);
  }
}

TEST_F(RedirectControllerTest, NewDriverKeepsTheRedirectAndThatItIsIneffective) {
  run_steps(2s);
  wire::IncidentFindings findings;
  controller_->add_to_findings(counts_, findings);
  EXPECT_EQ(findings.redirect().offered_pps(), 1000);
  findings.mutable_redirect()->mutable_lease()->set_is_ineffective(true);
  start_controller();
  controller_->inherit_findings(findings, loop_.now());
  run_steps(5s, false);
  EXPECT_TRUE(member_.lease);
  EXPECT_TRUE(run_steps(1s).limits.contains(kEntry));
}

}  // namespace
}  // namespace bifrost
