// A client of one network's managers that fails over between the replicas. Thread-safe.
#pragma once

#include <mutex>

#include "http/http_client.h"
#include "lab/cluster/history.h"

namespace bifrost::lab {

inline constexpr Duration kRequestTimeout = 30s;

// One request and its outcome.
struct Exchange {
  NodeId manager;
  double request_s = 0;
  double response_s = 0;
  int status = 0;  // 0 if there was no response; `error` then has the cause.
  size_t body_size_bytes = 0;
  Json body;
  std::string error;
  std::string retry_after;

  bool is_success() const { return status / 100 == 2; }
  // Returns `fields` and the fields that all request events of the history share.
  Json describe(Json fields) const;
};

class ApiClient {
 public:
  ApiClient(const NetworkLayout& network, std::string token, const ScenarioClock& clock,
            const HistoryWriter& history)
      : network_(network), token_(std::move(token)), clock_(clock), history_(history) {}

  // Makes one attempt. If it gets no response, later requests go to the next replica.
  Exchange send(const HttpRequest& request, Duration timeout);
  Exchange send_to_replica(size_t index, const HttpRequest& request, Duration timeout);

  // Tries the next replica after a failure, a busy answer or `hedge_delay` without a response, and
  // repeats the cycle for `retry_duration`. The other attempts are recorded in the history.
  Exchange send_with_failover(const HttpRequest& request, Duration hedge_delay,
                              Duration retry_duration);
  // True while an attempt of send_with_failover() at `target` has no outcome in the history. A
  // slower attempt outlives that call.
  bool has_pending_attempt(const std::string& target) const;

 private:
  struct Race;

  Exchange race_replicas(const HttpRequest& request, Duration hedge_delay);
  void start_attempt(size_t index, const std::shared_ptr<Race>& race);
  void run_attempt(size_t index, Race& race);
  void record_attempt(const HttpRequest& request, const Exchange& exchange) const;

  const NetworkLayout& network_;
  const std::string token_;
  const ScenarioClock& clock_;
  const HistoryWriter& history_;
  std::atomic<size_t> preferred_index_ = 0;
  mutable std::mutex mutex_;
  std::multiset<std::string> pending_targets_;
  std::multimap<std::pair<size_t, Duration>, std::unique_ptr<HttpClient>> idle_clients_;
};

}  // namespace bifrost::lab
