// Follows the requests of one reflected service, with rounds of four kinds:
//   - A search looks for entries, with a backoff, while the replies flood the victim.
//   - A check samples and counts the known entries every few seconds.
//   - A retry asks the members at which a fault delays a rule, until that fault ends.
//   - A route check looks the victim's queries up at the entries, if their rules would match them.
// Without replies and requests, it has no timer.
#pragma once

#include "common/callback_guard.h"
#include "incident/incident_settings.h"
#include "reflection/request_entries.h"
#include "reflection/retry_schedule.h"
#include "reflection/search_scope.h"

namespace bifrost {

// Returns REQUEST_RISK_NONE unless packets from `source` can leave without passing a probe of the
// local member, as far as its configuration and the roster tell.
wire::RequestRisk find_exit_risk(const DriverEnvironment& environment, const Prefix& source,
                                 bool is_multihomed);

// No probe can rule out another site of the prefix, so only `is_multihomed` = false does. Any other
// `risk` says more than that the setting is absent, and is returned unchanged.
inline wire::RequestRisk add_undeclared_site_risk(wire::RequestRisk risk,
                                                  std::optional<bool> is_multihomed) {
  return risk == wire::REQUEST_RISK_NONE && is_multihomed != false ? wire::REQUEST_RISK_MULTIHOMED
                                                                   : risk;
}

class RequestTracer {
 public:
  // The references must outlive the tracer.
  struct Dependencies {
    const DriverEnvironment& environment;
    const IncidentSettings& settings;
    const LeaseSet& leases;
    std::function<bool()> is_suspended;
    std::function<bool()> is_overloaded;                    // Postpones a search or a retry.
    std::function<void(const RequestOutcome&)> on_answers;  // Runs before the entries change.
    std::function<void()> on_change;
  };

  RequestTracer(Dependencies dependencies, uint16_t port);

  // `reflectors` are the result of find_reflectors() for `replies`.
  void record_replies(const ReflectedReplies& replies, std::span<const IpAddress> reflectors);
  void record_profile(const NormalTraffic& normal);
  // Takes the time of the replies' flood, and the members that carry it, from the incident's
  // limits. `flood_time` is that of the whole incident.
  void record_limits(const DesiredLimits& limits, TimePoint flood_time);
  void inherit_findings(const wire::Reflection& findings, TimePoint report_time);
  // Searches for the entries that the event log has and this tracer lacks, while any flood lasts.
  void recall_entries(const wire::Reflection& stored);
  // Adopts a lease that this driver has not ordered.
  void adopt_lease(const LimitKey& key, const wire::LeaseStatus& status);
  // Call after the entries or their leases have changed.
  void schedule_round();

  bool has_replies() const { return reply_inputs_.size() >= kMinGroupSampleCount; }
  // False while the replies have had no flood verdict.
  bool has_started() const { return reply_time_ != TimePoint::min() || !get_entries().empty(); }
  const RequestEntries::Entries& get_entries() const { return entries_.get_entries(); }
  // Sets every field but the entries.
  wire::Reflection build_findings() const;

 private:
  // A pinned entry needs rounds without requests too, because their answers renew its lease.
  bool needs_checks(const LimitKey& key, const RequestEntry& entry) const;
  std::set<Asn> list_entry_members() const;
  // True if an active entry that can get a rule has `risk`.
  bool has_active_risk(wire::RequestRisk risk) const;
  std::set<Asn> list_delayed_members() const;
  // These return TimePoint::max() if no such round is needed.
  TimePoint find_search_time(TimePoint now) const;
  TimePoint find_check_time() const;
  TimePoint find_retry_time() const;
  TimePoint find_route_check_time() const;
  bool may_search(TimePoint now);
  void start_round();
  void add_search(RequestRoundSpec& spec);
  void record_failures(const RequestOutcome& outcome);
  void handle_outcome(uint64_t round_number, const RequestOutcome& outcome);
  void record_path();

  const Dependencies dependencies_;
  const DriverEnvironment& environment_ = dependencies_.environment;
  EventLoop& loop_ = environment_.loop;
  const TrafficFilter filter_;

  ReflectorSet reflectors_;
  std::vector<DigestInput> reply_inputs_;  // A few of the latest ones.
  std::vector<DigestInput> reply_batch_;   // All of them, only while few reflectors are known.
  double reply_fraction_ = 0;
  TimePoint reply_time_ = TimePoint::min();  // The latest sign of their flood.
  SearchScope scope_;

  const std::shared_ptr<PathDelayTable> path_delays_ = std::make_shared<PathDelayTable>();
  OwnQueries queries_;
  EvidenceWindow window_;
  RequestEntries entries_{filter_};
  wire::Reflection record_;  // The path, the unreached members and the sample inputs.
  std::map<Asn, UnreachedMember> unreached_;

  uint64_t round_count_ = 0;
  bool is_awaiting_round_ = false;
  TimePoint round_time_ = TimePoint::min();  // Of the latest round's start.
  Duration round_sample_duration_{};
  TimePoint search_time_ = TimePoint::min();  // Of the latest search's start.
  Duration search_delay_{};
  std::optional<TimePoint> postponement_time_;  // When the first search first had to wait.
  TimePoint check_time_ = TimePoint::min();     // Of the latest check's start.
  RetrySchedule retries_;
  std::set<Asn> failed_members_;            // Their faults may hide an entry.
  TimePoint busy_time_ = TimePoint::min();  // Of the latest busy answer.
  std::set<Asn> late_members_;  // Their samples have missed a trace, so later rounds wait for them.
  bool has_late_samples_ = false;
  bool has_remote_samples_ = false;  // In any round so far.
  TimePoint timer_time_ = TimePoint::max();
  Timer timer_;
  CallbackGuard guard_;
};

}  // namespace bifrost
