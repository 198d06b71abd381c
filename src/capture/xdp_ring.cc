#include "capture/xdp_ring.h"

#include <bpf/libbpf.h>

#include "capture/packet_ring.h"
#include "xdp/bpf_objects.h"

namespace bifrost {
namespace {

static_assert(sizeof(XdpBlock) == kXdpBlockSize);
static_assert(uint32_t{kXdpMaxSnapshotLength} == kMaxSnapshotLength);

// Another core has just written the records.
constexpr size_t kRecordPrefetchBytes = 2048;

uint64_t load_shared(__u64& value) {
  return std::atomic_ref(value).load(std::memory_order_acquire);
}

Result<FileDescriptor> create_shared_array(const char* name, size_t value_size, size_t count) {
  BpfOptions<bpf_map_create_opts> options;
  options.map_flags = BPF_F_MMAPABLE;
  FileDescriptor map(
      bpf_map_create(BPF_MAP_TYPE_ARRAY, name, sizeof(uint32_t), value_size, count, &options));
  if (map) return map;
  return make_system_error(
      "create", fmt::format("XDP rings of {} bytes, which needs CAP_BPF", value_size * count));
}

}  // namespace

class XdpRingSet::View final : public FrameRing {
 public:
  View(std::shared_ptr<XdpRingSet> rings, size_t cpu, size_t reader_index)
      : rings_(std::move(rings)),
        reader_index_(reader_index),
        state_(rings_->states_.get()[cpu]),
        read_(rings_->read_states_[cpu]) {}

  std::optional<uint32_t> consume_block(FrameDispatcher& dispatcher) override {
    if (count_ready_blocks() == 0) return std::nullopt;
    const uint64_t frame_count = get_block().end_frame_count - read_.frame_count;
    dispatch_records(get_block().end_offset, dispatcher);
    skip_block();
    return frame_count;
  }

  bool consume_open_block(FrameDispatcher& dispatcher) override {
    if (!is_assigned()) return true;
    const uint64_t position = load_shared(state_.position);
    if (position / kXdpBlockSize != read_.position / kXdpBlockSize) return false;
    if (position != read_.position) dispatch_records(position % kXdpBlockSize, dispatcher);
    return true;
  }

  size_t count_ready_blocks() const override {
    if (!is_assigned()) return 0;
    return load_shared(state_.position) / kXdpBlockSize - read_.position / kXdpBlockSize;
  }

  uint32_t skip_block() override {
    const uint64_t end_count = get_block().end_frame_count;
    read_.position = (read_.position / kXdpBlockSize + 1) * kXdpBlockSize;
    rings_->release_block(std::exchange(read_.block_index, get_block().next_index));
    return end_count - std::exchange(read_.frame_count, end_count);
  }

  Statistics take_statistics() override {
    if (!is_assigned()) return {};
    const uint64_t drop_count = load_shared(state_.drop_count);
    const Statistics totals{load_shared(state_.frame_count) + drop_count, drop_count};
    const Statistics previous = std::exchange(read_.reported_totals, totals);
    return {totals.packet_count - previous.packet_count, totals.drop_count - previous.drop_count};
  }

 private:
  bool is_assigned() const {
    if (read_.reader_index == kNoReader) {
      if (load_shared(state_.position) == 0 && load_shared(state_.drop_count) == 0) return false;
      const std::lock_guard lock(rings_->assignment_mutex_);
      if (read_.reader_index == kNoReader)
        read_.reader_index = rings_->assigned_count_++ % rings_->reader_count_;
    }
    return read_.reader_index == reader_index_;
  }

  const XdpBlock& get_block() const { return rings_->blocks_.get()[read_.block_index]; }

  void dispatch_records(size_t end_offset, FrameDispatcher& dispatcher) {
    const uint8_t* const data = get_block().data;
    const uint8_t* const end = data + end_offset;
    const uint8_t* record = data + read_.position % kXdpBlockSize;
    read_.position += end - record;
    std::array<ByteSpan, PacketBatch::kCapacity> frames;
    while (record < end) {
      size_t count = 0;
      for (; record < end && count < frames.size(); ++count) {
        __builtin_prefetch(record + kRecordPrefetchBytes);
        uint32_t length = 0;
        std::memcpy(&length, record, sizeof(length));
        frames[count] = {record + kXdpRecordHeaderSize, length};
        record += kXdpLineSize;
        // As a branch, this lets the next record's load start before this one's has finished.
        for (size_t size = kXdpShortSnapshotLength; size < length; size += kXdpLineSize)
            [[unlikely]] {
          record += kXdpLineSize;
        }
      }
      dispatcher.dispatch_frames(std::span(frames).first(count), LinkType::kEthernet);
      read_.frame_count += count;
    }
  }

  const std::shared_ptr<XdpRingSet> rings_;
  const size_t reader_index_;
  XdpRingState& state_;
  ReadState& read_;
};

Result<std::shared_ptr<XdpRingSet>> XdpRingSet::create(size_t ring_bytes, size_t reader_count) {
  auto rings = std::make_shared<XdpRingSet>();
  const int cpu_count = libbpf_num_possible_cpus();
  if (cpu_count <= 0) return make_system_error("count", "the possible CPUs");
  rings->reader_count_ = reader_count;
  rings->read_states_ = std::vector<ReadState>(cpu_count);
  const size_t block_count = cpu_count + 1 + ring_bytes / kXdpBlockSize;
  BIFROST_ASSIGN(rings->blocks_map_, create_shared_array("blocks", sizeof(XdpBlock), block_count));
  BIFROST_ASSIGN(rings->states_map_,
                 create_shared_array("states", sizeof(XdpRingState), cpu_count));
  BIFROST_ASSIGN(rings->blocks_, map_array<XdpBlock>(rings->blocks_map_.get(), block_count));
  BIFROST_ASSIGN(rings->states_, map_array<XdpRingState>(rings->states_map_.get(), cpu_count));
  BIFROST_ASSIGN(rings->pool_map_, create_shared_array("pool", sizeof(XdpBlockPool), 1));
  BIFROST_ASSIGN(rings->pool_, map_array<XdpBlockPool>(rings->pool_map_.get(), 1));
  for (int cpu = 0; cpu < cpu_count; ++cpu)
    rings->states_.get()[cpu].block_index = rings->read_states_[cpu].block_index = cpu;
  rings->pool_->head = rings->last_free_index_ = cpu_count;
  for (size_t index = cpu_count + 1; index < block_count; ++index) rings->release_block(index);
  return rings;
}

void XdpRingSet::release_block(uint32_t index) {
  XdpBlock* const blocks = blocks_.get();
  blocks[index].next_index = kXdpNoBlock;
  std::atomic_ref(blocks[last_free_index_.exchange(index)].next_index)
      .store(index, std::memory_order_release);
}

std::vector<std::unique_ptr<FrameRing>> XdpRingSet::create_views(size_t reader_index) {
  std::vector<std::unique_ptr<FrameRing>> views;
  views.reserve(read_states_.size());
  for (size_t cpu = 0; cpu < read_states_.size(); ++cpu)
    views.push_back(std::make_unique<View>(shared_from_this(), cpu, reader_index));
  return views;
}

}  // namespace bifrost
