#include "lab/router/forwarder.h"

#include <algorithm>

#include "common/bit_rate.h"
#include "packet/traffic_filter.h"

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

MacAddress get_peer_mac(Asn peer) {
  constexpr uint64_t kPeerMacPrefix = uint64_t{0x0201} << 32;
  return decode_mac_address(kPeerMacPrefix | peer.value);
}

bool is_syn(const PacketSpec& spec) {
  return spec.protocol == kProtocolTcp && spec.tcp_flags == kTcpFlagSyn;
}

bool has_answers(const FlowSpec& flow) {
  return flow.vector == wire::VECTOR_TCP_SYN || flow.vector == wire::VECTOR_ANY || flow.sessions ||
         flow.replies || flow.is_solicited;
}

bool matches_service(const ServiceSpec& service, const PacketSpec& spec) {
  const VectorDefinition vector = get_vector_definition(service.vector, spec.destination.is_ipv6);
  return service.destination_port.value_or(spec.destination_port) == spec.destination_port &&
         vector.protocol.value_or(spec.protocol) == spec.protocol &&
         (spec.tcp_flags & vector.tcp_flags_mask) == vector.tcp_flags_value &&
         vector.source_port.value_or(spec.source_port) == spec.source_port &&
         (!vector.requires_fragment || spec.has_more_fragments) &&
         service.destination.contains(spec.destination);
}

}  // namespace

Forwarder::Forwarder(const Scenario& scenario, Asn asn, RuleTable& rules, Duration batch_interval,
                     Outputs outputs)
    : scenario_(scenario),
      asn_(asn),
      rules_(rules),
      outputs_(std::move(outputs)),
      bottleneck_window_(batch_interval * std::max<int64_t>(kMinBatchesPerVictimWindow,
                                                            kMinVictimWindow / batch_interval)),
      syn_queues_(scenario.victim_answer_pps, bottleneck_window_),
      destinations_(scenario.list_destinations()) {
  for (const ServiceSpec& service : scenario.services) {
    services_.emplace_back(service.capacity_pps, bottleneck_window_);
  }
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
  route_index_[key] = &route;
  if (hop_index == 0) sources_.push_back(&route.source.emplace(scenario_, flow_index, path_index));
  route.forward.crossings = {make_crossing(hop.inbound_link, wire::DIRECTION_IN),
                             make_crossing(hop.outbound_link, wire::DIRECTION_OUT)};
  for (const Direction direction : {wire::DIRECTION_IN, wire::DIRECTION_OUT})
    add_delay_queue(direction, route.forward.crossings[direction]);
  if (!hop.inbound_link.empty() &&
      scenario_.get_link(hop.inbound_link).kind == wire::LINK_KIND_IXP) {
    route.forward.crossings[wire::DIRECTION_IN].source_mac =
        get_peer_mac(hop_index > 0 ? hops[hop_index - 1].asn : flow.paths[path_index].peer_asn);
  }
  if (hop_index + 1 < hops.size()) {
    route.forward.next_hop = outputs_.get_next_hop(hops[hop_index + 1].asn);
  } else {
    for (size_t index = 0; index < scenario_.services.size(); ++index) {
      if (scenario_.services[index].destination.overlaps(flow.destination)) {
        route.service_indexes.push_back(index);
      }
    }
    if (flow.reflection) {
      for (const PathSpec& path : scenario_.flows[flow.reflection->reply_flow_index].paths)
        route.reflectors.push_back(outputs_.get_next_hop(path.hops.front().asn));
    }
  }
  if (!hop.outbound_link.empty()) {
    if (const LinkSpec& link = scenario_.get_link(hop.outbound_link); link.capacity_bps) {
      Crossing& crossing = route.forward.crossings[wire::DIRECTION_OUT];
      crossing.queue =
          &link_queues_.try_emplace(link.id, *link.capacity_bps, bottleneck_window_).first->second;
      crossing.is_tapped = link.is_tapped;
    }
  }
  if (!has_answers(flow)) return;
  route.reverse.crossings = {make_crossing(hop.outbound_link, wire::DIRECTION_IN),
                             make_crossing(hop.inbound_link, wire::DIRECTION_OUT)};
  if (hop_index > 0) route.reverse.next_hop = outputs_.get_next_hop(hops[hop_index - 1].asn);
}

Forwarder::Crossing Forwarder::make_crossing(const std::string& link, Direction direction) const {
  // All routes share the link's own id, which therefore stays in the CPU's cache.
  return {link.empty() ? &link : &scenario_.get_link(link).id,
          scenario_.has_probe(asn_, link) ? outputs_.get_mirror(link, direction) : nullptr};
}

void Forwarder::add_delay_queue(Direction direction, Crossing& crossing) {
  if (crossing.link->empty()) return;
  const std::optional<QueueSpec>& spec = scenario_.get_link(*crossing.link).find_end(asn_)->queue;
  if (spec && spec->direction == direction)
    crossing.delay_queue = &delay_queues_.try_emplace(*crossing.link, *spec).first->second;
}

void Forwarder::generate_packets(double previous_s, double now_s, TimePoint now,
                                 std::vector<Packet>& packets) {
  for (FlowSource* source : sources_) source->generate_packets(previous_s, now_s, now, packets);
  for (auto& [link, queue] : delay_queues_) queue.take_due_packets(now_s, packets);
}

Forwarder::Route* Forwarder::find_route(const Packet& packet) const {
  const auto entry = route_index_.find({packet.flow_index, packet.path_index, packet.hop_index});
  return entry == route_index_.end() ? nullptr : entry->second;
}

void Forwarder::forward_packet(Packet packet, double now_s, TimePoint now) {
  if (Route* route = find_route(packet)) forward_on_route(*route, packet, now_s, now);
}

void Forwarder::forward_packets(std::span<const Packet> packets, double now_s, TimePoint now) {
  constexpr size_t kGroupSize = 32;
  constexpr size_t kCacheLineBytes = 64;
  std::array<Route*, kGroupSize> routes{};
  while (!packets.empty()) {
    const size_t count = std::min(kGroupSize, packets.size());
    for (size_t index = 0; index < count; ++index) {
      Route* route = routes[index] = find_route(packets[index]);
      if (route == nullptr) continue;
      const auto* bytes = reinterpret_cast<const char*>(
          packets[index].is_reversed() ? &route->reverse : &route->forward);
      for (size_t offset = 0; offset < sizeof(Traversal); offset += kCacheLineBytes)
        __builtin_prefetch(bytes + offset);
      __builtin_prefetch(bytes + sizeof(Traversal) - 1);
    }
    for (size_t index = 0; index < count; ++index) {
      if (routes[index] != nullptr) forward_on_route(*routes[index], packets[index], now_s, now);
    }
    packets = packets.subspan(count);
  }
}

// A packet in transit reads only its Traversal, and neither the rest of `route` nor `flow`.
void Forwarder::forward_on_route(Route& route, Packet packet, double now_s, TimePoint now) {
  if (packet.spec.payload_size > kMaxPayloadSize) return;
  if (packet.is_reversed()) return forward_answer(route, packet, now);
  const FlowSpec& flow = scenario_.flows[packet.flow_index];
  if (packet.kind == PacketKind::kTrigger && flow.is_reflected && route.source)
    return route.source->reflect_request(packet.spec);
  const bool is_flow_packet = packet.kind == PacketKind::kFlow;
  if (is_flow_packet && packet.hop_index == 0 && !packet.dequeued_before) ++route.counts.offered;
  if (packet.kind != PacketKind::kTrigger && !cross_network(route, packet, now, now_s)) return;
  if (route.forward.next_hop) {
    ++packet.hop_index;
    return route.forward.next_hop(packet);
  }
  if (packet.kind == PacketKind::kTrigger) {
    return send_answer(route, packet, PacketKind::kAnswer, build_request(flow, packet.spec), now);
  }
  if (!is_flow_packet) return;
  ++route.counts.delivered;
  packet.delivered_s = now_s;
  outputs_.on_delivery(packet);
  if (!serve_packet(route, packet.spec, now)) {
    ++route.counts.unserved;
  } else if (flow.reflection) {
    reflect_request(route, packet);
  } else if (is_syn(packet.spec)) {
    answer_syn(route, packet, now);
  } else if (packet.reply && flow.has_visible_answers) {
    send_answer(route, packet, PacketKind::kReply, build_reply(flow, packet), now);
  }
}

// A reflector's address selects its path.
void Forwarder::reflect_request(const Route& route, const Packet& request) const {
  const ReflectionSpec& reflection = scenario_.flows[request.flow_index].reflection.value();
  const std::vector<PathSpec>& paths = scenario_.flows[reflection.reply_flow_index].paths;
  double position = Random(hash_address(request.spec.destination)).draw_uniform(0, 1);
  uint32_t path_index = 0;
  while (path_index + 1 < paths.size() && (position -= paths[path_index].share) >= 0) ++path_index;
  for (uint32_t index = 0; index < reflection.reply_count; ++index) {
    route.reflectors[path_index]({.spec = request.spec,
                                  .flow_index = reflection.reply_flow_index,
                                  .path_index = path_index,
                                  .kind = PacketKind::kTrigger});
  }
}

bool Forwarder::serve_packet(const Route& route, const PacketSpec& spec, TimePoint now) {
  return std::ranges::all_of(route.service_indexes, [&](size_t index) {
    return !matches_service(scenario_.services[index], spec) || services_[index].admit_load(1, now);
  });
}

bool Forwarder::cross_network(Route& route, Packet& packet, TimePoint now, double now_s) {
  const Traversal& traversal = packet.is_reversed() ? route.reverse : route.forward;
  const std::optional<Direction> dequeued_before = std::exchange(packet.dequeued_before, {});
  for (const Direction direction : {wire::DIRECTION_IN, wire::DIRECTION_OUT}) {
    const Crossing& crossing = traversal.crossings[direction];
    if (direction == wire::DIRECTION_IN && dequeued_before == wire::DIRECTION_OUT) continue;
    if (crossing.delay_queue != nullptr && dequeued_before != direction &&
        crossing.delay_queue->add_packet(packet, now_s)) {
      return false;
    }
    if (direction == wire::DIRECTION_OUT) rewrite_headers(asn_, packet.spec);
    packet.spec.source_mac = crossing.source_mac;
    const auto is_congested = [&] {
      const double bit_count = kBitsPerByte * (double(get_packet_size(packet.spec)) + kFramingSize);
      if (crossing.queue->admit_load(bit_count, now)) return false;
      route.counts.congested += packet.kind == PacketKind::kFlow;
      return true;
    };
    if (crossing.is_tapped && is_congested()) return false;
    if (crossing.mirror) crossing.mirror(packet);
    if (rules_.admit_packet(*crossing.link, direction, packet.spec)) {
      if (crossing.queue != nullptr && !crossing.is_tapped && is_congested()) return false;
      continue;
    }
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
  if (!syn_queues_.admit_load(1, now, syn.spec.destination)) return;
  ++route.counts.answered;
  send_answer(route, syn, PacketKind::kAnswer, build_syn_ack(syn.spec, scenario_.seed), now);
}

void Forwarder::send_answer(Route& route, Packet answer, PacketKind kind, const PacketSpec& spec,
                            TimePoint now) {
  const FlowSpec& flow = scenario_.flows[answer.flow_index];
  // Backscatter toward a victim would be traffic that the ground truth lacks.
  if (flow.is_attack && (!flow.has_visible_answers || destinations_.contains(spec.destination))) {
    return;
  }
  answer.kind = kind;
  answer.spec = spec;
  forward_answer(route, answer, now);
}

void Forwarder::forward_answer(Route& route, Packet& answer, TimePoint now) {
  const FlowSpec& flow = scenario_.flows[answer.flow_index];
  // A hidden answer takes another way, without probes or rules, in the same time.
  if (!has_answers(flow) || (flow.has_visible_answers && !cross_network(route, answer, now)))
    return;
  if (route.reverse.next_hop) {
    --answer.hop_index;
    route.reverse.next_hop(answer);
  } else if (!flow.is_attack && answer.kind == PacketKind::kAnswer) {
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
            counts.congested + connections.total ==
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
                                      {"dropped_handshake_count", counts.dropped_handshakes},
                                      {"congested_count", counts.congested},
                                      {"unserved_count", counts.unserved}}) {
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
