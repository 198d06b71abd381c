// The open bucket of one direction, and the writers that fill it. Each writer stages into an area
// of its own, so writers share only one counter update per batch. Areas are reused: faulting in new
// memory at the start of a flood would cost more than digesting it.
#pragma once

#include <functional>
#include <memory>
#include <mutex>
#include <vector>

#include "common/packet_rate.h"
#include "digest/digest_writer.h"
#include "digest/keyed_hash.h"
#include "digest/staging_area.h"
#include "digest/uncertain_flows.h"

namespace bifrost {

struct StagedPackets {
  StagingAreas areas;
  size_t packet_count = 0;  // Includes the dropped packets.
  size_t dropped_count = 0;
  UncertainFlows uncertain_flows;
};

// Every method runs on one thread; the writers may run on others.
class OpenBucket {
 public:
  // A writer's thread calls `on_full` once per bucket, when is_full() becomes true.
  OpenBucket(PacketRate link_rate, const KeyedHash& hash, std::function<void()> on_full);
  ~OpenBucket();

  DigestWriter& add_writer();
  void remove_writer(const DigestWriter& writer);

  const KeyedHash& get_hash() const;
  const std::shared_ptr<const ProtectedSpace>& get_protected_space() const;
  size_t get_packet_count() const;
  bool is_full() const;
  double get_dropped_fraction() const;
  // The areas that hold packets. Writers may still append to them.
  StagingAreas get_areas() const;
  UncertainFlows get_uncertain_flows() const;

  // Moves the writers to an empty bucket that uses `next_hash`, and returns what they had staged.
  StagedPackets take_packets(const KeyedHash& next_hash,
                             std::shared_ptr<const ProtectedSpace> next_space);
  // Takes back the areas of take_packets() once nothing reads them.
  void recycle_areas(StagingAreas areas);

  // An estimate: it assumes that each area has held one bucket at the link rate.
  size_t get_memory_usage_bytes() const;

 private:
  class Writer;
  struct Generation;

  std::shared_ptr<StagingArea> create_area(size_t prefaulted_packet_count);
  StagingArea& acquire_area(Generation& generation);

  const size_t partition_count_;
  const size_t expected_packet_count_;
  const std::function<void()> on_full_;
  std::vector<std::unique_ptr<Writer>> writers_;
  std::unique_ptr<Generation> generation_;

  mutable std::mutex area_mutex_;  // Guards the members below and the Generation's containers.
  StagingAreas spare_areas_;
  size_t area_count_ = 0;
};

}  // namespace bifrost
