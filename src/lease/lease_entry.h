// A lease with the state that only its enforcer has.
#pragma once

#include <memory>
#include <vector>

#include "lease/lease.h"
#include "proto/enforcer.pb.h"

namespace bifrost {

struct LeaseEntry {
  Lease lease;
  wire::PolicyMode mode = wire::POLICY_MODE_AUTOMATIC;
  wire::LeaseState state = wire::LEASE_STATE_PENDING;
  TimePoint first_nonce_time = TimePoint::min();
  TimePoint last_nonce_time = TimePoint::min();
  TimePoint expiry;
  std::shared_ptr<const std::vector<Prefix>> verified_sources;  // May be null.
  PacketRate requested_rate = lease.rate;
  PacketRate unshared_rate = lease.rate;
  bool needs_new_approval = false;       // See LeaseGrant.
  uint64_t first_grant_id = 0;           // See LeaseStatus.
  bool is_requested_rate_known = false;  // An annotation has only the rule's rate.

  PacketRate get_total_rate() const { return bifrost::get_total_rate(lease.rate, lease.classes); }
};

}  // namespace bifrost
