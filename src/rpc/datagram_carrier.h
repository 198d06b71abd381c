// Carries one TLS stream in datagrams: repeats its segments in proportion to the measured loss, and
// acknowledges the peer's. A flood does not slow down for the control traffic, so unlike TCP this
// does not take loss for a reason to wait. A fixed rate bounds it instead (journal/congestion.md),
// and on a slow link a rate that falls with the queue's delay.
#pragma once

#include "rpc/datagram_path.h"
#include "rpc/datagram_port.h"

namespace bifrost {

class DatagramCarrier {
 public:
  static constexpr Duration kSendInterval = 5ms;

  // Until the peer is authenticated, an acceptor answers each datagram with at most one that is no
  // larger, so the dialer keeps sending padded ones.
  enum class Phase { kDialing, kAccepting, kAuthenticated };

  DatagramCarrier(DatagramPort& port, SocketAddress destination, std::string connection_id,
                  Phase phase, TimePoint now);
  DatagramCarrier(const DatagramCarrier&) = delete;

  void set_authenticated() { phase_ = Phase::kAuthenticated; }
  void set_lacks_tcp() { lacks_tcp_ = true; }

  // Applies the acknowledgments in `datagram` to `outgoing`.
  void record_datagram(const wire::Datagram& datagram, SegmentScheduler& outgoing, TimePoint now);
  // Sends acknowledgments for `incoming`, and the due segments of `outgoing` unless it is null.
  // Returns the delay until the next call is useful, or nullopt if that needs new data or input.
  std::optional<Duration> send_datagrams(SegmentScheduler* outgoing,
                                         const ReassemblyBuffer& incoming, TimePoint now);
  // Sends one copy of each byte that has had none, outside the connection's rate.
  void send_single_copies(SegmentScheduler& outgoing, const ReassemblyBuffer& incoming,
                          TimePoint now);
  // Sends one burst of padding, from which the peer measures the capacity.
  void send_capacity_probe(const ReassemblyBuffer& incoming, TimePoint now);
  void send_reset();

  DatagramPath& get_path() { return path_; }
  bool has_slow_path(TimePoint now) const { return get_capacity_bps(now) > 0; }
  bool peer_lacks_tcp() const { return peer_lacks_tcp_; }
  uint64_t get_peer_offset() const { return peer_offset_; }

 private:
  uint32_t get_capacity_bps(TimePoint now) const;  // 0 unless the path is slow.
  bool reserve_datagram(TimePoint now);
  wire::Datagram make_datagram(const ReassemblyBuffer& incoming) const;
  void send_datagram(wire::Datagram& datagram, TimePoint now);

  DatagramPort& port_;
  const SocketAddress destination_;
  const std::string connection_id_;
  Phase phase_;
  DatagramPath path_;
  TokenBucket send_budget_;
  TimePoint paced_time_ = TimePoint::min();    // On a slow path, the next burst waits until then.
  TimePoint counted_time_ = TimePoint::min();  // For SlowPathRegistry::count_sender().
  int pending_acknowledgment_count_ = 0;
  bool may_reply_ = false;  // For Phase::kAccepting.
  bool lacks_tcp_ = false;
  bool peer_lacks_tcp_ = false;
  uint64_t peer_offset_ = 0;
};

}  // namespace bifrost
