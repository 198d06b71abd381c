// The input is a LimitRequest, for a fixed query whose samples the link has partly matched.
#include <cstdlib>
#include <numeric>

#include "lease/lease.h"
#include "lease/limit_request.h"
#include "packet/packet_builder.h"

namespace bifrost {
namespace {

constexpr uint32_t kSampleCount = 64;
constexpr uint32_t kMatchCount = 48;

wire::Query build_query() {
  const Prefix destination = parse_prefix("198.18.0.1").value();
  std::vector<Sample> samples;
  samples.reserve(kSampleCount);
  for (uint32_t index = 0; index < kSampleCount; ++index) {
    samples.push_back(
        {build_digest_input({.destination = destination.address, .tcp_sequence = index})});
  }
  wire::Query query;
  *query.mutable_samples() = encode_sample_batch(samples, {}, 1s, 1s);
  *query.mutable_watch()->mutable_filter() = to_wire({destination, wire::VECTOR_TCP_SYN});
  return query;
}

wire::DirectionResult build_result() {
  std::vector<uint32_t> indexes(kMatchCount);
  std::iota(indexes.begin(), indexes.end(), 0);
  wire::DirectionResult result;
  *result.add_matches()->mutable_samples() = encode_index_set(indexes);
  result.mutable_rates()->set_offered_pps(1000);
  result.mutable_rates()->set_peak_pps(1000);
  return result;
}

// The order service validates a limit again, but relies on its filter and evidence.
bool is_well_formed(const RequestedLimit& requested) {
  const wire::Limit& limit = get_ordered_limit(requested.order);
  const auto evidence = SampleBatchView::create(requested.order.evidence());
  return from_wire(limit.filter()) && limit.rate_pps() >= 1 &&
         limit.classes().verified_pps() == 0 && evidence && evidence->size() >= 16 &&
         evidence->size() <= kMatchCount;
}

}  // namespace
}  // namespace bifrost

extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  using namespace bifrost;
  static wire::Query query = build_query();
  static const wire::DirectionResult result = build_result();
  if (!query.mutable_limit_request()->ParseFromArray(data, size)) return 0;
  for (const RuleFeatures features : {RuleFeatures{0}, kAllRuleFeatures}) {
    const auto limits = decide_requested_limits(query, LinkId{"edge"}, result, features);
    if (!limits) continue;
    if (limits->size() > kMaxGroupCount || !std::ranges::all_of(*limits, is_well_formed)) {
      std::abort();
    }
    for (const RequestedLimit& limit : *limits) {
      static_cast<void>(create_lease(Asn{1}, "incident", get_ordered_limit(limit.order)));
    }
  }
  return 0;
}
