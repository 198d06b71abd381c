// Compares the packets that a member sends with those that it receives, by its probes' counts.
#pragma once

#include "evidence/evidence_window.h"

namespace bifrost {

// An outbound link's own traffic is what its member sends there and did not receive. Probes update
// their counts at different instants, so the balance must hold across the newest rounds.
// With `sums_links`, it is that of all outbound links of the member. `dropped_pps` is what the
// member's rules drop of the packets that it receives.
double bound_own_pps(const std::deque<EvidenceWindow::Round>& rounds, const DirectedLink& link,
                     bool sums_links = false, double dropped_pps = 0);

// A copy in transit can lack its inbound match. True if the link's member receives enough packets
// to explain the link's, and its counts do not show that it sends more than it receives.
bool may_forward_copies(const std::deque<EvidenceWindow::Round>& rounds, const DirectedLink& link);

}  // namespace bifrost
