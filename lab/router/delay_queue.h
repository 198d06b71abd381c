// A FIFO queue that holds a router's packets for the time that its QueueSpec gives.
#pragma once

#include <deque>

#include "lab/router/packet.h"

namespace bifrost::lab {

class DelayQueue {
 public:
  explicit DelayQueue(const QueueSpec& spec) : spec_(spec) {}

  // Returns false, and does not keep `packet`, if it need not wait.
  bool add_packet(const Packet& packet, double now_s);
  // Appends the packets that are due, with `dequeued_before` set.
  void take_due_packets(double now_s, std::vector<Packet>& packets);

 private:
  QueueSpec spec_;
  std::deque<std::pair<double, Packet>> packets_;  // With the time at which each is due.
};

}  // namespace bifrost::lab
