// The drop counts of the latest leases that lost their rules. A status is not acknowledged, so an
// enforcer repeats these on each connection, and a manager keeps them in case it becomes the
// auditor.
#pragma once

#include <cstdint>
#include <deque>
#include <map>
#include <string>

#include "proto/lease.pb.h"

namespace bifrost {

class FinalDropCounts {
 public:
  // A status with a rule removes the count of the lease's previous rule.
  void add_status(const wire::LeaseStatus& status);
  void set_count(const std::string& lease_id, uint64_t count);
  // Raises the dropped_packet_count of a status without a rule to the final count.
  void update_status(wire::LeaseStatus& status) const;
  // By lease id. 0 for a lease that has a rule again.
  const std::map<std::string, uint64_t>& get_counts() const { return counts_; }

 private:
  std::map<std::string, uint64_t> counts_;
  std::deque<std::string> insertion_order_;
};

}  // namespace bifrost
