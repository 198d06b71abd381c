// The senders on one path of one flow. Their timers use `now`, because scenario time stands still
// while a lab's daemons start.
#pragma once

#include <deque>

#include "lab/router/session_source.h"

namespace bifrost::lab {

struct ConnectionCounts {
  uint64_t total = 0;
  uint64_t completed = 0;
};

class FlowSource {
 public:
  FlowSource(const Scenario& scenario, uint32_t flow_index, uint32_t path_index);

  // Appends the packets that became due from `previous_s` to `now_s`, with retransmissions and
  // ACKs.
  void generate_packets(double previous_s, double now_s, TimePoint now,
                        std::vector<Packet>& packets);
  // Takes a SYN-ACK or a request that left the path's first link. Requires a legitimate flow.
  // The next generate_packets() replies once to `request`.
  void reflect_request(const PacketSpec& request) { reflected_requests_.push_back(request); }
  void receive_answer(const Packet& answer, TimePoint now);
  // Returns the connections whose timeout passed since the previous call.
  ConnectionCounts take_connection_counts() { return std::exchange(counts_, {}); }

 private:
  struct Connection {
    PacketSpec syn;
    TimePoint start_time;
    bool is_answered = false;
  };

  void retransmit_syns(double now_s, TimePoint now, std::vector<Packet>& packets);

  const FlowSpec& flow_;
  uint32_t flow_index_;
  uint32_t path_index_;
  uint64_t flow_seed_;
  Random random_;
  double due_count_;
  std::deque<Connection> connections_;  // Those within their timeout, oldest first.
  uint64_t first_index_ = 0;            // Of the front of `connections_`.
  uint64_t retransmission_index_ = 0;   // The next to reach its first retransmission time.
  std::deque<std::pair<TimePoint, PacketSpec>> pending_replies_;  // ACKs, or solicited datagrams.
  std::optional<SessionSource> sessions_;
  ConnectionCounts counts_;
  std::vector<PacketSpec> reflected_requests_;
};

}  // namespace bifrost::lab
