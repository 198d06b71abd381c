// Keeps the publications on disk, so that a restart ends no limit and accepts no older version.
// Peers have copies, so a failure is only reported. No file exists before the first publication.
#pragma once

#include <filesystem>

#include "publication/publication_exchange.h"
#include "store/sqlite_database.h"

namespace bifrost {

class PublicationStore {
 public:
  // Restores the publications of `exchange`, and then stores each change.
  PublicationStore(EventLoop& loop, PublicationExchange& exchange, std::filesystem::path path);

 private:
  using Changes = std::map<PublicationKey, std::optional<Publication>>;

  Result<> open_database();
  Result<std::vector<Publication>> read_publications();
  void start_write(std::function<void()> on_done);
  Result<> write_changes(const Changes& changes, const std::set<std::string>& used_hashes);
  Result<> execute_statement(const char* sql, std::initializer_list<std::string_view> blobs);

  EventLoop& loop_;
  const PublicationExchange& exchange_;
  const std::filesystem::path path_;
  std::set<PublicationKey> unstored_keys_;
  CoalescingTask write_task_;
  // After the constructor, only the thread of EventLoop::run_blocking() uses these.
  std::optional<SqliteDatabase> database_;
  std::set<std::string> stored_hashes_;
};

}  // namespace bifrost
