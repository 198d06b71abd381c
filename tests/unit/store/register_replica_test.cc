#include <gmock/gmock.h>

#include "rpc/frame.h"
#include "store/sqlite_storage.h"
#include "tests/support/counter_watcher.h"
#include "tests/support/temporary_directory.h"
#include "tests/unit/store/register_cluster.h"

namespace bifrost {
namespace {

class RegisterTest : public testing::Test, protected RegisterCluster {
 protected:
  static constexpr size_t kEnforcer = 2;

  explicit RegisterTest(size_t manager_count = 2, size_t enforcer_count = 1)
      : RegisterCluster(manager_count, enforcer_count) {
    start_nodes();
  }

  // Returns "confirmed", "unconfirmed" or "conflict", and sets `duration_`.
  std::string write_value(size_t index, const std::string& value,
                          std::optional<Version> version = {}, const std::string& key = "key") {
    RegisterReplica& replica = get_replica(index);
    std::optional<Result<WriteOutcome>> outcome;
    if (!replica.write(version ? *version : replica.create_version(), {{key, value}},
                       [&](Result<WriteOutcome> result) { outcome = std::move(result); })) {
      return "conflict";
    }
    EXPECT_EQ(get_value(index, key), value);
    for (duration_ = 0s; !outcome && duration_ < 3s; duration_ += 1ms) loop.run_for(1ms);
    if (!outcome.value()) return "conflict";
    return (*outcome)->is_confirmed() ? "confirmed" : "unconfirmed";
  }

  bool refresh_node(size_t index) {
    std::optional<bool> has_quorum;
    get_replica(index).refresh([&](bool result) { has_quorum = result; });
    for (duration_ = 0s; !has_quorum && duration_ < 3s; duration_ += 1ms) loop.run_for(1ms);
    return has_quorum.value();
  }

  void erase_disk(size_t index) {
    kill_node(index);
    nodes[index].disk = {};
    start_node(index);
  }

  Duration duration_{};
};

TEST_F(RegisterTest, ConfirmsAfterOneRoundTripAndOneDiskWrite) {
  EXPECT_EQ(write_value(0, "a"), "confirmed");
  EXPECT_EQ(duration_, 3ms);
  for (const Node& node : nodes) EXPECT_EQ(node.disk.registers.at("key").value(), "a");
}

TEST_F(RegisterTest, VersionsThatAreAheadOfAllClocksFollowTheReads) {
  start_nodes();
  const Version ahead{get_replica(0).create_version().time_us + 60s / 1us};
  ASSERT_TRUE(get_replica(0).write(ahead, {{"key", "value"}}, nullptr));
  loop.run_for(1s);
  Version earlier;
  for (int count = 0; count < 10; ++count) earlier = get_replica(0).create_version();
  ASSERT_TRUE(refresh_node(1));
  EXPECT_GT(get_replica(1).create_version(), earlier);
}

TEST_F(RegisterTest, VersionAfterAReadFollowsThoseOfAFasterClock) {
  nodes[0].clock_offset = 1800ms;
  start_nodes();
  const Version earlier = get_replica(0).create_version();
  loop.run_for(1s);
  ASSERT_TRUE(refresh_node(1));
  EXPECT_GT(get_replica(1).create_version(), earlier);
}

TEST_F(RegisterTest, AnyOneFailedNodeOrDiskDelaysNoConfirmation) {
  nodes[0].disk.is_full = true;
  EXPECT_EQ(write_value(0, "a"), "confirmed");
  nodes[0].disk.is_full = false;
  loop.run_for(1s);
  EXPECT_EQ(nodes[0].disk.registers.at("key").value(), "a");
  for (const size_t failed : {1, 2}) {
    kill_node(failed);
    EXPECT_EQ(write_value(0, std::to_string(failed)), "confirmed");
    EXPECT_EQ(duration_, 3ms);
    start_node(failed);
    connect_nodes();
    loop.run_for(100ms);
  }
  nodes[0].process->loop.write_duration = 1h;
  EXPECT_EQ(write_value(0, "b"), "confirmed");
  EXPECT_EQ(duration_, 3ms);
}

TEST_F(RegisterTest, WriteErrorFromBeforeARequestDoesNotRefuseIt) {
  kill_node(1);
  loop.run_for(3s);
  for (const size_t index : {size_t{0}, size_t{kEnforcer}}) {
    nodes[index].disk.is_full = true;
    EXPECT_EQ(write_value(0, "a"), "unconfirmed");
    EXPECT_LE(duration_, 500ms);
    nodes[index].disk.is_full = false;
    EXPECT_EQ(write_value(0, "b"), "confirmed");
    loop.run_for(1s);
  }
}

TEST_F(RegisterTest, IsolatedManagerAppliesAWriteAndReportsItUnconfirmed) {
  isolate_node(0);
  loop.run_for(3s);
  EXPECT_FALSE(get_replica(0).has_quorum());
  EXPECT_EQ(write_value(0, "a"), "unconfirmed");
  EXPECT_EQ(duration_, 1ms);
  EXPECT_FALSE(refresh_node(0));
  set_connected(0, kEnforcer, true);
  loop.run_for(100ms);
  EXPECT_TRUE(get_replica(0).has_quorum());
  EXPECT_EQ(get_value(1, "key"), "a");
}

TEST_F(RegisterTest, ReadAsksTheEnforcerOnlyIfTheOtherManagerIsLate) {
  bool is_manager_frozen = false;
  int enforcer_message_count = 0;
  network.set_interceptor([&](const NodeId& sender, const NodeId& receiver, wire::Envelope&) {
    enforcer_message_count += receiver.role == Role::kEnforcer ? 1 : 0;
    return !is_manager_frozen || (sender != nodes[1].id && receiver != nodes[1].id);
  });
  EXPECT_TRUE(refresh_node(0));
  loop.run_for(1s);
  EXPECT_EQ(enforcer_message_count, 0);
  is_manager_frozen = true;
  EXPECT_TRUE(refresh_node(0));
  EXPECT_LT(duration_, 110ms);
}

TEST_F(RegisterTest, SilentNodesDelayAReplyByTheTimeout) {
  network.set_interceptor([](auto&&...) { return false; });
  EXPECT_EQ(write_value(0, "a"), "unconfirmed");
  EXPECT_EQ(duration_, 2s);
}

TEST_F(RegisterTest, DelayedCopyLosesToALaterWrite) {
  const Version version = get_replica(0).create_version();
  isolate_node(0);
  EXPECT_EQ(write_value(1, "a", version), "confirmed");
  EXPECT_EQ(write_value(1, "a", version), "confirmed");
  EXPECT_EQ(write_value(1, "other", version), "conflict");
  EXPECT_EQ(write_value(1, "b"), "confirmed");
  EXPECT_EQ(write_value(1, "a", version), "conflict");
  connect_nodes();
  EXPECT_EQ(write_value(0, "a", version), "conflict");
  EXPECT_EQ(get_value(0, "key"), "b");
}

TEST_F(RegisterTest, ConflictOnOneKeyChangesNoOther) {
  const Version version = get_replica(0).create_version();
  write_value(0, "b");
  EXPECT_FALSE(get_replica(0).write(version, {{"other", "a"}, {"key", "a"}}, nullptr));
  EXPECT_EQ(get_value(0, "other"), "absent");
}

TEST_F(RegisterTest, RejectsAVersionFromTheFuture) {
  Version version = get_replica(0).create_version();
  version.time_us += 3'900'000;
  EXPECT_TRUE(get_replica(0).check_version(version));
  version.time_us += 200'000;
  EXPECT_FALSE(get_replica(0).check_version(version));
}

TEST_F(RegisterTest, NodeWithAnEmptyDiskServesButDoesNotVote) {
  isolate_node(1);
  EXPECT_EQ(write_value(0, "a"), "confirmed");
  kill_node(0);
  erase_disk(kEnforcer);
  connect_nodes();
  loop.run_for(3s);
  EXPECT_FALSE(get_replica(kEnforcer).is_caught_up());
  EXPECT_FALSE(refresh_node(1));
  EXPECT_EQ(write_value(1, "b", {}, "other"), "unconfirmed");
  start_node(0);
  connect_nodes();
  EXPECT_TRUE(refresh_node(1));
  EXPECT_EQ(get_value(1, "key"), "a");
}

TEST_F(RegisterTest, EnforcerCannotWrite) {
  const CounterWatcher ignored("unsigned_registers_total");
  write_value(0, "a");
  kill_node(kEnforcer);
  wire::Register& entry = nodes[kEnforcer].disk.registers.at("key");
  entry.set_time_us(entry.time_us() + 1);
  entry.set_value("altered");
  start_node(kEnforcer);
  connect_nodes();
  loop.run_for(100ms);
  EXPECT_EQ(get_value(0, "key"), "a");
  EXPECT_EQ(get_value(1, "key"), "a");
  EXPECT_EQ(ignored.get_increase(), 2);
}

TEST_F(RegisterTest, RemovedManagerDoesNotCountItself) {
  get_replica(0).set_members({nodes[1].id, nodes[kEnforcer].id});
  kill_node(1);
  EXPECT_EQ(write_value(0, "a"), "unconfirmed");
}

// Manager 0 does not have the roster that has removed it.
TEST_F(RegisterTest, UninformedRemovedManagerConfirmsOnlyWhatReachesTheOthers) {
  get_replica(1).set_members({nodes[1].id, nodes[kEnforcer].id});
  isolate_node(0);
  isolate_node(1);
  EXPECT_EQ(write_value(0, "a"), "unconfirmed");
  set_connected(0, kEnforcer, true);
  EXPECT_EQ(write_value(0, "b"), "confirmed");
  kill_node(0);
  connect_nodes();
  EXPECT_TRUE(refresh_node(1));
  EXPECT_EQ(get_value(1, "key"), "b");
}

TEST_F(RegisterTest, LargeMapArrivesInBatchesAndOnlyOnce) {
  size_t register_count = 0;
  network.set_interceptor([&](auto&, auto&, wire::Envelope& message) {
    EXPECT_LT(message.ByteSizeLong(), kMaxFramePayloadBytes / 16);
    register_count += message.register_sync().registers_size();
    return true;
  });
  kill_node(kEnforcer);
  isolate_node(0);
  for (size_t index = 0; index < 20'000; ++index) {
    RegisterReplica& replica = get_replica(index % 2);
    replica.merge_register(replica.create_version(),
                           {std::to_string(index), std::string(200, 'x')});
  }
  connect_nodes();
  EXPECT_TRUE(refresh_node(0));
  EXPECT_EQ(get_replica(0).get_registers().size(), 20'000);
  loop.run_for(1s);
  EXPECT_EQ(register_count, 20'000);

  start_node(1);
  write_value(0, "a");
  register_count = 0;
  connect_nodes();
  loop.run_for(1s);
  EXPECT_EQ(get_value(1, "key"), "a");
  EXPECT_LT(register_count, 3 * 20'000 / kRegisterBucketCount);
}

TEST_F(RegisterTest, IdleNodesSendNothing) {
  write_value(0, "a");
  loop.run_for(100ms);
  size_t message_count = 0;
  network.set_interceptor([&](auto&&...) { return ++message_count > 0; });
  loop.run_for(1min);
  EXPECT_EQ(message_count, 0);
}

TEST_F(RegisterTest, SubscriberSeesOnlyItsPrefixAndMayWrite) {
  std::vector<std::string> changes;
  RegisterReplica& replica = get_replica(1);
  replica.subscribe("a/", [&](std::span<const wire::Register> entries) {
    if (entries[0].has_value()) replica.merge_register(replica.create_version(), {"a/1", {}});
  });
  replica.subscribe("a/", [&](std::span<const wire::Register> entries) {
    for (const wire::Register& entry : entries) changes.push_back(entry.key() + entry.value());
  });
  write_value(0, "x", {}, "b/1");
  write_value(0, "x", {}, "a/1");
  loop.run_for(100ms);
  EXPECT_THAT(changes, testing::AllOf(testing::Not(testing::IsEmpty()), testing::Each("a/1")));
  EXPECT_EQ(get_value(0, "a/1"), "absent");
}

class SingleManagerRegisterTest : public RegisterTest {
 protected:
  SingleManagerRegisterTest() : RegisterTest(1, 1) {}
};

TEST_F(SingleManagerRegisterTest, EnforcerWithUnverifiableRegistersIsNotCounted) {
  write_value(0, "a");
  nodes[0].signing_key = "new";
  erase_disk(0);
  connect_nodes();
  loop.run_for(3s);
  EXPECT_FALSE(get_replica(0).is_caught_up());
  EXPECT_FALSE(get_replica(0).has_quorum());
  EXPECT_FALSE(refresh_node(0));

  nodes[0].signing_key.clear();
  get_replica(0).verify_rejected_registers();
  loop.run_for(1s);
  EXPECT_EQ(get_value(0, "key"), "a");
  EXPECT_TRUE(refresh_node(0));
}

TEST_F(SingleManagerRegisterTest, NewSignatureReachesAnEnforcerThatWasDown) {
  write_value(0, "a");
  kill_node(1);
  nodes[0].signing_key = "new";
  get_replica(0).sign_again(*get_replica(0).find_register("key"));
  loop.run_for(1s);
  start_nodes();
  erase_disk(0);
  connect_nodes();
  loop.run_for(1s);
  EXPECT_EQ(get_value(0, "key"), "a");
  EXPECT_TRUE(refresh_node(0));
}

TEST_F(SingleManagerRegisterTest, EarlierKeyIsAcceptedOnlyInTheFirstRead) {
  write_value(0, "a");
  nodes[0].signing_key = "new";
  erase_disk(0);
  get_replica(0).set_first_read_verifier([](const std::string& content, const auto& signature) {
    return signature == sign_content("", content);
  });
  connect_nodes();
  loop.run_for(1s);
  EXPECT_EQ(get_value(0, "key"), "a");

  kill_node(1);
  wire::Register& entry = nodes[1].disk.registers.at("key");
  entry.set_value("altered");
  entry.set_signature(sign_content("", serialize_register_content(entry)));
  start_node(1);
  connect_nodes();
  loop.run_for(1s);
  EXPECT_EQ(get_value(0, "key"), "a");
}

TEST_F(SingleManagerRegisterTest, EnforcerRestoresWhatABackupLacks) {
  write_value(0, "a");
  const MemoryEventStorage backup = nodes[0].disk;
  EXPECT_EQ(write_value(0, "b"), "confirmed");
  kill_node(0);
  nodes[0].disk = backup;
  start_node(0);
  EXPECT_FALSE(refresh_node(0));
  connect_nodes();
  EXPECT_TRUE(refresh_node(0));
  EXPECT_EQ(get_value(0, "key"), "b");
}

class ManyEnforcersRegisterTest : public RegisterTest {
 protected:
  ManyEnforcersRegisterTest() : RegisterTest(2, 5) {}
};

TEST_F(ManyEnforcersRegisterTest, EnforcerCatchesUpThroughAManager) {
  write_value(0, "a");
  for (const size_t index : {1, 3, 4}) kill_node(index);
  erase_disk(kEnforcer);
  connect_nodes();
  loop.run_for(100ms);
  EXPECT_FALSE(get_replica(kEnforcer).is_caught_up());
  start_node(3);
  connect_nodes();
  loop.run_for(100ms);
  EXPECT_TRUE(get_replica(kEnforcer).is_caught_up());
  EXPECT_EQ(get_value(kEnforcer, "key"), "a");
}

wire::Register make_register(const std::string& key, uint64_t time_us,
                             const std::optional<std::string>& value) {
  wire::Register entry;
  entry.set_key(key);
  entry.set_time_us(time_us);
  if (value) entry.set_value(*value);
  return entry;
}

TEST(RegisterMapTest, EvictsTheOldestTombstoneInAnyOrder) {
  std::vector<uint64_t> times = {1, 2, 3, 4};
  std::set<BucketDigests> digests;
  do {
    RegisterMap map(2);
    for (const uint64_t time : times) {
      const auto value = time == 1 ? std::optional<std::string>("") : std::nullopt;
      map.set_register(make_register(std::to_string(time), time, value), 0);
    }
    EXPECT_THAT(map.take_evicted_keys(), testing::ElementsAre("2"));
    EXPECT_EQ(map.get_changes().size(), 3);
    digests.insert(map.get_digests());
  } while (std::ranges::next_permutation(times).found);
  EXPECT_EQ(digests.size(), 1);
}

TEST(RegisterStorageTest, DatabaseKeepsTheLatestUpdates) {
  const TemporaryDirectory directory;
  const auto open_storage = [&] {
    return open_sqlite_storage(directory.get_path() / "events.sqlite").value();
  };
  EXPECT_TRUE(open_storage()->read_registers().value().empty());
  ASSERT_TRUE(open_storage()->write_registers(
      {{make_register("a", 1, "1"), make_register("b", 1, "1"), make_register("c", 1, "1")}}));
  ASSERT_TRUE(open_storage()->write_registers({{make_register("a", 2, {})}, {"b"}}));
  const std::vector<wire::Register> entries = open_storage()->read_registers().value();
  ASSERT_EQ(entries.size(), 2);
  EXPECT_EQ(entries[0].SerializeAsString(), make_register("a", 2, {}).SerializeAsString());
  EXPECT_EQ(entries[1].value(), "1");
}

}  // namespace
}  // namespace bifrost
