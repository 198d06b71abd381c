#include "profile/solicited_replies.h"

#include <algorithm>
#include <cmath>
#include <ranges>

namespace bifrost {
namespace {

// A server retransmits a few SYN-ACKs.
constexpr double kMaxSolicitedRatio = 1.1;
constexpr double kReplyDeviations = 3;
// A Poisson count of this mean is 0 with a probability of 0.001.
constexpr double kMaxUnseenReplyCount = 7;

double bound_reply_pps(const RequestCount& rate) {
  return kMaxSolicitedRatio * rate.count + kReplyDeviations * std::sqrt(rate.variance);
}

double estimate_min_pps(const PacketPointers& packets) {
  double variance = 0;
  for (const ObservedPacket* packet : packets) variance += packet->weight_pps * packet->weight_pps;
  return std::max(0.0, sum_weights(packets) - kReplyDeviations * std::sqrt(variance));
}

RequestCount find_requests(const SentRequests& requests, Vector vector,
                           const ObservedPacket& reply) {
  const auto found = requests.find({vector, reply.input.get_source()});
  return found == requests.end() ? RequestCount{} : found->second;
}

// Returns the rate of the requests to the busiest servers that got no reply.
double estimate_unanswered_pps(const ReceivedReplies& replies, Vector vector,
                               const SentRequests& request_rates) {
  double request_pps = 0;
  for (const auto& [key, rate] : request_rates) {
    // Probes report the servers with the highest estimates, which are too high by about one
    // standard error. That is all of a single sample, whose weight stands for other servers.
    if (key.first == vector && key.second)
      request_pps += std::max(0.0, rate.count - std::sqrt(rate.variance));
  }
  PacketPointers answers = replies.packets;
  std::erase_if(answers, [&](const ObservedPacket* packet) {
    return find_requests(request_rates, vector, *packet).count == 0;
  });
  const double offered_ratio = 1 + replies.dropped_pps / sum_weights(replies.packets);
  return std::max(0.0, request_pps - offered_ratio * sum_weights(answers));
}

// The same for all other servers, as a lower bound from those that the probes drew at random.
double estimate_other_unanswered_pps(const ReceivedReplies& replies, Vector vector,
                                     const SentRequests& request_rates) {
  double other_pps = 0;
  double drawn_pps = 0;
  double max_server_pps = 0;
  for (const auto& [key, rate] : request_rates) {
    if (key.first != vector) continue;
    other_pps += key.second ? -std::max(0.0, rate.count) : rate.count;
    drawn_pps += rate.drawn_count;
    max_server_pps = std::max(max_server_pps, rate.drawn_count);
  }
  if (drawn_pps == 0 || other_pps <= 0) return 0;
  const double delivered_pps = sum_weights(replies.packets);
  const double offered_pps = delivered_pps + replies.dropped_pps;
  double answered_pps = 0;
  for (const ObservedPacket* packet : replies.packets) {
    if (find_requests(request_rates, vector, *packet).drawn_count > 0)
      answered_pps += packet->weight_pps * offered_pps / delivered_pps;
  }
  // Both a drawn server and a sampled reply are one random event.
  const double event_pps =
      std::max(max_server_pps, offered_pps / static_cast<double>(replies.packets.size()));
  const double max_answered_pps = answered_pps + kMaxUnseenReplyCount * event_pps +
                                  kReplyDeviations * std::sqrt(answered_pps * event_pps);
  return other_pps * std::max(0.0, 1 - max_answered_pps / drawn_pps);
}

}  // namespace

void add_requests(const SentRequests& requests, double factor, SentRequests& sum) {
  for (const auto& [key, each] : requests)
    sum[key] += {factor * each.count, factor * factor * each.variance, factor * each.drawn_count};
}

std::optional<SolicitedReplies> find_solicited_replies(const ReceivedReplies& replies,
                                                       const SentRequests& request_rates) {
  // A server refuses a SYN with a reset.
  const Vector vector = replies.filter.vector == wire::VECTOR_TCP_RST ? wire::VECTOR_TCP_SYN_ACK
                                                                      : replies.filter.vector;
  const auto total = request_rates.find({vector, std::nullopt});
  if (replies.packets.empty() || total == request_rates.end() ||
      total->second.count <= replies.normal_peak_pps) {
    return std::nullopt;
  }
  RequestCount answered = total->second;
  answered.count -=
      std::min(answered.count, estimate_unanswered_pps(replies, vector, request_rates) +
                                   estimate_other_unanswered_pps(replies, vector, request_rates));
  SolicitedReplies solicited{replies.filter, bound_reply_pps(answered)};
  if (estimate_min_pps(replies.packets) + replies.dropped_pps <= solicited.max_pps)
    return solicited;

  std::map<IpAddress, PacketPointers> packets_by_server;
  for (const ObservedPacket* packet : replies.packets)
    packets_by_server[packet->input.get_source()].push_back(packet);
  std::vector<std::pair<size_t, IpAddress>> servers;
  for (const auto& [server, packets] : packets_by_server) {
    const auto rate = request_rates.find({vector, server});
    if (rate != request_rates.end() && rate->second.count > 0 &&
        estimate_min_pps(packets) <= bound_reply_pps(rate->second)) {
      servers.emplace_back(packets.size(), server);
    }
  }
  if (servers.empty()) return std::nullopt;
  std::ranges::sort(servers, std::greater{});
  std::vector<Prefix> sources;
  for (const IpAddress& server :
       servers | std::views::values | std::views::take(HeaderPattern::kMaxSourceCount)) {
    sources.push_back({server, server.get_bit_count()});
  }
  solicited.filter.pattern.sources = normalize_prefixes(std::move(sources));
  return solicited;
}

}  // namespace bifrost
