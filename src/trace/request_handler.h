// The responder's side of a request between members.
#pragma once

#include <functional>
#include <memory>

#include "common/identifiers.h"
#include "common/transport.h"
#include "proto/query.pb.h"

namespace bifrost {

// An admitted request with a verified signature. A Query is also valid, and its samples and watch
// lie in the origin's prefixes. The content of an Order is for its handler to check.
struct IncomingRequest {
  Asn origin;
  std::shared_ptr<const wire::Request> request;
  TimeEstimate reference;  // On the local clock.
  TimePoint deadline;      // A later answer does not reach the origin.
  // Optional. A query's handler passes it each link of the answer as soon as that is known.
  std::function<void(const wire::LinkResult& link)> on_link_result;
};

// Takes an answer with only its body set. Call it once, during the handler or later.
using ReplyFunction = std::function<void(wire::Answer answer)>;
using RequestHandler = std::function<void(const IncomingRequest& request, ReplyFunction reply)>;

}  // namespace bifrost
