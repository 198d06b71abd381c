// A manager's copy of one enforcer's lease table, with the indexes that keep the cost of a query or
// an order independent of the other leases.
#pragma once

#include "common/clock.h"
#include "lease/lease.h"
#include "lease/prefix_multimap.h"

namespace bifrost {

struct LeaseCopy {
  Lease lease;
  wire::LeaseStatus status;
  TimePoint expiry;
  bool has_link_moved = false;  // The link now has another enforcer, or none.
};

class LeaseCopies {
 public:
  using Map = std::map<std::string, LeaseCopy>;  // By lease id.

  void set_copy(LeaseCopy copy);
  void erase_copy(const std::string& lease_id);
  // Erases the copies of ended leases whose expiry has passed.
  void erase_ended_copies(TimePoint now);
  // `links` are those that the enforcer has now.
  void update_moved_links(const std::set<LinkId>& links);
  Map take_copies() { return std::exchange(*this, {}).copies_; }

  const Map& get_copies() const { return copies_; }
  const LeaseCopy* find_copy(const std::string& lease_id) const;
  // Of the leases whose owned prefix overlaps `prefix`.
  std::set<std::string> find_overlapping_ids(const Prefix& prefix) const {
    return ids_by_prefix_.find_overlapping(prefix);
  }
  std::set<std::string> find_incident_ids(Asn requester, const std::string& incident_id) const;
  size_t count_live_leases(Asn requester) const;

 private:
  Map copies_;
  PrefixMultimap<std::string> ids_by_prefix_;
  std::map<std::pair<Asn, std::string>, std::set<std::string>> ids_by_incident_;
  std::map<Asn, size_t> live_counts_;
  std::set<std::pair<TimePoint, std::string>> ended_expiries_;
};

}  // namespace bifrost
