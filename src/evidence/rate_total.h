// A packet crosses several links, so the links' rates cannot simply be added. These functions
// estimate a total from them, optionally in a way that one misbehaving member cannot inflate.
#pragma once

#include <functional>
#include <limits>
#include <map>

#include "evidence/round_result.h"

namespace bifrost {

// Inbound edge links carry different packets. Any other link may carry those of unprobed entries.
// So a total is the sum over the inbound edge links, or the largest link's rate if that is higher.
class RateTotal {
 public:
  explicit RateTotal(Asn victim_asn) : victim_asn_(victim_asn) {}

  void add_rate(const LinkObservation& link, double pps);
  // Traffic that leaves the alliance at another member counts again where it reenters. A member's
  // exits cancel only its own edge links' rates, which must have been added.
  void subtract_exit(Asn asn, double pps);

  // Each member other than the victim counts with at most `max_member_pps`.
  double get_pps(double max_member_pps = std::numeric_limits<double>::infinity()) const;
  double get_edge_pps(double max_member_pps = std::numeric_limits<double>::infinity()) const;
  // Omits the largest contribution of a member other than the victim.
  double get_corroborated_pps() const;

 private:
  struct MemberRates {
    double edge_pps = 0;
    double largest_pps = 0;
  };

  Asn victim_asn_;
  MemberRates victim_rates_;
  std::map<Asn, MemberRates> other_rates_;
};

using RateGetter = std::function<double(const wire::RateReport&)>;

std::vector<const LinkObservation*> find_reporting_links(const RoundResult& round);
RateTotal sum_rates(const RoundResult& round, const RateGetter& get_pps);

}  // namespace bifrost
