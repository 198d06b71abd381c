#include "lab/router/forwarder.h"

#include <algorithm>

namespace bifrost::lab {
namespace {

constexpr Duration kMinVictimWindow = 200ms;
constexpr int kMinBatchesPerVictimWindow = 4;

// Routers with an odd ASN also rewrite the DSCP and clamp the MSS.
void rewrite_headers(Asn asn, PacketSpec& spec) {
  if (spec.ttl > 1) --spec.ttl;
  if (asn.value % 2 == 0) return;
  spec.traffic_class = asn.value % 64 << 2;
  spec.tcp_mss = std::min<uint16_t>(spec.tcp_mss, 1400 - asn.value % 64);
}

bool is_syn(const PacketSpec& spec) {
  return spec.protocol == kProtocolTcp && spec.tcp_flags == kTcpFlagSyn;
}

bool has_syns(const FlowSpec& flow) {
  return flow.vector == wire::VECTOR_TCP_SYN || flow.vector == wire::VECTOR_ANY;
}

}  // namespace

Forwarder::Forwarder(const Scenario& scenario, Asn asn, RuleTable& rules, Duration batch_interval,
                     Outputs outputs)
    : scenario_(scenario),
      asn_(asn),
      rules_(rules),
      outputs_(std::move(outputs)),
      victims_(scenario.victim_answer_pps,
               batch_interval * std::max<int64_t>(kMinBatchesPerVictimWindow,
                                                  kMinVictimWindow / batch_interval)),
      destinations_(scenario.list_destinations()) {
  for (uint32_t flow_index = 0; flow_index < scenario.flows.size(); ++flow_index) {
    const FlowSpec& flow = scenario.flows[flow_index];
    for (uint32_t path_index = 0; path_index < flow.paths.size(); ++path_index) {
      const std::vector<Hop>& hops = flow.paths[path_index].hops;
      for (uint32_t hop_index = 0; hop_index < hops.size(); ++hop_index) {
        if (hops[hop_index].asn == asn) add_route({flow_index, path_index, hop_index});
      }
    }
  }
}

void Forwarder::add_route(const RouteKey& key) {
  const auto& [flow_index, path_index, hop_index] = key;
  const FlowSpec& flow = scenario_.flows[flow_index];
  const std::vector<Hop>& hops = flow.paths[path_index].hops;
  const Hop& hop = hops[hop_index];
  Route& route = routes_[key];
  if (hop_index == 0) sources_.push_back(&route.source.emplace(scenario_, flow_index, path_index));
  route.forward.crossings = {make_crossing(hop.inbound_link, wire::DIRECTION_IN),
                             make_crossing(hop.outbound_link, wire::DIRECTION_OUT)};
  if (hop_index + 1 < hops.size()) {
    route.forward.next_hop = outputs_.get_next_hop(hops[hop_index + 1].asn);
  }
  if (!has_syns(flow)) return;
  route.reverse.crossings = {make_crossing(hop.outbound_link, wire::DIRECTION_IN),
                             make_crossing(hop.inbound_link, wire::DIRECTION_OUT)};
  if (hop_index > 0) route.reverse.next_hop = outputs_.get_next_hop(hops[hop_index - 1].asn);
}

Forwarder::Crossing Forwarder::make_crossing(const std::string& link, Direction direction) const {
  return {&link, scenario_.has_probe(asn_, link) ? outputs_.get_mirror(link, direction) : nullptr};
}

void Forwarder::generate_packets(double previous_s, double now_s, TimePoint now,
                                 std::vector<Packet>& packets) {
  for (FlowSource* source : sources_) source->generate_packets(previous_s, now_s, now, packets);
}

void Forwarder::forward_packet(Packet packet, double now_s, TimePoint now) {
  const auto entry = routes_.find({packet.flow_index, packet.path_index, packet.hop_index});
  if (entry == routes_.end() || packet.spec.payload_size > kMaxPayloadSize) return;
  Route& route = entry->second;
  if (packet.kind == PacketKind::kAnswer) return forward_answer(route, packet, now);
  const bool is_flow_packet = packet.kind == PacketKind::kFlow;
  route.counts.offered += is_flow_packet && route.source;
  if (!cross_network(route, packet)) return;
  if (route.forward.next_hop) {
    ++packet.hop_index;
    return route.forward.next_hop(packet);
  }
  if (!is_flow_packet) return;
  ++route.counts.delivered;
  packet.delivered_s = now_s;
  outputs_.on_delivery(packet);
  if (is_syn(packet.spec)) answer_syn(route, packet, now);
}

bool Forwarder::cross_network(Route& route, Packet& packet) {
  const Traversal& traversal = packet.kind == PacketKind::kAnswer ? route.reverse : route.forward;
  for (const Direction direction : {wire::DIRECTION_IN, wire::DIRECTION_OUT}) {
    const Crossing& crossing = traversal.crossings[direction];
    if (direction == wire::DIRECTION_OUT) rewrite_headers(asn_, packet.spec);
    if (crossing.mirror) crossing.mirror(packet);
    if (rules_.admit_packet(*crossing.link, direction, packet.spec)) continue;
    if (packet.kind == PacketKind::kFlow) {
      ++route.counts.dropped[direction];
    } else {
      route.counts.dropped_handshakes += scenario_.flows[packet.flow_index].has_clients();
    }
    return false;
  }
  return true;
}

void Forwarder::answer_syn(Route& route, const Packet& syn, TimePoint now) {
  if (!victims_.admit_syn(syn.spec.destination, now)) return;
  ++route.counts.answered;
  const FlowSpec& flow = scenario_.flows[syn.flow_index];
  // Backscatter toward a victim would be traffic that the ground truth lacks.
  if (flow.is_attack && (!flow.has_visible_answers || destinations_.contains(syn.spec.source))) {
    return;
  }
  Packet answer = syn;
  answer.kind = PacketKind::kAnswer;
  answer.spec = build_syn_ack(syn.spec, scenario_.seed);
  forward_answer(route, answer, now);
}

void Forwarder::forward_answer(Route& route, Packet& answer, TimePoint now) {
  const FlowSpec& flow = scenario_.flows[answer.flow_index];
  // A hidden answer takes another way, without probes or rules, in the same time.
  if (!has_syns(flow) || (flow.has_visible_answers && !cross_network(route, answer))) return;
  if (route.reverse.next_hop) {
    --answer.hop_index;
    route.reverse.next_hop(answer);
  } else if (!flow.is_attack) {
    route.source->receive_answer(answer, now);
  }
}

Json Forwarder::take_counts() {
  Json flows = Json::array();
  for (auto& [key, route] : routes_) {
    const Counts counts = std::exchange(route.counts, {});
    const ConnectionCounts connections =
        route.source ? route.source->take_connection_counts() : ConnectionCounts();
    const uint64_t dropped_count = counts.dropped[0] + counts.dropped[1];
    if (counts.offered + dropped_count + counts.delivered + counts.dropped_handshakes +
            connections.total ==
        0) {
      continue;
    }
    Json& fields = flows.emplace_back(Json{{"flow", scenario_.flows[key[0]].id},
                                           {"path", key[1]},
                                           {"offered_count", counts.offered},
                                           {"dropped_count", dropped_count},
                                           {"delivered_count", counts.delivered}});
    for (const auto& [name, count] : {std::pair{"answered_count", counts.answered},
                                      {"connection_count", connections.total},
                                      {"completed_count", connections.completed},
                                      {"dropped_handshake_count", counts.dropped_handshakes}}) {
      if (count > 0) fields[name] = count;
    }
    for (const Direction direction : {wire::DIRECTION_IN, wire::DIRECTION_OUT}) {
      if (counts.dropped[direction] == 0) continue;
      fields["drops"].push_back({{"link", *route.forward.crossings[direction].link},
                                 {"direction", to_string(direction)},
                                 {"count", counts.dropped[direction]}});
    }
  }
  return flows;
}

}  // namespace bifrost::lab
