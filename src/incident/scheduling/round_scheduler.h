// Decides which stream's round is due, and how many samples it needs. Rounds are urgent while
// something at the victim is unexplained, and are only an audit while the incident is steady.
#pragma once

#include "common/token_bucket.h"
#include "incident/sampling/offered_sample_queue.h"
#include "incident/sampling/round_sender.h"
#include "incident/sampling/victim_monitor.h"
#include "incident/scheduling/flood_balance.h"
#include "incident/scheduling/missed_rounds.h"

namespace bifrost {

class CountReceiver;
class PrefixMonitorPool;

struct DriverEnvironment {
  EventLoop& loop;
  const RosterHolder& roster;
  Requester& requester;
  ProbeClient& probes;
  Asn local_asn;
  CountReceiver* count_receiver = nullptr;       // Null: counts are polled.
  Requester* renewal_batcher = nullptr;          // Null: each renewal is an order of its own.
  PrefixMonitorPool* prefix_monitors = nullptr;  // Null: only normal rates show other traffic.
};

class RoundScheduler {
 public:
  // The references must outlive this object.
  RoundScheduler(const DriverEnvironment& environment, const ObservationSet& observations,
                 const VictimMonitor& monitor, RoundSender& rounds,
                 const OfferedSampleQueue& offered_samples);

  // Call before each use of the due times.
  void advance_time();
  TimePoint get_due_time(const SampleStream& stream) const;
  // No stream's round may start earlier.
  TimePoint get_earliest_round_time() const;
  // True if a round of the victim's samples is due for a further flood. It repeats nothing, so it
  // waits for neither the backoff nor the retry budget that slow members have caused.
  bool is_unpaced_round_due() const;
  // True while rules account for the victim's flood, and nothing changes. As of advance_time().
  bool is_steady() const { return is_steady_; }
  TimePoint get_status_round_time() const;
  std::set<Asn> get_status_members() const;
  std::vector<DirectedLink> get_hiding_links() const;
  bool has_priority(const SampleStream& stream) const;
  size_t get_sample_count(const SampleStream& stream) const;
  HistoryQueue& get_history() { return history_; }
  // The members that the findings do not cover (P1).
  std::vector<UnreachedMember> list_uncovered_members() const {
    return missed_rounds_.add_missing_members(rounds_.get_uncovered());
  }
  bool has_requested_profile() const { return has_requested_profile_; }
  // When a probe of the victim last answered.
  TimePoint get_measurement_time() const { return measurement_time_; }

  // `stream` is null for a poll. A rise of under `sought_pps` is ignored.
  void record_measurement(const SampleStream* stream, const Measurement& measurement,
                          double sought_pps);
  // Call once the stream's groups describe `samples`. Returns true if they need no round.
  bool skip_round(SampleStream& stream, const WeightedSamples& samples);
  void record_plan(bool has_named_entry, bool has_unexplained_flood);
  void record_round_start(SampleStream& stream);
  void record_status_round_start() { last_round_time_ = loop_.now(); }
  void record_round_outcome(SampleStream& stream, const RoundOutcome& outcome, bool has_new_name);
  // Call after each outcome. Makes rounds due for the members that have recovered.
  void handle_recoveries();

 private:
  size_t get_member_count() const { return environment_.roster.get()->get_members().size(); }
  bool has_recent_recovery() const;
  bool has_unlimited_failures() const;
  bool may_lose_clients() const;
  bool needs_samples() const;
  bool is_urgent() const;
  bool is_urgent(const SampleStream& stream) const;
  TimePoint get_history_due_time() const;
  void record_missed_round(const SampleStream& stream, const RoundOutcome& outcome);
  void detect_rise(const Measurement& measurement, double sought_pps);

  DriverEnvironment environment_;
  EventLoop& loop_ = environment_.loop;
  ObservationSet observations_;
  SampleStreams& streams_ = observations_.streams;
  const Measurement& victim_ = observations_.victim;
  const LeaseSet& leases_ = observations_.leases;
  const VictimMonitor& monitor_;
  RoundSender& rounds_;
  const OfferedSampleQueue& offered_samples_;
  const TimePoint start_time_ = loop_.now();

  FloodBalance balance_{observations_};
  bool is_steady_ = false;
  bool has_named_entry_ = false;
  bool has_unexplained_flood_ = true;
  bool has_requested_profile_ = false;     // A probe has answered a measurement that asks for it.
  std::optional<double> mean_victim_pps_;  // Since its latest step.
  TimePoint rise_time_ = TimePoint::min();
  int unpaced_round_count_ = 0;  // Left of those that the latest rise has earned.
  TimePoint unpaced_round_time_;
  TimePoint recovery_time_ = TimePoint::min();  // When an unreached member answered a round.
  bool awaits_recovered_member_ = false;
  TokenBucket reset_budget_;
  HistoryQueue history_{start_time_ - kMaxSampledDuration};
  MissedRounds missed_rounds_;
  bool has_history_name_ = false;  // A round of the history has named an entry.
  TimePoint measurement_time_ = start_time_;
  TimePoint sampling_time_ = start_time_;  // Of the victim's latest samples.
  TimePoint urgent_time_ = start_time_;    // Later samples are from known entries.
  TimePoint next_evaluation_time_;
  TimePoint last_round_time_;
};

}  // namespace bifrost
