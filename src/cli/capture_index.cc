#include "cli/capture_index.h"

#include <unordered_map>

#include "capture/capture_file.h"

namespace bifrost {

Result<CaptureIndex> index_capture(std::string_view capture) {
  CaptureIndex packets;
  std::unordered_map<DigestInput, size_t> first_copy_indexes;
  BIFROST_TRY(read_capture_file(to_byte_span(capture), [&](const CapturedPacket& packet) {
    size_t index = packets.size();
    if (packet.input) index = first_copy_indexes.try_emplace(*packet.input, index).first->second;
    packets.push_back({packet.time, index});
  }));
  return packets;
}

}  // namespace bifrost
