// A replica records a grant for which its log has no record, so two replicas can record the same
// one before they have replicated. Every replica takes the earlier record for the original.
#pragma once

#include <deque>
#include <map>
#include <string>
#include <tuple>

#include "common/event_log.h"
#include "lease/decision_log.h"

namespace bifrost {

class RedundantGrantIndex {
 public:
  explicit RedundantGrantIndex(EventLog& event_log);

  // Returns the latest events that repeat another one's record of a grant.
  const std::deque<EventId>& get_event_ids() const { return redundant_event_ids_; }

 private:
  using Grant = std::tuple<std::string, uint64_t, bool>;  // Lease id, first_grant_id, has_rule.
  using Record = std::pair<uint64_t, EventId>;            // With the logical time.

  void apply_event(const wire::Event& event);

  std::map<Grant, Record> original_records_;
  std::deque<std::map<Grant, Record>::iterator> insertion_order_;
  std::deque<EventId> redundant_event_ids_;
};

}  // namespace bifrost
