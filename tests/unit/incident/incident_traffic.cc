#include "tests/unit/incident/incident_traffic.h"

#include <ranges>

namespace bifrost {
namespace {

constexpr Duration kTickInterval = 20ms;
constexpr Duration kVictimWindow = 200ms;
constexpr uint16_t kIpOptionsSize = 4;

IncidentTraffic::Path replace_last_link(IncidentTraffic::Path path, const std::string& link) {
  path.back() = link;
  return path;
}

constexpr size_t kMaxRecentPacketCount = 10'000;

// An ICMP error carries the key of its quoted flow as its payload.
void address_reply(PacketSpec request, PacketSpec& reply) {
  // The host whose address a SYN forged replies to the SYN-ACK.
  if (request.destination == reply.destination) request = lab::build_syn_ack(request, 0);
  reply.source = request.destination;
  reply.destination = request.source;
  reply.source_port = request.destination_port;
  reply.destination_port = request.source_port;
  reply.tcp_acknowledgment = request.tcp_sequence + 1;
  constexpr uint64_t kDnsIdentifierMask = 0xffffULL << 48;
  reply.payload_prefix ^= (reply.payload_prefix ^ request.payload_prefix) & kDnsIdentifierMask;
  if (reply.icmp_type_and_code)
    reply.payload_prefix = get_flow_key(build_digest_input(request), FlowDirection::kSent);
}

}  // namespace

void IncidentTraffic::Mirror::add_packet(Direction direction, const DigestInput& input,
                                         const PacketSpec& spec) {
  if (sink == nullptr) return;
  PacketBatch& batch = batches[direction];
  batch.inputs[batch.packet_count] = input;
  batch.quoted_flows[batch.packet_count] =
      load_big_u64(&input.bytes[DigestInput::kUpperLayerOffset + 8]);
  batch.has_source_macs = true;
  batch.source_macs[batch.packet_count] = encode_mac_address(spec.source_mac);
  batch.ttls[batch.packet_count++] = spec.ttl;
  if (batch.get_free_count() == 0) flush_batch(direction);
}

void IncidentTraffic::Mirror::flush_batch(Direction direction) {
  if (!is_held && sink != nullptr) {
    for (auto& [held_direction, batch] : std::exchange(held_batches, {}))
      sink->record_packets(held_direction, batch);
  }
  if (batches[direction].packet_count == 0) return;
  if (is_held) {
    held_batches.emplace_back(direction, batches[direction]);
  } else {
    sink->record_packets(direction, batches[direction]);
  }
  batches[direction].clear();
}

void IncidentTraffic::Router::copy_rules(TimePoint now) {
  const std::map<RuleMatch, Rule>& rules = data_plane.get_rules();
  std::erase_if(copied_matches, [&](const RuleMatch& match) {
    if (rules.contains(match)) return false;
    table.execute_command({.operation = SocketOperation::kRemove, .rule = {match}}, now);
    return true;
  });
  if (std::exchange(copied_set_count, data_plane.set_count) == data_plane.set_count) return;
  for (const auto& [match, rule] : rules) {
    table.execute_command({.operation = SocketOperation::kSet, .rule = rule}, now);
    copied_matches.insert(match);
  }
}

void IncidentTraffic::Router::copy_drop_counts(TimePoint now) {
  for (const Rule& listed :
       table.execute_command({.operation = SocketOperation::kList}, now).rules) {
    data_plane.drop_counts[listed.match] = listed.dropped_packet_count;
  }
}

void IncidentTraffic::add_router(char member, MemoryDataPlane& data_plane) {
  const lab::RuleTable table({.max_rules = INT_MAX}, [](const lab::Json& /*fields*/) {});
  routers_.emplace(member, Router{data_plane, table});
}

IncidentTraffic::Flow& IncidentTraffic::add_flow(const Path& path, double pps,
                                                 const Prefix& destination) {
  Sender& sender = senders_.emplace_back();
  sender.scenario.flows.push_back(
      {.is_attack = true, .destination = destination, .stop_s = 1, .paths = {{}}});
  return sender.flow.emplace(Flow{path, pps, sender.scenario.flows.front()});
}

void IncidentTraffic::start_flows() {
  victims_.emplace(victim_answer_pps, kVictimWindow);
  run_tick();
}

void IncidentTraffic::run_tick() {
  timer_ = loop_.schedule(kTickInterval, [this] { run_tick(); });
  for (Router& router : routers_ | std::views::values) {
    router.copy_rules(loop_.now());
    router.table.advance_time(loop_.now());
    if (counts_drops) router.copy_drop_counts(loop_.now());
  }
  std::vector<std::pair<Sender*, lab::Packet>> packets;
  for (Sender& sender : senders_) generate_packets(sender, packets);
  for (Sender& sender : senders_) {
    for (auto& queue = sender.queued_packets; !queue.empty() && queue.begin()->first <= loop_.now();
         queue.erase(queue.begin())) {
      forward_packet(sender, queue.begin()->second, true);
    }
  }
  std::ranges::shuffle(packets, random);
  for (const auto& [sender, packet] : packets) forward_packet(*sender, packet);
  for (Mirror& mirror : mirrors_ | std::views::values) {
    for (const Direction direction : kDirections) mirror.flush_batch(direction);
  }
}

std::vector<IncidentTraffic::Crossing> IncidentTraffic::list_crossings(const Path& path) {
  constexpr char kNonMember = '-';
  char member = kNonMember;
  std::vector<Crossing> crossings;
  const auto add_crossing = [&](const std::string& link, Direction direction) {
    Router& router = routers_.at(member);
    crossings.push_back({&mirrors_[link + '@' + member], &router,
                         router.data_plane.traits.is_router_wide ? "" : link, direction});
  };
  for (const std::string& link : path) {
    if (member == kNonMember) {
      member = link.front();
    } else {
      add_crossing(link, wire::DIRECTION_OUT);
      const bool is_member_link = std::ranges::count(kMemberLinks, link) > 0;
      member = is_member_link ? get_far_member(link, member) : kNonMember;
    }
    if (member != kNonMember) add_crossing(link, wire::DIRECTION_IN);
  }
  return crossings;
}

void IncidentTraffic::generate_packets(Sender& sender,
                                       std::vector<std::pair<Sender*, lab::Packet>>& packets) {
  Flow& flow = *sender.flow;
  if (!sender.source) {
    sender.scenario.seed = flow.has_identical_packets ? flow.packet_seed : random();
    if (flow.has_identical_packets) flow.spec.distinct_packet_count = 1;
    sender.source.emplace(sender.scenario, 0, 0);
  }
  sender.forward = list_crossings(flow.path);
  if (!flow.ack_link.empty())
    sender.ack_crossings = list_crossings(replace_last_link(flow.path, flow.ack_link));
  if (are_answers_visible) {
    const Path& path = flow.answer_path.empty() ? flow.path : flow.answer_path;
    sender.reverse = list_crossings({path.rbegin(), path.rend()});
  }
  for (auto& answers = sender.delayed_answers;
       !answers.empty() && answers.begin()->first <= loop_.now(); answers.erase(answers.begin())) {
    sender.source->receive_answer(answers.begin()->second, loop_.now());
  }
  // Each tick plays the only second of `flow.spec`, whose rate is therefore the tick's count.
  const double mean_count = flow.pps * to_seconds(kTickInterval);
  flow.spec.pps = mean_count > 0 ? std::poisson_distribution(mean_count)(random) : 0;
  if (flow.requests != nullptr) {
    flow.requests->has_replies = true;
    const size_t recent_count = flow.requests->recent_packets.size();
    const size_t new_count = flow.requests->delivered_count -
                             std::exchange(flow.replied_count, flow.requests->delivered_count);
    if (flow.pps == 0 || recent_count == 0) flow.spec.pps = std::min(new_count, recent_count);
  }
  std::vector<lab::Packet> generated;
  sender.source->generate_packets(0, 1, loop_.now(), generated);
  for (lab::Packet& packet : generated) {
    if (flow.payload_prefix) packet.spec.payload_prefix = *flow.payload_prefix;
    if (flow.has_random_protocols) {
      packet.spec.protocol = 64 + random() % 64;
      packet.spec.payload_size += 8;  // In place of the UDP header.
    }
    if (flow.tcp_sequence) {
      packet.spec.tcp_sequence = *flow.tcp_sequence;
      packet.spec.tcp_acknowledgment = 1;
      *flow.tcp_sequence += packet.spec.payload_size;
    }
    packet.spec.source_mac = flow.source_mac;
    packet.spec.icmp_type_and_code = flow.icmp_type_and_code;
    if (flow.requests != nullptr) {
      const std::deque<PacketSpec>& recent = flow.requests->recent_packets;
      const size_t age = flow.pps == 0 ? &packet - generated.data() : random() % recent.size();
      address_reply(recent[recent.size() - 1 - age], packet.spec);
    }
    packets.emplace_back(&sender, packet);
  }
  const lab::ConnectionCounts counts = sender.source->take_connection_counts();
  flow.connections.total += counts.total;
  flow.connections.completed += counts.completed;
}

void IncidentTraffic::forward_packet(Sender& sender, lab::Packet packet, bool leaves_queue) {
  Flow& flow = *sender.flow;
  PacketSpec& spec = packet.spec;
  const bool is_flow_packet = packet.kind == lab::PacketKind::kFlow;
  if (is_flow_packet && !leaves_queue) {
    uint8_t* host = &spec.destination.bytes[spec.destination.get_bytes().size() - 4];
    store_big_u32(host, load_big_u32(host) + spec.tcp_sequence % flow.host_count);
  }
  const DigestInput input = build_digest_input(spec);
  std::span<const Crossing> crossings =
      is_flow_packet || sender.ack_crossings.empty() ? sender.forward : sender.ack_crossings;
  if (!flow.queue_end.empty()) {
    const auto queue = std::ranges::find(crossings, &mirrors_[flow.queue_end], &Crossing::mirror);
    crossings =
        leaves_queue ? std::span(queue, crossings.end()) : std::span(crossings.begin(), queue);
  }
  if (flow.has_ip_options) spec.payload_size += kIpOptionsSize;
  const bool is_delivered = cross_links(crossings, spec, input);
  if (is_delivered && !flow.queue_end.empty() && !leaves_queue) {
    spec.ttl -= std::ranges::count(crossings, wire::DIRECTION_OUT, &Crossing::direction);
    sender.queued_packets.emplace(
        get_next_multiple(loop_.now() + flow.queue_delay, flow.queue_release_interval), packet);
    return;
  }
  if (!is_flow_packet) return;
  ++(is_delivered ? flow.delivered_count : flow.dropped_count);
  if (!is_delivered) return;
  if (flow.has_replies) flow.recent_packets.push_back(spec);
  if (flow.recent_packets.size() > kMaxRecentPacketCount) flow.recent_packets.pop_front();
  if (capture) capture->samples.push_back({input, loop_.now()});

  if (!flow.is_answered || !matches_vector(input, wire::VECTOR_TCP_SYN) ||
      !victims_->admit_load(1, loop_.now(), spec.destination)) {
    return;
  }
  spec = lab::build_syn_ack(spec, sender.scenario.seed);
  if (are_answers_visible && !cross_links(sender.reverse, spec, build_digest_input(spec))) return;
  if (!flow.spec.has_clients()) return;
  if (flow.answer_delay == 0s) return sender.source->receive_answer(packet, loop_.now());
  sender.delayed_answers.emplace(loop_.now() + flow.answer_delay, packet);
}

bool IncidentTraffic::cross_links(std::span<const Crossing> crossings, PacketSpec spec,
                                  const DigestInput& input) const {
  for (const Crossing& crossing : crossings) {
    if (crossing.direction == wire::DIRECTION_OUT) --spec.ttl;
    const bool is_admitted =
        crossing.router->table.admit_packet(crossing.rule_link, crossing.direction, spec);
    if (is_admitted || mirrors_dropped_packets) {
      crossing.mirror->add_packet(crossing.direction, input, spec);
    }
    if (!is_admitted) return false;
  }
  return true;
}

}  // namespace bifrost
