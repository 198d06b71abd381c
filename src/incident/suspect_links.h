// Every answer reports its links' rates toward the victim, also where no sample matched. A suspect
// is a link that may be a first entry, has an excess, and is not named yet. It is hidden if most of
// its packets are missing from the victim's samples, as when a limit further downstream drops them.
// Suspects only direct the sampling: naming one still takes the evidence test and the flood test.
#pragma once

#include <set>
#include <vector>

#include "incident/entry_table.h"
#include "incident/lease_controller.h"

namespace bifrost {

class SuspectLinks {
 public:
  // The arguments are read on every call and must outlive the object.
  SuspectLinks(const VictimState& victim, const EntryTable& entries, const LeaseController& leases)
      : victim_(victim), entries_(entries), leases_(leases) {}

  // Replaces the suspects. `round` has the victim's own samples, and `is_complete` is false if some
  // traffic bypassed its probes. Until `is_settled`, a link counts as hidden only on an exact rate
  // and enough samples. Returns true if a link was no suspect in the previous round.
  bool record_round(const RoundResult& round, bool is_complete, bool is_settled);

  bool has_suspects() const;
  // True if a link would count as hidden with `is_settled`.
  bool has_undecided_links() const { return has_undecided_links_; }

  // Returns at most kMaxSampledLinkCount links whose samples show the hidden floods. Only the
  // destination's sole protector may sample another member's hidden link; otherwise the own or
  // limited links that may carry its flood replace it.
  std::vector<DirectedLink> select_sampled_links(Asn local_asn, bool is_sole_protector) const;

  // Returns the limited links on which the packets of a hidden exit may return to its member. Those
  // that the limit drops seem to have entered there, so only delivered ones show their first entry.
  std::vector<DirectedLink> find_return_links() const;

 private:
  bool needs_samples(const DirectedLink& link) const;
  bool has_excess(const wire::RateReport& rates) const;

  const VictimState& victim_;
  const EntryTable& entries_;
  const LeaseController& leases_;
  std::set<DirectedLink> suspects_;
  std::map<DirectedLink, double> hidden_rates_;
  std::vector<DirectedLink> hidden_exits_;
  bool has_undecided_links_ = false;
  std::vector<DirectedLink> unsampled_own_links_;  // Inbound member links with a hidden flood.
};

}  // namespace bifrost
