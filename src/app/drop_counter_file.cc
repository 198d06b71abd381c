#include "app/drop_counter_file.h"

#include <spdlog/spdlog.h>

#include "common/files.h"

namespace bifrost {

wire::StoredDropCounters DropCounterFile::read_counters() const {
  const Result<std::string> content = read_file(writer_.get_path());
  wire::StoredDropCounters counters;
  if (content && parse_checksummed_message(*content, counters)) {
    read_appended_messages(writer_.get_path(), *content, counters);
    return counters;
  }
  if (content || content.error().code != ErrorCode::kNotFound) {
    spdlog::warn("drop counts restart from the router's counters: {}",
                 content ? writer_.get_path().native() + " is corrupt" : content.error().message);
  }
  return {};
}

void DropCounterFile::write_counters(const wire::StoredDropCounters& counters, WriteMode mode,
                                     StoreCallback on_done) {
  const auto report_result = [on_done = std::move(on_done)](const Result<>& result) {
    if (!result) spdlog::warn("cannot store the drop counts: {}", result.error().message);
    if (on_done) on_done(result.has_value());
  };
  if (mode == WriteMode::kAppend) return writer_.append_message(counters, report_result);
  writer_.write_content(
      [counters](uint64_t /*file_id*/) { return format_checksummed_message(counters); },
      report_result);
}

}  // namespace bifrost
