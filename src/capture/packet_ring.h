// One AF_PACKET socket with a TPACKET_V3 receive ring. The kernel fills the ring's blocks in order,
// and hands one over when it is full or a few milliseconds old.
#pragma once

#include "capture/capture_interface.h"

struct tpacket_block_desc;

namespace bifrost {

// IPv6 extension headers can fill a packet. The margin is for link headers and a tunnel.
inline constexpr uint32_t kMaxSnapshotLength = kMaxJumboPacketSize + 512;

enum class FanoutMode { kByQueue, kByCpu };

class PacketRing final : public FrameRing {
 public:
  struct Options {
    size_t ring_bytes = 0;
    bool has_tunnel = false;
    bool ignores_received_frames = false;
  };

  static Result<std::unique_ptr<PacketRing>> open(const CaptureInterface& interface,
                                                  const Options& options);
  ~PacketRing() override;

  const FileDescriptor& get_socket() const { return socket_; }

  // Joins the group `group_id`, or a new group, and returns the group's identifier.
  Result<uint16_t> join_fanout_group(FanoutMode mode, std::optional<uint16_t> group_id);

  std::optional<uint32_t> consume_block(FrameDispatcher& dispatcher) override;
  bool consume_open_block(FrameDispatcher& dispatcher) override;
  size_t count_ready_blocks() const override;
  uint32_t skip_block() override;
  Statistics take_statistics() override;

 private:
  PacketRing() = default;

  Result<> attach_snapshot_filter(const Options& options);
  Result<> map_ring(size_t ring_bytes);
  tpacket_block_desc& get_next_block(size_t offset = 0) const;

  std::string interface_name_;
  LinkType link_type_ = LinkType::kEthernet;
  FileDescriptor socket_;
  uint8_t* ring_ = nullptr;
  size_t block_size_ = 0;
  size_t block_count_ = 0;
  size_t next_block_index_ = 0;
};

}  // namespace bifrost
