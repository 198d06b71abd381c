#include "incident/sampling/flow_labeller.h"

#include <spdlog/spdlog.h>

#include <ranges>

#include "common/metrics.h"

namespace bifrost {
namespace {

using FlowOrigin = LinkFlowMatches::Origin;

constexpr Duration kFlowLookupTimeout = 1s;
constexpr size_t kMinEgressMatchCount = 8;
constexpr double kMinProvenErrorFraction = 0.8;

// A customer that forges the victim's requests to reflectors neither has its connections nor
// answers its queries. One that also controls the other end can forge those; see docs/security.md.
bool is_victim_egress(std::span<const Sample> samples, const LinkFlowMatches& link) {
  size_t count = 0;
  for (size_t index = 0; index < samples.size(); ++index) {
    const wire::FlowRole role = link.matches[index].role;
    if (role == wire::FLOW_ROLE_CONNECTED ||
        (role == wire::FLOW_ROLE_SERVER && is_dns_query(samples[index].input))) {
      ++count;
    }
  }
  return count >= kMinEgressMatchCount;
}

// Requests with forged sources in `destination` make it reply to itself. Of two forged packets with
// exchanged addresses, only one can pass for such a reply.
bool may_be_backscatter(const DigestInput& input, const Prefix& destination) {
  if (!destination.contains(input.get_source())) return false;
  return input.get_protocol() == kProtocolUdp
             ? input.get_source_port() < input.get_destination_port()
             : !matches_vector(input, wire::VECTOR_TCP_ACK);
}

using TcpService = std::pair<IpAddress, std::optional<uint16_t>>;

TcpService get_tcp_service(const Sample& syn) {
  return {syn.input.get_destination(), syn.input.get_destination_port()};
}

// Returns the samples that are no SYNs, and the SYNs to services without a sampled handshake.
std::vector<size_t> list_unlabelled_samples(const WeightedSamples& samples) {
  std::set<TcpService> answering_services;
  for (size_t index = 0; index < samples.samples.size(); ++index) {
    if (samples.details[index].handshake != Handshake::kUnknown)
      answering_services.insert(get_tcp_service(samples.samples[index]));
  }
  std::vector<size_t> indexes;
  for (size_t index = 0; index < samples.samples.size(); ++index) {
    const Sample& sample = samples.samples[index];
    if (!matches_vector(sample.input, wire::VECTOR_TCP_SYN) ||
        (!answering_services.empty() && !answering_services.contains(get_tcp_service(sample)))) {
      indexes.push_back(index);
    }
  }
  return indexes;
}

// Handshakes represent the unanswered SYNs of their services, but not those of other ones.
void remove_failed_syns_from_handshakes(WeightedSamples& samples) {
  constexpr double kUnseenSynCount = 3;
  double syn_count = kUnseenSynCount;
  double failed_count = 0;
  for (size_t index = 0; index < samples.samples.size(); ++index) {
    const SampleDetail& detail = samples.details[index];
    if (detail.uniform_weight > 0 &&
        matches_vector(samples.samples[index].input, wire::VECTOR_TCP_SYN))
      ++syn_count;
    if (detail.flow == FlowLabel::kFailed) ++failed_count;
  }
  if (failed_count == 0) return;
  for (SampleDetail& detail : samples.details) {
    detail.handshake_weight = std::max(std::min(detail.answered_weight, detail.handshake_weight),
                                       detail.handshake_weight * (1 - failed_count / syn_count));
  }
}

// Without their labels, downloads would look like a flood.
void remove_forgotten_samples(WeightedSamples& samples) {
  const std::vector<Sample> old_samples = std::exchange(samples.samples, {});
  const std::vector<SampleDetail> old_details = std::exchange(samples.details, {});
  for (size_t index = 0; index < old_samples.size(); ++index) {
    if (old_details[index].flow != FlowLabel::kForgotten)
      samples.add_sample(old_samples[index], old_details[index]);
  }
  samples.is_partial = true;
}

void remove_samples_with_flows(WeightedSamples& samples) {
  for (size_t index = 0; index < samples.samples.size(); ++index) {
    if (!matches_vector(samples.samples[index].input, wire::VECTOR_TCP_SYN))
      samples.details[index].flow = FlowLabel::kForgotten;
  }
  remove_forgotten_samples(samples);
}

// A LAG's missing probe may have the proof of any sample. With `is_sampled`, the samples passed the
// other probes, so that requires an asymmetric hash. Those then prove a part of the same service,
// unless a few flows have most of its packets.
void mark_missing_proofs(std::span<const Sample> samples, bool is_sampled,
                         std::span<FlowMatch> matches) {
  constexpr double kMinProvenFraction = 0.2;
  constexpr size_t kMaxLargeFlowCount = 64;
  constexpr size_t kMinLargeFlowSampleCount = 3;
  const auto get_flow = [&](size_t index) {
    return get_flow_key(samples[index].input, FlowDirection::kReceived);
  };
  const auto get_service = [&](size_t index) {
    return std::pair(get_vector_mask(samples[index].input), samples[index].input.get_source_port());
  };
  std::map<decltype(get_service(0)), double> excess_proof_counts;
  std::map<FlowKey, size_t> flow_sample_counts;
  for (size_t index = 0; index < samples.size(); ++index) {
    ++flow_sample_counts[get_flow(index)];
    const bool is_proven = matches[index].role > wire::FLOW_ROLE_SERVER;
    excess_proof_counts[get_service(index)] += (is_proven ? 1 : 0) - kMinProvenFraction;
  }
  const size_t large_flow_sample_count =
      std::max(samples.size() / kMaxLargeFlowCount, kMinLargeFlowSampleCount);
  for (size_t index = 0; index < samples.size(); ++index) {
    matches[index].is_forgotten |= !is_sampled || excess_proof_counts[get_service(index)] > 0 ||
                                   flow_sample_counts[get_flow(index)] >= large_flow_sample_count;
  }
}

}  // namespace

std::vector<FlowMatch> combine_flow_matches(std::span<const Sample> samples,
                                            const Prefix& destination,
                                            std::span<const LinkFlowMatches> links,
                                            bool has_all_links) {
  std::map<FlowOrigin, std::vector<FlowMatch>> sums;
  for (const LinkFlowMatches& link : links) {
    const bool is_victim = link.origin == FlowOrigin::kCustomer && is_victim_egress(samples, link);
    std::vector<FlowMatch>& sum = sums[is_victim ? FlowOrigin::kVictim : link.origin];
    sum.resize(samples.size());
    for (size_t index = 0; index < samples.size(); ++index) sum[index].merge(link.matches[index]);
  }
  std::vector<FlowMatch> matches(samples.size());
  for (size_t index = 0; index < samples.size(); ++index) {
    const auto get_match = [&](FlowOrigin origin) {
      const auto sum = sums.find(origin);
      return sum == sums.end() ? FlowMatch{} : sum->second[index];
    };
    FlowMatch& match = matches[index] = get_match(FlowOrigin::kVictim);
    if (may_be_backscatter(samples[index].input, destination))
      match.merge(get_match(FlowOrigin::kDelivered));
    // Forged packets can fill the other links' tables, so those count only in place of the
    // victim's.
    match.is_forgotten = sums.contains(FlowOrigin::kVictim)
                             ? get_match(FlowOrigin::kVictim).is_forgotten
                             : get_match(FlowOrigin::kDeparted).is_forgotten;
    if (match.role != wire::FLOW_ROLE_NONE) continue;
    FlowMatch other = get_match(FlowOrigin::kCustomer);
    other.role = std::min(other.role, wire::FLOW_ROLE_SERVER);
    if (has_all_links && other.role == wire::FLOW_ROLE_NONE &&
        get_match(FlowOrigin::kForged).role == wire::FLOW_ROLE_NONE &&
        !destination.contains(samples[index].input.get_source())) {
      other = get_match(FlowOrigin::kDeparted);
      other.merge(get_match(FlowOrigin::kDelivered));
    }
    match = {other.role, other.sent_pps, match.is_forgotten};
  }
  return matches;
}

struct FlowLabeller::Lookup {
  WeightedSamples samples;
  Prefix destination;
  Callback on_done;
  std::set<LinkId> sampled_links;
  bool has_all_links = false;
  // These four describe the samples of list_unlabelled_samples().
  std::vector<size_t> indexes;
  std::vector<Sample> received;
  std::vector<FlowKey> quoted_flows;
  std::vector<double> packet_counts;
  size_t pending_count = 0;
  bool has_failed = false;
  std::vector<LinkFlowMatches> links;
};

void FlowLabeller::set_reports(Reports reports, std::set<LinkId> victim_links) {
  reports_ = std::move(reports);
  victim_links_ = std::move(victim_links);
}

FlowOrigin FlowLabeller::get_origin(const LinkId& link, Direction direction) const {
  const auto entry = std::ranges::find(probes_.get_links(), link, &Link::id);
  const bool is_customer =
      entry != probes_.get_links().end() && entry->kind == wire::LINK_KIND_CUSTOMER;
  if (direction == wire::DIRECTION_OUT)
    return is_customer ? FlowOrigin::kDelivered : FlowOrigin::kDeparted;
  if (victim_links_.contains(link)) return FlowOrigin::kVictim;
  return is_customer ? FlowOrigin::kCustomer : FlowOrigin::kForged;
}

// The victim's answers enter its member on customer links, or leave it if those have no probe.
AnswerRates FlowLabeller::sum_answer_rates() const {
  std::map<bool, AnswerRates> sums;  // By whether they enter.
  for (const auto& [link, reports] : reports_) {
    for (const wire::FlowReport& report : reports) {
      const FlowOrigin origin = get_origin(link, report.direction());
      if (origin == FlowOrigin::kForged || origin == FlowOrigin::kDelivered) continue;
      AnswerRates& sum = sums[origin != FlowOrigin::kDeparted];
      // The count at VECTOR_ANY is that of the packets that are no answers.
      for (int vector = 1; vector < wire::Vector_ARRAYSIZE; ++vector) {
        sum.pps.at(vector) += report.answer_pps(vector);
        sum.peak_pps.at(vector) += report.peak_answer_pps(vector);
      }
    }
  }
  return sums.empty() ? AnswerRates{} : sums.rbegin()->second;
}

void FlowLabeller::label_samples(WeightedSamples samples, const Prefix& destination,
                                 Callback on_done, std::set<LinkId> sampled_links) {
  const auto lookup = std::make_shared<Lookup>(
      Lookup{std::move(samples), destination, std::move(on_done), std::move(sampled_links)});
  lookup->indexes = list_unlabelled_samples(lookup->samples);
  for (const size_t index : lookup->indexes) {
    lookup->received.push_back(lookup->samples.samples[index]);
    lookup->quoted_flows.push_back(lookup->samples.details[index].quoted_flow);
    lookup->packet_counts.push_back(lookup->samples.details[index].weight);
  }
  lookup->pending_count = std::ranges::count_if(
      reports_ | std::views::values, [](const auto& reports) { return !reports.empty(); });
  if (lookup->received.empty() || lookup->pending_count == 0)
    return lookup->on_done(std::move(lookup->samples));
  lookup->has_all_links = std::ranges::all_of(probes_.get_links(), [&](const Link& link) {
    return !link.probe || reports_.contains(link.id);
  });

  const TimePoint reference_time = std::ranges::max(lookup->received, {}, &Sample::time).time;
  wire::SampleRequest request;
  request.set_before_ns(reference_time.time_since_epoch().count());
  wire::FlowLookup& message = *request.mutable_flow_lookup();
  *message.mutable_samples() = encode_sample_batch(lookup->received, reference_time, 0s, 0s);
  if (std::ranges::any_of(lookup->quoted_flows, std::identity()))
    message.mutable_quoted_flows()->Assign(lookup->quoted_flows.begin(),
                                           lookup->quoted_flows.end());
  for (const auto& [link, reports] : reports_) {
    if (reports.empty()) continue;
    probes_.request_samples(link, request, kFlowLookupTimeout,
                            guard_.wrap_callback([this, id = link, lookup](
                                                     const Result<wire::SampleResponse>& response) {
                              add_response(id, response, *lookup);
                              if (--lookup->pending_count == 0) finish_lookup(*lookup);
                            }));
  }
}

void FlowLabeller::add_response(const LinkId& link, const Result<wire::SampleResponse>& response,
                                Lookup& lookup) const {
  const auto missing = missing_probe_counts_.find(link);
  if (!response || response->rates().missing_probe_count() >
                       (missing == missing_probe_counts_.end() ? 0 : missing->second)) {
    lookup.has_failed = true;
    return;
  }
  for (const wire::FlowMatches& message : response->flow_matches()) {
    Result<std::vector<FlowMatch>> matches = decode_flow_matches(message, lookup.received.size());
    lookup.has_failed |= !matches;
    if (!matches) continue;
    if (response->rates().missing_probe_count() > 0)
      mark_missing_proofs(lookup.received, lookup.sampled_links.contains(link), *matches);
    lookup.links.push_back({get_origin(link, message.direction()), std::move(*matches)});
  }
}

void FlowLabeller::finish_lookup(Lookup& lookup) {
  WeightedSamples& samples = lookup.samples;
  if (lookup.has_failed) {
    // The next samples omit that probe.
    static auto& counter =
        get_counter("incident_failed_flow_lookups_total",
                    "Sample batches that lost their flow labels to a failed probe.");
    counter.Increment();
    spdlog::warn("a probe did not answer a flow lookup for {}; {} samples are not used",
                 to_string(lookup.destination), lookup.received.size());
    remove_samples_with_flows(samples);
    return lookup.on_done(std::move(samples));
  }
  const Duration duration =
      samples.duration > 0s ? samples.duration + samples.get_backlog_duration() : Duration{};
  const std::vector<FlowLabel> labels =
      label_flows({lookup.received, lookup.quoted_flows, lookup.packet_counts, duration},
                  combine_flow_matches(lookup.received, lookup.destination, lookup.links,
                                       lookup.has_all_links));
  for (size_t index = 0; index < labels.size(); ++index) {
    FlowLabel& label = samples.details[lookup.indexes[index]].flow = labels[index];
    if (matches_vector(lookup.received[index].input, wire::VECTOR_TCP_SYN))
      label = label == FlowLabel::kUnknown ? FlowLabel::kFailed : FlowLabel::kUnknown;
  }
  remove_failed_syns_from_handshakes(samples);
  label_unquoted_errors(samples);
  if (const auto count =
          std::ranges::count(samples.details, FlowLabel::kForgotten, &SampleDetail::flow)) {
    static auto& counter =
        get_counter("incident_forgotten_flow_samples_total",
                    "Samples that were not used because a flow table was full or missing.");
    counter.Increment(double(count));
    spdlog::warn(
        "{} samples toward {} are not used, because a LAG's probe is down, or a probe's flow table "
        "was full at their time; link_rate_pps sizes it",
        count, to_string(lookup.destination));
    remove_forgotten_samples(samples);
  }
  lookup.on_done(std::move(samples));
}

// Uploads and other members' samples come without quotes, so the probes' own errors stand for them.
void FlowLabeller::label_unquoted_errors(WeightedSamples& samples) {
  std::vector<SampleDetail*> errors;
  for (size_t index = 0; index < samples.samples.size(); ++index) {
    if (is_icmp_error(samples.samples[index].input)) errors.push_back(&samples.details[index]);
  }
  if (samples.has_quotes) {
    const auto proven_count = std::ranges::count(errors, FlowLabel::kProven, &SampleDetail::flow);
    are_errors_proven_ = double(proven_count) > kMinProvenErrorFraction * double(errors.size());
  } else if (are_errors_proven_) {
    for (SampleDetail* error : errors) error->flow = FlowLabel::kProven;
  }
}

}  // namespace bifrost
