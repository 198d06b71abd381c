// Answers a query for samples of the local member's links. A flood that a limit drops on its way
// does not appear in the victim's samples, so the victim asks for them in front of that limit.
#pragma once

#include <map>

#include "common/event_loop.h"
#include "common/token_bucket.h"
#include "manager/query_responder.h"
#include "packet/traffic_filter.h"

namespace bifrost {

class LinkSampler {
 public:
  LinkSampler(EventLoop& loop, ProbeClient& probes, const RosterHolder& roster, Asn local_asn,
              QueryResponder::EnforcementReporter report_enforcement);

  // A RequestHandler for a query with `sampled_links`. Another member gets packets that match its
  // watch, if the policy has `share_samples`. Unless it is their destination's sole protector, they
  // must also match one of its leases in force on that link. Answers busy above a rate limit.
  void handle_query(const IncomingRequest& request, ReplyFunction reply);

 private:
  using RulesByLink = std::map<std::pair<LinkId, Direction>, std::vector<TrafficFilter>>;

  bool admit_request(Asn origin);
  RulesByLink find_permitted_rules(const IncomingRequest& request,
                                   const TrafficFilter& watch) const;

  EventLoop& loop_;
  ProbeClient& probes_;
  const RosterHolder& roster_;
  Asn local_asn_;
  QueryResponder::EnforcementReporter report_enforcement_;
  TokenBucket total_budget_;
  std::map<Asn, TokenBucket> origin_budgets_;
};

}  // namespace bifrost
