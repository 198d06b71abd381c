#include "digest/digest_store.h"

#include <algorithm>
#include <bit>
#include <climits>
#include <deque>
#include <ranges>

#include "common/callback_guard.h"
#include "common/protocol_limits.h"
#include "digest/bucket_sealer.h"
#include "digest/bucket_search.h"
#include "digest/degraded_mode.h"
#include "digest/disk_search.h"
#include "digest/open_bucket.h"
#include "digest/protected_space.h"
#include "digest/segment_format.h"
#include "digest/sync_queue.h"

namespace bifrost {
namespace {

constexpr std::array kDirections = {wire::DIRECTION_IN, wire::DIRECTION_OUT};
// Nothing is recorded while open() reads filters. The others stay on disk until they expire.
constexpr size_t kMaxPreloadSize = 512 << 20;
constexpr size_t kFilterBitsPerPacket = 19;
// For this many sync intervals, a bucket that is not yet durable may exceed the memory limit.
constexpr int kEvictionGraceIntervalCount = 3;

size_t get_closed_bucket_bytes(const Bucket& bucket) {
  return sizeof(Bucket) + bucket.get_filter_size_bytes() +
         (bucket.destinations ? bucket.destinations->get_size_bytes() : 0) +
         (bucket.networks ? bucket.networks->get_size_bytes() : 0) +
         (bucket.protected_destinations ? bucket.protected_destinations->get_size_bytes() : 0);
}

struct DirectionState {
  std::unique_ptr<OpenBucket> open_bucket;
  uint64_t open_bucket_id = 0;
  TimePoint open_bucket_start;
  TimePoint previous_end;
  std::deque<std::shared_ptr<Bucket>> closed_buckets;  // Ordered by end. None is empty.
  Coverage coverage;
  Coverage unsaved_gaps;  // Added since the last rotation.
};

std::optional<std::vector<uint32_t>> list_networks(const Bucket& bucket) {
  if (bucket.is_staged()) return get_network_slots(bucket.areas);
  return bucket.networks ? std::optional(bucket.networks->get_slots()) : std::nullopt;
}

BucketDestinations list_destinations(const Bucket& bucket) {
  return {
      bucket.info,
      bucket.is_staged() ? get_destination_slots(bucket.areas) : bucket.destinations->get_slots(),
      list_networks(bucket)};
}

BucketDestinations list_protected_destinations(const Bucket& bucket) {
  std::vector<uint32_t> networks = *list_networks(bucket);
  std::erase_if(networks,
                [&](uint32_t slot) { return !bucket.protected_space->has_network(slot); });
  return {bucket.info,
          bucket.is_staged() ? get_protected_slots(bucket.areas)
                             : bucket.protected_destinations->get_slots(),
          std::move(networks), true};
}

class DigestStoreImpl final : public DigestStore {
 public:
  DigestStoreImpl(EventLoop& loop, std::shared_ptr<SegmentStore> segments, const std::string& link,
                  const DigestStoreOptions& options, TimePoint recovery_start,
                  RecoveredState recovered)
      : loop_(loop),
        options_(options),
        segments_(std::move(segments)),
        sync_queue_(loop, *segments_,
                    {link, options.sync_interval, recovered.sealed_through,
                     recovered.acknowledgment_hold_end},
                    [this] { enforce_memory_limit(); }),
        disk_search_(loop, segments_->get_file_system()),
        sealer_(loop, options.max_inline_seal_packet_count) {
    for (const Direction direction : kDirections) {
      restore_direction(direction, std::move(recovered.directions[direction]));
    }
    preload_filters(*segments_->get_file_system());
    closed_bytes_bound_ = get_memory_usage_bytes();
    const TimePoint now = loop.now();
    for (DirectionState& state : directions_) {
      state.open_bucket_start = state.previous_end = now;
      state.coverage.add_gap({wire::GAP_REASON_NOT_RECORDING, recovery_start, now});
    }
  }

  DigestWriter& add_writer(Direction direction) override {
    return directions_[direction].open_bucket->add_writer();
  }

  void remove_writer(Direction direction, const DigestWriter& writer) override {
    directions_[direction].open_bucket->remove_writer(writer);
  }

  void rotate_bucket(Direction direction, TimePoint next_start) override {
    DirectionState& state = directions_[direction];
    Bucket bucket = get_open_bucket(direction);
    StagedPackets staged = state.open_bucket->take_packets(generate_hash(), protected_space_);
    const TimePoint start = bucket.info.start;
    const TimePoint end = loop_.now();  // Read after the last append to the bucket.
    if (staged.dropped_count != 0) report_dropped_packets(direction, staged, start, end);
    state.open_bucket_id = loop_.generate_random();
    state.open_bucket_start = std::clamp(next_start, start, end);

    ClosedInterval interval{.direction = direction,
                            .start = start,
                            .end = end,
                            .previous_end = std::exchange(state.previous_end, end),
                            .next_start = state.open_bucket_start,
                            .gaps = std::exchange(state.unsaved_gaps, {})
                                        .get_gaps(end - kBucketLifetime, end + kBucketLifetime)};
    remove_expired_buckets(state);
    if (!staged.areas.empty()) {
      bucket.info.end = end;
      bucket.packet_count = staged.packet_count;
      bucket.areas = std::move(staged.areas);
      bucket.uncertain_flows = std::move(staged.uncertain_flows);
      interval.bucket = std::make_shared<Bucket>(std::move(bucket));
      state.closed_buckets.push_back(interval.bucket);
      seal_bucket(state, interval.bucket, staged.packet_count);
    }
    sync_queue_.push_interval(std::move(interval));
  }

  void add_gap(Direction direction, const CoverageGap& gap) override {
    CoverageGap valid_gap = gap;
    if (!(gap.lost_fraction >= 0 && gap.lost_fraction <= 1)) valid_gap.lost_fraction = 1;
    directions_[direction].coverage.add_gap(valid_gap);
    directions_[direction].unsaved_gaps.add_gap(valid_gap);
  }

  std::vector<CoverageGap> get_gaps(Direction direction, TimePoint start,
                                    TimePoint end) const override {
    const TimePoint horizon = get_expiry_horizon();
    if (end < horizon) return {{wire::GAP_REASON_EXPIRED, start, end}};
    const DirectionState& state = directions_[direction];
    auto gaps = state.coverage.get_gaps(std::max(start, horizon), end);
    if (const double dropped_fraction = state.open_bucket->get_dropped_fraction();
        dropped_fraction > 0 && end >= state.open_bucket_start) {
      gaps.push_back({wire::GAP_REASON_CAPTURE_DROPS, std::max(start, state.open_bucket_start), end,
                      dropped_fraction});
    }
    if (start < horizon) gaps.insert(gaps.begin(), {wire::GAP_REASON_EXPIRED, start, horizon});
    return gaps;
  }

  DigestLookupResult search_buckets(Direction direction, BucketSearch& search) const override {
    DigestLookupResult result;
    visit_buckets(direction, [&](const Bucket& bucket) {
      std::vector<uint32_t> candidates = search.select_candidates(bucket);
      if (candidates.empty()) return;
      if (auto indexes = search.select_uncertain(bucket, candidates); !indexes.empty()) {
        const size_t flow_count = bucket.uncertain_flows->size();
        result.uncertain_buckets.push_back({bucket.info, 0, std::move(indexes)});
        result.uncertain_buckets.back().bucket.uncertain_fraction =
            double(flow_count) / double(std::max(bucket.packet_count, flow_count));
      }
      if (bucket.is_in_memory()) {
        result.buckets.push_back(search.match_candidates(bucket, std::move(candidates)));
      } else {
        result.unread_buckets.push_back(bucket.info);
      }
    });
    return result;
  }

  void look_up_on_disk(Direction direction, wire::SampleBatch samples,
                       const TimeEstimate& reference, std::vector<BucketInfo> buckets,
                       std::function<void(DigestLookupResult)> on_done) override {
    const bool is_full = disk_search_.is_full();
    if (is_full) report_degraded_mode("read_queue_full", "a lookup skips the buckets on disk");
    DiskSearchRequest request{std::move(samples), reference};
    DigestLookupResult result;
    std::erase_if(buckets, [&](const BucketInfo& info) {
      const Bucket* bucket = is_full ? nullptr : find_durable_bucket(direction, info.id);
      if (bucket != nullptr) {
        request.buckets.push_back(*bucket);
      } else {
        result.unread_buckets.push_back(info);
      }
      return bucket == nullptr;
    });
    if (buckets.empty()) {
      post_while_alive([on_done = std::move(on_done), result] { on_done(result); });
      return;
    }
    request.on_done = [this, direction, buckets = std::move(buckets), result = std::move(result),
                       on_done = std::move(on_done)](auto bucket_results) mutable {
      for (size_t index = 0; index < buckets.size(); ++index) {
        if (bucket_results[index]) {
          result.buckets.push_back(std::move(*bucket_results[index]));
        } else {
          report_read_failure(direction, buckets[index], bucket_results[index].error());
          result.unread_buckets.push_back(buckets[index]);
        }
      }
      on_done(std::move(result));
    };
    disk_search_.push_request(std::move(request));
  }

  std::vector<BucketDestinations> get_destinations(
      Direction direction, TimePoint start, TimePoint end,
      std::optional<uint64_t> protected_space_id) const override {
    std::vector<BucketDestinations> result;
    visit_buckets(direction, [&](const Bucket& bucket) {
      if (!bucket.overlaps(start, end)) return;
      const bool has_space =
          bucket.protected_space && bucket.protected_space->get_id() == protected_space_id;
      result.push_back(has_space ? list_protected_destinations(bucket) : list_destinations(bucket));
    });
    return result;
  }

  void set_protected_space(std::shared_ptr<const ProtectedSpace> space) override {
    protected_space_ = std::move(space);
  }

  std::optional<TimePoint> get_sealed_through() const override {
    return sync_queue_.get_sealed_through();
  }

  PacketRate get_link_rate() const override { return options_.link_rate; }

  size_t get_memory_usage_bytes() const override {
    size_t usage = get_open_bucket_bytes();
    for (const DirectionState& state : directions_) {
      for (const auto& bucket : state.closed_buckets) usage += get_closed_bucket_bytes(*bucket);
    }
    return usage;
  }

 private:
  struct DirectedBucket {
    Direction direction;
    std::shared_ptr<Bucket> bucket;
  };

  TimePoint get_expiry_horizon() const { return loop_.now() - kBucketLifetime; }

  size_t get_open_bucket_bytes() const {
    size_t usage = 0;
    for (const DirectionState& state : directions_) {
      usage += state.open_bucket->get_memory_usage_bytes();
    }
    return usage;
  }

  size_t get_memory_limit() const {
    constexpr double kMinSealedBytes = 32 << 20;
    constexpr double kSealedBytesPerPps = 184;  // 76 buckets at 19.2 bits per packet.
    const double sealed_bytes = std::max(
        kMinSealedBytes, std::max(options_.link_rate, options_.max_rate).pps * kSealedBytesPerPps);
    return options_.memory_limit_bytes.value_or(static_cast<size_t>(sealed_bytes) +
                                                get_open_bucket_bytes());
  }

  // Thread-safe.
  void post_while_alive(std::function<void()> callback) {
    loop_.post(guard_.wrap_callback(std::move(callback)));
  }

  KeyedHash generate_hash() {
    std::array<uint64_t, sizeof(HashKey) / sizeof(uint64_t)> words{};
    for (uint64_t& word : words) word = loop_.generate_random();
    return {std::bit_cast<HashKey>(words), options_.hash_implementation};
  }

  void restore_direction(Direction direction, RecoveredDirection recovered) {
    DirectionState& state = directions_[direction];
    state.coverage = std::move(recovered.coverage);
    for (Bucket& bucket : recovered.buckets) {
      bucket.packet_count = size_t{bucket.location->size} * CHAR_BIT / kFilterBitsPerPacket;
      state.closed_buckets.push_back(std::make_shared<Bucket>(std::move(bucket)));
    }
    state.open_bucket_id = loop_.generate_random();
    const auto rotate_if_full = [this, direction, &state] {
      if (state.open_bucket->is_full()) rotate_bucket(direction, state.open_bucket_start);
    };
    state.open_bucket =
        std::make_unique<OpenBucket>(options_.link_rate, generate_hash(),
                                     [this, rotate_if_full] { post_while_alive(rotate_if_full); });
  }

  void preload_filters(FileSystem& file_system) {
    size_t usage = get_memory_usage_bytes();
    const std::vector<DirectedBucket> buckets = list_closed_buckets();
    for (const auto& [direction, bucket] : std::views::reverse(buckets)) {
      usage += bucket->location->size;
      if (usage > std::min(get_memory_limit(), kMaxPreloadSize)) return;
      if (auto filter = read_filter(file_system, *bucket->location)) {
        bucket->filter = std::move(*filter);
      } else {
        report_read_failure(direction, bucket->info, filter.error());
      }
    }
  }

  Bucket get_open_bucket(Direction direction) const {
    const DirectionState& state = directions_[direction];
    return {.info = {state.open_bucket_id, state.open_bucket_start, loop_.now()},
            .hash = state.open_bucket->get_hash(),
            .areas = state.open_bucket->get_areas(),
            .protected_space = state.open_bucket->get_protected_space(),
            .uncertain_flows = state.open_bucket->get_uncertain_flows(),
            .packet_count = state.open_bucket->get_packet_count()};
  }

  // Visits the buckets that have packets, oldest first.
  template <typename Visitor>
  void visit_buckets(Direction direction, const Visitor& visit) const {
    for (const auto& bucket : directions_[direction].closed_buckets) visit(*bucket);
    if (const Bucket open_bucket = get_open_bucket(direction); open_bucket.is_staged()) {
      visit(open_bucket);
    }
  }

  // Of both directions, oldest first.
  std::vector<DirectedBucket> list_closed_buckets() const {
    std::vector<DirectedBucket> buckets;
    for (const Direction direction : kDirections) {
      for (const auto& bucket : directions_[direction].closed_buckets) {
        buckets.push_back({direction, bucket});
      }
    }
    std::ranges::stable_sort(buckets, {}, [](const auto& entry) { return entry.bucket->info.end; });
    return buckets;
  }

  const Bucket* find_durable_bucket(Direction direction, uint64_t bucket_id) const {
    for (const auto& bucket : directions_[direction].closed_buckets) {
      if (bucket->info.id == bucket_id && bucket->location) return bucket.get();
    }
    return nullptr;
  }

  void seal_bucket(DirectionState& state, const std::shared_ptr<Bucket>& bucket,
                   size_t packet_count) {
    sealer_.seal_areas(bucket->areas, packet_count,
                       [this, &state, bucket](const SealedContents& contents) {
                         bucket->destinations = contents.destinations;
                         bucket->networks = contents.networks;
                         bucket->protected_destinations = contents.protected_destinations;
                         bucket->filter = contents.filter;
                         state.open_bucket->recycle_areas(std::exchange(bucket->areas, {}));
                         closed_bytes_bound_ += get_closed_bucket_bytes(*bucket);
                         enforce_memory_limit();
                         sync_queue_.schedule_write();
                       });
  }

  void remove_expired_buckets(DirectionState& state) {
    const TimePoint horizon = get_expiry_horizon();
    while (!state.closed_buckets.empty() && state.closed_buckets.front()->info.end < horizon) {
      state.closed_buckets.pop_front();
    }
    state.coverage.remove_gaps_before(horizon);
  }

  // Buckets become durable in order, so every durable filter is released before any is lost.
  void enforce_memory_limit() {
    const size_t memory_limit = get_memory_limit();
    if (closed_bytes_bound_ + get_open_bucket_bytes() <= memory_limit) return;
    size_t usage = get_memory_usage_bytes();
    closed_bytes_bound_ = usage;
    if (usage <= memory_limit) return;
    const TimePoint grace_start =
        loop_.now() - kEvictionGraceIntervalCount * options_.sync_interval;
    for (const auto& [direction, bucket] : list_closed_buckets()) {
      if (usage <= memory_limit) return;
      if (!bucket->filter) continue;
      if (!bucket->location) {
        if (bucket->info.end > grace_start || !sync_queue_.abandon_bucket(*bucket)) continue;
        evict_bucket(directions_[direction], bucket);
      }
      usage -= bucket->get_filter_size_bytes();
      bucket->filter = nullptr;
    }
  }

  void evict_bucket(DirectionState& state, const std::shared_ptr<Bucket>& bucket) {
    report_degraded_mode(
        "bucket_evicted",
        fmt::format("dropped a bucket that is not on disk to stay within memory_limit_bytes = {}",
                    get_memory_limit()));
    state.coverage.add_gap({wire::GAP_REASON_EVICTED, bucket->info.start, bucket->info.end});
    std::erase(state.closed_buckets, bucket);
  }

  void report_dropped_packets(Direction direction, const StagedPackets& staged, TimePoint start,
                              TimePoint end) {
    report_degraded_mode(
        "staging_full",
        fmt::format("dropped {} of {} packets; link_rate_pps is {}", staged.dropped_count,
                    staged.packet_count, options_.link_rate.pps));
    add_gap(direction, {wire::GAP_REASON_CAPTURE_DROPS, start, end,
                        static_cast<double>(staged.dropped_count) / staged.packet_count});
  }

  // The bucket is kept, because the failure may be transient.
  void report_read_failure(Direction direction, const BucketInfo& bucket, const Error& error) {
    report_degraded_mode("read_failed", error.message);
    directions_[direction].coverage.add_gap({wire::GAP_REASON_CORRUPT, bucket.start, bucket.end});
  }

  EventLoop& loop_;
  const DigestStoreOptions options_;
  const std::shared_ptr<SegmentStore> segments_;
  // An upper bound on the memory of the sealed buckets, which saves most scans of them.
  size_t closed_bytes_bound_ = 0;
  CallbackGuard guard_;
  std::array<DirectionState, kDirectionCount> directions_;
  SyncQueue sync_queue_;
  DiskSearch disk_search_;
  std::shared_ptr<const ProtectedSpace> protected_space_;
  BucketSealer sealer_;
};

}  // namespace

DigestLookupResult DigestStore::look_up(Direction direction, const SampleBatchView& samples,
                                        const TimeEstimate& reference) const {
  if (samples.empty()) return {};
  BucketSearch search(samples, reference);
  return search_buckets(direction, search);
}

Result<std::unique_ptr<DigestStore>> DigestStore::open(
    EventLoop& loop, const std::shared_ptr<FileSystem>& file_system,
    const DigestStoreOptions& options) {
  BIFROST_ASSIGN(auto segments, SegmentStore::open(loop, file_system, options.boot_id,
                                                   options.hash_implementation));
  return open(loop, std::move(segments), "", options);
}

std::unique_ptr<DigestStore> DigestStore::open(EventLoop& loop,
                                               std::shared_ptr<SegmentStore> segments,
                                               const std::string& link,
                                               const DigestStoreOptions& options) {
  const TimePoint recovery_start = loop.now();
  RecoveredState recovered = segments->take_recovered_state(link);
  return std::make_unique<DigestStoreImpl>(loop, std::move(segments), link, options, recovery_start,
                                           std::move(recovered));
}

}  // namespace bifrost
