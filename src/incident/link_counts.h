// The members' latest packet counts for an incident's filters. Probes count before any limit, so
// these show whether a flood lasts while its limit hides it from the victim.
#pragma once

#include <map>

#include "incident/query_round.h"

namespace bifrost {

struct LinkCount {
  TimePoint time;
  double offered_pps = 0;
  double peak_pps = 0;
  TimePoint peak_time;
  Duration counted_duration{};
  std::optional<double> ceiling_pps;
  double min_ceiling_pps = 0;
};

class LinkCounts {
 public:
  void record_outcome(const RoundOutcome& outcome);

  // Absent if the link's member or probe has not answered recently, or did not count `filter`.
  std::optional<LinkCount> find_count(const DirectedLink& link, const TrafficFilter& filter,
                                      TimePoint now) const;
  // The count of `filter` without the further sources that the member's latest query excluded from
  // it. Absent if it excluded none, or if the probe does not see what the rule drops.
  std::optional<LinkCount> find_narrowed_count(const DirectedLink& link,
                                               const TrafficFilter& filter, TimePoint now) const;
  // The latest one that the link reported for the destination and vector of `filter`. A ceiling
  // does not change during an incident, so it outlasts a missing count.
  std::optional<double> find_ceiling(const DirectedLink& link, const TrafficFilter& filter) const;
  // The rules that any of the requester's incidents has in force, with their links.
  std::vector<std::pair<DirectedLink, TrafficFilter>> list_rules() const;

 private:
  // XDP drops a packet before a probe on the same router sees it, so a count is at least the drops.
  struct RuleDrops {
    uint64_t packet_count = 0;
    TimePoint change_time;
    double pps = 0;
  };
  using DropsByRule = std::map<std::pair<DirectedLink, TrafficFilter>, RuleDrops>;

  struct MemberCounts {
    TimePoint time = TimePoint::min();
    std::shared_ptr<const std::vector<TrafficFilter>> filters;
    // A link that is absent had no traffic. One whose probe did not answer has no counts.
    std::map<DirectedLink, std::map<TrafficFilter, LinkCount>> links;
    DropsByRule drops;
    std::vector<std::pair<DirectedLink, TrafficFilter>> rules;
  };

  static DropsByRule measure_drops(Asn asn, const wire::EnforcementReport& report,
                                   const DropsByRule& previous, TimePoint time);
  static std::optional<LinkCount> find_probe_count(const MemberCounts& member,
                                                   const DirectedLink& link,
                                                   const TrafficFilter& filter);

  std::map<Asn, MemberCounts> members_;
  std::map<DirectedLink, std::map<std::pair<Prefix, Vector>, double>> ceilings_pps_;
};

}  // namespace bifrost
