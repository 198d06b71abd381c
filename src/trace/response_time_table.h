// The members whose answers take so long that the usual timeouts would discard them. As in TCP, an
// answer gives a measurement and a timeout gives a lower bound. See journal/adaptive-timeouts.md.
#pragma once

#include <map>
#include <span>
#include <vector>

#include "common/clock.h"
#include "common/identifiers.h"

namespace bifrost {

// Every caller's timeout allows for a shorter response time.
inline constexpr Duration kMinSlowResponseTime = 1s;

class ResponseTimeTable {
 public:
  explicit ResponseTimeTable(const Clock& clock) : clock_(clock) {}

  // `duration` is the time from a request to the answer of `asn`, or to the request's timeout.
  void record_response_time(Asn asn, Duration duration);

  // Returns the longest recent response time among `targets`, or among all members if it is empty.
  // Returns 0 if none of them is slow.
  Duration get_max_response_time(std::span<const Asn> targets) const;
  std::vector<Asn> list_slow_members() const;

 private:
  struct Entry {
    Duration duration{};
    TimePoint time;
  };

  bool is_current(const Entry& entry) const;

  const Clock& clock_;
  std::map<Asn, Entry> entries_;
};

}  // namespace bifrost
