// Finds the start of a flood in the victim's rate history. Baselines are the rates before that
// instant: an onset that is too late counts flood as baseline, and one that is too early may miss
// legitimate traffic that began recently.
#pragma once

#include <cstddef>
#include <optional>
#include <span>

#include "common/protocol_limits.h"

namespace bifrost {

// A history without a rise needs this length to show that its traffic is steady.
inline constexpr size_t kMinSteadyLinkSeconds = 5;
// A steady history of this length outweighs an alert whose figure matches its rate.
inline constexpr size_t kLongHistorySeconds = 60;
// A ramp or an earlier stage of a flood lasts at most this long.
inline constexpr size_t kMaxRampSeconds = 120;
// Traffic that was level for this long is a stage only with a fifth of the peak.
inline constexpr size_t kEstablishedSeconds = 5;
// Legitimate traffic may vary by this factor within kMaxRampSeconds.
inline constexpr double kMaxBaselineVariation = 3;

struct HistoryAnalysis {
  // Index of the newest second before the flood. Absent if the history shows no rise.
  std::optional<size_t> last_baseline_index;
  double baseline_pps = 0;  // Without an onset, the recent rate.
  double peak_pps = 0;      // Within `max_peak_age`.
  // Traffic began less than 3 s before the onset, so an average over seconds underestimates it.
  bool has_short_baseline = false;
  bool has_idle_start = false;  // The baseline's traffic began after an idle period.
  double initial_pps = 0;       // At the start of the history.
  size_t recorded_second_count = 0;
  size_t baseline_second_count = 0;  // Recorded before the onset.

  // Time from the onset to the end of the newest complete second.
  std::optional<Duration> get_onset_age() const {
    if (!last_baseline_index) return std::nullopt;
    return std::chrono::seconds(*last_baseline_index - 1);
  }
};

// `history_pps` has the current rate and then that of each complete second, newest first. It is
// negative where nothing was recorded. A flood at least doubles the rate. Its ramp, earlier stages
// and earlier pulses belong to it.
// `reported_peak_pps` is the alert's figure, which may exceed what reached the probe.
HistoryAnalysis analyze_history(std::span<const double> history_pps, double reported_peak_pps = 0,
                                Duration max_peak_age = kBucketLifetime);

}  // namespace bifrost
