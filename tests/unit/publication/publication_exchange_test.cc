#include "common/files.h"
#include "roster/key_rotation.h"
#include "tests/support/counter_watcher.h"
#include "tests/unit/publication/publication_fixture.h"

namespace bifrost {
namespace {

class PublicationExchangeTest : public PublicationTest {
 protected:
  // Sends as the manager `sender`, whose own exchange would not.
  void inject_publication(uint32_t sender, uint32_t receiver, const wire::Signed& publication) {
    wire::Envelope message;
    *message.mutable_publication_sync()->add_publications() = publication;
    network_.get_transport(get_id(sender)).send(get_id(receiver), message);
    loop_.run_for(3s);
  }
  wire::Signed copy_publication(uint32_t number) {
    return get_node(number).exchange.find_own_publication("bmp/test")->message;
  }
  static std::shared_ptr<const RoaTable> make_roas(uint32_t origin, const char* text,
                                                   int max_length) {
    return std::make_shared<const RoaTable>(
        RoaTable{{{origin}, {{parse_prefix(text).value(), max_length}}}});
  }
};

TEST_F(PublicationExchangeTest, OnlyValidatedPrefixesGiveAuthorityAndAllArePassedOn) {
  members_[0].customer_asns = {{65001}};
  connect_chain({1, 2, 3, 4});
  get_node(3).authority.set_roas(make_roas(1, "192.0.2.0/24", 25));
  get_node(4).authority.set_roas(make_roas(65001, "203.0.113.0/24", 24));
  publish_prefixes(1, parse_prefixes({"10.1.1.0/24", "10.2.1.0/24", "198.18.2.0/24", "192.0.2.0/25",
                                      "192.0.2.128/26", "203.0.113.0/24", "0.0.0.0/0"}));
  for (const uint32_t number : {1, 2, 3, 4}) {
    EXPECT_TRUE(is_protected(number, "10.1.1.1"));
    EXPECT_EQ(is_protected(number, "192.0.2.1"), number == 3);
    EXPECT_EQ(is_protected(number, "203.0.113.1"), number == 4);
    for (const char* address : {"10.1.2.1", "10.2.1.1", "198.18.2.1", "192.0.2.129"})
      EXPECT_FALSE(is_protected(number, address)) << address;
  }
}

TEST_F(PublicationExchangeTest, WithdrawnOrInvalidatedPrefixLosesAuthority) {
  connect_chain({1, 2});
  get_node(2).authority.set_roas(make_roas(1, "192.0.2.0/24", 24));
  publish_prefixes(1, parse_prefixes({"10.1.1.0/24", "10.1.2.0/24", "192.0.2.0/24"}));
  publish_prefixes(1, parse_prefixes({"10.1.2.0/24", "192.0.2.0/24"}));
  EXPECT_FALSE(is_protected(2, "10.1.1.1"));
  ASSERT_TRUE(is_protected(2, "10.1.2.1") && is_protected(2, "192.0.2.1"));
  members_[0].grants.clear();
  install_roster(2);
  EXPECT_FALSE(is_protected(2, "10.1.2.1"));
  ASSERT_TRUE(is_protected(2, "192.0.2.1"));
  get_node(2).authority.set_roas(make_roas(9, "192.0.2.0/24", 24));
  loop_.run_for(1s);
  EXPECT_FALSE(is_protected(2, "192.0.2.1"));
}

TEST_F(PublicationExchangeTest, PrefixThatMovesFromTheRosterToAPublicationStaysProtected) {
  const Prefix prefix = members_[0].prefixes.at(0);
  RosterHolder holder(make_test_roster(members_));
  PrefixAuthority authority(loop_, executor_, holder, get_node(1).exchange, nullptr);
  holder.subscribe_to_members([&] { authority.validate_moved_prefixes(); });
  int change_count = 0;
  holder.subscribe([&] {
    ++change_count;
    EXPECT_TRUE(holder.get()->may_protect({1}, prefix));
    const MonitoredPrefixes monitored = holder.get()->list_monitored_prefixes({1});
    EXPECT_THAT(monitored.own, testing::Contains(prefix));
    EXPECT_THAT(holder.get()->list_monitored_prefixes({2}).alliance, testing::Contains(prefix));
  });
  publish_prefixes(1, {prefix});
  members_[0].grants.push_back(prefix);
  members_[0].prefixes.clear();
  holder.set(make_test_roster(members_, 2));
  loop_.run_for(2s);
  EXPECT_GT(change_count, 0);
  EXPECT_TRUE(authority.is_current());
}

TEST_F(PublicationExchangeTest, ReplayedOrForgedPublicationChangesNothingAlsoAfterARestart) {
  connect_chain({1, 2, 3});
  publish_prefixes(1, parse_prefixes({"10.1.1.0/24"}));
  const wire::Signed old_publication = copy_publication(1);
  const ChunkList old_chunks = get_node(2).exchange.get_publications().begin()->second.chunks;
  publish_prefixes(1, parse_prefixes({"10.1.2.0/24"}));
  network_.disconnect(get_id(2), get_id(3));
  loop_.run_for(2s);
  stop_node(3);
  EXPECT_TRUE(is_protected(3, "10.1.2.1"));  // From its disk.
  connect_chain({2, 3});

  wire::Publication content = parse_publication(old_publication)->content;
  content.set_time_us(UINT64_MAX);
  wire::Signed forged =
      get_node(2).signer.sign(SignatureDomain::kPublication, content.SerializeAsString());
  forged.set_signer_asn(1);
  const CounterWatcher refusals("publications_refused_total");
  for (const wire::Signed& publication : {old_publication, forged}) {
    inject_publication(2, 3, publication);
    EXPECT_FALSE(is_protected(3, "10.1.1.1"));
    EXPECT_TRUE(is_protected(3, "10.1.2.1"));
  }
  EXPECT_EQ(refusals.get_increase(), 1);
}

TEST_F(PublicationExchangeTest, CorruptStoreIsReplacedFromPeers) {
  ASSERT_TRUE(write_file_atomically(get_store_file(2), std::string(8192, 'x')));
  const CounterWatcher errors("publication_store_errors_total");
  publish_prefixes(1, parse_prefixes({"10.1.1.0/24"}));
  connect_chain({1, 2});
  network_.disconnect(get_id(1), get_id(2));
  loop_.run_for(2s);
  stop_node(2);
  EXPECT_TRUE(is_protected(2, "10.1.1.1"));
  EXPECT_EQ(errors.get_increase(), 1);
}

TEST_F(PublicationExchangeTest, PeerThatWithholdsOrAltersChunksOnlyDelaysAFetch) {
  for (const bool is_silent : {false, true}) {
    network_.set_interceptor([&](const NodeId& sender, const NodeId&, wire::Envelope& message) {
      if (sender != get_id(2) || !message.publication_sync().is_response()) return true;
      for (std::string& chunk : *message.mutable_publication_sync()->mutable_chunks())
        ++chunk.back();
      return !is_silent;
    });
    if (!is_silent) connect_chain({4, 2, 1, 3, 13, 4});
    publish_prefixes(1, parse_prefixes({is_silent ? "10.1.5.0/24" : "10.1.1.0/24"}));
    EXPECT_EQ(is_protected(4, "10.1.1.1"), !is_silent);
    EXPECT_EQ(is_protected(4, "10.1.5.1"), is_silent);
    EXPECT_FALSE(is_protected(4, "10.1.2.1"));
  }
}

TEST_F(PublicationExchangeTest, ChangeOfALargeListIsIncrementalAndIdleManagersSendNothing) {
  members_[0].grants = parse_prefixes({"0.0.0.0/0", "::/0"});
  size_t byte_count = 0;
  size_t max_message_bytes = 0;
  network_.set_interceptor([&](const NodeId&, const NodeId&, wire::Envelope& message) {
    byte_count += message.ByteSizeLong();
    max_message_bytes = std::max(max_message_bytes, message.ByteSizeLong());
    return true;
  });
  connect_chain({1, 2});
  EXPECT_EQ(byte_count, 0);
  EXPECT_FALSE(std::filesystem::exists(get_store_file(2)));
  std::vector<Prefix> prefixes = generate_prefixes(300'000, 1, 32);
  publish_prefixes(1, prefixes);
  const auto count_prefixes = [&] {
    return get_node(2).holder.get()->find_member({1})->published->delegated.size();
  };
  ASSERT_EQ(count_prefixes(), prefixes.size());
  EXPECT_LT(max_message_bytes, 1'200'000);
  EXPECT_LE(get_node(2).holder.get()->list_monitored_prefixes({1}).alliance.size(),
            2 * kMaxCoverPrefixCount + members_.size());

  const size_t full_byte_count = std::exchange(byte_count, 0);
  prefixes.erase(prefixes.begin() + 1000);
  publish_prefixes(1, prefixes);
  EXPECT_EQ(count_prefixes(), prefixes.size());
  EXPECT_LT(std::exchange(byte_count, 0), full_byte_count / 50);
  loop_.run_for(1h);
  EXPECT_EQ(byte_count, 0);
}

TEST_F(PublicationExchangeTest, PublicationOfANewMemberAppliesOnceTheRosterListsIt) {
  get_node(1);
  const Member new_member = members_.front();
  members_.erase(members_.begin());
  connect_chain({1, 2, 3});
  members_.push_back(new_member);
  install_roster(2);
  publish_prefixes(1, parse_prefixes({"10.1.1.0/24"}));
  EXPECT_FALSE(is_protected(3, "10.1.1.1"));
  install_roster(3);
  EXPECT_TRUE(is_protected(3, "10.1.1.1"));
  members_.pop_back();
  install_roster(3);
  EXPECT_TRUE(get_node(3).exchange.get_publications().empty());
  EXPECT_TRUE(get_node(3).holder.get_published_state().prefixes.empty());
}

TEST_F(PublicationExchangeTest, OnlyTheMembersCaRotatesItsKeyAndAThiefsVersionThenLoses) {
  const CertifiedKey ca = create_ca({1}, loop_.wall_now());
  members_[0].ca_certificates = {ca.certificate};
  connect_chain({1, 2, 3});
  ASSERT_TRUE(get_node(1).exchange.publish_prefixes(
      "bmp/test", UINT64_MAX, split_into_chunks(parse_prefixes({"10.1.1.0/24"}))));
  const PrivateKey old_key = make_test_key({1});
  const PrivateKey new_key = generate_private_key();
  KeyRotation rotation{
      .time_us = 1, .added_keys = {new_key.public_key}, .revoked_keys = {old_key.public_key}};
  const auto get_keys = [&] { return get_node(3).holder.get()->find_member({1})->signing_keys; };

  sign_key_rotation({1}, old_key, rotation);
  inject_publication(2, 3, rotation.addition);
  EXPECT_THAT(get_keys(), testing::ElementsAre(old_key.public_key));

  sign_key_rotation({1}, ca.key, rotation);
  ASSERT_TRUE(get_node(1).exchange.publish_keys(rotation.addition));
  ASSERT_TRUE(get_node(1).exchange.publish_keys(rotation.revocation));
  loop_.run_for(2s);
  EXPECT_THAT(get_keys(), testing::ElementsAre(new_key.public_key));
  EXPECT_TRUE(is_protected(3, "10.1.1.1"));
  EXPECT_FALSE(get_node(1).exchange.publish_prefixes("bmp/test", 1, {}));
  get_node(1).signer = Ed25519Signer({1}, new_key);
  publish_prefixes(1, parse_prefixes({"10.1.2.0/24"}));
  EXPECT_FALSE(is_protected(3, "10.1.1.1"));
  EXPECT_TRUE(is_protected(3, "10.1.2.1"));

  members_[0].ca_certificates = {create_ca({1}, loop_.wall_now()).certificate};
  install_roster(3);
  EXPECT_THAT(get_keys(), testing::ElementsAre(old_key.public_key));
}

TEST_F(PublicationExchangeTest, MemberThatHasLostItsKeysWithdrawsTheSourcesThatDoNotReturn) {
  connect_chain({1, 2, 3});
  publish_prefixes(1, parse_prefixes({"10.1.1.0/24"}));
  const auto publish_second_source = [&] {
    ASSERT_TRUE(get_node(1).exchange.publish_prefixes(
        "bmp/second", 1, split_into_chunks(parse_prefixes({"10.1.2.0/24"}))));
    loop_.run_for(3s);
  };
  publish_second_source();
  network_.disconnect(get_id(1), get_id(2));
  loop_.run_for(2s);
  stop_node(1);
  std::filesystem::remove(get_store_file(1));
  const PrivateKey new_key = generate_private_key();
  members_[0].signing_keys = {new_key.public_key};
  for (const uint32_t number : {2, 3}) install_roster(number);
  get_node(1).signer = Ed25519Signer({1}, new_key);
  connect_chain({1, 2});
  loop_.run_for(9min);
  EXPECT_TRUE(is_protected(3, "10.1.1.1"));
  publish_second_source();
  loop_.run_for(2min);
  EXPECT_FALSE(is_protected(3, "10.1.1.1"));
  EXPECT_TRUE(is_protected(3, "10.1.2.1"));
}

TEST_F(PublicationExchangeTest, KeysOfManyMembersChangeTheRosterOncePerMessage) {
  std::vector<KeyRotation> rotations;
  for (uint32_t asn = 100; asn < 150; ++asn) {
    const CertifiedKey ca = create_ca({asn}, loop_.wall_now());
    members_.emplace_back(make_test_member({asn}, {})).ca_certificates = {ca.certificate};
    rotations.push_back({.added_keys = {generate_private_key().public_key}});
    sign_key_rotation({asn}, ca.key, rotations.back());
  }
  for (const KeyRotation& rotation : rotations)
    ASSERT_TRUE(get_node(1).exchange.publish_keys(rotation.addition));
  int change_count = 0;
  get_node(2).holder.subscribe([&] { ++change_count; });
  connect_chain({1, 2});
  EXPECT_EQ(get_node(2).holder.get_published_state().keys.size(), rotations.size());
  EXPECT_EQ(change_count, 1);
}

TEST_F(PublicationExchangeTest, SourcesOfAMemberAreBounded) {
  const ChunkList chunks = split_into_chunks(parse_prefixes({"10.1.1.0/24"}));
  for (size_t index = 0; index <= kMaxSourceCount; ++index) {
    EXPECT_EQ(get_node(1).exchange.publish_prefixes(std::to_string(index), 1, chunks).has_value(),
              index < kMaxSourceCount);
  }
}

TEST_F(PublicationExchangeTest, LongerPrefixMakesNoSharedDestinationExclusiveWithoutAnOwnRoa) {
  members_[0].prefixes = parse_prefixes({"198.18.0.0/24"});
  members_[1].prefixes = parse_prefixes({"198.18.0.0/24", "10.1.0.0/16", "192.0.0.0/16"});
  connect_chain({1, 3});
  get_node(3).authority.set_roas(make_roas(1, "192.0.2.0/24", 24));
  publish_prefixes(1, parse_prefixes({"198.18.0.0/25", "10.1.1.0/24", "192.0.2.0/24"}));
  const auto roster = get_node(3).holder.get();
  const auto is_shared = [&](uint32_t asn, const char* text) {
    return roster->is_shared_destination({asn}, parse_prefix(text).value());
  };
  EXPECT_TRUE(is_shared(1, "198.18.0.1"));
  EXPECT_TRUE(is_shared(1, "10.1.1.1"));
  EXPECT_FALSE(is_shared(1, "192.0.2.1"));
  EXPECT_TRUE(is_shared(2, "192.0.2.1"));
  EXPECT_FALSE(is_shared(2, "192.0.3.1"));
  EXPECT_TRUE(roster->owns_source({1}, parse_prefix("192.0.2.1").value()));
  EXPECT_FALSE(roster->owns_source({2}, parse_prefix("192.0.2.1").value()));
  EXPECT_FALSE(roster->is_sole_protector({2}, parse_prefix("192.0.0.0/16").value()));
}

}  // namespace
}  // namespace bifrost
