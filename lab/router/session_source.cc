#include "lab/router/session_source.h"

namespace bifrost::lab {
namespace {

constexpr Duration kSessionRetryInterval = 1s;
constexpr double kLifetimeParetoShape = 1.5;
constexpr double kMaxLifetimeSeconds = 86400;

}  // namespace

SessionSource::SessionSource(const FlowSpec& flow, const Packet& origin, uint64_t seed)
    : flow_(flow), origin_(origin), random_(seed) {}

Packet SessionSource::make_packet(const PacketSpec& spec, PacketKind kind,
                                  size_t slot_index) const {
  Packet packet = origin_;
  packet.spec = spec;
  packet.kind = kind;
  packet.connection_index = slot_index;
  return packet;
}

Duration SessionSource::draw_lifetime() {
  const double min_s = flow_.sessions->mean_duration_s * (1 - 1 / kLifetimeParetoShape);
  return from_seconds(std::min(kMaxLifetimeSeconds, min_s * std::pow(1 - random_.draw_uniform(0, 1),
                                                                     -1 / kLifetimeParetoShape)));
}

void SessionSource::start_session(Slot& slot, TimePoint now) {
  slot.session = std::exchange(slot.successor, draw_flow_packet(flow_, random_));
  slot.reply_sequence = slot.session->tcp_acknowledgment;
  slot.attempt_time = now + draw_lifetime();
}

void SessionSource::generate_packets(size_t count, double now_s, TimePoint now,
                                     std::vector<Packet>& packets) {
  origin_.sent_s = now_s;
  if (slots_.empty()) {
    slots_.resize(std::ceil(flow_.sessions->count * flow_.paths[origin_.path_index].share) + 1);
    for (Slot& slot : slots_) {
      slot.successor = draw_flow_packet(flow_, random_);
      if (!flow_.predates_probes) continue;
      start_session(slot, now);
      slot.attempt_time = now + from_seconds(random_.draw_uniform(0, to_seconds(draw_lifetime())));
    }
  }
  for (; !pending_answers_.empty() && pending_answers_.front().first <= now;
       pending_answers_.pop_front()) {
    accept_answer(pending_answers_.front().second, now, packets);
  }
  for (size_t index = 0; index < count; ++index) {
    const size_t slot_index = random_.draw_zipf(slots_.size(), flow_.sessions->zipf_exponent);
    if (now >= slots_[slot_index].attempt_time) attempt_session(slot_index, now, packets);
    if (slots_[slot_index].session) packets.push_back(continue_session(slot_index, now));
  }
}

void SessionSource::attempt_session(size_t slot_index, TimePoint now,
                                    std::vector<Packet>& packets) {
  Slot& slot = slots_[slot_index];
  slot.attempt_time = now + kSessionRetryInterval;
  if (flow_.is_solicited) {
    packets.push_back(make_packet(slot.successor, PacketKind::kTrigger, slot_index));
  } else if (slot.successor.protocol == kProtocolTcp) {
    packets.push_back(make_packet(build_syn(slot.successor), PacketKind::kFlow, slot_index));
  } else {
    start_session(slot, now);
  }
}

void SessionSource::receive_answer(const Packet& answer, TimePoint now) {
  pending_answers_.emplace_back(now + from_seconds(flow_.client_round_trip_ms / 1000), answer);
}

void SessionSource::accept_answer(const Packet& answer, TimePoint now,
                                  std::vector<Packet>& packets) {
  if (answer.connection_index >= slots_.size()) return;
  Slot& slot = slots_[answer.connection_index];
  PacketSpec& successor = slot.successor;
  // The answer to a repeated attempt may arrive after the session has started.
  if (answer.spec.destination != successor.source) return;
  if (successor.protocol == kProtocolTcp) {
    successor.tcp_acknowledgment = answer.spec.tcp_sequence + 1;
    Packet packet = make_packet(successor, PacketKind::kAck, answer.connection_index);
    packet.spec.payload_size = 0;
    if (flow_.is_solicited) {
      packet.spec = build_syn(successor);
      packet.spec.tcp_flags |= kTcpFlagAck;
      packet.spec.tcp_acknowledgment = successor.tcp_acknowledgment;
      packet.kind = PacketKind::kFlow;
      packet.reply = {.payload_size = 0, .tcp_sequence = successor.tcp_acknowledgment};
    }
    packets.push_back(packet);
  }
  start_session(slot, now);
}

Packet SessionSource::continue_session(size_t slot_index, TimePoint now) {
  Slot& slot = slots_[slot_index];
  PacketSpec& spec = *slot.session;
  // Packets of one batch are reordered, so they acknowledge only the replies to earlier batches.
  if (std::exchange(slot.send_time, now) != now) spec.tcp_acknowledgment = slot.reply_sequence;
  ++spec.identification;
  spec.payload_prefix = random_();
  draw_payload(flow_, random_, spec);
  Packet packet = make_packet(spec, PacketKind::kFlow, slot_index);
  spec.tcp_sequence += spec.payload_size;
  packet.reply = draw_reply(flow_, random_);
  if (packet.reply) {
    packet.reply->tcp_sequence = slot.reply_sequence;
    slot.reply_sequence += packet.reply->payload_size;
  }
  return packet;
}

}  // namespace bifrost::lab
