#include "reflection/source_trace.h"

#include "reflection/sample_origins.h"

namespace bifrost {
namespace {

// The first round starts the probes' watches, and the second one collects what they have sampled.
constexpr Duration kSourceTraceDuration = 1s;
constexpr size_t kListedSourceSampleCount = 5;

std::optional<SourceTraceEntry> build_source_entry(const DirectedLink& link,
                                                   const LinkRequests& requests,
                                                   const LinkConfirmer& confirmer) {
  SourceTraceEntry entry;
  std::vector<uint64_t> hashes;
  for (const EnteredRequest& request : requests.requests) {
    hashes.push_back(request.input_hash);
    ++(request.origin == SampleOrigin::kUnsent    ? entry.unsent_count
       : request.origin == SampleOrigin::kUnknown ? entry.unknown_count
                                                  : entry.sent_count);
  }
  const std::optional<Confirmation> confirmation = confirmer.confirm_link(link, hashes);
  if (!confirmation) return std::nullopt;
  for (const EnteredRequest& request : select_evenly(requests.requests, kListedSourceSampleCount))
    *entry.sample_inputs.Add() = to_string_view(request.sample.input.get_bytes());
  const LinkObservation& observation = *requests.observation;
  entry.link.set_asn(link.asn.value);
  entry.link.set_link(link.id.value);
  entry.link.set_direction(link.direction);
  entry.link.set_kind(observation.kind);
  if (observation.peers) *entry.link.mutable_peers() = *observation.peers;
  entry.link.set_boundary_asn(requests.boundary_asn.value);
  entry.link.set_match_count(confirmation->match_count);
  entry.link.set_false_match_bound(confirmation->false_match_bound);
  entry.link.set_offered_pps(observation.get_offered_pps());
  return entry;
}

SourceTrace build_source_trace(const RequestOutcome& outcome) {
  SourceTrace trace{.unreached = outcome.unreached,
                    .sample_count = outcome.result->get_sample_count()};
  if (trace.sample_count == 0) return trace;
  EvidenceWindow window;
  window.add_round(outcome.result);
  const LinkConfirmer confirmer(window, {});
  for (const auto& [link, requests] : collect_link_requests(window)) {
    if (auto entry = build_source_entry(link, requests, confirmer))
      trace.entries.push_back(std::move(*entry));
  }
  std::ranges::stable_sort(trace.entries, std::greater{},
                           [](const SourceTraceEntry& entry) { return entry.link.offered_pps(); });
  return trace;
}

}  // namespace

void run_source_trace(const DriverEnvironment& environment, const TrafficFilter& filter,
                      std::function<void(SourceTrace)> on_done) {
  RequestRoundSpec spec{.priority = wire::PRIORITY_TRACE,
                        .filters = {filter},
                        .max_sample_age = kSourceTraceDuration};
  for (const Member& member : environment.roster.get()->get_members())
    spec.sampled_members.insert(member.asn);
  run_request_round(environment, spec, [](const RequestOutcome& /*outcome*/) {});
  // The timer owns itself until it fires.
  const auto timer = std::make_shared<Timer>();
  *timer = environment.loop.schedule(
      kSourceTraceDuration, [=, on_done = std::move(on_done), owner = timer] {
        run_request_round(environment, spec, [on_done](const RequestOutcome& outcome) {
          if (outcome.is_final) on_done(build_source_trace(outcome));
        });
      });
}

}  // namespace bifrost
