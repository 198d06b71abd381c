#include "flow/flow_collector.h"

#include <ranges>

#include "capture/sflow.h"
#include "common/recent_warnings.h"
#include "flow/passed_traffic.h"
#include "flow/sampled_rate.h"

namespace bifrost {
namespace {

constexpr Duration kDeliveryInterval = 20ms;
constexpr size_t kMaxOtherSampleCount = 16384;
// These bound the time of a query. A link with 1% of the traffic still has 100 recent samples.
constexpr size_t kMaxRecentCountPerSlice = 256;
constexpr size_t kMaxOlderCountPerSlice = 32;

// Returns the batch, and appends its TTLs to `ttls`.
wire::SampleBatch encode_flow_samples(std::span<const RetainedSample> samples,
                                      TimePoint reference_time, std::string& ttls) {
  SampleSet set{.error_before = kMaxSflowDelay};
  for (const RetainedSample& retained : samples) {
    set.samples.push_back(retained.sample);
    ttls.push_back(char(retained.ttl));
  }
  return set.encode_batch(reference_time);
}

// Adds the newest of a uniform sample, because those show a flood that has just begun.
void add_headers(std::span<const FlowSample> samples, const FlowQuery& query, size_t max_count,
                 wire::FlowLinkResult& result) {
  const FlowSampleMatcher matches(query.filters.front());
  const auto is_selected = [&](const FlowSample& each) {
    return each.sample.time <= query.reference_time &&
           each.sample.time > query.reference_time - kEvidenceWindow && matches(each);
  };
  // A router may export both headers and flow records.
  result.set_is_synthetic(
      std::ranges::all_of(samples | std::views::filter(is_selected), &FlowSample::is_synthetic));
  if (result.is_synthetic() && !query.is_local) return;
  SampleCandidates candidates(samples.size());
  for (const FlowSample& each : samples | std::views::filter(is_selected)) {
    if (each.is_synthetic == result.is_synthetic()) candidates.add_sample(each.to_retained());
  }
  std::vector<RetainedSample> headers = candidates.take_samples();
  std::ranges::stable_sort(headers, std::greater(),
                           [](const RetainedSample& header) { return header.sample.time; });
  headers.resize(std::min(headers.size(), max_count));
  *result.mutable_headers() =
      encode_flow_samples(headers, query.reference_time, *result.mutable_ttls());
}

}  // namespace

FlowCollector::FlowCollector(EventLoop& loop, RosterHolder& roster, FlowCollectorOptions options)
    : loop_(loop),
      roster_(roster),
      options_(std::move(options)),
      receiver_(loop, {std::bind_front(&FlowCollector::add_link_record, this),
                       std::bind_front(&FlowCollector::add_other_header, this)}),
      monitor_(loop, store_, options_.detector, options_.file_system) {
  set_config(options_.config);
  update_prefixes();
  roster.subscribe([this] { update_prefixes(); });
  tick_timer_ = loop_.schedule(FlowStore::kSliceDuration, [this] { run_tick(); });
}

void FlowCollector::set_config(const FlowConfig& config) {
  receiver_.set_config(config);
  for (const ExporterConfig& exporter : config.exporters | std::views::values) {
    for (const LinkId& link : exporter.links | std::views::values) {
      if (link_indexes_.try_emplace(link, links_.size()).second) links_.push_back(link);
    }
  }
}

void FlowCollector::update_prefixes() {
  MonitoredPrefixes prefixes = roster_.get()->list_monitored_prefixes(options_.local_asn);
  if (prefixes == monitored_prefixes_) return;
  monitor_.set_own_prefixes(prefixes.own);
  protected_prefixes_ = make_prefix_set(to_address_ranges(prefixes.alliance));
  monitored_prefixes_ = std::move(prefixes);
}

void FlowCollector::run_tick() {
  tick_timer_ = loop_.schedule(FlowStore::kSliceDuration, [this] { run_tick(); });
  store_.remove_samples_before(loop_.now() - kRetentionWindow);
  receiver_.check_exporters();
  const bool is_complete = receiver_.find_covered_interval() && receiver_.is_settled();
  std::ranges::for_each(monitor_.close_slice(is_complete), options_.on_alert);
}

void FlowCollector::add_link_record(const LinkId& link, const FlowRecord& record) {
  const uint32_t index = link_indexes_.at(link);
  monitor_.record_sampling_rate(record.sampling_rate);
  if (const auto* header = std::get_if<SampledHeader>(&record.content)) {
    if (protected_prefixes_->contains(get_destination_key(header->input)))
      store_.add_header(*header, index, record.sampling_rate, loop_.now());
    return;
  }
  const auto& flow = std::get<FlowSummary>(record.content);
  if (protected_prefixes_->contains(
          load_address_key(flow.destination.bytes.data(), flow.destination.is_ipv6))) {
    store_.add_flow(flow, index, record.sampling_rate, loop_.now());
  }
}

bool FlowCollector::add_other_header(const SampledHeader& header) {
  if (other_samples_.size() == kMaxOtherSampleCount) {
    record_warning("sflow_overflow",
                   fmt::format("dropping sFlow samples: {} are pending", kMaxOtherSampleCount));
    return false;
  }
  if (other_samples_.empty()) {
    delivery_timer_ = loop_.schedule(kDeliveryInterval, [this] {
      options_.on_other_samples(
          {.samples = std::exchange(other_samples_, {}), .error_before = kMaxSflowDelay});
    });
  }
  other_samples_.push_back({header.input, loop_.now()});
  return true;
}

std::vector<FlowSample> FlowCollector::select_history(const Prefix& destination) {
  const TimePoint now = loop_.now();
  const AddressRange range = to_address_range(destination);
  std::vector<FlowSample> samples =
      store_.select_samples(range, now - kEvidenceWindow, now, kMaxRecentCountPerSlice);
  std::ranges::copy(store_.select_samples(range, now - kRetentionWindow, now - kEvidenceWindow,
                                          kMaxOlderCountPerSlice),
                    std::back_inserter(samples));
  return samples;
}

wire::RateReport FlowCollector::measure_rate(std::span<const FlowSample> samples,
                                             const TrafficFilter& filter,
                                             const CoveredInterval& interval) const {
  SampledRate rate(interval.start, interval.end);
  for (const FlowSample& each : samples | std::views::filter(FlowSampleMatcher(filter)))
    rate.add_sample(each);
  wire::RateReport report = rate.build_report();
  if (report.peak_age_ms() > 0)
    report.set_peak_age_ms(report.peak_age_ms() + to_milliseconds(loop_.now() - interval.end));
  report.set_counted_ms(to_milliseconds(
      std::clamp<Duration>(loop_.now() - interval.settled_time, 1ms, kRetentionWindow)));
  return report;
}

std::vector<wire::FlowLinkResult> FlowCollector::query_links(const FlowQuery& query) {
  if (query.is_local) monitor_.watch_filter(query.filters.front());
  std::map<LinkId, std::vector<FlowSample>> link_samples;
  for (const LinkId& link : query.leased_links) link_samples[link];
  for (const FlowSample& each : select_history(query.filters.front().destination))
    link_samples[links_[each.link_index]].push_back(each);
  std::erase_if(link_samples, [&](const auto& element) {
    const auto& [link, samples] = element;
    return !query.links.contains(link) ||
           (samples.size() < kMinRateSampleCount && !query.leased_links.contains(link));
  });
  // The links with the fewest samples come first, and leave their share of headers to the others.
  std::vector<LinkId> links;
  std::ranges::copy(link_samples | std::views::keys, std::back_inserter(links));
  std::ranges::stable_sort(links, {},
                           [&](const LinkId& link) { return link_samples[link].size(); });
  std::vector<wire::FlowLinkResult> results;
  size_t free_header_count = kMaxHeaderCountPerAnswer;
  for (const LinkId& link : std::span(links).last(std::min(links.size(), kMaxFlowLinkCount))) {
    const size_t share = free_header_count / (links.size() - results.size());
    wire::FlowLinkResult& result = results.emplace_back();
    result.set_link(link.value);
    const std::optional<CoveredInterval> interval = receiver_.find_covered_interval(link);
    if (!interval) continue;
    for (const TrafficFilter& filter : query.filters) {
      wire::RateReport& rates = *result.add_rates() =
          measure_rate(link_samples[link], filter, *interval);
      const auto ceilings =
          query.includes_ceilings ? monitor_.find_ceilings(filter.destination) : std::nullopt;
      if (!ceilings) continue;
      rates.set_ceiling_pps((*ceilings)[filter.vector]);
      rates.set_min_ceiling_pps(std::ranges::min(*ceilings));
    }
    if (!query.includes_headers) continue;
    add_headers(link_samples[link], query, std::min(share, kMaxHeaderCountPerLink), result);
    free_header_count -= result.headers().ages_ms_size();
  }
  return results;
}

Result<wire::SampleResponse> FlowCollector::draw_samples(const wire::SampleRequest& request,
                                                         const RulesByLink& rules) {
  BIFROST_ASSIGN(const TrafficFilter filter, from_wire(request.filter()));
  const std::optional<CoveredInterval> interval = receiver_.find_covered_interval();
  if (!interval) return make_error(ErrorCode::kUnavailable, "every flow exporter is silent");
  if (!request.is_passive()) monitor_.watch_filter(filter);
  std::vector<FlowSample> history = select_history(filter.destination);
  PassedTraffic passed(interval->end);
  for (const auto& [link, link_rules] : rules) {
    const auto index = link_indexes_.find(link);
    if (index == link_indexes_.end()) continue;
    for (const SampledLinkRule& rule : link_rules) passed.add_rule(index->second, rule, history);
  }
  wire::SampleResponse response;
  *response.mutable_rates() = measure_rate(history, filter, *interval);
  const TimePoint end =
      request.has_before_ns() ? TimePoint(Duration(request.before_ns())) : loop_.now();
  *response.mutable_reference() = to_wire(TimeEstimate{end});
  if (request.max_count() == 0) return response;

  SampleCandidates candidates(std::min<size_t>(request.max_count(), kMaxSamplesPerQuery));
  const FlowSampleMatcher matches(filter);
  std::vector<FlowSample> samples = store_.select_samples(
      to_address_range(filter.destination), TimePoint(Duration(request.after_ns())), end);
  passed.apply_rules(samples);
  for (const FlowSample& each : samples) {
    if (matches(each)) candidates.add_sample(each.to_retained());
  }
  *response.mutable_samples() =
      encode_flow_samples(candidates.take_samples(), end, *response.mutable_ttls());
  response.set_offered_count(uint64_t(std::min(candidates.get_offered_count(), 0x1p62)));
  if (request.max_profile_count() > 0)
    *response.mutable_profile() =
        monitor_.build_profile(filter.destination, request.max_profile_count());
  return response;
}

Result<uint32_t> FlowCollector::count_samples(const LinkId& link, const TrafficFilter& filter,
                                              bool includes_synthetic) {
  if (!is_receiving(link))
    return make_error(ErrorCode::kUnavailable, "the flow exporter of link {} is silent", link);
  const FlowSampleMatcher matches(filter);
  return std::ranges::count_if(
      store_.select_samples(to_address_range(filter.destination), loop_.now() - kEvidenceWindow,
                            loop_.now(), kMaxRecentCountPerSlice),
      [&](const FlowSample& each) {
        return links_[each.link_index] == link && (includes_synthetic || !each.is_synthetic) &&
               matches(each);
      });
}

}  // namespace bifrost
