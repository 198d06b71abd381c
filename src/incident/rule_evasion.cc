#include "incident/rule_evasion.h"

#include "evidence/rule_narrowing.h"
#include "incident/transit_balance.h"

namespace bifrost {
namespace {

// A narrowed rule is replaced if it misses more than this fraction of the entry's traffic.
constexpr double kMaxEvasionFraction = 0.01;

}  // namespace

bool evades_rule(const Entry& entry, const ConfirmedEntry& confirmed, double threshold_pps) {
  const double fraction = get_unmatched_fraction(*entry.rule, confirmed.samples);
  if (fraction == 0) return false;
  // Without a measured rate, the samples that match the rule stand for the limit's rate.
  const double delivered_pps =
      confirmed.delivered_rate
          ? confirmed.delivered_rate->pps
          : std::min(entry.link_pps, entry.limit_pps / std::max(1 - fraction, 1e-9));
  const RateEstimate unmatched{fraction * delivered_pps,
                               fraction * confirmed.samples.samples.size()};
  return unmatched.get_lower_bound() >
         threshold_pps + std::max(kMaxEvasionFraction * entry.link_pps, entry.limit_pps / 2);
}

bool passes_limit(const EntryMap& entries, const DirectedLink& link, const RecentShare& share,
                  const RoundResult& round, double threshold_pps) {
  const Entry& entry = entries.at(link);
  if (!entry.is_limited() || share.oldest_time < entry.state_time + kGracePeriod ||
      !share.delivered_rate) {
    return false;
  }
  const double margin_pps = std::max(kMaxEvasionFraction * entry.link_pps, entry.granted_pps);
  const double excess_pps =
      share.delivered_rate->get_lower_bound() - threshold_pps - entry.granted_pps;
  // Copies of a repeated packet match here also if they came another way, so the member's own rates
  // must show that it forwards the excess.
  return excess_pps > margin_pps &&
         measure_rate_balance(entries, round, link.asn, get_recent_interval(entry.rate_time))
                 .min_pps > excess_pps / 2;
}

}  // namespace bifrost
