// A FileSystem in memory that can fail, fill up and lose its unsynced writes. Copy it to take a
// snapshot of the disk.
#pragma once

#include <algorithm>
#include <map>
#include <string>

#include "digest/file_system.h"

namespace bifrost {

class MemoryFileSystem final : public FileSystem {
 public:
  struct File {
    std::string content;
    size_t synced_size = 0;
    bool is_name_synced = false;
  };

  std::map<std::string, File> files;
  size_t free_bytes = SIZE_MAX;  // An append beyond it is partial and fails.
  bool fails_syncs = false;
  bool fails_reads = false;
  bool fails_removals = false;
  size_t sync_count = 0;

  void lose_power() {
    std::erase_if(files, [](const auto& entry) { return !entry.second.is_name_synced; });
    for (auto& [name, file] : files) file.content.resize(file.synced_size);
  }

  Result<std::vector<FileEntry>> list_files() override {
    std::vector<FileEntry> entries;
    entries.reserve(files.size());
    for (const auto& [name, file] : files) entries.push_back({name, file.content.size()});
    return entries;
  }

  Result<std::unique_ptr<AppendableFile>> open_for_append(const std::string& name,
                                                          uint64_t expected_size) override {
    if (expected_size == 0) files.try_emplace(name);
    const auto entry = files.find(name);
    if (entry == files.end() || entry->second.content.size() != expected_size) {
      return make_error(ErrorCode::kIo, "{} does not have size {}", name, expected_size);
    }
    return std::make_unique<OpenFile>(*this, entry->second);
  }

  Result<> read_range(const std::string& name, uint64_t offset,
                      std::span<uint8_t> output) override {
    const auto entry = files.find(name);
    if (fails_reads || entry == files.end() ||
        offset + output.size() > entry->second.content.size()) {
      return make_error(ErrorCode::kIo, "cannot read {} at offset {}", name, offset);
    }
    std::ranges::copy(to_byte_span(entry->second.content).subspan(offset, output.size()),
                      output.begin());
    return {};
  }

  Result<> remove_file(const std::string& name) override {
    if (fails_removals) return make_error(ErrorCode::kIo, "cannot remove {}", name);
    files.erase(name);
    return {};
  }

  Result<> sync_directory() override {
    if (fails_syncs) return make_error(ErrorCode::kIo, "injected directory sync failure");
    for (auto& [name, file] : files) file.is_name_synced = true;
    return {};
  }

 private:
  class OpenFile final : public AppendableFile {
   public:
    OpenFile(MemoryFileSystem& owner, File& file) : owner_(owner), file_(file) {}

    Result<> append(ByteSpan bytes) override {
      const size_t size = std::min(bytes.size(), owner_.free_bytes);
      file_.content.append(to_string_view(bytes.first(size)));
      owner_.free_bytes -= size;
      if (size < bytes.size()) return make_error(ErrorCode::kIo, "no space left on device");
      return {};
    }

    Result<> sync() override {
      if (owner_.fails_syncs) return make_error(ErrorCode::kIo, "injected sync failure");
      file_.synced_size = file_.content.size();
      ++owner_.sync_count;
      return {};
    }

   private:
    MemoryFileSystem& owner_;
    File& file_;
  };
};

}  // namespace bifrost
