#include <spdlog/spdlog.h>

#include <cstdlib>

#include "digest/recovery.h"
#include "digest/segment_format.h"
#include "tests/support/memory_file_system.h"

extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  using namespace bifrost;
  spdlog::set_level(spdlog::level::off);
  MemoryFileSystem disk;
  std::string& segment = disk.files[format_segment_name(1)].content;
  // The fuzzer cannot guess a checksum, so its input is also framed as a record's metadata.
  if (wire::SegmentRecord metadata; metadata.ParseFromArray(data, static_cast<int>(size))) {
    append_record_header(metadata, 1, segment);
  }
  segment.append(to_string_view({data, size}));

  const auto state = recover_segments(disk, SystemClock(), 0, HashImplementation::kPortable);
  for (const auto& [link, link_state] : state.value().links) {
    for (const RecoveredDirection& direction : link_state.directions) {
      for (const Bucket& bucket : direction.buckets) {
        const auto filter = read_filter(disk, *bucket.location);
        if (!filter && filter.error().code != ErrorCode::kCorrupt) std::abort();
      }
    }
  }
  return 0;
}
