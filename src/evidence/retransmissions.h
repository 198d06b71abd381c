// Recognizes the SYNs of clients that get no answer, whose retransmissions multiply their rate.
#pragma once

#include <span>

#include "evidence/limit_decision.h"
#include "evidence/sample_set.h"

namespace bifrost {

// True if over a tenth of the packets that `samples` represent are retransmitted SYNs.
// `traffic` has the sums of `samples`.
bool shows_retransmissions(std::span<const Sample> samples, const LinkTraffic& traffic);

// The same for the connections of `incomplete_samples`. The clients of a saturated victim
// retransmit too, but the failed handshakes are not theirs.
bool shows_retransmitted_failures(std::vector<Sample> samples,
                                  std::span<const Sample> incomplete_samples,
                                  const LinkTraffic& traffic);

// Returns an upper bound on the part of a link's `offered_pps` that consists of SYNs which are sent
// more than once. `samples` are drawn uniformly from those packets. Returns 1 if they are too few
// or too close in time to show it.
double bound_retransmitted_fraction(std::span<const Sample> samples, double offered_pps);

// The time that holds the middle 80% of a link's incomplete handshakes.
struct FailureInterval {
  TimePoint start;
  TimePoint end;
  ptrdiff_t total_failure_count = 0;  // With those outside the interval.
  ptrdiff_t complete_count = 0;       // Within the interval.
};

// The times are those of the SYNs.
FailureInterval find_failure_interval(std::vector<TimePoint> incomplete_times,
                                      std::span<const TimePoint> complete_times);

// True if hardly any handshake completed while the others failed, and these are too recent for
// their retransmissions to show. A flood leaves its link's clients connecting, and a rise in their
// delay does not.
bool shows_stalled_handshakes(const FailureInterval& failures, TimePoint now);

// The same at any age, on a link whose packets wait for `queue_delay` on their way to the victim.
// An ACK waits as long as its SYN did, and may come after the probe has reported the outcome.
bool may_have_queued_acks(const FailureInterval& failures, Duration queue_delay);

}  // namespace bifrost
