#include "digest/open_bucket.h"

#include <algorithm>
#include <atomic>
#include <bit>
#include <set>

namespace bifrost {
namespace {

constexpr size_t kMinPartitionCount = 16;
// With more partitions, the cache lines being appended to no longer fit in the L1 cache.
constexpr size_t kMaxPartitionCount = 256;
// Below this bucket size, page faults take under a millisecond per bucket.
constexpr size_t kMinPrefaultedPacketCount = 500'000;
// One is open while the other is being sealed.
constexpr size_t kAreasPerWriter = 2;

// Leaves room for twice the link rate, so that an ordinary second fills one bucket.
size_t choose_partition_count(PacketRate link_rate) {
  return std::bit_ceil(static_cast<size_t>(std::clamp<double>(
      2 * link_rate.pps / kTargetPartitionSize, kMinPartitionCount, kMaxPartitionCount)));
}

UncertainFlows copy_flows(const std::set<uint32_t>& flows) {
  if (flows.empty()) return nullptr;
  return std::make_shared<const std::vector<uint32_t>>(flows.begin(), flows.end());
}

}  // namespace

// The state that the writers of one bucket share.
struct OpenBucket::Generation {
  explicit Generation(const KeyedHash& bucket_hash,
                      std::shared_ptr<const ProtectedSpace> space = nullptr)
      : hash(bucket_hash), protected_space(std::move(space)) {}

  const KeyedHash hash;
  const std::shared_ptr<const ProtectedSpace> protected_space;
  StagingAreas areas;
  std::set<uint32_t> uncertain_flows;
  alignas(64) std::atomic<size_t> packet_count = 0;
  std::atomic<size_t> dropped_count = 0;
};

class alignas(64) OpenBucket::Writer final : public DigestWriter {
 public:
  explicit Writer(OpenBucket& owner) : owner_(owner), generation_(owner.generation_.get()) {}

  void append(std::span<const DigestInput> inputs) override {
    if (inputs.empty()) return;
    const std::scoped_lock lock(mutex_);
    append_locked(inputs);
  }

  void append_uncertain(const DigestInput& input) override {
    const std::scoped_lock lock(mutex_);
    append_locked({&input, 1});
    const std::scoped_lock area_lock(owner_.area_mutex_);
    if (generation_->uncertain_flows.size() < kMaxUncertainFlowCount) {
      generation_->uncertain_flows.insert(hash_uncertain_flow(input));
    } else {
      ++generation_->dropped_count;
    }
  }

  void set_generation(Generation& generation) {
    const std::scoped_lock lock(mutex_);
    generation_ = &generation;
    area_ = nullptr;
  }

 private:
  void append_locked(std::span<const DigestInput> inputs) {
    const size_t previous_count =
        generation_->packet_count.fetch_add(inputs.size(), std::memory_order_relaxed);
    const size_t packet_count = previous_count + inputs.size();
    const size_t full_count = owner_.partition_count_ * kTargetPartitionSize;
    if (previous_count < full_count && packet_count >= full_count) owner_.on_full_();
    if (packet_count > owner_.partition_count_ * kMaxMeanPartitionSize) {
      generation_->dropped_count += inputs.size();
      return;
    }
    if (area_ == nullptr) area_ = &owner_.acquire_area(*generation_);
    area_->append(generation_->hash, inputs);
  }

  OpenBucket& owner_;
  std::mutex mutex_;  // Contended only by set_generation().
  Generation* generation_;
  StagingArea* area_ = nullptr;
};

OpenBucket::OpenBucket(PacketRate link_rate, const KeyedHash& hash, std::function<void()> on_full)
    : partition_count_(choose_partition_count(link_rate)),
      expected_packet_count_(
          std::clamp<double>(link_rate.pps, 0, partition_count_ * kTargetPartitionSize)),
      on_full_(std::move(on_full)),
      generation_(std::make_unique<Generation>(hash)) {}

OpenBucket::~OpenBucket() = default;

DigestWriter& OpenBucket::add_writer() {
  if (expected_packet_count_ >= kMinPrefaultedPacketCount) {
    const std::scoped_lock lock(area_mutex_);
    for (size_t index = 0; index < kAreasPerWriter; ++index)
      spare_areas_.push_back(create_area(expected_packet_count_));
  }
  return *writers_.emplace_back(std::make_unique<Writer>(*this));
}

void OpenBucket::remove_writer(const DigestWriter& writer) {
  std::erase_if(writers_, [&](const auto& each) { return each.get() == &writer; });
  const std::scoped_lock lock(area_mutex_);
  for (; spare_areas_.size() > kAreasPerWriter * writers_.size(); --area_count_)
    spare_areas_.pop_back();
}

const KeyedHash& OpenBucket::get_hash() const {
  return generation_->hash;
}

const std::shared_ptr<const ProtectedSpace>& OpenBucket::get_protected_space() const {
  return generation_->protected_space;
}

size_t OpenBucket::get_packet_count() const {
  return generation_->packet_count;
}

bool OpenBucket::is_full() const {
  return generation_->packet_count >= partition_count_ * kTargetPartitionSize;
}

double OpenBucket::get_dropped_fraction() const {
  const size_t dropped_count = generation_->dropped_count;
  return dropped_count == 0 ? 0 : static_cast<double>(dropped_count) / generation_->packet_count;
}

StagingAreas OpenBucket::get_areas() const {
  const std::scoped_lock lock(area_mutex_);
  return generation_->areas;
}

UncertainFlows OpenBucket::get_uncertain_flows() const {
  const std::scoped_lock lock(area_mutex_);
  return copy_flows(generation_->uncertain_flows);
}

StagedPackets OpenBucket::take_packets(const KeyedHash& next_hash,
                                       std::shared_ptr<const ProtectedSpace> next_space) {
  const auto closed =
      std::exchange(generation_, std::make_unique<Generation>(next_hash, std::move(next_space)));
  for (const auto& writer : writers_) writer->set_generation(*generation_);
  return {std::move(closed->areas), closed->packet_count, closed->dropped_count,
          copy_flows(closed->uncertain_flows)};
}

void OpenBucket::recycle_areas(StagingAreas areas) {
  for (auto& area : areas) {
    area->clear();
    const std::scoped_lock lock(area_mutex_);
    if (spare_areas_.size() < kAreasPerWriter * writers_.size()) {
      spare_areas_.push_back(std::move(area));
    } else {
      --area_count_;
    }
  }
}

size_t OpenBucket::get_memory_usage_bytes() const {
  const std::scoped_lock lock(area_mutex_);
  return area_count_ * (sizeof(StagingArea) + expected_packet_count_ * sizeof(uint32_t));
}

std::shared_ptr<StagingArea> OpenBucket::create_area(size_t prefaulted_packet_count) {
  ++area_count_;
  return std::make_shared<StagingArea>(partition_count_, prefaulted_packet_count);
}

StagingArea& OpenBucket::acquire_area(Generation& generation) {
  const std::scoped_lock lock(area_mutex_);
  // Prefaulting would stop this capture thread, and through the lock the others, for up to 30 ms.
  if (spare_areas_.empty()) spare_areas_.push_back(create_area(0));
  spare_areas_.back()->set_protected_space(generation.protected_space);
  generation.areas.push_back(std::move(spare_areas_.back()));
  spare_areas_.pop_back();
  return *generation.areas.back();
}

}  // namespace bifrost
