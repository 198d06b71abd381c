// A manager's links, and their probes. A link on several probes, a LAG, looks like a link on one.
#pragma once

#include <list>
#include <map>
#include <optional>
#include <unordered_map>

#include "common/event_loop.h"
#include "manager/lookup_budget.h"
#include "manager/probe_connections.h"
#include "manager/sample_call_queue.h"
#include "roster/roster.h"
#include "trace/probe_client.h"

namespace bifrost {

struct ProbeView {
  Link link;
  bool is_connected = false;               // To all of its probes.
  std::optional<WallTime> sealed_through;  // On the local clock. Kept while the probe is down.
  Duration clock_offset{};                 // The probe's wall clock minus the local one.
  Duration round_trip{};
  wire::ProbeStatus status;  // The latest one on the current connection.
  std::vector<std::string> disconnected_probe_names;
};

class ProbePool final : public ProbeClient {
 public:
  // The time of `alert` is on the local clock. Its rates are estimates for the whole link.
  using AlertHandler = std::function<void(const LinkId& link, const wire::FloodAlert& alert)>;

  ProbePool(EventLoop& loop, Transport& transport, RosterHolder& roster, std::vector<Link> links);

  // A member link whose peer no roster lists counts as an external one.
  const std::vector<Link>& get_links() const override { return links_; }
  void request_lookup(const LinkId& link, wire::LookupRequest request, Duration timeout,
                      Callback<wire::LookupResponse> on_done) override;
  // Like request_lookup() for each of `links`, but a probe gets the samples once for all its links.
  void request_lookups(std::vector<std::pair<LinkId, Callback<wire::LookupResponse>>> links,
                       const wire::LookupRequest& request, Duration timeout);
  // True if the probe of `link` can take one lookup for several links.
  bool shares_probe(const LinkId& link) const;
  void request_samples(const LinkId& link, wire::SampleRequest request, Duration timeout,
                       Callback<wire::SampleResponse> on_done) override;
  void request_evidence(const LinkId& link, wire::EvidenceRequest request, Duration timeout,
                        Callback<wire::EvidenceResponse> on_done) override;
  void request_summary(const LinkId& link, wire::SummaryRequest request, Duration timeout,
                       Callback<wire::SummaryResponse> on_done);

  // Changes with the protected prefixes. A summary may omit the destinations outside them.
  uint64_t get_protected_space_id() const { return protected_space_id_; }

  // Summaries of another version may lack a gap. Returns 0 if the probe has reported none.
  uint64_t get_coverage_version(const LinkId& link) const;

  // False when a call to one of the link's probes would fail at once with kUnavailable.
  bool is_available(const LinkId& link) const;
  // The largest ProbeConnections::get_round_trip_allowance() of the link's probes.
  Duration get_round_trip_allowance(const LinkId& link) const override;
  // Pings a probe that has been slow to respond. Returns true once the reply to that is overdue,
  // unless the probe has recently answered after a timeout. Call it from poll_silence().
  // For a LAG, ends the calls to such a probe instead, so that the others answer for the link.
  bool detect_silence(const LinkId& link);
  // Runs `check` periodically until `timer` is canceled or destroyed.
  void poll_silence(Timer& timer, std::function<void()> check);
  // For a caller that stops waiting before its call's timeout. Returns the error to report.
  tl::unexpected<Error> record_failure(const LinkId& link, ErrorCode code);

  // One per probed link.
  std::vector<ProbeView> get_probes() const;
  void set_alert_handler(AlertHandler handler);

  RosterHolder& get_roster() const { return roster_; }
  // For a reload. The calls of a removed link fail.
  void set_links(std::vector<Link> links);
  // `handler` runs after each change of get_links().
  void add_link_handler(std::function<void()> handler) {
    link_handlers_.push_back(std::move(handler));
  }

 private:
  struct LinkProbes {
    std::vector<ProbedLink> probes;
    std::string budget_key;  // The links on the same probes share a budget.
  };
  struct ProbeBudget {
    LookupBudget budget;
    size_t link_count = 0;
  };

  std::span<const ProbedLink> list_probes(const LinkId& link) const;
  template <typename Request, typename Response>
  void call_probe(const ProbedLink& target, Request request, Duration timeout,
                  Callback<Response> on_done);
  void call_probe(const ProbedLink& target, wire::SampleRequest request, Duration timeout,
                  Callback<wire::SampleResponse> on_done);
  template <typename Request, typename Response>
  void call_link(const LinkId& link, Request request, Duration timeout, Callback<Response> on_done);
  void poll_lag_samples(const LinkId& link, const wire::SampleRequest& request, TimePoint deadline,
                        Duration timeout, Duration retry_delay,
                        Callback<wire::SampleResponse> on_done);
  size_t count_connected_replicas() const;
  bool admit_lookup(const LinkId& link, const wire::LookupRequest& request);
  void update_links();
  void update_link_kinds();
  wire::ProbeSetup build_setup() const;
  void send_setup(wire::ProbeSetup setup);
  ProbeView build_view(const Link& link) const;

  EventLoop& loop_;
  Transport& transport_;
  RosterHolder& roster_;
  ProbeConnections connections_;
  std::vector<Link> configured_links_;
  std::vector<Link> links_;
  std::unordered_map<std::string, LinkProbes> link_probes_;  // By LinkId::value.
  std::map<std::string, ProbeBudget> budgets_;
  // By probe name. The queue of a removed probe stays, because callbacks may refer to it.
  std::map<std::string, SampleCallQueue> sample_queues_;
  uint64_t protected_space_id_ = 0;
  bool is_setup_incomplete_ = false;
  std::list<Timer> retry_timers_;
  std::vector<std::function<void()>> link_handlers_;
};

}  // namespace bifrost
