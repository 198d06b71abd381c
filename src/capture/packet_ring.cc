#include "capture/packet_ring.h"

#include <linux/filter.h>
#include <linux/if_ether.h>
#include <linux/if_packet.h>
#include <net/if_arp.h>
#include <sys/mman.h>

#include <atomic>
#include <bit>
#include <cstring>
#include <ranges>

#include "capture/sockets.h"

namespace bifrost {
namespace {

// The kernel also hands over a block that is nearly empty, so a ring needs many to outlast a pause.
constexpr size_t kMinBlockSize = 16 << 10;
// An overloaded reader skips whole blocks, and its lag is a few times the interval between reads.
constexpr size_t kMaxBlockSize = 64 << 10;
constexpr size_t kTargetBlockCount = 256;
constexpr unsigned kBlockTimeoutMs = 10;
// For frames whose headers are known to be short, so that the ring holds more of them.
constexpr uint32_t kSnapshotLength = 512;

// Their records stay in the L1 cache until they are parsed.
constexpr size_t kFramesPerDispatch = 128;
// Each record gives the next one's offset, and another core has just written them.
constexpr size_t kPrefetchBytes = 2048;

// With PACKET_VNET_HDR, a struct virtio_net_hdr precedes each frame. <linux/virtio_net.h> does not
// compile as C++.
constexpr ptrdiff_t kVirtioHeaderSize = 10;
constexpr ptrdiff_t kVirtioGsoTypeOffset = 1;

constexpr int kHardwareTypeIp6Gre = 823;  // <net/if_arp.h> lacks ARPHRD_IP6GRE.
constexpr size_t kSllHeaderSize = 16;

Result<LinkType> to_link_type(int hardware_type, const std::string& interface_name) {
  switch (hardware_type) {
    case ARPHRD_ETHER:
    case ARPHRD_LOOPBACK:
      return LinkType::kEthernet;
    case ARPHRD_NONE:
    case ARPHRD_RAWIP:
      return LinkType::kRawIp;
    case ARPHRD_PPP:
    case ARPHRD_TUNNEL:
    case ARPHRD_TUNNEL6:
    case ARPHRD_SIT:
    case ARPHRD_IPGRE:
    case kHardwareTypeIp6Gre:
      return LinkType::kLinuxSll;
    default:
      return make_input_error("interface {} has the unsupported hardware type {}", interface_name,
                              hardware_type);
  }
}

// If a virtio_net_hdr cannot describe a packet's offload (SCTP; UDP before Linux 6.2), the kernel
// counts a drop but leaves a record in which tp_mac and tp_snaplen are the block's earlier content.
bool has_valid_frame(const tpacket3_hdr& header, size_t remaining_bytes) {
  return header.tp_mac >= TPACKET3_HDRLEN + kVirtioHeaderSize &&
         (header.tp_snaplen == std::min(header.tp_len, kSnapshotLength) ||
          header.tp_snaplen == std::min(header.tp_len, kMaxSnapshotLength)) &&
         size_t{header.tp_mac} + header.tp_snaplen <= remaining_bytes;
}

bool is_ready(tpacket_block_desc& block) {
  const std::atomic_ref status(block.hdr.bh1.block_status);
  return (status.load(std::memory_order_acquire) & TP_STATUS_USER) != 0;
}

const sockaddr_ll& get_link_address(const tpacket3_hdr& header) {
  return *reinterpret_cast<const sockaddr_ll*>(reinterpret_cast<const uint8_t*>(&header) +
                                               TPACKET_ALIGN(sizeof(tpacket3_hdr)));
}

// A tunnel's or PPP's frame may or may not include a link header, and its payload need not be IP.
// This writes the kernel's protocol into the 16 bytes that it reserves before the network header.
// A cooked socket would give the same, but no offload flag.
ByteSpan convert_to_sll(tpacket3_hdr& header) {
  const size_t end = size_t{header.tp_mac} + header.tp_snaplen;
  if (header.tp_net < TPACKET3_HDRLEN + kSllHeaderSize || header.tp_net > end) return {};
  auto* start = reinterpret_cast<uint8_t*>(&header);
  std::memcpy(start + header.tp_net - 2, &get_link_address(header).sll_protocol, 2);
  return {start + header.tp_net - kSllHeaderSize, start + end};
}

FlaggedFrame read_frame(const tpacket3_hdr& header) {
  const auto* start = reinterpret_cast<const uint8_t*>(&header);
  const sockaddr_ll& address = get_link_address(header);
  const uint8_t* bytes = start + header.tp_mac;
  const bool has_tag = (header.tp_status & TP_STATUS_VLAN_VALID) != 0;
  return {{bytes, header.tp_snaplen},
          {.stripped_vlan_id = uint16_t(has_tag ? header.hv1.tp_vlan_tci & 0x0fff : 0),
           .is_sent_by_host = address.sll_pkttype == PACKET_OUTGOING,
           .is_merged = bytes[kVirtioGsoTypeOffset - kVirtioHeaderSize] != 0}};
}

}  // namespace

Result<std::unique_ptr<PacketRing>> PacketRing::open(const CaptureInterface& interface,
                                                     const Options& options) {
  std::unique_ptr<PacketRing> ring(new PacketRing());
  const std::string& name = ring->interface_name_ = interface.get_name();
  BIFROST_ASSIGN(ring->link_type_, to_link_type(interface.get_hardware_type(), name));
  BIFROST_ASSIGN(ring->socket_, open_packet_socket(name));
  BIFROST_TRY(ring->attach_snapshot_filter(options));
  BIFROST_TRY(ring->map_ring(options.ring_bytes));
  BIFROST_TRY(bind_packet_socket(ring->socket_, interface.get_index(), ETH_P_ALL, name));
  return ring;
}

PacketRing::~PacketRing() {
  if (ring_ != nullptr) munmap(ring_, block_count_ * block_size_);
}

// Only IPv4, and TCP or UDP directly after an IPv6 header, get the short snapshot.
Result<> PacketRing::attach_snapshot_filter(const Options& options) {
  constexpr int kNextHeaderOffset = 6;
  auto program = std::to_array<sock_filter>({
      BPF_STMT(BPF_LD | BPF_W | BPF_ABS, uint32_t(SKF_AD_OFF + SKF_AD_PKTTYPE)),
      BPF_JUMP(BPF_JMP | BPF_JEQ | BPF_K, PACKET_OUTGOING, 1,
               uint8_t(options.ignores_received_frames ? 0 : 1)),
      BPF_STMT(BPF_RET | BPF_K, 0),
      BPF_STMT(BPF_LD | BPF_H | BPF_ABS, uint32_t(SKF_AD_OFF + SKF_AD_PROTOCOL)),
      BPF_JUMP(BPF_JMP | BPF_JEQ | BPF_K, ETH_P_IP, 4, 0),
      BPF_JUMP(BPF_JMP | BPF_JEQ | BPF_K, ETH_P_IPV6, 0, 4),
      BPF_STMT(BPF_LD | BPF_B | BPF_ABS, uint32_t(SKF_NET_OFF + kNextHeaderOffset)),
      BPF_JUMP(BPF_JMP | BPF_JEQ | BPF_K, IPPROTO_TCP, 1, 0),
      BPF_JUMP(BPF_JMP | BPF_JEQ | BPF_K, IPPROTO_UDP, 0, 1),
      BPF_STMT(BPF_RET | BPF_K, options.has_tunnel ? kMaxSnapshotLength : kSnapshotLength),
      BPF_STMT(BPF_RET | BPF_K, kMaxSnapshotLength),
  });
  return set_socket_option(socket_, SOL_SOCKET, SO_ATTACH_FILTER, "SO_ATTACH_FILTER",
                           sock_fprog{program.size(), program.data()});
}

Result<> PacketRing::map_ring(size_t ring_bytes) {
  BIFROST_TRY(
      set_socket_option(socket_, SOL_PACKET, PACKET_VERSION, "PACKET_VERSION", int{TPACKET_V3}));
  BIFROST_TRY(set_socket_option(socket_, SOL_PACKET, PACKET_VNET_HDR, "PACKET_VNET_HDR", 1));
  block_size_ =
      std::clamp(std::bit_floor(ring_bytes / kTargetBlockCount), kMinBlockSize, kMaxBlockSize);
  block_count_ = ring_bytes / block_size_;
  // TPACKET_V3 packs frames of any size into a block, but still validates the frame geometry.
  const tpacket_req3 request{.tp_block_size = unsigned(block_size_),
                             .tp_block_nr = unsigned(block_count_),
                             .tp_frame_size = unsigned(block_size_),
                             .tp_frame_nr = unsigned(block_count_),
                             .tp_retire_blk_tov = kBlockTimeoutMs};
  BIFROST_TRY(set_socket_option(socket_, SOL_PACKET, PACKET_RX_RING, "PACKET_RX_RING", request));
  void* memory = mmap(nullptr, block_count_ * block_size_, PROT_READ | PROT_WRITE, MAP_SHARED,
                      socket_.get(), 0);
  if (memory == MAP_FAILED) return make_system_error("map the packet ring of", interface_name_);
  ring_ = static_cast<uint8_t*>(memory);
  return {};
}

Result<uint16_t> PacketRing::join_fanout_group(FanoutMode mode, std::optional<uint16_t> group_id) {
  const uint32_t type = (mode == FanoutMode::kByQueue ? PACKET_FANOUT_CBPF : PACKET_FANOUT_CPU) |
                        PACKET_FANOUT_FLAG_ROLLOVER | (group_id ? 0 : PACKET_FANOUT_FLAG_UNIQUEID);
  uint32_t value = type << 16 | group_id.value_or(0);
  BIFROST_TRY(set_socket_option(socket_, SOL_PACKET, PACKET_FANOUT, "PACKET_FANOUT", value));
  if (mode == FanoutMode::kByQueue) {
    // The mapping is 0 unless the driver has recorded its queue, which veth does not.
    auto program = std::to_array<sock_filter>({
        BPF_STMT(BPF_LD | BPF_W | BPF_ABS, uint32_t(SKF_AD_OFF + SKF_AD_QUEUE)),
        BPF_JUMP(BPF_JMP | BPF_JEQ | BPF_K, 0, 0, 1),
        BPF_STMT(BPF_LD | BPF_W | BPF_ABS, uint32_t(SKF_AD_OFF + SKF_AD_CPU)),
        BPF_STMT(BPF_RET | BPF_A, 0),
    });
    BIFROST_TRY(set_socket_option(socket_, SOL_PACKET, PACKET_FANOUT_DATA, "PACKET_FANOUT_DATA",
                                  sock_fprog{program.size(), program.data()}));
  }
  socklen_t size = sizeof(value);
  if (getsockopt(socket_.get(), SOL_PACKET, PACKET_FANOUT, &value, &size) != 0) {
    return make_system_error("read the fanout group of", interface_name_);
  }
  return uint16_t(value);
}

tpacket_block_desc& PacketRing::get_next_block(size_t offset) const {
  const size_t index = (next_block_index_ + offset) % block_count_;
  return *reinterpret_cast<tpacket_block_desc*>(ring_ + index * block_size_);
}

std::optional<uint32_t> PacketRing::consume_block(FrameDispatcher& dispatcher) {
  tpacket_block_desc& block = get_next_block();
  tpacket_hdr_v1& header = block.hdr.bh1;
  if (!is_ready(block)) return std::nullopt;
  const uint8_t* block_end = reinterpret_cast<uint8_t*>(&block) + header.blk_len;
  uint8_t* position = reinterpret_cast<uint8_t*>(&block) + header.offset_to_first_pkt;
  const uint8_t* prefetched_end = position;
  std::array<FlaggedFrame, kFramesPerDispatch> frames;
  for (size_t remaining_count = header.num_pkts; remaining_count > 0;) {
    const auto group = std::span(frames).first(std::min(remaining_count, frames.size()));
    for (FlaggedFrame& frame : group) {
      const uint8_t* const prefetch_limit =
          std::min<const uint8_t*>(position + kPrefetchBytes, block_end);
      for (; prefetched_end < prefetch_limit; prefetched_end += 64)
        __builtin_prefetch(prefetched_end, 1);
      auto& packet = *reinterpret_cast<tpacket3_hdr*>(position);
      frame = has_valid_frame(packet, block_end - position)
                  ? read_frame(packet)
                  : FlaggedFrame{.flags = {.is_merged = true}};
      if (link_type_ == LinkType::kLinuxSll && !frame.flags.is_merged)
        frame.bytes = convert_to_sll(packet);
      packet.tp_mac = 0;  // Invalidates this record for the next use of the block.
      position += packet.tp_next_offset;
    }
    dispatcher.dispatch_frames(group, link_type_);
    remaining_count -= group.size();
  }
  return skip_block();
}

size_t PacketRing::count_ready_blocks() const {
  // The ready blocks are consecutive, and reading a status is a cache miss.
  const auto offsets = std::views::iota(size_t{0}, block_count_);
  if (!is_ready(get_next_block())) return 0;
  return std::ranges::partition_point(
             offsets, [this](size_t offset) { return is_ready(get_next_block(offset)); }) -
         offsets.begin();
}

// Unread records stay valid, which would cost a cache miss each to undo. If the kernel later leaves
// an incomplete record in one's place, its old frame is read again.
uint32_t PacketRing::skip_block() {
  tpacket_hdr_v1& header = get_next_block().hdr.bh1;
  // For consume_open_block(): the kernel resets the count only when it reopens the block.
  const uint32_t frame_count = std::exchange(header.num_pkts, 0);
  std::atomic_ref(header.block_status).store(TP_STATUS_KERNEL, std::memory_order_release);
  next_block_index_ = (next_block_index_ + 1) % block_count_;
  return frame_count;
}

// The kernel does not publish the records of that block.
bool PacketRing::consume_open_block(FrameDispatcher& /*dispatcher*/) {
  return std::atomic_ref(get_next_block().hdr.bh1.num_pkts).load(std::memory_order_acquire) == 0;
}

PacketRing::Statistics PacketRing::take_statistics() {
  tpacket_stats_v3 statistics{};
  socklen_t size = sizeof(statistics);
  getsockopt(socket_.get(), SOL_PACKET, PACKET_STATISTICS, &statistics, &size);
  return {statistics.tp_packets, statistics.tp_drops};
}

}  // namespace bifrost
