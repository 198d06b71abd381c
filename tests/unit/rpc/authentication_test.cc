#include "proto/connection.pb.h"
#include "rpc/frame.h"
#include "rpc/tls_session.h"
#include "tests/support/counter_watcher.h"
#include "tests/unit/rpc/transport_fixture.h"

namespace bifrost {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;
using testing::IsEmpty;

constexpr const char* kRejectedByPeer = "the peer rejected this node's certificate";

class AuthenticationTest : public TransportFixture {
 protected:
  void expect_dial_error(const TestNode& dialer, const std::string& expected_error) {
    EXPECT_TRUE(run_until([&] {
      return dialer.get_last_error().find(expected_error) != std::string::npos;
    })) << dialer.get_last_error();
  }

  void expect_no_connection() const {
    for (const TestNode& node : nodes_) EXPECT_THAT(node.connection_changes, IsEmpty());
  }

  Member make_member(const TestNode& manager, std::vector<Asn> neighbors) const {
    return {.asn = manager.get_id().asn,
            .ca_certificates = trusted_members_.at(manager.get_id().asn),
            .managers = {{"0", manager.get_address()}},
            .neighbors = std::move(neighbors)};
  }

  // Sends `plaintext` after the handshake, and waits until `server` closes the connection. Returns
  // the client's TLS error, if any.
  std::string run_raw_client(SSL_CTX& context, const TestNode& server, std::string plaintext) {
    TlsSession session(context, true, [](X509&) { return Result<>(); });
    const auto stream = connect_tcp(loop_, server.get_address());
    std::string error;
    bool is_closed = false;
    const auto handle_input = [&](std::string_view input) {
      std::string received;
      if (const auto result = session.decrypt(input, received); !result) {
        error = result.error().message;
      } else if (session.is_established() && !plaintext.empty()) {
        EXPECT_TRUE(session.encrypt(std::exchange(plaintext, {})));
      }
      stream->write(session.take_output());
      return input.size();
    };
    stream->start({.on_connected = [&] { handle_input({}); },
                   .on_data = handle_input,
                   .on_closed = [&](const Error&) { is_closed = true; }});
    EXPECT_TRUE(run_until([&] { return is_closed; }, 9s));  // Before the handshake timeout.
    return error;
  }
};

TEST_F(AuthenticationTest, ManagerRejectsProbeCertificateUsedAsManager) {
  const CounterWatcher failed_handshakes("rpc_failed_handshakes_total");
  const CounterWatcher rejected_certificates("rpc_rejected_certificates_total");
  TestNode& manager = start_node(kManagerB);
  manager.transport->set_peers({{kManagerA, kAnyPort}});
  const auto context = make_tls_context(issue_credentials(kProbeA, cas_[kAsnA]).node).value();
  EXPECT_EQ(run_raw_client(*context, manager, ""), kRejectedByPeer);
  expect_no_connection();
  EXPECT_GT(failed_handshakes.get_increase(), 0);
  EXPECT_GT(rejected_certificates.get_increase(), 0);
}

TEST_F(AuthenticationTest, EnforcerRejectsOwnProbeCertificate) {
  const TestNode& enforcer = start_node(NodeId{kAsnA, Role::kEnforcer, "0"});
  const auto context = make_tls_context(issue_credentials(kProbeA, cas_[kAsnA]).node).value();
  EXPECT_EQ(run_raw_client(*context, enforcer, ""), kRejectedByPeer);
  expect_no_connection();
}

TEST_F(AuthenticationTest, ProbeRejectsManagerOfAnotherMember) {
  const TestNode& probe = start_node(kProbeA);
  TestNode& manager = start_node(kManagerB);
  manager.transport->set_peers({{kProbeA, probe.get_address()}});
  expect_dial_error(manager, kRejectedByPeer);
  expect_no_connection();
}

TEST_F(AuthenticationTest, DialerRejectsOtherIdentityAtDialedAddress) {
  TestNode& manager = start_node(kManagerA);
  const TestNode& probe = start_node(NodeId{kAsnB, Role::kProbe, "0"});
  manager.transport->set_peers({{kManagerB, probe.get_address()}});
  expect_dial_error(manager, "the certificate at its address is for probe:64513/0");
  expect_no_connection();
}

TEST_F(AuthenticationTest, AcceptorRejectsIdentityIssuedByAnotherMember) {
  TestNode& impostor = start_node(issue_credentials(kManagerA, cas_[kAsnC]));
  set_as_peers(impostor, start_node(kManagerB));
  expect_dial_error(impostor, kRejectedByPeer);
  expect_no_connection();
}

TEST_F(AuthenticationTest, DialerRejectsIdentityIssuedByAnotherMember) {
  TestNode& manager = start_node(kManagerA);
  set_as_peers(manager, start_node(issue_credentials(kManagerB, cas_[kAsnC])));
  expect_dial_error(manager, "certificate of manager:64513/0 rejected: unable to get local issuer");
  expect_no_connection();
}

TEST_F(AuthenticationTest, RejectsClientWithoutCertificate) {
  const TlsContext context(SSL_CTX_new(TLS_method()));
  SSL_CTX_set_alpn_protos(context.get(), reinterpret_cast<const uint8_t*>("\011bifrost/1"), 10);
  EXPECT_THAT(run_raw_client(*context, start_node(kProbeA), ""), HasSubstr("certificate required"));
}

TEST_F(AuthenticationTest, RejectsTls12) {
  const TlsContext context(SSL_CTX_new(TLS_method()));
  SSL_CTX_set_max_proto_version(context.get(), TLS1_2_VERSION);
  EXPECT_THAT(run_raw_client(*context, start_node(kProbeA), ""), HasSubstr("protocol version"));
}

TEST_F(AuthenticationTest, ClosesAuthenticatedConnectionOnProtocolViolation) {
  const TestNode& probe = start_node(kProbeA);
  const auto context = make_tls_context(issue_credentials(kManagerA, cas_[kAsnA]).node).value();
  std::string premature_message;
  append_frame(FrameType::kEnvelope, make_delegation(1), premature_message);
  const std::string oversized_frame = "\x01\xff\xff\xff";
  const std::string malformed_heartbeat("\x02\x00\x00\x01\xff", 5);
  for (const std::string& plaintext : {premature_message, oversized_frame, malformed_heartbeat}) {
    EXPECT_EQ(run_raw_client(*context, probe, plaintext), "");
  }
  expect_no_connection();
}

TEST_F(AuthenticationTest, ExpiryEndsConnectionAndPreventsNewOne) {
  TestNode& acceptor = start_node(kManagerB);
  TestNode& dialer = start_node(issue_credentials(kManagerA, cas_[kAsnA], 4s));
  ASSERT_TRUE(connect_nodes(dialer, acceptor));
  expect_dial_error(dialer, kRejectedByPeer);
  EXPECT_THAT(acceptor.get_last_error(), HasSubstr("certificate has expired"));
  EXPECT_THAT(acceptor.connection_changes, ElementsAre(true, false));
}

TEST_F(AuthenticationTest, RejectsMemberThatIsNotNeighbor) {
  TestNode& dialer = start_node(kManagerA);
  TestNode& acceptor = start_node(kManagerB);
  dialer.transport->set_peers({{kManagerB, acceptor.get_address()}});
  acceptor.transport->apply_roster(Roster(1, {make_member(dialer, {}), make_member(acceptor, {})}),
                                   {});
  expect_dial_error(dialer, kRejectedByPeer);
  expect_no_connection();
}

TEST_F(AuthenticationTest, RevocationDropsOnlyThatMember) {
  const CounterWatcher disconnections("rpc_disconnections_total");
  TestNode& revoked = start_node(kManagerA);
  TestNode& hub = start_node(kManagerB);
  TestNode& remaining = start_node(kManagerC);
  const Roster roster(
      1, {make_member(revoked, {}), make_member(hub, {kAsnA, kAsnC}), make_member(remaining, {})});
  for (const TestNode& node : nodes_) node.transport->apply_roster(roster, {});
  ASSERT_TRUE(wait_until_connected(revoked, hub));
  ASSERT_TRUE(wait_until_connected(hub, remaining));

  hub.transport->apply_roster(Roster(2, {roster.get_members()[1], roster.get_members()[2]}), {});
  EXPECT_FALSE(hub.is_connected(kManagerA));
  expect_dial_error(revoked, kRejectedByPeer);
  EXPECT_THAT(remaining.connection_changes, ElementsAre(true));
  EXPECT_GT(disconnections.get_increase(), 0);
}

TEST_F(AuthenticationTest, RemovedManagerDisconnectsFromItsOwnNodes) {
  TestNode& manager = start_node(kManagerA);
  TestNode& probe = start_node(kProbeA);
  Member member = make_member(manager, {});
  manager.transport->apply_roster(Roster(1, {member}), {{kProbeA, probe.get_address()}});
  ASSERT_TRUE(wait_until_connected(manager, probe));
  member.managers.front().name = "1";
  manager.transport->apply_roster(Roster(2, {member}), {{kProbeA, probe.get_address()}});
  EXPECT_TRUE(run_until([&] { return !probe.is_connected(kManagerA); }));
  EXPECT_TRUE(manager.transport->list_peers().empty());
}

TEST_F(AuthenticationTest, ConfiguredAddressDoesNotAdmitReplicaThatRosterLacks) {
  TestNode& manager = start_node(kManagerA);
  manager.transport->apply_roster(Roster(1, {make_member(manager, {})}),
                                  {{{kAsnA, Role::kManager, "1"}, manager.get_address()}});
  EXPECT_TRUE(manager.transport->list_peers().empty());
}

TEST_F(AuthenticationTest, RemovingCaDropsItsConnections) {
  TestNode& dialer = start_node(kManagerA);
  TestNode& acceptor = start_node(kManagerB);
  ASSERT_TRUE(connect_nodes(dialer, acceptor));
  acceptor.transport->set_trusted_members(
      {{kAsnA, {create_ca(kAsnA, loop_.wall_now()).certificate}}});
  EXPECT_FALSE(acceptor.is_connected(kManagerA));
  expect_dial_error(dialer, kRejectedByPeer);
}

TEST_F(AuthenticationTest, ConnectionSurvivesRotationAndRemovalOfOldCa) {
  TestNode& dialer = start_node(kManagerA);
  TestNode& acceptor = start_node(kManagerB);
  ASSERT_TRUE(connect_nodes(dialer, acceptor));
  const CertifiedKey new_ca = create_ca(kAsnA, loop_.wall_now());
  acceptor.transport->set_trusted_members({{kAsnA, {cas_[kAsnA].certificate, new_ca.certificate}}});
  ASSERT_TRUE(dialer.transport->set_credentials(issue_credentials(kManagerA, new_ca)));
  dialer.transport->send(kManagerB, make_delegation(1));
  ASSERT_TRUE(run_until([&] { return !acceptor.messages.empty(); }));
  acceptor.transport->set_trusted_members({{kAsnA, {new_ca.certificate}}});
  EXPECT_THAT(acceptor.connection_changes, ElementsAre(true));
}

TEST_F(AuthenticationTest, UpdateTakesEffectOnlyOnceItsCaIsTrusted) {
  TestNode& dialer = start_node(kManagerA);
  TestNode& acceptor = start_node(kManagerB);
  ASSERT_TRUE(connect_nodes(dialer, acceptor));
  const WallTime old_expiry = dialer.transport->get_certificate_expiry();
  ASSERT_TRUE(dialer.transport->set_credentials(issue_credentials(kManagerA, cas_[kAsnC], 9h)));
  dialer.transport->send(kManagerB, make_delegation(1));
  ASSERT_TRUE(run_until([&] { return !acceptor.messages.empty(); }));
  EXPECT_EQ(acceptor.transport->list_peers().at(0).certificate_expiry, old_expiry);
  acceptor.transport->set_trusted_members({{kAsnA, {cas_[kAsnC].certificate}}});
  EXPECT_EQ(acceptor.transport->list_peers().at(0).certificate_expiry,
            dialer.transport->get_certificate_expiry());
}

TEST_F(AuthenticationTest, UpdateSignedForAnotherSessionClosesConnection) {
  TestNode& acceptor = start_node(kManagerB);
  acceptor.transport->set_peers({{kManagerA, kAnyPort}});
  const CertifiedKey renewed = issue_credentials(kManagerA, cas_[kAsnA]).node;
  wire::Heartbeat heartbeat;
  heartbeat.set_protocol_revision(kProtocolRevision);
  heartbeat.mutable_echo();
  wire::CertificateUpdate update;
  update.set_certificate(renewed.certificate.der);
  update.set_signature(sign_bytes(renewed.key, std::string(32, 'x')));
  std::string plaintext;
  append_frame(FrameType::kHeartbeat, heartbeat, plaintext);
  append_frame(FrameType::kCertificateUpdate, update, plaintext);
  const auto context = make_tls_context(issue_credentials(kManagerA, cas_[kAsnA]).node).value();
  run_raw_client(*context, acceptor, plaintext);
  EXPECT_EQ(acceptor.get_last_error(), "certificate update has an invalid signature");
}

TEST_F(AuthenticationTest, RefusesCredentialsOfAnotherNodeOrExpiredOnes) {
  TlsTransport& transport = *start_node(kManagerA).transport;
  EXPECT_FALSE(transport.set_credentials(issue_credentials(kProbeA, cas_[kAsnA])));
  EXPECT_FALSE(transport.set_credentials(issue_credentials(kManagerA, cas_[kAsnA], -1h)));
}

TEST_F(AuthenticationTest, DialerNamesAPeerBelowTheMinimumRevision) {
  const auto context = make_tls_context(issue_credentials(kProbeA, cas_[kAsnA]).node).value();
  std::list<TlsSession> sessions;
  std::vector<std::unique_ptr<TcpStream>> streams;
  const auto reply_with_revision_zero = [&](std::unique_ptr<TcpStream> accepted) {
    TlsSession& session = sessions.emplace_back(*context, false, [](X509&) { return Result<>(); });
    TcpStream& stream = *streams.emplace_back(std::move(accepted));
    stream.start({.on_data = [&](std::string_view input) {
      std::string plaintext;
      if (session.decrypt(input, plaintext) && !plaintext.empty()) {
        plaintext.clear();
        append_frame(FrameType::kHeartbeat, wire::Heartbeat(), plaintext);
        EXPECT_TRUE(session.encrypt(plaintext));
      }
      stream.write(session.take_output());
      return input.size();
    }});
  };
  const auto listener = listen_tcp(loop_, kAnyPort, reply_with_revision_zero).value();
  TestNode& manager = start_node(kManagerA);
  manager.transport->set_peers({{kProbeA, listener->get_endpoint()}});
  expect_dial_error(manager, "protocol revision 0 (release 0.4.0 or earlier)");
  expect_no_connection();
}

TEST_F(AuthenticationTest, AcceptorNamesAPeerBelowTheMinimumRevision) {
  TestNode& acceptor = start_node(kManagerB);
  acceptor.transport->set_peers({{kManagerA, kAnyPort}});
  std::string plaintext;
  append_frame(FrameType::kHeartbeat, wire::Heartbeat(), plaintext);
  const auto context = make_tls_context(issue_credentials(kManagerA, cas_[kAsnA]).node).value();
  run_raw_client(*context, acceptor, plaintext);
  EXPECT_THAT(acceptor.get_last_error(), HasSubstr("manager:64512/0 has protocol revision 0"));
  expect_no_connection();
}

TEST_F(AuthenticationTest, ForgedRevocationListClosesOnlyItsSendersConnection) {
  const TlsCredentials credentials = issue_credentials(kManagerB, cas_[kAsnB]);
  TestNode& acceptor = start_node(credentials);
  acceptor.transport->set_peers({{kManagerA, kAnyPort}});
  wire::Heartbeat heartbeat;
  heartbeat.set_protocol_revision(kMinProtocolRevision);
  heartbeat.mutable_echo();
  wire::RevocationList forged;
  forged.set_ca_certificate(cas_[kAsnB].certificate.der);
  forged.set_list(sign_revocation_list(cas_[kAsnA],
                                       {*get_serial_number(credentials.node.certificate)},
                                       loop_.wall_now())
                      ->der);
  std::string plaintext;
  append_frame(FrameType::kHeartbeat, heartbeat, plaintext);
  append_frame(FrameType::kRevocationList, forged, plaintext);
  const auto context = make_tls_context(issue_credentials(kManagerA, cas_[kAsnA]).node).value();
  run_raw_client(*context, acceptor, plaintext);
  EXPECT_EQ(acceptor.get_last_error(), "the CA has not signed the revocation list");
  EXPECT_FALSE(acceptor.transport->is_own_certificate_revoked());
}

}  // namespace
}  // namespace bifrost
