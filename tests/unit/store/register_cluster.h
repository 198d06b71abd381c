// A member's managers and enforcers, with only their register replicas.
#pragma once

#include <gtest/gtest.h>
#include <spdlog/spdlog.h>

#include "store/register_replica.h"
#include "tests/support/memory_event_storage.h"
#include "tests/support/simulated_network.h"

namespace bifrost {

// One process's view of the shared loop. Its callbacks end with it.
class NodeLoop final : public EventLoop {
 public:
  NodeLoop(SimulatedLoop& loop, Duration clock_offset) : loop_(loop), clock_offset_(clock_offset) {}

  TimePoint now() const override { return loop_.now(); }
  WallTime wall_now() const override { return loop_.wall_now() + clock_offset_; }
  Timer schedule(Duration delay, std::function<void()> callback) override {
    return loop_.schedule(delay, std::move(callback));
  }
  void post(std::function<void()> callback) override { run_later(0s, std::move(callback)); }
  void run_blocking(std::function<void()> work, std::function<void()> on_done) override {
    run_later(write_duration, [=] {
      work();
      on_done();
    });
  }
  uint64_t generate_random() override { return loop_.generate_random(); }

  Duration write_duration = 1ms;

 private:
  void run_later(Duration delay, std::function<void()> callback) {
    timers_.push_back(loop_.schedule(delay, std::move(callback)));
  }

  SimulatedLoop& loop_;
  Duration clock_offset_;
  std::vector<Timer> timers_;
};

// The nodes are numbered, managers first.
class RegisterCluster {
 public:
  struct Process {
    NodeLoop loop;
    std::optional<RegisterReplica> replica;
  };
  struct Node {
    NodeId id;
    MemoryEventStorage disk;
    Duration clock_offset{};
    std::string signing_key;  // The only one that a manager accepts.
    std::unique_ptr<Process> process;
  };

  RegisterCluster(size_t manager_count, size_t enforcer_count)
      : nodes(manager_count + enforcer_count) {
    spdlog::set_level(spdlog::level::off);
    for (size_t index = 0; index < nodes.size(); ++index) {
      nodes[index].id = {Asn{64512}, index < manager_count ? Role::kManager : Role::kEnforcer,
                         std::to_string(index)};
    }
  }

  static std::string sign_content(const std::string& key, const std::string& content) {
    return std::to_string(hash_register_bytes(key + content));
  }

  // Starts and connects every node, and waits until none is new.
  void start_nodes() {
    for (size_t index = 0; index < nodes.size(); ++index) start_node(index);
    connect_nodes();
    loop.run_for(3s);
  }

  // The node has no connection.
  void start_node(size_t index) {
    kill_node(index);
    Node& node = nodes[index];
    node.process = std::make_unique<Process>(NodeLoop(loop, node.clock_offset));
    const bool is_manager = node.id.role == Role::kManager;
    const RegisterSigner signer{
        [&node](const std::string& content) { return sign_content(node.signing_key, content); },
        [&node](const std::string& content, const std::string& signature) {
          return signature == sign_content(node.signing_key, content);
        }};
    RegisterReplica& replica =
        node.process->replica.emplace(node.process->loop, network.get_transport(node.id), node.disk,
                                      is_manager ? signer : RegisterSigner());
    std::set<NodeId> members;
    for (const Node& member : nodes) members.insert(member.id);
    if (is_manager) replica.set_members(members);
    EXPECT_TRUE(replica.start());
  }

  void kill_node(size_t index) {
    if (!nodes[index].process) return;
    isolate_node(index);
    nodes[index].process.reset();
    network.remove_node(nodes[index].id);
  }

  // Does nothing for a pair that cannot connect.
  void set_connected(size_t left, size_t right, bool is_connected, Duration round_trip = 2ms) {
    const NodeId& left_id = nodes[left].id;
    const NodeId& right_id = nodes[right].id;
    if (left == right || !nodes[left].process || !nodes[right].process ||
        (left_id.role == Role::kEnforcer && right_id.role == Role::kEnforcer) ||
        network.get_transport(left_id).get_peer_status(right_id).has_value() == is_connected) {
      return;
    }
    is_connected ? network.connect(left_id, right_id, round_trip)
                 : network.disconnect(left_id, right_id);
  }

  void isolate_node(size_t index) {
    for (size_t other = 0; other < nodes.size(); ++other) set_connected(index, other, false);
  }

  void connect_nodes() {
    for (size_t left = 0; left < nodes.size(); ++left) {
      for (size_t right = 0; right < left; ++right) set_connected(left, right, true);
    }
  }

  RegisterReplica& get_replica(size_t index) { return nodes.at(index).process->replica.value(); }

  std::string get_value(size_t index, const std::string& key) {
    const wire::Register* entry = get_replica(index).find_register(key);
    return entry != nullptr ? entry->value() : "absent";
  }

  SimulatedLoop loop;
  SimulatedNetwork network{loop};
  std::vector<Node> nodes;
};

}  // namespace bifrost
