// What the source files of LeaseController share: its orders' timing, and the end of a lease.
#pragma once

#include "common/protocol_limits.h"
#include "incident/leasing/lease_controller.h"

namespace bifrost {

inline constexpr Duration kOrderTimeout = 2s;
inline constexpr Duration kMaxNonceAge = kNonceLifetime - kOrderTimeout;
// A renewal waits for a count report and its nonce until the lease has only this long left.
inline constexpr Duration kUrgentRenewalMargin = kDefaultLeaseLifetime / 2;
inline constexpr Duration kMaxRetryDelay = 2s;
// A changed rate is sent before the next renewal only if it differs by this factor.
inline constexpr double kMinRateChangeFactor = 1.3;
inline constexpr Duration kMinRateChangeInterval = 2s;
// Clocks drift by up to 1,000 ppm during the age of an alert, and again during that of a close.
inline constexpr int kAlertAgeDriftDivisor = 500;

inline void end_lease(TrackedLease& lease, wire::LeaseState state, TimePoint now) {
  if (lease.is_in_force()) lease.state_time = now;
  if (lease.status) lease.status->set_state(state);
}

}  // namespace bifrost
