// The members' latest packet counts for an incident's filters. They include what a limit drops, so
// they show whether a flood lasts while its limit hides it from the victim.
#pragma once

#include <map>

#include "incident/sampling/query_round.h"

namespace bifrost {

struct LinkCount {
  TimePoint time;
  double offered_pps = 0;
  double peak_pps = 0;
  TimePoint peak_time;
  Duration counted_duration{};
  std::optional<double> ceiling_pps;
  double min_ceiling_pps = 0;
  // The highest `offered_pps` of the member's answers, which is kept for kEvidenceWindow.
  double recent_peak_pps = offered_pps;
  TimePoint recent_peak_time = time;
  double bits_per_packet = 0;  // The mean of the IP packets. 0 if the probe does not report it.
  std::shared_ptr<const Peers> peers;  // Of the link, whatever the filter. May be null.
  bool is_sampled = false;             // By flow export.
};

class LinkCounts {
 public:
  void record_outcome(const RoundOutcome& outcome);

  // Absent if the link's member or probe has not answered recently, or did not count `filter`.
  std::optional<LinkCount> find_count(const DirectedLink& link, const TrafficFilter& filter,
                                      TimePoint now) const;
  // The latest one that the link reported for the destination and vector of `filter`. A ceiling
  // does not change during an incident, so it outlasts a missing count.
  std::optional<double> find_ceiling(const DirectedLink& link, const TrafficFilter& filter) const;
  // The links of `asn` that have had traffic, by its latest answer.
  std::vector<DirectedLink> list_links(Asn asn) const;
  // The rules that any of the requester's incidents has in force, with their links.
  std::vector<std::pair<DirectedLink, TrafficFilter>> list_rules() const;
  // The part of the clients' ACKs that those rules pass on `link`.
  double get_passed_ack_fraction(const DirectedLink& link) const;
  // True if a rule on `link` drops an unknown part of the ACKs, which that fraction leaves out.
  bool has_unmeasured_ack_rule(const DirectedLink& link) const;
  bool may_drop_acks() const;  // On any link.

 private:
  // Any router may drop a packet before its probe sees it, so a count is at least the drops.
  struct RuleDrops {
    uint64_t packet_count = 0;
    TimePoint change_time;
    double pps = 0;
    bool has_rate = false;  // `pps` is not the mean of an interval in which the drops resumed.
    TimePoint rate_time{};  // The rule still dropped packets after this time.
    // The latest report, which may be newer than `change_time`.
    uint64_t reported_count = 0;
    TimePoint report_time{};
    TimePoint last_rise_start_time{};  // Of the latest report with less than `reported_count`.
  };
  using DropsByRule = std::map<std::pair<DirectedLink, TrafficFilter>, RuleDrops>;

  // A rule that may precede its probe, according to its enforcer.
  struct HidingRule {
    double max_passed_pps = 0;
    TimePoint limit_time;  // When `max_passed_pps` was first reported or last lowered.
    // When the probe last counted more than the rule passes, as one on a tap does.
    TimePoint excess_time = TimePoint::min();
    TimePoint first_time = limit_time;
    bool is_saturated = false;  // The probe counts about as much as the rule passes, or more.
    double hidden_pps = 0;
    double bits_per_packet = 0;  // Of the latest packets that it passed. 0 if unknown.
  };
  using HidingRules = std::map<std::pair<DirectedLink, TrafficFilter>, HidingRule>;

  struct MemberCounts {
    TimePoint time = TimePoint::min();
    std::shared_ptr<const std::vector<TrafficFilter>> filters;
    // A link that is absent had no traffic. One whose probe did not answer has no counts.
    std::map<DirectedLink, std::map<TrafficFilter, LinkCount>> links;
    DropsByRule drops;
    std::vector<std::pair<DirectedLink, TrafficFilter>> rules;
    HidingRules hiding_rules;
    std::map<std::pair<DirectedLink, TrafficFilter>, double> ack_rule_rates_pps;
  };

  static DropsByRule measure_drops(Asn asn, const wire::EnforcementReport& report,
                                   const DropsByRule& previous, TimePoint time);
  static HidingRules estimate_hidden_drops(Asn asn, const wire::EnforcementReport& report,
                                           const MemberCounts& member, const HidingRules& previous);
  static double sum_hidden_pps(const MemberCounts& member, const LinkCount& count,
                               const DirectedLink& link, const TrafficFilter& filter);
  static double estimate_hidden_packet_bits(const MemberCounts& member, const LinkCount& count,
                                            const DirectedLink& link, const TrafficFilter& filter);
  static std::optional<LinkCount> find_probe_count(const MemberCounts& member,
                                                   const DirectedLink& link,
                                                   const TrafficFilter& filter);

  std::map<Asn, MemberCounts> members_;
  std::map<DirectedLink, std::map<std::pair<Prefix, Vector>, double>> ceilings_pps_;
};

}  // namespace bifrost
