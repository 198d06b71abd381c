#include "store/register_rows.h"

namespace bifrost {
namespace {

// Earlier releases ignore the table.
constexpr const char* kRegisterSchema = R"(
  CREATE TABLE IF NOT EXISTS registers (
    key TEXT PRIMARY KEY,
    checksum INTEGER NOT NULL,
    content BLOB NOT NULL
  ) STRICT, WITHOUT ROWID;
)";

}  // namespace

Result<std::vector<wire::Register>> read_register_rows(SqliteDatabase& database) {
  std::vector<wire::Register> entries;
  if (!database.has_table("registers")) return entries;
  BIFROST_ASSIGN(const SqliteStatement row,
                 database.prepare("SELECT content, checksum FROM registers", {}));
  int status = SQLITE_DONE;
  while ((status = sqlite3_step(row.get())) == SQLITE_ROW) {
    const std::optional<std::string_view> bytes = get_verified_bytes(row);
    if (!bytes) {
      return make_error(ErrorCode::kCorrupt, "{}: a register is corrupt",
                        database.get_path().native());
    }
    // An earlier release has stored keys that are not UTF-8. No node confirmed such a write.
    if (!parse_message(*bytes, entries.emplace_back())) entries.pop_back();
  }
  BIFROST_TRY(database.check_status(status, SQLITE_DONE));
  return entries;
}

Result<> update_register_rows(SqliteDatabase& database, const RegisterUpdate& update) {
  if (update.is_empty()) return {};
  BIFROST_TRY(database.execute(kRegisterSchema));
  const auto execute_for_key = [&](const SqliteStatement& statement, const std::string& key) {
    sqlite3_bind_text64(statement.get(), 1, key.data(), key.size(), SQLITE_STATIC, SQLITE_UTF8);
    Result<> result = database.check_status(sqlite3_step(statement.get()), SQLITE_DONE);
    sqlite3_reset(statement.get());
    return result;
  };
  BIFROST_ASSIGN(const SqliteStatement deletion,
                 database.prepare("DELETE FROM registers WHERE key = ?", {}));
  for (const std::string& key : update.erased_keys) BIFROST_TRY(execute_for_key(deletion, key));
  BIFROST_ASSIGN(const SqliteStatement insertion,
                 database.prepare("REPLACE INTO registers VALUES (?, ?, ?)", {}));
  for (const wire::Register& entry : update.entries) {
    const std::string bytes = entry.SerializeAsString();
    sqlite3_bind_int64(insertion.get(), 2, compute_checksum(bytes.data(), bytes.size()));
    sqlite3_bind_blob64(insertion.get(), 3, bytes.data(), bytes.size(), SQLITE_STATIC);
    BIFROST_TRY(execute_for_key(insertion, entry.key()));
  }
  return {};
}

}  // namespace bifrost
