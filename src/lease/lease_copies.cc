#include "lease/lease_copies.h"

namespace bifrost {

void LeaseCopies::set_copy(LeaseCopy copy) {
  const std::string id = copy.lease.id;
  // The id determines the keys of these two indexes.
  if (const LeaseCopy* previous = find_copy(id)) {
    ended_expiries_.erase({previous->expiry, id});
    if (is_live(previous->status.state())) --live_counts_[copy.lease.requester];
  } else {
    ids_by_prefix_.insert(get_owned_prefix(copy.lease.match.filter), id);
    ids_by_incident_[{copy.lease.requester, copy.lease.incident_id}].insert(id);
  }
  if (is_live(copy.status.state())) {
    ++live_counts_[copy.lease.requester];
  } else {
    ended_expiries_.emplace(copy.expiry, id);
  }
  copies_.insert_or_assign(id, std::move(copy));
}

void LeaseCopies::erase_copy(const std::string& lease_id) {
  const auto node = copies_.extract(lease_id);
  if (!node) return;
  const Lease& lease = node.mapped().lease;
  ids_by_prefix_.erase(get_owned_prefix(lease.match.filter), lease.id);
  const auto incident = ids_by_incident_.find({lease.requester, lease.incident_id});
  incident->second.erase(lease.id);
  if (incident->second.empty()) ids_by_incident_.erase(incident);
  if (is_live(node.mapped().status.state())) --live_counts_[lease.requester];
  ended_expiries_.erase({node.mapped().expiry, lease.id});
}

void LeaseCopies::erase_ended_copies(TimePoint now) {
  while (!ended_expiries_.empty() && ended_expiries_.begin()->first <= now)
    erase_copy(std::string(ended_expiries_.begin()->second));
}

void LeaseCopies::update_moved_links(const std::set<LinkId>& links) {
  for (auto& [lease_id, copy] : copies_)
    copy.has_link_moved = !links.contains(copy.lease.match.link);
}

const LeaseCopy* LeaseCopies::find_copy(const std::string& lease_id) const {
  const auto entry = copies_.find(lease_id);
  return entry == copies_.end() ? nullptr : &entry->second;
}

std::set<std::string> LeaseCopies::find_incident_ids(Asn requester,
                                                     const std::string& incident_id) const {
  const auto incident = ids_by_incident_.find({requester, incident_id});
  return incident == ids_by_incident_.end() ? std::set<std::string>() : incident->second;
}

size_t LeaseCopies::count_live_leases(Asn requester) const {
  const auto count = live_counts_.find(requester);
  return count == live_counts_.end() ? 0 : count->second;
}

}  // namespace bifrost
