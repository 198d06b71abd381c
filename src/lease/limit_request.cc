#include "lease/limit_request.h"

#include <cmath>
#include <map>

#include "common/protocol_limits.h"
#include "evidence/false_match_bound.h"
#include "evidence/retransmissions.h"
#include "lease/lease.h"

namespace bifrost {
namespace {

using GroupMessage = wire::LimitRequest::Group;

// A multiple of the required matches, because the order's own lookup raises that number.
constexpr size_t kEvidenceFactor = 4;

GroupMessage encode_group(const TrafficGroup& group) {
  GroupMessage message;
  *message.mutable_filter() = to_wire(group.filter);
  *message.mutable_plain_filter() = to_wire(group.plain_filter);
  message.set_is_signature(group.is_signature);
  message.set_normal_pps(group.normal_pps);
  message.set_normal_ratio(group.normal_ratio);
  if (group.ceiling_pps) message.set_ceiling_pps(*group.ceiling_pps);
  message.set_uses_handshakes(group.uses_handshakes);
  message.set_is_outside_flood(group.is_outside_flood);
  message.set_may_hide_clients(group.may_hide_clients);
  message.set_has_normal_packets(group.has_normal_packets);
  message.set_is_overlapped(group.is_overlapped);
  message.set_needs_handshakes(group.needs_link_evidence);
  message.set_usual_client_pps(group.usual_client_pps);
  return message;
}

Result<> validate_figures(std::initializer_list<double> values) {
  for (const double value : values) {
    if (!std::isfinite(value) || value < 0) {
      return make_input_error("figure {} of the limit request is negative or not finite", value);
    }
  }
  return {};
}

std::optional<double> make_optional_rate(bool is_present, double pps) {
  return is_present ? std::optional(pps) : std::nullopt;
}

Result<TrafficGroup> decode_group(const GroupMessage& message) {
  BIFROST_TRY(validate_figures({message.normal_pps(), message.normal_ratio(), message.ceiling_pps(),
                                message.sample_pps(), message.usual_client_pps()}));
  TrafficGroup group{
      .is_signature = message.is_signature(),
      .normal_pps = message.normal_pps(),
      .normal_ratio = message.normal_ratio(),
      .ceiling_pps = make_optional_rate(message.has_ceiling_pps(), message.ceiling_pps()),
      .has_normal_packets = message.has_normal_packets(),
      .uses_handshakes = message.uses_handshakes(),
      .is_outside_flood = message.is_outside_flood(),
      .may_hide_clients = message.may_hide_clients(),
      .is_overlapped = message.is_overlapped(),
      .needs_link_evidence = message.needs_handshakes(),
      .usual_client_pps = message.usual_client_pps()};
  BIFROST_ASSIGN(group.filter, from_wire(message.filter()));
  BIFROST_ASSIGN(group.plain_filter, from_wire(message.plain_filter()));
  return group;
}

Result<FloodFigures> decode_figures(const wire::LimitRequest& request) {
  BIFROST_TRY(
      validate_figures({request.victim_pps(), request.flood_pps(), request.tolerated_pps(),
                        request.capacity_pps(), request.answered_pps(), request.handshake_pps()}));
  return FloodFigures{request.victim_pps(), request.flood_pps(),
                      make_optional_rate(request.has_tolerated_pps(), request.tolerated_pps()),
                      make_optional_rate(request.has_capacity_pps(), request.capacity_pps()),
                      make_optional_rate(request.has_answered_pps(), request.answered_pps())};
}

Result<std::vector<Handshake>> decode_handshakes(const wire::LimitRequest& request,
                                                 size_t sample_count) {
  std::vector<Handshake> handshakes(sample_count);
  BIFROST_ASSIGN(const auto complete, decode_index_set(request.completed_samples(), sample_count));
  BIFROST_ASSIGN(const auto incomplete,
                 decode_index_set(request.incomplete_samples(), sample_count));
  for (const uint32_t index : complete) handshakes[index] = Handshake::kComplete;
  for (const uint32_t index : incomplete) handshakes[index] = Handshake::kIncomplete;
  return handshakes;
}

// Returns, for each sample, the age of the start of the newest bucket that it matched.
Result<std::vector<std::optional<Duration>>> find_bucket_ages(const wire::DirectionResult& result,
                                                              size_t sample_count) {
  std::vector<std::optional<Duration>> ages(sample_count);
  for (const wire::BucketMatches& bucket : result.matches()) {
    const Duration age = 1ms * bucket.start_age_ms();
    BIFROST_ASSIGN(const auto indexes, decode_index_set(bucket.samples(), sample_count));
    for (const uint32_t index : indexes) ages[index] = std::min(ages[index].value_or(age), age);
  }
  return ages;
}

void add_counts(const wire::Watch& watch, const wire::DirectionResult& result,
                const TrafficGroup& group, LinkTraffic& traffic) {
  const wire::RateReport* report = nullptr;
  if (from_wire(watch.filter()) == group.filter) report = &result.rates();
  for (int index = 0; index < std::min(watch.further_filters_size(), result.further_rates_size());
       ++index) {
    if (from_wire(watch.further_filters(index)) == group.filter) {
      report = &result.further_rates(index);
    }
  }
  if (report == nullptr) return;
  traffic.ceiling_pps = make_optional_rate(report->has_ceiling_pps(), report->ceiling_pps());
  traffic.silent_ceiling_pps = report->min_ceiling_pps();
  if (1ms * report->counted_ms() >= kEvidenceWindow) traffic.max_pps = report->peak_pps();
  if (group.is_overlapped) return;
  traffic.offered_pps = report->offered_pps();
  traffic.peak_pps = report->peak_pps();
  traffic.is_peak_stale = 1ms * report->peak_age_ms() > kEvidenceWindow;
}

struct GroupMatches {
  std::vector<uint32_t> samples;
  Duration bucket_age = Duration::max();
};

// Each member has one element per group.
struct MatchedGroups {
  std::vector<TrafficGroup> groups;
  std::vector<LinkTraffic> traffic;
  std::vector<GroupMatches> matches;
};

Result<MatchedGroups> match_groups(const wire::Query& query, const wire::DirectionResult& result) {
  const wire::LimitRequest& request = query.limit_request();
  const size_t sample_count = query.samples().ages_ms_size();
  if (std::cmp_greater(request.groups_size(), kMaxGroupCount)) {
    return make_input_error("the limit request has over {} groups", kMaxGroupCount);
  }
  BIFROST_ASSIGN(const auto handshakes, decode_handshakes(request, sample_count));
  BIFROST_ASSIGN(const auto bucket_ages, find_bucket_ages(result, sample_count));
  BIFROST_ASSIGN(const SampleBatchView batch, SampleBatchView::create(query.samples()));
  MatchedGroups matched;
  for (const GroupMessage& message : request.groups()) {
    BIFROST_ASSIGN(matched.groups.emplace_back(), decode_group(message));
    BIFROST_ASSIGN(const auto indexes, decode_index_set(message.samples(), sample_count));
    LinkTraffic& traffic = matched.traffic.emplace_back();
    GroupMatches& matches = matched.matches.emplace_back();
    std::vector<Sample> samples;
    std::map<Handshake, std::vector<TimePoint>> times;
    for (const uint32_t index : indexes) {
      const std::optional<Duration>& bucket_age = bucket_ages[index];
      if (!bucket_age) continue;
      traffic.add_sample(handshakes[index], message.sample_pps(), request.handshake_pps());
      matches.samples.push_back(index);
      samples.push_back(batch.get_sample(index, {}));
      times[handshakes[index]].push_back(samples.back().time);
      matches.bucket_age = std::min(matches.bucket_age, *bucket_age);
    }
    traffic.has_retransmissions = shows_retransmissions(samples, traffic);
    // In doubt, the order is left to the requester.
    traffic.has_retransmitted_failures = traffic.has_retransmissions;
    // A queue that has just formed holds the ACKs, and the SYNs behind them match no bucket here.
    traffic.has_stalled_handshakes = may_have_queued_acks(
        find_failure_interval(times[Handshake::kIncomplete], times[Handshake::kComplete]),
        kMaxPathDelay);
    add_counts(query.watch(), result, matched.groups.back(), traffic);
  }
  sum_vector_traffic(matched.groups, matched.traffic);
  return matched;
}

// One round may lack the outcomes that show SYNs to be clients. The requester has the earlier ones.
bool may_be_client_acks(const MatchedGroups& matched, size_t group_index) {
  if (matched.groups[group_index].filter.vector != wire::VECTOR_TCP_ACK) return false;
  uint32_t syn_count = 0;
  for (size_t index = 0; index < matched.groups.size(); ++index) {
    const LinkTraffic& traffic = matched.traffic[index];
    if (matched.groups[index].uses_handshakes && traffic.incomplete_count == 0)
      syn_count += traffic.sample_count;
  }
  return matched.traffic[group_index].sample_count <= 2 * syn_count;
}

wire::SampleBatch select_evidence(const wire::SampleBatch& batch, const SampleBatchView& view,
                                  std::span<const uint32_t> indexes) {
  std::vector<Sample> samples;
  for (const uint32_t index : indexes) samples.push_back(view.get_sample(index, {}));
  wire::SampleBatch evidence = encode_sample_batch(samples, {}, {}, view.get_window_after());
  evidence.set_window_before_ms(batch.window_before_ms());
  return evidence;
}

}  // namespace

RuleLayers get_rule_layers(const TrafficGroup& group, RuleFeatures features) {
  return {.has_signature = (get_required_features(group.filter.pattern) & ~features) == 0,
          .has_verified_class = (features & kFeatureVerifiedClass) != 0,
          .has_retransmitted_class = (features & kFeatureRetransmittedClass) != 0};
}

bool matches_only_flood(const TrafficGroup& group, const LimitDecision& decision) {
  return decision.reason == wire::VERDICT_REASON_SIGNATURE_MATCHED &&
         decision.filter == group.filter && group.normal_pps == 0;
}

wire::Limit build_wire_limit(const LinkId& link, Direction direction, const LimitDecision& decision,
                             wire::Placement placement) {
  wire::Limit limit;
  limit.set_link(link.value);
  limit.set_direction(direction);
  *limit.mutable_filter() = to_wire(decision.filter);
  limit.set_rate_pps(decision.rate_pps);
  limit.set_placement(placement);
  if (decision.has_classes()) {
    limit.mutable_classes()->set_verified_pps(decision.verified_pps);
    limit.mutable_classes()->set_retransmitted_pps(decision.retransmitted_pps);
  }
  return limit;
}

wire::LimitRequest encode_limit_request(const WeightedSamples& samples,
                                        std::span<const TrafficGroup> groups,
                                        const FloodFigures& figures) {
  const double pps_per_packet = get_pps_per_packet(std::array{&samples});
  std::vector<std::vector<uint32_t>> group_samples(groups.size());
  std::vector<double> min_weights(groups.size(), INFINITY);
  std::vector<uint32_t> complete_samples;
  std::vector<uint32_t> incomplete_samples;
  double handshake_weight = 0;
  for (uint32_t index = 0; index < samples.samples.size(); ++index) {
    const std::optional<size_t> group = find_group(groups, samples.get_packet(index));
    if (!group) continue;
    const SampleDetail& detail = samples.details[index];
    group_samples[*group].push_back(index);
    min_weights[*group] = std::min(min_weights[*group], detail.weight);
    if (detail.handshake == Handshake::kIncomplete) incomplete_samples.push_back(index);
    if (detail.handshake != Handshake::kComplete) continue;
    complete_samples.push_back(index);
    handshake_weight += detail.handshake_weight;
  }
  wire::LimitRequest request;
  for (size_t index = 0; index < groups.size(); ++index) {
    GroupMessage& message = *request.add_groups() = encode_group(groups[index]);
    *message.mutable_samples() = encode_index_set(group_samples[index]);
    // A link's count of the vector includes its proven packets.
    if (std::ranges::any_of(groups, [&](const TrafficGroup& other) {
          return other.is_proven && other.filter == groups[index].filter;
        })) {
      message.set_is_overlapped(true);
    }
    if (!group_samples[index].empty()) message.set_sample_pps(pps_per_packet * min_weights[index]);
  }
  *request.mutable_completed_samples() = encode_index_set(complete_samples);
  *request.mutable_incomplete_samples() = encode_index_set(incomplete_samples);
  request.set_handshake_pps(pps_per_packet * handshake_weight /
                            std::max<double>(1, complete_samples.size()));
  request.set_victim_pps(figures.victim_pps);
  request.set_flood_pps(figures.flood_pps);
  if (figures.tolerated_pps) request.set_tolerated_pps(*figures.tolerated_pps);
  if (figures.capacity_pps) request.set_capacity_pps(*figures.capacity_pps);
  if (figures.answered_pps) request.set_answered_pps(*figures.answered_pps);
  return request;
}

Result<std::vector<RequestedLimit>> decide_requested_limits(const wire::Query& query,
                                                            const LinkId& link,
                                                            const wire::DirectionResult& result,
                                                            RuleFeatures features) {
  BIFROST_ASSIGN(const FloodFigures figures, decode_figures(query.limit_request()));
  BIFROST_ASSIGN(const MatchedGroups link_groups, match_groups(query, result));
  BIFROST_ASSIGN(const SampleBatchView view, SampleBatchView::create(query.samples()));
  const size_t required_count =
      EvidenceTest().get_required_match_count(result.window_expected_false_matches());
  std::vector<RequestedLimit> limits;
  for (size_t index = 0; index < link_groups.groups.size(); ++index) {
    const TrafficGroup& group = link_groups.groups[index];
    const LinkTraffic& traffic = link_groups.traffic[index];
    const GroupMatches& matched = link_groups.matches[index];
    const LimitDecision decision = decide_limit(
        traffic, group, figures, get_rule_layers(group, features & ~kFeatureVerifiedClass));
    if (!decision.is_flood() || matched.samples.size() < required_count) continue;
    if (may_be_client_acks(link_groups, index)) continue;
    RequestedLimit& limit = limits.emplace_back(
        RequestedLimit{.bucket_age = matched.bucket_age, .match_count = traffic.sample_count});
    wire::Limit message =
        build_wire_limit(link, wire::DIRECTION_IN, decision, wire::PLACEMENT_INGRESS);
    if (matches_only_flood(group, decision)) {
      size_t length_sum = 0;
      for (const uint32_t sample : matched.samples)
        length_sum += view.get_input(sample).get_upper_layer_length();
      message.set_mean_length(length_sum / matched.samples.size());
    }
    set_ordered_limit(limit.order, std::move(message));
    limit.order.set_lifetime_ms(to_milliseconds(kDefaultLeaseLifetime));
    *limit.order.mutable_evidence() = select_evidence(
        query.samples(), view, select_evenly(matched.samples, kEvidenceFactor * required_count));
  }
  std::ranges::stable_sort(limits, std::greater{}, &RequestedLimit::match_count);
  return limits;
}

}  // namespace bifrost
