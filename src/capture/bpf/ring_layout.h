// The memory that capture.c shares with XdpRing. Each CPU has a ring, which is a queue of blocks
// from one pool, so the few CPUs that receive can use all the memory. A ring has one writer, which
// needs an atomic operation only to take a block. A block holds whole records, each a multiple of a
// cache line: a 32-bit size and then the frame's first bytes.
#pragma once

#include <linux/types.h>

enum {
  kXdpLineSize = 64,
  kXdpRecordHeaderSize = 4,
  kXdpShortSnapshotLength = kXdpLineSize - kXdpRecordHeaderSize,
  kXdpMaxSnapshotLength = 9728,
  kXdpBlockSize = 32 << 10,
  kXdpBlockDataSize = kXdpBlockSize - kXdpLineSize,
  kXdpNoBlock = 0x7fffffff,
};

struct XdpBlock {
  __u8 data[kXdpBlockDataSize];
  // Valid once the writer's position is past the block.
  __u64 end_offset;
  __u64 end_frame_count;  // XdpRingState::frame_count after the block's last record.
  __u64 next_index;       // Of the ring's next block, or in a free block of the next free one, or
                          // kXdpNoBlock.
  __u64 padding[5];
};

// The free blocks are a queue, whose last block stays in it. A stack would reuse lines that are
// still in a reader's cache, which costs the writer more than a miss. The hardware fetches pairs of
// cache lines, hence the padding.
struct XdpBlockPool {
  // The first block's index in the low half. The high half counts the removals, so that a stale
  // compare-and-swap fails.
  __u64 head;
  __u64 padding[15];
};

// Only the ring's CPU writes it.
struct XdpRingState {
  __u64 position;     // The number of earlier blocks times kXdpBlockSize, plus the offset.
  __u64 frame_count;  // Of all records.
  __u64 drop_count;
  __u64 block_index;  // Of the open block. At first it is the CPU's number.
  __u64 padding[12];
};

struct XdpCaptureSettings {
  __u32 has_tunnel;
  __u32 discards_frames;
  __u32 needs_barrier;  // The CPU may reorder stores.
};
