// The entries that an incident has named. An entry is named once it passes both the evidence test
// and the flood test. It then stays named: a limit removes it from the samples, so its rate and
// share come from its own probe from then on.
#pragma once

#include "incident/entry_candidates.h"
#include "incident/entry_findings.h"

namespace bifrost {

// Samples of links may come from other members.
enum class SampleSource { kVictim, kOffered, kLinks };

struct EvidenceOutcome {
  bool has_changed = false;     // There is a new entry or rule, or a candidate that awaits samples.
  bool explains_flood = false;  // No further entry can carry 1% of the flood.
};

class EntryTable {
 public:
  // `victim` is read on every call and must outlive the table.
  EntryTable(const TrafficFilter& filter, const VictimState& victim)
      : filter_(filter), victim_(victim) {}
  EntryTable(const EntryTable&) = delete;
  EntryTable& operator=(const EntryTable&) = delete;

  // Takes over the entries that the previous driver named.
  void inherit_findings(const wire::IncidentFindings& findings, TimePoint report_time,
                        TimePoint now);
  // A lease proves that its link was named. Of several rules, all drivers prefer the same one.
  void adopt_lease(const DirectedLink& link, const TrafficFilter& rule,
                   const wire::LeaseStatus& status, TimePoint now);

  // Updates baselines and the named entries' rates from a round that started at `time`.
  void record_rates(const RoundResult& round, TimePoint time);
  // Call after record_rates(), with the tally to which `round` was added.
  EvidenceOutcome record_evidence(const Tally& tally, const RoundResult& round, TimePoint time,
                                  SampleSource source = SampleSource::kVictim);

  EntryMap& get_entries() { return entries_; }
  const EntryMap& get_entries() const { return entries_; }

  // Zero if the link's probe has no history.
  double get_baseline_pps(const DirectedLink& link) const;
  double get_threshold_pps(const DirectedLink& link) const;
  // The sum of the named entries' rates beyond their baselines.
  double get_flood_pps() const;
  // The same without the largest member's part, so that no single member can inflate it.
  double get_corroborated_flood_pps() const;

  void add_entries(wire::IncidentFindings& findings, TimePoint now) const;

 private:
  void record_link_rate(const DirectedLink& link, const LinkObservation* observation,
                        TimePoint time);
  bool exceeds_limit(const DirectedLink& link, const Entry& entry, double pps) const;
  double estimate_unlimited_flood_pps() const;
  bool is_flood_rate(double flood_pps) const;
  double get_flood_pps(const DirectedLink& link, const Entry& entry) const;
  bool name_candidates(const std::vector<Candidate>& candidates, TimePoint time);
  bool name_entry(const Candidate& candidate);
  bool refresh_entry(Entry& entry, const ConfirmedEntry& confirmed) const;
  bool apply_recent_samples(const Tally& tally, const RoundResult& round);
  void defer_possible_reentries(std::vector<Candidate>& candidates, const Tally& tally,
                                TimePoint time);
  bool remove_possible_transit(std::vector<Candidate>& candidates, TimePoint time);
  double measure_named_fraction(const Tally& tally) const;
  void infer_missing_baselines(const CandidateEvaluator& evaluator);
  void update_shares();

  TrafficFilter filter_;
  const VictimState& victim_;
  EntryMap entries_;
  EntryMap minor_entries_;
  std::map<DirectedLink, TimePoint> reentry_times_;  // Of unnamed links' last reentered samples.
  FloodPath path_;
  LinkBaselines baselines_{victim_.profile,
                           [this](const DirectedLink& link) { return entries_.contains(link); }};
  std::optional<TimePoint> first_naming_time_;
  std::optional<TimePoint> last_deferral_time_;  // Of a candidate that awaits an enclosed rate.
};

}  // namespace bifrost
