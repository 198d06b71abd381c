#include "capture/pcap_decoder.h"

#include <algorithm>
#include <cstring>

namespace bifrost {
namespace {

using boost::endian::endian_reverse;

constexpr uint32_t kMicrosecondMagic = 0xa1b2c3d4;
constexpr uint32_t kNanosecondMagic = 0xa1b23c4d;
constexpr size_t kFileHeaderSize = 24;
constexpr size_t kRecordHeaderSize = 16;
constexpr uint32_t kMaxCapturedLength = 256 << 10;

constexpr uint32_t kSectionHeaderBlock = 0x0a0d0d0a;
constexpr uint32_t kInterfaceBlock = 1;
constexpr uint32_t kObsoletePacketBlock = 2;
constexpr uint32_t kSimplePacketBlock = 3;
constexpr uint32_t kStatisticsBlock = 5;
constexpr uint32_t kEnhancedPacketBlock = 6;
constexpr uint32_t kByteOrderMagic = 0x1a2b3c4d;
constexpr size_t kBlockHeaderSize = 8;
constexpr size_t kEmptyBlockSize = 12;
constexpr size_t kSectionPrefixSize = 16;  // Through the version.
constexpr uint16_t kEndOfOptions = 0;
constexpr uint16_t kTimestampResolutionOption = 9;
constexpr uint16_t kTimestampOffsetOption = 14;
constexpr uint16_t kPacketFlagsOption = 2;
constexpr uint32_t kSegmentationOffloadFlag = 1 << 11;
constexpr uint16_t kPacketDropCountOption = 4;
constexpr uint16_t kInterfaceDropsOption = 5;
constexpr uint16_t kSystemDropsOption = 7;
constexpr size_t kMaxInterfaceCount = 4096;

constexpr std::string_view kUnknownFormatMessage = "the data is neither pcap nor pcapng";

tl::unexpected<Error> make_format_error(ByteSpan input) {
  struct Compression {
    std::string_view magic;
    std::string_view name;
    std::string_view command;
  };
  constexpr auto kCompressions =
      std::to_array<Compression>({{"\x1f\x8b", "gzip", "zcat"},
                                  {"\x28\xb5\x2f\xfd", "zstd", "zstdcat"},
                                  {"\xfd\x37zX", "xz", "xzcat"},
                                  {"BZh", "bzip2", "bzcat"},
                                  {"\x04\x22\x4d\x18", "lz4", "lz4cat"},
                                  {"PK\x03\x04", "zip", "unzip -p"},
                                  {"7z\xbc\xaf", "7-Zip", "7z x -so"}});
  for (const auto& [magic, name, command] : kCompressions) {
    if (!to_string_view(input).starts_with(magic)) continue;
    return make_input_error("the data is compressed with {}; decompress it with `{} FILE`", name,
                            command);
  }
  return make_input_error("{}: its magic number is {:#010x}", kUnknownFormatMessage,
                          load_big_u32(input.data()));
}

size_t round_up_to_word(size_t size) {
  return (size + 3) / 4 * 4;
}

bool is_packet_block(uint32_t type) {
  return type == kEnhancedPacketBlock || type == kSimplePacketBlock || type == kObsoletePacketBlock;
}

Result<uint64_t> decode_resolution(uint8_t value) {
  const uint64_t base = (value & 0x80) != 0 ? 2 : 10;
  const int exponent = value & 0x7f;
  if (exponent > (base == 2 ? 63 : 19)) {
    return make_input_error("pcapng timestamp resolution {}^-{} is not supported", base, exponent);
  }
  uint64_t ticks_per_second = 1;
  for (int i = 0; i < exponent; ++i) ticks_per_second *= base;
  return ticks_per_second;
}

// Saturates at the range of a pcap timestamp, so that differences of results cannot overflow.
WallTime to_wall_time(uint64_t ticks, uint64_t ticks_per_second, int64_t offset_s) {
  constexpr __int128_t kSecond = 1'000'000'000;
  const __int128_t time_ns = ticks * kSecond / ticks_per_second + offset_s * kSecond;
  return WallTime(Duration(int64_t(std::clamp<__int128_t>(time_ns, 0, UINT32_MAX * kSecond))));
}

}  // namespace

template <typename Integer>
Integer PcapDecoder::load_integer(ByteSpan bytes, size_t offset) const {
  Integer value;
  std::memcpy(&value, bytes.data() + offset, sizeof(value));
  return is_byte_swapped_ ? endian_reverse(value) : value;
}

template <typename Visitor>
Result<> PcapDecoder::visit_options(ByteSpan options, const Visitor& visit) const {
  while (options.size() >= 4) {
    const auto code = load_integer<uint16_t>(options, 0);
    if (code == kEndOfOptions) break;
    const size_t length = load_integer<uint16_t>(options, 2);
    const size_t padded_size = 4 + round_up_to_word(length);
    if (padded_size > options.size()) {
      return make_input_error("pcapng option {} extends beyond its block", code);
    }
    BIFROST_TRY(visit(code, options.subspan(4, length)));
    options = options.subspan(padded_size);
  }
  return {};
}

Result<size_t> PcapDecoder::decode_frames(ByteSpan& input, std::span<ByteSpan> frames) {
  if (!has_header()) BIFROST_TRY(decode_file_header(input));
  if (format_ == Format::kPcap) return decode_pcap_records(input, frames);
  if (format_ == Format::kPcapng) return decode_pcapng_blocks(input, frames.front());
  return 0;
}

Result<> PcapDecoder::validate_end(ByteSpan remainder) const {
  if (!has_header()) {
    return make_input_error("{}: {} bytes are too few for a file header", kUnknownFormatMessage,
                            remainder.size());
  }
  if (!remainder.empty() || pending_skip_size_ > 0) {
    return make_input_error("the data is truncated in the middle of a record");
  }
  return {};
}

Result<> PcapDecoder::decode_file_header(ByteSpan& input) {
  if (input.size() < sizeof(uint32_t)) return {};
  is_byte_swapped_ = false;
  uint32_t magic = load_integer<uint32_t>(input, 0);
  if (magic == kSectionHeaderBlock) {
    format_ = Format::kPcapng;
    return {};
  }
  is_byte_swapped_ = magic != kMicrosecondMagic && magic != kNanosecondMagic;
  magic = load_integer<uint32_t>(input, 0);
  if (magic != kMicrosecondMagic && magic != kNanosecondMagic) {
    return make_format_error(input);
  }
  if (input.size() < kFileHeaderSize) return {};
  if (const auto version = load_integer<uint16_t>(input, 4); version != 2) {
    return make_input_error("pcap major version {} is not supported", version);
  }
  format_ = Format::kPcap;
  has_nanoseconds_ = magic == kNanosecondMagic;
  link_type_ = load_integer<uint32_t>(input, 20) & 0xffff;  // The upper bits describe the FCS.
  input = input.subspan(kFileHeaderSize);
  return {};
}

Result<size_t> PcapDecoder::decode_pcap_records(ByteSpan& input, std::span<ByteSpan> frames) {
  ByteSpan rest = input;
  ByteSpan last_record;
  size_t frame_count = 0;
  while (frame_count < frames.size() && rest.size() >= kRecordHeaderSize) {
    const auto captured_length = load_integer<uint32_t>(rest, 8);
    if (captured_length > kMaxCapturedLength) [[unlikely]] {
      if (frame_count > 0) break;
      return make_input_error("pcap record has a captured length of {} bytes; the limit is {}",
                              captured_length, kMaxCapturedLength);
    }
    if (rest.size() - kRecordHeaderSize < captured_length) break;
    frames[frame_count++] = rest.subspan(kRecordHeaderSize, captured_length);
    last_record = rest;
    rest = rest.subspan(kRecordHeaderSize + captured_length);
  }
  if (frame_count > 0) {
    const auto load_time = [&](ByteSpan record) {
      return WallTime(1s * load_integer<uint32_t>(record, 0) +
                      (has_nanoseconds_ ? 1ns : 1000ns) * load_integer<uint32_t>(record, 4));
    };
    first_record_time_ = load_time(input);
    capture_time_ = load_time(last_record);
  }
  input = rest;
  return frame_count;
}

Result<size_t> PcapDecoder::decode_pcapng_blocks(ByteSpan& input, ByteSpan& frame) {
  while (true) {
    const size_t skip_size = std::min(pending_skip_size_, input.size());
    pending_skip_size_ -= skip_size;
    input = input.subspan(skip_size);
    if (input.size() < kEmptyBlockSize) return 0;

    const auto type = load_integer<uint32_t>(input, 0);
    if (type == kSectionHeaderBlock) {
      if (input.size() < kSectionPrefixSize) return 0;
      BIFROST_TRY(start_section(input));
    }
    const auto size = load_integer<uint32_t>(input, 4);
    const bool is_decoded =
        type == kInterfaceBlock || type == kStatisticsBlock || is_packet_block(type);
    if (size < kEmptyBlockSize || size % 4 != 0 || (is_decoded && size > kMaxRecordSize)) {
      return make_input_error("pcapng block of type {:#x} has the invalid length {}", type, size);
    }
    if (!is_decoded) {
      pending_skip_size_ = size;
      continue;
    }
    if (input.size() < size) return 0;
    if (load_integer<uint32_t>(input, size - 4) != size) {
      return make_input_error("pcapng block of length {} has a different trailing length", size);
    }
    const ByteSpan body = input.subspan(kBlockHeaderSize, size - kEmptyBlockSize);
    input = input.subspan(size);
    if (is_packet_block(type)) {
      BIFROST_ASSIGN(frame, decode_packet_block(type, body));
      return 1;
    }
    BIFROST_TRY(type == kInterfaceBlock ? add_interface(body) : decode_statistics(body));
  }
}

Result<> PcapDecoder::start_section(ByteSpan block) {
  if (load_integer<uint32_t>(block, 8) != kByteOrderMagic) is_byte_swapped_ = !is_byte_swapped_;
  if (load_integer<uint32_t>(block, 8) != kByteOrderMagic) {
    return make_input_error("pcapng section header has an invalid byte-order magic number");
  }
  if (const auto version = load_integer<uint16_t>(block, 12); version != 1) {
    return make_input_error("pcapng major version {} is not supported", version);
  }
  interfaces_.clear();
  return {};
}

Result<> PcapDecoder::add_interface(ByteSpan body) {
  if (body.size() < 8) return make_input_error("pcapng interface block is too short");
  if (interfaces_.size() == kMaxInterfaceCount) {
    return make_input_error("pcapng section has more than {} interfaces", kMaxInterfaceCount);
  }
  Interface interface{.link_type = load_integer<uint16_t>(body, 0),
                      .snapshot_length = load_integer<uint32_t>(body, 4)};
  BIFROST_TRY(visit_options(body.subspan(8), [&](uint16_t code, ByteSpan value) -> Result<> {
    if (code == kTimestampResolutionOption && value.size() == 1) {
      return decode_resolution(value[0]).map(
          [&](uint64_t ticks) { interface.ticks_per_second = ticks; });
    }
    if (code == kTimestampOffsetOption && value.size() == 8) {
      interface.offset_s = load_integer<int64_t>(value, 0);
    }
    return {};
  }));
  interfaces_.push_back(interface);
  return {};
}

Result<ByteSpan> PcapDecoder::decode_packet_block(uint32_t block_type, ByteSpan body) {
  const size_t header_size = block_type == kSimplePacketBlock ? 4 : 20;
  if (body.size() < header_size) return make_input_error("pcapng packet block is too short");
  uint32_t interface_index = 0;
  if (block_type == kEnhancedPacketBlock) interface_index = load_integer<uint32_t>(body, 0);
  if (block_type == kObsoletePacketBlock) interface_index = load_integer<uint16_t>(body, 0);
  BIFROST_ASSIGN(Interface* const interface, find_interface(interface_index));
  link_type_ = interface->link_type;
  ++interface->frame_count;
  is_merged_ = false;

  uint32_t captured_length = 0;
  if (block_type == kSimplePacketBlock) {
    const uint32_t limit =
        interface->snapshot_length == 0 ? UINT32_MAX : interface->snapshot_length;
    captured_length = std::min(load_integer<uint32_t>(body, 0), limit);
    capture_time_.reset();
  } else {
    captured_length = load_integer<uint32_t>(body, 12);
    capture_time_ = load_timestamp(body, *interface);
  }
  if (captured_length > body.size() - header_size) {
    return make_input_error("pcapng packet of {} bytes extends beyond its block", captured_length);
  }
  if (capture_time_) {
    BIFROST_ASSIGN(
        uint64_t drop_count,
        decode_packet_options(body.subspan(header_size + round_up_to_word(captured_length))));
    if (block_type == kObsoletePacketBlock) {
      drop_count = load_integer<uint16_t>(body, 2) % UINT16_MAX;  // UINT16_MAX means unknown.
    }
    add_drops(
        {drop_count, 0, *capture_time_ - std::exchange(interface->packet_time, *capture_time_)});
  }
  return body.subspan(header_size, captured_length);
}

Result<uint64_t> PcapDecoder::decode_packet_options(ByteSpan options) {
  uint64_t drop_count = 0;
  BIFROST_TRY(visit_options(options, [&](uint16_t code, ByteSpan value) -> Result<> {
    if (code == kPacketFlagsOption && value.size() == 4) {
      is_merged_ = (load_integer<uint32_t>(value, 0) & kSegmentationOffloadFlag) != 0;
    } else if (code == kPacketDropCountOption && value.size() == 8) {
      drop_count = load_integer<uint64_t>(value, 0);
    }
    return {};
  }));
  return drop_count;
}

Result<> PcapDecoder::decode_statistics(ByteSpan body) {
  constexpr size_t kHeaderSize = 12;
  if (body.size() < kHeaderSize) return make_input_error("pcapng statistics block is too short");
  BIFROST_ASSIGN(Interface* const interface, find_interface(load_integer<uint32_t>(body, 0)));
  const WallTime time = load_timestamp(body, *interface);
  ReportedDrops drops{.frame_count = std::exchange(interface->frame_count, 0),
                      .duration = time - std::exchange(interface->statistics_time, time)};
  BIFROST_TRY(
      visit_options(body.subspan(kHeaderSize), [&](uint16_t code, ByteSpan value) -> Result<> {
        if ((code != kInterfaceDropsOption && code != kSystemDropsOption) || value.size() != 8)
          return {};
        uint64_t& total = interface->drop_totals[code == kSystemDropsOption ? 1 : 0];
        const uint64_t previous_total = std::exchange(total, load_integer<uint64_t>(value, 0));
        if (total > previous_total) drops.drop_count += total - previous_total;
        return {};
      }));
  add_drops(drops);
  return {};
}

Result<PcapDecoder::Interface*> PcapDecoder::find_interface(uint32_t index) {
  if (index >= interfaces_.size()) {
    return make_input_error("pcapng block refers to the undefined interface {}", index);
  }
  return &interfaces_[index];
}

WallTime PcapDecoder::load_timestamp(ByteSpan body, const Interface& interface) const {
  const uint64_t ticks =
      uint64_t{load_integer<uint32_t>(body, 4)} << 32 | load_integer<uint32_t>(body, 8);
  return to_wall_time(ticks, interface.ticks_per_second, interface.offset_s);
}

void PcapDecoder::add_drops(const ReportedDrops& drops) {
  if (drops.drop_count == 0) return;
  drops_.drop_count += std::min<uint64_t>(drops.drop_count, UINT32_MAX);  // Sums cannot overflow.
  drops_.frame_count += drops.frame_count;
  drops_.duration = std::max(drops_.duration, std::chrono::abs(drops.duration));
}

}  // namespace bifrost
