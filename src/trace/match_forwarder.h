// Carries a query with `forwards_on_match` against the direction of its samples' traffic. Each
// member passes it to the neighbors from which samples came, as soon as that link's lookup ends, so
// it reaches the entries in one trip and no member off the paths. Outcomes return the same way.
//
// Delivery is best effort, and the origin accounts for the other members with a survey. See
// journal/match-forwarding.md.
#pragma once

#include <deque>
#include <map>
#include <memory>
#include <set>

#include "trace/delegation_task.h"

namespace bifrost {

// True if samples came, or may have come, from the member at the far end of `link`.
bool leads_to_source(const wire::LinkResult& link, size_t sample_count);

class MatchForwarder {
 public:
  // An answer is unverified, and a member may have several outcomes.
  using OutcomeHandler = std::function<void(MemberOutcome outcome)>;

  struct Source {
    std::optional<NodeId> sender;  // Receives the other members' outcomes. Absent at the origin.
    OutcomeHandler on_outcome;     // Receives them at the origin.
    std::shared_ptr<void> memory_charge;  // Held for as long as the request's samples are.
  };

  explicit MatchForwarder(DelegationContext& context) : context_(context) {}

  // Sets `request.on_link_result`. Has no effect on a further copy of the request.
  void add_request(VerifiedRequest& request, const wire::Signed& message, Source source);
  // Call once the local member has its outcome. Ignores an unknown `request_hash`.
  void finish_lookups(const std::string& request_hash);
  // Ignores a sender to which this manager did not forward the request.
  void handle_outcomes(Asn sender, wire::ForwardedOutcomes& outcomes);

  // Returns the value of Answer.recent_forwarded_count.
  size_t count_recent_requests();

 private:
  // Exists until the local lookups have ended and each task has its outcome.
  struct Delivery {
    VerifiedRequest request;
    wire::Envelope envelope;
    std::shared_ptr<void> memory_charge;
    std::deque<DelegationTask> tasks;
    size_t open_task_count = 0;
    size_t unknown_link_count = 0;  // That lead to a source without a match.
    bool has_open_lookups = true;
    Timer release_timer;
  };

  struct Entry {
    std::string request_hash;
    Source source;
    std::unique_ptr<Delivery> delivery;
    // For each neighbor that has the request, the members whose answers it has returned.
    std::map<Asn, std::set<Asn>> reported_members;
    std::set<Asn> failed_members;
    wire::Envelope reply;  // The outcomes that have not been sent.
    size_t reply_byte_count = 0;
    Timer reply_timer;
    Timer expiry_timer;
  };

  void handle_link_result(const std::string& request_hash, const wire::LinkResult& link);
  void finish_task(Entry& entry, MemberOutcome outcome);
  void release_if_delivered(Entry& entry);
  void add_outcome(Entry& entry, MemberOutcome outcome);
  void send_reply(Entry& entry);

  DelegationContext& context_;
  std::map<std::string, Entry> entries_;  // By request hash.
  std::deque<TimePoint> arrival_times_;
};

}  // namespace bifrost
