// Samples all traffic toward a prefix that has a declared capacity, whatever its incidents match.
#pragma once

#include "incident/sampling/victim_monitor.h"

namespace bifrost {

// The packets' weights are rates.
struct PrefixTraffic {
  TimePoint time = TimePoint::min();  // Of the latest measurement that a probe answered.
  bool is_complete = false;           // See Measurement.
  std::vector<ObservedPacket> packets;
  std::vector<ObservedPacket> normal_packets;
};

// Measures once a second. Its requests are passive, so the probes keep learning the prefix's hosts.
class PrefixMonitor {
 public:
  PrefixMonitor(EventLoop& loop, ProbeClient& probes, const Prefix& prefix);

  const Prefix& get_prefix() const { return prefix_; }
  const PrefixTraffic& get_traffic() const { return traffic_; }

 private:
  void measure_traffic();
  void handle_measurement(Measurement measurement);

  EventLoop& loop_;
  Prefix prefix_;
  VictimMonitor monitor_;
  PrefixTraffic traffic_;
  TimePoint next_profile_time_ = TimePoint::min();
  Timer timer_;
};

// The incidents of one prefix share its monitor, which runs while any of them holds it.
class PrefixMonitorPool {
 public:
  PrefixMonitorPool(EventLoop& loop, ProbeClient& probes) : loop_(loop), probes_(probes) {}

  std::shared_ptr<const PrefixMonitor> acquire_monitor(const Prefix& prefix);

 private:
  EventLoop& loop_;
  ProbeClient& probes_;
  std::map<Prefix, std::weak_ptr<const PrefixMonitor>> monitors_;
};

}  // namespace bifrost
