// Writes one partition of a FingerprintFilter, by a counting sort of its keys by slot.
#pragma once

#include <cstdint>
#include <span>
#include <vector>

#include "digest/filter_layout.h"
#include "packet/instruction_set.h"

namespace bifrost {

// Reuses its scratch memory from one partition to the next.
class PartitionEncoder {
 public:
  // `filter` must be zeroed, and hold every partition and the padding after the last.
  PartitionEncoder(uint8_t* filter, InstructionSet instruction_set)
      : filter_(filter), instruction_set_(instruction_set) {}

  void start_partition(filter_layout::Partition partition);
  // The calls for one partition must add partition.key_count remainders in all.
  void add_keys(std::span<const uint32_t> remainders);
  // Partitions must be written in the order of their offsets.
  void write_partition();

 private:
  uint8_t* filter_;
  InstructionSet instruction_set_;
  filter_layout::Partition partition_;
  size_t added_count_ = 0;
  std::vector<uint32_t> scaled_keys_;
  // Per slot: its key count, and later the index of its first key.
  std::vector<uint16_t> slot_positions_;
};

}  // namespace bifrost
