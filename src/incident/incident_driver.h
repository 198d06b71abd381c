// Drives one open incident: measures at the victim, queries the alliance, names the entries and
// keeps their limits in force. One round is awaited at a time. Two drivers of the
// same incident are harmless, because queries are reads and orders are idempotent.
#pragma once

#include <functional>

#include "common/token_bucket.h"
#include "incident/entry_table.h"
#include "incident/incident_view.h"
#include "incident/lease_controller.h"
#include "incident/offered_sample_queue.h"
#include "incident/round_sender.h"
#include "incident/sample_stream.h"
#include "incident/suspect_links.h"
#include "incident/victim_tracker.h"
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
  // `settings` must have the same filter and is_vector_pending as before. Its id changes after a
  // merge.
  void update_settings(IncidentSettings settings);
  void set_callbacks(DriverCallbacks callbacks) { callbacks_ = std::move(callbacks); }
  void notify_samples_offered();

  const IncidentSettings& get_settings() const { return settings_; }
  wire::IncidentFindings get_findings() const;
  const std::vector<UnreachedMember>& get_unreached() const { return rounds_.get_unreached(); }
  const FloodProfile* get_final_profile() const {
    return profiler_.is_final() ? &victim_.profile : nullptr;
  }
  // Absent until the first round. True if this replica reaches no probe or a minority of members.
  std::optional<bool> is_impaired() const { return is_impaired_; }
  // False if the member has probes, and neither they nor another member answered the last time.
  bool has_contact() const {
    return !has_probes_ || tracker_.has_reachable_probe() || rounds_.has_remote_answer();
  }
  // The last time at which there was a flood or a lease.
  TimePoint get_last_activity_time() const { return last_activity_time_; }

 private:
  void schedule_step(TimePoint time);
  void resume_steps();
  void run_step();
  void advance_stream(SampleStream& stream);
  bool is_urgent() const;
  bool needs_offered_samples() const;
  TimePoint get_due_time(const SampleStream& stream) const;
  size_t get_member_count() const { return environment_.roster.get()->get_members().size(); }
  std::set<Asn> get_entry_members() const;

  void measure_victim(size_t sample_count);
  void handle_measurement(const Measurement& measurement, bool starts_round);
  void update_profile();

  void start_offered_round();
  void sample_hidden_links();
  void handle_link_samples(const WeightedSamples& samples);
  void start_round(SampleStream& stream, const SampleStream::Batch& batch);
  bool resume_round();
  void start_status_round();
  RoundRequest build_request(bool has_priority) const;
  bool needs_priority(const SampleStream& stream) const;
  void record_round_start(SampleStream& stream);

  void handle_round_outcome(SampleStream& stream, const RoundOutcome& outcome);
  void handle_status_outcome(const RoundOutcome& outcome);
  void record_reports(const RoundOutcome& outcome);
  void defer_evidence(SampleStream& stream, const RoundOutcome& outcome);
  void finish_outcome(const RoundOutcome& outcome);
  void evaluate_evidence(SampleStream& stream, const RoundOutcome& outcome);
  void update_suspects(const RoundOutcome& outcome);
  void request_round_after_recovery();
  bool take_reset_token();
  void adopt_leases();
  void reconcile_limits();

  DriverEnvironment environment_;
  EventLoop& loop_;
  IncidentSettings settings_;
  OfferedSampleQueue& offered_samples_;
  DriverCallbacks callbacks_;

  VictimMonitor monitor_;
  VictimTracker tracker_{settings_, entries_};
  FloodProfiler& profiler_ = tracker_.get_profiler();
  const VictimState& victim_ = tracker_.get_state();
  bool has_probes_ = false;
  bool is_sole_protector_ = false;

  SampleStream own_stream_{SampleSource::kVictim};
  SampleStream offered_stream_{SampleSource::kOffered};
  SampleStream link_stream_{SampleSource::kLinks, RoundSchedule(kLinkRoundBackoffFactor)};
  // Of streams that are due at the same time, the first one goes first.
  const std::array<SampleStream*, 3> streams_{&own_stream_, &offered_stream_, &link_stream_};
  SampleStream* latest_stream_ = &own_stream_;
  RoundSender rounds_{loop_, environment_.requester, environment_.roster, environment_.local_asn};
  EntryTable entries_;
  LeaseController leases_;
  SuspectLinks suspects_{victim_, entries_, leases_};
  TokenBucket reset_budget_;
  TokenBucket recovery_budget_ = reset_budget_;
  const TimePoint start_time_ = loop_.now();
  TimePoint suspects_time_ = start_time_;  // Earlier rounds do not update `suspects_`.
  TimePoint link_sample_time_ = start_time_;
  std::optional<bool> is_impaired_;

  TimePoint next_poll_time_;
  TimePoint next_evaluation_time_;
  TimePoint last_round_time_;
  TimePoint requeued_round_time_;
  TimePoint last_activity_time_;
  TimePoint sampling_deadline_ = TimePoint::min();
  bool is_awaiting_reply_ = false;
  Timer step_timer_;
  CallbackGuard guard_;
};

}  // namespace bifrost
