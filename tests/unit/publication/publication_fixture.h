// Managers that exchange and validate publications on simulated time.
#pragma once

#include <gmock/gmock.h>

#include "publication/api_prefix_list.h"
#include "publication/prefix_authority.h"
#include "publication/publication_store.h"
#include "tests/support/memory_register_store.h"
#include "tests/support/simulated_network.h"
#include "tests/support/temporary_directory.h"
#include "tests/support/test_roster.h"
#include "tests/unit/publication/test_prefixes.h"

namespace bifrost {

// Members 1 to 4. Member N has the prefix 198.18.N.0/24 and the grant 10.N.0.0/16.
class PublicationTest : public testing::Test {
 protected:
  struct Node {
    Node(PublicationTest& test, const NodeId& id, const std::filesystem::path& store_file)
        : holder(make_test_roster(test.members_)),
          signer(id.asn, make_test_key(id.asn)),
          exchange(test.loop_, test.network_.get_transport(id), holder, signer),
          store(test.loop_, exchange, store_file),
          authority(test.loop_, test.executor_, holder, exchange, nullptr),
          registers(test.loop_),
          list(test.loop_, test.executor_, registers, [this] { return has_quorum; }, exchange) {}

    RosterHolder holder;
    Ed25519Signer signer;
    PublicationExchange exchange;
    PublicationStore store;
    PrefixAuthority authority;
    MemoryRegisterStore registers;
    bool has_quorum = true;
    ApiPrefixList list;
  };

  PublicationTest() {
    for (uint32_t asn = 1; asn <= 4; ++asn) {
      members_.push_back(make_test_member({asn}, {fmt::format("198.18.{}.0/24", asn)}, {}, 2));
      members_.back().grants = parse_prefixes({fmt::format("10.{}.0.0/16", asn)});
    }
  }

  // The manager `replica` of member N has the number N + 10 * replica.
  static NodeId get_id(uint32_t number) {
    return {{number % 10}, Role::kManager, std::to_string(number / 10)};
  }
  std::filesystem::path get_store_file(uint32_t number) const {
    return directory_.get_path() / std::to_string(number);
  }
  Node& get_node(uint32_t number) {
    auto& node = nodes_[number];
    if (!node) node = std::make_unique<Node>(*this, get_id(number), get_store_file(number));
    return *node;
  }
  // The node must be disconnected and idle.
  void stop_node(uint32_t number) {
    network_.remove_node(get_id(number));
    nodes_.erase(number);
  }
  void connect_chain(const std::vector<uint32_t>& numbers) {
    for (const uint32_t number : numbers) get_node(number);
    for (size_t index = 1; index < numbers.size(); ++index)
      network_.connect(get_id(numbers[index - 1]), get_id(numbers[index]), 80ms);
    loop_.run_for(2s);
  }
  void publish_prefixes(uint32_t number, const std::vector<Prefix>& prefixes) {
    ASSERT_TRUE(
        get_node(number).exchange.publish_prefixes("bmp/test", 1, split_into_chunks(prefixes)));
    loop_.run_for(3s);
  }
  void install_roster(uint32_t number) {
    RosterHolder& holder = get_node(number).holder;
    holder.set(make_test_roster(members_, holder.get()->get_version() + 1));
    loop_.run_for(2s);
  }
  // True if the manager `number` lets member 1 protect `text`.
  bool is_protected(uint32_t number, const char* text) {
    return get_node(number).holder.get()->may_protect({1}, parse_prefix(text).value());
  }

  TemporaryDirectory directory_;
  std::vector<Member> members_;
  SimulatedLoop loop_;
  SimulatedNetwork network_{loop_};
  BackgroundExecutor executor_ = std::bind_front(&EventLoop::run_blocking, &loop_);
  std::map<uint32_t, std::unique_ptr<Node>> nodes_;
};

}  // namespace bifrost
