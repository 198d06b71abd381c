// Finds the hosts with which the victim has connections of a high rate, such as a download. Their
// ports and rates are as new as a flood's, but the victim replies on the same ports.
#pragma once

#include <functional>
#include <map>

#include "common/callback_guard.h"
#include "common/event_loop.h"
#include "evidence/sample_set.h"
#include "profile/labels.h"
#include "trace/probe_client.h"

namespace bifrost {

// A host whose packets look like a connection's counts as connected until the probes show that the
// victim does not reply to them. Such a finding ends that presumption for a retention window, so a
// flood that changes its source gains nothing.
class ConnectedHostTracker {
 public:
  // Each host's check takes one of a probe's 256 pending sample requests.
  static constexpr size_t kMaxHostCount = 128;

  // `on_replies` asks for the victim's next samples, with which the replies are compared.
  ConnectedHostTracker(EventLoop& loop, ProbeClient& probes, std::function<void()> on_replies)
      : loop_(loop), probes_(probes), on_replies_(std::move(on_replies)) {}

  // With `is_current`, `samples` are the victim's since its previous ones.
  void add_samples(const WeightedSamples& samples, const Prefix& destination,
                   std::span<const ObservedPacket> normal_packets, bool is_current);
  ConnectedHosts list_hosts() const;

 private:
  using HostKey = std::pair<Vector, IpAddress>;
  using Ports = std::pair<uint16_t, uint16_t>;  // The host's and the victim's.

  struct HostPacket {
    const Sample* sample = nullptr;
    Ports ports;
    double weight = 0;
  };

  // Both directions of a host's traffic in one short interval.
  struct ReplyCheck {
    TimePoint start;
    TimePoint end;
    size_t sample_count = 0;
    std::map<Ports, double> received_counts;
    std::map<Ports, double> reply_counts;
    size_t pending_count = 0;  // Of the probes.
    bool has_response = false;
    bool is_done = false;
    Timer timer;
    CallbackGuard guard;
  };

  struct Host {
    bool is_connected = false;
    std::vector<Ports> answered_ports;  // In the latest conclusive check.
    TimePoint sample_time;
    double pps = 0;     // Its peak, which decays over the evidence window.
    uint16_t port = 0;  // The victim's, in the latest sample.
    TimePoint decision_time = TimePoint::min();
    TimePoint inconclusive_time = TimePoint::min();  // The end of the last check without packets.
    std::unique_ptr<ReplyCheck> check;
  };

  using PacketsByHost = std::map<HostKey, std::vector<HostPacket>>;

  void find_shared_ports(const PacketsByHost& packets_by_host);
  void add_hosts(const PacketsByHost& packets_by_host, const WeightedSamples& samples,
                 bool is_current);
  // Returns 0 if the weights of `samples` are only relative.
  static double measure_pps(std::span<const HostPacket> packets, const WeightedSamples& samples);
  // Returns false if no host yields to a new one with the rate `pps`.
  bool evict_host(double pps);
  static bool resembles_connections(Vector vector, std::vector<HostPacket> packets);
  void add_packets(const HostKey& key, std::span<const HostPacket> packets,
                   const Prefix& destination);
  void start_check(const HostKey& key, const Prefix& destination);
  void conclude_check(Vector vector, Host& host);
  void request_replies(const HostKey& key, size_t max_count,
                       const std::function<void(Result<wire::SampleResponse>)>& on_response);
  void add_replies(const HostKey& key, const Prefix& destination,
                   const Result<wire::SampleResponse>& response);

  EventLoop& loop_;
  ProbeClient& probes_;
  std::function<void()> on_replies_;
  std::map<HostKey, Host> hosts_;
  // The victim's UDP ports that have proved to be services, with the time of their latest sample.
  std::map<uint16_t, TimePoint> service_ports_;
  TimePoint refutation_time_ = TimePoint::min();
};

}  // namespace bifrost
