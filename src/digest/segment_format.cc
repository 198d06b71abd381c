#include "digest/segment_format.h"

#include <xxhash.h>

#include <algorithm>
#include <array>
#include <charconv>

#include "packet/sample_batch.h"

namespace bifrost {
namespace {

// The format version follows.
constexpr std::string_view kRecordMagic = "BFRSTSG";
constexpr char kFirstFormatVersion = '1';
// Only a record that names its link has version 3, so that earlier releases skip exactly those.
constexpr char kUnnamedLinkFormatVersion = '2';
constexpr char kFormatVersion = '3';
constexpr size_t kMetadataSizeOffset = 8;
constexpr size_t kChecksumOffset = 12;
constexpr size_t kFixedHeaderSize = 20;
constexpr size_t kMaxMetadataSize = 1 << 20;

// Keeps sums and differences of stored times within 64 bits.
bool is_valid_time(int64_t time_ns) {
  constexpr int64_t kMaxTimeNs = int64_t{1} << 61;
  return time_ns > -kMaxTimeNs && time_ns < kMaxTimeNs;
}

bool is_valid_gap(const wire::StoredGap& gap) {
  return wire::GapReason_IsValid(gap.reason()) && is_valid_time(gap.start_ns()) &&
         is_valid_time(gap.end_ns()) && gap.lost_fraction() >= 0 && gap.lost_fraction() <= 1;
}

bool is_valid_bucket(const wire::StoredBucket& bucket) {
  return bucket.key().size() == sizeof(HashKey) &&
         std::ranges::is_sorted(bucket.uncertain_flows()) &&
         decode_index_set(bucket.destination_slots(), kDestinationSlotCount).has_value();
}

bool is_valid_record(const wire::SegmentRecord& record) {
  const std::array times_ns = {record.start_ns(), record.end_ns(), record.previous_end_ns(),
                               record.next_start_ns(), record.write_time_ns()};
  return wire::Direction_IsValid(record.direction()) &&
         std::ranges::all_of(times_ns, is_valid_time) &&
         std::all_of(record.gaps().begin(), record.gaps().end(), is_valid_gap) &&
         (!record.has_bucket() || is_valid_bucket(record.bucket()));
}

class SegmentScanner {
 public:
  SegmentScanner(FileSystem& file_system, uint64_t segment_id, uint64_t file_size)
      : file_system_(file_system),
        segment_id_(segment_id),
        name_(format_segment_name(segment_id)),
        file_size_(file_size) {}

  std::optional<StoredRecord> read_record(uint64_t offset) {
    std::array<uint8_t, kFixedHeaderSize> header{};
    if (offset + header.size() > file_size_ || !read_bytes(offset, header) ||
        !to_string_view(header).starts_with(kRecordMagic)) {
      return std::nullopt;
    }
    const char version = static_cast<char>(header[kRecordMagic.size()]);
    if (version < kFirstFormatVersion || version > kFormatVersion) return std::nullopt;
    const size_t metadata_size = load_big_u32(&header[kMetadataSizeOffset]);
    const uint64_t filter_offset = offset + kFixedHeaderSize + metadata_size;
    if (metadata_size > kMaxMetadataSize || filter_offset > file_size_) return std::nullopt;

    std::vector<uint8_t> bytes(metadata_size);
    StoredRecord record{.is_format_1 = version == kFirstFormatVersion};
    if (!read_bytes(offset + kFixedHeaderSize, bytes) ||
        compute_checksum(bytes, segment_id_) != load_big_u64(&header[kChecksumOffset]) ||
        !record.metadata.ParseFromArray(bytes.data(), static_cast<int>(bytes.size())) ||
        !is_valid_record(record.metadata)) {
      return std::nullopt;
    }
    const wire::StoredBucket& bucket = record.metadata.bucket();
    if (filter_offset + bucket.filter_size() > file_size_) return std::nullopt;
    record.location = {segment_id_, filter_offset, bucket.filter_size(), bucket.filter_checksum()};
    return record;
  }

  // Returns the offset of the first record magic at or after `offset`, or the file size.
  uint64_t find_magic(uint64_t offset) {
    constexpr size_t kStepSize = 4096;
    std::vector<uint8_t> chunk;
    for (; offset < file_size_; offset += kStepSize) {
      chunk.resize(std::min(kStepSize + kRecordMagic.size(), file_size_ - offset));
      if (!read_bytes(offset, chunk)) continue;
      const size_t position = to_string_view(chunk).find(kRecordMagic);
      if (position != std::string_view::npos) return offset + position;
    }
    return file_size_;
  }

  const std::optional<Error>& get_read_error() const { return read_error_; }

 private:
  bool read_bytes(uint64_t offset, std::span<uint8_t> output) {
    const Result<> result = file_system_.read_range(name_, offset, output);
    if (!result) read_error_ = result.error();
    return result.has_value();
  }

  FileSystem& file_system_;
  uint64_t segment_id_;
  std::string name_;
  uint64_t file_size_;
  std::optional<Error> read_error_;
};

}  // namespace

std::string format_segment_name(uint64_t segment_id) {
  return fmt::format("{:016x}.segment", segment_id);
}

std::optional<uint64_t> parse_segment_name(const std::string& name) {
  uint64_t segment_id = 0;
  std::from_chars(name.data(), name.data() + name.size(), segment_id, 16);
  if (name != format_segment_name(segment_id)) return std::nullopt;
  return segment_id;
}

uint64_t compute_checksum(ByteSpan bytes, uint64_t seed) {
  return XXH3_64bits_withSeed(bytes.data(), bytes.size(), seed);
}

void append_record_header(const wire::SegmentRecord& metadata, uint64_t segment_id,
                          std::string& output) {
  const std::string bytes = metadata.SerializeAsString();
  std::array<uint8_t, kFixedHeaderSize> header{};
  std::ranges::copy(kRecordMagic, header.begin());
  header[kRecordMagic.size()] =
      metadata.link().empty() ? kUnnamedLinkFormatVersion : kFormatVersion;
  store_big_u32(&header[kMetadataSizeOffset], bytes.size());
  // A sender controls the destination bitmap. The random seed prevents it from embedding a record
  // there for the scanner to find after corruption.
  store_big_u64(&header[kChecksumOffset], compute_checksum(to_byte_span(bytes), segment_id));
  output.append(to_string_view(header)).append(bytes);
}

SegmentContents scan_segment(FileSystem& file_system, uint64_t segment_id, uint64_t file_size) {
  SegmentScanner scanner(file_system, segment_id, file_size);
  SegmentContents contents;
  uint64_t offset = 0;
  while (offset < file_size) {
    if (std::optional<StoredRecord> record = scanner.read_record(offset)) {
      offset = record->location.offset + record->location.size;
      contents.records.push_back(std::move(*record));
    } else {
      const uint64_t next_offset = scanner.find_magic(offset + 1);
      contents.skipped_size += next_offset - std::exchange(offset, next_offset);
    }
  }
  contents.read_error = scanner.get_read_error();
  return contents;
}

Result<std::shared_ptr<const FingerprintFilter>> read_filter(FileSystem& file_system,
                                                             const FilterLocation& location) {
  const std::string name = format_segment_name(location.segment_id);
  PageBuffer buffer(location.size);
  buffer.prefault(buffer.size());
  BIFROST_TRY(file_system.read_range(name, location.offset, buffer.get_bytes()));
  if (compute_checksum(buffer.get_bytes()) != location.checksum) {
    return make_error(ErrorCode::kCorrupt, "checksum mismatch in {} at offset {}", name,
                      location.offset);
  }
  BIFROST_ASSIGN(FingerprintFilter filter, FingerprintFilter::parse(std::move(buffer)));
  return std::make_shared<const FingerprintFilter>(std::move(filter));
}

}  // namespace bifrost
