// One connection between two nodes: the TLS handshake, then a heartbeat exchange that measures
// the peer's clock, then framed messages. Its owner decides whom to accept and when to send
// heartbeats.
#pragma once

#include <functional>
#include <memory>
#include <span>

#include "rpc/frame.h"
#include "rpc/peer_clock.h"
#include "rpc/peer_stream.h"
#include "rpc/tls_session.h"
#include "rpc/trust_store.h"

namespace bifrost {

class PeerConnection : public std::enable_shared_from_this<PeerConnection> {
 public:
  // Called only from the loop and from close(). Any call may release the connection.
  class Owner {
   public:
    virtual Result<PeerIdentity> authenticate_peer(const PeerConnection& connection,
                                                   X509& certificate) = 0;
    // Returns the UDP address of the authenticated peer whose TCP socket has the address
    // `tcp_peer`.
    virtual std::optional<SocketAddress> find_datagram_address(const PeerConnection& connection,
                                                               const Endpoint& tcp_peer) const = 0;
    // A heartbeat has completed a round trip. The first call precedes all messages.
    virtual void handle_round_trip(PeerConnection& connection) = 0;
    virtual void handle_message(PeerConnection& connection, wire::Envelope& message) = 0;
    // The list is not verified.
    virtual void handle_revocation_list(PeerConnection& connection,
                                        wire::RevocationList& message) = 0;
    // The only input of a connection with is_roster_transfer(). An error closes it.
    virtual Result<> handle_roster_frame(PeerConnection& connection, std::string_view payload) = 0;
    virtual void handle_close(PeerConnection& connection, const std::string& cause) = 0;

   protected:
    ~Owner() = default;
  };

  static constexpr Duration kMaxIntervalExtension = 1500ms;

  // `dialed_node` is absent for an accepted stream.
  PeerConnection(EventLoop& loop, Owner& owner, SSL_CTX& context,
                 std::unique_ptr<PeerStream> stream, std::optional<NodeId> dialed_node);

  void start();
  void close(const std::string& cause);

  // `message` leaves with the next flush. Returns false if it is too large.
  bool queue_message(const wire::Envelope& message);
  size_t get_unflushed_bytes() const { return unsent_frames_.size(); }
  // See PeerStream::write_periodic().
  void flush_frames(bool is_periodic = false);
  // Equivalent to flush_frames() on each of the distinct `connections`, on several threads.
  static void flush_all(EventLoop& loop,
                        std::span<const std::shared_ptr<PeerConnection>> connections);
  // Call once the peer is known to be another member's manager.
  void set_with_other_member() { is_with_other_member_ = true; }
  void send_heartbeat(bool expects_reply);
  // See PeerStream::check_delivery().
  void check_delivery();
  // Does nothing while an earlier ping is unanswered.
  void send_ping();
  // Proves possession of a renewed certificate. A peer that rejects it keeps using the old one.
  void send_certificate_update(const CertifiedKey& node);
  void send_revocation_list(const RevocationList& list);
  // Checks the peer's rejected update again: it may have arrived before the roster with its CA.
  void apply_pending_certificate();

  // A connection of RosterDelivery has no heartbeats, and ends at the handshake's timeout. Its
  // dialer calls select_roster_transfer() before the loop runs again.
  void select_roster_transfer() { session_.select_roster_protocol(); }
  bool is_roster_transfer() const { return session_.has_roster_protocol(); }
  void send_roster_frame(const google::protobuf::MessageLite& message);
  // Until then, only small frames are received.
  void set_offer_accepted() { is_offer_accepted_ = true; }
  bool is_offer_accepted() const { return is_offer_accepted_; }

  size_t get_queued_bytes() const;
  bool is_queue_full() const;
  Duration get_ping_age() const { return ping_time_ ? loop_.now() - *ping_time_ : 0s; }
  bool is_closed() const { return !stream_; }
  bool is_authenticated() const { return session_.is_established(); }
  bool has_datagrams() const { return stream_ && stream_->has_datagrams(); }
  bool needs_replacement() const { return stream_ && stream_->needs_new_connection(); }
  bool uses_context(const SSL_CTX& context) const { return session_.uses_context(context); }
  const std::optional<NodeId>& get_dialed_node() const { return dialed_node_; }

  // These are valid from the first round trip.
  const PeerIdentity& get_peer() const { return peer_; }
  const PeerClock& get_peer_clock() const { return peer_clock_; }
  // From the latest heartbeat.
  Duration get_peer_scheduling_delay() const { return peer_scheduling_delay_; }
  uint32_t get_peer_protocol_revision() const { return peer_protocol_revision_; }
  // Of the interval between heartbeats. The dialer sets it, and its heartbeats announce it.
  Duration get_interval_extension() const { return interval_extension_; }
  void set_interval_extension(Duration extension) { interval_extension_ = extension; }
  Duration get_sent_scheduling_delay() const { return sent_scheduling_delay_; }

 private:
  void schedule_close(Duration delay, std::string cause);
  void receive_ciphertext(std::string_view ciphertext);
  Result<> process_roster_transfer();
  Result<> process_frames();
  Result<> process_frame(const Frame& frame);
  Result<> process_heartbeat(std::string_view payload);
  Result<> enable_datagrams();
  Result<> process_certificate_update(std::string_view payload);
  Result<> process_revocation_list(std::string_view payload);
  Result<> process_envelope(std::string_view payload);
  Result<> write_frames(bool is_periodic = false);
  void write_ciphertext(bool is_periodic = false);

  EventLoop& loop_;
  Owner& owner_;
  const std::optional<NodeId> dialed_node_;
  std::unique_ptr<PeerStream> stream_;  // Null once closed.
  TlsSession session_;
  PeerIdentity peer_;
  X509Pointer pending_certificate_;
  PeerClock peer_clock_;
  Duration peer_scheduling_delay_{};
  uint32_t peer_protocol_revision_ = 0;
  Duration sent_scheduling_delay_{};
  Duration interval_extension_{};
  bool is_with_other_member_ = false;
  bool is_offer_accepted_ = false;
  std::optional<TimePoint> ping_time_;  // Reset by any input.
  std::string received_frames_;
  std::string unsent_frames_;
  TimePoint update_budget_time_;  // Each certificate update advances it; it may not get far ahead.
  Timer close_timer_;
};

}  // namespace bifrost
