#include "incident/leasing/renewal_batcher.h"

#include <ranges>

#include "common/metrics.h"
#include "common/protocol_limits.h"

namespace bifrost {
namespace {

// The drivers plan one after the other when a report arrives.
constexpr Duration kRenewalCollectionTime = 100ms;
// A relay parses the whole order, and the member's loop handles it in one callback.
constexpr size_t kMaxRenewalBatchBytes = 256 << 10;
constexpr int kMaxRenewalBatchLimitCount = kMaxOrderEntryCount / 4;

}  // namespace

void RenewalBatcher::send_request(wire::Request request, RequestOptions options,
                                  AnswerHandler on_answer, CompletionHandler on_done) {
  const Asn asn = options.targets.front();
  const size_t byte_count = request.ByteSizeLong();
  const int limit_count = request.order().limits_size();
  if (const auto batch = batches_.find(asn);
      batch != batches_.end() &&
      (batch->second.byte_count + byte_count > kMaxRenewalBatchBytes ||
       batch->second.limit_count + limit_count > kMaxRenewalBatchLimitCount)) {
    send_batch(asn);
  }
  Batch& batch = batches_[asn];
  if (batch.renewals.empty())
    batch.timer = loop_.schedule(kRenewalCollectionTime, [this, asn] { send_batch(asn); });
  batch.byte_count += byte_count;
  batch.limit_count += limit_count;
  batch.renewals.push_back(
      {std::move(request), std::move(options), std::move(on_answer), std::move(on_done)});
}

void RenewalBatcher::send_alone(Renewal renewal) {
  requester_.send_request(std::move(renewal.request), std::move(renewal.options),
                          std::move(renewal.on_answer), std::move(renewal.on_done));
}

void RenewalBatcher::send_batch(Asn asn) {
  static auto& counter = get_counter("renewal_batches_total", "Orders that only renewed leases.");
  counter.Increment();
  const auto renewals =
      std::make_shared<std::vector<Renewal>>(std::move(batches_.extract(asn).mapped().renewals));
  if (renewals->size() == 1) return send_alone(std::move(renewals->front()));

  // The latest reference time makes no alert look older than it is.
  wire::Request request = renewals->front().request;
  RequestOptions options = renewals->back().options;
  for (const Renewal& renewal : *renewals | std::views::drop(1)) {
    *request.mutable_order()->add_further_orders() = renewal.request.order();
    options.timeout = std::max(options.timeout, renewal.options.timeout);
  }
  const auto on_answer = [this, renewals](Asn responder, wire::Answer& answer) {
    auto further_answers = std::move(*answer.mutable_order()->mutable_further_answers());
    renewals->front().on_answer(responder, answer);
    if (std::cmp_not_equal(further_answers.size() + 1, renewals->size())) {
      // A replica that is not upgraded yet has answered.
      for (Renewal& renewal : *renewals | std::views::drop(1)) send_alone(std::move(renewal));
      return renewals->resize(1);
    }
    for (int index = 0; index < further_answers.size(); ++index) {
      *answer.mutable_order() = std::move(further_answers[index]);
      (*renewals)[index + 1].on_answer(responder, answer);
    }
  };
  requester_.send_request(std::move(request), std::move(options), on_answer,
                          [renewals](const std::vector<MemberFailure>& failures) {
                            for (const Renewal& renewal : *renewals) renewal.on_done(failures);
                          });
}

}  // namespace bifrost
