#include "roster/roster_loader.h"

#include <gmock/gmock.h>

#include "common/files.h"
#include "roster/join_history.h"
#include "roster/roster_file.h"
#include "tests/support/counter_watcher.h"
#include "tests/support/simulated_loop.h"
#include "tests/support/temporary_directory.h"
#include "tests/support/test_roster.h"

namespace bifrost {
namespace {

constexpr Asn kAsn{64512};

class RosterLoaderTest : public testing::Test {
 protected:
  void SetUp() override {
    member_.ca_certificates = {{"ca"}};
    ASSERT_TRUE(write_file_atomically(config_.trust_file, format_trust({1, {key_.public_key}})));
    ASSERT_TRUE(write_file_atomically(config_.signing_key_file, to_pem(make_test_key(kAsn))));
    write_roster(5);
    loader_ = create_loader().value();
  }

  void write_roster(uint64_t version, std::vector<Member> members = {}) {
    members.push_back(member_);
    const Roster roster(version, members);
    ASSERT_TRUE(
        write_file_atomically(config_.file, format_roster({roster, {sign_roster(roster, key_)}})));
    loop_.run_for(3s);
  }

  Result<std::unique_ptr<RosterLoader>> create_loader() {
    return RosterLoader::create(loop_, config_, kAsn, directory_.get_path());
  }

  void expect_refusal(uint64_t version, const std::string& expected_error) {
    const CounterWatcher failures("roster_reload_failures_total");
    const auto initial_roster = loader_->get_holder().get();
    write_roster(version);
    EXPECT_EQ(loader_->get_holder().get(), initial_roster);
    EXPECT_EQ(failures.get_increase(), 1);
    const auto restarted = create_loader();
    ASSERT_FALSE(restarted.has_value());
    EXPECT_THAT(restarted.error().message, testing::HasSubstr(expected_error));
  }

  bool is_signing_with(const PrivateKey& key) {
    const wire::Signed message = loader_->get_signer().sign(SignatureDomain::kRequest, "payload");
    return verify_bytes(key.public_key,
                        hash_payload(SignatureDomain::kRequest, {message.signer_asn()}, "payload"),
                        message.signature());
  }

  TemporaryDirectory directory_;
  const RosterConfig config_{directory_.get_path() / "roster.toml",
                             directory_.get_path() / "alliance.toml",
                             directory_.get_path() / "signing.key"};
  PrivateKey key_ = generate_private_key();
  Member member_ = make_test_member(kAsn, {});
  SimulatedLoop loop_;
  std::unique_ptr<RosterLoader> loader_;
};

TEST_F(RosterLoaderTest, JoinVersionOutlastsRestartsForSevenDays) {
  Member joined = make_test_member(Asn{64513}, {});
  joined.ca_certificates = {{"other"}};
  write_roster(6, {joined});
  write_roster(7, {joined});
  const auto restarted = create_loader().value();
  EXPECT_EQ(restarted->get_holder().get_stored_join_version(joined.asn), 6);
  EXPECT_EQ(restarted->get_holder().get_stored_join_version(kAsn), 0);
  EXPECT_THAT(read_recent_joins(directory_.get_path(), to_unix_ms(loop_.wall_now() + 7 * 24h)),
              testing::IsEmpty());
}

TEST_F(RosterLoaderTest, NotifiesOnceWhenFileChanges) {
  int change_count = 0;
  loader_->get_holder().subscribe([&] { ++change_count; });
  write_roster(6);
  loader_->reload();
  loop_.run_for(3s);
  EXPECT_EQ(loader_->get_holder().get()->get_version(), 6);
  EXPECT_EQ(change_count, 1);
}

TEST_F(RosterLoaderTest, RostersTakeEffectWhileAWriteIsStalled) {
  loader_->set_read_executor([this](const auto& work, const auto& on_done) {
    loop_.post(work);
    loop_.post(on_done);
  });
  loop_.set_blocking_duration(1min);
  write_roster(7);
  EXPECT_EQ(loader_->get_holder().get()->get_version(), 7);
  write_roster(6);
  EXPECT_EQ(loader_->get_holder().get()->get_version(), 7);
  const Roster received(8, {member_});
  loader_->receive_roster(format_roster({received, {sign_roster(received, key_)}}), {}, [] {});
  loop_.run_for(1s);
  EXPECT_EQ(loader_->get_newest_version(), 8);
  loop_.run_for(2min);
  EXPECT_FALSE(create_loader().has_value());
  write_roster(7);
  EXPECT_EQ(create_loader().value()->get_newest_version(), 8);
}

TEST_F(RosterLoaderTest, RefusesRollback) {
  write_roster(6);
  expect_refusal(5, "has accepted a different roster with version 6");
}

TEST_F(RosterLoaderTest, RefusesDifferentContentWithSameVersion) {
  member_.name = "Renamed";
  expect_refusal(5, "the version must increase");
}

TEST_F(RosterLoaderTest, UntrustedRosterDoesNotRaiseAcceptedVersion) {
  const PrivateKey trusted_key = std::exchange(key_, generate_private_key());
  expect_refusal(99, "the quorum is 1");
  key_ = trusted_key;
  write_roster(6);
  EXPECT_EQ(loader_->get_holder().get()->get_version(), 6);
}

TEST_F(RosterLoaderTest, RefusesRosterWithoutLocalMember) {
  member_.asn = Asn{1};
  expect_refusal(6, "does not list AS64512");
}

TEST_F(RosterLoaderTest, SignsWithOldKeyUntilRosterDropsIt) {
  const PrivateKey old_key = make_test_key(kAsn);
  const PrivateKey new_key = generate_private_key();
  ASSERT_TRUE(write_file_atomically(config_.signing_key_file, to_pem(old_key) + to_pem(new_key)));
  member_.signing_keys = {old_key.public_key, new_key.public_key};
  write_roster(6);
  EXPECT_TRUE(is_signing_with(old_key));
  member_.signing_keys = {new_key.public_key};
  write_roster(7);
  EXPECT_TRUE(is_signing_with(new_key));
}

TEST_F(RosterLoaderTest, RosterAppliesAtOnceAndItsVersionIsStoredWhenDiskAllows) {
  const std::filesystem::path data_directory = directory_.get_path() / "data";
  std::filesystem::create_directory(data_directory);
  loader_ = RosterLoader::create(loop_, config_, kAsn, data_directory).value();
  std::filesystem::remove_all(data_directory);
  write_roster(6);
  EXPECT_EQ(loader_->get_holder().get()->get_version(), 6);
  std::filesystem::create_directory(data_directory);
  loop_.run_for(3s);
  EXPECT_FALSE(check_accepted_version(Roster(5, {member_}), config_.file, data_directory));
}

}  // namespace
}  // namespace bifrost
