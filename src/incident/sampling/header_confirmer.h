// The reversed lookup. A link that samples 1 in 2,000 packets holds hardly any of the victim's
// samples, but the victim's digests hold every header that the link sampled and passed on.
// docs/flows.md derives the bound.
#pragma once

#include "common/callback_guard.h"
#include "incident/sampling/flow_entries.h"
#include "incident/sampling/flow_labeller.h"
#include "incident/sampling/query_round.h"

namespace bifrost {

class HeaderConfirmer {
 public:
  // `on_change` runs after a lookup has changed `evidence`, never during a call.
  HeaderConfirmer(EventLoop& loop, ProbeClient& probes, FlowLabeller& labeller,
                  FlowEvidence& evidence, std::function<void()> on_change)
      : loop_(loop),
        probes_(probes),
        labeller_(labeller),
        evidence_(evidence),
        on_change_(std::move(on_change)) {}

  // Replaces the evidence of each member that has answered a request for headers.
  void record_outcome(const RoundOutcome& outcome);

 private:
  struct Batch;

  void select_victim_links(const RoundResult& round);
  void start_lookup(const std::shared_ptr<Batch>& batch);
  void finish_lookup(const Batch& batch);

  EventLoop& loop_;
  ProbeClient& probes_;
  FlowLabeller& labeller_;
  FlowEvidence& evidence_;
  std::function<void()> on_change_;
  std::set<LinkId> victim_links_;  // The own links that matched most of the victim's samples.
  CallbackGuard guard_;
};

}  // namespace bifrost
