// Extracts what a rule can match. For Ethernet, VLAN, MPLS and PPPoE frames it agrees with
// parse_packet(), with which probes count. The common
// headers are read in place; the others through helpers, which also reach non-linear data.
#pragma once

#include <linux/bpf.h>
#include <linux/if_ether.h>
#include <stdbool.h>
// These need the kernel's types.
#include <bpf/bpf_endian.h>
#ifdef __bpf__  // The fuzz target compiles this file as C++, with its own helpers.
#include <bpf/bpf_helpers.h>
#endif

enum {
  kMaxLinkHeaderCount = 32,
  kMaxExtensionHeaderCount = 1024,  // Of one step, which the verifier bounds.
  kExtensionHeaderStepCount = 8,    // Covers the largest IPv6 payload.
  kMaxDirectOffset = 0x3fff,
  kUpperLayerSize = 16,
  kVlanIdMask = 0x0fff,
  kFragmentHeader = 44,
};

struct Frame {
  void* context;
  bool is_tc;  // `context` is a __sk_buff, and otherwise an xdp_md.
  const __u8* data;
  const __u8* data_end;
};

struct Packet {
  __u64 source[2];  // Network order. IPv4 uses the first 4 bytes; the rest are zero.
  __u64 destination[2];
  __u64 header[2];   // Valid up to `header_size`.
  __u64 source_mac;  // In the first 6 bytes. The limiter sets it.
  __u32 offset;      // Of the next header to parse.
  __u32 length;      // From `offset` to the end of the IP packet.
  __u32 header_size;
  __u32 total_size;  // Of the IP packet.
  __u16 ether_type;  // Network order.
  __u16 vlan_id;     // Of the outer tag.
  __u8 protocol;
  __u8 ttl;
  bool is_ipv6;
  bool is_fragment;
  bool is_later_fragment;
  bool is_retransmission;  // According to a rule that has passed it.
};

static __always_inline bool load_bytes(const struct Frame* frame, __u32 offset, void* buffer,
                                       __u32 size) {
  return (frame->is_tc ? bpf_skb_load_bytes(frame->context, offset, buffer, size)
                       : bpf_xdp_load_bytes(frame->context, offset, buffer, size)) == 0;
}

// Returns a pointer into the frame or to `buffer`, or null if the frame is too short.
static __always_inline const __u8* get_bytes(const struct Frame* frame, __u64 offset, void* buffer,
                                             __u32 size) {
  barrier_var(offset);
  if (offset <= kMaxDirectOffset) {
    const __u8* start = frame->data + offset;
    if (start + size <= frame->data_end) return start;
  }
  // NOLINTNEXTLINE(modernize-use-nullptr): this file is C.
  return load_bytes(frame, offset, buffer, size) ? (const __u8*)buffer : NULL;
}

static __always_inline bool is_vlan_tag(__u16 ether_type) {
  return ether_type == bpf_htons(ETH_P_8021Q) || ether_type == bpf_htons(ETH_P_8021AD) ||
         ether_type == bpf_htons(ETH_P_QINQ1);
}

static __always_inline bool is_ip(__u16 ether_type) {
  return ether_type == bpf_htons(ETH_P_IP) || ether_type == bpf_htons(ETH_P_IPV6);
}

static __always_inline bool is_extension_header(__u8 type) {
  return type == 0 || type == 43 || type == kFragmentHeader || type == 60;
}

static __always_inline __u16 get_ether_type(__u8 first_ip_byte) {
  if (first_ip_byte >> 4 == 4) return bpf_htons(ETH_P_IP);
  return first_ip_byte >> 4 == 6 ? bpf_htons(ETH_P_IPV6) : 0;
}

// Skips VLAN tags, MPLS labels and a PPPoE session header.
static __always_inline void skip_link_headers(const struct Frame* frame, struct Packet* packet) {
  for (int count = 0; count < kMaxLinkHeaderCount; ++count) {
    const __u16 type = packet->ether_type;
    __u8 bytes[8];
    if (!load_bytes(frame, packet->offset, bytes, sizeof(bytes))) return;
    if (is_vlan_tag(type)) {
      packet->ether_type = bpf_htons(bytes[2] << 8 | bytes[3]);
    } else if (type == bpf_htons(ETH_P_MPLS_UC) || type == bpf_htons(ETH_P_MPLS_MC)) {
      if (bytes[2] & 1) packet->ether_type = get_ether_type(bytes[4]);
    } else if (type == bpf_htons(ETH_P_PPP_SES)) {
      if (bytes[6] == 0 && (bytes[7] == 0x21 || bytes[7] == 0x57)) {
        packet->ether_type = bpf_htons(bytes[7] == 0x21 ? ETH_P_IP : ETH_P_IPV6);
        packet->offset += 8;
      }
      return;
    } else {
      return;
    }
    packet->offset += 4;
  }
}

// An extension header that overruns the packet counts as the upper layer.
static __always_inline void skip_extension_headers(const struct Frame* frame,
                                                   struct Packet* packet) {
  for (int count = 0; count < kMaxExtensionHeaderCount; ++count) {
    __u8 bytes[4];
    if (!load_bytes(frame, packet->offset, bytes, sizeof(bytes))) return;
    const bool is_fragment_header = packet->protocol == kFragmentHeader;
    const __u32 size = is_fragment_header ? 8 : 8 * (bytes[1] + 1);
    if (size > packet->length) return;
    packet->protocol = bytes[0];
    packet->offset += size;
    packet->length -= size;
    if (is_fragment_header) {
      const __u16 field = bytes[2] << 8 | bytes[3];
      packet->is_fragment = (field & 0xfff9) != 0;
      packet->is_later_fragment = field >> 3 != 0;
    }
    if (packet->is_later_fragment || !is_extension_header(packet->protocol)) return;
  }
}

// The verifier checks a global function once, instead of once per path that reaches it. Its context
// must have one type, so each hook gets its own copy.
#define DEFINE_GLOBAL_STEP(step)                                               \
  __noinline int step##_xdp(struct xdp_md* context, struct Packet* packet) {   \
    const struct Frame frame = {context, false};                               \
    if (packet) step(&frame, packet);                                          \
    return 0;                                                                  \
  }                                                                            \
  __noinline int step##_tc(struct __sk_buff* context, struct Packet* packet) { \
    const struct Frame frame = {context, true};                                \
    if (packet) step(&frame, packet);                                          \
    return 0;                                                                  \
  }
#define CALL_GLOBAL_STEP(step, frame, packet)                              \
  ((frame)->is_tc ? step##_tc((struct __sk_buff*)(frame)->context, packet) \
                  : step##_xdp((struct xdp_md*)(frame)->context, packet))

DEFINE_GLOBAL_STEP(skip_link_headers)
DEFINE_GLOBAL_STEP(skip_extension_headers)

static __always_inline bool parse_ipv4(const struct Frame* frame, struct Packet* packet) {
  __u32 buffer[5];
  const __u8* header = get_bytes(frame, packet->offset, buffer, sizeof(buffer));
  if (!header || header[0] < 0x45 || header[0] > 0x4f) return false;
  const __u32 header_size = (header[0] & 0x0f) * 4;
  const __u32 total_length = bpf_ntohs(*(const __u16*)(header + 2));
  if (total_length < header_size) return false;
  const __u16 fragment_field = *(const __u16*)(header + 6);
  packet->is_fragment = (fragment_field & bpf_htons(0x3fff)) != 0;
  packet->is_later_fragment = (fragment_field & bpf_htons(0x1fff)) != 0;
  packet->ttl = header[8];
  packet->protocol = header[9];
  // Whole words, so that later loads are forwarded from these stores. The target is little-endian.
  packet->source[0] = *(const __u32*)(header + 12);
  packet->destination[0] = *(const __u32*)(header + 16);
  packet->offset += header_size;
  packet->length = total_length - header_size;
  packet->total_size = total_length;
  return true;
}

static __always_inline bool parse_ipv6(const struct Frame* frame, struct Packet* packet) {
  __u64 buffer[5];
  const __u8* header = get_bytes(frame, packet->offset, buffer, sizeof(buffer));
  if (!header || header[0] >> 4 != 6) return false;
  packet->is_ipv6 = true;
  packet->length = bpf_ntohs(*(const __u16*)(header + 4));
  packet->total_size = sizeof(buffer) + packet->length;
  packet->protocol = header[6];
  packet->ttl = header[7];
  for (int index = 0; index < 2; ++index) {
    packet->source[index] = ((const __u64*)header)[1 + index];
    packet->destination[index] = ((const __u64*)header)[3 + index];
  }
  packet->offset += sizeof(buffer);
  for (int step = 0; step < kExtensionHeaderStepCount; ++step) {
    if (packet->is_later_fragment || !is_extension_header(packet->protocol)) break;
    CALL_GLOBAL_STEP(skip_extension_headers, frame, packet);
  }
  return true;
}

// Parses up to the end of the IP headers. Returns false unless the frame holds an IP packet.
static __always_inline bool parse_network_layer(const struct Frame* frame, struct Packet* packet) {
  __u16 buffer[9];
  const __u16* ethernet = (const __u16*)get_bytes(frame, 0, buffer, sizeof(buffer));
  if (!ethernet) return false;
  packet->ether_type = ethernet[6];
  packet->offset = ETH_HLEN;
  if (is_vlan_tag(packet->ether_type)) {
    if (packet->vlan_id == 0) packet->vlan_id = bpf_ntohs(ethernet[7]) & kVlanIdMask;
    packet->ether_type = ethernet[8];
    packet->offset += 4;
  }
  if (!is_ip(packet->ether_type)) CALL_GLOBAL_STEP(skip_link_headers, frame, packet);
  if (packet->ether_type == bpf_htons(ETH_P_IP)) return parse_ipv4(frame, packet);
  return packet->ether_type == bpf_htons(ETH_P_IPV6) && parse_ipv6(frame, packet);
}

// Returns false if the frame ends before the bytes that its IP header announces.
static __always_inline bool parse_upper_layer(const struct Frame* frame, struct Packet* packet) {
  packet->header_size = packet->is_later_fragment ? 0 : packet->length;
  if (packet->length < kUpperLayerSize) {
    if (packet->length == 0) return true;
    __u64 last_index = packet->length - 1;  // Linux 6.1 cannot derive a lower bound from `!= 0`.
    barrier_var(last_index);
    return load_bytes(frame, packet->offset, packet->header, last_index % kUpperLayerSize + 1);
  }
  __u64 buffer[2];
  const __u64* header = (const __u64*)get_bytes(frame, packet->offset, buffer, sizeof(buffer));
  if (!header) return false;
  packet->header[0] = header[0];
  packet->header[1] = header[1];
  return true;
}
