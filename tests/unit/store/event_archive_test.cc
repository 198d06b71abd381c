#include <gmock/gmock.h>

#include <random>

#include "common/files.h"
#include "common/metrics.h"
#include "store/replicated_log.h"
#include "store/sqlite_database.h"
#include "store/sqlite_storage.h"
#include "tests/support/memory_event_storage.h"
#include "tests/support/simulated_network.h"
#include "tests/support/temporary_directory.h"

namespace bifrost {
namespace {

class EventArchiveTest : public testing::Test {
 protected:
  static constexpr ArchiveOptions kSmallBounds{.max_database_bytes = 20'000,
                                               .max_file_bytes = 10'000};
  static constexpr std::array<uint64_t, 3> kWriterIds = {1, 7, UINT64_MAX};
  using Scan = std::function<Result<>(EventStorage&, const EventStorage::EventVisitor&)>;

  void reopen_storage(const ArchiveOptions& options = kSmallBounds) {
    storage_.reset();
    storage_ = open_sqlite_storage(path_, options).value();
  }

  // The writers' clocks advance at different speeds, as in a partition, so many events arrive late.
  void write_batches(int batch_count) {
    for (int batch = 0; batch < batch_count; ++batch) {
      std::vector<wire::Event> events(25);
      for (wire::Event& event : events) {
        const size_t index = random_() % kWriterIds.size();
        wire::Event& previous = last_events_[index];
        event.set_writer_id(kWriterIds[index]);
        event.set_sequence(previous.sequence() + 1);
        event.set_logical_time(previous.logical_time() + 1 + random_() % (index + 1));
        event.set_actor(std::string(random_() % 1000, 'a'));
        previous = event;
      }
      ASSERT_TRUE(storage_->write(events));
      ASSERT_TRUE(expected_.write(events));
    }
  }

  void compare_scan(const Scan& scan, size_t max_count = SIZE_MAX) {
    const auto list_events = [&](EventStorage& storage) {
      std::vector<std::string> events;
      EXPECT_TRUE(scan(storage, [&](const wire::Event& event) {
        events.push_back(event.SerializeAsString());
        return events.size() < max_count;
      }));
      return events;
    };
    EXPECT_TRUE(list_events(*storage_) == list_events(expected_));
  }

  void compare_all_events() {
    compare_scan([](auto& storage, auto& visitor) { return storage.scan_after(0, visitor); });
  }

  void catch_up_from(EventStorage& source) {
    SimulatedLoop loop;
    SimulatedNetwork network(loop);
    const std::vector<NodeId> nodes = {{{64512}, Role::kManager, "0"},
                                       {{64512}, Role::kManager, "1"}};
    ReplicatedLog sender(loop, network.get_transport(nodes[0]), source);
    ReplicatedLog receiver(loop, network.get_transport(nodes[1]), *storage_);
    for (ReplicatedLog* log : {&sender, &receiver}) {
      log->set_replicas(nodes);
      ASSERT_TRUE(log->start());
    }
    network.connect(nodes[0], nodes[1]);
    loop.run_for(5s);
    EXPECT_EQ(receiver.get_state(), HistoryState::kCurrent);
  }

  TemporaryDirectory directory_;
  std::filesystem::path path_ = directory_.get_path() / "events.sqlite";
  const std::filesystem::path archive_directory_ = directory_.get_path() / "events.archive";
  std::unique_ptr<EventStorage> storage_ = open_sqlite_storage(path_, kSmallBounds).value();
  MemoryEventStorage expected_;
  std::mt19937_64 random_{testing::UnitTest::GetInstance()->random_seed() + 1ULL};
  std::array<wire::Event, kWriterIds.size()> last_events_;
};

TEST_F(EventArchiveTest, ScansEqualThoseWithoutArchive) {
  for (int round = 0; round < 20; ++round) {
    write_batches(1);
    if (round % 5 == 4) reopen_storage();
    compare_all_events();
    for (const uint64_t writer_id : kWriterIds) {
      const uint64_t start = random_() % (10 * round + 10);
      const size_t max_count = 1 + random_() % 200;
      const EventOrder end{start, static_cast<int64_t>(writer_id)};
      compare_scan([&](auto& storage, auto& visitor) { return storage.scan_after(start, visitor); },
                   max_count);
      compare_scan(
          [&](auto& storage, auto& visitor) { return storage.scan_backward(end, visitor); },
          max_count);
      compare_scan([&](auto& storage,
                       auto& visitor) { return storage.scan_writer(writer_id, start, visitor); },
                   max_count);
      EXPECT_EQ(storage_->find_logical_time(max_count).value(),
                expected_.find_logical_time(max_count).value());
    }
  }
}

TEST_F(EventArchiveTest, SearchByTimeSkipsLaterFilesButNoEarlierRecord) {
  const auto write_event = [&](uint64_t sequence, std::optional<int64_t> original_unix_ms) {
    wire::Event event;
    event.set_writer_id(1);
    event.set_sequence(sequence);
    event.set_logical_time(sequence);
    event.set_unix_ms(static_cast<int64_t>(sequence));
    if (original_unix_ms) event.set_original_unix_ms(*original_unix_ms);
    event.set_actor(std::string(1000, 'a'));
    ASSERT_TRUE(storage_->write({&event, 1}));
  };
  int step_count = 0;
  const auto find_bound = [&](int64_t unix_ms) {
    for (step_count = 1;; ++step_count) {
      if (const auto bound = storage_->bound_logical_time(unix_ms).value()) return *bound;
    }
  };
  const auto is_just_after = [](uint64_t time) {
    return testing::AllOf(testing::Ge(time), testing::Le(time + 10));
  };
  for (uint64_t sequence = 1; sequence <= 200; ++sequence)
    write_event(sequence, sequence == 120 ? std::optional(50) : std::nullopt);
  reopen_storage();
  EXPECT_THAT(find_bound(30), is_just_after(30));
  EXPECT_EQ(step_count, 1);
  EXPECT_THAT(find_bound(50), is_just_after(120));
  EXPECT_GE(find_bound(199), 199);

  // An earlier release has written the archive.
  storage_.reset();
  {
    SqliteDatabase database(path_, JournalMode::kSharedWal);
    ASSERT_TRUE(database.open_file());
    ASSERT_TRUE(database.execute("DROP TABLE archive_times"));
  }
  reopen_storage();
  EXPECT_THAT(find_bound(30), is_just_after(30));
  EXPECT_GT(step_count, 1);
  write_event(201, 10);
  EXPECT_GE(find_bound(30), 201);
}

TEST_F(EventArchiveTest, DatabaseOfFormatVersion1ShrinksToItsBound) {
  reopen_storage({.max_database_bytes = SIZE_MAX});
  write_batches(20);
  reopen_storage();
  EXPECT_GT(std::filesystem::file_size(path_), 250'000);
  write_batches(40);
  reopen_storage();
  EXPECT_LT(std::filesystem::file_size(path_), 60'000);
  compare_all_events();
}

TEST_F(EventArchiveTest, ReplicasWithOldAndEmptyDisksCatchUp) {
  write_batches(5);
  reopen_storage();
  std::filesystem::copy(path_, directory_.get_path() / "old.sqlite");
  std::filesystem::copy(archive_directory_, directory_.get_path() / "old.archive");
  write_batches(25);
  const std::unique_ptr<EventStorage> source = std::move(storage_);
  for (const char* name : {"old.sqlite", "empty.sqlite"}) {
    path_ = directory_.get_path() / name;
    reopen_storage();
    catch_up_from(*source);
    compare_all_events();
  }
}

// A crash between a file's write and its transaction leaves the same state.
TEST_F(EventArchiveTest, IgnoresFilesThatTheDatabaseDoesNotList) {
  reopen_storage({.max_database_bytes = SIZE_MAX});
  write_batches(5);
  reopen_storage();
  const std::string database = read_file(path_).value();
  ASSERT_TRUE(storage_->write({}));
  ASSERT_FALSE(std::filesystem::is_empty(archive_directory_));
  storage_.reset();
  ASSERT_TRUE(write_file_atomically(path_, database));
  reopen_storage();
  compare_all_events();
  write_batches(5);
  compare_all_events();
}

TEST_F(EventArchiveTest, KeepsEventsInDatabaseWhileArchiveIsUnwritable) {
  const auto& errors =
      get_counter("store_archive_errors_total", "Failed attempts to archive old events.");
  const double initial_error_count = errors.Value();
  ASSERT_TRUE(write_file_atomically(archive_directory_, "not a directory"));
  write_batches(5);
  EXPECT_GT(errors.Value(), initial_error_count);
  compare_all_events();
  std::filesystem::remove(archive_directory_);
  write_batches(1);
  EXPECT_FALSE(std::filesystem::is_empty(archive_directory_));
  compare_all_events();
}

TEST_F(EventArchiveTest, NamesCorruptOrMissingFile) {
  write_batches(5);
  const std::filesystem::path file =
      std::filesystem::directory_iterator(archive_directory_)->path();
  const auto expect_scan_error = [&] {
    reopen_storage();
    const Result<> result = storage_->scan_after(0, [](const wire::Event&) { return true; });
    ASSERT_FALSE(result);
    EXPECT_THAT(result.error().message, testing::HasSubstr(file.native()));
  };
  std::string frame = read_file(file).value();
  frame.back() ^= 1;
  for (const size_t size : {frame.size(), frame.size() / 2, size_t{0}}) {
    ASSERT_TRUE(write_file_atomically(file, frame.substr(0, size)));
    expect_scan_error();
  }
  std::filesystem::remove(file);
  expect_scan_error();
}

TEST_F(EventArchiveTest, MissingFilesDoNotStopReplicationOfNewEvents) {
  SimulatedLoop loop;
  SimulatedNetwork network(loop);
  const std::vector<NodeId> managers{{Asn{1}, Role::kManager, "0"}, {Asn{1}, Role::kManager, "1"}};
  reopen_storage();
  MemoryEventStorage empty_storage;
  ReplicatedLog source(loop, network.get_transport(managers[0]), *storage_);
  ReplicatedLog copy(loop, network.get_transport(managers[1]), empty_storage);
  for (ReplicatedLog* log : {&source, &copy}) {
    log->set_replicas(managers);
    ASSERT_TRUE(log->start());
  }
  wire::Event event;
  event.set_actor(std::string(1000, 'a'));
  for (int index = 0; index < 50; ++index) source.append(event, nullptr);
  loop.run_for(1s);
  ASSERT_GT(std::filesystem::remove_all(archive_directory_), 1);
  network.connect(managers[0], managers[1]);
  loop.run_for(1s);
  Result<int> copy_count = 0;
  source.append(event, [&](const Result<int>& result) { copy_count = result; });
  loop.run_for(3s);
  EXPECT_EQ(copy_count, 2);
  EXPECT_EQ(copy.get_state(), HistoryState::kPossiblyStale);
}

}  // namespace
}  // namespace bifrost
