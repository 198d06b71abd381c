// A rule with classes passes an upstream entry's clients and drops its flood, so the handshakes
// that the victim sees from that entry complete. The samples from before the rule have no outcomes,
// but a client whose SYN is dropped sends it again.
#pragma once

#include "incident/planning/plan_input.h"

namespace bifrost {

// True if most of the group's SYNs on the link neither reach the victim nor are retransmitted.
// `stream` has the samples of limited links, and the link of `entry` has no lease itself.
bool shows_abandoned_syns(const PlanInput& input, const SampleStream& stream,
                          const ConfirmedEntry& entry, size_t group_index);

// True if most of the link's SYNs are dropped before the victim, whose samples `stream` has.
// Clients then retransmit, which raises the link's count, and the samples are too sparse to show
// that.
bool hides_retransmissions(const PlanInput& input, const SampleStream& stream,
                           const ConfirmedEntry& entry, size_t group_index);

// Returns the number of the link's completed handshakes that count against its failed ones. Once an
// outbound rule hides a flood, its failures stop, while the clients' handshakes from before the
// flood and from behind that rule fill the window. Above the link's ceiling, only those of the
// failures' time count.
uint32_t count_concurrent_completions(const PlanInput& input, const SampleStream& stream,
                                      const ConfirmedEntry& entry, size_t group_index);

// The bias of classes on the link of another incident's SYN rule. True if the link is above its
// ceiling, and more of its handshakes fail than those of clients do.
bool fails_behind_other_rule(const PlanInput& input, const DirectedLink& link,
                             const TrafficGroup& group, const LinkTraffic& traffic);

}  // namespace bifrost
