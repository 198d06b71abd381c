#include "manager/first_arrival.h"

#include <algorithm>

#include "packet/sample_batch.h"
#include "packet/traffic_filter.h"

namespace bifrost {
namespace {

// Allows for the false matches of a member with hundreds of links.
constexpr size_t kMinMatchesPerDoubtfulMatch = 16;

// Sets the flag of each sample in `samples`. Returns false if that set is invalid.
bool set_sample_flags(const wire::IndexSet& samples, std::vector<bool>& flags) {
  const auto indexes = decode_index_set(samples, flags.size());
  if (!indexes) return false;
  for (const uint32_t index : *indexes) flags[index] = true;
  return true;
}

}  // namespace

bool is_first_arrival(const wire::Query& query, std::span<const Link> links,
                      const wire::QueryAnswer& answer, const LinkId& link) {
  const auto samples = SampleBatchView::create(query.samples());
  const auto filter = from_wire(query.watch().filter());
  if (!samples || !filter ||
      std::ranges::any_of(links, [](const Link& each) { return !each.probe; }))
    return false;
  std::vector<bool> is_matched(samples->size());
  std::vector<bool> may_have_arrived(samples->size());
  bool is_valid = true;
  for (const wire::LinkResult& each : answer.links()) {
    const bool is_candidate = each.link() == link.value;
    for (const wire::DirectionResult& result : each.results()) {
      if (result.direction() != wire::DIRECTION_IN) continue;
      if (!is_candidate) is_valid &= set_sample_flags(result.unknown(), may_have_arrived);
      for (const wire::BucketMatches& bucket : result.matches())
        is_valid &=
            set_sample_flags(bucket.samples(), is_candidate ? is_matched : may_have_arrived);
    }
  }
  size_t match_count = 0;
  size_t doubtful_count = 0;
  for (size_t index = 0; index < samples->size(); ++index) {
    if (!is_matched[index]) continue;
    ++match_count;
    if (may_have_arrived[index] ||
        filter->destination.contains(samples->get_input(index).get_source())) {
      ++doubtful_count;
    }
  }
  return is_valid && match_count > 0 && kMinMatchesPerDoubtfulMatch * doubtful_count <= match_count;
}

}  // namespace bifrost
