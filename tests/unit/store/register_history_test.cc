// Random histories of the production replicas: several keys, concurrent operators, delayed and
// repeated requests, partitions, restarts, full disks, wrong clocks, and one lost or old disk at a
// time. See journal/registers.md.
#include <gmock/gmock.h>

#include <random>

#include "tests/unit/store/register_cluster.h"

namespace bifrost {
namespace {

struct MemberSize {
  size_t manager_count = 0;
  size_t enforcer_count = 0;
};

class RegisterHistory : private RegisterCluster {
 public:
  RegisterHistory(MemberSize size, uint64_t seed)
      : RegisterCluster(size.manager_count, size.enforcer_count), size_(size), random_(seed) {
    for (Node& node : nodes) node.clock_offset = (static_cast<int>(draw(3)) - 1) * 1h;
    start_nodes();
  }

  void play_steps(int step_count) {
    for (int step = 0; step < step_count; ++step) {
      const size_t kind = draw(10);
      if (kind < 3) {
        start_command();
      } else if (kind < 6 && !commands_.empty()) {
        // Any earlier request can arrive again, at any manager.
        send_command(commands_[draw(commands_.size())]);
      } else {
        inject_fault(draw(nodes.size()));
      }
      loop.run_for(draw(4) == 0 ? draw(300) * 1ms : draw(4) * 1ms);
    }
  }

  // Every node ends with the same map, which has each confirmed write or a later one.
  void check_convergence() {
    for (size_t index = 0; index < nodes.size(); ++index) {
      nodes[index].disk.is_full = false;
      if (!nodes[index].process) start_node(index);
    }
    connect_nodes();
    loop.run_for(5s);
    for (size_t index = 0; index < nodes.size(); ++index) {
      EXPECT_TRUE(get_replica(index).is_caught_up());
      expect_versions(index, confirmed_versions_);
      for (const auto& [key, entry] : get_replica(index).get_registers()) {
        for (const Node& node : nodes) {
          EXPECT_EQ(node.disk.registers.at(key).SerializeAsString(), entry.SerializeAsString());
        }
      }
    }
  }

  int confirmed_count = 0;
  int unconfirmed_count = 0;
  int conflict_count = 0;

 private:
  using Versions = std::map<std::string, Version>;
  struct Command {
    Version version;
    std::vector<RegisterWrite> writes;
  };

  size_t draw(size_t count) { return random_() % count; }

  void expect_versions(size_t index, const Versions& expected) {
    const RegisterStore::Registers& registers = get_replica(index).get_registers();
    for (const auto& [key, version] : expected) {
      ASSERT_TRUE(registers.contains(key)) << key << " at node " << index;
      EXPECT_GE(get_version(registers.at(key)), version) << key << " at node " << index;
    }
  }

  // A read that has a quorum sees what was confirmed before it, so its command is ordered later.
  void start_command() {
    const size_t index = draw(size_.manager_count);
    if (!nodes[index].process) return;
    get_replica(index).refresh([this, index, expected = confirmed_versions_](bool has_quorum) {
      Command command{get_replica(index).create_version()};
      if (has_quorum) {
        expect_versions(index, expected);
        for (const auto& [key, version] : expected) EXPECT_GT(command.version, version);
      }
      const size_t key_set = 1 + draw(7);
      for (size_t key = 0; key < 3; ++key) {
        if ((key_set >> key & 1) == 0) continue;
        command.writes.push_back({std::to_string(key)});
        if (draw(5) != 0) command.writes.back().value = std::to_string(commands_.size());
      }
      commands_.push_back(command);
      if (draw(4) != 0) send_command(command);
    });
  }

  void send_command(const Command& command) {
    const size_t index = draw(size_.manager_count);
    if (!nodes[index].process) return;
    const auto on_done = [this, command](const Result<WriteOutcome>& outcome) {
      ++(!outcome ? conflict_count : outcome->is_confirmed() ? confirmed_count : unconfirmed_count);
      if (!outcome || !outcome->is_confirmed()) return;
      for (const RegisterWrite& write : command.writes) {
        confirmed_versions_[write.key] = std::max(confirmed_versions_[write.key], command.version);
      }
    };
    if (!get_replica(index).write(command.version, command.writes, on_done)) ++conflict_count;
  }

  // The fault model allows one node at a time whose disk lacks what it has acknowledged.
  bool may_replace_disk() {
    if (!replaced_index_) return true;
    const Node& node = nodes[*replaced_index_];
    return node.process && node.process->replica->is_caught_up() &&
           std::ranges::all_of(node.process->replica->get_registers(), [&](const auto& entry) {
             const auto stored = node.disk.registers.find(entry.first);
             return stored != node.disk.registers.end() &&
                    !supersedes(entry.second, stored->second);
           });
  }

  void inject_fault(size_t index) {
    Node& node = nodes[index];
    switch (draw(12)) {
      case 0:
        return kill_node(index);
      case 1:
        node.disk.is_full = draw(3) == 0;
        return;
      case 2:
        snapshots_[index] = node.disk;
        return;
      case 3:
        if (!may_replace_disk()) return;
        kill_node(index);
        node.disk = snapshots_[index];
        replaced_index_ = index;
        return start_node(index);
      case 4:
      case 5:
        return isolate_node(index);
      case 6:
        return set_connected(index, draw(nodes.size()), false);
      default:
        if (!node.process) start_node(index);
        node.process->loop.write_duration = draw(20) * 1ms;
        for (size_t other = 0; other < nodes.size(); ++other) {
          if (draw(3) != 0) set_connected(index, other, true, draw(20) * 1ms);
        }
    }
  }

  const MemberSize size_;
  std::mt19937_64 random_;
  std::vector<Command> commands_;
  Versions confirmed_versions_;
  std::map<size_t, MemoryEventStorage> snapshots_;  // Initially empty disks.
  std::optional<size_t> replaced_index_;
};

class RegisterHistoryTest : public testing::TestWithParam<MemberSize> {};

// --gtest_random_seed selects other histories.
TEST_P(RegisterHistoryTest, NoConfirmedWriteIsLostOrReordered) {
  constexpr uint64_t kHistoryCount = 300;
  const uint64_t first_seed = GTEST_FLAG_GET(random_seed) * kHistoryCount;
  std::array<int, 3> counts{};
  for (uint64_t seed = first_seed; seed < first_seed + kHistoryCount && !HasFailure(); ++seed) {
    SCOPED_TRACE(seed);
    RegisterHistory history(GetParam(), seed);
    history.play_steps(300);
    history.check_convergence();
    counts[0] += history.confirmed_count;
    counts[1] += history.unconfirmed_count;
    counts[2] += history.conflict_count;
  }
  EXPECT_THAT(counts, testing::Each(testing::Gt(500)));
}

INSTANTIATE_TEST_SUITE_P(Members, RegisterHistoryTest,
                         testing::Values(MemberSize{1, 1}, MemberSize{2, 0}, MemberSize{2, 1},
                                         MemberSize{2, 2}, MemberSize{3, 2}, MemberSize{2, 5}));

}  // namespace
}  // namespace bifrost
