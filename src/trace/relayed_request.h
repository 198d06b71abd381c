// A delegation from a neighbor: streams the outcomes of the delegated members back to it. Answers
// pass unverified, since only the origin's check protects against every relay on the path.
#pragma once

#include <set>

#include "trace/delegation_task.h"

namespace bifrost {

class RelayedRequest {
 public:
  // Moves from `delegation`. `on_done` runs from a timer and destroys this object.
  RelayedRequest(DelegationContext& context, NodeId sender, wire::Delegation& delegation,
                 VerifiedRequest request, std::function<void()> on_done);

  const VerifiedRequest& get_request() const { return request_; }
  bool is_pending(Asn asn) const { return pending_.contains(asn); }

  // Delegates every member except the local one, whose outcome the owner supplies.
  void start();
  void add_local_outcome(MemberOutcome outcome) {
    task_.follow_matches(outcome);
    add_outcome(std::move(outcome));
  }

 private:
  void add_outcome(MemberOutcome outcome);
  void add_failed_hop(Hop hop);
  void schedule_aligned_reply();
  void schedule_reply(TimePoint time);
  void handle_reply_timer();
  TimePoint get_progress_time() const;
  void send_reply();

  DelegationContext& context_;
  NodeId sender_;
  uint64_t delegation_id_;
  Duration first_reply_delay_;
  VerifiedRequest request_;
  std::function<void()> on_done_;
  std::set<Asn> pending_;
  wire::Envelope reply_;       // The outcomes that have not been sent.
  std::set<Hop> failed_hops_;  // Those that have not been sent.
  size_t reply_byte_count_ = 0;
  bool has_lost_reply_ = false;
  TimePoint reply_time_ = TimePoint::max();
  Timer reply_timer_;
  wire::Envelope delegation_;
  DelegationTask task_;
  Timer start_timer_;
};

}  // namespace bifrost
