// The members that a search for requests samples. No survey can exclude a member for a source, so
// only a small alliance is searched as a whole.
//
// In a large one, a directed search asks the members that host a reflector or carry its replies. A
// reflector outside the alliance may get its requests through any other member. So a directed
// search that has nothing new to ask alternates with a sweep of as many other members.
#pragma once

#include <set>
#include <span>

#include "common/event_loop.h"
#include "packet/digest_input.h"
#include "roster/roster.h"

namespace bifrost {

bool is_small_alliance(const Roster& roster);

class SearchScope {
 public:
  // `asn` carries replies or requests.
  void add_directed_member(Asn asn) { directed_members_.insert(asn); }
  // If `asn` is a directed member, the next search asks it again, but only once between two sweeps.
  void record_failure(Asn asn);

  // Returns the members of the next search. `replies` are recent samples.
  std::set<Asn> select_members(const Roster& roster, std::span<const DigestInput> replies,
                               bool may_sweep, EventLoop& loop);

 private:
  std::set<Asn> select_swept_members(const Roster& roster, const std::set<Asn>& excluded_members,
                                     size_t member_count, EventLoop& loop);

  std::set<Asn> directed_members_;
  std::set<Asn> searched_members_;  // By a directed search, since the latest sweep.
  std::set<Asn> repeated_members_;  // Those of them that have failed.
  std::set<Asn> swept_members_;     // Until every member has been swept.
};

}  // namespace bifrost
