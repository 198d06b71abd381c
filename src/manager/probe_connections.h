// A manager's connections to its own probes: calls with timeouts, liveness and each link's status.
// One connection serves all links of a probe.
#pragma once

#include <functional>
#include <map>
#include <optional>
#include <set>
#include <string>
#include <unordered_map>

#include "common/event_loop.h"
#include "common/transport.h"

namespace bifrost {

// What one probe records of one link.
struct ProbedLink {
  std::string probe_name;
  LinkId link;

  auto operator<=>(const ProbedLink&) const = default;
};

class ProbeConnections {
 public:
  // Runs exactly once, and never during start_call().
  using ResponseHandler =
      std::function<void(const Result<google::protobuf::MessageLite*>& response)>;
  using AlertHandler = std::function<void(const ProbedLink& source, const wire::FloodAlert& alert)>;

  struct LinkState {
    wire::ProbeStatus status;                 // The latest one on the current connection.
    std::optional<TimePoint> sealed_through;  // Kept while the probe is down.
  };

  struct LinkCall {
    ProbedLink target;
    ResponseHandler on_done;
  };

  ProbeConnections(EventLoop& loop, Transport& transport);

  // The calls of a removed link fail.
  void set_links(const std::set<ProbedLink>& links);
  // Sends `setup` to every probe now, and to each one that connects later.
  void set_setup(wire::Envelope setup);
  void set_alert_handler(AlertHandler handler) { alert_handler_ = std::move(handler); }

  // `message` has a request with the result of generate_request_id(). Fails with kUnavailable,
  // kBusy or kTimeout.
  void start_call(const ProbedLink& target, uint64_t request_id, wire::Envelope& message,
                  wire::Envelope::BodyCase response_type, Duration timeout,
                  ResponseHandler on_done);
  // True if `target` is available, and its probe has further links and knows further_links.
  bool accepts_shared_lookups(const ProbedLink& target) const;
  // Sends one message for `calls`, whose targets are links of one probe that accepts it.
  void start_shared_lookup(std::vector<LinkCall> calls, const wire::LookupRequest& request,
                           Duration timeout);
  // Fails with `code`, without sending anything.
  void refuse_call(const ProbedLink& target, ErrorCode code, ResponseHandler on_done);
  uint64_t generate_request_id() { return next_call_id_++; }
  // Makes the pending calls of `target` fail with `code` after the current callback.
  void abort_calls(const ProbedLink& target, ErrorCode code);

  // False when a call would fail at once with kUnavailable.
  bool is_available(const ProbedLink& target) const;
  // Pings a probe that has been slow to respond. Returns true once the reply to that is overdue,
  // unless the probe has recently answered after a timeout. Call it every kSilencePollInterval.
  bool detect_silence(const ProbedLink& target);
  // Returns the time that a call to a slow probe gets beyond its timeout. 0 for other probes.
  Duration get_round_trip_allowance(const ProbedLink& target) const;
  bool awaits_response(const ProbedLink& target) const;
  // Returns the error to report.
  Error record_failure(const ProbedLink& target, ErrorCode code);

  // Returns an empty state for a link that is not listed.
  const LinkState& get_state(const ProbedLink& target) const;
  size_t count_links(const std::string& probe_name) const;
  std::optional<PeerStatus> get_peer_status(const std::string& probe_name) const;

  static constexpr Duration kSilencePollInterval = 20ms;

 private:
  struct Probe {
    std::unordered_map<std::string, LinkState> links;  // By LinkId::value.
    bool is_connected = false;  // False also for a connection that predates this entry.
    TimePoint late_response_time = TimePoint::min();
    Duration response_time{};  // Of its latest lookup or summary.
    // These describe the time since the probe's latest response.
    std::optional<TimePoint> first_request_time;
    bool has_timed_out = false;

    void record_response() {
      first_request_time.reset();
      has_timed_out = false;
    }
  };
  struct Call {
    ProbedLink target;
    wire::Envelope::BodyCase response_type = wire::Envelope::BODY_NOT_SET;
    ResponseHandler on_done;
    Timer timer;
    TimePoint start_time;
  };

  NodeId get_node(const std::string& probe_name) const;
  Probe* find_probe(const std::string& probe_name);
  const LinkState* find_state(const ProbedLink& target) const;
  template <typename Response>
  void set_response_handler(wire::Envelope::BodyCase type,
                            Response* (wire::Envelope::*get_response)());
  Duration get_call_allowance(const ProbedLink& target) const;
  // `timeout` includes get_call_allowance().
  void add_call(LinkCall&& link_call, uint64_t request_id, wire::Envelope::BodyCase response_type,
                bool is_sent, Duration timeout);
  void schedule_failure(uint64_t id, Call& call, Duration delay, ErrorCode code);
  void fail_call(uint64_t id, ErrorCode code);
  void handle_status(const ProbedLink& source, wire::ProbeStatus& status);
  void handle_connection_change(const NodeId& peer, bool is_connected);

  EventLoop& loop_;
  Transport& transport_;
  std::map<std::string, Probe> probes_;  // By name.
  wire::Envelope setup_;
  uint64_t next_call_id_;
  std::map<uint64_t, Call> calls_;
  AlertHandler alert_handler_;
};

}  // namespace bifrost
