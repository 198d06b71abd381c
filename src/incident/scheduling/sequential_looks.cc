#include "incident/scheduling/sequential_looks.h"

#include <boost/unordered/unordered_flat_set.hpp>
#include <numeric>

#include "evidence/sample_graph.h"
#include "evidence/separability.h"
#include "packet/filter_algebra.h"

namespace bifrost {
namespace {

// Copies confirm a link only once per bucket, so a flood of them needs all its samples.
constexpr double kMinDistinctFraction = 0.9;
// A link with this many samples of a group has the verdict that more would give.
constexpr size_t kDecisiveSampleCount = 4 * kMinGroupSampleCount;
// Half of the smallest entry that must be found.
constexpr double kMinCountedFraction = 0.005;
// A quarter of them still rule out TrafficGroup::may_hide_clients.
constexpr int kMinSplitHandshakeCount = 256;

// An inseparable rule's rate follows its link's completed handshakes. And a group may state that
// they show all clients' links, which a part of them does not.
bool needs_all_handshakes(const WeightedSamples& samples, std::span<const TrafficGroup> groups) {
  const auto complete_count =
      std::ranges::count(samples.details, Handshake::kComplete, &SampleDetail::handshake);
  // Without a signature, a group within its ceiling may still fail its handshakes.
  const bool has_signature = std::ranges::any_of(groups, is_separable);
  return std::ranges::any_of(groups, [&](const TrafficGroup& group) {
    if (!group.uses_handshakes || (group.is_outside_flood && has_signature) || group.is_proven)
      return false;
    return !is_separable(group) || (!group.may_hide_clients && complete_count > 0 &&
                                    complete_count < kMinSplitHandshakeCount);
  });
}

// Fills `selected`, which has no samples yet, with those at `indexes`.
void fill_look(std::span<const Sample> samples, std::span<const SampleDetail> details,
               std::span<const size_t> indexes, Look look, WeightedSamples& selected) {
  selected.samples.reserve(indexes.size());
  selected.details.reserve(indexes.size());
  selected.look = look;
  const double factor = static_cast<double>(samples.size()) / static_cast<double>(indexes.size());
  for (const size_t index : indexes) {
    SampleDetail detail = details[index];
    for (double* weight : {&detail.weight, &detail.uniform_weight, &detail.handshake_weight,
                           &detail.answered_weight}) {
      *weight *= factor;
    }
    selected.add_sample(samples[index], detail);
  }
}

struct GroupCounts {
  size_t complete_count = 0;
  size_t incomplete_count = 0;
  size_t unknown_count = 0;

  size_t count_suspect_samples(const TrafficGroup& group) const {
    if (group.is_proven) return 0;
    const bool may_be_flood =
        group.is_signature || (!group.is_outside_flood && complete_count == 0);
    return incomplete_count + (may_be_flood ? unknown_count : 0);
  }
};

std::map<size_t, GroupCounts> count_group_samples(const WeightedSamples& samples,
                                                  std::span<const uint32_t> indexes,
                                                  std::span<const TrafficGroup> groups) {
  std::map<size_t, GroupCounts> group_counts;
  for (const uint32_t index : indexes) {
    const ObservedPacket packet = samples.get_packet(index);
    const std::optional<size_t> group_index = find_group(groups, packet);
    if (!group_index) continue;
    GroupCounts& counts = group_counts[*group_index];
    ++(packet.handshake == Handshake::kComplete     ? counts.complete_count
       : packet.handshake == Handshake::kIncomplete ? counts.incomplete_count
                                                    : counts.unknown_count);
  }
  return group_counts;
}

// Among many links, some have one or two false matches. The link's count rules that out.
size_t get_min_suspect_count(const LinkObservation& link, double sampled_pps) {
  if (link.has_transit()) return is_above_noise(&link) ? 2 : 3;
  const double pps = std::max(link.get_peak_pps(), link.get_offered_pps());
  return pps >= kMinCountedFraction * sampled_pps &&
                 link.matched_samples.size() < kMinGroupSampleCount
             ? 1
             : 3;
}

}  // namespace

std::optional<WeightedSamples> split_looks(WeightedSamples& samples,
                                           std::span<const TrafficGroup> groups) {
  const size_t count = samples.samples.size();
  if (count < 2 * kFirstLookSampleCount || needs_all_handshakes(samples, groups))
    return std::nullopt;
  boost::unordered_flat_set<uint64_t> distinct;  // The keyed hashes.
  distinct.reserve(count);
  for (const Sample& sample : samples.samples)
    distinct.insert(std::hash<DigestInput>{}(sample.input));
  if (static_cast<double>(distinct.size()) < kMinDistinctFraction * static_cast<double>(count))
    return std::nullopt;
  std::vector<size_t> indexes(count);
  std::iota(indexes.begin(), indexes.end(), 0);
  const std::vector<size_t> first_indexes = select_evenly(indexes, kFirstLookSampleCount);
  std::vector<size_t> second_indexes;
  std::ranges::set_difference(indexes, first_indexes, std::back_inserter(second_indexes));
  const std::vector<Sample> all_samples = std::exchange(samples.samples, {});
  const std::vector<SampleDetail> all_details = std::exchange(samples.details, {});
  WeightedSamples second_look = samples;
  fill_look(all_samples, all_details, first_indexes, Look::kFirst, samples);
  fill_look(all_samples, all_details, second_indexes, Look::kSecond, second_look);
  return second_look;
}

bool needs_second_look(const SampleStream& stream, const RoundResult& first_look,
                       const LeaseSet& leases) {
  const auto& rounds = stream.window.get_rounds();
  const auto round = std::ranges::find(
      rounds, &first_look, [](const EvidenceWindow::Round& each) { return each.result.get(); });
  const WeightedSamples& samples = first_look.get_samples();
  if (samples.look != Look::kFirst || round == rounds.end()) return false;
  double sampled_pps = 0;
  for (const SampleDetail& detail : samples.details) sampled_pps += detail.weight;
  sampled_pps *= get_pps_per_packet(std::array{&samples});
  for (const auto& [key, attribution] : round->attributions) {
    // A preliminary boundary usually lies next to a member that has yet to answer.
    if (key.kind == EntryKind::kAdjacent ||
        (key.kind == EntryKind::kBoundary && first_look.is_preliminary())) {
      continue;
    }
    const size_t min_count = get_min_suspect_count(*first_look.find_link(key.link), sampled_pps);
    for (const auto& [group_index, counts] :
         count_group_samples(samples, attribution.samples, stream.found_groups)) {
      const TrafficGroup& group = stream.found_groups[group_index];
      const size_t suspect_count = counts.count_suspect_samples(group);
      const auto link_leases = leases.find_link_leases(key.link);
      const auto limits_group = [&](const auto& element) {
        return contains(element.first.rule, group.filter);
      };
      // A back end without the signature's match needs the clients' handshakes after all.
      const auto widens_group = [&](const auto& element) {
        return element.first.rule != group.filter && limits_group(element);
      };
      if (stream.source == SampleSource::kVictim && group.uses_handshakes &&
          std::ranges::any_of(link_leases, widens_group)) {
        return true;
      }
      if (suspect_count >= min_count && suspect_count < kDecisiveSampleCount &&
          std::ranges::none_of(link_leases, limits_group)) {
        return true;
      }
    }
  }
  return false;
}

}  // namespace bifrost
