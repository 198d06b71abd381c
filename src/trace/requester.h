// Sends a signed request to members of the alliance and accounts for every one of them.
#pragma once

#include <functional>
#include <string>
#include <vector>

#include "common/identifiers.h"
#include "common/transport.h"
#include "proto/query.pb.h"
#include "trace/answer_budget.h"
#include "trace/round_retry_budget.h"

namespace bifrost {

// Longer timeouts are clamped.
inline constexpr Duration kMaxRequestTimeout = 10s;

struct RequestOptions {
  std::vector<Asn> targets;  // Empty: every member of the roster, the local one included.
  TimeEstimate reference;    // The instant from which the request's ages count back.
  // For members that answer promptly. Except for a trace, it grows with the targets' measured
  // response times. A member that is known to be down is reported without waiting for it.
  Duration timeout = 3s;
  // Optional. Tells the caller not to wait for a member, because every route to it has a failed hop
  // or enters a member that is probably down. The member may still answer, and the call may repeat.
  std::function<void(Asn asn)> on_no_route;
  std::vector<Asn> excluded_members;  // Are no targets, although `targets` is empty.
  // Optional. Reports at once that a manager on the way to a member has refused the request for
  // lack of CPU time. The member may still answer on another route, and the call may repeat.
  std::function<void(Asn asn)> on_overload;
};

// A member without a usable answer.
struct MemberFailure {
  Asn asn;
  wire::FailureReason reason = wire::FAILURE_REASON_TIMEOUT;
  Duration retry_after{};  // With FAILURE_REASON_BUSY.
  std::string detail;      // Quoted and truncated if another member wrote it.
};

class Requester {
 public:
  // `answer` has a verified signature, and its body is the one that the request's type calls for.
  // A QueryAnswer has also passed validate_query_answer(). The handler may move from `answer`.
  using AnswerHandler = std::function<void(Asn responder, wire::Answer& answer)>;
  // `failures` is sorted by ASN. It holds each target that did not reach the AnswerHandler (busy
  // answers and refusals too) and, for a request to every member, the members that only a
  // responder's newer roster lists.
  using CompletionHandler = std::function<void(std::vector<MemberFailure> failures)>;

  virtual ~Requester() = default;

  // The caller sets the request's priority, incident_id and body. `on_answer` runs at most once
  // per member, as answers arrive; then `on_done` runs exactly once. Neither runs during this
  // call, either may be null, and both may send further requests.
  //
  // A query with `forwards_on_match` has no `options.targets`. Its targets are the local member and
  // those to which an answer's links lead, and `on_no_route` reports each one that failed.
  virtual void send_request(wire::Request request, RequestOptions options, AnswerHandler on_answer,
                            CompletionHandler on_done) = 0;

  // True while no neighbor is heard, but orders still leave. They then fail without an answer,
  // although they may take effect.
  virtual bool is_one_way() const { return false; }

  // The members whose recent answers took seconds or timed out, sorted by ASN.
  virtual std::vector<Asn> list_slow_members() const { return {}; }

  // Shared by all callers that keep answers.
  AnswerBudget& get_answer_budget() { return answer_budget_; }
  // Shared by all incidents.
  RoundRetryBudget& get_retry_budget() { return retry_budget_; }

 private:
  AnswerBudget answer_budget_;
  RoundRetryBudget retry_budget_;
};

}  // namespace bifrost
