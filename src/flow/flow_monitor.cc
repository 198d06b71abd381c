#include "flow/flow_monitor.h"

#include <ranges>

#include "probe/traffic_monitor.h"

namespace bifrost {
namespace {

constexpr Duration kMaxLiveSliceDuration = 1s;  // Beyond it, the process has stalled.
constexpr Duration kMaxBacklogReadDuration = 1s;

}  // namespace

FlowMonitor::FlowMonitor(EventLoop& loop, FlowStore& store, const DetectorOptions& options,
                         const std::shared_ptr<FileSystem>& file_system)
    : loop_(loop),
      store_(store),
      ceilings_(loop, file_system),
      profiles_(loop, ceilings_, *this, file_system) {
  if (options.is_enabled)
    detector_.emplace(options, FloodEvidence(wire::DIRECTION_IN, ceilings_, *this, profiles_));
}

void FlowMonitor::set_own_prefixes(std::vector<Prefix> prefixes) {
  own_prefixes_ = std::move(prefixes);
  own_index_ = make_prefix_set(to_address_ranges(own_prefixes_));
  ceilings_.set_protected_prefixes(own_index_);
  profiles_.set_own_prefixes(own_prefixes_);
}

void FlowMonitor::watch_filter(const TrafficFilter& filter) {
  const bool is_new = !watch_expiry_times_.contains(filter);
  if (is_new && watch_expiry_times_.size() == TrafficMonitor::kMaxWatchCount) return;
  watch_expiry_times_[filter] = loop_.now() + TrafficMonitor::kWatchLifetime;
  if (is_new) update_watches();
}

void FlowMonitor::update_watches() {
  const auto keys = watch_expiry_times_ | std::views::keys;
  const std::vector filters(keys.begin(), keys.end());
  ceilings_.set_watched_filters(filters, filters);
}

std::vector<FlowSample> FlowMonitor::select_own_samples(TimePoint start, TimePoint end) {
  std::vector<FlowSample> samples =
      store_.select_samples({0, ~AddressKey{0}}, start, std::min(end, loop_.now()));
  std::erase_if(samples, [&](const FlowSample& each) {
    return !own_index_->contains(get_destination_key(each.sample.input));
  });
  return samples;
}

void FlowMonitor::visit_retained_samples(Direction /*direction*/, TimePoint start, TimePoint end,
                                         const Visitor& visit) {
  for (const FlowSample& sample : select_own_samples(start, end)) visit(sample.to_retained());
}

std::vector<wire::FloodAlert> FlowMonitor::close_slice(bool is_complete) {
  const TimePoint now = loop_.now();
  const TimePoint start = std::exchange(slice_start_, now);
  std::vector<RateEntry> entries;
  double packet_count = 0;
  for (const FlowSample& each : select_own_samples(start, now)) {
    entries.push_back(make_rate_entry(each.sample.input, each.ttl, each.weight));
    packet_count += each.weight;
  }
  if (new_sampling_rate_ > 0) sampling_rate_ = std::exchange(new_sampling_rate_, 0);
  const double resolution = std::max<double>(sampling_rate_, store_.get_thinned_weight(start, now));
  // The datagrams that waited in the socket count at the time of their reading.
  if (now - start > kMaxLiveSliceDuration) backlog_read_time_ = now + kMaxBacklogReadDuration;
  if (start < backlog_read_time_)
    backlog_end_time_ = std::max(backlog_read_time_, store_.get_end_time());
  rates_.add_slice({start, now, RateSample(std::move(entries), resolution, packet_count),
                    is_complete && start >= backlog_end_time_},
                   nullptr);
  if (std::erase_if(watch_expiry_times_, [&](const auto& watch) { return watch.second < now; }) > 0)
    update_watches();
  profiles_.learn_seconds(wire::DIRECTION_IN, ceilings_.learn_seconds(wire::DIRECTION_IN, rates_));
  ceilings_.write_if_due();
  profiles_.write_if_due();

  std::vector<wire::FloodAlert> alerts;
  if (!detector_) return alerts;
  // The manager applies its own holds to each alert.
  for (const DetectedFlood& flood :
       detector_->detect_floods(rates_, own_prefixes_, HoldTable(loop_)))
    alerts.push_back(report_flood(flood, "flow_flood_alerts_total", "on the sampled links"));
  return alerts;
}

}  // namespace bifrost
