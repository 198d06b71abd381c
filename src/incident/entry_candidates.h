// A link that passes the evidence test may still carry only legitimate traffic or transit. This
// measures such a candidate's own excess. It reads the entry table and changes nothing.
#pragma once

#include "evidence/flood_test.h"
#include "evidence/link_baselines.h"
#include "incident/entry.h"
#include "incident/outbound_excess.h"

namespace bifrost {

// Allows for the errors of the baselines that are subtracted from the victim's.
inline constexpr double kMinResidualFraction = 0.25;

// What the victim's network measured and decided.
struct VictimState {
  FloodProfile profile;
  double delivered_pps = 0;
  double reported_pps = 0;  // The alert's figure.
  double tolerated_pps = 0;
};

struct Candidate {
  const ConfirmedEntry* confirmed = nullptr;
  ExcessMeasurement measurement;
  TimePoint flood_time;
  double max_baseline_pps = 0;
  // Without an onset: the length of the link's history, if it has no rise.
  uint32_t steady_s = 0;
  TransitResult transit = TransitResult::kOwnTraffic;
};

// Valid for one evaluation of a tally. The arguments must outlive it.
class CandidateEvaluator {
 public:
  struct TableState {
    const VictimState& victim;
    const LinkBaselines& baselines;
    const EntryMap& entries;
    const EntryMap& minor_entries;
    std::optional<TimePoint> first_naming_time;
  };

  // `round` started at `time` and supplies the rates.
  CandidateEvaluator(const TableState& table, const Tally& tally, const RoundResult& round,
                     TimePoint time);

  // `named_fraction` is the named ingress links' part of the tally's samples.
  Candidate measure_candidate(const ConfirmedEntry& confirmed, double named_fraction) const;
  // Bounds the baseline of a named ingress by the far end of an outbound link, or else by the minor
  // entries.
  double infer_baseline_pps(const DirectedLink& link) const;

 private:
  std::optional<double> find_far_end_baseline_pps(const DirectedLink& link) const;
  double bound_unknown_baseline(const ConfirmedEntry& confirmed, double named_fraction) const;
  bool may_be_unmeasured_baseline(const ConfirmedEntry& confirmed, double pps) const;
  bool may_be_unsampled_reentry(const Candidate& candidate, const wire::RateReport& rates) const;
  void apply_peak_rate(const FloodTestInput& input, Candidate& candidate) const;
  double sum_transit_baselines(const DirectedLink& link) const;
  double sum_crossing_baselines(const DirectedLink& link) const;

  TableState table_;
  const Tally& tally_;
  const RoundResult& round_;
  TimePoint time_;
  // The baselines of the inbound minor entries: their sum, and that without the largest member's.
  double claimed_minor_pps_ = 0;
  double corroborated_minor_pps_ = 0;
  double exit_pps_ = 0;  // Leaves the alliance at members other than the origin.
};

// Marks the candidates that must wait. Without an onset, no baseline protects legitimate links. So
// nothing is named until most of the flood is located, and steady links are named only if they make
// up the flood.
std::vector<bool> find_undated_candidates(const std::vector<Candidate>& candidates,
                                          const EntryMap& entries, const VictimState& victim);

bool may_carry_transit(const EntryKey& key);

// No single member can inflate the result.
double sum_without_largest(const std::map<Asn, double>& values);

}  // namespace bifrost
