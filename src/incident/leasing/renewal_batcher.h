// Combines the renewals of all of a manager's incidents into one signed order per member.
#pragma once

#include "common/event_loop.h"
#include "trace/requester.h"

namespace bifrost {

class RenewalBatcher final : public Requester {
 public:
  // The references must outlive the batcher, which lives as long as `loop` runs.
  RenewalBatcher(EventLoop& loop, Requester& requester) : loop_(loop), requester_(requester) {}

  // `request` is an order for one member that can wait briefly, and has no samples, whose ages
  // would need the original reference time.
  void send_request(wire::Request request, RequestOptions options, AnswerHandler on_answer,
                    CompletionHandler on_done) override;

 private:
  struct Renewal {
    wire::Request request;
    RequestOptions options;
    AnswerHandler on_answer;
    CompletionHandler on_done;
  };

  struct Batch {
    std::vector<Renewal> renewals;
    size_t byte_count = 0;
    int limit_count = 0;
    Timer timer;
  };

  void send_batch(Asn asn);
  void send_alone(Renewal renewal);

  EventLoop& loop_;
  Requester& requester_;
  std::map<Asn, Batch> batches_;
};

}  // namespace bifrost
