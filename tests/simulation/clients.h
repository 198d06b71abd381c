// Plays a scenario's alerts, actions, traces, query loads and faults, and records them as the lab
// does. Unlike the lab's clients, these start each request at a random replica.
#pragma once

#include "lab/player/events.h"
#include "tests/simulation/alliance.h"

namespace bifrost::simulation {

class Clients {
 public:
  Clients(World& world, Alliance& alliance);

  // Offers a delivered packet to the traces and the sample uploads.
  void capture_packet(const lab::Packet& packet);
  bool has_pending_requests() const { return pending_request_count_ > 0; }

 private:
  using ExchangeHandler = std::function<void(lab::Exchange)>;

  struct AlertState {
    std::string incident_path;
    std::multiset<std::string> summary;
    std::vector<lab::Packet> samples;
  };

  size_t draw_replica_number(std::string_view client, size_t index);
  void send_request(Asn asn, size_t replica_number, const HttpRequest& request, Duration timeout,
                    const ExchangeHandler& on_done);
  // Tries successive replicas until one gives an answer other than busy.
  void send_with_failover(Asn asn, size_t replica_number, const HttpRequest& request,
                          Duration timeout, int attempt_count, const ExchangeHandler& on_done);
  // Half of the changes read their version first. A proxy delivers each of those once more, long
  // after its success, and that copy must change nothing.
  void send_change(Asn asn, std::string_view client, size_t index, const HttpRequest& request,
                   const ExchangeHandler& on_done);
  void send_versioned_change(Asn asn, size_t replica_number, HttpRequest request, int attempt_count,
                             const ExchangeHandler& on_done);

  void send_alert(size_t index);
  void follow_unstored_alerts(const HttpRequest& request, const lab::Exchange& exchange);
  void follow_incident(size_t index, const std::string& id);
  void poll_incident(size_t index);
  void upload_samples(size_t index);
  void send_override(size_t index, const lab::OverrideSpec& choice);
  void close_incident(size_t index);
  void run_action(size_t index);
  void send_trace(size_t index);
  void schedule_query_load(size_t index);
  void schedule_fault(const lab::FaultSpec& fault);
  void record_seal(const NodeId& probe);

  World& world_;
  Alliance& alliance_;
  const lab::Scenario& scenario_;
  std::vector<AlertState> alerts_;
  std::vector<std::vector<lab::Packet>> trace_packets_;
  int pending_request_count_ = 0;
};

}  // namespace bifrost::simulation
