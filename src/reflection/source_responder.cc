#include "reflection/source_responder.h"

#include "common/fault_counter.h"
#include "common/protocol_limits.h"
#include "lease/lease.h"
#include "reflection/fair_samples.h"
#include "trace/member_outcome.h"

namespace bifrost {
namespace {

// For each requester.
constexpr double kSourceLookupBurst = kMaxSamplesPerQuery;
constexpr double kSourceLookupsPerSecond = 2048;
constexpr double kSourceSamplingBurst = 64;
constexpr double kSourceSamplingsPerSecond = 8;

constexpr Duration kSourceProbeTimeout = 300ms;

size_t count_source_samples(const wire::Request& request) {
  size_t count = request.query().has_source() ? request.query().samples().ages_ms_size() : 0;
  for (const wire::LimitOrder& order : request.order().limits()) {
    if (get_ordered_limit(order).filter().has_source()) count += order.evidence().ages_ms_size();
  }
  return count;
}

SampleSet decode_probe_samples(const wire::SampleResponse& response) {
  const auto batch = SampleBatchView::create(response.samples());
  if (!batch) return {};
  const Duration clock_error(response.reference().error_ns());
  return {batch->get_samples(TimePoint(Duration(response.reference().time_ns()))),
          batch->get_window_before() - kMaxPathDelay + clock_error,
          batch->get_window_after() + clock_error};
}

}  // namespace

struct SourceResponder::Sampling {
  ReplyFunction reply;
  wire::SampleRequest request;
  size_t pending_count = 1;  // The links, and the loop that asks them.
  std::vector<SampleSet> parts;
  bool is_incomplete = false;
  std::vector<Timer> timers;
};

RequestHandler SourceResponder::wrap_handler(RequestHandler next) {
  return [this, next = std::move(next)](const IncomingRequest& request, ReplyFunction reply) {
    if (!admit_request(request)) {
      static FaultCounter counter("source_requests_busy_total",
                                  "Requests about a member's own sources that were over budget.");
      counter.record(loop_, "busy: rejected a request of {} about its sources", request.origin);
      wire::Answer answer;
      answer.set_busy_retry_after_ms(to_milliseconds(kBusyRetryDelay));
      return reply(std::move(answer));
    }
    request.request->query().samples_all_links() ? sample_links(request, std::move(reply))
                                                 : next(request, std::move(reply));
  };
}

bool SourceResponder::admit_request(const IncomingRequest& request) {
  const bool is_sampling = request.request->query().samples_all_links();
  const size_t sample_count = count_source_samples(*request.request);
  if ((!is_sampling && sample_count == 0) || request.origin == local_asn_) return true;
  const TimePoint now = loop_.now();
  Budget& budget = budgets_
                       .try_emplace(request.origin,
                                    Budget{{kSourceLookupBurst, now}, {kSourceSamplingBurst, now}})
                       .first->second;
  return is_sampling
             ? budget.samplings.take_token(kSourceSamplingsPerSecond, now)
             : budget.lookups.take_tokens(double(sample_count), kSourceLookupsPerSecond, now);
}

std::vector<std::pair<LinkId, Direction>> SourceResponder::select_links(
    Asn requester, const Prefix& source) const {
  const bool is_local = requester == local_asn_;
  if (!is_local && !shares_samples_(requester, source)) return {};
  // Real traffic that another owner of `source` has carried must not be disclosed. It never arrives
  // on a customer link of a third member.
  const auto roster = roster_.get();
  const bool is_shared = !is_local && roster->is_shared_destination(requester, source);
  if (is_shared && roster->may_protect(local_asn_, source)) return {};
  // Every packet in a member has arrived on some link, so the outbound direction adds only those of
  // unprobed links, and the member's own.
  const std::vector<Link>& links = probes_.get_links();
  const bool samples_outbound =
      is_local ||
      (!is_shared && std::ranges::any_of(links, [](const Link& link) { return !link.probe; }));
  std::vector<std::pair<LinkId, Direction>> selected;
  for (const Link& link : links) {
    if (!link.probe || (is_shared && link.kind != wire::LINK_KIND_CUSTOMER)) continue;
    selected.emplace_back(link.id, wire::DIRECTION_IN);
    if (samples_outbound) selected.emplace_back(link.id, wire::DIRECTION_OUT);
  }
  return selected;
}

void SourceResponder::sample_links(const IncomingRequest& request, ReplyFunction reply) {
  const wire::Query& query = request.request->query();
  const bool is_local = request.origin == local_asn_;
  const auto sampling = std::make_shared<Sampling>(Sampling{std::move(reply)});
  wire::SampleRequest& message = sampling->request;
  *message.mutable_filter() = query.watch().filter();
  message.set_requester_asn(request.origin.value);
  const Duration max_age = std::min<Duration>(1ms * query.max_sample_age_ms(), kEvidenceWindow);
  message.set_after_ns((loop_.now() - max_age).time_since_epoch().count());
  message.set_max_count(
      std::min<size_t>(query.max_samples_per_link(),
                       is_local ? kMaxOwnSourceSampleCount : kMaxSharedSourceSampleCount));
  for (const auto& [link, direction] : select_links(request.origin, *from_wire(query.source()))) {
    ++sampling->pending_count;
    sample_link(sampling, link, direction, true);
  }
  finish_link(*sampling);
}

void SourceResponder::sample_link(const std::shared_ptr<Sampling>& sampling, const LinkId& link,
                                  Direction direction, bool may_wait) {
  const auto on_response = [=, this](const Result<wire::SampleResponse>& response) {
    if (!response) {
      sampling->is_incomplete = true;
      return finish_link(*sampling);
    }
    const Duration missing_time = kMinSourceSamplingTime - 1ms * response->rates().counted_ms();
    if (may_wait && missing_time > 0s) {
      sampling->timers.push_back(loop_.schedule(missing_time, guard_.wrap_callback([=, this] {
        sample_link(sampling, link, direction, false);
      })));
      return;
    }
    sampling->parts.push_back(decode_probe_samples(*response));
    finish_link(*sampling);
  };
  sampling->request.set_direction(direction);
  probes_.request_samples(
      link, sampling->request,
      kSourceProbeTimeout + compute_overload_allowance(loop_.get_scheduling_delay()),
      guard_.wrap_callback(on_response));
}

void SourceResponder::finish_link(Sampling& sampling) const {
  if (--sampling.pending_count > 0) return;
  SampleSet samples;
  merge_samples_fairly(std::move(sampling.parts), sampling.request.max_count(), samples);
  wire::Answer answer;
  *answer.mutable_query()->mutable_link_samples() = samples.encode_batch(loop_.now());
  answer.mutable_query()->set_is_sampling_incomplete(sampling.is_incomplete);
  sampling.reply(std::move(answer));
}

}  // namespace bifrost
