#include "capture/packet_ring.h"

#include <arpa/inet.h>
#include <linux/filter.h>
#include <linux/if_ether.h>
#include <linux/if_packet.h>
#include <net/if.h>
#include <net/if_arp.h>
#include <sys/ioctl.h>
#include <sys/mman.h>

#include <atomic>
#include <bit>
#include <cstring>

#include "capture/sockets.h"

namespace bifrost {
namespace {

// The kernel also hands over a block that is nearly empty, so a ring needs many to outlast a pause.
constexpr size_t kMinBlockSize = 16 << 10;
constexpr size_t kMaxBlockSize = 256 << 10;
constexpr size_t kTargetBlockCount = 256;
constexpr unsigned kBlockTimeoutMs = 10;
// For frames whose headers are known to be short, so that the ring holds more of them.
constexpr uint32_t kSnapshotLength = 512;
// IPv6 extension headers can fill a packet. The margin is for link headers and a tunnel.
constexpr uint32_t kMaxSnapshotLength = kMaxJumboPacketSize + kSnapshotLength;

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

Result<ifreq> query_interface(const FileDescriptor& socket, const std::string& interface_name,
                              unsigned long operation) {
  ifreq request{};
  if (interface_name.size() >= IFNAMSIZ) {
    return make_input_error("interface name {} exceeds {} characters", interface_name,
                            IFNAMSIZ - 1);
  }
  interface_name.copy(request.ifr_name, IFNAMSIZ - 1);
  if (ioctl(socket.get(), operation, &request) == 0) return request;
  return make_system_error("query the interface", interface_name);
}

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

Result<std::unique_ptr<PacketRing>> PacketRing::open(const std::string& interface_name,
                                                     size_t ring_bytes, bool is_promiscuous,
                                                     bool has_tunnel) {
  std::unique_ptr<PacketRing> ring(new PacketRing());
  ring->interface_name_ = interface_name;
  // Protocol 0 receives nothing until bind(), so no other interface's frames enter the ring.
  ring->socket_ = FileDescriptor(socket(AF_PACKET, SOCK_RAW | SOCK_CLOEXEC, 0));
  if (!ring->socket_) {
    return make_system_error("open a packet socket, which needs CAP_NET_RAW, for", interface_name);
  }
  BIFROST_ASSIGN(const ifreq index, query_interface(ring->socket_, interface_name, SIOCGIFINDEX));
  BIFROST_ASSIGN(const ifreq hardware,
                 query_interface(ring->socket_, interface_name, SIOCGIFHWADDR));
  BIFROST_ASSIGN(ring->link_type_, to_link_type(hardware.ifr_hwaddr.sa_family, interface_name));
  ring->interface_index_ = index.ifr_ifindex;
  BIFROST_TRY(ring->attach_snapshot_filter(has_tunnel));
  BIFROST_TRY(ring->map_ring(ring_bytes));
  if (is_promiscuous) {
    const packet_mreq membership{.mr_ifindex = index.ifr_ifindex, .mr_type = PACKET_MR_PROMISC};
    BIFROST_TRY(set_socket_option(ring->socket_, SOL_PACKET, PACKET_ADD_MEMBERSHIP,
                                  "PACKET_ADD_MEMBERSHIP", membership));
  }
  const sockaddr_ll address{
      .sll_family = AF_PACKET, .sll_protocol = htons(ETH_P_ALL), .sll_ifindex = index.ifr_ifindex};
  if (bind(ring->socket_.get(), reinterpret_cast<const sockaddr*>(&address), sizeof(address)) !=
      0) {
    return make_system_error("bind a packet socket to", interface_name);
  }
  return ring;
}

PacketRing::~PacketRing() {
  if (ring_ != nullptr) munmap(ring_, block_count_ * block_size_);
}

// Only IPv4, and TCP or UDP directly after an IPv6 header, get the short snapshot.
Result<> PacketRing::attach_snapshot_filter(bool has_tunnel) {
  constexpr int kNextHeaderOffset = 6;
  auto program = std::to_array<sock_filter>({
      BPF_STMT(BPF_LD | BPF_H | BPF_ABS, uint32_t(SKF_AD_OFF + SKF_AD_PROTOCOL)),
      BPF_JUMP(BPF_JMP | BPF_JEQ | BPF_K, ETH_P_IP, 4, 0),
      BPF_JUMP(BPF_JMP | BPF_JEQ | BPF_K, ETH_P_IPV6, 0, 4),
      BPF_STMT(BPF_LD | BPF_B | BPF_ABS, uint32_t(SKF_NET_OFF + kNextHeaderOffset)),
      BPF_JUMP(BPF_JMP | BPF_JEQ | BPF_K, IPPROTO_TCP, 1, 0),
      BPF_JUMP(BPF_JMP | BPF_JEQ | BPF_K, IPPROTO_UDP, 0, 1),
      BPF_STMT(BPF_RET | BPF_K, has_tunnel ? kMaxSnapshotLength : kSnapshotLength),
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

Result<uint16_t> PacketRing::join_fanout_group(std::optional<uint16_t> group_id) {
  // A flow hash would send a flood of identical packets to one thread.
  const uint32_t mode = PACKET_FANOUT_CPU | PACKET_FANOUT_FLAG_ROLLOVER |
                        (group_id ? 0 : PACKET_FANOUT_FLAG_UNIQUEID);
  uint32_t value = mode << 16 | group_id.value_or(0);
  BIFROST_TRY(set_socket_option(socket_, SOL_PACKET, PACKET_FANOUT, "PACKET_FANOUT", value));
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

bool PacketRing::consume_block(FrameDispatcher& dispatcher) {
  tpacket_block_desc& block = get_next_block();
  tpacket_hdr_v1& header = block.hdr.bh1;
  if (!is_ready(block)) return false;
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
  consumed_count_ += header.num_pkts;
  release_block();
  return true;
}

void PacketRing::release_block() {
  tpacket_hdr_v1& header = get_next_block().hdr.bh1;
  header.num_pkts = 0;  // For is_empty(): the kernel resets it only when it reopens the block.
  std::atomic_ref(header.block_status).store(TP_STATUS_KERNEL, std::memory_order_release);
  next_block_index_ = (next_block_index_ + 1) % block_count_;
}

size_t PacketRing::count_ready_blocks() const {
  size_t count = 0;
  while (count < block_count_ && is_ready(get_next_block(count))) ++count;
  return count;
}

// The records stay valid, which would cost a cache miss each to undo. If the kernel later leaves an
// incomplete record in one's place, its old frame is read again.
uint32_t PacketRing::skip_block() {
  const uint32_t frame_count = get_next_block().hdr.bh1.num_pkts;
  release_block();
  return frame_count;
}

bool PacketRing::is_empty() const {
  return std::atomic_ref(get_next_block().hdr.bh1.num_pkts).load(std::memory_order_acquire) == 0;
}

PacketRing::Statistics PacketRing::take_statistics() {
  tpacket_stats_v3 statistics{};
  socklen_t size = sizeof(statistics);
  getsockopt(socket_.get(), SOL_PACKET, PACKET_STATISTICS, &statistics, &size);
  return {statistics.tp_packets, statistics.tp_drops};
}

Result<> PacketRing::check_interface() const {
  int error = 0;
  socklen_t size = sizeof(error);
  getsockopt(socket_.get(), SOL_SOCKET, SO_ERROR, &error, &size);
  BIFROST_ASSIGN(const ifreq flags, query_interface(socket_, interface_name_, SIOCGIFFLAGS));
  if (error == 0 && (flags.ifr_flags & IFF_RUNNING) != 0) return {};
  return make_error(ErrorCode::kUnavailable, "the interface is down");
}

}  // namespace bifrost
