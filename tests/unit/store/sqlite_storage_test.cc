#include "store/sqlite_storage.h"

#include <gmock/gmock.h>
#include <sqlite3.h>
#include <sys/resource.h>
#include <unistd.h>

#include <csignal>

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

  // Leaves the changes of `sql` in the WAL, like a crashed manager of release 0.4.0.
  void write_to_wal(const char* sql) {
    sqlite3* database = nullptr;
    ASSERT_EQ(sqlite3_open(path_.c_str(), &database), SQLITE_OK);
    sqlite3_db_config(database, SQLITE_DBCONFIG_NO_CKPT_ON_CLOSE, 1, nullptr);
    for (const char* statement :
         {"PRAGMA locking_mode = EXCLUSIVE; PRAGMA journal_mode = WAL", sql}) {
      EXPECT_EQ(sqlite3_exec(database, statement, nullptr, nullptr, nullptr), SQLITE_OK);
    }
    sqlite3_close(database);
  }

  // Does what the manual's command does.
  int back_up_database() {
    sqlite3* database = nullptr;
    sqlite3_open_v2(path_.c_str(), &database, SQLITE_OPEN_READONLY, nullptr);
    const std::string sql =
        "VACUUM INTO '" + (directory_.get_path() / "copy.sqlite").native() + "'";
    const int status = sqlite3_exec(database, sql.c_str(), nullptr, nullptr, nullptr);
    sqlite3_close(database);
    return status;
  }

  TemporaryDirectory directory_;
  std::filesystem::path path_ = directory_.get_path() / "events.sqlite";
  std::vector<uint64_t> logical_times_;
  EventStorage::EventVisitor visitor_ = [this](const wire::Event& event) {
    logical_times_.push_back(event.logical_time());
    return true;
  };
};

TEST_F(SqliteStorageTest, WriteRemovesRowsThatFailedCommitHasLeft) {
  const auto storage = open_sqlite_storage(path_).value();
  const std::vector failed_events = {make_event(7, 2, 4, "failed"), make_event(7, 3, 5, "failed")};
  ssize_t (*const fail_write)(int, const void*, size_t, off_t) = [](auto...) -> ssize_t {
    errno = EIO;
    return -1;
  };
  sqlite3_vfs* vfs = sqlite3_vfs_find(nullptr);
  vfs->xSetSystemCall(vfs, "pwrite64", reinterpret_cast<sqlite3_syscall_ptr>(fail_write));
  const Result<> result = storage->write(failed_events);
  vfs->xSetSystemCall(vfs, "pwrite64", nullptr);
  ASSERT_FALSE(result);
  // A commit can take effect although it reports an error.
  ASSERT_TRUE(open_sqlite_storage(path_).value()->write(failed_events));

  ASSERT_TRUE(storage->write(std::vector{make_event(7, 2, 6, "stored")}));
  std::vector<std::string> actors;
  ASSERT_TRUE(storage->scan_after(3, [&](const wire::Event& event) {
    actors.push_back(event.actor());
    return true;
  }));
  EXPECT_THAT(actors, ElementsAre("stored"));
}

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

TEST_F(SqliteStorageTest, BackupOfOpenStorageHoldsEveryCommit) {
  write_to_wal("DELETE FROM events WHERE logical_time = 1");
  const auto storage = open_sqlite_storage(path_).value();
  ASSERT_TRUE(storage->write(std::vector{make_event(7, 2, 4, "fourth")}));
  ASSERT_EQ(back_up_database(), SQLITE_OK);
  ASSERT_TRUE(
      open_sqlite_storage(directory_.get_path() / "copy.sqlite").value()->scan_after(0, visitor_));
  EXPECT_THAT(logical_times_, ElementsAre(2, 3, 4));
}

TEST_F(SqliteStorageTest, WalKeepsEventsAndRegistersOfOneCommitThroughACrash) {
  const auto storage = open_sqlite_storage(path_).value();
  RegisterUpdate update;
  update.entries.emplace_back().set_key("key");
  ASSERT_TRUE(storage->commit_changes(std::vector{make_event(7, 2, 4, "fourth")}, update));
  const TemporaryDirectory crashed;
  std::filesystem::copy(directory_.get_path(), crashed.get_path());
  ASSERT_TRUE(std::filesystem::exists(crashed.get_path() / "events.sqlite-wal"));
  const auto reopened = open_sqlite_storage(crashed.get_path() / "events.sqlite").value();
  EXPECT_EQ(reopened->read_registers().value().at(0).key(), "key");
  ASSERT_TRUE(reopened->scan_after(3, visitor_));
  EXPECT_THAT(logical_times_, ElementsAre(4));
}

TEST_F(SqliteStorageTest, OpensWhileNoFileCanGrow) {
  write_to_wal("CREATE TABLE padding AS SELECT zeroblob(100000)");
  rlimit limit{};
  getrlimit(RLIMIT_FSIZE, &limit);
  const rlimit low_limit{std::filesystem::file_size(path_), limit.rlim_max};
  ASSERT_LT(low_limit.rlim_cur, 32 << 10);  // The size of the shared memory file.
  const auto previous_handler = std::signal(SIGXFSZ, SIG_IGN);
  setrlimit(RLIMIT_FSIZE, &low_limit);
  const auto storage = open_sqlite_storage(path_);
  const bool is_readable = storage && (*storage)->scan_after(0, visitor_);
  setrlimit(RLIMIT_FSIZE, &limit);
  std::ignore = std::signal(SIGXFSZ, previous_handler);
  ASSERT_TRUE(is_readable);
  EXPECT_THAT(logical_times_, ElementsAre(1, 2, 3));

  ASSERT_TRUE((*storage)->write(std::vector{make_event(7, 2, 4, "fourth")}));
  EXPECT_EQ(back_up_database(), SQLITE_OK);
}

TEST_F(SqliteStorageTest, RebuildsCorruptIndex) {
  // The last byte of the last page is in the row id of an entry of events_by_order.
  std::string content = *read_file(path_);
  content.back() ^= 1;
  ASSERT_TRUE(write_file_atomically(path_, content));
  ASSERT_TRUE(open_sqlite_storage(path_).value()->scan_after(0, visitor_));
  EXPECT_THAT(logical_times_, ElementsAre(1, 2, 3));
}

TEST_F(SqliteStorageTest, DetectsCorruptKey) {
  write_to_wal("UPDATE events SET logical_time = 9 WHERE logical_time = 2");
  const Result<> result = open_sqlite_storage(path_).value()->scan_after(0, visitor_);
  ASSERT_FALSE(result);
  EXPECT_EQ(result.error().code, ErrorCode::kCorrupt);
}

TEST_F(SqliteStorageTest, NewOrCopiedDatabaseIsUnverified) {
  EXPECT_FALSE(open_sqlite_storage(path_).value()->is_verified());
  ASSERT_TRUE(open_sqlite_storage(path_).value()->mark_verified());
  EXPECT_TRUE(open_sqlite_storage(path_).value()->is_verified());
  const auto copy_path = directory_.get_path() / "copy.sqlite";
  std::filesystem::copy(path_, copy_path);
  EXPECT_FALSE(open_sqlite_storage(copy_path).value()->is_verified());
}

TEST_F(SqliteStorageTest, DatabaseOfEarlierReleaseIsVerified) {
  write_to_wal("DROP TABLE verified_file");
  EXPECT_TRUE(open_sqlite_storage(path_).value()->is_verified());
}

TEST_F(SqliteStorageTest, OpensSignOutThatAnEarlierReleaseStoredWithInvalidUtf8) {
  wire::Event event = make_event(7, 2, 4, "noc");
  event.mutable_configuration()->set_action("sessions_ended");
  event.mutable_configuration()->add_changes()->set_old_value("oidc:j\xFCrgen");
  RegisterUpdate update{.entries = {{}, {}}};
  update.entries[0].set_key("session/oidc:j\xFCrgen");
  update.entries[1].set_key("valid");
  ASSERT_TRUE(open_sqlite_storage(path_).value()->commit_changes({&event, 1}, update));

  const auto storage = open_sqlite_storage(path_).value();
  EXPECT_EQ(storage->read_registers().value().size(), 1);
  std::vector<std::string> actors;
  ASSERT_TRUE(storage->scan_after(3, [&](wire::Event& stored) {
    actors.push_back(stored.actor());
    return wire::Event().ParseFromString(stored.SerializeAsString());
  }));
  EXPECT_THAT(actors, ElementsAre("noc"));
}

}  // namespace
}  // namespace bifrost
