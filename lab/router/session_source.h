// The two-way sessions on one path of one flow. A fixed number of slots share the flow's packets by
// Zipf's law, and each holds one session after another. A session sends until its successor is
// established, so the offered rate does not depend on losses.
#pragma once

#include <deque>

#include "lab/router/packet.h"

namespace bifrost::lab {

class SessionSource {
 public:
  // `origin` has the flow's and the path's index. `flow` must have sessions.
  SessionSource(const FlowSpec& flow, const Packet& origin, uint64_t seed);

  // Appends `count` packets of established sessions, and what establishes further sessions.
  void generate_packets(size_t count, double now_s, TimePoint now, std::vector<Packet>& packets);
  // Takes the victim's SYN-ACK, or the first packet of a session that the victim initiates.
  void receive_answer(const Packet& answer, TimePoint now);

 private:
  struct Slot {
    std::optional<PacketSpec> session;  // The headers of its next packet.
    uint32_t reply_sequence = 0;        // Of the victim's next TCP segment.
    TimePoint send_time;
    PacketSpec successor;
    TimePoint attempt_time;  // From then on, the slot attempts to establish `successor`.
  };

  Packet make_packet(const PacketSpec& spec, PacketKind kind, size_t slot_index) const;
  Duration draw_lifetime();
  void start_session(Slot& slot, TimePoint now);
  void attempt_session(size_t slot_index, TimePoint now, std::vector<Packet>& packets);
  void accept_answer(const Packet& answer, TimePoint now, std::vector<Packet>& packets);
  Packet continue_session(size_t slot_index, TimePoint now);

  const FlowSpec& flow_;
  Packet origin_;
  Random random_;
  std::vector<Slot> slots_;
  std::deque<std::pair<TimePoint, Packet>> pending_answers_;
};

}  // namespace bifrost::lab
