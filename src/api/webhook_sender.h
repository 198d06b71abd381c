// Posts notifications to the operator's webhook, in order, on a thread of its own. A receiver that
// is slow or down costs bounded memory and never delays the manager's loop.
#pragma once

#include <condition_variable>
#include <map>
#include <mutex>
#include <thread>

#include "common/toml_reader.h"
#include "http/http_client.h"

namespace bifrost {

struct WebhookConfig {
  std::string server_url;            // Without the path, which may be a secret and is never logged.
  std::string target;                // The path and query.
  std::filesystem::path token_file;  // Empty: no Authorization header.
  std::filesystem::path ca_file;
  size_t max_queue_length = 4096;
  int max_attempt_count = 15;  // About 10 minutes. Attempts during an outage do not count.
  Duration first_retry_delay = 1s;
};

// Returns nullopt without a [webhook] table. Records problems in `root`, the whole document.
std::optional<WebhookConfig> read_webhook_config(const TomlTable& root);

class WebhookSender {
 public:
  // Reads the token and CA files. Connects only when there is something to send.
  static Result<std::unique_ptr<WebhookSender>> create(const WebhookConfig& config);

  WebhookSender(WebhookConfig config, std::unique_ptr<HttpClient> client);

  // Drops `body` if the queue is full. Call it from one thread.
  void enqueue(std::string body);

 private:
  struct Notification {
    std::string body;
    Duration retry_delay;
    int attempt_count = 0;
  };

  void send_queued_bodies(const std::stop_token& stop);
  void deliver_notification(Notification notification, const std::stop_token& stop);

  const WebhookConfig config_;
  const std::unique_ptr<HttpClient> client_;
  std::mutex mutex_;
  std::condition_variable_any queue_changed_;
  std::multimap<TimePoint, Notification> queue_;  // By the time of the next attempt.
  bool is_overflowing_ = false;
  // Destruction discards the queue, and waits for at most one request's timeout.
  std::jthread thread_;
};

}  // namespace bifrost
