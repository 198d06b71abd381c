#include "api/prefix_tenure.h"

#include <gtest/gtest-spi.h>
#include <gtest/gtest.h>

#include "tests/support/memory_register_store.h"
#include "tests/support/simulated_loop.h"

namespace bifrost {
namespace {

constexpr WallTime kHistorySince(1ms);

class PrefixTenureTest : public testing::Test {
 protected:
  // Reloads a token with `prefixes` after a minute, and returns the time of that reload.
  WallTime reload_token(const std::vector<std::string>& prefixes,
                        WallTime history_since = kHistorySince) {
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

  // Sends a request of a person whose claim has `prefixes` after a minute, and returns its time.
  WallTime send_request(const std::string& name, const std::set<std::string>& prefixes,
                        std::optional<WallTime> session_time = {}) {
    loop_.run_for(1min);
    const OidcGrant grant{"groups", "customers", TokenRole::kOperator,
                          make_scope({.history_start_time = kHistorySince}), "prefixes"};
    Principal principal =
        apply_grants({name, {{"groups", {"customers"}}, {"prefixes", prefixes}}}, {grant}).value();
    principal.session_start_time_us = 1000 * to_unix_ms(session_time.value_or(loop_.wall_now()));
    record_claimed_prefixes(registers_, principal, loop_.wall_now());
    scope_ = *principal.scope;
    return loop_.wall_now();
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
  EXPECT_EQ(get_history_start("198.18.2.7"), kHistorySince);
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
    scope_ = {.prefixes = {*parse_prefix(text)}, .history_start_time = kHistorySince};
    scope_.grants = {{"grant/groups=globex", scope_.prefixes}};
    return OidcGrant{.scope = make_scope(scope_)};
  };
  ApiConfig config{
      .oidc = OidcConfig{.grants = {make_grant("198.18.1.0/24"), make_grant("198.18.2.0/24")}}};
  recorder_.record_config(config);
  config.oidc->grants.erase(config.oidc->grants.begin());
  recorder_.record_config(config);
  EXPECT_EQ(get_history_start("198.18.2.7"), kHistorySince);
}

TEST_F(PrefixTenureTest, ReplicaThatHasNotCaughtUpNeitherShowsNorRecordsAHistory) {
  registers_.has_caught_up = false;
  reload_token({"198.18.2.0/24"});
  const WallTime added_time = reload_token({"198.18.2.0/24", "198.18.1.0/24"});
  EXPECT_EQ(get_history_start("198.18.2.7"), loop_.wall_now());
  EXPECT_TRUE(registers_.get_registers().empty());
  registers_.has_caught_up = true;
  loop_.run_for(1s);
  EXPECT_EQ(get_history_start("198.18.2.7"), kHistorySince);
  EXPECT_EQ(get_history_start("198.18.1.7"), added_time);
}

TEST_F(PrefixTenureTest, HistoryOfATokenWithoutHistorySinceStartsWithItsFirstReload) {
  const WallTime added_time = reload_token({"198.18.2.0/24"}, WallTime());
  reload_token({"198.18.2.0/24"}, WallTime());
  EXPECT_EQ(get_history_start("198.18.2.7"), added_time);
}

TEST_F(PrefixTenureTest, PrefixFromAClaimHidesItsPreviousHolder) {
  send_request("oidc:old", {"198.18.1.0/24"});
  const WallTime first_time = send_request("oidc:new", {"198.18.2.0/24"});
  const WallTime added_time = send_request("oidc:new", {"198.18.2.0/24", "198.18.1.0/24"});
  send_request("oidc:new", {"198.18.2.0/24"}, first_time);  // Of the earlier session.
  send_request("oidc:new", {"198.18.2.0/24", "198.18.1.0/24"});
  EXPECT_EQ(get_history_start("198.18.2.7"), first_time);
  EXPECT_EQ(get_history_start("198.18.1.7"), added_time);

  send_request("oidc:old", {"198.18.3.0/24"});
  const WallTime return_time = send_request("oidc:old", {"198.18.1.0/24"});
  EXPECT_EQ(get_history_start("198.18.1.7"), return_time);
}

// The requests of a colleague of "oidc:old" would look the same.
TEST_F(PrefixTenureTest, KnownIssueClaimedPrefixThatReturnsUnseenShowsItsInterimHolder) {
  send_request("oidc:old", {"198.18.1.0/24"});
  const WallTime interim_time = send_request("oidc:new", {"198.18.1.0/24"});
  send_request("oidc:old", {"198.18.1.0/24"});
  EXPECT_NONFATAL_FAILURE(EXPECT_GT(get_history_start("198.18.1.7"), interim_time), "interim_time");
}

}  // namespace
}  // namespace bifrost
