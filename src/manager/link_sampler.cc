#include "manager/link_sampler.h"

#include "common/fault_counter.h"
#include "common/protocol_limits.h"
#include "evidence/sample_set.h"
#include "trace/member_outcome.h"
#include "trace/validation.h"

namespace bifrost {
namespace {

// A probe samples a bounded number of prefixes, each for 30 s after a request. These limits keep
// most of that capacity for the member's own incidents.
constexpr double kTotalRequestBurst = 32;
constexpr double kTotalRequestsPerSecond = 4;
constexpr double kOriginRequestBurst = 16;
constexpr double kOriginRequestsPerSecond = 2;

// A probe starts to sample another member's prefix at the first request, so that one has to wait.
constexpr size_t kAwaitedSampleCount = 64;
constexpr Duration kMaxSampleWait = 500ms;
constexpr Duration kSampleResponseTimeout = kMaxSampleWait + 250ms;

struct PendingSampleQuery {
  ReplyFunction reply;
  TrafficFilter filter;
  size_t pending_link_count = 0;
  size_t max_count_per_link = 0;
  SampleSet samples;

  void add_response(const wire::SampleResponse& response, const std::vector<TrafficFilter>& rules) {
    const auto batch = SampleBatchView::create(response.samples());
    if (!batch) return;
    const TimePoint reference_time(Duration(response.reference().time_ns()));
    const Duration clock_error(response.reference().error_ns());
    std::ranges::copy_if(samples.select_new_inputs(
                             select_evenly(batch->get_samples(reference_time), max_count_per_link)),
                         std::back_inserter(samples.samples), [&](const Sample& sample) {
                           return filter.matches(sample.input) &&
                                  std::ranges::any_of(rules, [&](const TrafficFilter& rule) {
                                    return rule.matches(sample.input);
                                  });
                         });
    samples.widen_errors({.error_before = batch->get_window_before() - kMaxPathDelay + clock_error,
                          .error_after = batch->get_window_after() + clock_error});
  }
};

}  // namespace

LinkSampler::LinkSampler(EventLoop& loop, ProbeClient& probes, const RosterHolder& roster,
                         Asn local_asn, QueryResponder::EnforcementReporter report_enforcement)
    : loop_(loop),
      probes_(probes),
      roster_(roster),
      local_asn_(local_asn),
      report_enforcement_(std::move(report_enforcement)),
      total_budget_(kTotalRequestBurst, loop.now()) {}

LinkSampler::RulesByLink LinkSampler::find_permitted_rules(const IncomingRequest& request,
                                                           const TrafficFilter& watch) const {
  const wire::EnforcementReport report = report_enforcement_(request.origin, watch.destination);
  const bool needs_no_lease = request.origin == local_asn_ ||
                              (report.shares_samples() &&
                               roster_.get()->is_sole_protector(request.origin, watch.destination));
  RulesByLink rules;
  for (const wire::Query::SampledLink& link : request.request->query().sampled_links()) {
    std::vector<TrafficFilter> link_rules;
    if (needs_no_lease) link_rules.push_back(watch);
    for (const wire::LeaseStatus& lease : report.leases()) {
      const bool is_in_force =
          lease.state() == wire::LEASE_STATE_ACTIVE || lease.state() == wire::LEASE_STATE_ANNOUNCED;
      if (report.shares_samples() && is_in_force && lease.limit().link() == link.link() &&
          lease.limit().direction() == link.direction()) {
        link_rules.push_back(*from_wire(lease.limit().filter()));
      }
    }
    if (!link_rules.empty()) rules[{LinkId{link.link()}, link.direction()}] = std::move(link_rules);
  }
  return rules;
}

bool LinkSampler::admit_request(Asn origin) {
  const TimePoint now = loop_.now();
  TokenBucket& budget = origin_budgets_.try_emplace(origin, kOriginRequestBurst, now).first->second;
  return budget.take_token(kOriginRequestsPerSecond, now) &&
         total_budget_.take_token(kTotalRequestsPerSecond, now);
}

void LinkSampler::handle_query(const IncomingRequest& request, ReplyFunction reply) {
  if (!admit_request(request.origin)) {
    static FaultCounter counter("link_sample_requests_busy_total",
                                "Requests for samples of own links that were refused as busy.");
    counter.record(loop_, "busy: rejected a request for samples from {}", request.origin);
    wire::Answer answer;
    answer.set_busy_retry_after_ms(to_milliseconds(kBusyRetryDelay));
    return reply(std::move(answer));
  }
  const wire::Query& query = request.request->query();
  const TrafficFilter watch = *from_wire(query.watch().filter());
  const RulesByLink links = find_permitted_rules(request, watch);
  if (links.empty()) {
    wire::Answer answer;
    answer.set_refusal("samples need share_samples and, for a multihomed prefix, a lease");
    return reply(std::move(answer));
  }
  const size_t max_count =
      std::min<size_t>(query.max_samples_per_link(), kMaxLinkSampleCount / links.size());
  const auto pending = std::make_shared<PendingSampleQuery>(
      PendingSampleQuery{std::move(reply), watch, links.size(), max_count});

  wire::SampleRequest message;
  *message.mutable_filter() = query.watch().filter();
  message.set_requester_asn(request.origin.value);
  const Duration max_age = std::min<Duration>(1ms * query.max_sample_age_ms(), kEvidenceWindow);
  message.set_after_ns((loop_.now() - max_age).time_since_epoch().count());
  message.set_min_count(kAwaitedSampleCount);
  message.set_max_count(max_count);
  message.set_timeout_ms(to_milliseconds(kMaxSampleWait));
  const auto on_response = [this, pending](const std::vector<TrafficFilter>& rules,
                                           const Result<wire::SampleResponse>& response) {
    if (response) pending->add_response(*response, rules);
    if (--pending->pending_link_count > 0) return;
    wire::Answer answer;
    *answer.mutable_query()->mutable_link_samples() = pending->samples.encode_batch(loop_.now());
    pending->reply(std::move(answer));
  };
  for (const auto& [link, rules] : links) {
    message.set_direction(link.second);
    probes_.request_samples(link.first, message, kSampleResponseTimeout,
                            std::bind_front(on_response, rules));
  }
}

}  // namespace bifrost
