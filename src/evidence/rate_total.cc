#include "evidence/rate_total.h"

#include <algorithm>

namespace bifrost {

void RateTotal::add_rate(const LinkObservation& link, double pps) {
  if (pps <= 0) return;
  MemberRates& rates = link.link.asn == victim_asn_ ? victim_rates_ : other_rates_[link.link.asn];
  if (link.is_edge() && link.is_inbound()) rates.edge_pps += pps;
  rates.largest_pps = std::max(rates.largest_pps, pps);
}

void RateTotal::subtract_exit(Asn asn, double pps) {
  const auto rates = other_rates_.find(asn);
  if (rates != other_rates_.end()) rates->second.edge_pps -= std::min(pps, rates->second.edge_pps);
}

double RateTotal::get_pps(double max_member_pps) const {
  double pps = std::max(get_edge_pps(max_member_pps), victim_rates_.largest_pps);
  for (const auto& [asn, rates] : other_rates_) {
    pps = std::max(pps, std::min(rates.largest_pps, max_member_pps));
  }
  return pps;
}

double RateTotal::get_edge_pps(double max_member_pps) const {
  double pps = victim_rates_.edge_pps;
  for (const auto& [asn, rates] : other_rates_) pps += std::min(rates.edge_pps, max_member_pps);
  return pps;
}

double RateTotal::get_corroborated_pps() const {
  MemberRates total = victim_rates_;
  MemberRates omitted;
  for (const auto& [asn, rates] : other_rates_) {
    total.edge_pps += std::min(rates.edge_pps, omitted.edge_pps);
    total.largest_pps =
        std::max(total.largest_pps, std::min(rates.largest_pps, omitted.largest_pps));
    omitted = {std::max(rates.edge_pps, omitted.edge_pps),
               std::max(rates.largest_pps, omitted.largest_pps)};
  }
  return std::max(total.edge_pps, total.largest_pps);
}

std::vector<const LinkObservation*> find_reporting_links(const RoundResult& round) {
  std::vector<const LinkObservation*> links;
  for (const auto& [asn, member] : round.get_members()) {
    for (const LinkObservation& link : member.links) {
      if (link.rates) links.push_back(&link);
    }
  }
  return links;
}

RateTotal sum_rates(const RoundResult& round, const RateGetter& get_pps) {
  RateTotal total(round.get_origin());
  for (const LinkObservation* link : find_reporting_links(round)) {
    total.add_rate(*link, get_pps(*link->rates));
  }
  return total;
}

}  // namespace bifrost
