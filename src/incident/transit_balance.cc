#include "incident/transit_balance.h"

#include <limits>
#include <numeric>

#include "evidence/link_ends.h"

namespace bifrost {
namespace {

// Of the rate that a limit would drop: a smaller deficit may be an error of measurement.
constexpr double kMinDeficitFraction = 0.1;

class BalanceCalculator {
 public:
  BalanceCalculator(const EntryMap& entries, const RoundResult& round, const TimeInterval& interval)
      : entries_(entries), round_(round), interval_(interval) {}

  RateBalance measure_balance(Asn asn) {
    const std::set<Asn> region = find_region(asn);
    for (const Asn member : region) {
      add_member(member, region);
      if (member != asn && round_.find_member(member)->has_unprobed_edge_links) {
        unknown_directions_ = {wire::DIRECTION_IN, wire::DIRECTION_OUT};
      }
    }
    return {.min_pps = balance_pps_ + (asn == round_.get_origin() ? sum_likely_drops() : 0),
            .max_pps = unknown_directions_.contains(wire::DIRECTION_OUT)
                           ? std::numeric_limits<double>::infinity()
                           : balance_pps_ + sum_plausible_drops(),
            .has_unknown_arrivals = unknown_directions_.contains(wire::DIRECTION_IN)};
  }

 private:
  std::set<Asn> list_peers(Asn asn) const {
    std::set<Asn> peers = round_.find_member(asn)->unprobed_peers;
    for (const LinkObservation& link : round_.find_member(asn)->links) {
      if (!link.is_edge()) peers.insert(link.peer_asn);
    }
    return peers;
  }

  std::optional<LinkEnds> select_measured_ends(Asn asn, Direction direction, Asn peer) const {
    return select_link_ends(round_, asn, direction, peer, [this](const LinkObservation& link) {
      return link.rate_series.measure_mean_rate(interval_).has_value();
    });
  }

  // Returns `asn` and the answering members that links without a rate join to it.
  std::set<Asn> find_region(Asn asn) const {
    std::set<Asn> region{asn};
    for (std::vector<Asn> stack{asn}; !stack.empty();) {
      const Asn member = stack.back();
      stack.pop_back();
      for (const Asn peer : list_peers(member)) {
        const bool is_measured = select_measured_ends(member, wire::DIRECTION_IN, peer) &&
                                 select_measured_ends(member, wire::DIRECTION_OUT, peer);
        if (!is_measured && round_.find_member(peer) != nullptr && region.insert(peer).second) {
          stack.push_back(peer);
        }
      }
    }
    return region;
  }

  void add_member(Asn asn, const std::set<Asn>& region) {
    for (const LinkObservation& link : round_.find_member(asn)->links) {
      if (link.is_edge()) add_link(link, link.link.direction);
    }
    for (const Asn peer : list_peers(asn)) {
      if (region.contains(peer)) continue;
      for (const Direction direction : {wire::DIRECTION_IN, wire::DIRECTION_OUT}) {
        const std::optional<LinkEnds> ends = select_measured_ends(asn, direction, peer);
        if (!ends) unknown_directions_.insert(direction);
        for (const LinkObservation* end : ends.value_or(LinkEnds{})) add_link(*end, direction);
      }
    }
  }

  // `direction` is relative to the region, so it differs from that of a far end.
  void add_link(const LinkObservation& link, Direction direction) {
    const std::optional<RateEstimate> rate = link.rate_series.measure_mean_rate(interval_);
    if (!rate) {
      unknown_directions_.insert(direction);
    } else if (direction == wire::DIRECTION_OUT) {
      balance_pps_ += rate->pps;
    } else {
      add_arrival(link.link, rate->pps);
    }
  }

  // A probe counts packets before the limit at its end of the link.
  void add_arrival(const DirectedLink& link, double pps) {
    if (const auto named = entries_.find(link); named != entries_.end()) {
      const Entry& entry = named->second;
      if (entry.is_limited() && entry.state_time <= interval_.start) {
        pps = std::min(pps, entry.granted_pps);
      } else if (entry.is_limited() || entry.state == LimitState::kBlocked) {
        possible_drops_.push_back(
            std::max(0.0, pps - std::max(entry.limit_pps, entry.granted_pps)));
        if (!entry.is_limited()) unconfirmed_drops_.push_back(possible_drops_.back());
      }
    }
    balance_pps_ -= pps;
  }

  // An unconfirmed limit counts if the other limits cannot explain the deficit. An unprobed exit
  // could, so this applies only to the origin, behind which no limit removes transit from samples.
  double sum_likely_drops() const {
    const double total_pps = std::accumulate(possible_drops_.begin(), possible_drops_.end(), 0.0);
    double sum_pps = 0;
    for (const double pps : unconfirmed_drops_) {
      if (balance_pps_ + total_pps - pps < -kMinDeficitFraction * pps) sum_pps += pps;
    }
    return sum_pps;
  }

  double sum_plausible_drops() const {
    double sum_pps = 0;
    for (const double pps : possible_drops_) {
      if (balance_pps_ < -kMinDeficitFraction * pps) sum_pps += pps;
    }
    return sum_pps;
  }

  const EntryMap& entries_;
  const RoundResult& round_;
  TimeInterval interval_;
  double balance_pps_ = 0;
  std::vector<double> possible_drops_;  // By limits that were not confirmed for all of `interval_`.
  std::vector<double> unconfirmed_drops_;  // Those of them that are still not confirmed.
  std::set<Direction> unknown_directions_;
};

}  // namespace

RateBalance measure_rate_balance(const EntryMap& entries, const RoundResult& round, Asn asn,
                                 const TimeInterval& interval) {
  if (round.find_member(asn) == nullptr) return {.has_unknown_arrivals = true};
  return BalanceCalculator(entries, round, interval).measure_balance(asn);
}

}  // namespace bifrost
