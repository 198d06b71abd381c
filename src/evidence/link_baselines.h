// The links' baselines of one incident. They are kept here because a probe loses its history in a
// restart, and after 15 minutes. A link's first report counts, until the onset moves.
#pragma once

#include <map>

#include "evidence/flood_test.h"
#include "evidence/link_histories.h"

namespace bifrost {

class LinkBaselines {
 public:
  // `profile` is read on every call and must outlive the table.
  LinkBaselines(const FloodProfile& profile, LinkPredicate is_named)
      : profile_(profile), is_named_(std::move(is_named)) {}

  void inherit_baseline(const DirectedLink& link, double pps) { baselines_[link] = {{pps}}; }
  void inherit_minor_entry(const DirectedLink& link, double pps) { edge_rates_[link] = {pps, pps}; }
  void record_round(const RoundResult& round, TimePoint start_time);

  std::optional<LinkBaseline> find_baseline(const DirectedLink& link) const;
  // At most the victim's complete baseline. Zero if the link's probe has no history.
  double get_legitimate_pps(const DirectedLink& link) const;
  // True if the link's baseline was measured in front of an earlier limit.
  bool includes_dropped_flood(const DirectedLink& link) const;
  // Returns how far the inbound edge links have fallen below their baselines, beyond counting
  // noise.
  double get_missing_pps() const;
  // Raises `baseline_pps` to the legitimate traffic that a partial profile may have missed.
  double widen_partial_baseline(double baseline_pps) const;

 private:
  struct KnownBaseline {
    LinkBaseline baseline;
    std::optional<TimePoint> member_onset;  // That `baseline` refers to, instead of the profile's.
  };

  struct EdgeRate {
    double baseline_pps = 0;
    double present_pps = 0;  // The part that the link still carries.
  };

  void record_link(const LinkObservation& link, TimePoint start_time);
  void record_edge_rates(const RoundResult& round);
  void remove_outdated_baselines();

  const FloodProfile& profile_;
  LinkPredicate is_named_;
  std::map<DirectedLink, KnownBaseline> baselines_;
  std::map<DirectedLink, EdgeRate> edge_rates_;
  TimePoint onset_change_time_ = TimePoint::min();  // Of the onset that `baselines_` refer to.
  std::optional<TimePoint> onset_;
  double max_offered_pps_ = 0;  // Of all links' traffic, which the victim may not see.
  double max_detour_pps_ = 0;   // Counted twice in the profile's peak.
};

}  // namespace bifrost
