// A request of the local member: verifies each answer, and ends with an outcome for every target.
#pragma once

#include <map>
#include <set>

#include "trace/request_router.h"

namespace bifrost {

class OriginRequest {
 public:
  // `on_done` runs from a timer and destroys this object.
  OriginRequest(DelegationContext& context, const Signer& signer, VerifiedRequest request,
                wire::Signed message, const RequestOptions& options,
                Requester::AnswerHandler on_answer, Requester::CompletionHandler on_done);

  const VerifiedRequest& get_request() const { return request_; }
  bool is_pending(Asn asn) const { return pending_.contains(asn); }

  // Delegates every target except the local member, whose outcome the owner supplies.
  void start();
  void add_local_outcome(MemberOutcome outcome);
  // A MatchForwarder::OutcomeHandler.
  void add_forwarded_outcome(MemberOutcome outcome);

 private:
  bool verify_signature(const wire::Signed& message) const;
  void verify_signatures(std::span<const wire::Signed* const> messages);
  Result<wire::Answer> verify_answer(const wire::Signed& message) const;
  Result<> check_reference_time(const wire::Answer& answer) const;
  std::optional<MemberFailure> check_body(Asn responder, const wire::Answer& answer) const;
  Result<> add_answer(const wire::Signed& message);
  void record_failed_hops(Asn responder, const wire::Answer& answer);
  void record_timeout(Asn asn);
  void add_unknown_members(Asn responder, const wire::Answer& answer);
  void add_forwarded_targets(Asn responder, const wire::QueryAnswer& answer);
  void add_failure(MemberFailure failure);
  void remove_pending(Asn asn);
  void finish_request();

  DelegationContext& context_;
  const Signer& signer_;
  std::shared_ptr<const RoutingGraph> graph_;  // Holds the roster that the targets came from.
  VerifiedRequest request_;
  TimePoint send_time_;
  Duration overdue_delay_;  // A slow member extends the deadline, but not the others' hedges.
  bool is_broadcast_;
  Requester::AnswerHandler on_answer_;
  Requester::CompletionHandler on_done_;
  std::function<void(Asn asn)> on_no_route_;
  std::function<void(Asn asn)> on_overload_;
  std::set<Asn> pending_;
  std::set<Asn> answered_;  // Only with `forwards_on_match`.
  std::map<Asn, MemberFailure> failures_;
  std::map<const wire::Signed*, bool> signature_results_;  // Of the reply that is being handled.
  RequestRouter router_;
  Timer finish_timer_;
};

}  // namespace bifrost
