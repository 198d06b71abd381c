#include "onboarding/file_changes.h"

#include <sys/stat.h>
#include <unistd.h>

#include <deque>

#include "common/files.h"
#include "common/text.h"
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

Result<FileChange> replace_content(const std::filesystem::path& path, std::string text) {
  struct stat status = {};
  if (stat(path.c_str(), &status) != 0) return make_system_error("stat", path.native());
  return FileChange{path, std::move(text), FileMode{status.st_mode & ACCESSPERMS}};
}

// Returns `line` in lower case, without its comment, spaces and quotes.
std::string normalize_toml_line(std::string_view line) {
  std::string text = normalize_text(trim_file_text(line.substr(0, line.find('#'))));
  std::erase_if(
      text, [](char each) { return std::string_view(" \t\"'").find(each) != std::string::npos; });
  return text;
}

// Returns the first line of `text` that equals `expected` after normalization, with its line end.
std::optional<std::string_view> find_toml_line(std::string_view text, std::string_view expected) {
  while (!text.empty() && !expected.empty()) {
    const std::string_view line = text.substr(0, std::min(text.find('\n'), text.size() - 1) + 1);
    if (normalize_toml_line(line) == normalize_toml_line(expected)) return line;
    text.remove_prefix(line.size());
  }
  return std::nullopt;
}

}  // namespace

Result<> require_absent(const std::filesystem::path& path) {
  if (std::error_code error; !std::filesystem::exists(path, error)) return {};
  return make_input_error("{} already exists and is not overwritten", path.native());
}

Result<FileChange> append_toml(const std::filesystem::path& path, std::string_view tables,
                               std::string_view replaced_setting) {
  BIFROST_ASSIGN(std::string text, read_file(path));
  if (const auto line = find_toml_line(text, replaced_setting))
    text.erase(line->data() - text.data(), line->size());
  text.append("\n").append(tables);
  if (const auto parsed = parse_toml(text, path); !parsed) {
    return make_input_error("cannot append to {}; add the following by hand:\n{}",
                            parsed.error().message, tables);
  }
  return replace_content(path, std::move(text));
}

Result<> insert_toml_setting(FileChange& change, std::string_view header,
                             std::string_view setting) {
  std::string& text = change.content;
  const auto line = find_toml_line(text, header);
  if (!line) {
    return make_input_error("{}: cannot add `{}` to {}; add it by hand", change.path.native(),
                            setting, header);
  }
  text.insert(line->data() - text.data() + line->size(), fmt::format("{}\n", setting));
  return {};
}

Result<FileChange> remove_toml_table(const std::filesystem::path& path, std::string_view name,
                                     size_t index) {
  BIFROST_ASSIGN(std::string text, read_file(path));
  BIFROST_ASSIGN(FileChange change, replace_content(path, std::move(text)));
  BIFROST_TRY(remove_toml_table(change, name, index));
  return change;
}

Result<> remove_toml_table(FileChange& change, std::string_view name, size_t index) {
  const std::filesystem::path& path = change.path;
  std::string& text = change.content;
  size_t table_count = 0;
  std::optional<size_t> start;
  size_t end = 0;  // Of the latest line that is not blank. A comment belongs to the next table.
  for (size_t offset = 0, next = 0; offset < text.size(); offset = next) {
    next = std::min(text.find('\n', offset), text.size() - 1) + 1;
    const std::string_view raw_line = std::string_view(text).substr(offset, next - offset);
    const std::string line = normalize_toml_line(raw_line);
    if (start && line.starts_with('[') && !line.starts_with(fmt::format("[{}.", name)) &&
        !line.starts_with(fmt::format("[[{}.", name))) {
      break;
    }
    if (line == fmt::format("[[{}]]", name) && table_count++ == index) start = end;
    if (!(start ? line : normalize_text(raw_line)).empty()) end = next;
  }
  if (!start || !parse_toml(text.erase(*start, end - *start), path)) {
    return make_input_error("{}: cannot remove entry {} of {}; remove it by hand", path.native(),
                            index + 1, name);
  }
  return {};
}

Result<> write_changes(const FileChanges& changes) {
  std::deque<StagedFile> files;
  for (const FileChange& change : changes) {
    if (change.is_removal) continue;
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
  for (auto file = files.begin(); const FileChange& change : changes) {
    if (!change.is_removal) {
      BIFROST_TRY((file++)->replace_target());
    } else if (unlink(change.path.c_str()) != 0) {
      return make_system_error("remove", change.path.native());
    }
  }
  return {};
}

}  // namespace bifrost
