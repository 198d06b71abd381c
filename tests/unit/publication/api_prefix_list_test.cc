#include <ranges>

#include "tests/support/counter_watcher.h"
#include "tests/unit/publication/publication_fixture.h"

namespace bifrost {
namespace {

// The replicas 1 and 11 are connected through member 2. A test copies their registers.
class ApiPrefixListTest : public PublicationTest {
 protected:
  void SetUp() override { connect_chain({1, 2, 11}); }

  void change_prefixes(uint32_t number, const std::vector<std::string>& added,
                       const std::vector<std::string>& withdrawn = {}) {
    Node& node = get_node(number);
    ASSERT_TRUE(node.list.change_prefixes(node.registers.create_version(), parse_prefixes(added),
                                          parse_prefixes(withdrawn), nullptr));
    loop_.run_for(3s);
  }
  void replace_prefixes(uint32_t number, const std::vector<Prefix>& prefixes) {
    Node& node = get_node(number);
    ASSERT_TRUE(node.list.replace_prefixes(node.registers.create_version(), prefixes, nullptr));
    loop_.run_for(3s);
  }
  void copy_registers(uint32_t source, uint32_t target, std::string_view skipped_key = "") {
    std::vector<wire::Register> entries;
    for (const auto& [key, entry] : get_node(source).registers.get_registers()) {
      if (key != skipped_key) entries.push_back(entry);
    }
    get_node(target).registers.merge_registers(entries);
    loop_.run_for(3s);
  }
  std::vector<Prefix> list_published() {
    return join_chunks(list_member_chunks(get_node(2).exchange.get_publications(), {1}));
  }
};

TEST_F(ApiPrefixListTest, ReplacementVoidsOnlyEarlierChanges) {
  change_prefixes(1, {"10.1.1.0/24", "10.1.2.0/24"});
  const Version old_version = get_node(1).registers.create_version();
  replace_prefixes(1, parse_prefixes({"10.1.2.0/24", "10.1.3.0/24"}));
  change_prefixes(1, {"10.1.4.0/24"}, {"10.1.3.0/24"});
  EXPECT_EQ(get_node(1)
                .list.change_prefixes(old_version, parse_prefixes({"10.1.9.0/24"}), {}, nullptr)
                .error()
                .code,
            ErrorCode::kConflict);
  EXPECT_EQ(list_published(), parse_prefixes({"10.1.2.0/24", "10.1.4.0/24"}));
}

TEST_F(ApiPrefixListTest, ChangesOfPartitionedReplicasMergeWithoutRepeatedPublications) {
  change_prefixes(1, {}, {"10.1.9.0/24"});
  copy_registers(1, 11);
  get_node(11).has_quorum = false;
  change_prefixes(1, {"10.1.1.0/24"});
  change_prefixes(11, {"10.1.2.0/24"});
  const CounterWatcher sent_bytes("publication_sent_bytes_total");
  loop_.run_for(1min);
  EXPECT_EQ(sent_bytes.get_increase(), 0);
  EXPECT_EQ(list_published(), parse_prefixes({"10.1.1.0/24", "10.1.2.0/24"}));

  change_prefixes(1, {"10.1.3.0/24"});
  copy_registers(1, 11);
  copy_registers(11, 1);
  EXPECT_EQ(list_published(), parse_prefixes({"10.1.1.0/24", "10.1.2.0/24", "10.1.3.0/24"}));
}

TEST_F(ApiPrefixListTest, ReplicaWithPartOfAListPublishesNothing) {
  const std::vector<Prefix> prefixes = generate_prefixes(20'000, 1, 24);
  network_.disconnect(get_id(1), get_id(2));
  replace_prefixes(1, prefixes);
  copy_registers(1, 11, "prefixes/list/1");
  EXPECT_THAT(list_published(), testing::IsEmpty());
  copy_registers(1, 11);
  EXPECT_EQ(list_published(), prefixes);
}

TEST_F(ApiPrefixListTest, ListOutlastsTheLossOfAllRegisters) {
  change_prefixes(1, {"10.1.1.0/24", "10.1.2.0/24"});
  network_.disconnect(get_id(1), get_id(2));
  EXPECT_TRUE(is_protected(11, "10.1.1.1"));
  change_prefixes(11, {"10.1.3.0/24"}, {"10.1.2.0/24"});
  EXPECT_EQ(list_published(), parse_prefixes({"10.1.1.0/24", "10.1.3.0/24"}));
}

TEST_F(ApiPrefixListTest, ReconnectedReplicaNeverRevertsConfirmedChanges) {
  change_prefixes(1, {"10.1.1.0/24"});
  copy_registers(1, 11);
  network_.disconnect(get_id(2), get_id(11));
  get_node(11).has_quorum = false;
  change_prefixes(1, {"10.1.2.0/24"}, {"10.1.1.0/24"});
  change_prefixes(11, {"10.1.3.0/24"});
  change_prefixes(1, {"10.1.4.0/24"});
  change_prefixes(11, {"10.1.5.0/24"});
  get_node(2).exchange.subscribe([&](const PublicationKey&) {
    EXPECT_THAT(list_published(), testing::IsSupersetOf(parse_prefixes({"10.1.2.0/24"})));
    EXPECT_NE(list_published().at(0), parse_prefix("10.1.1.0/24").value());
  });
  connect_chain({2, 11});
  loop_.run_for(5s);
  EXPECT_EQ(list_published(),
            parse_prefixes({"10.1.2.0/24", "10.1.3.0/24", "10.1.4.0/24", "10.1.5.0/24"}));
  const CounterWatcher sent_bytes("publication_sent_bytes_total");
  loop_.run_for(1min);
  EXPECT_EQ(sent_bytes.get_increase(), 0);
}

TEST_F(ApiPrefixListTest, ReplicasWithoutAQuorumAgreeOnTheLaterChange) {
  change_prefixes(1, {"10.1.1.0/24"});
  copy_registers(1, 11);
  network_.disconnect(get_id(2), get_id(11));
  get_node(1).has_quorum = get_node(11).has_quorum = false;
  change_prefixes(1, {"10.1.2.0/24", "10.1.3.0/24"});
  change_prefixes(1, {"10.1.4.0/24"});
  change_prefixes(11, {"10.1.5.0/24"}, {"10.1.2.0/24"});
  connect_chain({2, 11});
  loop_.run_for(5s);
  const CounterWatcher sent_bytes("publication_sent_bytes_total");
  loop_.run_for(1min);
  EXPECT_EQ(sent_bytes.get_increase(), 0);
  EXPECT_EQ(list_published(),
            parse_prefixes({"10.1.1.0/24", "10.1.3.0/24", "10.1.4.0/24", "10.1.5.0/24"}));
}

// Replica 11 stands for the restored manager, which gets a change before it reaches its neighbor.
TEST_F(ApiPrefixListTest, RestoredRegistersAdoptTheLaterListOfANeighbor) {
  for (Member& member : members_) member.neighbors = {{2}};
  network_.disconnect(get_id(2), get_id(11));
  loop_.run_for(1s);
  stop_node(11);
  change_prefixes(1, {"10.1.1.0/24"});
  copy_registers(1, 11);
  change_prefixes(1, {"10.1.2.0/24"}, {"10.1.1.0/24"});
  network_.disconnect(get_id(1), get_id(2));
  change_prefixes(11, {"10.1.3.0/24"});
  connect_chain({2, 11});
  loop_.run_for(5s);
  change_prefixes(11, {"10.1.4.0/24"});
  EXPECT_EQ(list_published(), parse_prefixes({"10.1.2.0/24", "10.1.3.0/24", "10.1.4.0/24"}));
}

TEST_F(ApiPrefixListTest, UnconfirmedChangesApplyInAnyOrderOfTheirVersions) {
  network_.disconnect(get_id(2), get_id(11));
  Node& node = get_node(1);
  const Version list_version = node.registers.create_version();
  const Version change_version = node.registers.create_version();
  change_prefixes(1, {"10.1.1.0/24"});
  node.has_quorum = false;
  const auto listed = parse_prefixes({"10.1.1.0/24", "10.1.2.0/24", "10.1.3.0/24"});
  ASSERT_TRUE(node.list.replace_prefixes(list_version, listed, nullptr));
  loop_.run_for(3s);
  EXPECT_EQ(list_published(), listed);
  ASSERT_TRUE(
      node.list.change_prefixes(change_version, {}, parse_prefixes({"10.1.2.0/24"}), nullptr));
  loop_.run_for(3s);
  EXPECT_EQ(list_published(), parse_prefixes({"10.1.1.0/24", "10.1.3.0/24"}));
}

TEST_F(ApiPrefixListTest, WithdrawalReplacesAListOfEarlierKeys) {
  change_prefixes(1, {"10.1.1.0/24"});
  network_.disconnect(get_id(1), get_id(2));
  const PrivateKey new_key = generate_private_key();
  members_[0].signing_keys = {new_key.public_key};
  install_roster(2);
  get_node(21).signer = Ed25519Signer({1}, new_key);
  connect_chain({2, 21});
  change_prefixes(21, {}, {"10.1.1.0/24"});
  EXPECT_THAT(list_published(), testing::IsEmpty());
}

TEST_F(ApiPrefixListTest, ReplacementThatALaterChangeContradictsIsRefused) {
  const Version version = get_node(1).registers.create_version();
  change_prefixes(1, {"10.1.2.0/24"});
  const Result<> result =
      get_node(1).list.replace_prefixes(version, parse_prefixes({"10.1.1.0/24"}), nullptr);
  EXPECT_TRUE(!result && result.error().code == ErrorCode::kConflict);
}

TEST_F(ApiPrefixListTest, AdditionBeyondTheLimitIsRefused) {
  network_.disconnect(get_id(1), get_id(2));
  std::vector<Prefix> prefixes(kMaxPublishedPrefixCount - 1, parse_prefix("11.0.0.0/32").value());
  for (uint32_t index = 0; Prefix & prefix : prefixes) {
    for (const int byte : {1, 2, 3}) prefix.address.bytes[byte] = index >> (24 - 8 * byte);
    ++index;
  }
  replace_prefixes(1, prefixes);
  Node& node = get_node(1);
  const auto add_prefix = [&](const char* text) {
    return node.list.change_prefixes(node.registers.create_version(), parse_prefixes({text}), {},
                                     nullptr);
  };
  EXPECT_TRUE(add_prefix("10.1.1.0/24"));
  const Result<> result = add_prefix("10.1.2.0/24");
  EXPECT_TRUE(!result && result.error().code == ErrorCode::kTooLarge);
  loop_.run_for(3s);
  EXPECT_TRUE(is_protected(1, "10.1.1.1"));
}

}  // namespace
}  // namespace bifrost
