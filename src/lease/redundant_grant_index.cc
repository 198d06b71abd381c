#include "lease/redundant_grant_index.h"

#include "lease/lease.h"

namespace bifrost {
namespace {

constexpr size_t kMaxIndexedGrantCount = 16'384;

}  // namespace

RedundantGrantIndex::RedundantGrantIndex(EventLog& event_log) {
  event_log.subscribe([this](const wire::Event& event) { apply_event(event); });
}

void RedundantGrantIndex::apply_event(const wire::Event& event) {
  if (!event.lease().is_first_record() || event.lease().leases_size() != 1) return;
  const wire::LeaseStatus& status = event.lease().leases(0);
  Record record{event.logical_time(), {event.writer_id(), event.sequence()}};
  const auto [original, is_new] = original_records_.try_emplace(
      {status.lease_id(), status.first_grant_id(), has_rule(status.state())}, record);
  if (is_new) {
    insertion_order_.push_back(original);
  } else {
    if (record < original->second) std::swap(record, original->second);
    redundant_event_ids_.push_back(record.second);
  }
  if (redundant_event_ids_.size() > kMaxIndexedGrantCount) redundant_event_ids_.pop_front();
  if (insertion_order_.size() > kMaxIndexedGrantCount) {
    original_records_.erase(insertion_order_.front());
    insertion_order_.pop_front();
  }
}

}  // namespace bifrost
