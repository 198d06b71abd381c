#include "evidence/round_result.h"

#include <algorithm>
#include <boost/unordered/unordered_flat_map.hpp>
#include <ranges>
#include <utility>

#include "common/link_result.h"
#include "common/protocol_limits.h"
#include "packet/packet_identity.h"

namespace bifrost {
namespace {

// Bounds the memory that an answer can claim. Omitting a matched trial only lowers a match count.
constexpr size_t kMaxTrialsPerSample = 16;
constexpr size_t kMaxTrialsPerAnswer = 1 << 21;

std::vector<uint32_t> decode_indexes(const wire::IndexSet& indexes, size_t sample_count) {
  return decode_index_set(indexes, sample_count).value_or(std::vector<uint32_t>{});
}

double get_partial_loss_fraction(const wire::DirectionResult& result) {
  constexpr double kMaxFraction = 0.95;
  const bool is_partial = std::ranges::all_of(
      result.gaps(), [](const wire::Gap& gap) { return gap.lost_fraction() <= kMaxFraction; });
  const double fraction = result.rates().lost_fraction();
  return is_partial && fraction > 0 && fraction <= kMaxFraction ? fraction : 0;
}

// A packet that a member diverts to its scrubber neither leaves nor enters that member.
void remove_scrubber_passes(std::vector<LinkObservation>& links, size_t sample_count) {
  std::vector<bool> is_diverted(sample_count);
  double diverted_pps = 0;
  std::erase_if(links, [&](const LinkObservation& link) {
    if (link.kind != wire::LINK_KIND_SCRUBBER || link.is_inbound()) return false;
    for (const uint32_t sample : link.matched_samples) is_diverted[sample] = true;
    diverted_pps += link.get_offered_pps();
    return true;
  });
  // Each value holds the original set, which keeps its address unique, and what remains of it.
  std::map<const uint32_t*, std::pair<SharedIndexes, SharedIndexes>> remaining_sets;
  for (LinkObservation& link : links) {
    if (link.kind != wire::LINK_KIND_SCRUBBER) continue;
    const auto was_diverted = [&](uint32_t sample) { return is_diverted[sample]; };
    std::erase_if(link.matched_samples, was_diverted);
    const auto [remaining, is_new] = remaining_sets.try_emplace(link.unknown_samples.begin());
    if (is_new) {
      std::vector<uint32_t> samples;
      std::ranges::remove_copy_if(link.unknown_samples, std::back_inserter(samples), was_diverted);
      remaining->second = {link.unknown_samples, SharedIndexes(std::move(samples))};
    }
    link.unknown_samples = remaining->second.second;
    if (link.rates.empty()) continue;
    const double returned_pps = std::min(diverted_pps, link.get_offered_pps());
    link.rates.front().set_offered_pps(link.get_offered_pps() - returned_pps);
    diverted_pps -= returned_pps;
  }
}

}  // namespace

bool MemberObservation::has_unobserved_ixp_port(Direction direction, uint32_t sample) const {
  return has_unprobed_ixp_links || std::ranges::any_of(links, [&](const LinkObservation& link) {
           return link.kind == wire::LINK_KIND_IXP && link.link.direction == direction &&
                  std::ranges::binary_search(link.unknown_samples, sample);
         });
}

size_t MemberObservation::estimate_memory_size() const {
  size_t byte_count = 0;
  for (const LinkObservation& link : links) {
    byte_count += sizeof(link) + link.matched_trials.capacity() * sizeof(MatchedTrial) +
                  link.matched_samples.capacity() * sizeof(uint32_t) +
                  link.unknown_samples.estimate_memory_size() +
                  link.rates.capacity() * sizeof(wire::RateReport);
  }
  return byte_count;
}

RoundResult::RoundResult(Asn origin, WeightedSamples samples)
    : origin_(origin), samples_(std::move(samples)) {
  boost::unordered_flat_map<uint64_t, uint32_t> first_indexes;
  first_indexes.reserve(samples_.samples.size());
  std::vector<uint32_t> equal_counts(samples_.samples.size());
  is_repeated_.resize(samples_.samples.size());
  for (const Sample& sample : samples_.samples) {
    const uint64_t hash = std::hash<DigestInput>{}(get_packet_identity(sample.input));
    first_equal_samples_.push_back(
        first_indexes.try_emplace(hash, input_hashes_.size()).first->second);
    is_repeated_[first_equal_samples_.back()] = ++equal_counts[first_equal_samples_.back()] > 2;
    input_hashes_.push_back(hash);
  }
}

void RoundResult::add_answer(Asn responder, const wire::QueryAnswer& answer) {
  MemberObservation member{.has_unprobed_edge_links = answer.has_unprobed_edge_links(),
                           .has_unprobed_ixp_links = answer.has_unprobed_ixp_links()};
  for (const uint32_t peer : answer.unprobed_peer_asns()) member.unprobed_peers.insert(Asn{peer});
  for (const wire::ParallelLink& link : answer.parallel_links()) {
    std::optional<LinkId>& probed_link = member.circuits[Asn{link.peer_asn()}][link.circuit_id()];
    if (!link.probed_link().empty()) probed_link = LinkId{link.probed_link()};
  }
  const TimePoint newest_time = samples_.samples.empty() ? TimePoint{} : samples_.get_newest_time();
  std::map<std::string, SharedIndexes> unknown_sets;  // By their encoding.
  for (const wire::LinkResult& link : answer.links()) {
    for (const wire::DirectionResult& result : link.results()) {
      const auto [unknown, is_new] = unknown_sets.try_emplace(result.unknown().SerializeAsString());
      if (is_new)
        unknown->second = SharedIndexes(decode_indexes(result.unknown(), get_sample_count()));
      LinkObservation& observation = member.links.emplace_back(LinkObservation{
          .link = {responder, LinkId{link.link()}, result.direction()},
          .kind = get_link_kind(link),
          .peer_asn = get_peer_asn(link),
          .unknown_samples = unknown->second,
          .expected_false_matches = result.expected_false_matches(),
          .window_expected_false_matches = result.window_expected_false_matches(),
          .queue_delay = measure_queue_delay(result),
          .has_gap = !result.gaps().empty(),
          .partial_loss_fraction = get_partial_loss_fraction(result),
      });
      if (observation.is_inbound() && !link.peers().empty())
        observation.peers = std::make_shared<Peers>(sanitize_peers(link.peers()));
      if (result.has_rates()) {
        observation.rates.push_back(result.rates());
        std::ranges::copy(result.further_rates(), std::back_inserter(observation.rates));
      }
      for (const wire::Silence& silence : result.silences() | std::views::take(kMaxSilenceCount)) {
        observation.silences.emplace_back(newest_time - 1ms * silence.start_age_ms(),
                                          newest_time - 1ms * silence.end_age_ms());
      }
      decode_matches(result, kMaxTrialsPerAnswer / answer.links_size() / link.results_size(),
                     observation);
    }
  }
  remove_scrubber_passes(member.links, get_sample_count());
  for (size_t index = 0; index < member.links.size(); ++index)
    member.link_indexes.emplace(member.links[index].link, index);
  members_.emplace(responder, std::move(member));
}

void RoundResult::decode_matches(const wire::DirectionResult& result, size_t max_trial_count,
                                 LinkObservation& observation) {
  if (result.matches().empty()) return;
  max_trial_count = std::min(max_trial_count, kMaxTrialsPerSample * get_sample_count());
  std::vector<bool> is_matched(get_sample_count());
  std::vector<int> last_bucket_indexes(get_sample_count(), -1);
  for (int bucket_index = 0; bucket_index < result.matches_size(); ++bucket_index) {
    const wire::BucketMatches& bucket = result.matches(bucket_index);
    for (const uint32_t sample : decode_indexes(bucket.samples(), get_sample_count())) {
      if (is_matched[sample]) is_repeated_[first_equal_samples_[sample]] = true;
      is_matched[sample] = true;
      int& last_bucket_index = last_bucket_indexes[first_equal_samples_[sample]];
      if (std::exchange(last_bucket_index, bucket_index) != bucket_index &&
          observation.matched_trials.size() < max_trial_count) {
        observation.matched_trials.push_back({input_hashes_[sample], bucket.bucket_id()});
      }
    }
  }
  for (uint32_t sample = 0; sample < is_matched.size(); ++sample) {
    if (is_matched[sample]) observation.matched_samples.push_back(sample);
  }
}

Duration RoundResult::measure_queue_delay(const wire::DirectionResult& result) const {
  if (samples_.path_delay <= kMaxPathDelay || result.matches().empty()) return 0s;
  // The newest bucket of a packet with copies gives a lower bound for each of them.
  std::vector<Duration> delays(get_sample_count(), Duration::max());
  for (const wire::BucketMatches& bucket : result.matches()) {
    const TimePoint end_time = query_time_ - 1ms * bucket.end_age_ms();
    for (const uint32_t sample : decode_indexes(bucket.samples(), get_sample_count()))
      delays[sample] = std::min(delays[sample], samples_.samples[sample].time - end_time);
  }
  std::erase(delays, Duration::max());
  if (delays.empty()) return 0s;
  const auto decile = delays.begin() + std::ssize(delays) / 10;
  std::ranges::nth_element(delays, decile, std::greater{});
  return std::clamp<Duration>(*decile - samples_.error_before, 0s, samples_.path_delay);
}

const MemberObservation* RoundResult::find_member(Asn asn) const {
  const auto member = members_.find(asn);
  return member == members_.end() ? nullptr : &member->second;
}

const Circuits* RoundResult::find_circuits(Asn asn, Asn peer) const {
  const MemberObservation* member = find_member(asn);
  return member != nullptr && member->circuits.contains(peer) ? &member->circuits.at(peer)
                                                              : nullptr;
}

const LinkObservation* RoundResult::find_link(const DirectedLink& link) const {
  const MemberObservation* member = find_member(link.asn);
  if (member == nullptr) return nullptr;
  const auto found = member->link_indexes.find(link);
  return found == member->link_indexes.end() ? nullptr : &member->links[found->second];
}

std::vector<const LinkObservation*> RoundResult::find_arrival_links(Asn asn) const {
  std::vector<const LinkObservation*> links;
  for (const auto& [member_asn, member] : members_) {
    for (const LinkObservation& link : member.links) {
      if (member_asn == asn ? link.is_inbound() : link.is_peer_link(wire::DIRECTION_OUT, asn)) {
        links.push_back(&link);
      }
    }
  }
  return links;
}

}  // namespace bifrost
