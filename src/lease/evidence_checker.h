// P2 at the ingress member: repeats the evidence test for a new lease on the counts of the member's
// own probe, and bounds how often a requester may try.
#pragma once

#include <functional>
#include <map>
#include <tuple>

#include "common/token_bucket.h"
#include "evidence/false_match_bound.h"
#include "lease/lease.h"
#include "trace/probe_client.h"

namespace bifrost {

class EvidenceChecker {
 public:
  // Receives the lease with its evidence, or the refusal.
  using Callback = std::function<void(tl::expected<Lease, wire::LeaseStatus> result)>;

  EvidenceChecker(const Clock& clock, ProbeClient& probes) : clock_(clock), probes_(probes) {}

  // The member's `replica_count` managers share kMaxEvaluationsPerHour equally, and the roster has
  // `member_count` members. For an outbound limit, only samples that arrived on an unprobed link
  // count. `on_done` runs once, possibly during the call.
  void check_evidence(const Lease& lease, const wire::SampleBatch& samples,
                      const TimeEstimate& reference, size_t replica_count, size_t member_count,
                      Callback on_done);

 private:
  struct EvaluationBudget {
    TokenBucket regular;
    TokenBucket startup;
    int startup_evaluation_count = 0;
  };

  // Returns the test that the next evaluation for `lease` must pass, or nullopt if none is left.
  std::optional<EvidenceTest> reserve_evaluation(const Lease& lease, size_t replica_count);
  void exclude_inbound_samples(const Lease& lease, const EvidenceTest& test,
                               wire::EvidenceRequest request, Callback on_done);
  void evaluate_samples(const Lease& lease, const EvidenceTest& test, wire::EvidenceRequest request,
                        Callback on_done);

  const Clock& clock_;
  ProbeClient& probes_;
  const TimePoint start_time_ = clock_.now();
  std::map<std::tuple<Asn, LinkId, Direction>, EvaluationBudget> evaluation_budgets_;
};

}  // namespace bifrost
