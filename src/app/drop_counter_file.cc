#include "app/drop_counter_file.h"

#include <spdlog/spdlog.h>

#include "common/files.h"

namespace bifrost {

wire::StoredDropCounters DropCounterFile::read_counters() const {
  const Result<std::string> content = read_file(writer_.get_path());
  wire::StoredDropCounters counters;
  if (content && parse_checksummed_message(*content, counters)) return counters;
  if (content || content.error().code != ErrorCode::kNotFound) {
    spdlog::warn("drop counts restart from the router's counters: {}",
                 content ? writer_.get_path().native() + " is corrupt" : content.error().message);
  }
  return {};
}

void DropCounterFile::write_counters(const wire::StoredDropCounters& counters) {
  writer_.write_content(
      [counters](uint64_t /*file_id*/) { return format_checksummed_message(counters); },
      [](const Result<>& result) {
        if (!result) spdlog::warn("cannot store the drop counts: {}", result.error().message);
      });
}

}  // namespace bifrost
