#include "rpc/reassembly_buffer.h"

#include <algorithm>

namespace bifrost {

std::string_view ReassemblyBuffer::add_piece(uint64_t offset, std::string_view bytes,
                                             std::string& storage) {
  if (offset > offset_) {
    if (!bytes.empty() && offset - offset_ < kWindowBytes && pieces_.size() < kMaxPieceCount) {
      pieces_.try_emplace(offset, bytes);
    }
    return {};
  }
  const auto take_new_bytes = [this](uint64_t piece_offset, std::string_view piece) {
    piece.remove_prefix(std::min<uint64_t>(offset_ - piece_offset, piece.size()));
    offset_ += piece.size();
    return piece;
  };
  bytes = take_new_bytes(offset, bytes);
  if (pieces_.empty()) return bytes;
  storage = bytes;
  for (; !pieces_.empty() && pieces_.begin()->first <= offset_; pieces_.erase(pieces_.begin())) {
    storage += take_new_bytes(pieces_.begin()->first, pieces_.begin()->second);
  }
  return storage;
}

std::vector<ByteRange> ReassemblyBuffer::list_ranges(size_t max_count) const {
  std::vector<ByteRange> ranges;
  for (const auto& [offset, piece] : pieces_) {
    if (ranges.empty() || offset > ranges.back().end) {
      if (ranges.size() == max_count) break;
      ranges.push_back({offset, offset});
    }
    ranges.back().end = std::max(ranges.back().end, offset + piece.size());
  }
  return ranges;
}

}  // namespace bifrost
