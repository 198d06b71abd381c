#include "lab/router/delay_queue.h"

#include <algorithm>
#include <cmath>

namespace bifrost::lab {

bool DelayQueue::add_packet(const Packet& packet, double now_s) {
  if (now_s < spec_.start_s) return false;
  double due_s = now_s + spec_.delay_s;
  if (due_s > spec_.drain_s) {
    due_s = std::max(now_s, spec_.drain_s + (due_s - spec_.drain_s) / spec_.drain_factor);
  } else if (spec_.release_interval_s > 0) {
    due_s = std::min(spec_.drain_s,
                     std::ceil(due_s / spec_.release_interval_s) * spec_.release_interval_s);
  }
  if (due_s <= now_s && packets_.empty()) return false;
  packets_.emplace_back(due_s, packet).second.dequeued_before = spec_.direction;
  return true;
}

void DelayQueue::take_due_packets(double now_s, std::vector<Packet>& packets) {
  for (; !packets_.empty() && packets_.front().first <= now_s; packets_.pop_front())
    packets.push_back(packets_.front().second);
}

}  // namespace bifrost::lab
