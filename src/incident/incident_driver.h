// Drives one open incident: measures at the victim, queries the alliance, and reconciles the leases
// with what the latest observations call for. It keeps no conclusions, so a takeover needs only the
// stored alert. One round is awaited at a time. Two drivers of the same incident are harmless,
// because queries are reads and orders are idempotent.
#pragma once

#include <functional>

#include "incident/findings/entry_record.h"
#include "incident/findings/flow_link_record.h"
#include "incident/findings/incident_view.h"
#include "incident/leasing/count_subscriptions.h"
#include "incident/leasing/lease_controller.h"
#include "incident/leasing/redirect_controller.h"
#include "incident/planning/aggregate_scope.h"
#include "incident/planning/enclosing_rules.h"
#include "incident/planning/shared_capacity.h"
#include "incident/sampling/header_confirmer.h"
#include "incident/scheduling/round_scheduler.h"
#include "incident/scheduling/signature_memory.h"
#include "reflection/reflection_controller.h"

namespace bifrost {

// None of these may destroy the driver during the call.
struct DriverCallbacks {
  std::function<bool()> is_suspended;  // The replica is catching up, so nothing may be sent.
  std::function<void()> on_findings;
  // While true, leases are renewed but no new one is ordered.
  std::function<bool()> may_lack_close = [] { return false; };
  // True while a driver of this manager awaits the outcome of its first round.
  std::function<bool()> has_pending_first_round = [] { return false; };
};

class IncidentDriver {
 public:
  // Starts after the current callback. `offered_samples` must outlive the driver.
  IncidentDriver(const DriverEnvironment& environment, IncidentSettings settings,
                 OfferedSampleQueue& offered_samples, DriverCallbacks callbacks);

  // Continues from the previous driver's last report. Call before the driver starts.
  void inherit_findings(const wire::IncidentFindings& findings,
                        std::vector<UnreachedMember> unreached, TimePoint report_time);
  // Also for the report of a second driver, which may know when each lease's flood was last seen.
  void inherit_leases(const wire::IncidentFindings& findings, TimePoint report_time);
  void inherit_nonces(const MemberNonces& nonces, TimePoint arrival_time) {
    lease_controller_.inherit_nonces(nonces, arrival_time);
    reflections_.inherit_nonces(nonces, arrival_time);
  }
  MemberNonces list_nonces() const {
    MemberNonces nonces = reflections_.list_nonces();
    nonces.MergeFrom(lease_controller_.list_nonces());
    return nonces;
  }
  void inherit_profile(NormalTraffic normal) { profile_.normal = std::move(normal); }
  // An earlier driver has seen the victim's answers, perhaps at a probe that is unreachable now.
  void inherit_answer_visibility() { had_visible_answers_ = true; }
  void recall_reflections(const Reflections& stored) {
    reflections_.recall_entries(stored, profile_.normal);
  }
  // The destination must stay the same. The id changes after a merge.
  void update_settings(IncidentSettings settings);
  void set_callbacks(DriverCallbacks callbacks) { callbacks_ = std::move(callbacks); }
  void notify_samples_offered();

  const IncidentSettings& get_settings() const { return settings_; }
  const SampleStream& get_victim_stream() const { return streams_.own; }
  const NormalTraffic& get_normal_traffic() const { return profile_.normal; }
  const LeaseSet& get_leases() const { return leases_; }
  const AggregateScope& get_aggregate_scope() const { return aggregate_scope_; }
  wire::IncidentFindings get_findings() const;
  std::vector<UnreachedMember> get_unreached() const { return scheduler_.list_uncovered_members(); }
  // True while rules account for the flood and nothing changes. See FloodBalance.
  bool is_steady() const { return scheduler_.is_steady(); }
  bool is_flooded() const;
  const Measurement& get_victim_measurement() const { return victim_; }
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
  Duration get_poll_interval() const;
  bool yields_to_first_rounds(const SampleStream& stream);
  void poll_victim();
  void advance_stream(SampleStream& stream);

  void measure_victim(SampleStream* stream);
  void handle_measurement(SampleStream* stream, Measurement measurement);
  void update_profile(VictimProfile profile, bool is_complete);
  void sample_hiding_links();
  // Labels `samples`, which become the unsent ones of `stream`.
  void collect_samples(SampleStream& stream, WeightedSamples samples);

  void start_round(SampleStream& stream, const WeightedSamples& batch);
  void start_second_look(SampleStream& stream);
  void send_samples(SampleStream& stream, const WeightedSamples& samples,
                    std::span<const TrafficRate> group_rates, bool has_priority);
  bool resume_round();
  void update_subscriptions();
  TimePoint get_status_round_time() const;
  void start_status_round();
  void handle_pushed_counts(std::span<const RoundOutcome> outcomes, bool has_change);
  RoundRequest build_request(bool has_priority) const;
  bool may_send_limit_request() const;
  void record_round_start(SampleStream& stream);

  bool supersede_round(SampleStream& stream, const RoundOutcome& outcome);
  void handle_round_outcome(SampleStream& stream, const RoundOutcome& outcome);
  // Runs reconcile_limits() soon, and once for all calls until then.
  void schedule_plan();
  void handle_status_outcome(const RoundOutcome& outcome);
  void handle_flow_evidence();
  void handle_order_outcome();
  void record_reports(const RoundOutcome& outcome);
  CountFinder make_count_finder() const;
  FloodFigures get_figures() const;
  double get_sought_pps() const;
  bool reconcile_limits(const SampleStream* logged_stream = nullptr);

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
  SharedCapacity shared_capacity_{environment_.prefix_monitors, environment_.roster,
                                  environment_.local_asn};
  SampleStreams streams_;
  HeaderConfirmer confirmer_{loop_, environment_.probes, monitor_.get_flow_labeller(),
                             streams_.own.flow_links, [this] { handle_flow_evidence(); }};
  LinkCounts counts_;
  RoundSender rounds_{loop_, environment_.requester, environment_.roster, environment_.local_asn};
  LeaseController lease_controller_;
  const LeaseSet& leases_ = lease_controller_.get_lease_set();
  CountSubscriptions subscriptions_{loop_, environment_.count_receiver, environment_.local_asn,
                                    std::bind_front(&IncidentDriver::handle_pushed_counts, this)};
  RedirectController redirects_;
  ReflectionController reflections_{
      environment_,
      settings_,
      {[this] { return callbacks_.is_suspended(); }, [this] { return callbacks_.may_lack_close(); },
       [this] { callbacks_.on_findings(); }}};
  AggregateScope aggregate_scope_{settings_, counts_, leases_};
  EnclosingRules enclosing_rules_{settings_, counts_, leases_};
  EntryRecord record_;
  FlowLinkRecord flow_record_;
  Overload overload_;
  std::set<LimitKey> ordered_rules_;   // See LimitPlan.
  bool has_preliminary_name_ = false;  // The outstanding round has named an entry.
  bool has_harmful_rule_ = false;      // The latest plan has withheld one.

  // When to send what.
  const ObservationSet observations_{settings_, streams_, victim_, leases_, counts_};
  RoundScheduler scheduler_{environment_, observations_, monitor_, rounds_, offered_samples_};
  SignatureMemory signatures_{observations_, start_time_};
  SampleStream* latest_stream_ = &streams_.own;
  std::weak_ptr<const RoundResult> superseded_round_;  // Its search window was too short.
  TimePoint link_sample_time_ = start_time_;
  TimePoint sampling_end_time_ = start_time_;  // For the first round.
  TimePoint next_poll_time_;
  TimePoint sampling_deadline_ = TimePoint::min();
  bool is_awaiting_reply_ = false;
  Timer step_timer_;
  TimePoint plan_time_ = TimePoint::min();  // Of the latest plan. The minimum if it is outdated.
  std::optional<TimePoint> yield_time_;     // Since when a due round waits for first rounds.
  bool is_plan_scheduled_ = false;
  Timer plan_timer_;

  bool has_probes_ = false;
  bool has_reachable_probe_ = false;
  bool had_visible_answers_ = false;  // For an earlier driver.
  std::optional<bool> is_impaired_;
  TimePoint verdict_time_ = TimePoint::min();  // Like `flood_time_`, but also without a limit.
  TimePoint flood_time_ = TimePoint::min();
  TimePoint first_pause_time_ = TimePoint::max();  // Of all limited floods at once.
  CallbackGuard guard_;
};

}  // namespace bifrost
