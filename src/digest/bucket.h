// A bucket as the store holds it. It passes through these states:
//
//   open, sealing   `areas` is not empty
//   sealed          `filter` is set
//   durable         `location` is set as well
//   on disk         only `location` is set
#pragma once

#include <cstdint>
#include <memory>
#include <optional>

#include "digest/bucket_info.h"
#include "digest/destination_summary.h"
#include "digest/fingerprint_filter.h"
#include "digest/keyed_hash.h"
#include "digest/staging_area.h"
#include "digest/uncertain_flows.h"

namespace bifrost {

inline constexpr size_t kDirectionCount = 2;

struct FilterLocation {
  uint64_t segment_id = 0;
  uint64_t offset = 0;
  uint32_t size = 0;
  uint64_t checksum = 0;
};

struct Bucket {
  BucketInfo info;
  KeyedHash hash;
  StagingAreas areas;
  std::shared_ptr<const DestinationSummary> destinations;  // Set once sealed.
  std::shared_ptr<const DestinationSummary> networks;      // The same, but lost in a restart.
  // Null if the bucket was recorded without one, or before a restart.
  std::shared_ptr<const ProtectedSpace> protected_space;
  std::shared_ptr<const DestinationSummary> protected_destinations;  // Like `networks`.
  std::shared_ptr<const FingerprintFilter> filter;
  std::optional<FilterLocation> location;
  UncertainFlows uncertain_flows;
  size_t packet_count = 0;  // After a restart, an estimate from the filter's size.

  bool is_staged() const { return !areas.empty(); }
  bool is_in_memory() const { return is_staged() || filter != nullptr; }
  bool overlaps(TimePoint start, TimePoint end) const {
    return info.start <= end && start <= info.end;
  }
  size_t get_filter_size_bytes() const { return filter ? filter->get_bytes().size() : 0; }
};

}  // namespace bifrost
