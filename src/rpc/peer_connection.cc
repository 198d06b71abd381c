#include "rpc/peer_connection.h"

#include <spdlog/spdlog.h>

#include "common/bounded_message.h"
#include "rpc/transport_metrics.h"

namespace bifrost {
namespace {

constexpr Duration kHandshakeTimeout = 10s;
constexpr size_t kMaxQueuedBytes = 32 << 20;
constexpr size_t kMaxRosterOfferBytes = 32 << 10;

// The signed 32 bytes cannot be confused with a TLS handshake signature's input, which is longer.
constexpr std::string_view kUpdateExporterLabel = "EXPORTER-bifrost-certificate-update";
constexpr std::string_view kConnectionIdExporterLabel = "EXPORTER-bifrost-connection-id";
constexpr uint32_t kFirstDatagramRevision = 2;
// Verifying an update costs as much as a handshake, so their rate is limited.
constexpr Duration kMinUpdateInterval = 100ms;
constexpr int kMaxUpdateBurstCount = 10;

}  // namespace

PeerConnection::PeerConnection(EventLoop& loop, Owner& owner, SSL_CTX& context,
                               std::unique_ptr<PeerStream> stream,
                               std::optional<NodeId> dialed_node)
    : loop_(loop),
      owner_(owner),
      dialed_node_(std::move(dialed_node)),
      stream_(std::move(stream)),
      session_(context, dialed_node_.has_value(), [this](X509& certificate) -> Result<> {
        BIFROST_ASSIGN(peer_, owner_.authenticate_peer(*this, certificate));
        return {};
      }) {}

void PeerConnection::start() {
  schedule_close(kHandshakeTimeout,
                 fmt::format("no handshake within {} s", kHandshakeTimeout / 1s));
  stream_->start(
      {.on_connected = [this] { receive_ciphertext({}); },
       .on_data = [this](std::string_view ciphertext) { receive_ciphertext(ciphertext); },
       .on_closed = [this](const Error& error) { close(error.message); }});
}

void PeerConnection::close(const std::string& cause) {
  if (!stream_) return;
  const auto self = shared_from_this();
  stream_.reset();
  close_timer_.cancel();
  owner_.handle_close(*this, cause);
}

bool PeerConnection::queue_message(const wire::Envelope& message) {
  return append_frame(FrameType::kEnvelope, message, unsent_frames_);
}

void PeerConnection::send_heartbeat(bool expects_reply) {
  if (is_queue_full()) return;
  wire::Heartbeat heartbeat = peer_clock_.make_heartbeat(loop_.now(), loop_.wall_now());
  heartbeat.set_expects_reply(expects_reply);
  heartbeat.set_protocol_revision(kProtocolRevision);
  sent_scheduling_delay_ = loop_.get_scheduling_delay();
  heartbeat.set_scheduling_delay_ms(to_milliseconds(sent_scheduling_delay_));
  if (dialed_node_) heartbeat.set_interval_extension_ms(to_milliseconds(interval_extension_));
  // A replica that misses heartbeats loses its incidents, so their delivery is checked at once.
  const bool is_periodic = is_with_other_member_ && unsent_frames_.empty() && !ping_time_;
  append_frame(FrameType::kHeartbeat, heartbeat, unsent_frames_);
  flush_frames(is_periodic);
}

void PeerConnection::check_delivery() {
  if (stream_) stream_->check_delivery();
}

void PeerConnection::send_ping() {
  if (ping_time_) return;
  ping_time_ = loop_.now();
  send_heartbeat(true);
}

void PeerConnection::send_certificate_update(const CertifiedKey& node) {
  const Result<std::string> secret = session_.export_secret(kUpdateExporterLabel);
  if (!secret) return schedule_close(0s, secret.error().message);
  wire::CertificateUpdate update;
  update.set_certificate(node.certificate.der);
  update.set_signature(sign_bytes(node.key, *secret));
  append_frame(FrameType::kCertificateUpdate, update, unsent_frames_);
  flush_frames();
}

void PeerConnection::send_revocation_list(const RevocationList& list) {
  if (is_queue_full()) return;
  wire::RevocationList message;
  message.set_ca_certificate(list.ca_certificate.der);
  message.set_list(list.der);
  append_frame(FrameType::kRevocationList, message, unsent_frames_);
  flush_frames();
}

void PeerConnection::send_roster_frame(const google::protobuf::MessageLite& message) {
  append_frame(FrameType::kRosterTransfer, message, unsent_frames_);
  if (session_.is_established()) flush_frames();
}

void PeerConnection::apply_pending_certificate() {
  if (!pending_certificate_) return;
  const Result<PeerIdentity> identity = owner_.authenticate_peer(*this, *pending_certificate_);
  if (identity && identity->node == peer_.node) {
    peer_ = *identity;
    pending_certificate_.reset();
  } else {
    spdlog::warn("keeping the old certificate of {}: {}", peer_.node,
                 identity ? "the new one names another node" : identity.error().message);
  }
}

size_t PeerConnection::get_queued_bytes() const {
  return unsent_frames_.size() + (stream_ ? stream_->get_queued_bytes() : 0);
}

bool PeerConnection::is_queue_full() const {
  return get_queued_bytes() >= kMaxQueuedBytes;
}

void PeerConnection::schedule_close(Duration delay, std::string cause) {
  close_timer_ = loop_.schedule(delay, [this, cause = std::move(cause)] { close(cause); });
}

void PeerConnection::receive_ciphertext(std::string_view ciphertext) {
  const auto self = shared_from_this();
  get_transport_metrics().received_bytes.Increment(static_cast<double>(ciphertext.size()));
  ping_time_.reset();
  const bool was_established = session_.is_established();
  Result<> result = session_.decrypt(ciphertext, received_frames_);
  write_ciphertext();  // Handshake messages, or the alert that explains a failure.
  if (result && session_.is_established() && is_roster_transfer()) {
    result = process_roster_transfer();
  } else if (result && session_.is_established()) {
    stream_->set_authenticated();
    if (!was_established && dialed_node_) send_heartbeat(true);
    result = process_frames();
  }
  if (!result) close(result.error().message);
}

Result<> PeerConnection::process_roster_transfer() {
  if (!is_offer_accepted_ && received_frames_.size() > kMaxRosterOfferBytes)
    return make_input_error("a roster offer exceeds {} bytes", kMaxRosterOfferBytes);
  flush_frames();
  return process_frames();
}

Result<> PeerConnection::process_frames() {
  std::string_view input = received_frames_;
  while (stream_) {
    BIFROST_ASSIGN(const std::optional<Frame> frame, take_frame(input));
    if (!frame) break;
    BIFROST_TRY(process_frame(*frame));
  }
  received_frames_.erase(0, received_frames_.size() - input.size());
  if (received_frames_.empty()) received_frames_.shrink_to_fit();
  return {};
}

Result<> PeerConnection::process_frame(const Frame& frame) {
  if (is_roster_transfer()) return owner_.handle_roster_frame(*this, frame.payload);
  if (frame.type == FrameType::kHeartbeat) return process_heartbeat(frame.payload);
  if (!peer_clock_.has_estimate()) return make_input_error("message before the first heartbeat");
  if (frame.type == FrameType::kEnvelope) return process_envelope(frame.payload);
  if (frame.type == FrameType::kCertificateUpdate) return process_certificate_update(frame.payload);
  if (frame.type == FrameType::kRevocationList) return process_revocation_list(frame.payload);
  return {};
}

Result<> PeerConnection::process_heartbeat(std::string_view payload) {
  wire::Heartbeat heartbeat;
  if (!heartbeat.ParseFromArray(payload.data(), static_cast<int>(payload.size()))) {
    return make_input_error("malformed heartbeat");
  }
  if (heartbeat.protocol_revision() < kMinProtocolRevision) {
    return make_input_error(
        "{} has protocol revision {} (release 0.4.0 or earlier), and this node needs at least {}; "
        "upgrade that node",
        peer_.node, heartbeat.protocol_revision(), kMinProtocolRevision);
  }
  BIFROST_ASSIGN(const bool is_round_trip, peer_clock_.add_heartbeat(heartbeat, loop_.now()));
  peer_protocol_revision_ = heartbeat.protocol_revision();
  peer_scheduling_delay_ = std::chrono::milliseconds(heartbeat.scheduling_delay_ms());
  if (!dialed_node_) {
    interval_extension_ =
        std::min<Duration>(1ms * heartbeat.interval_extension_ms(), kMaxIntervalExtension);
  }
  if (peer_protocol_revision_ >= kFirstDatagramRevision) BIFROST_TRY(enable_datagrams());
  if (heartbeat.expects_reply()) send_heartbeat(!peer_clock_.has_estimate());
  if (is_round_trip) {
    close_timer_.cancel();
    owner_.handle_round_trip(*this);
  }
  return {};
}

Result<> PeerConnection::enable_datagrams() {
  if (!stream_->can_enable_datagrams()) return {};
  const auto address = owner_.find_datagram_address(*this, stream_->get_tcp_peer());
  if (!address) return {};
  BIFROST_ASSIGN(const std::string secret, session_.export_secret(kConnectionIdExporterLabel));
  stream_->enable_datagrams(*address, secret.substr(0, kConnectionIdBytes));
  stream_->schedule_capacity_probe();
  return {};
}

Result<> PeerConnection::process_certificate_update(std::string_view payload) {
  update_budget_time_ = std::max(update_budget_time_, loop_.now()) + kMinUpdateInterval;
  if (update_budget_time_ > loop_.now() + kMaxUpdateBurstCount * kMinUpdateInterval) {
    return make_input_error("too many certificate updates");
  }
  wire::CertificateUpdate update;
  if (!update.ParseFromArray(payload.data(), static_cast<int>(payload.size()))) {
    return make_input_error("malformed certificate update");
  }
  const Certificate certificate{update.certificate()};
  BIFROST_ASSIGN(const PublicKey key, get_public_key(certificate));
  BIFROST_ASSIGN(const std::string secret, session_.export_secret(kUpdateExporterLabel));
  if (!verify_bytes(key, secret, update.signature())) {
    return make_error(ErrorCode::kForbidden, "certificate update has an invalid signature");
  }
  BIFROST_ASSIGN(pending_certificate_, to_openssl(certificate));
  apply_pending_certificate();
  return {};
}

Result<> PeerConnection::process_revocation_list(std::string_view payload) {
  wire::RevocationList message;
  if (!message.ParseFromArray(payload.data(), static_cast<int>(payload.size()))) {
    return make_input_error("malformed revocation list");
  }
  owner_.handle_revocation_list(*this, message);
  return {};
}

Result<> PeerConnection::process_envelope(std::string_view payload) {
  wire::Envelope message;
  if (!parse_bounded_message(payload, message)) {
    return make_input_error("malformed or oversized message of {} bytes", payload.size());
  }
  owner_.handle_message(*this, message);
  return {};
}

// Sending must not call the owner, so a failure closes the connection from a timer.
void PeerConnection::flush_frames(bool is_periodic) {
  if (const Result<> result = write_frames(is_periodic); !result)
    schedule_close(0s, result.error().message);
}

void PeerConnection::flush_all(EventLoop& loop,
                               std::span<const std::shared_ptr<PeerConnection>> connections) {
  std::vector<Result<>> results(connections.size());
  loop.run_parallel(connections.size(),
                    [&](size_t index) { results[index] = connections[index]->write_frames(); });
  for (size_t index = 0; index < results.size(); ++index) {
    if (!results[index]) connections[index]->schedule_close(0s, results[index].error().message);
  }
}

// Changes only this connection and thread-safe counters.
Result<> PeerConnection::write_frames(bool is_periodic) {
  if (!stream_ || unsent_frames_.empty()) return {};
  Result<> result = session_.encrypt(std::exchange(unsent_frames_, {}));
  write_ciphertext(is_periodic);
  return result;
}

void PeerConnection::write_ciphertext(bool is_periodic) {
  const std::string ciphertext = session_.take_output();
  if (ciphertext.empty()) return;
  get_transport_metrics().writes.Increment();
  get_transport_metrics().sent_bytes.Increment(static_cast<double>(ciphertext.size()));
  is_periodic ? stream_->write_periodic(ciphertext) : stream_->write(ciphertext);
}

}  // namespace bifrost
