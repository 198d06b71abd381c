// The second leg of a reflection incident: traces the requests that carry the victim's address, and
// limits them where they enter. Its leases are kept apart from the incident's other limits, because
// no estimate of the traffic toward the victim may count them. Until the victim's samples hold the
// replies of a reflected service, it has no state and no timer.
#pragma once

#include "incident/leasing/lease_controller.h"
#include "reflection/request_tracer.h"

namespace bifrost {

using Reflections = google::protobuf::RepeatedPtrField<wire::Reflection>;

class ReflectionController {
 public:
  static constexpr size_t kMaxServiceCount = 8;

  // As in DriverCallbacks.
  struct Callbacks {
    std::function<bool()> is_suspended;
    std::function<bool()> may_lack_close;
    std::function<void()> on_findings;
  };

  // The references must outlive this object.
  ReflectionController(const DriverEnvironment& environment, const IncidentSettings& settings,
                       Callbacks callbacks)
      : environment_(environment), settings_(settings), callbacks_(std::move(callbacks)) {}

  // No search for requests starts while `is_overloaded` returns true. Call before any other method.
  void set_overload_check(std::function<bool()> is_overloaded) {
    is_overloaded_ = std::move(is_overloaded);
  }
  void apply_settings();
  void inherit_findings(const wire::IncidentFindings& findings, TimePoint report_time);
  // `stored` are from the event log, and may have entries of a driver whose report is lost.
  void recall_entries(const Reflections& stored, const NormalTraffic& normal);
  // As in LeaseController. Call inherit_findings() first.
  void inherit_nonces(const MemberNonces& nonces, TimePoint arrival_time) {
    if (leases_) leases_->inherit_nonces(nonces, arrival_time);
  }
  MemberNonces list_nonces() const { return leases_ ? leases_->list_nonces() : MemberNonces(); }
  // `samples` are packets toward the victim, and `groups` are their labels. Those with `is_history`
  // only show the reflectors to a driver for which the limits leave too few replies.
  void record_samples(const WeightedSamples& samples, std::span<const TrafficGroup> groups,
                      const NormalTraffic& normal, bool is_history);
  // `flood_time` is the latest sign of any flood of the incident.
  void record_limits(const DesiredLimits& limits, TimePoint flood_time);
  // Adopts the source-keyed leases that the answers to a round of the incident report.
  void record_reports(const RoundOutcome& outcome);

  void add_to_findings(wire::IncidentFindings& findings) const;

 private:
  LeaseController& get_lease_controller();
  // Returns null if there are too many services.
  RequestTracer* add_tracer(uint16_t port);
  const wire::IncidentEvent::LinkOverride* find_choice(const DirectedLink& link) const;
  wire::RequestRisk get_risk(const RequestEntry& entry) const;
  bool is_forgery_proven(const RequestEntry& entry) const;
  wire::Reflection::Action select_action(const LimitKey& key, const RequestEntry& entry) const;
  DesiredLimit build_limit(const LimitKey& key, const RequestEntry& entry) const;
  void log_entry(const LimitKey& key, const RequestEntry& entry, wire::Reflection::Action action);
  void reconcile_limits();

  const DriverEnvironment& environment_;
  EventLoop& loop_ = environment_.loop;
  const IncidentSettings& settings_;
  const Callbacks callbacks_;
  std::function<bool()> is_overloaded_;
  std::unique_ptr<LeaseController> leases_;    // Null until it is needed.
  std::map<uint16_t, RequestTracer> tracers_;  // By port.
  std::map<LimitKey, std::pair<wire::Reflection::Action, wire::RequestRisk>> logged_states_;
  Timer order_timer_;
};

}  // namespace bifrost
