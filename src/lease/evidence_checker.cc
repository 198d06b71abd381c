#include "lease/evidence_checker.h"

#include "lease/collect_results.h"
#include "lease/peer_scope.h"
#include "packet/sample_batch.h"

namespace bifrost {
namespace {

constexpr Duration kLookupTimeout = 1s;
constexpr Duration kProbeTimeout = 1500ms;
// The part of the hourly evaluations that may be used at once.
constexpr double kBurstFraction = 1.0 / 30;
// A new process has one burst of stricter tests. This part of the false match bound covers them,
// even if every replica restarts all the time and so keeps up their rate.
constexpr double kStartupFraction = 1.0 / 1000;
constexpr double kStartupEvaluationsPerSecond = 1000;
constexpr Duration kStartupDuration = 2min;  // The regular budget fills in this time.

using LookupResult = Result<wire::LookupResponse>;

auto refuse_lease(const Lease& lease, wire::Refusal refusal, std::string detail) {
  return tl::make_unexpected(make_refusal(lease, refusal, std::move(detail)));
}

auto refuse_lease(const Lease& lease, const Error& probe_error) {
  const bool is_busy = probe_error.code == ErrorCode::kBusy;
  return refuse_lease(lease, is_busy ? wire::REFUSAL_BUSY : wire::REFUSAL_UNAVAILABLE,
                      probe_error.message);
}

// Returns true for each sample that `result` matched or, if it is inbound, may have matched.
Result<std::vector<bool>> find_crossing_samples(const wire::DirectionResult& result,
                                                size_t sample_count) {
  std::vector<const wire::IndexSet*> index_sets;
  if (result.direction() == wire::DIRECTION_IN) index_sets.push_back(&result.unknown());
  for (const auto& bucket : result.matches()) index_sets.push_back(&bucket.samples());
  std::vector<bool> has_crossed(sample_count);
  for (const wire::IndexSet* index_set : index_sets) {
    BIFROST_ASSIGN(const auto indexes, decode_index_set(*index_set, sample_count));
    for (const uint32_t index : indexes) has_crossed[index] = true;
  }
  return has_crossed;
}

// Keeps the samples that arrived on none of the links of `responses`.
Result<wire::SampleBatch> select_unseen_samples(
    const wire::SampleBatch& samples, const std::map<LinkId, wire::LookupResponse>& responses) {
  BIFROST_ASSIGN(const SampleBatchView view, SampleBatchView::create(samples));
  std::vector<bool> has_arrived(view.size());
  for (const auto& [link, response] : responses) {
    for (const wire::DirectionResult& result : response.results()) {
      if (result.direction() != wire::DIRECTION_IN) continue;
      BIFROST_ASSIGN(const auto has_crossed, find_crossing_samples(result, view.size()));
      for (size_t index = 0; index < view.size(); ++index) {
        if (has_crossed[index]) has_arrived[index] = true;
      }
    }
  }
  wire::SampleBatch unseen = samples;
  unseen.clear_digest_inputs();
  unseen.clear_ages_ms();
  for (size_t index = 0; index < view.size(); ++index) {
    if (has_arrived[index]) continue;
    unseen.mutable_digest_inputs()->append(view.get_varying_bytes(index));
    unseen.add_ages_ms(samples.ages_ms(index));
  }
  return unseen;
}

// The order's samples are the link's own headers, so they prove nothing here. The member can check
// only that its exporter has sampled enough packets of the rule, and claims no bound for that.
tl::expected<Lease, wire::LeaseStatus> check_sampled_link(Lease lease, const Link& link,
                                                          const EvidenceTest& test,
                                                          FlowSource& flows) {
  const Result<uint32_t> count =
      flows.count_samples(link.id, lease.match.filter, lease.requester == link.owner_asn);
  if (!count) return refuse_lease(lease, count.error());
  lease.evidence = {*count, test.min_match_count};
  if (*count >= test.min_match_count) return lease;
  return refuse_lease(
      lease, wire::REFUSAL_INSUFFICIENT_EVIDENCE,
      fmt::format("the link's exporter has sampled {} such packets, but {} are required", *count,
                  test.min_match_count));
}

}  // namespace

// The key has no incident id, because the requester chooses that. Both buckets are empty at the
// start of the process, so that no number of restarts adds to them.
std::optional<EvidenceTest> EvidenceChecker::reserve_evaluation(const Lease& lease,
                                                                size_t replica_count) {
  const double hourly_count = (1 - kStartupFraction) * kMaxEvaluationsPerHour / replica_count;
  const double burst = hourly_count * kBurstFraction;
  const TokenBucket empty_bucket(burst, 0, start_time_);
  EvaluationBudget& budget =
      evaluation_budgets_
          .try_emplace({lease.requester, lease.match.link, lease.match.direction}, empty_bucket,
                       empty_bucket)
          .first->second;
  EvidenceTest test;
  if (budget.regular.take_token((hourly_count - burst) / to_seconds(1h), clock_.now())) return test;
  if (clock_.now() >= start_time_ + kStartupDuration || budget.startup_evaluation_count >= burst ||
      !budget.startup.take_token(kStartupEvaluationsPerSecond, clock_.now())) {
    return std::nullopt;
  }
  ++budget.startup_evaluation_count;
  test.max_error_probability *= kStartupFraction;
  test.evaluation_count = kStartupEvaluationsPerSecond * to_seconds(1h) * replica_count;
  return test;
}

void EvidenceChecker::check_evidence(const Lease& lease, const wire::SampleBatch& samples,
                                     const TimeEstimate& reference, size_t replica_count,
                                     size_t member_count, Callback on_done) {
  if (const auto view = SampleBatchView::create(samples); !view) {
    return on_done(refuse_lease(lease, wire::REFUSAL_INVALID, view.error().message));
  }
  std::optional<EvidenceTest> test = reserve_evaluation(lease, replica_count);
  if (!test) {
    return on_done(refuse_lease(lease, wire::REFUSAL_BUSY,
                                "the requester has used its evidence evaluations for this link"));
  }
  test = test->scale_to_alliance(member_count);

  const auto link = std::ranges::find(probes_.get_links(), lease.match.link, &Link::id);
  if (link != probes_.get_links().end() && link->is_sampled && probes_.get_flow_source() != nullptr)
    return on_done(check_sampled_link(lease, *link, *test, *probes_.get_flow_source()));

  wire::EvidenceRequest request;
  *request.mutable_reference() = to_wire(reference);
  *request.mutable_samples() = samples;
  *request.mutable_filter() = to_wire(lease.match.filter);
  request.set_direction(lease.match.direction);
  if (lease.match.direction == wire::DIRECTION_OUT) {
    exclude_inbound_samples(lease, *test, std::move(request), std::move(on_done));
  } else {
    evaluate_samples(lease, *test, std::move(request), std::move(on_done));
  }
}

void EvidenceChecker::exclude_inbound_samples(const Lease& lease, const EvidenceTest& test,
                                              wire::EvidenceRequest request, Callback on_done) {
  std::vector<LinkId> probed_links;
  for (const Link& link : probes_.get_links()) {
    // A scrubber, or a customer in a routing loop, returns packets that the member has sent to it.
    const bool returns_packets = link.is_scrubber() || (link.id == lease.match.link &&
                                                        link.kind == wire::LINK_KIND_CUSTOMER);
    if (link.probe && !returns_packets) probed_links.push_back(link.id);
  }
  wire::LookupRequest lookup;
  *lookup.mutable_reference() = request.reference();
  *lookup.mutable_samples() = request.samples();
  lookup.set_timeout_ms(to_milliseconds(kLookupTimeout));
  collect_results<LookupResult>(
      probed_links.size(),
      [&](size_t index, auto on_response) {
        probes_.request_lookup(probed_links[index], lookup, kProbeTimeout, std::move(on_response));
      },
      [this, lease, test, probed_links, request = std::move(request),
       on_done = std::move(on_done)](const std::vector<LookupResult>& results) mutable {
        std::map<LinkId, wire::LookupResponse> responses;
        for (size_t index = 0; index < results.size(); ++index) {
          if (!results[index]) return on_done(refuse_lease(lease, results[index].error()));
          responses[probed_links[index]] = *results[index];
        }
        auto unseen = select_unseen_samples(request.samples(), responses);
        if (!unseen) return on_done(refuse_lease(lease, unseen.error()));
        if (unseen->ages_ms().empty()) {
          return on_done(refuse_lease(lease, wire::REFUSAL_INSUFFICIENT_EVIDENCE,
                                      "every sample is seen or unknown on an inbound link"));
        }
        *request.mutable_samples() = std::move(*unseen);
        evaluate_samples(lease, test, std::move(request), std::move(on_done));
      });
}

void EvidenceChecker::evaluate_samples(const Lease& lease, const EvidenceTest& test,
                                       wire::EvidenceRequest request, Callback on_done) {
  probes_.request_evidence(
      lease.match.link, std::move(request), kProbeTimeout,
      [lease = lease, test,
       on_done = std::move(on_done)](const Result<wire::EvidenceResponse>& response) mutable {
        if (!response) return on_done(refuse_lease(lease, response.error()));
        const uint32_t match_count = response->match_count();
        const double expected_false_matches = response->expected_false_matches();
        lease.evidence = {match_count, test.get_required_match_count(expected_false_matches),
                          compute_false_match_bound(match_count, expected_false_matches)};
        lease.peer_scope = choose_peer_scope(
            lease, std::vector(response->peer_rates().begin(), response->peer_rates().end()));
        if (test.is_confirmed(match_count, expected_false_matches)) return on_done(lease);
        on_done(refuse_lease(lease, wire::REFUSAL_INSUFFICIENT_EVIDENCE,
                             fmt::format("{} samples match, but {} are required", match_count,
                                         lease.evidence.required_match_count)));
      });
}

}  // namespace bifrost
