// A segment file is a sequence of self-contained records, so damage to one record loses no other.
// docs/disk-formats.md gives the layout.
#pragma once

#include <cstdint>
#include <optional>
#include <string>
#include <vector>

#include "digest/bucket.h"
#include "digest/file_system.h"
#include "proto/segment.pb.h"

namespace bifrost {

std::string format_segment_name(uint64_t segment_id);
// Returns nullopt for a file that is not a segment.
std::optional<uint64_t> parse_segment_name(const std::string& name);

uint64_t compute_checksum(ByteSpan bytes, uint64_t seed = 0);

// Appends the part of a record that precedes its filter.
void append_record_header(const wire::SegmentRecord& metadata, uint64_t segment_id,
                          std::string& output);

struct StoredRecord {
  wire::SegmentRecord metadata;  // Validated.
  FilterLocation location;
  bool is_format_1 = false;  // Its digests cover the whole digest input.
};

struct SegmentContents {
  std::vector<StoredRecord> records;
  uint64_t skipped_size = 0;  // Bytes that are torn, corrupt, unreadable or of another version.
  std::optional<Error> read_error;  // If present, the skipped bytes may hold intact records.
};

// Reads every intact record's metadata, but no filter.
SegmentContents scan_segment(FileSystem& file_system, uint64_t segment_id, uint64_t file_size);

// Reads a filter and verifies its checksum.
Result<std::shared_ptr<const FingerprintFilter>> read_filter(FileSystem& file_system,
                                                             const FilterLocation& location);

}  // namespace bifrost
