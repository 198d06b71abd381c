// Keeps a route that a router rejects from ending all others. A router answers such a route with a
// NOTIFICATION, which ends the session and need not name the route. The routes that were new at
// that time are therefore bisected: one half at a time is announced, until a single one remains.
// That one is withheld for as long as it is requested.
#pragma once

#include <map>
#include <set>

#include "dataplane/bgp_message.h"

namespace bifrost {

using FlowSpecTable = std::map<FlowSpecPath, FlowSpecAttributes>;

class RouteQuarantine {
 public:
  // Returns the routes of `requested` to announce now. A limit is withheld with the exemptions of
  // its destination, without which it would be wider than its filter.
  FlowSpecTable select_routes(const FlowSpecTable& requested, TimePoint now);
  // Returns the delay after which select_routes() must run again, if a suspect is undecided.
  std::optional<Duration> get_retry_delay() const;
  // The router has ended the session with an UPDATE message error.
  void record_update_error(TimePoint now);
  // The destinations of the requested routes that the router has rejected.
  std::set<Prefix> list_rejected_destinations() const;

 private:
  enum class State { kNew, kAnnounced, kAccepted, kSuspect, kRejected };

  struct Entry {
    State state = State::kNew;
    BgpCommunities communities;  // With other ones, the route is new again.
    bool is_requested = false;
    TimePoint announcement_time;
    TimePoint request_time;  // The last at which it was requested.
    uint64_t group = 0;      // Of a suspect. The highest is announced first.

    // It has been a suspect, and the router has not accepted it since.
    bool is_in_doubt() const { return group > 0 && state != State::kAccepted; }
  };

  void accept_announced_routes(TimePoint now);
  void release_suspects();
  std::vector<Entry*> list_entries(State state);  // Only requested ones.

  std::map<FlowSpecPath, Entry> entries_;
  Duration acceptance_delay_ = 1s;  // A route that lasts this long without an error is accepted.
  uint64_t group_count_ = 0;
};

}  // namespace bifrost
