// Two members with parallel links must give them the same circuit_id values, or an entry beside
// those links stays a boundary. Only the origin of a query sees both members' lists, so it warns.
#pragma once

#include "trace/requester.h"

namespace bifrost {

class CircuitChecker final : public Requester {
 public:
  explicit CircuitChecker(Requester& requester) : requester_(requester) {}

  void send_request(wire::Request request, RequestOptions options, AnswerHandler on_answer,
                    CompletionHandler on_done) override;
  bool is_one_way() const override { return requester_.is_one_way(); }
  std::vector<Asn> list_slow_members() const override { return requester_.list_slow_members(); }

 private:
  Requester& requester_;
};

}  // namespace bifrost
