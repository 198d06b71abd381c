// A member's side of other members' requests about their own sources. validate_request() and
// check_limit() have decided whose sources they are.
#pragma once

#include <map>

#include "common/callback_guard.h"
#include "common/event_loop.h"
#include "common/token_bucket.h"
#include "roster/roster.h"
#include "trace/probe_client.h"
#include "trace/request_handler.h"

namespace bifrost {

// Of one answer: to another member, and to the member itself.
inline constexpr size_t kMaxSharedSourceSampleCount = 128;
inline constexpr size_t kMaxOwnSourceSampleCount = 384;
// A new watch records for this long before its first samples are returned.
inline constexpr Duration kMinSourceSamplingTime = 200ms;

class SourceResponder {
 public:
  using SamplingPolicy = std::function<bool(Asn requester, const Prefix& source)>;

  SourceResponder(EventLoop& loop, ProbeClient& probes, const RosterHolder& roster, Asn local_asn,
                  SamplingPolicy shares_samples)
      : loop_(loop),
        probes_(probes),
        roster_(roster),
        local_asn_(local_asn),
        shares_samples_(std::move(shares_samples)) {}

  // Returns a handler that answers busy above the requester's budget and answers the queries with
  // `samples_all_links`. It passes every other request to `next`.
  //
  // A lookup raises the matches that the evidence test requires for its samples' destinations, and
  // those of source-keyed requests belong to other members. The budget bounds that effect.
  RequestHandler wrap_handler(RequestHandler next);

 private:
  struct Budget {
    TokenBucket lookups;
    TokenBucket samplings;
  };
  struct Sampling;

  bool admit_request(const IncomingRequest& request);
  std::vector<std::pair<LinkId, Direction>> select_links(Asn requester, const Prefix& source) const;
  void sample_links(const IncomingRequest& request, ReplyFunction reply);
  void sample_link(const std::shared_ptr<Sampling>& sampling, const LinkId& link,
                   Direction direction, bool may_wait);
  void finish_link(Sampling& sampling) const;

  EventLoop& loop_;
  ProbeClient& probes_;
  const RosterHolder& roster_;
  Asn local_asn_;
  SamplingPolicy shares_samples_;
  std::map<Asn, Budget> budgets_;
  CallbackGuard guard_;
};

}  // namespace bifrost
