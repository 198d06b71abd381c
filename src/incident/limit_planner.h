// Decides which entries are limited, and to what rate.
//
// An ingress is limited while it floods and for 60 s longer, which covers pulses. A link further
// downstream is limited only while the flood passes the first entry: a reentry as soon as the first
// entry cannot be limited, and otherwise, like a fallback, after a grace period of 5 s. Its limit
// ends once its own probe's rates show that the first entries' limits have relieved it.
//
//   kIdle    -> kOrdered:  the link needs a limit.
//   kOrdered -> kBlocked:  the member declines it, or the grace period passes.
//   any      -> kLimited:  a lease is in force.
//   kLimited -> kOrdered:  the lease ends, but is still needed.
//   any      -> kIdle:     no lease is in force or needed.
//   kIdle    -> kRetired:  an outbound ingress had no flood for the hold time.
//   kRetired -> kIdle:     the entry table names it again.
#pragma once

#include "incident/entry_table.h"
#include "incident/lease_controller.h"

namespace bifrost {

// A limit passes this rate while only the victim's samples can show the first entry in front of it.
inline constexpr double kMinUnsampledLimitPps = 10;

// The result refers to the evidence in `table`.
DesiredLimits plan_limits(EntryTable& table, const LeaseController& leases, double tolerated_pps,
                          TimePoint now);

}  // namespace bifrost
