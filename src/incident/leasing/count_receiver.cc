#include "incident/leasing/count_receiver.h"

#include "common/bounded_message.h"
#include "common/fault_counter.h"
#include "incident/leasing/count_subscriptions.h"
#include "trace/count_subscription.h"
#include "trace/validation.h"

namespace bifrost {
namespace {

constexpr Duration kForwardingTimeout = 1s;
constexpr size_t kMaxForwardedCallCount = 4096;
// Each delivery makes a driver plan, and alerts must get the loop in between.
constexpr int kMaxDeliveriesPerSlice = 8;

Result<wire::CountReport> parse_count_report(const wire::Order& order, Asn local_asn) {
  wire::CountReport report;
  if (order.target_asn() != local_asn.value)
    return make_input_error("the report is for {}, not {}", Asn{order.target_asn()}, local_asn);
  if (!parse_bounded_message(order.count_report(), report))
    return make_input_error("count_report is malformed");
  if (report.entries_size() > kMaxCountReportEntryCount)
    return make_input_error("count_report has over {} entries", kMaxCountReportEntryCount);
  BIFROST_TRY(validate_name(report.subscriber()));
  for (const wire::CountReport::Entry& entry : report.entries())
    BIFROST_TRY(validate_query_answer(entry.answer(), 0));
  return report;
}

wire::Answer make_acknowledgment(google::protobuf::RepeatedField<uint64_t> unknown_ids) {
  wire::Answer answer;
  *answer.mutable_order()->mutable_unknown_subscription_ids() = std::move(unknown_ids);
  return answer;
}

// The neighbor then tries the subscriber itself.
wire::Answer make_forwarding_failure() {
  wire::Answer answer;
  answer.set_busy_retry_after_ms(to_milliseconds(kForwardingTimeout));
  return answer;
}

}  // namespace

CountReceiver::CountReceiver(EventLoop& loop, Transport& transport)
    : loop_(loop), transport_(transport) {
  transport.set_handler(
      wire::Envelope::kForwardedCountReport, [this](const NodeId& sender, wire::Envelope& message) {
        handle_forwarded_report(sender, *message.mutable_forwarded_count_report());
      });
}

wire::Subscription CountReceiver::create_subscription() {
  wire::Subscription subscription;
  subscription.set_id(loop_.generate_random() | 1);
  subscription.set_subscriber(transport_.get_local_node().name);
  subscription.set_report_delay_ms(
      to_milliseconds(kCountReportInterval - (loop_.now() - start_time_) % kCountReportInterval));
  return subscription;
}

void CountReceiver::handle_report(const IncomingRequest& request, ReplyFunction reply) {
  const NodeId& local_node = transport_.get_local_node();
  Result<wire::CountReport> report = parse_count_report(request.request->order(), local_node.asn);
  if (!report) {
    static FaultCounter counter("invalid_count_reports_total", "Pushed counts that were refused.");
    counter.record(loop_, "refused the counts of {}: {}", request.origin, report.error().message);
    wire::Answer answer;
    answer.set_refusal(report.error().message);
    return reply(std::move(answer));
  }
  if (report->subscriber() != local_node.name)
    return forward_report(request.origin, std::move(*report), std::move(reply));
  reply(make_acknowledgment(dispatch_entries(request.origin, *report)));
}

CountReceiver::UnknownIds CountReceiver::dispatch_entries(Asn reporter, wire::CountReport& report) {
  UnknownIds unknown_ids;
  for (wire::CountReport::Entry& entry : *report.mutable_entries()) {
    if (const auto owner = owners_.find({reporter, entry.subscription_id()});
        owner != owners_.end()) {
      owner->second->handle_entry(reporter, std::move(entry));
    } else {
      unknown_ids.Add(entry.subscription_id());
    }
  }
  return unknown_ids;
}

void CountReceiver::forward_report(Asn reporter, wire::CountReport report, ReplyFunction reply) {
  const NodeId subscriber{transport_.get_local_node().asn, Role::kManager, report.subscriber()};
  const uint64_t call_id = ++next_call_id_;
  wire::Envelope message;
  message.mutable_forwarded_count_report()->set_call_id(call_id);
  message.mutable_forwarded_count_report()->set_reporter_asn(reporter.value);
  *message.mutable_forwarded_count_report()->mutable_report() = std::move(report);
  if (calls_.size() >= kMaxForwardedCallCount || !transport_.send(subscriber, message))
    return reply(make_forwarding_failure());
  calls_[call_id] = {subscriber, std::move(reply),
                     loop_.schedule(kForwardingTimeout, [this, call_id] {
                       calls_.extract(call_id).mapped().reply(make_forwarding_failure());
                     })};
}

void CountReceiver::handle_forwarded_report(const NodeId& sender,
                                            wire::ForwardedCountReport& message) {
  if (message.has_report()) {
    wire::Envelope acknowledgment;
    acknowledgment.mutable_forwarded_count_report()->set_call_id(message.call_id());
    *acknowledgment.mutable_forwarded_count_report()->mutable_unknown_subscription_ids() =
        dispatch_entries(Asn{message.reporter_asn()}, *message.mutable_report());
    transport_.send(sender, acknowledgment);
  } else if (const auto call = calls_.find(message.call_id());
             call != calls_.end() && call->second.subscriber == sender) {
    calls_.extract(call).mapped().reply(make_acknowledgment(message.unknown_subscription_ids()));
  }
}

void CountReceiver::schedule_delivery(Duration delay, std::function<void()> deliver) {
  const auto entry = deliveries_.emplace(loop_.now() + delay, std::move(deliver));
  if (entry == deliveries_.begin())
    delivery_timer_ = loop_.schedule(delay, [this] { run_deliveries(); });
}

void CountReceiver::run_deliveries() {
  for (int count = 0; count < kMaxDeliveriesPerSlice && !deliveries_.empty() &&
                      deliveries_.begin()->first <= loop_.now();
       ++count) {
    deliveries_.extract(deliveries_.begin()).mapped()();
  }
  if (deliveries_.empty()) return;
  delivery_timer_ =
      loop_.schedule(std::max<Duration>(deliveries_.begin()->first - loop_.now(), 1ms),
                     [this] { run_deliveries(); });
}

}  // namespace bifrost
