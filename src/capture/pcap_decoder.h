// Splits pcap or pcapng bytes into frames, without copying and in pieces of any size. libpcap
// cannot do this job: it blocks on a FILE, and rejects a pcapng file with mixed link types.
#pragma once

#include <array>
#include <cstdint>
#include <optional>
#include <span>
#include <utility>
#include <vector>

#include "common/clock.h"
#include "common/result.h"
#include "packet/byte_order.h"

namespace bifrost {

// Packets that the writer of a pcapng stream reports as dropped.
struct ReportedDrops {
  uint64_t drop_count = 0;
  uint64_t frame_count = 0;  // Frames that it delivered in the same interval.
  Duration duration{};       // Of that interval, which ends at the report.
};

class PcapDecoder {
 public:
  // libpcap's largest snapshot length, plus room for a record's header and options.
  static constexpr size_t kMaxRecordSize = (256 + 64) << 10;

  // Removes complete records from the front of `input`, stores their frames in `frames`, which must
  // not be empty, and returns the frame count. Returns 0 when more input is needed; fewer than
  // kMaxRecordSize bytes are then left in `input`. Frames that precede a malformed record are
  // returned before the error. Do not call again after an error.
  Result<size_t> decode_frames(ByteSpan& input, std::span<ByteSpan> frames);

  // The LINKTYPE_ number of all frames of the last call.
  uint32_t get_link_type() const { return link_type_; }
  // The capture time of the last frame returned. A pcapng Simple Packet Block has none.
  std::optional<WallTime> get_capture_time() const { return capture_time_; }
  // The same for the first frame of the last call.
  std::optional<WallTime> get_first_capture_time() const {
    return format_ == Format::kPcap ? first_record_time_ : capture_time_;
  }
  // True if the last call returned one pcapng frame, whose flags say that an offload merged it.
  bool is_merged() const { return is_merged_; }
  // Returns the drops reported since the last call.
  ReportedDrops take_drops() { return std::exchange(drops_, {}); }

  bool has_header() const { return format_ != Format::kUnknown; }
  // Checks that the stream may end here, with `remainder` not consumed.
  Result<> validate_end(ByteSpan remainder) const;

 private:
  enum class Format { kUnknown, kPcap, kPcapng };
  struct Interface {
    uint32_t link_type = 0;
    uint32_t snapshot_length = 0;
    uint64_t ticks_per_second = 1'000'000;
    int64_t offset_s = 0;
    WallTime packet_time;                   // Of the last packet.
    WallTime statistics_time;               // Of the last statistics block.
    std::array<uint64_t, 2> drop_totals{};  // Its isb_ifdrop and isb_osdrop.
    uint64_t frame_count = 0;               // Since that block.
  };

  template <typename Integer>
  Integer load_integer(ByteSpan bytes, size_t offset) const;

  // Calls visit(code, value) for each pcapng option, until it returns an error.
  template <typename Visitor>
  Result<> visit_options(ByteSpan options, const Visitor& visit) const;
  Result<Interface*> find_interface(uint32_t index);
  WallTime load_timestamp(ByteSpan body, const Interface& interface) const;
  void add_drops(const ReportedDrops& drops);

  Result<> decode_file_header(ByteSpan& input);
  Result<size_t> decode_pcap_records(ByteSpan& input, std::span<ByteSpan> frames);
  Result<size_t> decode_pcapng_blocks(ByteSpan& input, ByteSpan& frame);
  Result<> start_section(ByteSpan block);
  Result<> add_interface(ByteSpan body);
  Result<ByteSpan> decode_packet_block(uint32_t block_type, ByteSpan body);
  Result<uint64_t> decode_packet_options(ByteSpan options);  // Returns the drop count.
  Result<> decode_statistics(ByteSpan body);

  Format format_ = Format::kUnknown;
  bool is_byte_swapped_ = false;
  bool has_nanoseconds_ = false;
  std::vector<Interface> interfaces_;
  size_t pending_skip_size_ = 0;  // The rest of a pcapng block that is not decoded.
  uint32_t link_type_ = 0;
  std::optional<WallTime> capture_time_;
  WallTime first_record_time_;
  bool is_merged_ = false;
  ReportedDrops drops_;
};

}  // namespace bifrost
