// Plays the operators: sends alerts, uploads samples, follows the resulting incidents, closes them,
// and approves or revokes leases.
#include <ranges>
#include <thread>

#include "lab/player/events.h"
#include "lab/player/playback.h"
#include "lab/router/captures.h"

namespace bifrost::lab {
namespace {

constexpr Duration kHedgeDelay = 500ms;
constexpr Duration kRetryDuration = 30s;
constexpr Duration kPollTimeout = 2s;
// An incident is polled often while its first results are due, which bounds the error of the
// measured time to name, and rarely afterward, which keeps the observer's load small.
constexpr double kFastPollingSeconds = 3;
constexpr Duration kFastPollInterval = 40ms;
constexpr Duration kSlowPollInterval = 250ms;
// An incident that lists hundreds of unreached members costs milliseconds per poll at both ends,
// just when the alliance is short of CPU.
constexpr size_t kLargeIncidentBytes = 64 << 10;
constexpr Duration kLargeIncidentPollInterval = 1s;
constexpr Duration kReadInterval = 1s;
// A burst of alerts merges into one incident. Only this many of them get its read events.
constexpr size_t kMaxReadAlertCount = 4;

// What one polling thread last recorded for each alert.
using Summaries = std::map<std::string, std::multiset<std::string>>;

Duration get_poll_interval(const Exchange& last_poll, double fast_until_s) {
  if (last_poll.body_size_bytes >= kLargeIncidentBytes) return kLargeIncidentPollInterval;
  return last_poll.response_s < fast_until_s ? kFastPollInterval : kSlowPollInterval;
}

bool has_clock_step(const Scenario& scenario, Asn asn) {
  return std::ranges::any_of(scenario.faults, [&](const FaultSpec& fault) {
    return fault.action == FaultAction::kStepClock && fault.nodes[0].asn == asn;
  });
}

class AlertPlayer : public std::enable_shared_from_this<AlertPlayer> {
 public:
  explicit AlertPlayer(Playback& playback) : playback_(playback) {}

  void send_alert(size_t index) {
    const AlertSpec& alert = playback_.scenario.alerts[index];
    const double sent_s = playback_.clock.get_time_s();
    const Exchange exchange = playback_.clients.at(alert.asn).send_with_failover(
        {"POST", "/v1/incidents", alert.request_body.dump()},
        from_seconds(playback_.scenario.alert_hedge_ms / 1000), kRetryDuration);
    playback_.history.append(
        "alert", exchange.describe({{"alert", alert.id}, {"request", alert.request_body}}), sent_s);
    if (!exchange.is_success()) return;

    const auto self = shared_from_this();
    const std::string path = "/v1/incidents/" + exchange.body.value("id", "");
    if (register_alert(alert, path)) {
      std::thread([self, &alert, path] { self->watch_incident(alert.asn, path); }).detach();
      playback_.schedule_task(playback_.scenario.duration_s - to_seconds(kPollTimeout),
                              [self, &alert, path] { self->record_timeline(alert.asn, path); });
    }
    if (alert.samples)
      std::thread([self, index, path] { self->upload_samples(index, path); }).detach();
    for (const OverrideSpec& choice : alert.overrides) {
      playback_.schedule_task(
          choice.at_s, [self, &alert, &choice, path] { self->send_override(alert, choice, path); });
    }
    if (alert.close_s) {
      playback_.schedule_task(*alert.close_s,
                              [self, &alert, path] { self->close_incident(alert, path); });
    }
  }

 private:
  // Returns true for the first alert of the incident at `path`.
  bool register_alert(const AlertSpec& alert, const std::string& path) {
    const std::lock_guard lock(mutex_);
    incident_alerts_[path].push_back(&alert);
    return incident_alerts_[path].size() == 1;
  }

  std::vector<const AlertSpec*> list_alerts(const std::string& path) {
    const std::lock_guard lock(mutex_);
    return incident_alerts_.at(path);
  }

  bool needs_polling(const std::string& path) {
    return std::ranges::any_of(list_alerts(path), [&](const AlertSpec* alert) {
      return playback_.clock.get_time_s() < alert->poll_until_s.value_or(INFINITY);
    });
  }

  void record_changes(const std::string& path, const Exchange& exchange, Summaries& summaries) {
    std::multiset<std::string> summary;
    update_summary(summary, exchange.body);
    for (const AlertSpec* alert : list_alerts(path)) {
      if (summaries[alert->id] == summary) continue;
      summaries[alert->id] = summary;
      playback_.history.append("incident", exchange.describe({{"alert", alert->id}}));
    }
  }

  void watch_incident(Asn asn, const std::string& path) {
    const double fast_until_s = playback_.clock.get_time_s() + kFastPollingSeconds;
    for (int index = 0; index < playback_.scenario.get_network(asn).manager_count; ++index) {
      std::thread(&AlertPlayer::read_replica, shared_from_this(), asn, path, index, fast_until_s)
          .detach();
    }
    Summaries summaries;
    int previous_status = 200;
    while (needs_polling(path)) {
      const Exchange exchange = playback_.clients.at(asn).send({"GET", path}, kPollTimeout);
      if (exchange.is_success()) {
        record_changes(path, exchange, summaries);
      } else if (previous_status != exchange.status) {
        summaries.clear();
        for (const AlertSpec* alert : list_alerts(path)) {
          playback_.history.append("incident_error", exchange.describe({{"alert", alert->id}}));
        }
      }
      previous_status = exchange.status;
      std::this_thread::sleep_for(get_poll_interval(exchange, fast_until_s));
    }
  }

  // Exposes a replica that serves an old state, or has findings that the polled one lacks.
  void read_replica(Asn asn, const std::string& path, size_t index, double start_s) {
    playback_.clock.sleep_until(start_s);
    Summaries summaries;
    while (playback_.clock.get_time_s() < playback_.scenario.duration_s && needs_polling(path)) {
      const Exchange exchange =
          playback_.clients.at(asn).send_to_replica(index, {"GET", path}, kPollTimeout);
      if (exchange.is_success()) record_changes(path, exchange, summaries);
      for (const AlertSpec* alert : list_alerts(path) | std::views::take(kMaxReadAlertCount)) {
        // A read from before an alert was sent says nothing about that alert.
        if (alert->at_s > exchange.request_s) continue;
        playback_.history.append("read", describe_read(*alert, exchange));
      }
      std::this_thread::sleep_for(kReadInterval);
    }
  }

  // The timeline dates each name without the error of the polling interval.
  void record_timeline(Asn asn, const std::string& path) {
    if (!needs_polling(path) || has_clock_step(playback_.scenario, asn)) return;
    const Exchange exchange =
        playback_.clients.at(asn).send({"GET", path + "/timeline"}, kPollTimeout);
    if (!exchange.is_success()) return;
    const WallTime start_time =
        playback_.clock.to_wall_time(0) + playback_.supervisor.get_clock_offset(exchange.manager);
    for (const AlertSpec* alert : list_alerts(path))
      playback_.history.append("timeline", describe_timeline(*alert, exchange.body, start_time));
  }

  void upload_samples(size_t index, const std::string& path) {
    const AlertSpec& alert = playback_.scenario.alerts[index];
    CaptureReader reader(playback_.layout.paths.get_sample_capture(index));
    for (double now_s = 0; now_s < alert.samples->stop_s + 1;) {
      playback_.clock.sleep_until(now_s + 2 * kSampleIntervalSeconds);
      now_s = playback_.clock.get_time_s();
      std::vector<Packet> packets;
      reader.read_packets(packets);
      if (packets.empty()) continue;
      const Exchange exchange = playback_.clients.at(alert.asn).send(
          {"POST", path + "/samples", format_pcap(packets, playback_.clock.to_wall_time(0))},
          kPollTimeout);
      playback_.history.append(
          "samples", exchange.describe({{"alert", alert.id}, {"packet_count", packets.size()}}));
    }
  }

  void send_override(const AlertSpec& alert, const OverrideSpec& choice, const std::string& path) {
    const Json body = encode_override(choice);
    const double sent_s = playback_.clock.get_time_s();
    const Exchange exchange = playback_.clients.at(alert.asn).send_with_failover(
        {"POST", path + "/overrides", body.dump()}, kHedgeDelay, kRetryDuration);
    playback_.history.append("override",
                             exchange.describe({{"alert", alert.id}, {"request", body}}), sent_s);
  }

  void close_incident(const AlertSpec& alert, const std::string& path) {
    const Exchange exchange = playback_.clients.at(alert.asn).send_with_failover(
        {"DELETE", path}, kHedgeDelay, kRetryDuration);
    playback_.history.append("close", exchange.describe({{"alert", alert.id}}));
  }

  Playback& playback_;
  std::mutex mutex_;
  std::map<std::string, std::vector<const AlertSpec*>> incident_alerts_;  // By incident path.
};

void run_action(Playback& playback, size_t index) {
  ApiClient& client = playback.clients.at(playback.scenario.actions[index].asn);
  const Exchange listing =
      client.send_with_failover({"GET", "/v1/leases"}, kHedgeDelay, kRetryDuration);
  for (const auto& [request, fields] :
       list_lease_requests(playback.scenario, index, listing.body)) {
    const Exchange exchange = client.send_with_failover(request, kHedgeDelay, kRetryDuration);
    playback.history.append("action", exchange.describe(fields));
  }
}

}  // namespace

void start_actions(Playback& playback) {
  for (size_t index = 0; index < playback.scenario.actions.size(); ++index) {
    const ActionSpec& action = playback.scenario.actions[index];
    if (!playback.clients.contains(action.asn)) continue;
    playback.schedule_task(action.at_s, [&playback, index] { run_action(playback, index); });
  }
}

void start_alerts(Playback& playback) {
  const auto player = std::make_shared<AlertPlayer>(playback);
  for (size_t index = 0; index < playback.scenario.alerts.size(); ++index) {
    const AlertSpec& alert = playback.scenario.alerts[index];
    if (!playback.clients.contains(alert.asn)) continue;
    playback.schedule_task(alert.at_s, [player, index] { player->send_alert(index); });
  }
}

}  // namespace bifrost::lab
