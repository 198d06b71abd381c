// Remembers, for kBucketLifetime, which packets crossed a link in each direction.
//
// Packets are staged in an open bucket. rotate_bucket() seals it into a filter sized for its actual
// packet count and queues it for the segment log. All directions and links share that log, so that
// one fdatasync acknowledges them.
//
// Threading: every method runs on the loop's thread and none waits for the disk, except open().
// Only DigestWriter::append() may run on other threads. The store has no timer. Disk I/O goes
// through EventLoop::run_blocking(); a large bucket is sealed on a short-lived thread.
#pragma once

#include <functional>
#include <memory>
#include <optional>
#include <span>
#include <string>
#include <vector>

#include "common/enum_names.h"
#include "common/event_loop.h"
#include "common/packet_rate.h"
#include "common/transport.h"
#include "digest/bucket_info.h"
#include "digest/coverage.h"
#include "digest/digest_writer.h"
#include "digest/file_system.h"
#include "digest/keyed_hash.h"
#include "packet/sample_batch.h"

namespace bifrost {

struct DigestStoreOptions {
  // Per direction. Sizes the staging memory; faster traffic closes buckets early.
  PacketRate link_rate{50'000};
  // For both directions. Above it, older buckets are served from disk. The default holds the whole
  // bucket lifetime of `link_rate` packets per second.
  std::optional<size_t> memory_limit_bytes;
  // If it exceeds `link_rate`, the default memory limit holds this rate instead.
  PacketRate max_rate;

  // From read_boot_id(). Not needed with a SegmentStore.
  std::string boot_id;
  // Shortest time between syncs. It is 3 times as long while every bucket is empty.
  Duration sync_interval = 1s;
  // A larger bucket is sealed on a thread of its own, which calls EventLoop::post().
  size_t max_inline_seal_packet_count = 300'000;
  HashImplementation hash_implementation = detect_hash_implementation();
};

class BucketSearch;
class ProtectedSpace;
class SegmentStore;

struct DigestLookupResult {
  std::vector<BucketResult> buckets;  // Those with at least one trial, oldest first.
  // Buckets that may hold a sample but were not searched. Until they are, each is a gap for the
  // samples whose window overlaps it.
  std::vector<BucketInfo> unread_buckets;
  // The `matched_indexes` of these are the samples whose flows are uncertain in that bucket.
  std::vector<BucketResult> uncertain_buckets;
};

struct BucketDestinations {
  BucketInfo bucket;
  std::vector<uint32_t> slots;  // Increasing values of get_destination_slot().
  std::optional<std::vector<uint32_t>> network_slots;  // Absent for a recovered bucket.
  bool has_second_slots = false;  // `slots` also has those of hash_second_slot().
};

class DigestStore {
 public:
  // Recovers the buckets in `file_system`, which blocks. Damaged data becomes a gap and is not an
  // error. Recording starts at loop.now().
  static Result<std::unique_ptr<DigestStore>> open(EventLoop& loop,
                                                   const std::shared_ptr<FileSystem>& file_system,
                                                   const DigestStoreOptions& options);
  // The same for one of the links that share `segments`. `link` is as in a SegmentRecord.
  static std::unique_ptr<DigestStore> open(EventLoop& loop, std::shared_ptr<SegmentStore> segments,
                                           const std::string& link,
                                           const DigestStoreOptions& options);

  // Like a crash, drops what is not yet acknowledged. No callback runs afterward.
  virtual ~DigestStore() = default;

  // Create one per thread and direction, not per connection. It lives until remove_writer().
  virtual DigestWriter& add_writer(Direction direction) = 0;
  // Frees the spare staging memory of `writer`. What it has appended stays.
  virtual void remove_writer(Direction direction, const DigestWriter& writer) = 0;

  // Closes the open bucket now and opens one that starts at `next_start`. Every packet that
  // arrived before `next_start` must have been appended, or reported with add_gap(). Call it for
  // both directions in one callback every second, at a random phase so that probes stagger their
  // syncs. More frequent calls (every 100 ms) add buckets but no syncs. The store also closes a
  // bucket by itself at a packet count.
  virtual void rotate_bucket(Direction direction, TimePoint next_start) = 0;

  // Records a loss. It becomes durable with the open bucket, so report a gap that continues (a
  // disconnected input) before each rotation; overlapping reports merge.
  virtual void add_gap(Direction direction, const CoverageGap& gap) = 0;

  // Returns the gaps that overlap [start, end], clipped to it: those added, and downtime, expiry,
  // corruption and eviction. Call it after the lookup that it qualifies.
  virtual std::vector<CoverageGap> get_gaps(Direction direction, TimePoint start,
                                            TimePoint end) const = 0;

  // Searches each sample in the open, sealing and sealed buckets in memory that overlap
  // [t - window_before - reference.error, t + window_after + reference.error], where t is
  // reference.time minus its age. For samples with one destination, a bucket that saw nothing
  // toward it costs one bit test.
  DigestLookupResult look_up(Direction direction, const SampleBatchView& samples,
                             const TimeEstimate& reference) const;
  // The same. `search` decodes its samples once for any number of directions and stores.
  virtual DigestLookupResult search_buckets(Direction direction, BucketSearch& search) const = 0;

  // Searches the `unread_buckets` of an earlier look_up() with the same arguments. `on_done` runs
  // later, never during this call; a stalled disk delays it without bound. Its `unread_buckets`
  // are those that remain unsearched: the read queue was full, or get_gaps() now gives the reason.
  virtual void look_up_on_disk(Direction direction, wire::SampleBatch samples,
                               const TimeEstimate& reference, std::vector<BucketInfo> buckets,
                               std::function<void(DigestLookupResult)> on_done) = 0;

  // Lists the destinations of every bucket that overlaps [start, end] and has packets, whether it
  // is open, in memory, on disk or recovered. A bucket that was recorded with the space
  // `protected_space_id` lists only the destinations in it.
  virtual std::vector<BucketDestinations> get_destinations(
      Direction direction, TimePoint start, TimePoint end,
      std::optional<uint64_t> protected_space_id) const = 0;
  // Applies from each direction's next bucket.
  virtual void set_protected_space(std::shared_ptr<const ProtectedSpace> space) = 0;

  // The seal acknowledgment (P4): everything recorded before this time, in both directions,
  // survives a power loss. Absent until the first sync on an empty disk.
  virtual std::optional<TimePoint> get_sealed_through() const = 0;

  virtual size_t get_memory_usage_bytes() const = 0;
  // DigestStoreOptions::link_rate, which also sizes the probe's other tables.
  virtual PacketRate get_link_rate() const = 0;
};

}  // namespace bifrost
