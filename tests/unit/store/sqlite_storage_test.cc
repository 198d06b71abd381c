#include "store/sqlite_storage.h"

#include <gmock/gmock.h>

#include "common/files.h"
#include "tests/support/temporary_directory.h"

namespace bifrost {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;

wire::Event make_event(uint64_t writer_id, uint64_t sequence, uint64_t logical_time,
                       const std::string& actor) {
  wire::Event event;
  event.set_writer_id(writer_id);
  event.set_sequence(sequence);
  event.set_logical_time(logical_time);
  event.set_actor(actor);
  return event;
}

class SqliteStorageTest : public testing::Test {
 protected:
  void SetUp() override {
    const std::vector events = {make_event(7, 1, 2, "second'); DROP TABLE events;--"),
                                make_event(UINT64_MAX, 1, 1, "first"),
                                make_event(UINT64_MAX, 2, 3, "third")};
    ASSERT_TRUE(open_sqlite_storage(path_).value()->write(events));
  }

  TemporaryDirectory directory_;
  std::filesystem::path path_ = directory_.get_path() / "events.sqlite";
  std::vector<uint64_t> logical_times_;
  EventStorage::EventVisitor visitor_ = [this](const wire::Event& event) {
    logical_times_.push_back(event.logical_time());
    return true;
  };
};

TEST_F(SqliteStorageTest, ScansInEventOrderAfterReopening) {
  ASSERT_TRUE(open_sqlite_storage(path_).value()->scan_after(0, visitor_));
  EXPECT_THAT(logical_times_, ElementsAre(1, 2, 3));
}

TEST_F(SqliteStorageTest, ScansBackwardFromCursor) {
  ASSERT_TRUE(open_sqlite_storage(path_).value()->scan_backward({3, -1}, visitor_));
  EXPECT_THAT(logical_times_, ElementsAre(2, 1));
}

TEST_F(SqliteStorageTest, ScansOneWriterAfterSequence) {
  ASSERT_TRUE(open_sqlite_storage(path_).value()->scan_writer(UINT64_MAX, 1, visitor_));
  EXPECT_THAT(logical_times_, ElementsAre(3));
}

TEST_F(SqliteStorageTest, DetectsCorruptEvent) {
  std::string content = *read_file(path_);
  content[content.find("third")] = 'T';
  ASSERT_TRUE(write_file_atomically(path_, content));
  const Result<> result = open_sqlite_storage(path_).value()->scan_after(0, visitor_);
  ASSERT_FALSE(result);
  EXPECT_EQ(result.error().code, ErrorCode::kCorrupt);
}

TEST_F(SqliteStorageTest, RefusesNewerFormatWithoutChangingIt) {
  constexpr size_t kUserVersionLowByteOffset = 63;
  std::string content = *read_file(path_);
  content[kUserVersionLowByteOffset] = 3;
  ASSERT_TRUE(write_file_atomically(path_, content));
  const auto storage = open_sqlite_storage(path_);
  ASSERT_FALSE(storage);
  EXPECT_THAT(storage.error().message, HasSubstr("format version 3"));
  EXPECT_EQ(*read_file(path_), content);
}

}  // namespace
}  // namespace bifrost
