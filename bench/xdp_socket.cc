#include "bench/xdp_socket.h"

#include <net/if.h>
#include <sys/mman.h>

#include <cstring>

#include "capture/sockets.h"

namespace bifrost::bench {
namespace {

Result<std::shared_ptr<uint8_t>> map_socket_memory(size_t size, int flags, int descriptor,
                                                   off_t offset) {
  void* address =
      mmap(nullptr, size, PROT_READ | PROT_WRITE, flags | MAP_POPULATE, descriptor, offset);
  if (address == MAP_FAILED) return make_system_error("map", "the memory of an AF_XDP socket");
  return std::shared_ptr<uint8_t>(static_cast<uint8_t*>(address),
                                  [size](uint8_t* start) { munmap(start, size); });
}

}  // namespace

template <typename Entry>
Result<> XdpSocket::map_ring(const xdp_ring_offset& offsets, off_t page_offset,
                             Ring<Entry>& ring) const {
  BIFROST_ASSIGN(ring.memory, map_socket_memory(offsets.desc + kRingSize * sizeof(Entry),
                                                MAP_SHARED, socket_.get(), page_offset));
  ring.producer = reinterpret_cast<std::atomic<uint32_t>*>(ring.memory.get() + offsets.producer);
  ring.consumer = reinterpret_cast<std::atomic<uint32_t>*>(ring.memory.get() + offsets.consumer);
  ring.entries = reinterpret_cast<Entry*>(ring.memory.get() + offsets.desc);
  return {};
}

Result<std::unique_ptr<XdpSocket>> XdpSocket::open(const std::string& interface_name,
                                                   uint32_t queue_index, bool is_sender) {
  auto result = std::make_unique<XdpSocket>();
  const FileDescriptor& descriptor = result->socket_ =
      FileDescriptor(socket(AF_XDP, SOCK_RAW | SOCK_CLOEXEC, 0));
  if (!descriptor) return make_system_error("open", "an AF_XDP socket");
  const size_t size = size_t{is_sender ? kSendBatchSize : kRingSize} * kChunkSize;
  BIFROST_ASSIGN(result->chunks_, map_socket_memory(size, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0));
  xdp_umem_reg region;
  std::memset(&region, 0, sizeof(region));  // Newer kernels read the padding.
  region.addr = reinterpret_cast<uintptr_t>(result->chunks_.get());
  region.len = size;
  region.chunk_size = kChunkSize;
  BIFROST_TRY(set_socket_option(descriptor, SOL_XDP, XDP_UMEM_REG, "XDP_UMEM_REG", region));
  for (const int option :
       {XDP_UMEM_FILL_RING, XDP_UMEM_COMPLETION_RING, is_sender ? XDP_TX_RING : XDP_RX_RING}) {
    BIFROST_TRY(set_socket_option(descriptor, SOL_XDP, option, "of an AF_XDP ring", kRingSize));
  }
  xdp_mmap_offsets offsets{};
  socklen_t offsets_size = sizeof(offsets);
  getsockopt(descriptor.get(), SOL_XDP, XDP_MMAP_OFFSETS, &offsets, &offsets_size);
  BIFROST_TRY(result->map_ring(offsets.fr, XDP_UMEM_PGOFF_FILL_RING, result->fill_ring_));
  BIFROST_TRY(
      result->map_ring(offsets.cr, XDP_UMEM_PGOFF_COMPLETION_RING, result->completion_ring_));
  BIFROST_TRY(result->map_ring(is_sender ? offsets.tx : offsets.rx,
                               is_sender ? XDP_PGOFF_TX_RING : XDP_PGOFF_RX_RING,
                               result->frame_ring_));
  if (!is_sender) {
    for (uint32_t index = 0; index < kRingSize; ++index)
      result->fill_ring_[index] = uint64_t{index} * kChunkSize;
    *result->fill_ring_.producer = kRingSize;
  }
  const sockaddr_xdp address{AF_XDP, XDP_COPY, if_nametoindex(interface_name.c_str()), queue_index};
  if (bind(descriptor.get(), reinterpret_cast<const sockaddr*>(&address), sizeof(address)) != 0)
    return make_system_error("bind an AF_XDP socket to", interface_name);
  return result;
}

Result<> XdpSocket::send_batch(std::string_view frame, const std::function<void(uint8_t*)>& edit) {
  for (uint32_t index = 0; index < kSendBatchSize; ++index) {
    // The offsets within the chunks spread the frames over the cache's sets.
    const uint64_t offset = index * kChunkSize + index % 16 * 64;
    std::memcpy(chunks_.get() + offset, frame.data(), frame.size());
    edit(chunks_.get() + offset);
    frame_ring_[frame_count_++] = {offset, uint32_t(frame.size())};
  }
  *frame_ring_.producer = frame_count_;
  while (*frame_ring_.consumer != frame_count_) {
    if (sendto(socket_.get(), nullptr, 0, MSG_DONTWAIT, nullptr, 0) < 0 && errno != EAGAIN &&
        errno != EBUSY) {
      return make_system_error("send on", "an AF_XDP socket");
    }
    *completion_ring_.consumer = completion_ring_.producer->load();
  }
  return {};
}

size_t XdpSocket::receive_batch(std::span<ByteSpan> frames,
                                const std::function<void(std::span<const ByteSpan>)>& consume) {
  frames = frames.first(std::min<size_t>(frames.size(), *frame_ring_.producer - frame_count_));
  for (ByteSpan& frame : frames) {
    const xdp_desc descriptor = frame_ring_[frame_count_];
    frame = {chunks_.get() + descriptor.addr, descriptor.len};
    __builtin_prefetch(frame.data());
    fill_ring_[frame_count_++] = descriptor.addr;
  }
  consume(frames);
  *frame_ring_.consumer = frame_count_;
  *fill_ring_.producer = frame_count_ + kRingSize;
  return frames.size();
}

}  // namespace bifrost::bench
