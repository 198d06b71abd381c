// Restores a byte stream from pieces that arrive in any order and any number of times.
#pragma once

#include <cstdint>
#include <map>
#include <string>
#include <string_view>
#include <vector>

namespace bifrost {

struct ByteRange {
  uint64_t begin = 0;
  uint64_t end = 0;
  bool operator==(const ByteRange&) const = default;
};

class ReassemblyBuffer {
 public:
  // A piece that begins further ahead of the first missing byte is discarded.
  static constexpr uint64_t kWindowBytes = 512 << 10;
  static constexpr size_t kMaxPieceCount = 1024;

  // Returns the bytes that continue the stream. They are a part of `bytes` or are in `storage`.
  std::string_view add_piece(uint64_t offset, std::string_view bytes, std::string& storage);

  uint64_t get_offset() const { return offset_; }
  // Returns the first ranges that have arrived beyond get_offset(), in ascending order.
  std::vector<ByteRange> list_ranges(size_t max_count) const;

 private:
  uint64_t offset_ = 0;
  std::map<uint64_t, std::string> pieces_;
};

}  // namespace bifrost
