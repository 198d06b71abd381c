// An AF_XDP socket in copy mode, which is all that veth supports. As a sender it is the cheapest
// way to put frames on a chosen queue.
#pragma once

#include <linux/if_xdp.h>

#include <atomic>
#include <functional>
#include <memory>
#include <span>

#include "common/files.h"
#include "packet/byte_order.h"

namespace bifrost::bench {

class XdpSocket {
 public:
  static constexpr uint32_t kSendBatchSize = 32;  // The most that one system call sends.

  static Result<std::unique_ptr<XdpSocket>> open(const std::string& interface_name,
                                                 uint32_t queue_index, bool is_sender);

  int get_descriptor() const { return socket_.get(); }

  // Sends kSendBatchSize copies of `frame`, each after `edit` has changed it.
  Result<> send_batch(std::string_view frame, const std::function<void(uint8_t*)>& edit);
  // Passes up to `frames.size()` received frames to `consume`, and returns their number.
  size_t receive_batch(std::span<ByteSpan> frames,
                       const std::function<void(std::span<const ByteSpan>)>& consume);

 private:
  static constexpr uint32_t kRingSize = 8192;
  static constexpr uint32_t kChunkSize = 2048;

  template <typename Entry>
  struct Ring {
    Entry& operator[](uint32_t index) const { return entries[index % kRingSize]; }

    std::shared_ptr<uint8_t> memory;
    std::atomic<uint32_t>* producer = nullptr;
    std::atomic<uint32_t>* consumer = nullptr;
    Entry* entries = nullptr;
  };

  template <typename Entry>
  Result<> map_ring(const xdp_ring_offset& offsets, off_t page_offset, Ring<Entry>& ring) const;

  std::shared_ptr<uint8_t> chunks_;
  FileDescriptor socket_;
  Ring<uint64_t> fill_ring_;
  Ring<uint64_t> completion_ring_;
  Ring<xdp_desc> frame_ring_;
  uint32_t frame_count_ = 0;  // Sent or received.
};

}  // namespace bifrost::bench
