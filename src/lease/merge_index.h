// Records in the event log which of a requester's incident identifiers its orders have listed
// together. A decision covers them all, also between two orders, and neither a rule's annotation
// nor a lease's status has them.
#pragma once

#include <deque>
#include <map>
#include <set>
#include <string>
#include <vector>

#include "common/event_log.h"
#include "common/token_bucket.h"
#include "lease/lease.h"

namespace bifrost {

class MergeIndex {
 public:
  MergeIndex(const Clock& clock, EventLog& event_log);

  // Records that each of `merged_ids` identifies the incident of `lease`. Those beyond the
  // requester's rate limit are left to a later call.
  void record_merges(const Lease& lease, const std::vector<std::string>& merged_ids);
  // Returns, sorted, the identifiers that were recorded together with `lease.incident_id`.
  std::vector<std::string> list_merged_ids(const Lease& lease) const;

 private:
  using IdPair = std::pair<std::string, std::string>;
  struct RequesterMerges {
    TokenBucket write_budget;
    std::set<IdPair> pairs;  // Each in both orders.
    std::deque<IdPair> eviction_order;
  };

  RequesterMerges& get_merges(Asn requester);
  static void add_pair(RequesterMerges& merges, const IdPair& pair);

  const Clock& clock_;
  EventLog& event_log_;
  std::map<Asn, RequesterMerges> requesters_;
};

}  // namespace bifrost
