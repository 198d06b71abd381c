// Recognizes a datagram that arrives twice, as it does behind a replicator. Every protocol has a
// sequence number, so no exporter sends the same records in the same bytes again.
#pragma once

#include <boost/unordered/unordered_flat_set.hpp>

#include "capture/sflow.h"

namespace bifrost {

class DuplicateFilter {
 public:
  // Returns false if `datagram` was also added within kMaxSflowDelay.
  bool add_datagram(ByteSpan datagram, TimePoint now) {
    if (now - kMaxSflowDelay >= rotation_time_ || hashes_.size() == kMaxHashCount) {
      older_hashes_ = std::exchange(hashes_, {});
      rotation_time_ = now;
    }
    const size_t hash = std::hash<std::string_view>()(to_string_view(datagram));
    return !older_hashes_.contains(hash) && hashes_.insert(hash).second;
  }

 private:
  static constexpr size_t kMaxHashCount = 8192;

  boost::unordered_flat_set<size_t> hashes_;
  boost::unordered_flat_set<size_t> older_hashes_;
  TimePoint rotation_time_ = TimePoint::min();
};

}  // namespace bifrost
