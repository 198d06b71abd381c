#include "lease/final_drop_counts.h"

#include "lease/lease.h"

namespace bifrost {
namespace {

constexpr size_t kMaxFinalDropCountEntries = 4096;

}  // namespace

void FinalDropCounts::add_status(const wire::LeaseStatus& status) {
  if (has_rule(status.state())) {
    if (const auto entry = counts_.find(status.lease_id()); entry != counts_.end()) {
      entry->second = 0;
    }
  } else if (status.dropped_packet_count() > 0) {
    set_count(status.lease_id(), status.dropped_packet_count());
  }
}

void FinalDropCounts::set_count(const std::string& lease_id, uint64_t count) {
  if (counts_.insert_or_assign(lease_id, count).second) insertion_order_.push_back(lease_id);
  if (insertion_order_.size() <= kMaxFinalDropCountEntries) return;
  counts_.erase(insertion_order_.front());
  insertion_order_.pop_front();
}

void FinalDropCounts::update_status(wire::LeaseStatus& status) const {
  const auto entry = counts_.find(status.lease_id());
  if (entry != counts_.end() && !has_rule(status.state()) &&
      entry->second > status.dropped_packet_count()) {
    status.set_dropped_packet_count(entry->second);
  }
}

}  // namespace bifrost
