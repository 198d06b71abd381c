// Requests with forged sources in an incident's destination make the destination reply to itself.
// The replies enter on the customer link that delivered the requests, and are no flood there.
#pragma once

#include "evidence/entries.h"

namespace bifrost {

class BackscatterBounds {
 public:
  // Records the requests of `window` whose sources lie in `destination`.
  void add_window(const EvidenceWindow& window, const Prefix& destination);
  // True if the recent requests explain the `samples` of `filter`, which enter on `link` at `pps`.
  bool explains_traffic(const DirectedLink& link, const TrafficFilter& filter,
                        const SampleSet& samples, double pps) const;

 private:
  // By inbound link, reply vector and the window's end: the highest rate of replies.
  std::map<std::pair<DirectedLink, Vector>, std::map<TimePoint, double>> max_reply_pps_;
};

// True if enough of `samples` for a limit may be replies of `destination` to itself.
bool may_include_backscatter(std::span<const Sample> samples, const Prefix& destination);

}  // namespace bifrost
