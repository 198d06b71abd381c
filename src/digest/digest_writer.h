#pragma once

#include <span>

#include "packet/digest_input.h"

namespace bifrost {

// One thread's access to the open bucket of one direction.
class DigestWriter {
 public:
  virtual ~DigestWriter() = default;
  // The inputs answer lookups as soon as this returns. Never waits for a lookup, a seal or the
  // disk. Fastest with a full PacketBatch. What cannot be staged becomes a coverage gap.
  virtual void append(std::span<const DigestInput> inputs) = 0;

  // Appends `input`, and lists its flow in the same bucket. See digest/uncertain_flows.h.
  virtual void append_uncertain(const DigestInput& input) = 0;
};

}  // namespace bifrost
