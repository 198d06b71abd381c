// The registers' table in the manager's database.
#pragma once

#include <vector>

#include "store/register_storage.h"
#include "store/sqlite_database.h"

namespace bifrost {

Result<std::vector<wire::Register>> read_register_rows(SqliteDatabase& database);
// Applies all of `update` durably, or none of it.
Result<> write_register_rows(SqliteDatabase& database, const RegisterUpdate& update);

}  // namespace bifrost
