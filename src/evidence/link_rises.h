// The victim's own rate history may be missing, too short or changed by limits. Every probe
// therefore reports the rise in its own link's history, and this class dates a flood from those
// reports. A member may lie, so it separates what one member alone reports from what is
// corroborated: reported by the victim, or still true without any one other member.
#pragma once

#include <map>
#include <optional>

#include "evidence/round_result.h"

namespace bifrost {

// The rises of several links, taken as one event.
struct TrafficRise {
  Duration age{};      // Before the round's start.
  Duration max_age{};  // Exceeds `age` if the rise preceded restarts of the links' probes.
  double added_pps = 0;
  double victim_added_pps = 0;  // The part that the victim's own links show.
  double total_pps = 0;         // The peak of all traffic toward the victim.
  // The traffic beside the rise, by the victim's peak or samples; infinite without both. It bounds
  // each member's part of `earlier_pps`.
  double other_pps = 0;
  double earlier_pps = 0;  // On the edge links whose history reaches back before the rise.
};

class LinkRises {
 public:
  // `round` must outlive the result. `victim_peak_pps` is 0 if it is unknown.
  // The rises to the links' peak rates; with `includes_undated`, also those before a restart.
  static LinkRises find_peak_rises(const RoundResult& round, double victim_peak_pps,
                                   bool includes_undated);
  // The rises that the links' baselines contain, in a round whose onset had `onset_age`.
  static LinkRises find_baseline_rises(const RoundResult& round, double victim_peak_pps,
                                       Duration onset_age);

  // No single other member can make this rise earlier or larger than the remaining reports allow.
  std::optional<TrafficRise> get_corroborated_rise() const;
  // Returns each member's own rise, if it is at least `min_fraction` of all traffic.
  std::map<Asn, TrafficRise> get_member_rises(double min_fraction) const;

 private:
  struct LinkRise {
    const LinkObservation* link = nullptr;
    Duration age{};
    Duration max_age{};
    double added_pps = 0;
  };
  using Rises = std::vector<LinkRise>;

  LinkRises(const RoundResult& round, double victim_peak_pps)
      : round_(&round), has_victim_peak_(victim_peak_pps > 0), total_pps_(victim_peak_pps) {}

  void add_rise(const LinkObservation& link, double pps);
  // These count the reports of `trusted_asn` in full.
  static double sum_added_rates(std::span<const LinkRise> rises, Asn trusted_asn);
  static Duration find_age(Rises rises, Duration LinkRise::* age, double pps, Asn trusted_asn);
  TrafficRise combine_rises(const Rises& rises, Asn trusted_asn) const;
  double get_sample_fraction(const Rises& rises) const;

  const RoundResult* round_;
  bool has_victim_peak_;
  double total_pps_;
  Rises rises_;
};

}  // namespace bifrost
