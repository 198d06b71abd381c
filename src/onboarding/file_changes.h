// An onboarding operation computes all of its output before it writes any, so that invalid input
// leaves the directory unchanged.
#pragma once

#include <filesystem>
#include <string>
#include <vector>

#include "common/result.h"

namespace bifrost {

enum class FileMode : mode_t {
  kPublic = 0644,
  kDaemonSecret = 0640,  // In a role's directory, which determines the group and excludes others.
  kOwnerSecret = 0600,
};

struct FileChange {
  std::filesystem::path path;
  std::string content;
  FileMode mode = FileMode::kPublic;
  bool is_removal = false;
};

using FileChanges = std::vector<FileChange>;

Result<> require_absent(const std::filesystem::path& path);

// Appends `tables` to a TOML file and keeps its text, comments included. Removes the line
// `replaced_setting` if the file has it.
Result<FileChange> append_toml(const std::filesystem::path& path, std::string_view tables,
                               std::string_view replaced_setting = "");

// Inserts the line `setting` after the line `header`, such as "[name]".
Result<> insert_toml_setting(FileChange& change, std::string_view header, std::string_view setting);

// Removes the table with `index` from the array `[[name]]` of a TOML file, with its subtables, and
// keeps the other text.
Result<FileChange> remove_toml_table(const std::filesystem::path& path, std::string_view name,
                                     size_t index);
// The same for the content of `change`.
Result<> remove_toml_table(FileChange& change, std::string_view name, size_t index);

// Stages every file before it replaces any, so that a full disk changes none. The paths must be
// distinct. A missing directory is created for its owner only. A replaced file keeps its group,
// and its owner if the caller is root.
Result<> write_changes(const FileChanges& changes);

}  // namespace bifrost
