// The times of recent withdrawals, which reject the orders with an earlier nonce.
#pragma once

#include <map>
#include <set>
#include <string>

#include "common/clock.h"
#include "common/identifiers.h"

namespace bifrost {

class WithdrawalTombstones {
 public:
  using Key = std::pair<Asn, std::string>;  // Requester and lease id.

  void add_tombstone(const Key& key, TimePoint time, TimePoint now);
  bool contains(const Key& key) const { return tombstones_.contains(key); }
  // Returns an upper bound for an evicted tombstone, and TimePoint::min() for none.
  TimePoint get_time(const Key& key) const;

 private:
  std::map<Key, TimePoint> tombstones_;
  std::set<std::pair<TimePoint, Key>> order_;
  // Time of each requester's newest evicted tombstone; it applies to all of its leases.
  std::map<Asn, TimePoint> evicted_times_;
};

}  // namespace bifrost
