// When to ask again the members at which a fault delays a rule on the requests. The interval is a
// fraction of the fault's age, so a short fault is noticed soon after its end, and the number of
// retries grows only with the logarithm of a long one's duration.
#pragma once

#include <map>
#include <optional>
#include <set>

#include "common/event_loop.h"
#include "common/identifiers.h"

namespace bifrost {

inline constexpr Duration kMinRequestRoundInterval = 400ms;

class RetrySchedule {
 public:
  // Replaces the members that need a retry.
  void set_members(const std::set<Asn>& members, TimePoint now);
  // `members` were sampled at `now`, for any reason.
  void record_round(const std::set<Asn>& members, TimePoint now);

  // Returns nullopt if no member needs a retry.
  std::optional<TimePoint> find_due_time() const;
  // Includes the members that are due soon after `now`, so that they share a round.
  std::set<Asn> list_due_members(TimePoint now) const;

 private:
  struct Fault {
    TimePoint start_time;
    TimePoint round_time;
    std::optional<TimePoint> end_time;  // An intermittent fault keeps its age.

    TimePoint compute_due_time() const;
  };

  std::map<Asn, Fault> faults_;
};

}  // namespace bifrost
