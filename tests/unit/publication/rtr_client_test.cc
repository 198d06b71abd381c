#include "publication/rtr_client.h"

#include <gmock/gmock.h>

#include "common/recent_warnings.h"
#include "packet/byte_order.h"
#include "tests/support/simulated_loop.h"
#include "tests/support/temporary_directory.h"

namespace bifrost {
namespace {

using testing::Contains;
using testing::ElementsAre;
using testing::HasSubstr;

std::string encode_u32(uint32_t value) {
  std::array<uint8_t, 4> bytes{};
  store_big_u32(bytes.data(), value);
  return std::string(to_string_view(bytes));
}

// Answers every query with its table, or with the changes since its previous answer.
class MockCache {
 public:
  explicit MockCache(SimulatedLoop& loop) : loop_(loop) {}

  std::unique_ptr<TcpStream> accept_connection() { return std::make_unique<Stream>(*this); }

  void close_connection() {
    if (const auto on_closed = handlers_.on_closed) on_closed({ErrorCode::kUnavailable, "closed"});
  }

  void set_running(bool is_running) {
    is_running_ = is_running;
    close_connection();
  }

  void send_notification() { send_bytes(encode_pdu(0, encode_u32(0))); }

  std::string encode_pdu(uint8_t type, const std::string& body = "") const {
    return std::string{char(version), char(type), 0, 7} + encode_u32(8 + body.size()) + body;
  }

  std::string encode_prefix(const std::string& text, bool is_announced = true) const {
    const Prefix prefix = parse_prefix(text).value();
    const char length = char(prefix.length);
    return encode_pdu(prefix.address.is_ipv6 ? 6 : 4,
                      std::string{char(is_announced), length, length, 0} +
                          std::string(to_string_view(prefix.address.get_bytes())) +
                          encode_u32(64512));
  }

  std::set<std::string> prefixes;
  uint8_t version = 1;  // It closes the connection after a query with a higher one.
  std::string extra_pdus;
  bool is_silent = false;
  bool breaks_transfers = false;
  bool has_lost_history = false;

 private:
  class Stream final : public TcpStream {
   public:
    explicit Stream(MockCache& cache) : cache_(cache) {}
    ~Stream() override { cache_.handlers_ = {}; }

    void start(Handlers handlers) override { cache_.handlers_ = std::move(handlers); }
    void write(std::string_view bytes) override {
      timer_ = cache_.loop_.schedule(
          1ms, [&cache = cache_, query = std::string(bytes)] { cache.answer_query(query); });
    }
    size_t get_queued_bytes() const override { return 0; }
    void set_reading_paused(bool) override {}
    Endpoint get_local_endpoint() const override { return {}; }
    Endpoint get_remote_endpoint() const override { return {}; }

   private:
    MockCache& cache_;
    Timer timer_;
  };

  void answer_query(const std::string& query) {
    if (is_silent) return;
    if (!is_running_ || uint8_t(query[0]) > version) return close_connection();
    const uint8_t max_version = std::exchange(version, query[0]);
    const bool is_reset = query[1] == 2;
    if (is_reset) sent_prefixes_.clear();
    std::string answer = encode_pdu(3) + extra_pdus;
    for (const std::string& prefix : sent_prefixes_) {
      if (!prefixes.contains(prefix)) answer += encode_prefix(prefix, /*is_announced=*/false);
    }
    for (const std::string& prefix : prefixes) {
      if (!sent_prefixes_.contains(prefix)) answer += encode_prefix(prefix);
    }
    sent_prefixes_ = prefixes;
    if (!breaks_transfers) answer += encode_pdu(7, std::string(version == 0 ? 4 : 16, '\1'));
    if (!is_reset && has_lost_history) answer = encode_pdu(8);
    version = max_version;
    send_bytes(answer);
    if (breaks_transfers) close_connection();
  }

  // Sends one byte at a time.
  void send_bytes(const std::string& bytes) {
    std::string input;
    for (const char byte : bytes) {
      input.push_back(byte);
      if (const auto on_data = handlers_.on_data) input.erase(0, on_data(input));
    }
  }

  SimulatedLoop& loop_;
  TcpStream::Handlers handlers_;
  bool is_running_ = true;
  std::set<std::string> sent_prefixes_;
};

class RtrClientTest : public testing::Test {
 protected:
  RtrClientTest() {
    preferred_.prefixes = {"198.19.1.0/24", "2001:db8::/32"};
    backup_.prefixes = {"198.19.2.0/24"};
  }
  ~RtrClientTest() override { clear_warning("rpki"); }

  void start_client(bool has_backup) {
    RpkiConfig config{.caches = {{"preferred", 323}}};
    if (has_backup) config.caches.push_back({"backup", 323});
    const auto connect = [this](const Endpoint& cache) {
      return (cache.host == "backup" ? backup_ : preferred_).accept_connection();
    };
    client_.emplace(
        RtrEnvironment{loop_, std::bind_front(&SimulatedLoop::run_blocking, &loop_), connect},
        config, directory_.get_path() / "roas");
    client_->start(nullptr);
    loop_.run_for(5s);
  }

  std::vector<std::string> list_prefixes() const {
    std::vector<std::string> prefixes;
    for (const auto& [asn, roas] : client_->get_roas() ? *client_->get_roas() : RoaTable()) {
      for (const Roa& roa : roas) prefixes.push_back(to_string(roa.prefix));
    }
    return prefixes;
  }

  TemporaryDirectory directory_;
  SimulatedLoop loop_;
  MockCache preferred_{loop_};
  MockCache backup_{loop_};
  std::optional<RtrClient> client_;
};

TEST_F(RtrClientTest, AppliesChangesAfterANotificationAndACacheReset) {
  start_client(/*has_backup=*/false);
  EXPECT_THAT(list_prefixes(), ElementsAre("198.19.1.0/24", "2001:db8::/32"));
  for (const char* prefix : {"198.19.3.0/24", "198.19.4.0/24"}) {
    preferred_.prefixes = {prefix, "2001:db8::/32"};
    preferred_.send_notification();
    loop_.run_for(100ms);
    EXPECT_THAT(list_prefixes(), ElementsAre(prefix, "2001:db8::/32"));
    preferred_.has_lost_history = true;
  }
}

TEST_F(RtrClientTest, UsesTheBackupInEveryOutageOfThePreferredCache) {
  start_client(/*has_backup=*/true);
  for (int index = 0; index < 3; ++index) {
    preferred_.set_running(false);
    EXPECT_THAT(list_prefixes(), ElementsAre("198.19.2.0/24"));
    loop_.run_for(10s);
    preferred_.set_running(true);
    loop_.run_for(5s);
    EXPECT_EQ(client_->get_status().connected_cache.value().host, "preferred");
  }
}

TEST_F(RtrClientTest, InterruptedTransferAppliesNothingAndBlocksNoLaterOne) {
  start_client(/*has_backup=*/false);
  preferred_.prefixes = {"198.19.3.0/24"};
  preferred_.breaks_transfers = true;
  loop_.run_for(30s);
  EXPECT_THAT(list_prefixes(), ElementsAre("198.19.1.0/24", "2001:db8::/32"));
  preferred_.breaks_transfers = false;
  loop_.run_for(3s);
  EXPECT_THAT(list_prefixes(), ElementsAre("198.19.3.0/24"));
}

TEST_F(RtrClientTest, RefusesATransferWithAnInvalidPrefixLength) {
  preferred_.extra_pdus = preferred_.encode_prefix("2001:db8::/32");
  preferred_.extra_pdus[9] = preferred_.extra_pdus[10] = char(200);
  start_client(/*has_backup=*/false);
  EXPECT_EQ(client_->get_roas(), nullptr);
  EXPECT_THAT(list_recent_warnings(), Contains(HasSubstr("a prefix has length 200")));
}

TEST_F(RtrClientTest, ReportsASilentCacheAndKeepsItsDataUntilItExpires) {
  start_client(/*has_backup=*/false);
  preferred_.is_silent = true;
  loop_.run_for(25s);
  EXPECT_EQ(client_->get_status().connected_cache, std::nullopt);
  EXPECT_THAT(list_recent_warnings(), Contains(HasSubstr("timed out")));
  start_client(/*has_backup=*/false);
  EXPECT_EQ(client_->get_status().roa_count, 2);
  loop_.run_for(2h);
  EXPECT_EQ(client_->get_roas(), nullptr);
}

TEST_F(RtrClientTest, EmptyTableWithdrawsNothing) {
  start_client(/*has_backup=*/true);
  preferred_.prefixes.clear();
  loop_.run_for(11s);
  EXPECT_THAT(list_prefixes(), ElementsAre("198.19.2.0/24"));
  backup_.prefixes.clear();
  loop_.run_for(11s);
  EXPECT_THAT(list_prefixes(), ElementsAre("198.19.2.0/24"));
  EXPECT_THAT(list_recent_warnings(), Contains(HasSubstr("serves no current ROA")));
}

TEST_F(RtrClientTest, FollowsACacheThatHasOnlyVersion0) {
  preferred_.version = 0;
  start_client(/*has_backup=*/false);
  EXPECT_EQ(client_->get_status().roa_count, 2);
}

TEST(RoaChangesTest, LastChangeOfARoaApplies) {
  const Roa roa{parse_prefix("198.19.1.0/24").value(), 24};
  const RoaChange announcement{{64512}, roa};
  const RoaChange withdrawal{{64512}, roa, /*is_announced=*/false};
  const RoaTable table = apply_roa_changes({}, {withdrawal, announcement, announcement});
  EXPECT_EQ(table, (RoaTable{{{64512}, {roa}}}));
  EXPECT_EQ(apply_roa_changes(table, {announcement}), table);
  EXPECT_EQ(apply_roa_changes(table, {announcement, withdrawal}), RoaTable());
}

}  // namespace
}  // namespace bifrost
