#include "api/webhook_sender.h"

#include <gmock/gmock.h>

#include <latch>

#include "common/metrics.h"

namespace bifrost {
namespace {

class FakeWebhookClient final : public HttpClient {
 public:
  using Handler = std::function<Result<HttpResponse>(const std::string& body)>;
  explicit FakeWebhookClient(Handler handler) : handler_(std::move(handler)) {}
  Result<HttpResponse> send(const HttpRequest& request) override { return handler_(request.body); }

 private:
  Handler handler_;
};

double get_dropped_notification_count() {
  return get_counter("webhook_notifications_total", "Webhook notifications by outcome.",
                     {{"outcome", "dropped"}})
      .Value();
}

Result<WebhookConfig> parse_webhook_table(const std::string& url,
                                          const std::string& settings = "") {
  const TomlTable root =
      parse_toml("[webhook]\nurl = " + quote_toml(url) + "\n" + settings, "manager.toml").value();
  const std::optional<WebhookConfig> config = read_webhook_config(root);
  BIFROST_TRY(root.finish());
  return config.value();
}

TEST(WebhookConfigTest, IsOffByDefaultAndSeparatesServerFromPath) {
  EXPECT_FALSE(read_webhook_config(parse_toml("", "manager.toml").value()));
  EXPECT_EQ(parse_webhook_table("HTTPS://[::1]:8/Hook/A?b=c")->server_url, "HTTPS://[::1]:8");
  EXPECT_EQ(parse_webhook_table("HTTPS://[::1]:8/Hook/A?b=c")->target, "/Hook/A?b=c");
  EXPECT_EQ(parse_webhook_table("http://127.0.0.1?b")->target, "/?b");
  EXPECT_EQ(parse_webhook_table("http://127.0.0.1")->target, "/");
}

TEST(WebhookConfigTest, RejectsInvalidUrlWithoutQuotingSecrets) {
  for (const char* url : {"127.0.0.1/secret", "ftp://127.0.0.1/secret", "http:///secret",
                          "http://127.0.0.1/secret\r\nA: b", "http://a:secret@127.0.0.1/"}) {
    const std::string message = parse_webhook_table(url).error().message;
    EXPECT_THAT(message, testing::HasSubstr("manager.toml:2")) << url;
    EXPECT_THAT(message, testing::Not(testing::HasSubstr("secret"))) << url;
  }
}

TEST(WebhookConfigTest, RejectsTokenThatWouldCrossTheNetworkUnencrypted) {
  const std::string token = "token_file = 'webhook.token'\n";
  for (const char* url :
       {"http://192.0.2.1/", "HTTP://chat.example:443/", "http://[2001:db8::1]"}) {
    const Result<WebhookConfig> config = parse_webhook_table(url, token);
    ASSERT_FALSE(config) << url;
    EXPECT_THAT(config.error().message, testing::HasSubstr("allow_plaintext"));
    EXPECT_TRUE(parse_webhook_table(url, token + "allow_plaintext = true")) << url;
    EXPECT_TRUE(parse_webhook_table(url)) << url;
  }
  for (const char* url : {"https://192.0.2.1/", "http://localhost/", "http://[::1]:8/"}) {
    EXPECT_TRUE(parse_webhook_table(url, token)) << url;
  }
}

TEST(WebhookSenderTest, KeepsOrderWhileReceiverIsUnavailable) {
  const double initial_drop_count = get_dropped_notification_count();
  std::vector<std::string> bodies;
  std::latch is_done(1);
  const auto handle = [&](const std::string& body) -> Result<HttpResponse> {
    bodies.push_back(body);
    if (bodies.size() == 1) return make_error(ErrorCode::kTimeout, "no response");
    if (body == "204") is_done.count_down();
    return HttpResponse{std::stoi(body)};
  };
  WebhookSender sender({.max_attempt_count = 3, .first_retry_delay = 0s},
                       std::make_unique<FakeWebhookClient>(handle));
  for (const char* status : {"200", "500", "507", "204"}) sender.enqueue(status);
  is_done.wait();
  EXPECT_THAT(bodies,
              testing::ElementsAre("200", "200", "500", "500", "500", "507", "507", "507", "204"));
  EXPECT_EQ(get_dropped_notification_count() - initial_drop_count, 2);
}

TEST(WebhookSenderTest, KeepsNotificationsInOrderThroughALongOutage) {
  for (const int status : {0, 408, 429, 502, 503, 504}) {
    int request_count = 0;
    std::vector<std::string> delivered_bodies;
    std::latch is_done(1);
    const auto handle = [&](const std::string& body) -> Result<HttpResponse> {
      if (++request_count < 5 && status == 0) return make_error(ErrorCode::kTimeout, "no response");
      if (request_count < 5) return HttpResponse{status};
      delivered_bodies.push_back(body);
      if (body == "closed") is_done.count_down();
      return HttpResponse{204};
    };
    WebhookSender sender({.max_attempt_count = 3, .first_retry_delay = 0s},
                         std::make_unique<FakeWebhookClient>(handle));
    for (const char* body : {"opened", "closed"}) sender.enqueue(body);
    is_done.wait();
    EXPECT_THAT(delivered_bodies, testing::ElementsAre("opened", "closed")) << status;
  }
}

TEST(WebhookSenderTest, NotificationsThatAlwaysGet502DoNotBlockLaterOnes) {
  const double initial_drop_count = get_dropped_notification_count();
  int request_count = 0;
  std::vector<std::string> delivered_bodies;
  std::latch is_queued(1);
  std::latch is_done(1);
  const auto handle = [&](const std::string& body) -> Result<HttpResponse> {
    is_queued.wait();
    // The limit of `request_count` ends the test if the queue is blocked.
    if (body == "502" && ++request_count < 100) return HttpResponse{502};
    if (delivered_bodies.size() == 5) return HttpResponse{204};
    delivered_bodies.push_back(body);
    if (delivered_bodies.size() == 5) is_done.count_down();
    return HttpResponse{204};
  };
  WebhookSender sender({.max_attempt_count = 3, .first_retry_delay = 0s},
                       std::make_unique<FakeWebhookClient>(handle));
  for (const char* body : {"502", "502", "1", "2", "3", "4", "5"}) sender.enqueue(body);
  is_queued.count_down();
  is_done.wait();
  EXPECT_THAT(delivered_bodies, testing::ElementsAre("1", "2", "3", "4", "5"));
  EXPECT_EQ(get_dropped_notification_count() - initial_drop_count, 1);
}

TEST(WebhookSenderTest, OutageLosesNoNotificationWhicheverRequestEndsIt) {
  for (int failure_count = 1; failure_count < 20; ++failure_count) {
    int request_count = 0;
    std::vector<std::string> delivered_bodies;
    std::latch is_queued(1);
    std::latch is_done(3);
    const auto handle = [&](const std::string& body) -> Result<HttpResponse> {
      is_queued.wait();
      if (++request_count <= failure_count) return HttpResponse{502};
      delivered_bodies.push_back(body);
      is_done.count_down();
      return HttpResponse{204};
    };
    WebhookSender sender({.max_attempt_count = 3, .first_retry_delay = 0s},
                         std::make_unique<FakeWebhookClient>(handle));
    for (const char* body : {"1", "2", "3"}) sender.enqueue(body);
    is_queued.count_down();
    is_done.wait();
    EXPECT_THAT(delivered_bodies, testing::UnorderedElementsAre("1", "2", "3")) << failure_count;
  }
}

TEST(WebhookSenderTest, WaitsForRetryAfter) {
  std::vector<TimePoint> times;
  std::latch is_done(2);
  const auto handle = [&](const std::string& /*body*/) -> Result<HttpResponse> {
    times.push_back(SystemClock().now());
    const int status = times.size() == 1 ? 429 : 200;
    is_done.count_down();
    return HttpResponse{.status = status, .headers = {{"retry-after", "1"}}};
  };
  WebhookSender sender({.first_retry_delay = 0s}, std::make_unique<FakeWebhookClient>(handle));
  sender.enqueue("{}");
  is_done.wait();
  EXPECT_GE(times.at(1) - times.at(0), 1s);
}

TEST(WebhookSenderTest, RetryAfterIsSecondsOrADateWithinABound) {
  const WallTime now(784111777s);  // Sun, 06 Nov 1994 08:49:37 GMT.
  const std::map<std::string, Duration> delays = {{"30", 30s},
                                                  {"Sun, 06 Nov 1994 08:50:07 GMT", 30s},
                                                  {"Sun, 06 Nov 1994 08:00:00 GMT", 0s},
                                                  {"Fri, 31 Dec 9999 23:59:59 GMT", 10min},
                                                  {"999999999999999999", 10min},
                                                  {"-1", 0s},
                                                  {"", 0s}};
  for (const auto& [text, delay] : delays) {
    EXPECT_EQ(get_retry_after({{"retry-after", text}}, now, 10min), delay) << text;
  }
}

TEST(WebhookSenderTest, RetriesRejectedNotificationAfterLaterOnes) {
  std::vector<std::string> bodies;
  std::latch is_queued(1);
  std::latch is_done(4);
  std::latch has_continued(1);
  const double initial_drop_count = get_dropped_notification_count();
  const auto handle = [&](const std::string& body) -> Result<HttpResponse> {
    is_queued.wait();
    bodies.push_back(body);
    (body == "200" ? has_continued : is_done).count_down();
    return HttpResponse{std::stoi(body)};
  };
  WebhookSender sender({.max_attempt_count = 3, .first_retry_delay = 0s},
                       std::make_unique<FakeWebhookClient>(handle));
  for (const char* status : {"404", "204"}) sender.enqueue(status);
  is_queued.count_down();
  is_done.wait();
  sender.enqueue("200");
  has_continued.wait();
  EXPECT_THAT(bodies, testing::ElementsAre("404", "204", "404", "404", "200"));
  EXPECT_EQ(get_dropped_notification_count() - initial_drop_count, 1);
}

TEST(WebhookSenderTest, BoundsQueueAndStopsDuringRetryDelay) {
  const double initial_drop_count = get_dropped_notification_count();
  std::latch has_failed(1);
  const auto handle = [&](const std::string&) -> Result<HttpResponse> {
    has_failed.count_down();
    return HttpResponse{500};
  };
  WebhookSender sender({.max_queue_length = 2, .first_retry_delay = 1h},
                       std::make_unique<FakeWebhookClient>(handle));
  sender.enqueue("first");
  has_failed.wait();
  for (int index = 0; index < 5; ++index) sender.enqueue("later");
  EXPECT_EQ(get_dropped_notification_count() - initial_drop_count, 3);
}

}  // namespace
}  // namespace bifrost
