// One AF_PACKET socket with a TPACKET_V3 receive ring. The kernel fills the ring's blocks in order,
// and hands one over when it is full or a few milliseconds old.
#pragma once

#include <memory>
#include <optional>
#include <string>

#include "capture/frame_dispatcher.h"
#include "common/files.h"

struct tpacket_block_desc;

namespace bifrost {

class PacketRing {
 public:
  struct Statistics {
    uint32_t packet_count = 0;  // Includes the dropped packets.
    uint32_t drop_count = 0;
  };

  static Result<std::unique_ptr<PacketRing>> open(const std::string& interface_name,
                                                  size_t ring_bytes, bool is_promiscuous,
                                                  bool has_tunnel);
  ~PacketRing();

  const FileDescriptor& get_socket() const { return socket_; }
  int get_interface_index() const { return interface_index_; }

  // Joins the group `group_id`, or a new group, and returns the group's identifier.
  Result<uint16_t> join_fanout_group(std::optional<uint16_t> group_id);

  // Dispatches the frames of the next block and releases it. Returns false if the kernel still
  // owns that block.
  bool consume_block(FrameDispatcher& dispatcher);
  // Returns the number of frames that were dispatched since the last call.
  uint64_t take_consumed_count() { return std::exchange(consumed_count_, 0); }
  // Of the blocks that consume_block() would return now.
  size_t count_ready_blocks() const;
  // Releases the next block, which must be ready, without reading it. Returns its number of frames.
  uint32_t skip_block();
  // True if the next block holds no packet yet.
  bool is_empty() const;

  // Returns the counts since the last call.
  Statistics take_statistics();
  // Fails if the interface has no carrier, or was down or removed at any time since open().
  Result<> check_interface() const;

 private:
  PacketRing() = default;

  Result<> attach_snapshot_filter(bool has_tunnel);
  Result<> map_ring(size_t ring_bytes);
  tpacket_block_desc& get_next_block(size_t offset = 0) const;
  void release_block();

  std::string interface_name_;
  int interface_index_ = 0;
  LinkType link_type_ = LinkType::kEthernet;
  FileDescriptor socket_;
  uint8_t* ring_ = nullptr;
  size_t block_size_ = 0;
  size_t block_count_ = 0;
  size_t next_block_index_ = 0;
  uint64_t consumed_count_ = 0;
};

}  // namespace bifrost
