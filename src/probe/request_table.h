// The last minute of the SYNs and DNS queries that protected hosts sent in one direction. They show
// which replies those hosts have asked for.
#pragma once

#include <deque>
#include <vector>

#include "common/clock.h"
#include "probe/prefix_index.h"
#include "profile/solicited_replies.h"

namespace bifrost {

// The times of an entry's first, median and last request.
struct RequestTimes {
  TimePoint first;
  TimePoint median;
  TimePoint last;

  // Returns the fraction of the requests up to `time`, assuming a constant rate in each half.
  double estimate_fraction(TimePoint time) const;
};

struct RequestEntry {
  AddressKey client = 0;
  AddressKey server = 0;
  Vector reply_vector = wire::VECTOR_ANY;
  RequestCount requests;
  RequestTimes times;
  uint16_t client_port = 0;
  bool has_query_header = false;  // The payload starts like a DNS query.
  // Thinning preserves the client's sum, so this applies only to the server's count.
  double thinning_variance = 0;
};

struct RequestSlice {
  TimePoint start;
  TimePoint end;
  std::vector<RequestEntry> entries;

  // A UDP service's answers to packets from port 53 have the destination port of queries, but not
  // their header. Requires one entry per sampled packet.
  void remove_service_answers();
  // Adds the requests from `clients` in (from, to] to `output`.
  void count_requests(const Prefix& clients, TimePoint from, TimePoint to,
                      SentRequests& output) const;
};

class RequestTable {
 public:
  // Only the requests from `clients` are kept, or all if that is null.
  void add_slice(RequestSlice slice, const PrefixIndex* clients);
  SentRequests count_requests(const Prefix& clients, TimePoint from, TimePoint to) const;

 private:
  std::deque<RequestSlice> slices_;  // Oldest first.
  double thinning_credit_ = 0;
};

}  // namespace bifrost
