#include "roster/roster_exchange.h"

#include <gmock/gmock.h>
#include <gtest/gtest-spi.h>

#include "common/files.h"
#include "common/recent_warnings.h"
#include "roster/roster_relay.h"
#include "tests/support/counter_watcher.h"
#include "tests/support/simulated_network.h"
#include "tests/support/temporary_directory.h"
#include "tests/support/test_roster.h"

namespace bifrost {
namespace {

// Members 1, 2 and 3 run a manager each, and member 4 is only listed.
class RosterExchangeTest : public testing::Test {
 protected:
  struct Host {
    TemporaryDirectory directory;
    RosterConfig config{directory.get_path() / "roster.toml",
                        directory.get_path() / "alliance.toml",
                        directory.get_path() / "signing.key"};
    std::unique_ptr<RosterLoader> loader;
    std::optional<RosterExchange> exchange;
  };

  void SetUp() override {
    for (const uint32_t asn : {1, 2, 3, 4}) {
      members_.push_back(make_test_member({asn}, {fmt::format("198.18.{}.0/24", asn)}, {}, 2));
      members_.back().ca_certificates = {{"ca"}};
    }
    for (const uint32_t asn : {1, 2, 3}) {
      Host& host = hosts_[asn];
      ASSERT_TRUE(
          write_file_atomically(host.config.signing_key_file, to_pem(make_test_key({asn}))));
      write_roster(asn, 1);
      host.loader = create_loader(loop_, asn);
      host.exchange.emplace(loop_, network_.get_transport(get_node(asn)), *host.loader);
    }
  }

  static NodeId get_node(uint32_t asn) { return {{asn}, Role::kManager, "0"}; }

  std::unique_ptr<RosterLoader> create_loader(EventLoop& loop, uint32_t asn) {
    const Host& host = hosts_[asn];
    return RosterLoader::create(loop, host.config, {asn}, host.directory.get_path()).value();
  }

  void write_roster(uint32_t asn, uint64_t version) {
    const RosterConfig& config = hosts_[asn].config;
    const Roster roster(version, members_);
    ASSERT_TRUE(write_file_atomically(config.trust_file, format_trust({1, {key_.public_key}})));
    ASSERT_TRUE(
        write_file_atomically(config.file, format_roster({roster, {sign_roster(roster, key_)}})));
  }

  void install_roster(uint32_t asn, uint64_t version) {
    write_roster(asn, version);
    hosts_[asn].loader->reload();
    loop_.run_for(100ms);
  }

  void connect_managers(uint32_t left, uint32_t right) {
    network_.connect(get_node(left), get_node(right));
    loop_.run_for(100ms);
  }

  const Roster& get_roster(uint32_t asn) { return *hosts_[asn].loader->get_holder().get(); }

  PrivateKey key_ = generate_private_key();
  std::vector<Member> members_;
  SimulatedLoop loop_;
  SimulatedNetwork network_{loop_};
  std::map<uint32_t, Host> hosts_;
  const CounterWatcher errors_{"received_roster_errors_total"};
};

TEST_F(RosterExchangeTest, ManagerWithOldRosterLearnsOfRevocationOnConnectingAndRelaysIt) {
  connect_managers(2, 3);
  members_.pop_back();
  install_roster(1, 2);
  connect_managers(1, 2);
  EXPECT_EQ(get_roster(2), Roster(1, members_));
  EXPECT_EQ(get_roster(3), Roster(1, members_));
  EXPECT_EQ(get_gauge("roster_newest_version", "").Value(), 2);
  SimulatedLoop restarted_loop;
  EXPECT_EQ(*create_loader(restarted_loop, 3)->get_holder().get(), Roster(1, members_));
  EXPECT_EQ(errors_.get_increase(), 0);
}

TEST_F(RosterExchangeTest, ReceivedRosterGrantsNothingUntilItIsInstalled) {
  connect_managers(1, 2);
  std::vector<Member> expected = members_;
  members_[2].prefixes = {*parse_prefix("198.18.0.0/16")};
  members_[2].managers.pop_back();
  members_[3].prefixes = {*parse_prefix("198.18.4.0/25"), *parse_prefix("2001:db8::/32")};
  members_[3].signing_keys = {generate_private_key().public_key};
  members_[3].ca_certificates = {{"new ca"}};
  members_.emplace_back(members_[0]).asn = {5};
  install_roster(1, 2);
  expected[2].managers.pop_back();
  expected[3].prefixes = {*parse_prefix("198.18.4.0/25")};
  expected[3].signing_keys.clear();
  expected[3].ca_certificates.clear();
  EXPECT_EQ(get_roster(2), Roster(1, expected, {Asn{5}}));
  install_roster(2, 2);
  EXPECT_EQ(get_roster(2), Roster(2, members_));
}

TEST_F(RosterExchangeTest, RosterInstallsItselfOnlyUnderTheCurrentTrustFile) {
  const NodeId node{{3}, Role::kManager, "1"};
  const TemporaryDirectory directory;
  RosterConfig config = hosts_[3].config;
  config.auto_install = true;
  const auto loader = RosterLoader::create(loop_, config, {3}, directory.get_path()).value();
  const RosterExchange exchange(loop_, network_.get_transport(node), *loader);
  network_.connect(get_node(1), node);
  const std::vector<Member> initial_members = members_;
  members_.emplace_back(members_[0]).asn = {5};
  install_roster(1, INT64_MAX);
  EXPECT_EQ(*loader->get_holder().get(), Roster(INT64_MAX, members_));
  SimulatedLoop restarted_loop;
  const auto restarted = RosterLoader::create(restarted_loop, config, {3}, directory.get_path());
  EXPECT_EQ(*restarted.value()->get_holder().get(), Roster(INT64_MAX, members_));
  EXPECT_EQ(restarted.value()->get_holder().get_stored_join_version({5}), INT64_MAX);

  // The alliance replaces its stolen key.
  key_ = generate_private_key();
  members_ = initial_members;
  write_roster(3, 2);
  loop_.run_for(1min);
  EXPECT_EQ(*loader->get_holder().get(), Roster(2, members_));
}

// The roster's version 2 lacks manager 0 of member 1. Only that member's manager 1 has it.
class RemovedManagerTest : public RosterExchangeTest {
 protected:
  void SetUp() override {
    RosterExchangeTest::SetUp();
    members_[0].managers.erase(members_[0].managers.begin());
    install_roster(2, 2);
    replica_exchange_.emplace(loop_, network_.get_transport(replica_), *hosts_[2].loader);
    network_.connect(replica_, enforcer_);
  }

  bool has_learned_of_removal() {
    loop_.run_for(100ms);
    return !get_roster(1).check_membership(get_node(1));
  }

  const NodeId replica_{{1}, Role::kManager, "1"};
  const NodeId enforcer_{{1}, Role::kEnforcer, "0"};
  std::optional<RosterExchange> replica_exchange_;
  RosterRelay relay_{network_.get_transport(enforcer_)};
};

TEST_F(RemovedManagerTest, FetchesTheRosterThroughItsEnforcer) {
  network_.connect(get_node(1), enforcer_);
  EXPECT_TRUE(has_learned_of_removal());
  EXPECT_EQ(errors_.get_increase(), 0);
}

// Until then, its changes are unconfirmed or reach the replica through the enforcer.
TEST_F(RemovedManagerTest, LearnsOfItsRemovalOnceItHasAPathToAReplica) {
  network_.disconnect(replica_, enforcer_);
  network_.connect(get_node(1), enforcer_);
  EXPECT_FALSE(has_learned_of_removal());
  network_.connect(replica_, enforcer_);
  EXPECT_TRUE(has_learned_of_removal());
}

TEST_F(RosterExchangeTest, ManagerLearnsThatAllManagersOfItsMemberWereReplaced) {
  members_[1].managers.resize(1);
  members_[1].managers[0].name = "replacement";
  install_roster(1, 2);
  connect_managers(1, 2);
  EXPECT_FALSE(get_roster(2).check_membership(get_node(2)));
}

TEST_F(RosterExchangeTest, RevokedManagerKeepsItsOwnEntry) {
  members_ = {members_[0]};
  install_roster(1, 2);
  connect_managers(1, 2);
  EXPECT_NE(get_roster(2).find_member({2}), nullptr);
  EXPECT_EQ(get_roster(2).get_members().size(), 2);
}

TEST_F(RosterExchangeTest, KeyRotationUsesTheRosterThatWasJustInstalled) {
  connect_managers(1, 2);
  const PublicKey new_key = generate_private_key().public_key;
  members_[3].signing_keys.push_back(new_key);
  write_roster(2, 2);
  members_[3].signing_keys = {new_key};
  install_roster(1, 3);
  EXPECT_THAT(get_roster(2).find_member({4})->signing_keys, testing::ElementsAre(new_key));
}

TEST_F(RosterExchangeTest, UntrustedRosterIsFetchedRarelyAndDelaysNoOther) {
  const PrivateKey trusted_key = std::exchange(key_, generate_private_key());
  members_.pop_back();
  install_roster(1, 99);
  for (int index = 0; index < 100; ++index) {
    connect_managers(1, 2);
    network_.disconnect(get_node(1), get_node(2));
  }
  connect_managers(1, 2);
  EXPECT_NE(get_roster(2).find_member({4}), nullptr);
  EXPECT_EQ(errors_.get_increase(), 1);

  key_ = trusted_key;
  install_roster(3, 2);
  connect_managers(2, 3);
  loop_.run_for(1s);
  EXPECT_EQ(get_roster(2).find_member({4}), nullptr);
}

TEST_F(RosterExchangeTest, NewTrustFileUndoesRevocationsByReplacedSigners) {
  connect_managers(1, 2);
  const std::vector<Member> all_members = members_;
  members_.pop_back();
  install_roster(1, 99);
  EXPECT_EQ(get_roster(2).find_member({4}), nullptr);
  members_ = all_members;
  key_ = generate_private_key();
  install_roster(2, 2);
  EXPECT_EQ(get_roster(2), Roster(2, all_members));
  SimulatedLoop restarted_loop;
  EXPECT_EQ(*create_loader(restarted_loop, 2)->get_holder().get(), Roster(2, all_members));
}

TEST_F(RosterExchangeTest, RevocationAppliesAlthoughItCannotBeStored) {
  std::filesystem::create_directory(hosts_[2].directory.get_path() / "received_roster.toml");
  connect_managers(1, 2);
  members_.pop_back();
  install_roster(1, 2);
  EXPECT_EQ(get_roster(2).find_member({4}), nullptr);
  EXPECT_EQ(errors_.get_increase(), 1);
}

TEST_F(RosterExchangeTest, AnswersRepeatedRequestsOnceAndIgnoresUnrequestedRoster) {
  connect_managers(1, 2);
  int response_count = 0;
  network_.set_interceptor([&](const NodeId&, const NodeId&, wire::Envelope& message) {
    if (message.roster_sync().has_roster_file()) {
      ++response_count;
      message.mutable_roster_sync()->set_roster_file("invalid");
    }
    return true;
  });
  wire::Envelope request;
  request.mutable_roster_sync()->set_request(true);
  for (int index = 0; index < 10; ++index)
    network_.get_transport(get_node(1)).send(get_node(2), request);
  loop_.run_for(1s);
  EXPECT_EQ(response_count, 1);
  EXPECT_EQ(errors_.get_increase(), 0);
}

TEST_F(RosterExchangeTest, DifferentRosterOfReceivedVersionIsRefused) {
  connect_managers(1, 2);
  const Member removed_member = members_.back();
  members_.pop_back();
  install_roster(1, 2);
  members_.push_back(removed_member);
  install_roster(2, 2);
  EXPECT_EQ(get_roster(2).find_member(removed_member.asn), nullptr);
  EXPECT_FALSE(RosterLoader::create(loop_, hosts_[2].config, {2}, hosts_[2].directory.get_path()));
  members_.pop_back();
  install_roster(2, 2);
  EXPECT_EQ(get_roster(2), Roster(2, members_));
}

// Release 0.4.0 accepted such a roster.
TEST_F(RosterExchangeTest, StartsWithAcceptedRosterThatDiffersFromReceivedOne) {
  write_roster(1, 2);
  members_.pop_back();
  install_roster(2, 2);
  std::filesystem::copy_file(hosts_[1].config.file,
                             hosts_[2].directory.get_path() / "received_roster.toml");
  SimulatedLoop restarted_loop;
  EXPECT_EQ(*create_loader(restarted_loop, 2)->get_holder().get(), Roster(2, members_));
}

// Without a message, a manager cannot tell a withheld roster from none.
TEST_F(RosterExchangeTest, FirstHonestPeerDeliversARevocation) {
  members_.erase(members_.begin() + 2);
  install_roster(1, 2);
  connect_managers(2, 3);
  loop_.run_for(10min);
  EXPECT_NE(get_roster(2).find_member({3}), nullptr);
  connect_managers(1, 2);
  EXPECT_EQ(get_roster(2).find_member({3}), nullptr);
}

TEST_F(RosterExchangeTest, WarnsUntilAReceivedRosterIsInstalled) {
  const auto has_warning = testing::Contains(testing::HasSubstr("`bifrost roster install`"));
  install_roster(1, 2);
  connect_managers(1, 2);
  EXPECT_THAT(list_recent_warnings(SystemClock().now() + 24h), has_warning);
  install_roster(2, 2);
  loop_.run_for(5s);
  EXPECT_THAT(list_recent_warnings(), testing::Not(has_warning));
}

}  // namespace
}  // namespace bifrost
