// Turns the frame of a test run into a new SYN, and passes it to another XDP program. A test run
// repeats that without a pause, as a driver does under a flood.
#include "syn_generator.h"

#include <linux/bpf.h>
#include <linux/if_ether.h>
// These need the kernel's types.
#include <bpf/bpf_endian.h>
#include <bpf/bpf_helpers.h>

struct {
  __uint(type, BPF_MAP_TYPE_PROG_ARRAY);
  __type(key, __u32);
  __type(value, __u32);
  __uint(max_entries, 1);
} target SEC(".maps");

struct SynGenerator generator;  // The whole map ".bss".

// The offsets are those of the source's random word, the destination's network and the TCP header.
// The generator's state is in the sequence and acknowledgment numbers.
static __always_inline void randomize_syn(struct xdp_md* context, int source_offset,
                                          int network_offset, int tcp_offset) {
  __u8* header = (__u8*)(long)context->data + ETH_HLEN;
  if (header + tcp_offset + 12 > (__u8*)(long)context->data_end) return;
  __u64* state = (__u64*)(header + tcp_offset + 4);
  *state = *state * 6364136223846793005ULL + 1442695040888963407ULL;
  const __u64 bits = (*state ^ *state >> 32) * 0xd6e8feb86659fd93ULL;
  const __u32 index =
      generator.first_destination_index + ((*state >> 32) * generator.destination_count >> 32);
  *(__u32*)(header + source_offset) = bits >> 32;
  *(__u16*)(header + tcp_offset) = bits >> 16;
  // One store, from which the processor can forward the limiter's load.
  __u32* last_word = (__u32*)(header + network_offset - 1);
  *last_word = (*last_word & 0xff0000ff) | (__u32)bpf_htons(get_destination_network(index)) << 8;
}

SEC("xdp.frags")
int generate_syn(struct xdp_md* context) {
  if (generator.is_ipv6) {
    randomize_syn(context, 10, 37, 40);
  } else {
    randomize_syn(context, 12, 17, 20);
  }
  bpf_tail_call_static(context, &target, 0);
  return XDP_ABORTED;
}

const char kLicense[] SEC("license") = "MIT";
