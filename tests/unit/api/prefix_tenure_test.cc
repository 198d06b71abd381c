#include "api/prefix_tenure.h"

#include <gtest/gtest.h>

#include "tests/support/memory_register_store.h"
#include "tests/support/simulated_loop.h"

namespace bifrost {
namespace {

class PrefixTenureTest : public testing::Test {
 protected:
  // Reloads a token with `prefixes` after a minute, and returns the time of that reload.
  WallTime reload_token(const std::vector<std::string>& prefixes, WallTime history_since = {}) {
    loop_.run_for(1min);
    scope_ = {.history_start_time = history_since};
    for (const std::string& prefix : prefixes) scope_.prefixes.push_back(*parse_prefix(prefix));
    scope_.grants = {{"token/globex", scope_.prefixes}};
    recorder_.record_config({.tokens = {TokenConfig{{.scope = make_scope(scope_)}}}});
    const WallTime reload_time = loop_.wall_now();
    loop_.run_for(1min);
    return reload_time;
  }

  WallTime get_history_start(const std::string& destination) const {
    return add_prefix_start_times(registers_, scope_, loop_.wall_now())
        ->get_history_start(*parse_prefix(destination));
  }

  SimulatedLoop loop_;
  MemoryRegisterStore registers_{loop_};
  PrefixTenureRecorder recorder_{loop_, registers_};
  AccessScope scope_;
};

TEST_F(PrefixTenureTest, HistoryOfAnAddedPrefixStartsWithItsReload) {
  reload_token({"198.18.2.0/25"});
  const WallTime added_time = reload_token({"198.18.2.0/24", "198.18.1.0/24"});
  reload_token({"198.18.2.0/24", "198.18.1.0/25"});
  EXPECT_EQ(get_history_start("198.18.2.7"), WallTime());
  EXPECT_EQ(get_history_start("198.18.2.200"), added_time);
  EXPECT_EQ(get_history_start("198.18.1.7"), added_time);
}

TEST_F(PrefixTenureTest, PrefixThatReturnsStartsAgain) {
  reload_token({"198.18.2.0/24", "198.18.1.0/24"});
  reload_token({"198.18.2.0/24"});
  const WallTime return_time = reload_token({"198.18.2.0/24", "198.18.1.0/24"});
  EXPECT_EQ(get_history_start("198.18.1.7"), return_time);
}

TEST_F(PrefixTenureTest, ChangedHistorySinceShowsNoPreviousHolder) {
  reload_token({"198.18.2.0/24"});
  const WallTime added_time = reload_token({"198.18.2.0/24", "198.18.1.0/24"});
  reload_token({"198.18.2.0/24", "198.18.1.0/24"}, loop_.wall_now());
  reload_token({"198.18.2.0/24", "198.18.1.0/24"}, WallTime(1h));
  EXPECT_EQ(get_history_start("198.18.2.7"), WallTime(1h));
  EXPECT_EQ(get_history_start("198.18.1.7"), added_time);
}

TEST_F(PrefixTenureTest, ReplicaWithAnEarlierFileErasesNoHistory) {
  reload_token({"198.18.2.0/24"});
  const ApiConfig earlier_config{.tokens = {TokenConfig{{.scope = make_scope(scope_)}}}};
  const WallTime added_time = reload_token({"198.18.2.0/24", "198.18.1.0/24"});
  PrefixTenureRecorder(loop_, registers_).record_config(earlier_config);
  EXPECT_EQ(get_history_start("198.18.1.7"), added_time);
}

TEST_F(PrefixTenureTest, RemovedGrantLeavesTheHistoryOfItsGroupsOtherGrant) {
  const auto make_grant = [&](const char* text) {
    scope_ = {.prefixes = {*parse_prefix(text)}};
    scope_.grants = {{"grant/groups=globex", scope_.prefixes}};
    return OidcGrant{.scope = make_scope(scope_)};
  };
  ApiConfig config{
      .oidc = OidcConfig{.grants = {make_grant("198.18.1.0/24"), make_grant("198.18.2.0/24")}}};
  recorder_.record_config(config);
  config.oidc->grants.erase(config.oidc->grants.begin());
  recorder_.record_config(config);
  EXPECT_EQ(get_history_start("198.18.2.7"), WallTime());
}

TEST_F(PrefixTenureTest, ReplicaThatHasNotCaughtUpNeitherShowsNorRecordsAHistory) {
  registers_.has_caught_up = false;
  reload_token({"198.18.2.0/24"});
  const WallTime added_time = reload_token({"198.18.2.0/24", "198.18.1.0/24"});
  EXPECT_EQ(get_history_start("198.18.2.7"), loop_.wall_now());
  EXPECT_TRUE(registers_.get_registers().empty());
  registers_.has_caught_up = true;
  loop_.run_for(1s);
  EXPECT_EQ(get_history_start("198.18.2.7"), WallTime());
  EXPECT_EQ(get_history_start("198.18.1.7"), added_time);
}

}  // namespace
}  // namespace bifrost
