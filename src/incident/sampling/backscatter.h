// Requests with forged sources in an incident's destination make the destination reply to itself.
// The replies enter on a customer link of its member, and are no flood there.
#pragma once

#include <variant>

#include "evidence/entries.h"

namespace bifrost {

// The address or the port from which a reply comes.
using ReplySource = std::variant<IpAddress, uint16_t>;

class BackscatterBounds {
 public:
  // Records the requests of `window` whose sources lie in `destination`.
  void add_window(const EvidenceWindow& window, const Prefix& destination);
  // True if the recent requests explain the `samples` of `filter`, which enter on `link` at `pps`.
  bool explains_traffic(const DirectedLink& link, const TrafficFilter& filter,
                        const SampleSet& samples, double pps) const;

 private:
  // True if nearly all `samples` of `vector` come from where recent requests went.
  bool has_requested_sources(Vector vector, const SampleSet& samples) const;

  std::set<DirectedLink> customer_links_;  // Inbound, of the victim's member.
  // By reply vector: the time of the latest request.
  std::map<std::pair<Vector, ReplySource>, TimePoint> request_times_;
  // By inbound link, reply vector and the window's end: the highest rate of replies.
  std::map<std::pair<DirectedLink, Vector>, std::map<TimePoint, double>> max_reply_pps_;
};

// True if enough of `samples` for a limit may be replies of `destination` to itself.
bool may_include_backscatter(std::span<const Sample> samples, const Prefix& destination);

}  // namespace bifrost
