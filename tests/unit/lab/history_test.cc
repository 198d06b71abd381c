#include "lab/cluster/history.h"

#include <gtest/gtest.h>

#include <thread>

#include "tests/support/temporary_directory.h"

namespace bifrost::lab {
namespace {

class HistoryQueueTest : public testing::Test {
 protected:
  std::vector<Json> read_events() const { return read_histories({path_}).value(); }

  const TemporaryDirectory directory_;
  const Path path_ = directory_.get_path() / "history.jsonl";
  const ScenarioClock clock_;
  HistoryQueue queue_ = create_history_queue().value();
  const HistoryWriter writer_{path_, clock_, queue_};
};

TEST_F(HistoryQueueTest, KeepsOrderWhenEventsExceedSocketBuffer) {
  constexpr int kEventCount = 5000;
  writer_.append("traffic", {{"index", 0}}, 0);
  EXPECT_TRUE(read_events().empty());
  std::thread reader([this] { EXPECT_TRUE(drain_history_queue(queue_, path_)); });
  for (int index = 1; index < kEventCount; ++index) {
    writer_.append("traffic", {{"index", index}}, 0);
  }
  queue_.sender = FileDescriptor();
  reader.join();
  const std::vector<Json> events = read_events();
  ASSERT_EQ(std::ssize(events), kEventCount);
  for (int index = 0; index < kEventCount; ++index) EXPECT_EQ(events[index]["index"], index);
}

TEST_F(HistoryQueueTest, WritesOversizedEventDirectly) {
  const std::string body(1 << 20, 'x');
  writer_.append("incident", {{"body", body}}, 0);
  EXPECT_EQ(read_events().at(0)["body"], body);
}

TEST_F(HistoryQueueTest, WritesDirectlyAfterReceiverCloses) {
  queue_.receiver = FileDescriptor();
  writer_.append("rule", {}, 0);
  EXPECT_EQ(read_events().at(0)["event"], "rule");
}

}  // namespace
}  // namespace bifrost::lab
