#include "publication/publication_store.h"

#include <ranges>

#include "common/fault_counter.h"

namespace bifrost {
namespace {

constexpr Duration kPublicationWriteInterval = 500ms;

// A chunk is checked by its hash, and a publication by a checksum, because
// its signing key may have been revoked since.
constexpr const char* kPublicationSchema = R"(
  PRAGMA cache_size = 16;
  CREATE TABLE IF NOT EXISTS publications (key BLOB PRIMARY KEY, message BLOB, checksum BLOB);
  CREATE TABLE IF NOT EXISTS chunks (hash BLOB PRIMARY KEY, bytes BLOB);
)";

std::string get_blob(const SqliteStatement& row, int column) {
  const auto* bytes = static_cast<const char*>(sqlite3_column_blob(row.get(), column));
  return {bytes, bytes + sqlite3_column_bytes(row.get(), column)};
}

void report_store_error(const Clock& clock, const Error& error) {
  static FaultCounter counter("publication_store_errors_total",
                              "Failed reads and writes of the stored publications.");
  counter.record(clock, "stored publications: {}", error.message);
}

}  // namespace

PublicationStore::PublicationStore(EventLoop& loop, PublicationExchange& exchange,
                                   std::filesystem::path path)
    : loop_(loop),
      exchange_(exchange),
      path_(std::move(path)),
      write_task_(loop, kPublicationWriteInterval,
                  std::bind_front(&PublicationStore::start_write, this)) {
  if (std::error_code error; std::filesystem::exists(path_, error)) {
    auto publications = open_database().and_then([&] { return read_publications(); });
    if (publications) {
      exchange.restore_publications(std::move(*publications));
    } else {
      report_store_error(loop, publications.error());
      database_.reset();
      stored_hashes_.clear();
      if (publications.error().code == ErrorCode::kCorrupt) std::filesystem::remove(path_, error);
    }
  }
  exchange.subscribe([this](const PublicationKey& key) {
    unstored_keys_.insert(key);
    write_task_.request_run();
  });
}

Result<> PublicationStore::open_database() {
  if (database_) return {};
  SqliteDatabase database(path_, JournalMode::kExclusiveWal);
  BIFROST_TRY(database.open_file());
  database.set_journal_mode();
  BIFROST_TRY(database.execute(kPublicationSchema));
  database_ = std::move(database);
  return {};
}

Result<std::vector<Publication>> PublicationStore::read_publications() {
  std::map<std::string, ChunkPointer> chunks;
  BIFROST_ASSIGN(SqliteStatement row, database_->prepare("SELECT bytes FROM chunks", {}));
  int status = 0;
  while ((status = sqlite3_step(row.get())) == SQLITE_ROW) {
    const Result<ChunkPointer> chunk = parse_chunk(get_blob(row, 0));
    if (!chunk) continue;
    chunks[(*chunk)->hash] = *chunk;
    stored_hashes_.insert((*chunk)->hash);
  }
  BIFROST_TRY(database_->check_status(status, SQLITE_DONE));

  std::vector<Publication> publications;
  BIFROST_ASSIGN(
      row, database_->prepare("SELECT message, CAST(checksum AS INTEGER) FROM publications", {}));
  while ((status = sqlite3_step(row.get())) == SQLITE_ROW) {
    wire::Signed message;
    if (const auto bytes = get_verified_bytes(row)) parse_message(*bytes, message);
    Result<Publication> publication = parse_publication(std::move(message));
    if (publication) {
      for (int index = 0; const std::string& hash : publication->content.chunk_hashes())
        publication->chunks[index++] = chunks[hash];
    }
    if (publication && std::ranges::count(publication->chunks, nullptr) == 0) {
      publications.push_back(std::move(*publication));
    } else {
      report_store_error(loop_,
                         {ErrorCode::kCorrupt, "ignored a corrupt row of " + path_.native()});
    }
  }
  BIFROST_TRY(database_->check_status(status, SQLITE_DONE));
  return publications;
}

void PublicationStore::start_write(std::function<void()> on_done) {
  const PublicationMap& publications = exchange_.get_publications();
  const auto changes = std::make_shared<Changes>();
  for (const PublicationKey& key : std::exchange(unstored_keys_, {})) {
    auto& change = (*changes)[key];
    if (publications.contains(key)) change = publications.at(key);
  }
  std::set<std::string> used_hashes;
  for (const Publication& publication : publications | std::views::values)
    used_hashes.insert(publication.content.chunk_hashes().begin(),
                       publication.content.chunk_hashes().end());
  const auto result = std::make_shared<Result<>>();
  loop_.run_blocking(
      [this, changes, result, used_hashes = std::move(used_hashes)] {
        *result = open_database().and_then([&] { return database_->execute("BEGIN"); });
        if (!*result) return;
        const std::set<std::string> previous_hashes = stored_hashes_;
        *result = database_->end_transaction(write_changes(*changes, used_hashes));
        if (!*result) stored_hashes_ = previous_hashes;
      },
      [this, changes, result, on_done = std::move(on_done)] {
        if (!*result) {
          report_store_error(loop_, result->error());
          for (const PublicationKey& key : *changes | std::views::keys) unstored_keys_.insert(key);
          write_task_.request_run();
        }
        on_done();
      });
}

Result<> PublicationStore::write_changes(const Changes& changes,
                                         const std::set<std::string>& used_hashes) {
  for (const auto& [key, publication] : changes) {
    const std::string row_key = fmt::format("{}/{}", key.asn.value, key.source);
    BIFROST_TRY(execute_statement("DELETE FROM publications WHERE key = ?", {row_key}));
    if (!publication) continue;
    const std::string bytes = publication->message.SerializeAsString();
    BIFROST_TRY(execute_statement(
        "INSERT INTO publications VALUES (?, ?, ?)",
        {row_key, bytes, std::to_string(compute_checksum(bytes.data(), bytes.size()))}));
    for (const ChunkPointer& chunk : publication->chunks) {
      if (!stored_hashes_.insert(chunk->hash).second) continue;
      BIFROST_TRY(
          execute_statement("REPLACE INTO chunks VALUES (?, ?)", {chunk->hash, chunk->bytes}));
    }
  }
  for (auto hash = stored_hashes_.begin(); hash != stored_hashes_.end();) {
    const bool is_used = used_hashes.contains(*hash);
    if (!is_used) BIFROST_TRY(execute_statement("DELETE FROM chunks WHERE hash = ?", {*hash}));
    hash = is_used ? std::next(hash) : stored_hashes_.erase(hash);
  }
  return {};
}

Result<> PublicationStore::execute_statement(const char* sql,
                                             std::initializer_list<std::string_view> blobs) {
  BIFROST_ASSIGN(const SqliteStatement statement, database_->prepare(sql, {}));
  for (int index = 0; const std::string_view blob : blobs)
    sqlite3_bind_blob64(statement.get(), ++index, blob.data(), blob.size(), SQLITE_STATIC);
  return database_->check_status(sqlite3_step(statement.get()), SQLITE_DONE);
}

}  // namespace bifrost
