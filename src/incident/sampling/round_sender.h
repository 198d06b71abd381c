// Sends an incident's queries, and keeps what their outcomes show about the alliance: which members
// are unreached, and whether it is congested. What to send, and when, is the driver's decision.
#pragma once

#include "common/callback_guard.h"
#include "incident/sampling/round_pacer.h"
#include "proto/incident.pb.h"
#include "roster/roster.h"

namespace bifrost {

class RoundSender {
 public:
  // Runs as in run_query_round(), after the sender has recorded the outcome.
  using OutcomeHandler = std::function<void(const RoundOutcome&)>;

  RoundSender(EventLoop& loop, Requester& requester, const RosterHolder& roster, Asn local_asn)
      : loop_(loop), requester_(requester), roster_(roster), local_asn_(local_asn) {}

  // Continues from the previous driver's last report.
  void inherit_state(const wire::IncidentFindings& findings,
                     std::vector<UnreachedMember> unreached);

  // In these three, the caller sets the incident, priority, filters and limit request of `request`.
  void start_round(RoundRequest request, const WeightedSamples& samples, OutcomeHandler on_outcome);
  // Sends the latest round to the members that were late. Returns false if there is no need.
  bool resume_round(RoundRequest request, OutcomeHandler on_outcome);
  // Asks `request.members` for rates, leases and nonces. A few members whose manager or probe was
  // down in the latest round are asked too.
  void send_status_query(RoundRequest request, OutcomeHandler on_outcome);
  // Returns true if an outcome since the previous call has shown the end of such an outage.
  bool take_recovery() { return std::exchange(has_new_recovery_, false); }
  // Returns true if such a member has also answered a round since the previous call.
  bool take_traced_recovery() { return std::exchange(has_traced_recovery_, false); }

  const RoundPacer& get_pacer() const { return pacer_; }
  bool admit_round() { return pacer_.admit_round(); }
  uint64_t get_round_count() const { return round_count_; }
  uint64_t get_sample_count() const { return sample_count_; }

  // True from the start of a round to its first regular outcome.
  bool is_round_outstanding() const { return is_round_outstanding_; }
  // The members that the findings do not cover (P1): get_unreached(), or those of a later
  // preliminary outcome.
  const std::vector<UnreachedMember>& get_uncovered() const {
    return preliminary_unreached_ ? *preliminary_unreached_ : unreached_;
  }

  // These describe the latest round with a regular outcome.
  const std::vector<UnreachedMember>& get_unreached() const { return unreached_; }
  // True if each unreached member has an outage, whose end a status query shows.
  bool has_only_outages() const;
  bool has_remote_answer() const { return answer_count_ > 1; }
  bool has_reached_majority() const;

 private:
  // True if the member has answered an earlier round since the latest one started.
  bool has_late_answer(Asn asn) const;
  void add_members_with_outage(std::set<Asn>& members);
  void send_round_query(RoundRequest request, std::shared_ptr<RoundResult> result,
                        OutcomeHandler on_outcome);
  void send_query(RoundRequest request, std::shared_ptr<RoundResult> result,
                  OutcomeHandler on_outcome);
  void record_recoveries(const RoundOutcome& outcome);
  bool has_recovered_responder(const RoundOutcome& outcome) const;
  void record_outcome(const RoundOutcome& outcome);

  EventLoop& loop_;
  Requester& requester_;
  const RosterHolder& roster_;
  Asn local_asn_;
  RoundPacer pacer_{loop_, requester_.get_retry_budget()};
  std::shared_ptr<PathDelayTable> path_delays_ = std::make_shared<PathDelayTable>();
  std::vector<UnreachedMember> unreached_;
  std::optional<std::vector<UnreachedMember>> preliminary_unreached_;
  std::set<Asn> earlier_failed_members_;  // Those that the round before the latest one missed.
  bool is_round_outstanding_ = false;
  std::set<Asn> recovered_members_;  // Among `unreached_`.
  // When each member last answered a round while it was among `unreached_`.
  std::map<Asn, TimePoint> late_answer_times_;
  bool is_round_final_ = false;
  bool has_new_recovery_ = false;
  bool has_traced_recovery_ = false;
  size_t answer_count_ = 0;
  TimePoint latest_round_time_;
  size_t next_outage_index_ = 0;
  uint64_t round_count_ = 0;
  uint64_t sample_count_ = 0;
  CallbackGuard guard_;
};

}  // namespace bifrost
