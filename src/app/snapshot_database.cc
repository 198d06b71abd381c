#include "app/snapshot_database.h"

#include <algorithm>

#include "digest/degraded_mode.h"

namespace bifrost {
namespace {

constexpr const char* kSnapshotSchema = R"(
  PRAGMA journal_mode = WAL;
  PRAGMA synchronous = NORMAL;
  PRAGMA cache_size = 16;
  CREATE TABLE IF NOT EXISTS snapshots (
    link TEXT NOT NULL,
    name TEXT NOT NULL,
    content BLOB NOT NULL,
    PRIMARY KEY (link, name)
  ) STRICT;
  SELECT link, name, content FROM snapshots LIMIT 0;
)";

void remove_database_files(const std::filesystem::path& path) {
  for (const char* suffix : {"", "-wal"}) {
    std::error_code ignored;
    std::filesystem::remove(path.native() + suffix, ignored);
  }
}

class BufferedSnapshot final : public AppendableFile {
 public:
  explicit BufferedSnapshot(std::function<Result<>(const std::string&)> store)
      : store_(std::move(store)) {}

  Result<> append(ByteSpan bytes) override {
    content_.append(to_string_view(bytes));
    return {};
  }
  Result<> sync() override { return store_(content_); }

 private:
  std::function<Result<>(const std::string&)> store_;
  std::string content_;
};

}  // namespace

class SnapshotDatabase::LinkFileSystem final : public FileSystem {
 public:
  LinkFileSystem(std::shared_ptr<SnapshotDatabase> owner, LinkId link)
      : owner_(std::move(owner)), link_(std::move(link)) {}

  Result<std::vector<FileEntry>> list_files() override {
    std::vector<FileEntry> entries;
    BIFROST_TRY(execute("SELECT name, length(content) FROM snapshots WHERE link = ?", {},
                        [&](const SqliteStatement& row) {
                          entries.push_back({std::string(get_bytes(row)), get_integer(row, 1)});
                        }));
    return entries;
  }

  Result<std::unique_ptr<AppendableFile>> open_for_append(const std::string& name,
                                                          uint64_t expected_size) override {
    if (expected_size != 0) return make_error(ErrorCode::kIo, "cannot append to snapshot {}", name);
    return std::make_unique<BufferedSnapshot>([this, name](const std::string& content) {
      return execute("REPLACE INTO snapshots VALUES (?, ?, CAST(? AS BLOB))", {name, content});
    });
  }

  Result<> read_range(const std::string& name, uint64_t offset,
                      std::span<uint8_t> output) override {
    Result<> result = make_error(ErrorCode::kCorrupt, "snapshot {} is absent or too short", name);
    BIFROST_TRY(execute("SELECT content FROM snapshots WHERE link = ? AND name = ?", {name},
                        [&](const SqliteStatement& row) {
                          const std::string_view content = get_bytes(row);
                          if (offset + output.size() > content.size()) return;
                          std::ranges::copy(content.substr(offset, output.size()), output.begin());
                          result = {};
                        }));
    return result;
  }

  Result<> remove_file(const std::string& name) override {
    return execute("DELETE FROM snapshots WHERE link = ? AND name = ?", {name});
  }

  Result<> sync_directory() override { return {}; }

 private:
  static std::string_view get_bytes(const SqliteStatement& row) {
    const auto* bytes = static_cast<const char*>(sqlite3_column_blob(row.get(), 0));
    return {bytes, size_t(sqlite3_column_bytes(row.get(), 0))};
  }

  // The first parameter is the link.
  Result<> execute(const char* sql, std::vector<std::string_view> parameters,
                   const std::function<void(const SqliteStatement&)>& visit_row = nullptr) {
    const std::lock_guard lock(owner_->mutex_);
    BIFROST_ASSIGN(const SqliteStatement statement, owner_->database_.prepare(sql, {}));
    parameters.insert(parameters.begin(), link_.value);
    for (int index = 0; const std::string_view text : parameters) {
      sqlite3_bind_text(statement.get(), ++index, text.data(), int(text.size()), SQLITE_STATIC);
    }
    int status = sqlite3_step(statement.get());
    for (; status == SQLITE_ROW; status = sqlite3_step(statement.get())) visit_row(statement);
    return owner_->database_.check_status(status, SQLITE_DONE);
  }

  const std::shared_ptr<SnapshotDatabase> owner_;
  const LinkId link_;
};

Result<std::shared_ptr<SnapshotDatabase>> SnapshotDatabase::open(
    const std::filesystem::path& path) {
  std::shared_ptr<SnapshotDatabase> database(new SnapshotDatabase(path));
  const Result<> result = database->prepare_database();
  if (result) return database;
  if (result.error().code != ErrorCode::kCorrupt) {
    // SQLite reports some damage as an ordinary error. The file is at fault if a new one works.
    const std::filesystem::path new_path = path.native() + ".new";
    const bool is_damaged = SnapshotDatabase(new_path).prepare_database().has_value();
    remove_database_files(new_path);
    if (!is_damaged) return tl::unexpected(result.error());
  }
  report_degraded_mode("damaged_rates", result.error().message);
  database.reset(new SnapshotDatabase(path));
  remove_database_files(path);
  BIFROST_TRY(database->prepare_database());
  return database;
}

Result<> SnapshotDatabase::prepare_database() {
  BIFROST_TRY(database_.open_file());
  BIFROST_TRY(database_.execute(kSnapshotSchema));
  BIFROST_ASSIGN(const uint64_t is_intact,
                 database_.read_integer("SELECT quick_check = 'ok' FROM pragma_quick_check"));
  if (is_intact != 0) return {};
  return make_error(ErrorCode::kCorrupt, "{} is damaged", database_.get_path().native());
}

std::shared_ptr<FileSystem> SnapshotDatabase::open_file_system(const LinkId& link) {
  return std::make_shared<LinkFileSystem>(shared_from_this(), link);
}

Result<> SnapshotDatabase::sync_commits() {
  const std::lock_guard lock(mutex_);
  return database_.execute("PRAGMA wal_checkpoint");
}

}  // namespace bifrost
