// The ingress's side of the order that travels with a query. A limit that the query calls for goes
// through the same checks as an order. The query has no nonce, so the lease starts with the newest
// bucket that its samples matched, on this member's own clock: that bucket must be recent and later
// than any withdrawal. An existing lease is left alone, so a replay extends nothing.
#pragma once

#include "lease/order_service.h"

namespace bifrost {

class LimitRequestHandler {
 public:
  LimitRequestHandler(EventLoop& loop, OrderService& orders, const RosterHolder& roster,
                      Asn local_asn)
      : loop_(loop), orders_(orders), roster_(roster), local_asn_(local_asn) {}

  // `response` is that of the link's probe to the query. Returns false if it calls for no new
  // limit. Otherwise `on_done` runs once, possibly during the call, when the limits have their
  // results.
  bool place_limits(const IncomingRequest& request, const Link& link,
                    const wire::LookupResponse& response, std::function<void()> on_done);

 private:
  EventLoop& loop_;
  OrderService& orders_;
  const RosterHolder& roster_;
  Asn local_asn_;
};

}  // namespace bifrost
