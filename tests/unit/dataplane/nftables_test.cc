// nftables_kernel_test.cc checks these scripts against the kernel.
#include <gmock/gmock.h>

#include "dataplane/nftables_data_plane.h"
#include "tests/support/simulated_loop.h"
#include "tests/unit/dataplane/test_rules.h"

namespace bifrost {
namespace {

using testing::HasSubstr;
using testing::Not;

const NftablesConfig kConfig{.interfaces = {{{"edge"}, "lo"}, {{"misspelled"}, "no-such-name"}}};

TEST(NftablesRulesetTest, RejectsTextThatNeedsEscaping) {
  EXPECT_FALSE(parse_interface_name("eth0\" }"));
  EXPECT_FALSE(parse_interface_name("eth*"));
  EXPECT_FALSE(parse_table_name("filter"));
  EXPECT_FALSE(parse_table_name("bifrost; flush ruleset"));
  Rule rule = make_rule("198.18.0.1", TimePoint(60s));
  rule.annotations = {"\"; flush ruleset"};
  EXPECT_FALSE(build_gate_script(kConfig, {rule}, {}));
}

class NftablesDataPlaneTest : public testing::Test {
 protected:
  void SetUp() override {
    data_plane_.start(
        [this](const Result<>& state) { availability_.push_back(state.has_value()); });
    loop_.run_for(1s);
  }

  std::optional<bool> set_rule(const Rule& rule) {
    std::optional<bool> is_installed;
    data_plane_.set_rule(rule, [&](const Result<>& result) { is_installed = result.has_value(); });
    loop_.run_for(10s);
    return is_installed;
  }

  Result<std::string> run_script(const std::string& script) {
    loop_.run_for(std::exchange(next_script_delay_, {}));
    scripts_ += script;
    return "";
  }

  SimulatedLoop loop_;
  NftablesDataPlane data_plane_{loop_, kConfig,
                                [this](auto& script) { return run_script(script); }};
  Duration next_script_delay_{};
  std::string scripts_;
  std::vector<bool> availability_;
};

TEST_F(NftablesDataPlaneTest, NeverUsesGateWhoseTimeoutStartedLate) {
  next_script_delay_ = 5s;
  EXPECT_EQ(set_rule(make_rule("198.18.0.1", loop_.now() + 60s)), std::nullopt);
  EXPECT_THAT(scripts_, HasSubstr("timeout 60000ms"));
  EXPECT_THAT(scripts_, Not(HasSubstr("add rule")));
  EXPECT_EQ(availability_, (std::vector{true, false, true}));

  EXPECT_EQ(set_rule(make_rule("198.18.0.1", loop_.now() + 60s)), true);
  EXPECT_THAT(scripts_, HasSubstr("limit rate 13500/minute"));
}

TEST_F(NftablesDataPlaneTest, RefusesUnknownInterfaceAndTimeoutThatCouldRoundToZero) {
  EXPECT_EQ(set_rule(make_rule("198.18.0.1", loop_.now() + 1ms)), false);
  Rule rule = make_rule("198.18.0.1", loop_.now() + 60s);
  for (const char* link : {"absent", "misspelled"}) {
    rule.match.link = {link};
    EXPECT_EQ(set_rule(rule), false);
  }
  EXPECT_THAT(scripts_, Not(HasSubstr("add set")));
}

TEST(NftablesRulesetTest, AuthenticationHeaderIsAnUpperLayerAsInTheDigestInput) {
  Rule rule = make_rule("2001:db8::1", {});
  rule.match.filter.upper_layer_length = 100;
  EXPECT_THAT(build_update_script(kConfig, {}, {{rule.match, {rule, 1, "gate_1"}}}),
              HasSubstr("ip6 nexthdr != { 0, 43, 44, 60 } ip6 length != 100 return"));
}

}  // namespace
}  // namespace bifrost
