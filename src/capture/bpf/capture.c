// Copies the start of each frame into the ring of its CPU. The probe's own parser reads the copy,
// so this program only decides how many bytes that needs, and copies a whole frame when in doubt.
#include <linux/bpf.h>
#include <linux/if_ether.h>
#include <linux/in.h>
#include <stdbool.h>
// These need the kernel's types.
#include <bpf/bpf_endian.h>
#include <bpf/bpf_helpers.h>

#include "../../xdp/stages.h"
#include "ring_layout.h"

enum {
  kMaxVlanTagCount = 2,
  kVlanTagSize = 4,
  kMaxPoolAttemptCount = 16,  // One fails only if another CPU changes the pool meanwhile.
  kIpv6SnapshotLength = 2 * kXdpLineSize - kXdpRecordHeaderSize,
};

// The probe creates these three.
struct {
  __uint(type, BPF_MAP_TYPE_ARRAY);
  __type(key, __u32);
  __type(value, struct XdpRingState);
  __uint(max_entries, 1);
} states SEC(".maps");

struct {
  __uint(type, BPF_MAP_TYPE_ARRAY);
  __type(key, __u32);
  __type(value, struct XdpBlock);
  __uint(max_entries, 1);
} blocks SEC(".maps");

struct {
  __uint(type, BPF_MAP_TYPE_ARRAY);
  __type(key, __u32);
  __type(value, struct XdpBlockPool);
  __uint(max_entries, 1);
} pool SEC(".maps");

struct {
  __uint(type, BPF_MAP_TYPE_PROG_ARRAY);
  __type(key, __u32);
  __type(value, __u32);
  __uint(max_entries, kXdpStageCount);
} stages SEC(".maps");

// Holds bifrost_capture. It is not pinned, so the kernel empties it when the probe ends, however it
// does. That frees the rings, and no frame is discarded for a probe that no longer reads it.
struct {
  __uint(type, BPF_MAP_TYPE_PROG_ARRAY);
  __type(key, __u32);
  __type(value, __u32);
  __uint(max_entries, 1);
} capturer SEC(".maps");

// The verifier removes the code that these constants exclude.
const volatile struct XdpCaptureSettings settings = {};

// `frame` has kXdpShortSnapshotLength bytes. The parser reads at most 20 bytes of an upper layer,
// except of an ICMP error or a tunnel.
static __always_inline __u64 choose_snapshot_length(const __u8* frame) {
  if (settings.has_tunnel) return kXdpMaxSnapshotLength;
#pragma unroll
  for (__u64 tag_count = 0; tag_count <= kMaxVlanTagCount; ++tag_count) {
    const __u8* header = frame + ETH_HLEN + tag_count * kVlanTagSize;
    const __u16 type = *(const __u16*)(header - 2);
    if (type == bpf_htons(ETH_P_IP)) {
      if (header[0] != 0x45 || header[9] == IPPROTO_ICMP) break;
      return kXdpShortSnapshotLength;
    }
    if (type == bpf_htons(ETH_P_IPV6)) {
      if (header[6] != IPPROTO_TCP && header[6] != IPPROTO_UDP) break;
      return kIpv6SnapshotLength;
    }
    if (type != bpf_htons(ETH_P_8021Q) && type != bpf_htons(ETH_P_8021AD)) break;
  }
  return kXdpMaxSnapshotLength;
}

static __always_inline struct XdpBlock* find_block(__u32 index) {
  return bpf_map_lookup_elem(&blocks, &index);
}

// Returns the index of a block that it has removed from the pool, or -1. The function is global, so
// that the verifier checks it once.
__noinline int take_free_block(void) {
  const __u32 zero = 0;
  struct XdpBlockPool* free_blocks = bpf_map_lookup_elem(&pool, &zero);
  if (!free_blocks) return -1;
  for (int count = 0; count < kMaxPoolAttemptCount; ++count) {
    const __u64 head = *(volatile __u64*)&free_blocks->head;
    struct XdpBlock* block = find_block(head);
    if (!block) return -1;
    const __u32 next_index = *(volatile __u64*)&block->next_index;
    if (next_index == kXdpNoBlock) {
      // Another CPU may have taken the block, and a reader may have released it since.
      if (*(volatile __u64*)&free_blocks->head == head) return -1;
    } else if (__sync_val_compare_and_swap(&free_blocks->head, head,
                                           ((head >> 32) + 1) << 32 | next_index) == head) {
      return (int)head;
    }
  }
  return -1;
}

static __always_inline void publish_position(struct XdpRingState* state, __u64 position) {
  if (settings.needs_barrier) {
    __sync_lock_test_and_set(&state->position, position);
  } else {
    barrier();
    *(volatile __u64*)&state->position = position;
  }
}

// Returns space for a record of up to `max_size` bytes, or null if the pool is empty.
static __always_inline __u8* reserve_record(struct XdpRingState* state, __u64 max_size) {
  const __u64 position = state->position;
  struct XdpBlock* block = find_block(state->block_index);
  if (!block) return NULL;
  __u64 offset = position % kXdpBlockSize;
  barrier_var(offset);
  if (offset <= kXdpBlockDataSize - max_size) return block->data + offset;
  const __u32 next_index = take_free_block();
  struct XdpBlock* next_block = find_block(next_index);
  if (!next_block) return NULL;
  block->end_offset = offset;
  block->end_frame_count = state->frame_count;
  block->next_index = state->block_index = next_index;
  publish_position(state, (position / kXdpBlockSize + 1) * kXdpBlockSize);
  return next_block->data;
}

static __always_inline void commit_record(struct XdpRingState* state, __u8* record, __u64 length) {
  *(__u32*)record = length;
  ++state->frame_count;
  const __u64 size = (kXdpRecordHeaderSize + length + kXdpLineSize - 1) & -(__u64)kXdpLineSize;
  publish_position(state, state->position + size);
}

// Returns false if the frame is lost.
static __always_inline bool copy_frame(struct xdp_md* context, struct XdpRingState* state) {
  const __u8* frame = (void*)(long)context->data;
  __u64 max_length = kXdpMaxSnapshotLength;
  if (frame + kXdpShortSnapshotLength <= (__u8*)(long)context->data_end) {
    max_length = choose_snapshot_length(frame);
    if (max_length == kXdpShortSnapshotLength) {
      __u8* record = reserve_record(state, kXdpLineSize);
      if (!record) return false;
      // memcpy() would move single bytes, because the compiler does not know the alignment.
      *(__u32*)(record + kXdpRecordHeaderSize) = *(const __u32*)frame;
#pragma unroll
      for (__u64 offset = sizeof(__u64); offset < kXdpLineSize; offset += sizeof(__u64))
        *(__u64*)(record + offset) = *(const __u64*)(frame + offset - kXdpRecordHeaderSize);
      commit_record(state, record, kXdpShortSnapshotLength);
      return true;
    }
  }
  // The verifier needs room for the largest record.
  __u8* record = reserve_record(state, kXdpMaxSnapshotLength + kXdpLineSize);
  __u64 length = bpf_xdp_get_buff_len(context);
  if (length > max_length) length = max_length;
  // The verifier of Linux 6.1 loses the bounds if the compiler combines these two tests.
  barrier_var(length);
  if (!record || length > kXdpMaxSnapshotLength) return false;
  barrier_var(length);
  if (length < ETH_HLEN) return false;
  if (bpf_xdp_load_bytes(context, 0, record + kXdpRecordHeaderSize, length) != 0) return false;
  commit_record(state, record, length);
  return true;
}

SEC("xdp.frags")
int bifrost_capture(struct xdp_md* context) {
  const __u32 cpu = bpf_get_smp_processor_id();
  struct XdpRingState* state = bpf_map_lookup_elem(&states, &cpu);
  if (state && !copy_frame(context, state)) ++state->drop_count;
  if (settings.discards_frames) return XDP_DROP;
  bpf_tail_call(context, &stages, kXdpLimiterStage);
  return XDP_PASS;
}

// The capture stage. A tail call returns only if its array has no program at the index.
SEC("xdp.frags")
int bifrost_entry(struct xdp_md* context) {
  bpf_tail_call(context, &capturer, 0);
  bpf_tail_call(context, &stages, kXdpLimiterStage);
  return XDP_PASS;
}

// The dispatcher of xdp/xdp_dispatcher.h.
SEC("xdp.frags")
int bifrost_stages(struct xdp_md* context) {
  bpf_tail_call(context, &stages, kXdpCaptureStage);
  bpf_tail_call(context, &stages, kXdpLimiterStage);
  return XDP_PASS;
}

const char kLicense[] SEC("license") = "MIT";
