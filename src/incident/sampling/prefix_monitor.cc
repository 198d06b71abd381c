#include "incident/sampling/prefix_monitor.h"

namespace bifrost {
namespace {

constexpr Duration kPrefixPollInterval = 1s;
constexpr Duration kPrefixProfileInterval = 30s;
constexpr size_t kPrefixSampleCount = 1024;

}  // namespace

PrefixMonitor::PrefixMonitor(EventLoop& loop, ProbeClient& probes, const Prefix& prefix)
    : loop_(loop), prefix_(prefix), monitor_(loop, probes) {
  measure_traffic();
}

void PrefixMonitor::measure_traffic() {
  monitor_.measure_traffic({.filter = {prefix_, wire::VECTOR_ANY},
                            .max_sample_count = kPrefixSampleCount,
                            .checks_inbound = false,
                            .is_passive = true,
                            .needs_profile = loop_.now() >= next_profile_time_},
                           std::bind_front(&PrefixMonitor::handle_measurement, this));
}

void PrefixMonitor::handle_measurement(Measurement measurement) {
  timer_ = loop_.schedule(kPrefixPollInterval, [this] { measure_traffic(); });
  if (!measurement.is_available) return;
  traffic_.time = loop_.now();
  traffic_.is_complete = measurement.is_complete;
  traffic_.packets.clear();
  const WeightedSamples& samples = measurement.samples;
  const double pps_per_packet = get_pps_per_packet(std::array{&samples});
  for (size_t index = 0; index < samples.samples.size(); ++index)
    traffic_.packets.push_back(samples.get_packet(index, pps_per_packet));
  if (!measurement.profile || !measurement.profile->normal.ceilings_pps) return;
  next_profile_time_ = loop_.now() + kPrefixProfileInterval;
  if (measurement.is_complete || traffic_.normal_packets.empty())
    traffic_.normal_packets = std::move(measurement.profile->normal.packets);
}

std::shared_ptr<const PrefixMonitor> PrefixMonitorPool::acquire_monitor(const Prefix& prefix) {
  std::erase_if(monitors_, [](const auto& element) { return element.second.expired(); });
  std::weak_ptr<const PrefixMonitor>& shared = monitors_[prefix];
  std::shared_ptr<const PrefixMonitor> monitor = shared.lock();
  if (!monitor) shared = monitor = std::make_shared<PrefixMonitor>(loop_, probes_, prefix);
  return monitor;
}

}  // namespace bifrost
