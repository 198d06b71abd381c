#include "onboarding/file_changes.h"

#include <sys/stat.h>
#include <unistd.h>

#include <deque>

#include "common/files.h"
#include "common/toml_reader.h"

namespace bifrost {
namespace {

// Gives `file` the owner and group of the `change.path` that it will replace, if that exists.
Result<> copy_ownership(const FileChange& change, const StagedFile& file) {
  struct stat status = {};
  if (stat(change.path.c_str(), &status) != 0) return {};
  const char* staged_path = file.get_path().c_str();
  // Only root may change the owner. The group of a world-readable file locks out no reader.
  if (lchown(staged_path, status.st_uid, status.st_gid) == 0 ||
      lchown(staged_path, static_cast<uid_t>(-1), status.st_gid) == 0 ||
      (static_cast<mode_t>(change.mode) & (S_IRGRP | S_IROTH)) != S_IRGRP) {
    return {};
  }
  return make_system_error("keep the group of", change.path.native());
}

}  // namespace

Result<> require_absent(const std::filesystem::path& path) {
  if (std::error_code error; !std::filesystem::exists(path, error)) return {};
  return make_input_error("{} already exists and is not overwritten", path.native());
}

Result<FileChange> append_toml(const std::filesystem::path& path, std::string_view tables) {
  BIFROST_ASSIGN(std::string text, read_file(path));
  text.append("\n").append(tables);
  if (const auto parsed = parse_toml(text, path); !parsed) {
    return make_input_error("cannot append to {}; add the following by hand:\n{}",
                            parsed.error().message, tables);
  }
  struct stat status = {};
  if (stat(path.c_str(), &status) != 0) return make_system_error("stat", path.native());
  return FileChange{path, std::move(text), FileMode{status.st_mode & ACCESSPERMS}};
}

Result<> write_changes(const FileChanges& changes) {
  std::deque<StagedFile> files;
  for (const FileChange& change : changes) {
    const auto mode = static_cast<mode_t>(change.mode);
    BIFROST_TRY(create_private_directories(change.path.parent_path()));
    const StagedFile& file = files.emplace_back(change.path);
    BIFROST_TRY(file.write_content([&](uint64_t /*file_id*/) { return change.content; }, mode));
    BIFROST_TRY(copy_ownership(change, file));
    // A strict umask would otherwise hide the file from the daemons.
    if (chmod(file.get_path().c_str(), mode) != 0) {
      return make_system_error("chmod", file.get_path());
    }
  }
  for (StagedFile& file : files) BIFROST_TRY(file.replace_target());
  return {};
}

}  // namespace bifrost
