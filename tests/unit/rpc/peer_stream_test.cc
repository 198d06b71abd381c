// PeerStreams on a simulated path whose TCP connection can stall and whose datagrams can be lost.
#include "rpc/peer_stream.h"

#include <gmock/gmock.h>

#include <random>

#include "tests/support/simulated_loop.h"

namespace bifrost {
namespace {

constexpr Duration kOneWayDelay = 20ms;
const std::string kTestConnectionId(kConnectionIdBytes, 'i');

// Delivers after kOneWayDelay, except what is written while it is stalled.
class StallingTcpStream final : public TcpStream {
 public:
  explicit StallingTcpStream(SimulatedLoop& loop) : loop_(loop) {}

  void start(Handlers stream_handlers) override { handlers = std::move(stream_handlers); }
  void write(std::string_view bytes) override {
    unsent += bytes;
    undelivered_bytes_ += bytes.size();
    if (!is_stalled) send_backlog();
  }
  void send_backlog() {
    loop_.post_after(kOneWayDelay, [this, bytes = unsent] { peer->handlers.on_data(bytes); });
    loop_.post_after(2 * kOneWayDelay,
                     [this, size = unsent.size()] { undelivered_bytes_ -= size; });
    unsent.clear();
  }
  SendProgress get_send_progress() const override {
    return {.undelivered_bytes = undelivered_bytes_,
            .has_segments_in_flight = undelivered_bytes_ > 0 && !is_window_full,
            .round_trip = 2 * kOneWayDelay,
            .unsent_bytes = is_in_slow_start ? unsent.size() : 0,
            .send_age = send_age};
  }
  size_t get_queued_bytes() const override { return unsent.size(); }
  void set_reading_paused(bool /*is_paused*/) override {}
  Endpoint get_local_endpoint() const override { return {}; }
  Endpoint get_remote_endpoint() const override { return {}; }

  Handlers handlers;
  StallingTcpStream* peer = nullptr;
  std::string unsent;
  bool is_stalled = false;
  bool is_window_full = false;
  bool is_in_slow_start = false;
  Duration send_age = Duration::max();

 private:
  SimulatedLoop& loop_;
  uint64_t undelivered_bytes_ = 0;
};

class PeerStreamTest : public testing::Test {
 protected:
  struct Host {
    SocketAddress address;
    double inbound_loss = 0;
    double outbound_bps = INFINITY;  // Behind a buffer of 100 ms.
    TimePoint link_free_time = TimePoint::min();
    UdpSocket::ReceiveHandler receive_datagram;
    std::vector<std::string> sent_datagrams;
    std::unique_ptr<DatagramPort> port;
    StallingTcpStream* tcp = nullptr;
    std::unique_ptr<PeerStream> stream;
    std::string input;
    bool is_connected = false;
    std::optional<std::string> close_cause;

    size_t count_sent_bytes() const {
      size_t byte_count = 0;
      for (const std::string& datagram : sent_datagrams) byte_count += datagram.size();
      return byte_count;
    }
  };

  class LossySocket final : public UdpSocket {
   public:
    LossySocket(PeerStreamTest& test, Host& local, Host& remote)
        : test_(test), local_(local), remote_(remote) {}

    void send_datagram(const SocketAddress& destination, std::string_view payload) override {
      EXPECT_LE(payload.size(), kMaxDatagramBytes);
      local_.sent_datagrams.emplace_back(payload);
      if (destination != remote_.address ||
          std::bernoulli_distribution(remote_.inbound_loss)(test_.random_)) {
        return;
      }
      const TimePoint now = test_.loop_.now();
      if (local_.link_free_time > now + 100ms) return;
      local_.link_free_time = std::max(local_.link_free_time, now) +
                              from_seconds(8.0 * double(payload.size()) / local_.outbound_bps);
      const Duration jitter(test_.random_() % Duration(2ms).count());
      test_.loop_.post_after(local_.link_free_time - now + kOneWayDelay + jitter,
                             [&local = local_, &remote = remote_, bytes = std::string(payload)] {
                               remote.receive_datagram(local.address, bytes);
                             });
    }

   private:
    PeerStreamTest& test_;
    Host& local_;
    Host& remote_;
  };

  PeerStreamTest() {
    open_port(victim_, neighbor_);
    open_port(neighbor_, victim_);
  }

  void open_port(Host& host, Host& remote) {
    const auto bind_socket = [&](UdpSocket::ReceiveHandler on_receive) {
      host.receive_datagram = std::move(on_receive);
      return std::make_unique<LossySocket>(*this, host, remote);
    };
    const auto accept_connection = [this, &host](const SocketAddress& source,
                                                 const std::string& id) {
      start_stream(host, std::make_unique<PeerStream>(loop_, *host.port, source, id));
    };
    host.port = DatagramPort::create(loop_, bind_socket, accept_connection).value();
  }

  static void start_stream(Host& host, std::unique_ptr<PeerStream> stream) {
    host.stream = std::move(stream);
    host.stream->start(
        {.on_connected = [&host] { host.is_connected = true; },
         .on_data = [&host](std::string_view input) { host.input += input; },
         .on_closed = [&host](const Error& error) { host.close_cause = error.message; }});
  }

  void connect_by_tcp() {
    for (Host* host : {&victim_, &neighbor_}) {
      auto tcp = std::make_unique<StallingTcpStream>(loop_);
      host->tcp = tcp.get();
      start_stream(*host, std::make_unique<PeerStream>(loop_, std::move(tcp), host->port.get()));
    }
    victim_.tcp->peer = neighbor_.tcp;
    neighbor_.tcp->peer = victim_.tcp;
    victim_.stream->enable_datagrams(neighbor_.address, kTestConnectionId);
    neighbor_.stream->enable_datagrams(victim_.address, kTestConnectionId);
  }

  void dial_by_datagrams(Host& dialer, const Host& acceptor) {
    start_stream(dialer, std::make_unique<PeerStream>(loop_, *dialer.port, acceptor.address, ""));
    ASSERT_TRUE(run_until([&] { return dialer.is_connected; }, 2s));
  }

  void congest_victim(double loss) {
    victim_.inbound_loss = loss;
    victim_.tcp->is_stalled = neighbor_.tcp->is_stalled = true;
  }

  std::string write_random_bytes(Host& host, size_t size) {
    std::string bytes(size, '\0');
    std::ranges::generate(bytes, [&] { return static_cast<char>(random_()); });
    host.stream->write(bytes);
    return bytes;
  }

  bool run_until(const std::function<bool()>& condition, Duration timeout) {
    for (const TimePoint deadline = loop_.now() + timeout; !condition(); loop_.run_for(1ms)) {
      if (loop_.now() >= deadline) return false;
    }
    return true;
  }

  bool transfer_bytes(Host& sender, Host& receiver, size_t size, Duration timeout) {
    const std::string expected = receiver.input + write_random_bytes(sender, size);
    return run_until([&] { return receiver.input.size() >= expected.size(); }, timeout) &&
           receiver.input == expected;
  }

  SimulatedLoop loop_;
  std::mt19937_64 random_{1};
  Host victim_{.address = {parse_address("192.0.2.1").value(), 7000}};
  Host neighbor_{.address = {parse_address("192.0.2.2").value(), 7000}};
};

TEST_F(PeerStreamTest, HealthyStreamSendsNoDatagram) {
  connect_by_tcp();
  for (int index = 0; index < 200; ++index) {
    ASSERT_TRUE(transfer_bytes(neighbor_, victim_, 1 + random_() % 50'000, kOneWayDelay));
    loop_.run_for(1ms * (random_() % 200));
  }
  EXPECT_THAT(neighbor_.sent_datagrams, testing::IsEmpty());
}

TEST_F(PeerStreamTest, LargeWriteBypassesSlowStartOncePerQuietTime) {
  connect_by_tcp();
  neighbor_.tcp->is_stalled = neighbor_.tcp->is_in_slow_start = true;
  EXPECT_TRUE(transfer_bytes(neighbor_, victim_, 65'000, 2 * kOneWayDelay));
  neighbor_.tcp->send_backlog();
  loop_.run_for(500ms);
  EXPECT_LT(neighbor_.count_sent_bytes(), 75'000);
  EXPECT_FALSE(transfer_bytes(neighbor_, victim_, 65'000, 2 * kOneWayDelay));
}

TEST_F(PeerStreamTest, BytesThatTheKernelSentLateAreNoStall) {
  connect_by_tcp();
  ASSERT_TRUE(transfer_bytes(neighbor_, victim_, 100, kOneWayDelay));
  loop_.run_for(1s);
  neighbor_.tcp->is_stalled = true;
  neighbor_.tcp->send_age = 10ms;
  EXPECT_FALSE(transfer_bytes(neighbor_, victim_, 1000, 150ms));
  EXPECT_TRUE(run_until([&] { return victim_.input.size() == 1100; }, 150ms));
}

TEST_F(PeerStreamTest, NextPeriodicWriteDetectsAStall) {
  connect_by_tcp();
  loop_.run_for(1s);
  congest_victim(0);
  neighbor_.stream->write_periodic("a");
  loop_.run_for(500ms);
  EXPECT_THAT(neighbor_.sent_datagrams, testing::IsEmpty());
  neighbor_.stream->write_periodic("b");
  EXPECT_TRUE(run_until([&] { return victim_.input == "ab"; }, 2 * kOneWayDelay));
}

TEST_F(PeerStreamTest, FrozenPeerGetsNoDatagram) {
  connect_by_tcp();
  neighbor_.tcp->is_stalled = neighbor_.tcp->is_window_full = true;
  EXPECT_FALSE(transfer_bytes(neighbor_, victim_, 1000, 5s));
  EXPECT_THAT(neighbor_.sent_datagrams, testing::IsEmpty());
}

TEST_F(PeerStreamTest, BytesOfBothCarriersArriveOnce) {
  connect_by_tcp();
  congest_victim(0.5);
  ASSERT_TRUE(transfer_bytes(neighbor_, victim_, 30'000, 500ms));
  const std::string expected = victim_.input + write_random_bytes(neighbor_, 30'000);
  neighbor_.tcp->send_backlog();
  loop_.run_for(1s);
  EXPECT_TRUE(victim_.input == expected);
}

TEST_F(PeerStreamTest, DatagramsEndOnceTcpRecoversOnAPathWithoutLoss) {
  connect_by_tcp();
  congest_victim(0);
  ASSERT_TRUE(transfer_bytes(neighbor_, victim_, 200'000, 1s));
  neighbor_.tcp->is_stalled = false;
  neighbor_.tcp->send_backlog();
  loop_.run_for(500ms);
  neighbor_.sent_datagrams.clear();
  ASSERT_TRUE(transfer_bytes(neighbor_, victim_, 200'000, 1s));
  EXPECT_THAT(neighbor_.sent_datagrams, testing::IsEmpty());
}

TEST_F(PeerStreamTest, UnansweredDatagramsHaveALowRate) {
  connect_by_tcp();
  congest_victim(1);
  write_random_bytes(neighbor_, 1 << 20);
  loop_.run_for(1s);
  EXPECT_LT(neighbor_.sent_datagrams.size(), 800);
}

class PeerStreamLossTest : public PeerStreamTest, public testing::WithParamInterface<double> {};

TEST_P(PeerStreamLossTest, DeliversPromptlyInBothDirections) {
  connect_by_tcp();
  congest_victim(GetParam());
  for (int index = 0; index < 100; ++index) {
    ASSERT_TRUE(transfer_bytes(victim_, neighbor_, 100'000, index == 0 ? 400ms : 100ms)) << index;
    ASSERT_TRUE(transfer_bytes(neighbor_, victim_, 10'000, index == 0 ? 800ms : 400ms)) << index;
    loop_.run_for(100ms);
  }
  // At least 1 / (1 - loss) copies are needed.
  EXPECT_LT(neighbor_.count_sent_bytes(), 6 * victim_.input.size() / (1 - GetParam()));
  EXPECT_LT(victim_.count_sent_bytes(), 2 * neighbor_.input.size());
}

TEST_P(PeerStreamLossTest, ConnectsWithoutTcp) {
  victim_.inbound_loss = GetParam();
  for (const auto& [dialer, acceptor] : {std::pair(&victim_, &neighbor_), {&neighbor_, &victim_}}) {
    dialer->is_connected = false;
    dial_by_datagrams(*dialer, *acceptor);
    ASSERT_TRUE(transfer_bytes(*dialer, *acceptor, 300, 1s));
    ASSERT_TRUE(transfer_bytes(*acceptor, *dialer, 1500, 1s));
    dialer->stream.reset();
    acceptor->stream.reset();
    loop_.run_for(1s);
  }
}

INSTANTIATE_TEST_SUITE_P(Losses, PeerStreamLossTest, testing::Values(0, 0.5, 0.9));

TEST_F(PeerStreamTest, CopiesLeaveASlowLinkToTheStream) {
  connect_by_tcp();
  congest_victim(0);
  victim_.outbound_bps = 4e6;
  for (int index = 0; index < 50; ++index) {
    write_random_bytes(victim_, 120'000);  // 60% of the link.
    loop_.run_for(400ms);
  }
  loop_.run_for(1s);
  EXPECT_EQ(neighbor_.input.size(), 50 * 120'000);
  EXPECT_LT(victim_.count_sent_bytes(), 21 * 4e6 / 8);
}

TEST_F(PeerStreamTest, SlowLinkWithLossStillDeliversAndAFastOneRegainsItsRate) {
  connect_by_tcp();
  congest_victim(0);
  neighbor_.outbound_bps = 4e6;
  ASSERT_TRUE(transfer_bytes(neighbor_, victim_, 200'000, 2s));
  victim_.inbound_loss = 0.9;
  for (int index = 0; index < 20; ++index)
    ASSERT_TRUE(transfer_bytes(neighbor_, victim_, 10'000, 2s)) << index;
  neighbor_.outbound_bps = INFINITY;
  victim_.inbound_loss = 0;
  ASSERT_TRUE(transfer_bytes(neighbor_, victim_, 500'000, 2s));
  EXPECT_TRUE(transfer_bytes(neighbor_, victim_, 2'000'000, 1200ms));
}

TEST_F(PeerStreamTest, ProbedSlowPathLeavesShortStallsToTcp) {
  connect_by_tcp();
  victim_.outbound_bps = 2e6;
  for (const Host* host : {&victim_, &neighbor_}) host->stream->schedule_capacity_probe();
  loop_.run_for(2s);
  congest_victim(0);
  EXPECT_TRUE(transfer_bytes(neighbor_, victim_, 1000, 300ms));
  EXPECT_FALSE(transfer_bytes(victim_, neighbor_, 1000, 800ms));
  EXPECT_TRUE(run_until([&] { return neighbor_.input.size() == 1000; }, 600ms));
}

TEST(SlowPathRegistryTest, UnmeasuredPathIsSlowUnlessAnotherIsFast) {
  SlowPathRegistry registry;
  const TimePoint now(1h);
  EXPECT_EQ(registry.get_default_capacity_bps(now), 0);
  registry.record_capacity(4'000'000, now);
  EXPECT_EQ(registry.get_default_capacity_bps(now + 1min), 4'000'000);
  EXPECT_EQ(registry.get_default_capacity_bps(now + 1h), 0);
  registry.record_capacity(0, now);
  EXPECT_EQ(registry.get_default_capacity_bps(now), 0);
}

TEST(SlowPathRegistryTest, CountsEachRecentSenderOnce) {
  SlowPathRegistry registry;
  const TimePoint now(1h);
  std::vector counted_times(2, TimePoint::min());
  EXPECT_EQ(registry.count_sender(counted_times[0], now), 1);
  EXPECT_EQ(registry.count_sender(counted_times[1], now), 2);
  EXPECT_EQ(registry.count_sender(counted_times[0], now + 500ms), 2);
  EXPECT_EQ(registry.count_sender(counted_times[0], now + 1500ms), 2);
  EXPECT_EQ(registry.count_sender(counted_times[0], now + 2500ms), 1);
}

TEST_F(PeerStreamTest, RateIsBounded) {
  connect_by_tcp();
  congest_victim(0.9);
  write_random_bytes(neighbor_, 20 << 20);
  loop_.run_for(5s);
  EXPECT_LT(8 * neighbor_.count_sent_bytes(), 5 * 22e6);
  EXPECT_GT(victim_.input.size(), 400'000);
}

TEST_F(PeerStreamTest, DeliversOutboundWithoutAnyAcknowledgment) {
  connect_by_tcp();
  congest_victim(1);
  neighbor_.inbound_loss = 0.05;
  ASSERT_TRUE(transfer_bytes(victim_, neighbor_, 2 * ReassemblyBuffer::kWindowBytes, 10s));
  victim_.tcp->handlers.on_closed({ErrorCode::kTimeout, "cannot read: Connection timed out"});
  for (int index = 0; index < 30; ++index) {
    loop_.run_for(10s);
    ASSERT_TRUE(transfer_bytes(victim_, neighbor_, 2000, 1s)) << index;
  }
  EXPECT_FALSE(victim_.close_cause);
  EXPECT_LT(victim_.count_sent_bytes(), 12 * neighbor_.input.size());
}

TEST_F(PeerStreamTest, AsksForANewConnectionOnlyAfterTheLoss) {
  connect_by_tcp();
  congest_victim(0.9);
  const auto exchange_messages = [&](int count) {
    for (int index = 0; index < count; ++index) {
      ASSERT_TRUE(transfer_bytes(neighbor_, victim_, 3000, 1s));
      ASSERT_TRUE(transfer_bytes(victim_, neighbor_, 3000, 1s));
      loop_.run_for(200ms);
    }
  };
  exchange_messages(60);
  const size_t backlog_bytes = neighbor_.tcp->unsent.size();
  EXPECT_FALSE(victim_.stream->needs_new_connection());
  EXPECT_FALSE(neighbor_.stream->needs_new_connection());
  victim_.inbound_loss = 0;
  exchange_messages(60);
  EXPECT_TRUE(victim_.stream->needs_new_connection());
  EXPECT_TRUE(neighbor_.stream->needs_new_connection());
  EXPECT_EQ(neighbor_.tcp->unsent.size(), backlog_bytes);
}

TEST_F(PeerStreamTest, RestartedPeerResetsTheStream) {
  dial_by_datagrams(victim_, neighbor_);
  ASSERT_TRUE(transfer_bytes(victim_, neighbor_, 300, 1s));
  victim_.stream->set_authenticated();
  victim_.inbound_loss = 1;
  neighbor_.stream = nullptr;
  open_port(neighbor_, victim_);
  victim_.inbound_loss = 0;
  write_random_bytes(victim_, 100);
  loop_.run_for(200ms);
  EXPECT_EQ(victim_.close_cause, "connection reset by the peer");
}

TEST_F(PeerStreamTest, UnauthenticatedDialerGetsNoMoreThanItSends) {
  dial_by_datagrams(victim_, neighbor_);
  ASSERT_TRUE(transfer_bytes(victim_, neighbor_, 300, 1s));
  write_random_bytes(neighbor_, 100'000);
  victim_.inbound_loss = 1;
  loop_.run_for(100ms);
  neighbor_.inbound_loss = 1;
  loop_.run_for(100ms);
  EXPECT_LE(neighbor_.sent_datagrams.size(), victim_.sent_datagrams.size());
  neighbor_.sent_datagrams.clear();
  loop_.run_for(5s);
  EXPECT_THAT(neighbor_.sent_datagrams, testing::IsEmpty());
}

TEST_F(PeerStreamTest, DatagramFromAnotherAddressOpensNoConnectionAndGetsNoLargerReply) {
  dial_by_datagrams(victim_, neighbor_);
  neighbor_.inbound_loss = 1;
  write_random_bytes(victim_, 300);
  loop_.run_for(10ms);
  ASSERT_EQ(neighbor_.stream, nullptr);
  const SocketAddress other_address{parse_address("192.0.2.3").value(), 7000};
  for (const std::string& datagram : victim_.sent_datagrams) {
    for (const size_t size : {datagram.size(), size_t(2 + kConnectionIdBytes), size_t(5)}) {
      neighbor_.sent_datagrams.clear();
      neighbor_.receive_datagram(other_address, datagram.substr(0, size));
      EXPECT_LE(neighbor_.count_sent_bytes(), size);
    }
  }
  EXPECT_EQ(neighbor_.stream, nullptr);
  neighbor_.receive_datagram(victim_.address, victim_.sent_datagrams.back());
  EXPECT_NE(neighbor_.stream, nullptr);
}

TEST(ReassemblyBufferTest, BoundsWhatItHolds) {
  ReassemblyBuffer buffer;
  std::string storage;
  buffer.add_piece(ReassemblyBuffer::kWindowBytes, "x", storage);
  buffer.add_piece(UINT64_MAX, "x", storage);
  EXPECT_THAT(buffer.list_ranges(SIZE_MAX), testing::IsEmpty());
  for (uint64_t offset = 2; offset < 10'000; offset += 2) buffer.add_piece(offset, "b", storage);
  EXPECT_EQ(buffer.list_ranges(SIZE_MAX).size(), ReassemblyBuffer::kMaxPieceCount);
  EXPECT_EQ(buffer.add_piece(0, "aa", storage), "aab");
  EXPECT_EQ(buffer.add_piece(1, "abc", storage), "cb");
}

}  // namespace
}  // namespace bifrost
