// Keeps the rules of an aggregate no wider than necessary. A prefix rule also limits hosts that are
// not flooded, so it needs a flood of many hosts, or a member without capacity for the host rules.
#pragma once

#include "incident/planning/plan_input.h"

namespace bifrost {

class AggregateScope {
 public:
  // The references are those of one driver, and must outlive this object.
  AggregateScope(const IncidentSettings& settings, const LinkCounts& counts, const LeaseSet& leases)
      : settings_(settings), counts_(counts), leases_(leases) {}

  // Removes the prefix rules from `limits` whose floods are left to host rules.
  void remove_unneeded_limits(DesiredLimits& limits, TimePoint now);
  // Returns the filters whose counts remove_unneeded_limits() needs.
  std::vector<TrafficFilter> list_counted_filters() const;
  // Sets `missing_host_rule_count` for the narrowed rules, and `min_host_rule_pps`.
  void add_to_findings(wire::IncidentFindings& findings) const;

  // The hosts that need their own drivers, because a prefix rule was withheld.
  const std::set<Prefix>& get_dominant_hosts() const { return dominant_hosts_; }
  // The rules at the sole member that host rules are to supersede.
  std::set<LimitKey> list_narrowed_rules() const;
  // True if host rules have taken the place of all prefix rules at the sole member.
  bool is_superseded() const;

 private:
  struct FloodOnsets {
    std::set<Prefix> hosts;
    std::vector<TimePoint> times;  // When `hosts` grew.
    TimePoint update_time;
  };

  // The parts of the match of `key`, at most one per address, that narrower rules limit.
  std::vector<TrafficFilter> list_limited_parts(const LimitKey& key) const;
  // The same, or with a sole member the parts that the hosts' drivers would limit.
  std::vector<TrafficFilter> list_host_parts(const LimitKey& key) const;
  // The largest subprefixes of the match of `key` that contain none of list_host_parts().
  std::vector<TrafficFilter> list_other_parts(const LimitKey& key) const;
  // Returns `total`, the count of `key`, without list_host_parts(). Its peak is a lower bound.
  // Absent if no such part has a count.
  std::optional<LinkCount> count_other_traffic(const LimitKey& key, const LinkCount& total,
                                               TimePoint now) const;
  // Returns the latest sign of a flood of `key` outside list_host_parts(), or TimePoint::min().
  // Absent if there is no such part, or if a count is missing.
  std::optional<TimePoint> find_other_flood_time(const LimitKey& key, const DesiredLimit& desired,
                                                 TimePoint now) const;
  bool keep_spread_flood(const LimitKey& key, DesiredLimit& desired, TimePoint now);
  // See wire::IncidentFindings::Lease::min_host_rule_pps.
  std::optional<double> find_min_host_rule_pps(const LimitKey& key, const DesiredLimit& desired,
                                               TimePoint now) const;
  std::optional<std::vector<Prefix>> find_flooded_hosts(const LimitKey& key,
                                                        const DesiredLimit& desired) const;
  bool has_capacity_for_hosts(const LimitKey& key, std::span<const Prefix> hosts) const;
  // Records the flooded `hosts`. Returns true if the flood of `key` keeps moving to further ones.
  bool track_flood_moves(const LimitKey& key, std::span<const Prefix> hosts, TimePoint now);
  bool keep_shared_rule(const LimitKey& key, DesiredLimit& desired, TimePoint now);
  size_t count_missing_host_rules(const LimitKey& key, TimePoint now) const;

  const IncidentSettings& settings_;
  const LinkCounts& counts_;
  const LeaseSet& leases_;
  std::set<Prefix> dominant_hosts_;
  std::map<LimitKey, double> min_host_rule_rates_pps_;
  std::map<LimitKey, FloodOnsets> flood_onsets_;
  std::map<LimitKey, TimePoint> other_flood_times_;  // With a sole member.
  std::map<LimitKey, size_t> narrowed_rules_;        // With the count of missing host rules.
};

}  // namespace bifrost
