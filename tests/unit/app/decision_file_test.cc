#include "app/decision_file.h"

#include <gtest/gtest.h>
#include <rapidcheck.h>

#include <fstream>
#include <future>

#include "common/clock.h"
#include "common/files.h"
#include "tests/support/counter_watcher.h"
#include "tests/support/temporary_directory.h"

namespace bifrost {
namespace {

TEST(DecisionFileTest, ReturnsTheLastWriteAndIgnoresAMissingOrCorruptFile) {
  const CounterWatcher errors("decision_file_errors_total");
  const TemporaryDirectory directory;
  const auto path = directory.get_path() / "decisions";
  {
    DecisionFile file(path);
    EXPECT_FALSE(file.read_decisions());
    wire::StoredDecisions stored;
    for (int logical_time = 1; logical_time <= 20; ++logical_time) {
      stored.add_decisions()->set_logical_time(logical_time);
      file.write_decisions(stored);
    }
  }
  EXPECT_EQ(DecisionFile(path).read_decisions()->decisions_size(), 20);

  std::string content = read_file(path).value();
  content.back() ^= 1;
  ASSERT_TRUE(write_file_atomically(path, content));
  EXPECT_FALSE(DecisionFile(path).read_decisions());
  EXPECT_EQ(errors.get_increase(), 1);
}

wire::StoredDecisions make_decisions(uint64_t logical_time) {
  wire::StoredDecisions stored;
  stored.add_decisions()->set_logical_time(logical_time);
  return stored;
}

bool write_and_wait(DecisionFile& file, uint64_t logical_time, WriteMode mode) {
  std::promise<bool> result;
  file.write_decisions(make_decisions(logical_time), mode,
                       [&](bool is_stored) { result.set_value(is_stored); });
  return result.get_future().get();
}

TEST(DecisionFileTest, KeepsTheCompleteAppendsOfTheCurrentFile) {
  const TemporaryDirectory directory;
  const auto path = directory.get_path() / "decisions";
  const auto changes_path = directory.get_path() / "decisions.changes";
  DecisionFile file(path);
  EXPECT_FALSE(write_and_wait(file, 1, WriteMode::kAppend));
  ASSERT_TRUE(write_and_wait(file, 1, WriteMode::kReplace));
  ASSERT_TRUE(write_and_wait(file, 2, WriteMode::kAppend));
  const size_t first_size = std::filesystem::file_size(changes_path);
  ASSERT_TRUE(write_and_wait(file, 3, WriteMode::kAppend));
  const std::string changes = read_file(changes_path).value();
  for (size_t size = 0; size <= changes.size(); ++size) {
    std::ofstream(changes_path) << changes.substr(0, size);
    const wire::StoredDecisions stored = file.read_decisions().value();
    EXPECT_EQ(stored.decisions_size(), 1 + (size >= first_size) + (size == changes.size()));
    EXPECT_FALSE(stored.is_incomplete());
  }

  // A power loss can leave the changes beside the next file.
  ASSERT_TRUE(write_and_wait(file, 4, WriteMode::kReplace));
  std::ofstream(changes_path) << changes;
  EXPECT_EQ(file.read_decisions().value().decisions_size(), 1);
}

TEST(DecisionFileTest, RestoredCopyIsIncomplete) {
  const TemporaryDirectory directory;
  const auto path = directory.get_path() / "decisions";
  const auto backup_path = directory.get_path() / "backup";
  DecisionFile(path).write_decisions({});
  std::filesystem::copy(path, backup_path);
  DecisionFile(path).write_decisions({});
  EXPECT_FALSE(DecisionFile(path).read_decisions().value().is_incomplete());
  std::filesystem::rename(backup_path, path);
  EXPECT_TRUE(DecisionFile(path).read_decisions().value().is_incomplete());
}

TEST(DecisionFileTest, FileOfRelease040IsIncompleteIfItIsNewerThanItsContent) {
  const TemporaryDirectory directory;
  const auto path = directory.get_path() / "decisions";
  const auto get_unix_ms = [] {
    return to_milliseconds(std::chrono::system_clock::now().time_since_epoch());
  };
  for (const bool is_restored : {false, true}) {
    // Repeats a write that took so long that the file's age is no longer known.
    for (int64_t start_ms = 0; get_unix_ms() - start_ms > 400;) {
      start_ms = get_unix_ms();
      wire::StoredDecisions content;  // Has no file_id.
      content.set_unix_ms(start_ms - (is_restored ? 2500 : 1500));
      std::ofstream(path) << format_decision_file(content);
    }
    EXPECT_EQ(DecisionFile(path).read_decisions().value().is_incomplete(), is_restored);
  }
}

TEST(DecisionFileTest, RejectsEveryTruncationAndBitFlip) {
  const TemporaryDirectory directory;
  const auto path = directory.get_path() / "decisions";
  EXPECT_TRUE(rc::check([&](const std::vector<uint64_t>& logical_times, size_t offset, uint8_t bit,
                            bool is_truncated) {
    wire::StoredDecisions stored;
    for (const uint64_t time : logical_times) stored.add_decisions()->set_logical_time(time);
    DecisionFile(path).write_decisions(stored);
    RC_ASSERT(DecisionFile(path).read_decisions()->SerializeAsString() ==
              stored.SerializeAsString());
    std::string content = read_file(path).value();
    offset %= content.size();
    content[offset] ^= static_cast<char>(1 << bit % 8);
    if (is_truncated) content.resize(offset);
    RC_ASSERT(write_file_atomically(path, content).has_value());
    RC_ASSERT(!DecisionFile(path).read_decisions());
  }));
}

}  // namespace
}  // namespace bifrost
