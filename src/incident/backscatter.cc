#include "incident/backscatter.h"

#include <algorithm>
#include <utility>

namespace bifrost {
namespace {

// Linux retransmits a SYN-ACK 5 times in 31 s, and a window's samples are up to 10 s old.
constexpr Duration kMaxReplyDelay = 45s;
constexpr double kMaxSynAcksPerSyn = 6;
// Any other request causes one reply, but both rates are estimates.
constexpr double kMaxRepliesPerRequest = 1.5;
constexpr double kMinOwnSourceFraction = 0.9;

struct Exchange {
  Vector request;
  Vector reply;
  double max_reply_count = kMaxRepliesPerRequest;
};

constexpr std::array<Exchange, 8> kExchanges = {
    {{wire::VECTOR_TCP_SYN, wire::VECTOR_TCP_SYN_ACK, kMaxSynAcksPerSyn},
     {wire::VECTOR_TCP_SYN, wire::VECTOR_TCP_RST},
     {wire::VECTOR_TCP_SYN_ACK, wire::VECTOR_TCP_RST},
     {wire::VECTOR_TCP_ACK, wire::VECTOR_TCP_RST},
     {wire::VECTOR_UDP, wire::VECTOR_DNS_RESPONSE},
     {wire::VECTOR_UDP, wire::VECTOR_UDP},
     {wire::VECTOR_UDP, wire::VECTOR_ICMP},
     {wire::VECTOR_ICMP, wire::VECTOR_ICMP}}};

struct RequestTally {
  size_t sample_count = 0;
  double max_reply_count = 0;
};
using RequestTallies = std::map<std::pair<DirectedLink, Vector>, RequestTally>;

void count_requests(const RoundResult& round, const Prefix& destination, RequestTallies& tallies) {
  const MemberObservation* origin = round.find_member(round.get_origin());
  if (origin == nullptr) return;
  const WeightedSamples& samples = round.get_samples();
  for (const LinkObservation& exit : origin->links) {
    if (exit.kind != wire::LINK_KIND_CUSTOMER || exit.is_inbound()) continue;
    for (const uint32_t index : exit.matched_samples) {
      const DigestInput& input = samples.samples[index].input;
      if (!destination.contains(input.get_source())) continue;
      const bool is_from_customer = std::ranges::any_of(origin->links, [&](const auto& link) {
        return link.kind == wire::LINK_KIND_CUSTOMER && link.is_inbound() &&
               std::ranges::binary_search(link.matched_samples, index);
      });
      for (const Exchange& exchange : kExchanges) {
        // The floods of two customers must not pass for replies to each other.
        if (!matches_vector(input, exchange.request) ||
            (is_from_customer && matches_vector(input, exchange.reply))) {
          continue;
        }
        RequestTally& tally =
            tallies[{{exit.link.asn, exit.link.id, wire::DIRECTION_IN}, exchange.reply}];
        ++tally.sample_count;
        tally.max_reply_count += exchange.max_reply_count * samples.details[index].weight;
      }
    }
  }
}

}  // namespace

void BackscatterBounds::add_window(const EvidenceWindow& window, const Prefix& destination) {
  if (window.get_rounds().empty()) return;
  RequestTallies tallies;
  std::vector<const WeightedSamples*> batches;
  for (const EvidenceWindow::Round& round : window.get_rounds()) {
    batches.push_back(&round.result->get_samples());
    count_requests(*round.result, destination, tallies);
  }
  const TimePoint time = window.get_rounds().back().newest_time;
  for (const auto& [key, tally] : tallies) {
    if (tally.sample_count < kMinGroupSampleCount) continue;
    std::map<TimePoint, double>& rates = max_reply_pps_[key];
    rates.erase(rates.begin(), rates.lower_bound(time - kMaxReplyDelay));
    rates[time] = tally.max_reply_count * get_pps_per_packet(batches);
  }
}

bool BackscatterBounds::explains_traffic(const DirectedLink& link, const TrafficFilter& filter,
                                         const SampleSet& samples, double pps) const {
  const auto rates = max_reply_pps_.find({link, filter.vector});
  if (rates == max_reply_pps_.end()) return false;
  const auto own_source_count = std::ranges::count_if(samples.samples, [&](const Sample& sample) {
    return filter.destination.contains(sample.input.get_source());
  });
  return static_cast<double>(own_source_count) >
             kMinOwnSourceFraction * static_cast<double>(samples.samples.size()) &&
         std::any_of(rates->second.lower_bound(samples.get_newest_time() - kMaxReplyDelay),
                     rates->second.end(), [&](const auto& rate) { return pps <= rate.second; });
}

bool may_include_backscatter(std::span<const Sample> samples, const Prefix& destination) {
  const auto may_be_reply = [&](const Sample& sample) {
    return destination.contains(sample.input.get_source()) &&
           std::ranges::any_of(kExchanges, [&](const Exchange& exchange) {
             return matches_vector(sample.input, exchange.reply);
           });
  };
  return std::cmp_greater_equal(std::ranges::count_if(samples, may_be_reply), kMinGroupSampleCount);
}

}  // namespace bifrost
