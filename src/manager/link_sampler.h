// Answers a query for samples of the local member's links. A flood that a limit drops on its way
// does not appear in the victim's samples, so the victim asks for them where it seems to enter.
#pragma once

#include <map>

#include "common/event_loop.h"
#include "common/token_bucket.h"
#include "trace/probe_client.h"
#include "trace/request_handler.h"

namespace bifrost {

class LinkSampler {
 public:
  LinkSampler(EventLoop& loop, ProbeClient& probes);

  // A RequestHandler for a query with `sampled_links`. Only packets that match the query's watch,
  // and so are addressed to the origin's prefixes, are returned. A link that is unknown or has no
  // working probe contributes none. Answers busy above a rate limit.
  void handle_query(const IncomingRequest& request, ReplyFunction reply);

 private:
  bool admit_request(Asn origin);

  EventLoop& loop_;
  ProbeClient& probes_;
  TokenBucket total_budget_;
  std::map<Asn, TokenBucket> origin_budgets_;
};

}  // namespace bifrost
