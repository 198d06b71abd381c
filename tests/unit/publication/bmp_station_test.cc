#include "publication/bmp_station.h"

#include "tests/unit/publication/bmp_encoding.h"
#include "tests/unit/publication/publication_fixture.h"

namespace bifrost {
namespace {

// The station of manager 1 has real sockets, and its exchange runs on simulated time.
class BmpStationTest : public PublicationTest {
 protected:
  static constexpr const char* kSource = "bmp/127.0.0.1";

  BmpStationTest() {
    connect_chain({1, 11});
    // No other test takes a port of this address.
    const Endpoint listen =
        listen_tcp(socket_loop_, {"127.0.11.19", 0}, nullptr).value()->get_endpoint();
    const auto run_inline = [this](const auto& work, const auto& on_done) {
      ++table_read_count_;
      work();
      on_done();
    };
    station_.emplace(
        socket_loop_, run_inline,
        BmpConfig{listen, {parse_address("127.0.0.1").value()}, {.origins = {{65001}}}},
        get_node(1).holder, get_node(1).exchange);
    EXPECT_TRUE(station_->start_listening());
    router_ = connect_tcp(socket_loop_, listen);
    router_->start({});
  }

  void run_until_published(Duration timeout) {
    const TimePoint deadline = socket_loop_.now() + timeout;
    for (const int count = table_read_count_;
         table_read_count_ == count && socket_loop_.now() < deadline;) {
      const Timer timer = socket_loop_.schedule(1ms, [this] { socket_loop_.stop(); });
      socket_loop_.run();
    }
    loop_.run_for(3s);
  }
  void publish_table(uint32_t number, uint64_t time_us, const std::vector<std::string>& prefixes) {
    ASSERT_TRUE(get_node(number).exchange.publish_prefixes(
        kSource, time_us, split_into_chunks(parse_prefixes(prefixes))));
  }
  std::vector<Prefix> list_published() {
    const Publication* publication = get_node(11).exchange.find_own_publication(kSource);
    return publication != nullptr ? join_chunks(publication->chunks) : std::vector<Prefix>();
  }

  const std::string announcement_ =
      encode_bmp(BmpMessageType::kRouteMonitoring, encode_update("", kPathFrom65001, "180a0101"));
  AsioLoop socket_loop_;
  int table_read_count_ = 0;
  std::optional<BmpStation> station_;
  std::unique_ptr<TcpStream> router_;
};

TEST_F(BmpStationTest, SilentSessionDoesNotReplaceAnotherReplicasPublication) {
  router_->write(announcement_);
  run_until_published(30s);
  ASSERT_EQ(list_published(), parse_prefixes({"10.1.1.0/24"}));
  const std::vector<Prefix> later_table = parse_prefixes({"10.1.2.0/24"});
  ASSERT_TRUE(get_node(11).exchange.publish_prefixes(kSource, 1, split_into_chunks(later_table)));
  loop_.run_for(3s);
  run_until_published(1200ms);  // Longer than the interval between publications.
  EXPECT_EQ(list_published(), later_table);
}

TEST_F(BmpStationTest, EndedSessionDoesNotReplaceAnotherReplicasPublication) {
  const std::vector<Prefix> later_table = parse_prefixes({"10.1.2.0/24"});
  ASSERT_TRUE(get_node(11).exchange.publish_prefixes(kSource, 1, split_into_chunks(later_table)));
  loop_.run_for(3s);
  router_->write(announcement_ + encode_bmp(BmpMessageType::kTermination, ""));
  run_until_published(1200ms);
  EXPECT_EQ(list_published(), later_table);
}

TEST_F(BmpStationTest, LastAnnouncementOfASessionIsPublished) {
  router_->write(announcement_ + encode_bmp(BmpMessageType::kTermination, ""));
  run_until_published(30s);
  EXPECT_EQ(list_published(), parse_prefixes({"10.1.1.0/24"}));
}

TEST_F(BmpStationTest, PeerDownBeforeATerminationWithdrawsNothing) {
  router_->write(announcement_);
  run_until_published(30s);
  router_->write(encode_bmp(BmpMessageType::kPeerDown, "\x04") +
                 encode_bmp(BmpMessageType::kTermination, ""));
  run_until_published(1200ms);
  EXPECT_EQ(list_published(), parse_prefixes({"10.1.1.0/24"}));
}

TEST_F(BmpStationTest, PartialTableDoesNotReplaceAPublicationThatIsInTransit) {
  publish_table(1, 10, {"10.1.2.0/24"});
  loop_.run_for(3s);
  publish_table(11, 20, {"10.1.1.0/24"});
  router_->write(announcement_);
  run_until_published(30s);
  EXPECT_EQ(list_published(), parse_prefixes({"10.1.1.0/24"}));
}

TEST_F(BmpStationTest, EndedSessionDoesNotReplaceAPublicationThatIsInTransit) {
  publish_table(1, 10, {"10.1.2.0/24"});
  loop_.run_for(3s);
  publish_table(11, 20, {"10.1.3.0/24"});
  router_->write(announcement_ + encode_bmp(BmpMessageType::kTermination, ""));
  run_until_published(1200ms);
  EXPECT_EQ(list_published(), parse_prefixes({"10.1.3.0/24"}));
}

TEST_F(BmpStationTest, PartialTableKeepsAnotherReplicasPrefixesInEveryPublication) {
  router_->write(announcement_);
  run_until_published(30s);
  publish_table(11, 20, {"10.1.1.0/24", "10.1.2.0/24"});
  loop_.run_for(3s);
  for (const char* nlri : {"180a0103", "180a0104"}) {
    router_->write(
        encode_bmp(BmpMessageType::kRouteMonitoring, encode_update("", kPathFrom65001, nlri)));
    run_until_published(30s);
  }
  EXPECT_EQ(list_published(),
            parse_prefixes({"10.1.1.0/24", "10.1.2.0/24", "10.1.3.0/24", "10.1.4.0/24"}));
}

TEST_F(BmpStationTest, PrefixThatIsNotAnnouncedAgainIsWithdrawnDespiteInfrequentUpdates) {
  publish_table(1, 10, {"10.1.1.0/24", "10.1.2.0/24"});
  router_->write(announcement_);
  run_until_published(30s);
  ASSERT_EQ(list_published(), parse_prefixes({"10.1.1.0/24", "10.1.2.0/24"}));
  for (int index = 0; index < 30 && table_read_count_ == 1; ++index) {
    router_->write(encode_bmp(BmpMessageType::kRouteMonitoring,
                              encode_update("", kPathFrom65002, "18090001"), 2));
    run_until_published(1s);
  }
  EXPECT_EQ(list_published(), parse_prefixes({"10.1.1.0/24"}));
}

TEST_F(BmpStationTest, CompleteTableThatEqualsItsAmendmentSupersedesAnOlderPublication) {
  router_->write(announcement_);
  run_until_published(30s);  // The amendment.
  run_until_published(30s);  // The transfer's end.
  const Publication* publication = get_node(11).exchange.find_own_publication(kSource);
  ASSERT_NE(publication, nullptr);
  EXPECT_GT(publication->content.time_us(),
            (socket_loop_.wall_now() - 1h).time_since_epoch() / 1us);
  EXPECT_EQ(list_published(), parse_prefixes({"10.1.1.0/24"}));
}

}  // namespace
}  // namespace bifrost
