// What the result of a trace does not say about its capture: the timestamps and repeated packets.
#pragma once

#include <optional>
#include <string_view>
#include <vector>

#include "common/clock.h"
#include "common/result.h"

namespace bifrost {

struct IndexedPacket {
  std::optional<WallTime> time;
  size_t first_copy_index = 0;  // Of the first packet with the same digest input.
};

// In the capture's order, so "index" of a traced packet selects its element.
using CaptureIndex = std::vector<IndexedPacket>;

Result<CaptureIndex> index_capture(std::string_view capture);

}  // namespace bifrost
