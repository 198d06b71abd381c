// Sends a manager's notifications to its webhook, for as long as the object lives.
#pragma once

#include "api/notification_tracker.h"
#include "api/webhook_sender.h"
#include "common/event_loop.h"

namespace bifrost {

class Manager;

class WebhookNotifier {
 public:
  WebhookNotifier(Manager& manager, std::unique_ptr<WebhookSender> sender);
  WebhookNotifier(WebhookNotifier&&) = delete;

 private:
  void send_notifications();

  Manager& manager_;
  std::unique_ptr<WebhookSender> sender_;
  NotificationTracker tracker_;
  Timer timer_;
};

}  // namespace bifrost
