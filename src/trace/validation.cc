#include "trace/validation.h"

#include <algorithm>
#include <bit>
#include <cmath>
#include <set>

#include "common/bounded_message.h"
#include "common/protocol_limits.h"
#include "packet/sample_batch.h"
#include "packet/traffic_filter.h"
#include "trace/flow_source.h"

namespace bifrost {
namespace {

constexpr int kMaxLinkCount = 4096;
// Twice the largest sum of a sample's age and window, which are 32-bit values.
constexpr int64_t kMaxGapAgeMs = int64_t{1} << 34;

Result<> validate_samples(const wire::SampleBatch& batch, const Member& origin) {
  BIFROST_ASSIGN(const auto samples, SampleBatchView::create(batch));
  if (samples.empty() || origin.may_protect(samples.get_common_destination())) return {};
  std::optional<IpAddress> previous;
  for (size_t index = 0; index < samples.size(); ++index) {
    const IpAddress destination = samples.get_input(index).get_destination();
    if (destination != previous && !origin.may_protect(destination)) {
      return make_error(ErrorCode::kForbidden, "{} may not trace packets to {}", origin.asn,
                        destination);
    }
    previous = destination;
  }
  return {};
}

Result<> validate_sampled_links(const wire::Query& query) {
  if (query.sampled_links_size() > (query.has_watch() ? kMaxSampledLinkCount : 0)) {
    return make_input_error("sampled_links needs a watch and may list at most {} links",
                            kMaxSampledLinkCount);
  }
  for (const wire::Query::SampledLink& link : query.sampled_links()) {
    BIFROST_TRY(validate_name(link.link()));
    if (!wire::Direction_IsValid(link.direction())) return make_input_error("invalid direction");
  }
  return {};
}

Result<> validate_query(const wire::Query& query, const Member& origin) {
  BIFROST_TRY(validate_samples(query.samples(), origin));
  BIFROST_TRY(validate_sampled_links(query));
  if (query.samples_all_links() || query.watch().filter().has_source())
    return make_input_error("samples_all_links and a source-keyed watch need the query's source");
  if (!query.has_watch()) return {};
  BIFROST_ASSIGN(const auto filters, decode_watched_filters(query.watch()));
  const Prefix& destination = filters.front().destination;
  if (!origin.may_protect(destination)) {
    return make_error(ErrorCode::kForbidden, "{} may not watch {}", origin.asn, destination);
  }
  return {};
}

Result<> validate_source_query(const wire::Query& query, Asn origin, const Roster& roster) {
  BIFROST_ASSIGN(const Prefix source, from_wire(query.source()));
  if (!roster.owns_source(origin, source)) {
    return make_error(ErrorCode::kForbidden, "{} may not trace packets from {}", origin, source);
  }
  if (query.has_limit_request() || query.is_survey() || !query.sampled_links().empty() ||
      (query.samples_all_links() && !query.has_watch())) {
    return make_input_error("a query with source may only look up samples, watch and sample");
  }
  BIFROST_ASSIGN(const auto samples, SampleBatchView::create(query.samples()));
  for (size_t index = 0; index < samples.size(); ++index) {
    if (const IpAddress address = samples.get_input(index).get_source(); !source.contains(address))
      return make_error(ErrorCode::kForbidden, "sample source {} is outside {}", address, source);
  }
  if (!query.has_watch()) return {};
  BIFROST_ASSIGN(const auto filters, decode_watched_filters(query.watch()));
  if (is_source_keyed(filters.front()) && source.contains(get_owned_prefix(filters.front())))
    return {};
  return make_error(ErrorCode::kForbidden, "the watch is not source-keyed within {}", source);
}

bool is_valid_gap(const wire::Gap& gap) {
  const auto is_valid_age = [](int64_t age_ms) {
    return age_ms >= -kMaxGapAgeMs && age_ms <= kMaxGapAgeMs;
  };
  return wire::GapReason_IsValid(gap.reason()) && is_valid_age(gap.start_age_ms()) &&
         is_valid_age(gap.end_age_ms()) && gap.lost_fraction() >= 0 && gap.lost_fraction() <= 1;
}

Result<> validate_quantities(std::initializer_list<double> values) {
  for (const double value : values) {
    if (!std::isfinite(value) || value < 0) {
      return make_input_error("rate or false-match count {} is negative or not finite", value);
    }
  }
  return {};
}

Result<> validate_rates(const wire::RateReport& rates) {
  return validate_quantities({rates.offered_pps(), rates.mean_ttl(), rates.peak_pps(),
                              rates.ceiling_pps(), rates.offered_bps()});
}

Result<> validate_direction_result(const wire::DirectionResult& result, size_t sample_count) {
  if (!wire::Direction_IsValid(result.direction())) return make_input_error("invalid direction");
  BIFROST_TRY(validate_quantities(
      {result.expected_false_matches(), result.window_expected_false_matches()}));
  BIFROST_TRY(validate_rates(result.rates()));
  if (result.further_rates_size() > kMaxFurtherFilterCount) {
    return make_input_error("{} further rates exceed the limit of {}", result.further_rates_size(),
                            kMaxFurtherFilterCount);
  }
  for (const wire::RateReport& rates : result.further_rates()) BIFROST_TRY(validate_rates(rates));
  if (!std::ranges::all_of(result.gaps(), is_valid_gap)) return make_input_error("invalid gap");
  for (const wire::BucketMatches& matches : result.matches()) {
    BIFROST_TRY(decode_index_set(matches.samples(), sample_count));
  }
  BIFROST_ASSIGN(const auto unknown, decode_index_set(result.unknown(), sample_count));
  if (!unknown.empty() && result.gaps().empty()) {
    return make_input_error("{} samples are unknown without a gap", unknown.size());
  }
  return {};
}

size_t count_indexes(const wire::IndexSet& indexes) {
  size_t count = indexes.deltas_size();
  for (const char byte : indexes.bitmap()) count += std::popcount(static_cast<uint8_t>(byte));
  return count;
}

Result<> validate_link_result(const wire::LinkResult& link, size_t sample_count) {
  BIFROST_TRY(validate_name(link.link()));
  if (!wire::LinkKind_IsValid(link.kind())) {
    return make_input_error("link {} has an invalid kind", link.link());
  }
  const auto& results = link.results();
  if (results.size() > 2 ||
      (results.size() == 2 && results[0].direction() == results[1].direction())) {
    return make_input_error("link {} repeats a direction", link.link());
  }
  for (const auto& result : results) BIFROST_TRY(validate_direction_result(result, sample_count));
  return {};
}

Result<> validate_flow_link(const wire::FlowLinkResult& link) {
  BIFROST_TRY(validate_name(link.link()));
  BIFROST_ASSIGN(const SampleBatchView headers, SampleBatchView::create(link.headers()));
  if (headers.size() > kMaxHeaderCountPerLink || link.ttls().size() != headers.size() ||
      link.rates_size() > kMaxFurtherFilterCount + 1) {
    return make_input_error("link {} has {} headers, {} TTLs and {} rates", link.link(),
                            headers.size(), link.ttls().size(), link.rates_size());
  }
  for (const wire::RateReport& rates : link.rates()) BIFROST_TRY(validate_rates(rates));
  return {};
}

}  // namespace

Result<std::vector<TrafficFilter>> decode_watched_filters(const wire::Watch& watch) {
  if (watch.further_filters_size() > kMaxFurtherFilterCount) {
    return make_input_error("{} further filters exceed the limit of {}",
                            watch.further_filters_size(), kMaxFurtherFilterCount);
  }
  std::vector<TrafficFilter> filters(1);
  BIFROST_ASSIGN(filters.front(), from_wire(watch.filter()));
  for (const wire::TrafficFilter& message : watch.further_filters()) {
    BIFROST_ASSIGN(filters.emplace_back(), from_wire(message));
    if (is_source_keyed(filters.back()) != is_source_keyed(filters.front()) ||
        !get_owned_prefix(filters.front()).contains(get_owned_prefix(filters.back()))) {
      return make_input_error("the further filter's destination or source {} is outside {}",
                              get_owned_prefix(filters.back()), get_owned_prefix(filters.front()));
    }
  }
  return filters;
}

Result<> validate_request(const wire::Request& request, Asn origin, const Roster& roster) {
  const Member* member = roster.find_member(origin);
  if (!member) return make_error(ErrorCode::kForbidden, "{} is not in the roster", origin);
  if (!request.incident_id().empty()) BIFROST_TRY(validate_name(request.incident_id()));
  if (request.query().has_source()) return validate_source_query(request.query(), origin, roster);
  if (request.has_query()) return validate_query(request.query(), *member);
  if (!request.has_order()) return make_input_error("the request is neither a query nor an order");
  // Relays check this too, because a parsed entry takes many times its serialized size.
  const wire::Order& order = request.order();
  if (std::max(order.limits_size(), order.withdrawn_lease_ids_size()) > kMaxOrderEntryCount) {
    return make_input_error("an order may have at most {} limits and as many withdrawals",
                            kMaxOrderEntryCount);
  }
  return {};
}

Result<wire::Request> parse_signed_request(const wire::Signed& message, const Signer& signer,
                                           const Roster& roster) {
  const Asn origin{message.signer_asn()};
  if (!signer.verify(SignatureDomain::kRequest, message, roster)) {
    return make_error(ErrorCode::kForbidden, "no key of {} in roster version {} signed the request",
                      origin, roster.get_version());
  }
  wire::Request request;
  if (!parse_bounded_message(message.payload(), request))
    return make_input_error("malformed request");
  return request;
}

wire::Priority get_effective_priority(const wire::Request& request) {
  if (request.has_order()) return wire::PRIORITY_ORDER;
  if (request.incident_id().empty()) return wire::PRIORITY_TRACE;
  return request.priority() == wire::PRIORITY_FIRST_ROUND ? wire::PRIORITY_FIRST_ROUND
                                                          : wire::PRIORITY_LATER_ROUND;
}

Result<> validate_query_answer(const wire::QueryAnswer& answer, size_t sample_count) {
  const int link_count = std::max(answer.links_size() + answer.unprobed_peer_asns_size(),
                                  answer.parallel_links_size());
  if (link_count > kMaxLinkCount) {
    return make_input_error("{} links exceed the limit of {}", link_count, kMaxLinkCount);
  }
  for (const wire::ParallelLink& link : answer.parallel_links()) {
    BIFROST_TRY(validate_name(link.circuit_id()));
    if (!link.probed_link().empty()) BIFROST_TRY(validate_name(link.probed_link()));
  }
  std::set<std::string_view> link_names;
  for (const wire::LinkResult& link : answer.links()) {
    BIFROST_TRY(validate_link_result(link, sample_count));
    if (!link_names.insert(link.link()).second) {
      return make_input_error("link {} is repeated", link.link());
    }
  }
  if (std::cmp_greater(answer.flow_links_size(), kMaxFlowLinkCount)) {
    return make_input_error("{} sampled links exceed the limit of {}", answer.flow_links_size(),
                            kMaxFlowLinkCount);
  }
  for (const wire::FlowLinkResult& link : answer.flow_links()) {
    BIFROST_TRY(validate_flow_link(link));
    if (!link_names.insert(link.link()).second)
      return make_input_error("link {} is repeated", link.link());
  }
  return {};
}

Result<> check_link_sample_pairs(const wire::QueryAnswer& answer, size_t sample_count) {
  size_t pair_count = 0;
  std::set<std::string> unknown_sets;
  for (const wire::LinkResult& link : answer.links()) {
    for (const wire::DirectionResult& result : link.results()) {
      size_t match_count = 0;
      for (const auto& bucket : result.matches()) match_count += count_indexes(bucket.samples());
      pair_count += std::min(match_count, sample_count);
      if (unknown_sets.insert(result.unknown().SerializeAsString()).second)
        pair_count += count_indexes(result.unknown());
    }
  }
  if (pair_count <= kMaxLinkSamplePairCount) return {};
  return make_input_error("{} matched or unknown samples on all links exceed the limit of {}",
                          pair_count, kMaxLinkSamplePairCount);
}

}  // namespace bifrost
