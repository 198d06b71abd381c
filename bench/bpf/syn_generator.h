// What the benchmark shares with its BPF program.
#pragma once

#include <linux/types.h>

struct SynGenerator {
  __u32 first_destination_index, destination_count;
  __u32 is_ipv6;
};

// A permutation of the 16-bit numbers, which separates neighbors.
static inline __u16 get_destination_network(__u32 index) {
  return index * 40503;
}
