#include "api/webhook_sender.h"

#include <spdlog/spdlog.h>

#include <algorithm>

#include "api/tokens.h"
#include "common/metrics.h"
#include "common/text.h"

namespace bifrost {
namespace {

constexpr Duration kWebhookTimeout = 5s;
constexpr Duration kMaxWebhookRetryDelay = 60s;
constexpr Duration kMaxWebhookRetryAfter = 10min;

Result<WebhookConfig> parse_webhook_url(std::string_view url) {
  BIFROST_ASSIGN(UrlParts parts, split_url(url));
  return WebhookConfig{std::move(parts.server_url), std::move(parts.target)};
}

prometheus::Counter& get_outcome_counter(const char* outcome) {
  return get_counter("webhook_notifications_total", "Webhook notifications by outcome.",
                     {{"outcome", outcome}});
}

// Other statuses may be caused by the notification itself.
bool is_receiver_unavailable(const Result<HttpResponse>& response) {
  return !response || response->status >= 500 || response->status == 408 || response->status == 429;
}

// These are caused by a notification only if the receiver accepts another one meanwhile.
bool is_outage(const Result<HttpResponse>& response) {
  return is_receiver_unavailable(response) &&
         (!response || response->status < 500 ||
          (response->status >= 502 && response->status <= 504));
}

bool is_delivered(const Result<HttpResponse>& response) {
  return response && response->status / 100 == 2;
}

Duration read_retry_after(const Result<HttpResponse>& response) {
  if (!response) return 0s;
  return get_retry_after(response->headers, SystemClock().wall_now(), kMaxWebhookRetryAfter);
}

bool is_throttled(const Result<HttpResponse>& response) {
  return (response && response->status == 429) || read_retry_after(response) > 0s;
}

Result<HttpResponse> post_body(HttpClient& client, const std::string& target,
                               const std::string& body) {
  return client.send(
      {"POST",
       target,
       body,
       {{"Content-Type", "application/json"}, {"User-Agent", "bifrost/" BIFROST_VERSION}}});
}

}  // namespace

std::optional<WebhookConfig> read_webhook_config(const TomlTable& root) {
  if (!root.contains("webhook")) return std::nullopt;
  const TomlTable table = root.get_table("webhook");
  WebhookConfig config = table.get("url", parse_webhook_url);
  if (table.contains("token_file")) config.token_file = table.get_path("token_file");
  if (!table.get_bool("allow_plaintext", false) && table.contains("token_file") &&
      is_remote_plaintext(config.server_url)) {
    table.reject_value("token_file",
                       "the token would cross the network unencrypted; use an https:// url, or "
                       "set allow_plaintext = true in [webhook] on a protected network");
  }
  if (table.contains("ca_file")) config.ca_file = table.get_path("ca_file");
  return config;
}

Result<std::unique_ptr<WebhookSender>> WebhookSender::create(const WebhookConfig& config) {
  HttpClientOptions options{.url = config.server_url,
                            .timeout = kWebhookTimeout,
                            .ca_file = config.ca_file,
                            .ignores_body = true};
  if (!config.token_file.empty()) {
    BIFROST_ASSIGN(options.bearer_token, read_token_file(config.token_file));
  }
  BIFROST_ASSIGN(auto client, HttpClient::create(std::move(options)));
  return std::make_unique<WebhookSender>(config, std::move(client));
}

WebhookSender::WebhookSender(WebhookConfig config, std::unique_ptr<HttpClient> client)
    : config_(std::move(config)),
      client_(std::move(client)),
      thread_([this](const std::stop_token& stop) { send_queued_bodies(stop); }) {
  // increase() misses the first increment of a counter that was not exported at 0.
  for (const char* outcome : {"delivered", "retried", "dropped"}) get_outcome_counter(outcome);
}

void WebhookSender::enqueue(std::string body) {
  const std::lock_guard lock(mutex_);
  const bool was_overflowing =
      std::exchange(is_overflowing_, queue_.size() >= config_.max_queue_length);
  if (is_overflowing_) {
    if (!was_overflowing) {
      spdlog::error("dropping webhook notifications: {} are queued", queue_.size());
    }
    return get_outcome_counter("dropped").Increment();
  }
  queue_.emplace(std::chrono::steady_clock::now(),
                 Notification{.body = std::move(body), .retry_delay = config_.first_retry_delay});
  queue_changed_.notify_one();
}

void WebhookSender::send_queued_bodies(const std::stop_token& stop) {
  std::unique_lock lock(mutex_);
  while (queue_changed_.wait(lock, stop, [this] { return !queue_.empty(); }) &&
         !stop.stop_requested()) {
    const TimePoint due_time = queue_.begin()->first;
    if (due_time > std::chrono::steady_clock::now()) {
      queue_changed_.wait_until(lock, stop, due_time,
                                [&] { return queue_.begin()->first < due_time; });
      continue;
    }
    Notification notification = std::move(queue_.extract(queue_.begin()).mapped());
    lock.unlock();
    deliver_notification(std::move(notification), stop);
    lock.lock();
  }
}

void WebhookSender::deliver_notification(Notification notification, const std::stop_token& stop) {
  int outage_attempt_count = 0;
  size_t later_index = 0;  // In `queue_`. It advances because later notifications may fail too.
  bool follows_delivery = false;
  while (!stop.stop_requested()) {
    const Result<HttpResponse> response = post_body(*client_, config_.target, notification.body);
    if (is_delivered(response)) {
      return get_outcome_counter("delivered").Increment();
    }
    const std::string cause =
        response ? fmt::format("{} answered {}", config_.server_url, response->status)
                 : response.error().message;
    Duration retry_after = read_retry_after(response);
    const bool is_rejected =
        (std::exchange(follows_delivery, false) && !is_throttled(response)) || !is_outage(response);
    std::unique_lock lock(mutex_);
    if (is_rejected && ++notification.attempt_count == config_.max_attempt_count) {
      spdlog::error("dropping a webhook notification after {} rejection(s): {}",
                    notification.attempt_count, cause);
      get_outcome_counter("dropped").Increment();
      queue_changed_.wait_for(lock, stop, retry_after, [] { return false; });
      return;
    }
    // Only another notification distinguishes an outage from a failure for this body alone.
    if (is_outage(response) && !is_throttled(response) &&
        ++outage_attempt_count >= config_.max_attempt_count && !queue_.empty() &&
        !stop.stop_requested()) {
      later_index %= queue_.size();
      // `later` stays valid without `lock`, because only this thread erases from `queue_`.
      const auto later = std::next(queue_.begin(), static_cast<ptrdiff_t>(later_index));
      lock.unlock();
      const auto later_response = post_body(*client_, config_.target, later->second.body);
      lock.lock();
      follows_delivery = is_delivered(later_response);
      if (follows_delivery) {
        queue_.erase(later);
        get_outcome_counter("delivered").Increment();
        continue;
      }
      ++later_index;
      retry_after = read_retry_after(later_response);
    }
    const Duration delay = std::max(notification.retry_delay, retry_after);
    notification.retry_delay = std::min(2 * notification.retry_delay, kMaxWebhookRetryDelay);
    spdlog::warn("retrying a webhook notification in {} s: {}", to_seconds(delay), cause);
    get_outcome_counter("retried").Increment();
    if (!is_receiver_unavailable(response)) {
      // Later notifications need not wait for this one.
      queue_.emplace(std::chrono::steady_clock::now() + delay, std::move(notification));
      return;
    }
    queue_changed_.wait_for(lock, stop, delay, [] { return false; });
  }
}

}  // namespace bifrost
