#include <thread>

#include "rpc/frame.h"
#include "tests/support/counter_watcher.h"
#include "tests/unit/rpc/transport_fixture.h"

namespace bifrost {
namespace {

using testing::ElementsAre;

class TlsTransportTest : public TransportFixture {
 protected:
  TestNode& dialer_ = start_node(kManagerA);
  TestNode& acceptor_ = start_node(kManagerB);
};

TEST_F(TlsTransportTest, DeliversMessagesOfAllSizesInOrder) {
  ASSERT_TRUE(connect_nodes(dialer_, acceptor_));
  const std::vector<size_t> sizes = {0, 1, 16'380, 70'000, 3, kMaxFramePayloadBytes - 100, 5};
  for (const size_t size : sizes) {
    ASSERT_TRUE(dialer_.transport->send(kManagerB, make_delegation(size, size)));
    ASSERT_TRUE(acceptor_.transport->send(kManagerA, make_delegation(size, size)));
  }
  for (const TestNode* node : {&dialer_, &acceptor_}) {
    ASSERT_TRUE(run_until([&] { return node->messages.size() == sizes.size(); }));
    for (size_t index = 0; index < sizes.size(); ++index) {
      EXPECT_TRUE(node->messages[index].SerializeAsString() ==
                  make_delegation(sizes[index], sizes[index]).SerializeAsString());
    }
  }
}

TEST_F(TlsTransportTest, CoalescesMessagesOfOneIterationIntoOneWrite) {
  ASSERT_TRUE(connect_nodes(dialer_, acceptor_));
  const double initial_write_count = metrics_.writes.Value();
  for (int id = 0; id < 1000; ++id) dialer_.transport->send(kManagerB, make_delegation(id));
  ASSERT_TRUE(run_until([&] { return acceptor_.messages.size() == 1000; }));
  EXPECT_LT(metrics_.writes.Value() - initial_write_count, 10);  // Heartbeats are writes too.
}

TEST_F(TlsTransportTest, HubDeliversToEachPeerInOrder) {
  PeerAddresses addresses;
  std::vector<TestNode*> probes;
  for (int index = 0; index < 128; ++index) {
    probes.push_back(&start_node(NodeId{kAsnA, Role::kProbe, std::to_string(index)}));
    addresses[probes.back()->get_id()] = probes.back()->get_address();
  }
  dialer_.transport->set_peers(addresses);
  for (TestNode* probe : probes) ASSERT_TRUE(wait_until_connected(dialer_, *probe));
  const std::vector<size_t> sizes = {70'000, 1, 300'000, 70'000, 2};
  for (const size_t size : sizes) {
    for (const TestNode* probe : probes) {
      ASSERT_TRUE(dialer_.transport->send(probe->get_id(), make_delegation(size, size)));
    }
  }
  for (const TestNode* probe : probes) {
    ASSERT_TRUE(run_until([&] { return probe->messages.size() == sizes.size(); }));
    for (size_t index = 0; index < sizes.size(); ++index) {
      EXPECT_EQ(probe->messages[index].delegation().request().payload().size(), sizes[index]);
    }
  }
}

TEST_F(TlsTransportTest, PingAgesUntilThePeerReplies) {
  ASSERT_TRUE(connect_nodes(dialer_, acceptor_));
  const auto get_ping_age = [&] {
    return acceptor_.transport->get_peer_status(kManagerA)->ping_age;
  };
  const double initial_write_count = metrics_.writes.Value();
  for (int index = 0; index < 100; ++index) acceptor_.transport->send_ping(kManagerA);
  EXPECT_EQ(metrics_.writes.Value() - initial_write_count, 1);
  EXPECT_GT(get_ping_age(), 0s);
  EXPECT_TRUE(run_until([&] { return get_ping_age() == 0s; }));
}

TEST_F(TlsTransportTest, RefusesOversizedMessageAndUnknownPeer) {
  const CounterWatcher refused_sends("rpc_refused_sends_total");
  ASSERT_TRUE(connect_nodes(dialer_, acceptor_));
  EXPECT_FALSE(dialer_.transport->send(kManagerB, make_delegation(1, kMaxFramePayloadBytes)));
  EXPECT_FALSE(dialer_.transport->send(kManagerC, make_delegation(1)));
  EXPECT_EQ(refused_sends.get_increase(), 1);
}

TEST_F(TlsTransportTest, BoundsQueueToFrozenPeerAndDeliversAcceptedMessages) {
  ASSERT_TRUE(connect_nodes(dialer_, acceptor_));
  size_t accepted_count = 0;
  while (dialer_.transport->send(kManagerB, make_delegation(1, 1 << 20))) {
    ASSERT_LT(++accepted_count, 64);
  }
  EXPECT_GE(accepted_count, 32);
  ASSERT_TRUE(run_until([&] { return acceptor_.messages.size() == accepted_count; }));
  EXPECT_TRUE(dialer_.transport->send(kManagerB, make_delegation(1)));
}

TEST_F(TlsTransportTest, DropsMessageThatSenderRoleMayNotSend) {
  const CounterWatcher unauthorized("rpc_unauthorized_messages_total");
  ASSERT_TRUE(connect_nodes(dialer_, acceptor_));
  const double initial_count = metrics_.unauthorized_messages.Value();
  wire::Envelope lookup;
  lookup.mutable_lookup_request();
  dialer_.transport->send(kManagerB, lookup);
  dialer_.transport->send(kManagerB, make_delegation(1));
  ASSERT_TRUE(run_until([&] { return !acceptor_.messages.empty(); }));
  EXPECT_TRUE(acceptor_.messages.front().has_delegation());
  EXPECT_EQ(metrics_.unauthorized_messages.Value(), initial_count + 1);
  EXPECT_EQ(unauthorized.get_increase(), 1);
}

TEST_F(TlsTransportTest, MeasuresClockOffsetWithinItsErrorOverIpv6) {
  if (!listen_tcp(loop_, {"::1", 0}, nullptr)) GTEST_SKIP() << "no IPv6 loopback address";
  TestNode& probe = start_node(kProbeA, {"::1", 0});
  ASSERT_TRUE(connect_nodes(dialer_, probe));
  for (const auto& status :
       {dialer_.transport->get_peer_status(kProbeA), probe.transport->get_peer_status(kManagerA)}) {
    EXPECT_GT(status->round_trip, 0s);
    EXPECT_LE(std::chrono::abs(status->clock_offset), status->clock_error);
  }
}

TEST_F(TlsTransportTest, DetectsFrozenPeerOnBothSidesAndRecovers) {
  ASSERT_TRUE(connect_nodes(dialer_, acceptor_));
  for (TestNode* frozen : {&acceptor_, &dialer_}) {
    const TestNode& observer = frozen == &dialer_ ? acceptor_ : dialer_;
    std::erase(running_loops_, &frozen->loop);
    ASSERT_TRUE(run_until([&] { return !observer.is_responsive(frozen->get_id()); }));
    EXPECT_TRUE(observer.is_connected(frozen->get_id()));
    running_loops_.push_back(&frozen->loop);
    ASSERT_TRUE(wait_until_connected(dialer_, acceptor_));
  }
  EXPECT_THAT(dialer_.connection_changes, ElementsAre(true));
}

TEST_F(TlsTransportTest, ProbeKeepsConnectionToStalledManager) {
  TestNode& probe = start_node(kProbeA);
  ASSERT_TRUE(connect_nodes(dialer_, probe));
  std::erase(running_loops_, &dialer_.loop);
  ASSERT_TRUE(run_until([&] { return !probe.is_responsive(kManagerA); }));
  // A manager's disconnect delay of 5 s, plus the probe's tick interval.
  EXPECT_FALSE(run_until([&] { return !probe.is_connected(kManagerA); }, 8s));
}

TEST_F(TlsTransportTest, LocalPauseDoesNotMakePeerUnresponsive) {
  ASSERT_TRUE(connect_nodes(dialer_, acceptor_));
  std::this_thread::sleep_for(2s);
  EXPECT_FALSE(run_until(
      [&] { return !dialer_.is_responsive(kManagerB) || !acceptor_.is_responsive(kManagerA); },
      1500ms));
}

TEST_F(TlsTransportTest, DetectsOneWayPartitionOnBothSidesAndRedials) {
  std::vector<std::unique_ptr<TcpStream>> streams;
  const TcpStream* blocked_source = nullptr;
  const auto start_relay = [&](TcpStream& source, TcpStream& target) {
    source.start({.on_data = [&](std::string_view input) {
      if (&source != blocked_source) target.write(input);
      return input.size();
    }});
  };
  const auto proxy = listen_tcp(loop_, kAnyPort, [&](std::unique_ptr<TcpStream> stream) {
    TcpStream& downstream = *streams.emplace_back(std::move(stream));
    TcpStream& upstream = *streams.emplace_back(connect_tcp(loop_, acceptor_.get_address()));
    start_relay(downstream, upstream);
    start_relay(upstream, downstream);
  });
  dialer_.transport->set_peers({{kManagerB, proxy.value()->get_endpoint()}});
  acceptor_.transport->set_peers({{kManagerA, dialer_.get_address()}});
  ASSERT_TRUE(wait_until_connected(dialer_, acceptor_));

  blocked_source = streams.back().get();  // The acceptor still receives every heartbeat.
  ASSERT_TRUE(run_until(
      [&] { return !dialer_.is_responsive(kManagerB) && !acceptor_.is_responsive(kManagerA); }));
  EXPECT_TRUE(acceptor_.is_connected(kManagerA));
  // On a busy host, a growing overload allowance can make the old connection responsive again.
  ASSERT_TRUE(run_until([&] { return dialer_.connection_changes.size() > 1; }));
  ASSERT_TRUE(wait_until_connected(dialer_, acceptor_));
  EXPECT_EQ(dialer_.get_last_error(), "heartbeat timeout");
  EXPECT_THAT(acceptor_.connection_changes, ElementsAre(true, false, true));
}

TEST_F(TlsTransportTest, ReconnectsToRestartedPeer) {
  ASSERT_TRUE(connect_nodes(dialer_, acceptor_));
  const Endpoint address = acceptor_.get_address();
  acceptor_.transport.reset();
  ASSERT_TRUE(run_until([&] { return dialer_.get_last_error().ends_with("Connection refused"); }));
  TestNode& restarted = start_node(kManagerB, address);
  restarted.transport->set_peers({{kManagerA, dialer_.get_address()}});
  ASSERT_TRUE(wait_until_connected(dialer_, restarted));
  EXPECT_THAT(dialer_.connection_changes, ElementsAre(true, false, true));
}

TEST_F(TlsTransportTest, NewConnectionReplacesThatOfCrashedHost) {
  ASSERT_TRUE(connect_nodes(dialer_, acceptor_));
  std::erase(running_loops_, &dialer_.loop);
  set_as_peers(start_node(kManagerA), acceptor_);
  ASSERT_TRUE(run_until([&] { return acceptor_.connection_changes.size() == 3; }));
  EXPECT_EQ(acceptor_.get_last_error(), "the peer opened a new connection");
}

TEST_F(TlsTransportTest, MessageHandlerMayRemoveItsSender) {
  ASSERT_TRUE(connect_nodes(dialer_, acceptor_));
  int message_count = 0;
  acceptor_.transport->set_handler(wire::Envelope::kDelegation, [&](const NodeId&, auto&) {
    ++message_count;
    acceptor_.transport->set_peers({});
  });
  for (int id = 0; id < 3; ++id) dialer_.transport->send(kManagerB, make_delegation(id));
  ASSERT_TRUE(run_until([&] { return !dialer_.is_connected(kManagerB); }));
  EXPECT_EQ(message_count, 1);
}

TEST_F(TlsTransportTest, IdleConnectionsAreBoundedAndDoNotExcludePeer) {
  std::vector<std::unique_ptr<TcpStream>> streams;
  int closed_count = 0;
  for (int index = 0; index < 200; ++index) {
    streams.push_back(connect_tcp(loop_, acceptor_.get_address()));
    streams.back()->start({.on_closed = [&](const Error&) { ++closed_count; }});
  }
  ASSERT_TRUE(run_until([&] { return closed_count >= 72; }));
  EXPECT_EQ(closed_count, 72);
  EXPECT_TRUE(connect_nodes(dialer_, acceptor_));
}

TEST_F(TlsTransportTest, RefusesHandshakesOverTheRateLimitAndRecovers) {
  const CounterWatcher refused_handshakes("rpc_refused_handshakes_total");
  const double initial_count = metrics_.refused_handshakes.Value();
  for (int round = 0; metrics_.refused_handshakes.Value() == initial_count; ++round) {
    ASSERT_LT(round, 30);
    std::array<std::unique_ptr<TcpStream>, 100> streams;
    size_t connected_count = 0;
    for (auto& stream : streams) {
      stream = connect_tcp(loop_, acceptor_.get_address());
      stream->start({.on_connected = [&] { ++connected_count; }});
    }
    ASSERT_TRUE(run_until([&] { return connected_count == streams.size(); }));
    run_for(50ms);
  }
  EXPECT_TRUE(connect_nodes(dialer_, acceptor_));
  EXPECT_GT(refused_handshakes.get_increase(), 0);
}

TEST_F(TlsTransportTest, BoundsAllQueuesTogetherAndKeepsAReserveForEachPeer) {
  PeerAddresses peers = {{kManagerB, acceptor_.get_address()}};
  acceptor_.transport->set_peers({{kManagerA, dialer_.get_address()}});
  std::vector<NodeId> frozen_peers;
  for (int index = 0; index < 16; ++index) {
    const NodeId& probe =
        frozen_peers.emplace_back(NodeId{kAsnA, Role::kProbe, std::to_string(index)});
    peers[probe] = start_node(probe).get_address();
  }
  dialer_.transport->set_peers(peers);
  ASSERT_TRUE(run_until([&] { return dialer_.connection_changes.size() == peers.size(); }));
  running_loops_ = {&dialer_.loop, &acceptor_.loop};

  const wire::Envelope message = make_delegation(1, 1 << 20);
  size_t accepted_mib = 0;
  for (const NodeId& peer : frozen_peers) {
    while (dialer_.transport->send(peer, message)) ++accepted_mib;
  }
  EXPECT_GE(accepted_mib, 256);
  EXPECT_LT(accepted_mib, 400);  // Socket buffers hold some. The limits per peer sum to 512 MiB.
  ASSERT_TRUE(dialer_.transport->send(kManagerB, make_delegation(1)));
  EXPECT_TRUE(run_until([&] { return !acceptor_.messages.empty(); }));
}

TEST_F(TlsTransportTest, OverloadedReplicaStaysResponsiveForItsAllowance) {
  TestNode& replica = start_node(NodeId{kAsnA, Role::kManager, "1"});
  ASSERT_TRUE(connect_nodes(dialer_, replica));
  run_late_timer(replica.loop);
  run_late_timer(replica.loop);
  ASSERT_TRUE(run_until([&] {
    return dialer_.transport->get_peer_status(replica.get_id())->overload_allowance == 4s;
  }));
  std::erase(running_loops_, &replica.loop);
  const auto is_unresponsive = [&] { return !dialer_.is_responsive(replica.get_id()); };
  EXPECT_FALSE(run_until(is_unresponsive, 2s));
  EXPECT_TRUE(run_until(is_unresponsive));
}

TEST_F(TlsTransportTest, OverloadedManagerSendsFewerHeartbeatsToNeighbor) {
  ASSERT_TRUE(connect_nodes(dialer_, acceptor_));
  std::erase(running_loops_, &dialer_.loop);
  const double initial_write_count = metrics_.writes.Value();
  const TimePoint start_time = loop_.now();
  while (loop_.now() - start_time < 3s) {
    run_late_timer(dialer_.loop);
    run_for(5ms);
  }
  EXPECT_LE(metrics_.writes.Value() - initial_write_count,
            2 * ((loop_.now() - start_time) / 1500ms + 2));
  EXPECT_TRUE(acceptor_.is_responsive(kManagerA));
}

TEST_F(TlsTransportTest, LargeAllianceSendsFewerHeartbeatsAndStillDetectsAFrozenNeighbor) {
  dialer_.transport->set_member_count(1000);
  ASSERT_TRUE(connect_nodes(dialer_, acceptor_));
  run_for(1s);
  const double initial_write_count = metrics_.writes.Value();
  const TimePoint start_time = loop_.now();
  EXPECT_FALSE(run_until(
      [&] { return !dialer_.is_responsive(kManagerB) || !acceptor_.is_responsive(kManagerA); },
      4s));
  EXPECT_LE(metrics_.writes.Value() - initial_write_count,
            2 * ((loop_.now() - start_time) / 2s + 1));
  std::erase(running_loops_, &dialer_.loop);
  EXPECT_TRUE(run_until([&] { return !acceptor_.is_responsive(kManagerA); }));
}

TEST_F(TlsTransportTest, DialsTheNewAddressOfAProbeWhosePreviousProcessStillRuns) {
  TestNode& previous = start_node(kProbeA);
  TestNode& moved = start_node(kProbeA);
  ASSERT_TRUE(connect_nodes(dialer_, previous));
  set_as_peers(dialer_, previous);
  EXPECT_THAT(dialer_.connection_changes, ElementsAre(true));
  ASSERT_TRUE(connect_nodes(dialer_, moved));
  EXPECT_TRUE(run_until([&] { return !previous.is_connected(kManagerA); }));
}

}  // namespace
}  // namespace bifrost
