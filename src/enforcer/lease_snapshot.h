// A BGP router keeps a restarting speaker's routes for some seconds, but stores no lease with them.
// So the enforcer of a router-wide data plane keeps a copy of its leases, from which its next
// process announces the same routes before the router removes them.
//
// A restored lease keeps its expiry. Revocations and closes apply to it as to any other, and its
// requester repeats a withdrawal that the copy has missed.
#pragma once

#include <functional>

#include "common/event_loop.h"
#include "lease/lease_table.h"

namespace bifrost {

class LeaseSnapshot {
 public:
  using StoreFunction = std::function<void(const wire::StoredLeases& leases)>;

  // After this long, the routers have removed the routes, and an operator may rely on that.
  static constexpr Duration kMaxAge = 15s;

  // `stored` must be from the current boot of the host, or empty.
  LeaseSnapshot(EventLoop& loop, LeaseTable& table, wire::StoredLeases stored, StoreFunction store);

  // Adds the stored leases to the table, unless they are too old. Call once, before store_leases().
  void restore_leases();
  // Stores the table soon, and then periodically while it has a rule.
  void store_leases();

 private:
  Duration get_boot_time() const;
  void write_leases();

  EventLoop& loop_;
  LeaseTable& table_;
  wire::StoredLeases stored_;
  StoreFunction store_;
  bool has_changes_ = false;
  Timer write_timer_;
};

}  // namespace bifrost
