#include "incident/sampling/backscatter.h"

#include <algorithm>
#include <ranges>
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
  std::set<ReplySource> reply_sources;

  // A copy of `request` must not pass for its reply.
  void add_reply_sources(const DigestInput& request, Vector reply_vector) {
    const bool resembles_reply = matches_vector(request, reply_vector);
    if (!resembles_reply) reply_sources.emplace(request.get_destination());
    const std::optional<uint16_t> port = request.get_destination_port();
    if (port && !(resembles_reply && port == request.get_source_port()))
      reply_sources.emplace(*port);
  }
};
using RequestTallies = std::map<std::pair<DirectedLink, Vector>, RequestTally>;

bool holds_for_most(const SampleSet& samples, const auto& predicate) {
  return static_cast<double>(std::ranges::count_if(samples.samples, predicate, &Sample::input)) >
         kMinOwnSourceFraction * static_cast<double>(samples.samples.size());
}

void add_customer_links(const RoundResult& round, std::set<DirectedLink>& links) {
  for (const LinkObservation* link : round.find_arrival_links(round.get_origin())) {
    if (link->kind == wire::LINK_KIND_CUSTOMER) links.insert(link->link);
  }
}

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
        tally.add_reply_sources(input, exchange.reply);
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
    if (!tallies.empty()) add_customer_links(*round.result, customer_links_);
  }
  const TimePoint time = window.get_rounds().back().newest_time;
  std::erase_if(request_times_,
                [&](const auto& each) { return each.second < time - kMaxReplyDelay; });
  for (const auto& [key, tally] : tallies) {
    if (tally.sample_count < kMinGroupSampleCount) continue;
    for (const ReplySource& source : tally.reply_sources)
      request_times_[{key.second, source}] = time;
    std::map<TimePoint, double>& rates = max_reply_pps_[key];
    rates.erase(rates.begin(), rates.lower_bound(time - kMaxReplyDelay));
    rates[time] = tally.max_reply_count * get_pps_per_packet(batches);
  }
}

bool BackscatterBounds::explains_traffic(const DirectedLink& link, const TrafficFilter& filter,
                                         const SampleSet& samples, double pps) const {
  if (!customer_links_.contains(link) || !holds_for_most(samples, [&](const DigestInput& input) {
        return filter.destination.contains(input.get_source());
      })) {
    return false;
  }
  // Another link than that of the requests may be another customer's.
  const bool accepts_any_link = has_requested_sources(filter.vector, samples);
  double max_pps = 0;
  for (const auto& [key, rates] : max_reply_pps_) {
    if (key.second != filter.vector || (key.first != link && !accepts_any_link)) continue;
    const std::ranges::subrange recent_rates(
        rates.lower_bound(samples.get_newest_time() - kMaxReplyDelay), rates.end());
    if (recent_rates.empty()) continue;
    max_pps += std::ranges::max(recent_rates | std::views::values);
    if (pps <= max_pps) return true;
  }
  return false;
}

bool BackscatterBounds::has_requested_sources(Vector vector, const SampleSet& samples) const {
  return holds_for_most(samples, [&](const DigestInput& input) {
    const std::optional<uint16_t> port = input.get_source_port();
    return request_times_.contains({vector, input.get_source()}) ||
           (port && request_times_.contains({vector, *port}));
  });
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
