// A manager's connections to its own probes: calls with timeouts, setup, status and alerts.
#pragma once

#include <map>
#include <optional>

#include "common/event_loop.h"
#include "manager/lookup_budget.h"
#include "roster/roster.h"
#include "trace/probe_client.h"

namespace bifrost {

struct ProbeView {
  Link link;
  bool is_connected = false;
  std::optional<WallTime> sealed_through;  // On the local clock. Kept while the probe is down.
  Duration clock_offset{};                 // The probe's wall clock minus the local one.
  Duration round_trip{};
  wire::ProbeStatus status;  // The latest one on the current connection.
};

class ProbePool final : public ProbeClient {
 public:
  using AlertHandler = std::function<void(const LinkId& link, const wire::FloodAlert& alert)>;

  ProbePool(EventLoop& loop, Transport& transport, RosterHolder& roster, std::vector<Link> links);

  // A member link whose peer no roster lists counts as an external one. The elements stay in place.
  const std::vector<Link>& get_links() const override { return links_; }
  void request_lookup(const LinkId& link, wire::LookupRequest request, Duration timeout,
                      Callback<wire::LookupResponse> on_done) override;
  void request_samples(const LinkId& link, wire::SampleRequest request, Duration timeout,
                       Callback<wire::SampleResponse> on_done) override;
  void request_evidence(const LinkId& link, wire::EvidenceRequest request, Duration timeout,
                        Callback<wire::EvidenceResponse> on_done) override;
  void request_summary(const LinkId& link, wire::SummaryRequest request, Duration timeout,
                       Callback<wire::SummaryResponse> on_done);

  // Changes with the protected prefixes. A summary may omit the destinations outside them.
  uint64_t get_protected_space_id() const { return setup_.probe_setup().protected_space_id(); }

  // Summaries of another version may lack a gap. Returns 0 if the probe has reported none.
  uint64_t get_coverage_version(const LinkId& link) const {
    return probes_.at(link).status.coverage_version();
  }

  // False when a call would fail at once with kUnavailable.
  bool is_available(const LinkId& link) const;
  // Pings a probe that has been slow to respond. Returns true once the reply to that is overdue,
  // unless the probe has recently answered after a timeout. Call it from poll_silence().
  bool detect_silence(const LinkId& link);
  // Runs `check` periodically until `timer` is canceled or destroyed.
  void poll_silence(Timer& timer, std::function<void()> check);
  // For a caller that stops waiting before its call's timeout. Returns the error to report.
  tl::unexpected<Error> record_failure(const LinkId& link, ErrorCode code);

  // One per probed link.
  std::vector<ProbeView> get_probes() const;
  void set_alert_handler(AlertHandler handler) { alert_handler_ = std::move(handler); }
  // For a reload: takes the tables of those of `links` that the pool has.
  void set_peer_tables(const std::vector<Link>& links);

 private:
  struct Probe {
    wire::ProbeStatus status;
    std::optional<TimePoint> sealed_through;
    LookupBudget lookup_budget;
    bool is_connected = false;  // False also for a connection that predates the pool.
    TimePoint late_response_time = TimePoint::min();
    // These describe the time since the probe's latest response.
    std::optional<TimePoint> first_request_time;
    bool has_timed_out = false;

    void record_response() {
      first_request_time.reset();
      has_timed_out = false;
    }
  };

  using ResponseHandler =
      std::function<void(const Result<google::protobuf::MessageLite*>& response)>;

  struct Call {
    LinkId link;
    wire::Envelope::BodyCase response_type;
    ResponseHandler on_done;
    Timer timer;
    size_t charged_byte_count = 0;  // Against the probe's LookupBudget.
    Asn requester;
  };

  NodeId get_node(const LinkId& link) const;
  PeerStatus get_clock_status(const LinkId& link) const;
  template <typename Response>
  void set_response_handler(wire::Envelope::BodyCase type,
                            Response* (wire::Envelope::*get_response)());
  template <typename Request>
  void start_call(Request* (wire::Envelope::*get_request)(), Request request, Duration timeout,
                  Call call);
  size_t count_connected_replicas() const;
  bool admit_call(const Call& call);
  void fail_call(uint64_t id, ErrorCode code);
  void handle_status(const NodeId& sender, const wire::ProbeStatus& status);
  void handle_connection_change(const NodeId& peer, bool is_connected);
  void update_link_kinds();
  void build_setup();
  void send_setup(const Link& link);

  EventLoop& loop_;
  Transport& transport_;
  const RosterHolder& roster_;
  const std::vector<Link> configured_links_;
  std::vector<Link> links_;
  std::map<LinkId, Probe> probes_;
  wire::Envelope setup_;
  uint64_t next_call_id_;
  std::map<uint64_t, Call> calls_;
  AlertHandler alert_handler_;
};

}  // namespace bifrost
