#include "rpc/tls_transport.h"

#include <spdlog/spdlog.h>

#include <algorithm>

#include "common/log_throttle.h"
#include "rpc/flush_scheduler.h"
#include "rpc/inbound_handshakes.h"
#include "rpc/revocation_exchange.h"
#include "rpc/roster_delivery.h"
#include "rpc/transport_metrics.h"
#include "rpc/transport_peers.h"

namespace bifrost {
namespace {

constexpr Duration kWarningInterval = 5s;
// A peer ignores a list that arrives before the roster with its CA.
constexpr Duration kRevocationResendInterval = 30s;

class TlsTransportImpl final : public TlsTransport, public PeerConnection::Owner {
 public:
  TlsTransportImpl(AsioLoop& loop, NodeId local_node)
      : TlsTransport(std::move(local_node)), loop_(loop) {}

  Result<> start_listening(const Endpoint& endpoint) {
    BIFROST_ASSIGN(listener_, listen_tcp(loop_, endpoint, [this](auto stream) {
                     accept_tcp_stream(std::move(stream));
                   }));
    if (is_manager()) {
      const auto bind_socket =
          std::bind_front(bind_udp, std::ref(loop_), listener_->get_endpoint());
      BIFROST_ASSIGN(
          datagram_port_,
          DatagramPort::create(loop_, bind_socket,
                               std::bind_front(&TlsTransportImpl::accept_datagram_stream, this)));
    }
    run_tick();
    return {};
  }

  bool send(const NodeId& node, const wire::Envelope& message) override {
    const auto peer = peers_.find(node);
    return peer != peers_.end() && send_message(peer->second.connection, message);
  }

  bool send_one_way(const NodeId& node, const wire::Envelope& message) override {
    const auto peer = peers_.find(node);
    return peer != peers_.end() && send_message(peer->second.one_way_connection, message);
  }

  std::optional<PeerStatus> get_one_way_status(const NodeId& node) const override {
    const auto peer = peers_.find(node);
    if (peer == peers_.end() || !peer->second.one_way_connection) return std::nullopt;
    return peer->second.one_way_connection->get_peer_clock().get_estimate(loop_.now(),
                                                                          loop_.wall_now());
  }

  void send_ping(const NodeId& node) override {
    const auto peer = peers_.find(node);
    if (peer != peers_.end() && peer->second.connection) peer->second.connection->send_ping();
  }

  std::optional<PeerStatus> get_peer_status(const NodeId& node) const override {
    const auto peer = peers_.find(node);
    return peer == peers_.end() ? std::nullopt : peer->second.get_status(heartbeats_, loop_);
  }

  void set_peers(const PeerAddresses& addresses) override {
    close_moved_nodes(addresses);
    for (auto& [node, peer] : peers_) peer.address.reset();
    std::vector<std::string> hosts;
    for (const auto& [node, address] : addresses) {
      if (node == get_local_node()) continue;
      TransportPeer& peer = peers_[node];
      peer.address = address;
      if (!is_dialed(node)) hosts.push_back(address.host);
      if (!is_dialed(node)) continue;
      if (!peer.dialer) peer.dialer = create_dialer(node);
      peer.dialer->set_address(address);
      if (!peer.connection) peer.dialer->dial_peer();
    }
    inbound_handshakes_.set_peer_hosts(std::move(hosts));
    std::erase_if(peers_, [](const auto& entry) {
      return !entry.second.address && !entry.second.connection;
    });
    for (const ConnectionPointer& connection : list_established_connections(peers_)) {
      close_if_revoked(*connection);
    }
  }

  void set_trusted_members(const TrustedMembers& members) override {
    other_members_ = members;
    update_trust_store();
  }

  void set_member_count(size_t member_count) override {
    heartbeats_.set_member_count(member_count);
  }

  Result<> set_credentials(const TlsCredentials& credentials) override {
    BIFROST_ASSIGN(const NodeId node, verify_credentials(credentials, loop_.wall_now()));
    if (node != get_local_node()) {
      return make_input_error("the certificate is for {}, not {}", node, get_local_node());
    }
    if (credentials.node.certificate != credentials_.node.certificate) {
      BIFROST_ASSIGN(context_, make_tls_context(credentials.node));
      for (const ConnectionPointer& connection : list_established_connections(peers_)) {
        connection->send_certificate_update(credentials.node);
      }
    }
    credentials_ = credentials;
    update_trust_store();
    BIFROST_ASSIGN(own_chain_, verify_certificate(*SSL_CTX_get0_certificate(context_.get()),
                                                  credentials.ca_certificates, loop_.wall_now()));
    metrics_.certificate_expiry.Set(to_unix_seconds(own_chain_.expiry_time));
    return {};
  }

  Result<> open_revocation_directory(const std::filesystem::path& directory) override {
    return revocations_.open_directory(directory);
  }

  void add_revocation_list(const RevocationList& list) override {
    if (!revocations_.add_list(list)) return;
    spdlog::info("applied a revocation list with {} certificates", list.serial_numbers.size());
    if (is_own_certificate_revoked()) spdlog::error("this node's certificate is revoked");
    for (const ConnectionPointer& connection : list_established_connections(peers_)) {
      revocation_exchange_.send_list(*connection, list);
      close_if_revoked(*connection);
    }
  }

  bool is_revoked(const Certificate& ca_certificate,
                  const SerialNumber& serial_number) const override {
    return revocations_.is_revoked(ca_certificate, serial_number);
  }

  bool is_own_certificate_revoked() const override {
    return is_revoked(own_chain_.ca_certificate, own_chain_.serial_number);
  }

  const SerialNumber& get_own_serial_number() const override { return own_chain_.serial_number; }

  void set_roster_delivery(RosterDelivery& delivery) override { roster_delivery_ = &delivery; }

  ConnectionPointer dial_roster_transfer(const NodeId& node, const Endpoint& address) override {
    ConnectionPointer connection = start_connection(
        node, std::make_unique<PeerStream>(loop_, connect_tcp(loop_, address), nullptr));
    connection->select_roster_transfer();
    return connection;
  }

  std::vector<PeerReport> list_peers() const override {
    std::vector<PeerReport> reports;
    for (const auto& [node, peer] : peers_) {
      reports.push_back({.node = node,
                         .address = peer.address.value_or(Endpoint()),
                         .status = get_peer_status(node),
                         .last_error = peer.last_error,
                         .last_reply_time = peer.last_reply_time});
      if (peer.connection) {
        reports.back().certificate_expiry = peer.connection->get_peer().expiry_time;
      }
    }
    return reports;
  }

  Endpoint get_listen_endpoint() const override { return listener_->get_endpoint(); }
  WallTime get_certificate_expiry() const override { return own_chain_.expiry_time; }

 private:
  bool send_message(const ConnectionPointer& connection, const wire::Envelope& message) {
    if (!connection) return false;
    if (!has_queue_capacity(peers_, *connection) || !connection->queue_message(message)) {
      metrics_.refused_sends.Increment();
      log_throttled_warning(fmt::format("cannot send {} bytes to {} with {} bytes queued",
                                        message.ByteSizeLong(), connection->get_peer().node,
                                        connection->get_queued_bytes()));
      return false;
    }
    metrics_.sent_messages.Increment();
    flush_scheduler_.request_flush(connection, peers_.size());
    return true;
  }

  // A peer must not direct datagrams at another host, so it has no say in this.
  std::optional<SocketAddress> find_datagram_address(const PeerConnection& connection,
                                                     const Endpoint& tcp_peer) const override {
    const auto peer = peers_.find(connection.get_peer().node);
    if (peer == peers_.end() || !peer->second.address) return std::nullopt;
    auto address = parse_address(peer->second.address->host);
    if (!address) address = parse_peer_address(tcp_peer.host);
    if (!address) return std::nullopt;
    return SocketAddress{*address, peer->second.address->port};
  }

  bool is_one_way(const PeerConnection& connection) const {
    const auto peer = peers_.find(connection.get_peer().node);
    return peer != peers_.end() && peer->second.one_way_connection.get() == &connection;
  }

  Result<PeerIdentity> authenticate_peer(const PeerConnection& connection,
                                         X509& certificate) override {
    if (connection.is_roster_transfer()) {
      if (roster_delivery_ != nullptr)
        return roster_delivery_->authenticate_peer(connection, certificate);
      return make_error(ErrorCode::kForbidden, "this node has no roster");
    }
    Result<PeerIdentity> identity = trust_store_.verify_identity(certificate, loop_.wall_now());
    const Result<> allowed = identity.and_then(
        [&](const PeerIdentity& verified) { return check_allowed(connection, verified.node); });
    if (allowed) return identity;
    metrics_.rejected_certificates.Increment();
    return tl::unexpected(allowed.error());
  }

  void handle_round_trip(PeerConnection& connection) override {
    if (const auto peer = peers_.find(connection.get_peer().node);
        peer != peers_.end() && peer->second.connection.get() == &connection) {
      heartbeats_.record_round_trip(peer->second.heartbeat);
      peer->second.last_reply_time = loop_.now();
      if (!peer->second.dialer) return;
      peer->second.dialer->reset_backoff();
      if (connection.needs_replacement()) peer->second.dialer->dial_replacement();
    } else if (is_one_way(connection)) {
      // The peer may not have noticed the disconnection, and this end has discarded its messages.
      connection.close("the peer is reachable again");
    } else {
      establish_connection(connection);
    }
  }

  void handle_message(PeerConnection& connection, wire::Envelope& message) override {
    metrics_.received_messages.Increment();
    if (!message.has_delegation() && is_one_way(connection)) return;
    if (dispatch_message(connection.get_peer().node, message)) return;
    metrics_.unauthorized_messages.Increment();
    log_throttled_warning(fmt::format("{} is not authorized to send message type {}",
                                      connection.get_peer().node,
                                      static_cast<int>(message.body_case())));
  }

  void handle_revocation_list(PeerConnection& connection, wire::RevocationList& message) override {
    if (const auto list = revocation_exchange_.receive_list(connection, message))
      add_revocation_list(*list);
  }

  Result<> handle_roster_frame(PeerConnection& connection, std::string_view payload) override {
    return roster_delivery_->handle_frame(connection, payload);
  }

  void handle_close(PeerConnection& connection, const std::string& cause) override {
    if (connection.is_roster_transfer()) {
      // The cause is empty after an ordinary end.
      const auto source_host = inbound_handshakes_.remove_connection(connection);
      if (!source_host || cause.empty()) return;
      metrics_.failed_handshakes.Increment();
      return log_throttled_warning(
          fmt::format("roster transfer from {} failed: {}", *source_host, cause));
    }
    if (const auto source_host = inbound_handshakes_.remove_connection(connection)) {
      metrics_.failed_handshakes.Increment();
      log_throttled_warning(fmt::format("connection from {} failed: {}", *source_host, cause));
      if (const auto peer = peers_.find(connection.get_peer().node);
          connection.is_authenticated() && peer != peers_.end() && !peer->second.connection) {
        peer->second.last_error = cause;
      }
      return;
    }
    const NodeId node = connection.get_dialed_node().value_or(connection.get_peer().node);
    TransportPeer& peer = peers_.at(node);
    if (peer.one_way_connection.get() == &connection) {
      peer.one_way_connection = nullptr;
    } else if (peer.connection.get() == &connection) {
      disconnect_peer(node, cause);
    } else if (peer.dialer->remove_attempt(connection)) {
      metrics_.failed_handshakes.Increment();
      if (peer.connection) return;
      if (cause != peer.last_error) spdlog::warn("no connection to {}: {}", node, cause);
      peer.last_error = cause;
      peer.dialer->schedule_redial();
    }
  }

  void disconnect_peer(const NodeId& node, const std::string& cause) {
    metrics_.disconnections.Increment();
    spdlog::warn("disconnected from {}: {}", node, cause);
    TransportPeer& peer = peers_.at(node);
    peer.connection = nullptr;
    peer.last_error = cause;
    if (!peer.address) {
      peers_.erase(node);
    } else if (peer.dialer) {
      peer.dialer->schedule_redial();
    }
    dispatch_connection_change(node, false);
  }

  // A flood fills only the direction toward its victim, whose orders can still leave.
  void handle_heartbeat_timeout(const ConnectionPointer& connection) {
    const NodeId& node = connection->get_peer().node;
    if (node.asn == get_local_node().asn || !connection->has_datagrams() ||
        is_one_way(*connection)) {
      return connection->close("heartbeat timeout");
    }
    peers_.at(node).one_way_connection = connection;
    disconnect_peer(node, "heartbeat timeout");
  }

  bool is_manager() const { return get_local_node().role == Role::kManager; }

  bool is_dialed(const NodeId& node) const {
    return is_manager() && (node.role != Role::kManager || get_local_node() < node);
  }

  Result<> check_allowed(const PeerConnection& connection, const NodeId& node) const {
    const auto& dialed_node = connection.get_dialed_node();
    if (dialed_node && node != *dialed_node) {
      return make_error(ErrorCode::kForbidden, "the certificate at its address is for {}", node);
    }
    const auto peer = peers_.find(node);
    const bool is_peer = is_manager()
                             ? peer != peers_.end() && peer->second.address.has_value()
                             : node.asn == get_local_node().asn && node.role == Role::kManager;
    if (!is_peer || is_dialed(node) != dialed_node.has_value()) {
      return make_error(ErrorCode::kForbidden, "{} may not connect to this node", node);
    }
    return {};
  }

  void update_trust_store() {
    TrustedMembers members = other_members_;
    members[get_local_node().asn] = credentials_.ca_certificates;
    trust_store_.set_members(std::move(members));
    for (const ConnectionPointer& connection : list_established_connections(peers_)) {
      connection->apply_pending_certificate();
      close_if_revoked(*connection);
    }
  }

  // A process at the previous address of a probe or an enforcer may still run. A connection to a
  // manager stays, because it may be the only path of the roster that has the new address.
  void close_moved_nodes(const PeerAddresses& addresses) {
    for (const auto& [node, address] : addresses) {
      const auto peer = peers_.find(node);
      if (node.role == Role::kManager || peer == peers_.end() || !peer->second.dialer ||
          peer->second.address == address) {
        continue;
      }
      peer->second.dialer->cancel_attempts();
      if (const ConnectionPointer connection = peer->second.connection)
        connection->close(fmt::format("its address has changed to {}", address));
    }
  }

  // Returns true if it closed the connection.
  bool close_if_revoked(PeerConnection& connection) {
    const Result<> result =
        trust_store_.check_still_valid(connection.get_peer(), loop_.wall_now()).and_then([&] {
          return check_allowed(connection, connection.get_peer().node);
        });
    if (!result) connection.close(result.error().message);
    return !result;
  }

  ConnectionPointer start_connection(std::optional<NodeId> dialed_node,
                                     std::unique_ptr<PeerStream> stream) {
    auto connection = std::make_shared<PeerConnection>(loop_, *this, *context_, std::move(stream),
                                                       std::move(dialed_node));
    connection->start();
    return connection;
  }

  std::unique_ptr<PeerDialer> create_dialer(const NodeId& node) {
    return std::make_unique<PeerDialer>(
        loop_, node.role == Role::kManager ? datagram_port_.get() : nullptr,
        std::bind_front(&TlsTransportImpl::start_connection, this, node));
  }

  void accept_tcp_stream(std::unique_ptr<TcpStream> stream) {
    std::string source_host = stream->get_remote_endpoint().host;
    accept_stream(std::make_unique<PeerStream>(loop_, std::move(stream), datagram_port_.get()),
                  std::move(source_host));
  }

  void accept_datagram_stream(const SocketAddress& source, const std::string& connection_id) {
    accept_stream(std::make_unique<PeerStream>(loop_, *datagram_port_, source, connection_id),
                  to_string(source.address));
  }

  void accept_stream(std::unique_ptr<PeerStream> stream, std::string source_host) {
    if (!inbound_handshakes_.admit_handshake(source_host)) {
      metrics_.refused_handshakes.Increment();
      return log_throttled_warning(fmt::format(
          "refused a connection from {}: the handshake rate is at its limit", source_host));
    }
    inbound_handshakes_.add_connection(start_connection(std::nullopt, std::move(stream)),
                                       std::move(source_host), peers_.size());
  }

  void establish_connection(PeerConnection& connection) {
    const NodeId& node = connection.get_peer().node;
    if (const auto peer = peers_.find(node); peer != peers_.end() && peer->second.connection) {
      peer->second.connection->close("the peer opened a new connection");
    }
    if (close_if_revoked(connection)) return;  // The roster may have changed during the handshake.
    TransportPeer& peer = peers_[node];
    peer.connection = connection.shared_from_this();
    if (node.asn != get_local_node().asn) connection.set_with_other_member();
    peer.one_way_connection = nullptr;
    if (peer.dialer) peer.dialer->cancel_attempts();
    peer.heartbeat = heartbeats_.add_peer(node);
    peer.last_reply_time = loop_.now();
    inbound_handshakes_.remove_connection(connection);
    if (!connection.uses_context(*context_)) connection.send_certificate_update(credentials_.node);
    revocation_exchange_.send_all_lists(connection);
    spdlog::info("connected to {}, certificate serial number {}", node,
                 connection.get_peer().serial_number.hex);
    dispatch_connection_change(node, true);
  }

  // One timer serves all connections, so an idle process wakes once per interval.
  void run_tick() {
    heartbeats_.start_tick();
    tick_timer_ = loop_.schedule_coalesced(heartbeats_.get_tick_interval(), [this] { run_tick(); });
    // Closing runs handlers that may change peers_.
    for (const ConnectionPointer& connection : check_peers(peers_, heartbeats_, loop_.wall_now())) {
      if (!connection->is_closed() && !close_if_revoked(*connection)) {
        handle_heartbeat_timeout(connection);
      }
    }
    send_heartbeats();
    if (!heartbeats_.is_tick_of(kRevocationResendInterval)) return;
    for (const auto& [node, peer] : peers_) {
      if (peer.connection) revocation_exchange_.send_all_lists(*peer.connection);
    }
  }

  void send_heartbeats() {
    for (const auto& [node, peer] : peers_) {
      if (!peer.connection) continue;
      if (is_dialed(node) && heartbeats_.is_heartbeat_due(*peer.connection, peer.heartbeat)) {
        peer.connection->set_interval_extension(
            heartbeats_.choose_interval_extension(*peer.connection));
        peer.connection->send_heartbeat(true);
      } else {
        peer.connection->check_delivery();
      }
    }
  }

  // For events that a remote host can cause at any rate.
  void log_throttled_warning(const std::string& text) {
    if (log_throttle_.admit_record(loop_.now())) spdlog::warn("{}", text);
  }

  AsioLoop& loop_;
  TransportMetrics& metrics_ = get_transport_metrics();
  TlsCredentials credentials_;
  VerifiedChain own_chain_;
  TlsContext context_;
  TrustedMembers other_members_;
  RevocationStore revocations_{loop_};
  TrustStore trust_store_{revocations_};
  RevocationExchange revocation_exchange_{revocations_, trust_store_, credentials_};
  std::unique_ptr<TcpListener> listener_;
  std::unique_ptr<DatagramPort> datagram_port_;  // Of a manager. Outlives the connections.
  InboundHandshakes inbound_handshakes_{loop_};
  TransportPeers peers_;
  RosterDelivery* roster_delivery_ = nullptr;
  FlushScheduler flush_scheduler_{loop_};
  HeartbeatSchedule heartbeats_{loop_, get_local_node()};
  Timer tick_timer_;
  LogThrottle log_throttle_{kWarningInterval};
};

}  // namespace

Result<std::unique_ptr<TlsTransport>> TlsTransport::create(AsioLoop& loop, const Endpoint& listen,
                                                           const TlsCredentials& credentials) {
  BIFROST_ASSIGN(NodeId node, get_claimed_node(credentials.node.certificate));
  auto transport = std::make_unique<TlsTransportImpl>(loop, std::move(node));
  BIFROST_TRY(transport->set_credentials(credentials));
  BIFROST_TRY(transport->start_listening(listen));
  return transport;
}

}  // namespace bifrost
