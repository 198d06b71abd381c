// Drives one open incident: measures at the victim, queries the alliance, and reconciles the leases
// with what the latest observations call for. It keeps no conclusions, so a takeover needs only the
// stored alert. One round is awaited at a time. Two drivers of the same incident are harmless,
// because queries are reads and orders are idempotent.
#pragma once

#include <functional>

#include "common/token_bucket.h"
#include "incident/findings/entry_record.h"
#include "incident/findings/incident_view.h"
#include "incident/leasing/lease_controller.h"
#include "incident/planning/aggregate_scope.h"
#include "incident/planning/enclosing_rules.h"
#include "incident/sampling/offered_sample_queue.h"
#include "incident/sampling/round_sender.h"
#include "incident/sampling/victim_monitor.h"
#include "roster/roster.h"

namespace bifrost {

struct DriverEnvironment {
  EventLoop& loop;
  const RosterHolder& roster;
  Requester& requester;
  ProbeClient& probes;
  Asn local_asn;
};

// None of these may destroy the driver during the call.
struct DriverCallbacks {
  std::function<bool()> is_suspended;  // The replica is catching up, so nothing may be sent.
  std::function<void()> on_findings;
  // While true, leases are renewed but no new one is ordered.
  std::function<bool()> may_lack_close = [] { return false; };
};

class IncidentDriver {
 public:
  // Starts after the current callback. `offered_samples` must outlive the driver.
  IncidentDriver(const DriverEnvironment& environment, IncidentSettings settings,
                 OfferedSampleQueue& offered_samples, DriverCallbacks callbacks);

  // Continues from the previous driver's last report. Call before the driver starts.
  void inherit_findings(const wire::IncidentFindings& findings,
                        std::vector<UnreachedMember> unreached, TimePoint report_time);
  void inherit_nonces(const MemberNonces& nonces, TimePoint arrival_time) {
    lease_controller_.inherit_nonces(nonces, arrival_time);
  }
  MemberNonces list_nonces() const { return lease_controller_.list_nonces(); }
  void inherit_profile(NormalTraffic normal) { profile_.normal = std::move(normal); }
  // The destination must stay the same. The id changes after a merge.
  void update_settings(IncidentSettings settings);
  void set_callbacks(DriverCallbacks callbacks) { callbacks_ = std::move(callbacks); }
  void notify_samples_offered();

  const IncidentSettings& get_settings() const { return settings_; }
  const SampleStream& get_victim_stream() const { return own_stream_; }
  const NormalTraffic& get_normal_traffic() const { return profile_.normal; }
  const LeaseSet& get_leases() const { return leases_; }
  const AggregateScope& get_aggregate_scope() const { return aggregate_scope_; }
  wire::IncidentFindings get_findings() const;
  const std::vector<UnreachedMember>& get_unreached() const { return rounds_.get_unreached(); }
  // Absent until the first round. True if this replica reaches no probe or a minority of members.
  std::optional<bool> is_impaired() const { return is_impaired_; }
  // False if the member has probes, and neither they nor another member answered the last time.
  bool has_contact() const {
    return !has_probes_ || has_reachable_probe_ || rounds_.has_remote_answer();
  }

 private:
  void schedule_step(TimePoint time);
  void resume_steps();
  void run_step();
  void advance_stream(SampleStream& stream);
  bool has_recent_recovery() const;
  bool has_unlimited_failures() const;
  bool is_urgent() const;
  bool is_urgent(const SampleStream& stream) const;
  TimePoint get_history_due_time() const;
  TimePoint get_due_time(const SampleStream& stream) const;
  size_t get_member_count() const { return environment_.roster.get()->get_members().size(); }
  std::set<Asn> get_status_members() const;
  std::vector<DirectedLink> list_hiding_links() const;

  void measure_victim(SampleStream* stream);
  void handle_measurement(SampleStream* stream, Measurement measurement);
  void update_profile(VictimProfile profile, bool is_complete);
  void detect_rise(const Measurement& measurement);
  void sample_hiding_links();
  // Labels `samples`, which become the unsent ones of `stream`.
  void collect_samples(SampleStream& stream, WeightedSamples samples);

  void start_round(SampleStream& stream, const WeightedSamples& batch);
  bool resume_round();
  void start_status_round();
  RoundRequest build_request(bool has_priority) const;
  TimePoint get_limited_flood_time(const TrafficFilter& filter) const;
  EarlierFlood get_earlier_flood(const SampleStream& stream) const;
  bool may_send_limit_request() const;
  void record_round_start(SampleStream& stream);

  void handle_round_outcome(SampleStream& stream, const RoundOutcome& outcome);
  void handle_status_outcome(const RoundOutcome& outcome);
  void record_reports(const RoundOutcome& outcome);
  CountFinder make_count_finder() const;
  FloodFigures get_figures() const;
  double get_sought_pps() const;
  bool reconcile_limits();

  DriverEnvironment environment_;
  EventLoop& loop_;
  IncidentSettings settings_;
  OfferedSampleQueue& offered_samples_;
  DriverCallbacks callbacks_;
  const TimePoint start_time_ = loop_.now();

  // The observations.
  VictimMonitor monitor_{loop_, environment_.probes};
  Measurement victim_;  // The latest one that a probe answered, without samples.
  VictimProfile profile_;
  VictimCapacity capacity_;
  SampleStream own_stream_{SampleSource::kVictim};
  SampleStream offered_stream_{SampleSource::kOffered};
  SampleStream history_stream_{SampleSource::kHistory};
  SampleStream link_stream_{SampleSource::kLinks, RoundSchedule(kLinkRoundBackoffFactor)};
  // Of streams that are due at the same time, the first one goes first.
  const std::array<SampleStream*, 4> streams_{&own_stream_, &offered_stream_, &history_stream_,
                                              &link_stream_};
  LinkCounts counts_;
  RoundSender rounds_{loop_, environment_.requester, environment_.roster, environment_.local_asn};
  LeaseController lease_controller_;
  const LeaseSet& leases_ = lease_controller_.get_lease_set();
  AggregateScope aggregate_scope_{settings_, counts_, leases_};
  EnclosingRules enclosing_rules_{settings_, counts_, leases_};
  EntryRecord record_;
  Overload overload_;
  bool has_harmful_rule_ = false;  // The latest plan has withheld one.

  // When to send what.
  SampleStream* latest_stream_ = &own_stream_;
  bool has_unexplained_flood_ = true;
  std::optional<double> mean_victim_pps_;        // Since its latest step.
  TimePoint signature_time_ = TimePoint::min();  // The latest sign of a flood with one.
  TimePoint rise_time_ = TimePoint::min();
  TimePoint recovery_time_ = TimePoint::min();  // When an unreached member answered a round.
  bool awaits_recovered_member_ = false;
  TokenBucket reset_budget_;
  TimePoint link_sample_time_ = start_time_;
  HistoryQueue history_{start_time_ - kMaxSampledDuration};
  bool has_history_name_ = false;             // A round of the history has named an entry.
  TimePoint measurement_time_ = start_time_;  // When a probe of the victim last answered.
  TimePoint urgent_time_ = start_time_;       // Later samples are from known entries.
  TimePoint next_poll_time_;
  TimePoint next_evaluation_time_;
  TimePoint last_round_time_;
  TimePoint sampling_deadline_ = TimePoint::min();
  bool is_awaiting_reply_ = false;
  Timer step_timer_;

  bool has_probes_ = false;
  bool has_reachable_probe_ = false;
  bool has_requested_profile_ = false;  // A probe has answered a measurement that asks for it.
  std::optional<bool> is_impaired_;
  TimePoint verdict_time_ = TimePoint::min();  // Like `flood_time_`, but also without a limit.
  TimePoint flood_time_ = TimePoint::min();
  TimePoint first_pause_time_ = TimePoint::max();  // Of all limited floods at once.
  CallbackGuard guard_;
};

}  // namespace bifrost
