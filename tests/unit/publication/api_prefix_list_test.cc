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

}  // namespace
}  // namespace bifrost
