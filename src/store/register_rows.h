// The registers' table in the manager's database.
#pragma once

#include <vector>

#include "store/register_storage.h"
#include "store/sqlite_database.h"

namespace bifrost {

Result<std::vector<wire::Register>> read_register_rows(SqliteDatabase& database);
// Call within a transaction.
Result<> update_register_rows(SqliteDatabase& database, const RegisterUpdate& update);

}  // namespace bifrost
