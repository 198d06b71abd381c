#include "incident/sampling/header_confirmer.h"

#include <numeric>
#include <ranges>

#include "capture/sflow.h"
#include "common/metrics.h"
#include "common/protocol_limits.h"
#include "lease/collect_results.h"

namespace bifrost {
namespace {

constexpr size_t kMaxLookedUpHeaderCount = 8192;
constexpr Duration kHeaderLookupTimeout = 300ms;
constexpr Duration kHeaderResponseTimeout = 1500ms;

// The headers of one link, as a range of a batch's.
struct HeaderRange {
  DirectedLink link;
  size_t begin = 0;
  size_t end = 0;
  double offered_pps = 0;
  bool is_synthetic = false;
  std::vector<TrafficFilter> shared_rules;  // See list_shared_rules().
};

// Returns the router-wide rules that apply to `link` although only other, confirmed links have
// their leases.
std::vector<TrafficFilter> list_shared_rules(const DirectedLink& link,
                                             const wire::EnforcementReport& report,
                                             const std::set<DirectedLink>& confirmed_links) {
  std::set<TrafficFilter> rules;
  std::vector<TrafficFilter> own_rules;
  for (const wire::LeaseStatus& lease : report.leases()) {
    const auto rule = from_wire(lease.limit().filter());
    if (!rule || (lease.state() != wire::LEASE_STATE_ACTIVE &&
                  lease.state() != wire::LEASE_STATE_ANNOUNCED)) {
      continue;
    }
    const DirectedLink leased_link{link.asn, LinkId{lease.limit().link()},
                                   lease.limit().direction()};
    if (leased_link == link) own_rules.push_back(*rule);
    if (confirmed_links.contains(leased_link) &&
        std::ranges::count(lease.other_affected_links(), link.id.value) > 0) {
      rules.insert(*rule);
    }
  }
  for (const TrafficFilter& rule : own_rules) rules.erase(rule);
  return {rules.begin(), rules.end()};
}

// A shared rule drops the headers that would confirm the link. Its member has already proved that
// it carries that flood, and which link does so is always the member's word. Appends the headers
// of such rules to `indexes`, which has the matched ones in order.
bool add_dropped_headers(const WeightedSamples& headers, const HeaderRange& range,
                         std::vector<size_t>& indexes) {
  std::vector<size_t> dropped_indexes;
  for (size_t index = range.begin; index < range.end; ++index) {
    const auto matches_header = [&](const TrafficFilter& rule) {
      return rule.matches_with_ttl(headers.samples[index].input,
                                   headers.details[index].ttl.value_or(0));
    };
    if (std::ranges::any_of(range.shared_rules, matches_header) &&
        !std::ranges::binary_search(indexes, index)) {
      dropped_indexes.push_back(index);
    }
  }
  if (dropped_indexes.size() < kMinGroupSampleCount) return false;
  indexes.insert(indexes.end(), dropped_indexes.begin(), dropped_indexes.end());
  return true;
}

// Headers show no path, so what other members send to an IXP must not name a port there. Their
// peaks count, because the port's headers and rate may precede those members' limits.
bool may_be_ixp_transit(const RoundResult& round, Asn asn, const wire::FlowLinkResult& port) {
  if (port.kind() != wire::LINK_KIND_IXP) return false;
  double sent_pps = 0;
  for (const auto& [sender, member] : round.get_members()) {
    for (const LinkObservation& link : member.links) {
      if (sender != asn && link.kind == wire::LINK_KIND_IXP && !link.is_inbound())
        sent_pps += std::max(link.get_peak_pps(), link.get_offered_pps());
    }
  }
  return sent_pps > port.rates(0).offered_pps() / 2;
}

// Keeps the victim's link with the most matches among those that confirm `range`.
void confirm_range(const std::shared_ptr<const HeaderLookup>& lookup, const HeaderRange& range,
                   FlowLinkEvidence& evidence, std::vector<size_t>& indexes) {
  const RoundResult& result = *lookup->window.get_rounds().front().result;
  for (const LinkObservation& link : result.find_member(result.get_origin())->links) {
    const std::vector<size_t> matched(std::ranges::lower_bound(link.matched_samples, range.begin),
                                      std::ranges::lower_bound(link.matched_samples, range.end));
    std::vector<uint64_t> hashes;
    hashes.reserve(matched.size());
    for (const size_t index : matched) hashes.push_back(result.get_input_hashes()[index]);
    const std::optional<Confirmation> confirmation =
        lookup->confirmer.confirm_link(link.link, hashes);
    if (!confirmation || confirmation->match_count <= evidence.confirmation.match_count) continue;
    evidence.confirmation = *confirmation;
    evidence.confirmation.grade = wire::EVIDENCE_GRADE_SAMPLED;
    evidence.lookup = lookup;
    evidence.victim_link = link.link;
    evidence.input_hashes = std::move(hashes);
    indexes = matched;
  }
}

}  // namespace

struct HeaderConfirmer::Batch {
  Asn local_asn;
  TrafficFilter filter;
  TimePoint query_time;
  size_t roster_member_count = 0;
  std::set<Asn> members;  // Those that answered.
  WeightedSamples headers;
  std::vector<HeaderRange> ranges;
  wire::QueryAnswer matches;

  // The member chooses the times, but a wider window or an older header would only add trials.
  void add_link(const RoundResult& round, Asn asn, const wire::FlowLinkResult& result,
                size_t max_count) {
    if (result.rates().empty() || may_be_ixp_transit(round, asn, result)) return;
    const SampleBatchView view = *SampleBatchView::create(result.headers());
    const size_t begin = headers.samples.size();
    for (size_t index = 0; index < std::min(view.size(), max_count); ++index) {
      const Sample sample = view.get_sample(index, query_time);
      if (view.get_age(index) <= kEvidenceWindow &&
          filter.destination.contains(sample.input.get_destination()))
        headers.add_sample(sample, {.ttl = uint8_t(result.ttls()[index])});
    }
    if (headers.samples.size() == begin) return;
    ranges.push_back({{asn, LinkId{result.link()}},
                      begin,
                      headers.samples.size(),
                      result.rates(0).offered_pps(),
                      result.is_synthetic()});
  }
};

void HeaderConfirmer::record_outcome(const RoundOutcome& outcome) {
  if (!outcome.has_headers || (outcome.flow_links.empty() && evidence_.links.empty())) return;
  select_victim_links(*outcome.result);
  const auto batch =
      std::make_shared<Batch>(Batch{outcome.result->get_origin(), outcome.filters->front(),
                                    outcome.query_time, outcome.result->get_roster_member_count()});
  batch->headers.error_before = kMaxSflowDelay;
  batch->headers.error_after = kMaxPathDelay;
  for (const Asn asn : outcome.reports | std::views::keys) batch->members.insert(asn);
  for (const auto& [asn, results] : outcome.flow_links) {
    size_t header_count = 1;
    for (const wire::FlowLinkResult& result : results)
      header_count += result.headers().ages_ms_size();
    const size_t member_share = kMaxLookedUpHeaderCount / outcome.flow_links.size();
    for (const wire::FlowLinkResult& result : results) {
      batch->add_link(
          *outcome.result, asn, result,
          result.headers().ages_ms_size() * std::max<size_t>(member_share, 1) / header_count);
    }
  }
  for (HeaderRange& range : batch->ranges) {
    evidence_.pending_members.insert(range.link.asn);
    if (const auto report = outcome.reports.find(range.link.asn);
        report != outcome.reports.end() && !range.is_synthetic) {
      range.shared_rules = list_shared_rules(range.link, report->second, evidence_.confirmed_links);
    }
  }
  labeller_.label_samples(
      std::move(batch->headers), batch->filter.destination,
      guard_.wrap_callback([this, batch](WeightedSamples headers) {
        // A failed flow lookup removes headers, so `ranges` no longer apply. The earlier evidence
        // stays, and the next round brings new headers.
        if (!batch->ranges.empty() && headers.samples.size() != batch->ranges.back().end) {
          batch->ranges.clear();
          batch->members.clear();
        }
        batch->headers = std::move(headers);
        loop_.post(guard_.wrap_callback([this, batch] { start_lookup(batch); }));
      }));
}

void HeaderConfirmer::select_victim_links(const RoundResult& round) {
  const MemberObservation* own = round.find_member(round.get_origin());
  if (own == nullptr) return;
  std::vector<std::pair<size_t, LinkId>> counts;
  for (const LinkObservation& link : own->links) {
    if (link.matched_samples.size() >= kMinGroupSampleCount)
      counts.emplace_back(link.matched_samples.size(), link.link.id);
  }
  if (counts.empty()) return;
  std::ranges::sort(counts, std::greater());
  victim_links_.clear();
  for (const auto& [count, link] : counts | std::views::take(kMaxConfirmingLinkCount))
    victim_links_.insert(link);
}

void HeaderConfirmer::start_lookup(const std::shared_ptr<Batch>& batch) {
  if (victim_links_.empty() || std::ranges::all_of(batch->ranges, &HeaderRange::is_synthetic))
    return finish_lookup(*batch);
  static auto& counter =
      get_counter("incident_headers_total", "Sampled links' headers that were looked up.");
  counter.Increment(double(batch->headers.samples.size()));
  wire::LookupRequest request;
  *request.mutable_reference() = to_wire(TimeEstimate{loop_.now()});
  *request.mutable_samples() = batch->headers.encode_batch(loop_.now());
  // With a watch, the probe reports every trial that it has counted under the destination.
  *request.mutable_watch()->mutable_filter() = encode_watched_filter(batch->filter);
  request.set_requester_asn(batch->local_asn.value);
  request.set_timeout_ms(to_milliseconds(kHeaderLookupTimeout));
  const std::vector links(victim_links_.begin(), victim_links_.end());
  collect_results<Result<wire::LookupResponse>>(
      links.size(),
      [&](size_t index, auto on_response) {
        probes_.request_lookup(links[index], request, kHeaderResponseTimeout,
                               std::move(on_response));
      },
      guard_.wrap_callback(
          [this, batch, links](const std::vector<Result<wire::LookupResponse>>& responses) {
            for (size_t index = 0; index < links.size(); ++index) {
              if (!responses[index] || responses[index]->results().empty()) continue;
              wire::LinkResult& result = *batch->matches.add_links();
              result.set_link(links[index].value);
              result.set_kind(wire::LINK_KIND_EXTERNAL);
              *result.mutable_results() = responses[index]->results();
            }
            finish_lookup(*batch);
          }));
}

void HeaderConfirmer::finish_lookup(const Batch& batch) {
  std::shared_ptr<const HeaderLookup> lookup;
  if (!batch.matches.links().empty()) {
    const auto result = std::make_shared<RoundResult>(batch.local_asn, batch.headers);
    result->set_roster_member_count(batch.roster_member_count);
    result->add_answer(batch.local_asn, batch.matches);
    lookup = std::make_shared<HeaderLookup>(result);
  }
  std::erase_if(evidence_.links, [&](const FlowLinkEvidence& evidence) {
    return evidence.query_time < loop_.now() - kRetentionWindow ||
           (evidence.query_time <= batch.query_time && batch.members.contains(evidence.link.asn));
  });
  for (const HeaderRange& range : batch.ranges) {
    const auto position =
        std::ranges::lower_bound(evidence_.links, range.link, {}, &FlowLinkEvidence::link);
    if (position != evidence_.links.end() && position->link == range.link) continue;
    FlowLinkEvidence evidence{.link = range.link,
                              .query_time = batch.query_time,
                              .confirmation = {.grade = wire::EVIDENCE_GRADE_FLOW},
                              .is_synthetic = range.is_synthetic};
    std::vector<size_t> indexes;
    if (lookup && !range.is_synthetic) confirm_range(lookup, range, evidence, indexes);
    const size_t matched_count = indexes.size();
    if (add_dropped_headers(batch.headers, range, indexes)) {
      evidence.confirmation.grade = wire::EVIDENCE_GRADE_SAMPLED;
      evidence.lookup = nullptr;
    }
    if (indexes.empty()) {
      // Nobody here can check another member's unconfirmed report.
      if (range.link.asn != batch.local_asn || range.end - range.begin < kMinGroupSampleCount)
        continue;
      indexes.resize(range.end - range.begin);
      std::iota(indexes.begin(), indexes.end(), range.begin);
    } else if (evidence_.confirmed_links.size() < kMaxLookedUpHeaderCount) {
      evidence_.confirmed_links.insert(range.link);
    }
    evidence.headers.widen_errors(batch.headers);
    for (const size_t index : indexes) {
      SampleDetail detail = batch.headers.details[index];
      const bool is_matched = evidence.headers.samples.size() < matched_count;
      detail.weight = is_matched ? range.offered_pps / double(range.end - range.begin) : 0;
      evidence.headers.add_sample(batch.headers.samples[index], detail);
    }
    evidence_.links.insert(position, std::move(evidence));
  }
  evidence_.pending_members.clear();
  on_change_();
}

}  // namespace bifrost
