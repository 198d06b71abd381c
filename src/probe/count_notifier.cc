#include "probe/count_notifier.h"

#include "common/fault_counter.h"

namespace bifrost {
namespace {

// A rate covers the last second, so these checks miss no pulse.
constexpr Duration kRateCheckInterval = 900ms;
constexpr size_t kMaxSubscriptionsPerManager = TrafficMonitor::kMaxWatchCount;

}  // namespace

std::vector<MeasuredRate> CountNotifier::measure_rates(
    std::span<const TrafficFilter> filters) const {
  std::vector<MeasuredRate> rates;
  for (const TrafficFilter& filter : filters) {
    for (const Direction direction : kDirections) {
      const wire::RateReport report = monitor_.report_rates(filter, direction, clock_.now());
      rates.push_back({report.offered_pps(), static_cast<double>(report.observed_packet_count())});
    }
  }
  return rates;
}

void CountNotifier::add_subscription(const NodeId& manager, uint64_t id,
                                     std::vector<TrafficFilter> filters) {
  std::map<uint64_t, Subscription>& subscriptions = subscriptions_[manager];
  // The rates of a filter without a watch cost a scan of the rate table.
  if ((subscriptions.size() >= kMaxSubscriptionsPerManager && !subscriptions.contains(id)) ||
      !monitor_.has_watches(filters)) {
    static FaultCounter counter("probe_refused_subscriptions_total",
                                "Lookups whose rates are reported only periodically.");
    return counter.record(clock_, "too many watches to report the changes of {}", filters.front());
  }
  std::vector<MeasuredRate> rates = measure_rates(filters);
  subscriptions[id] = {std::move(filters), std::move(rates),
                       clock_.now() + kCountReportInterval * 3 / 2};
}

void CountNotifier::send_notifications() {
  const TimePoint now = clock_.now();
  if (subscriptions_.empty() || now < next_check_time_) return;
  next_check_time_ = now + kRateCheckInterval;
  const std::set<Prefix> active_destinations = monitor_.list_active_destinations();
  const auto stays_silent = [&](const Subscription& subscription) {
    return !monitor_.may_evict_watches() &&
           std::ranges::all_of(subscription.rates,
                               [](const MeasuredRate& rate) { return rate.pps == 0; }) &&
           std::ranges::none_of(subscription.filters, [&](const TrafficFilter& filter) {
             return active_destinations.contains(filter.destination);
           });
  };
  for (auto& [manager, subscriptions] : subscriptions_) {
    wire::Envelope message;
    std::erase_if(subscriptions, [&](const auto& element) {
      const auto& [id, subscription] = element;
      if (subscription.expiry <= now) return true;
      if (stays_silent(subscription)) return false;
      if (monitor_.has_watches(subscription.filters) &&
          std::ranges::equal(subscription.rates, measure_rates(subscription.filters),
                             std::not_fn(is_rate_change))) {
        return false;
      }
      message.mutable_count_change()->add_subscription_ids(id);
      return true;
    });
    if (message.has_count_change()) transport_.send(manager, message);
  }
  std::erase_if(subscriptions_, [](const auto& element) { return element.second.empty(); });
}

}  // namespace bifrost
