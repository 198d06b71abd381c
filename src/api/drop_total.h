// Sums the drops of leases from their statuses over time, each packet once.
#pragma once

#include <map>
#include <optional>
#include <set>
#include <string>
#include <tuple>

#include "proto/lease.pb.h"

namespace bifrost {

// Concurrent leases with the same match share one rule, and each of them reports its counter.
class DropTotal {
 public:
  // Call in the order of time.
  void add_status(const wire::LeaseStatus& status);
  // Absent if no status has a count.
  std::optional<uint64_t> sum_counts() const;

 private:
  std::map<std::tuple<std::string, int, std::string>, std::set<std::string>> holder_ids_;
  std::map<std::string, size_t> counter_indexes_;  // By lease id.
  std::map<size_t, uint64_t> counts_;              // One for each installation of a rule.
  std::map<uint64_t, size_t> indexes_by_counter_id_;
  std::set<size_t> identified_indexes_;
  size_t next_counter_index_ = 0;
};

}  // namespace bifrost
