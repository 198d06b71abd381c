#include "app/snapshot_database.h"

#include <gtest/gtest.h>

#include "common/files.h"
#include "tests/support/temporary_directory.h"

namespace bifrost {
namespace {

TEST(SnapshotDatabaseTest, ReplacesDamageThatSqliteDoesNotReportAsCorruption) {
  constexpr size_t kSchemaFormatOffset = 47;
  const TemporaryDirectory directory;
  const std::filesystem::path path = directory.get_path() / "rates.sqlite";
  ASSERT_TRUE(SnapshotDatabase::open(path));
  const std::string intact = read_file(path).value();
  for (const size_t offset : {kSchemaFormatOffset, intact.find("content BLOB")}) {
    std::string damaged = intact;
    damaged.at(offset) ^= 0x10;
    ASSERT_TRUE(write_file_atomically(path, damaged));
    const auto database = SnapshotDatabase::open(path);
    ASSERT_TRUE(database) << database.error().message;
    EXPECT_TRUE((*database)->open_file_system({"a"})->list_files());
  }
}

}  // namespace
}  // namespace bifrost
