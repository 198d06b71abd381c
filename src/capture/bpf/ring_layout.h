// The memory that capture.c shares with XdpRing. Each CPU has a ring of blocks, so a ring has one
// writer, which needs no atomic operation. A block holds whole records, each a multiple of a cache
// line: a 32-bit size and then the frame's first bytes.
#pragma once

#include <linux/types.h>

enum {
  kXdpLineSize = 64,
  kXdpRecordHeaderSize = 4,
  kXdpShortSnapshotLength = kXdpLineSize - kXdpRecordHeaderSize,
  kXdpMaxSnapshotLength = 9728,
  kXdpBlockSize = 32 << 10,
  kXdpBlockDataSize = kXdpBlockSize - kXdpLineSize,
};

struct XdpBlock {
  __u8 data[kXdpBlockDataSize];
  // Valid once the writer's position is past the block.
  __u64 end_offset;
  __u64 end_frame_count;  // XdpRingState::frame_count after the block's last record.
  __u64 padding[6];
};

// The writer's and the reader's fields are two cache lines apart, as the hardware fetches pairs.
struct XdpRingState {
  __u64 position;     // The number of the open block times kXdpBlockSize, plus the offset in it.
  __u64 frame_count;  // Of all records.
  __u64 drop_count;
  __u64 writer_padding[13];
  __u64 released_block_count;
  __u64 reader_padding[15];
};

struct XdpCaptureSettings {
  __u32 block_count;  // Of one ring. A power of two.
  __u32 has_tunnel;
  __u32 discards_frames;
  __u32 needs_barrier;  // The CPU may reorder stores.
};
