#include "lab/router/flow_source.h"

namespace bifrost::lab {

FlowSource::FlowSource(const Scenario& scenario, uint32_t flow_index, uint32_t path_index)
    : flow_(scenario.flows[flow_index]),
      flow_index_(flow_index),
      path_index_(path_index),
      flow_seed_(derive_seed(scenario.seed, flow_index)),
      random_(derive_seed(~flow_seed_, path_index)),
      due_count_(random_.draw_uniform(0, 1)) {
  if (flow_.sessions) {
    sessions_.emplace(flow_, Packet{.flow_index = flow_index, .path_index = path_index}, random_());
  }
}

void FlowSource::generate_packets(double previous_s, double now_s, TimePoint now,
                                  std::vector<Packet>& packets) {
  if (flow_.is_reflected) {
    for (const PacketSpec& request : std::exchange(reflected_requests_, {})) {
      packets.push_back({.spec = build_reflected_reply(flow_, request, random_),
                         .flow_index = flow_index_,
                         .path_index = path_index_,
                         .sent_s = now_s});
    }
    return;
  }
  due_count_ += flow_.count_packets(previous_s, now_s) * flow_.paths[path_index_].share;
  if (sessions_) {
    const double count = std::floor(due_count_);
    due_count_ -= count;
    return sessions_->generate_packets(static_cast<size_t>(count), now_s, now, packets);
  }
  for (; due_count_ >= 1; --due_count_) {
    const uint64_t identity = random_.draw_index(flow_.distinct_packet_count.value_or(UINT64_MAX));
    Random packet_random(derive_seed(flow_seed_, identity));
    packets.push_back({.spec = draw_flow_packet(flow_, packet_random),
                       .flow_index = flow_index_,
                       .path_index = path_index_,
                       .sent_s = now_s,
                       .kind = flow_.is_solicited ? PacketKind::kTrigger : PacketKind::kFlow,
                       .connection_index = first_index_ + connections_.size(),
                       .reply = draw_reply(flow_, packet_random)});
    if (flow_.has_clients() || flow_.retransmits)
      connections_.push_back({packets.back().spec, now});
  }
  retransmit_syns(now_s, now, packets);
  for (; !pending_replies_.empty() && pending_replies_.front().first <= now;
       pending_replies_.pop_front()) {
    packets.push_back({.spec = pending_replies_.front().second,
                       .flow_index = flow_index_,
                       .path_index = path_index_,
                       .sent_s = now_s,
                       .kind = flow_.is_solicited ? PacketKind::kFlow : PacketKind::kAck});
  }
}

void FlowSource::retransmit_syns(double now_s, TimePoint now, std::vector<Packet>& packets) {
  static_assert(kRetransmissionDelaysSeconds.back() == kConnectTimeoutSeconds);
  const auto is_due = [&](uint64_t index, double delay_s) {
    return index < first_index_ + connections_.size() &&
           connections_[index - first_index_].start_time + from_seconds(delay_s) <= now;
  };
  const auto retransmit_syn = [&](uint64_t index) {
    Connection& connection = connections_[index - first_index_];
    if (!flow_.retransmits || connection.is_answered) return;
    ++connection.syn.identification;
    packets.push_back({.spec = connection.syn,
                       .flow_index = flow_index_,
                       .path_index = path_index_,
                       .sent_s = now_s,
                       .connection_index = index});
  };
  while (is_due(retransmission_index_, kRetransmissionDelaysSeconds.front())) {
    retransmit_syn(retransmission_index_++);
  }
  for (; is_due(first_index_, kConnectTimeoutSeconds); ++first_index_) {
    if (flow_.has_clients()) {
      ++counts_.total;
      counts_.completed += connections_.front().is_answered;
      retransmit_syn(first_index_);
    }
    connections_.pop_front();
  }
}

void FlowSource::receive_answer(const Packet& answer, TimePoint now) {
  if (sessions_) return sessions_->receive_answer(answer, now);
  const TimePoint reply_time = now + from_seconds(flow_.client_round_trip_ms / 1000);
  if (flow_.is_solicited) {
    return pending_replies_.push_back({reply_time, build_response(flow_, answer.spec, random_)});
  }
  // The index of a connection whose timeout has passed wraps around. Its client still replies.
  if (const uint64_t offset = answer.connection_index - first_index_;
      offset < connections_.size()) {
    connections_[offset].is_answered = true;
  }
  if (flow_.ack_loss_fraction > 0 && random_.draw_chance(flow_.ack_loss_fraction)) return;
  pending_replies_.emplace_back(reply_time, build_ack(flow_, answer.spec));
}

}  // namespace bifrost::lab
