// Follows the requests of one reflected service. It searches for them, with a backoff, while their
// replies flood the victim. While a link carries them, it checks that link's member every few
// seconds, for its count and for the victim's own queries. Otherwise it has no timer.
#pragma once

#include "common/callback_guard.h"
#include "incident/incident_settings.h"
#include "reflection/request_entries.h"

namespace bifrost {

// Returns REQUEST_RISK_NONE unless packets from `source` can leave without passing a probe of the
// local member, as far as its configuration and the roster tell.
wire::RequestRisk find_exit_risk(const DriverEnvironment& environment, const Prefix& source,
                                 bool is_multihomed);

class RequestTracer {
 public:
  // The references must outlive the tracer.
  struct Dependencies {
    const DriverEnvironment& environment;
    const IncidentSettings& settings;
    const LeaseSet& leases;
    std::function<bool()> is_suspended;
    std::function<bool()> is_overloaded;                    // Postpones a search, but not a check.
    std::function<void(const RequestOutcome&)> on_answers;  // Runs before the entries change.
    std::function<void()> on_change;
  };

  RequestTracer(Dependencies dependencies, uint16_t port);

  void record_replies(const ReflectedReplies& replies);
  void record_profile(const NormalTraffic& normal);
  // Takes the time of the replies' flood, and the members that carry it, from the incident's
  // limits. `flood_time` is that of the whole incident.
  void record_limits(const DesiredLimits& limits, TimePoint flood_time);
  void inherit_findings(const wire::Reflection& findings, TimePoint report_time);
  // Adopts a lease that this driver has not ordered.
  void adopt_lease(const LimitKey& key, const wire::LeaseStatus& status);

  // False while the replies have had no flood verdict.
  bool has_started() const { return round_count_ > 0 || !get_entries().empty(); }
  const RequestEntries::Entries& get_entries() const { return entries_.get_entries(); }
  // Sets every field but the entries.
  wire::Reflection build_findings() const;

 private:
  std::set<Asn> list_entry_members() const;
  // True if an active entry that can get a rule has `risk`.
  bool has_active_risk(wire::RequestRisk risk) const;
  std::set<Asn> select_searched_members() const;
  std::optional<TimePoint> find_search_time(TimePoint now) const;
  std::optional<TimePoint> find_check_time() const;
  void schedule_round();
  void start_round();
  void handle_outcome(uint64_t round_number, const RequestOutcome& outcome);
  void record_path();

  const Dependencies dependencies_;
  const DriverEnvironment& environment_ = dependencies_.environment;
  EventLoop& loop_ = environment_.loop;
  const TrafficFilter filter_;

  ReflectorSet reflectors_;
  std::vector<DigestInput> reply_inputs_;  // A few of the latest ones.
  double reply_fraction_ = 0;
  TimePoint reply_time_ = TimePoint::min();  // The latest sign of their flood.
  std::set<Asn> directed_members_;           // They host a reflector, or carry replies or requests.

  OwnQueries queries_;
  EvidenceWindow window_;
  RequestEntries entries_{filter_};
  wire::Reflection record_;  // The path, the unreached members and the sample inputs.
  std::map<Asn, UnreachedMember> unreached_;

  uint64_t round_count_ = 0;
  bool is_awaiting_round_ = false;
  std::set<Asn> round_members_;
  TimePoint round_time_ = TimePoint::min();  // Of the latest round's start.
  Duration round_sample_duration_{};
  TimePoint search_time_ = TimePoint::min();  // Of the latest search's start.
  Duration search_delay_{};
  Duration gap_check_delay_{};  // Between the checks while an entry has the risk of a gap.
  std::set<Asn> late_members_;  // Their samples have missed a trace, so later rounds wait for them.
  bool has_late_samples_ = false;
  bool has_remote_samples_ = false;  // In any round so far.
  std::optional<TimePoint> timer_time_;
  Timer timer_;
  CallbackGuard guard_;
};

}  // namespace bifrost
