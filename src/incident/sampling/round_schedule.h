// An alliance-wide round costs a signed answer from every member and a lookup at every probe. So
// rounds are frequent and large only while unexplained flood reaches the victim and they make
// progress; otherwise they are rare and small.
#pragma once

#include <cstddef>
#include <optional>

#include "common/clock.h"

namespace bifrost {

// The longest time between two rounds of the victim's samples. Their watches keep the ceilings of
// all members' links from learning the flood.
inline constexpr Duration kAuditInterval = 30s;
inline constexpr Duration kMaxStatusInterval = 5s;
inline constexpr double kRoundBackoffFactor = 1.5;
// A probe collects link samples only from the first request on, so their evidence grows with time.
inline constexpr double kLinkRoundBackoffFactor = 1.25;

class RoundSchedule {
 public:
  RoundSchedule() = default;
  explicit RoundSchedule(double backoff_factor) : backoff_factor_(backoff_factor) {}

  // `is_urgent`: flood reaches the victim, or an order lacks evidence.
  TimePoint get_due_time(bool is_urgent, size_t member_count) const;
  // Returns when the victim next checks its samples by itself. Absent if the next round is the
  // first, is requested or follows a new name.
  std::optional<TimePoint> get_check_time() const;
  // False if there is no check time, or the audit is due.
  bool may_skip_round(TimePoint now) const;
  // `min_entry_fraction` is the part of the victim's traffic that the smallest sought entry has.
  size_t get_sample_count(bool is_urgent, double min_entry_fraction = 0) const;

  // True for the first rounds after the start or after reset_backoff().
  bool expects_progress() const;

  TimePoint get_last_round_time() const { return last_round_time_.value_or(TimePoint::min()); }
  // No round is due before `time`, unless one is requested.
  void defer_rounds(TimePoint time) { min_due_time_ = time; }
  // Call when a round at `time` named an entry. A steady round then follows early, to show what
  // the new limits pass and the handshakes that were still open.
  void record_new_name(TimePoint time) { name_time_ = time; }
  void record_round(TimePoint start_time);
  void record_skipped_round(TimePoint time) { skip_time_ = time; }
  // Call when a round named an entry or the flood at the victim grew.
  void reset_backoff() { backoff_exponent_ = 0; }
  // Makes one round due now.
  void request_round() { is_round_requested_ = true; }

 private:
  std::optional<TimePoint> last_round_time_;
  std::optional<TimePoint> name_time_;
  TimePoint skip_time_ = TimePoint::min();
  TimePoint min_due_time_ = TimePoint::min();
  double backoff_factor_ = kRoundBackoffFactor;
  int backoff_exponent_ = 0;
  bool is_round_requested_ = false;
};

// The least time from a round that added nothing to the named entries to the next round of any
// stream. Flood from unreachable members keeps rounds urgent, and the core links' probes receive
// the samples of most incidents.
Duration get_min_repeat_interval(size_t member_count);

// How long the other streams wait for the victim's samples. The round of one that goes first delays
// the limits by its whole duration, which grows with the alliance.
Duration get_sampling_timeout(size_t member_count);

// The interval between queries for rates, leases and nonces, which have no samples and go only to
// the `member_count` members with an entry.
Duration get_status_interval(size_t member_count);

}  // namespace bifrost
