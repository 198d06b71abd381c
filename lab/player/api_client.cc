#include "lab/player/api_client.h"

#include <condition_variable>
#include <thread>

namespace bifrost::lab {
namespace {

constexpr Duration kRetryDelay = 250ms;
constexpr size_t kMaxIdleClientCount = 32;

bool is_final(const Exchange& exchange) {
  return exchange.status != 0 && exchange.status != 503;
}

}  // namespace

// Concurrent attempts at one request. Slow attempts outlive the call that started them.
struct ApiClient::Race {
  HttpRequest request;
  std::mutex mutex;
  std::condition_variable changed;
  int pending_count = 0;
  std::optional<Exchange> best;

  bool is_decided() const { return best && is_final(*best); }
};

Json Exchange::describe(Json fields) const {
  fields.update({{"asn", manager.asn.value},
                 {"manager", format_target(manager)},
                 {"request_s", request_s},
                 {"response_s", response_s},
                 {"status", status}});
  if (!error.empty()) fields["error"] = error;
  if (!retry_after.empty()) fields["retry_after"] = retry_after;
  fields["body"] = body;
  return fields;
}

Exchange ApiClient::send(const HttpRequest& request, Duration timeout) {
  return send_to_replica(preferred_index_, request, timeout);
}

Exchange ApiClient::send_with_failover(const HttpRequest& request, Duration hedge_delay,
                                       Duration retry_duration) {
  const double deadline_s = clock_.get_time_s() + to_seconds(retry_duration);
  while (true) {
    Exchange exchange = race_replicas(request, hedge_delay);
    if (is_final(exchange) || clock_.get_time_s() >= deadline_s) return exchange;
    record_attempt(request, exchange);
    std::this_thread::sleep_for(kRetryDelay);
  }
}

bool ApiClient::has_pending_attempt(const std::string& target) const {
  const std::lock_guard lock(mutex_);
  return pending_targets_.contains(target);
}

Exchange ApiClient::send_to_replica(size_t index, const HttpRequest& request, Duration timeout) {
  const NodeLayout& manager = network_.managers[index];
  std::unique_lock lock(mutex_);
  auto idle_client = idle_clients_.extract({index, timeout});
  lock.unlock();
  Result<std::unique_ptr<HttpClient>> client =
      idle_client ? std::move(idle_client.mapped())
                  : HttpClient::create({to_string(manager.api), token_, timeout});

  Exchange exchange{
      .manager = manager.id, .request_s = clock_.get_time_s(), .body = Json::object()};
  const Result<HttpResponse> response =
      client.and_then([&](const auto& connection) { return connection->send(request); });
  exchange.response_s = clock_.get_time_s();
  if (!response) {
    exchange.error = response.error().message;
    preferred_index_.compare_exchange_strong(index, (index + 1) % network_.managers.size());
    return exchange;
  }
  exchange.status = response->status;
  exchange.body_size_bytes = response->body.size();
  exchange.retry_after = get_header(response->headers, "retry-after");
  Json body = Json::parse(response->body, nullptr, /*allow_exceptions=*/false);
  if (body.is_object()) exchange.body = std::move(body);
  lock.lock();
  if (idle_clients_.size() < kMaxIdleClientCount) {
    idle_clients_.emplace(std::pair(index, timeout), std::move(*client));
  }
  return exchange;
}

Exchange ApiClient::race_replicas(const HttpRequest& request, Duration hedge_delay) {
  const auto race = std::make_shared<Race>();
  race->request = request;
  const auto is_settled = [&] { return race->is_decided() || race->pending_count == 0; };
  const size_t first_index = preferred_index_;
  std::unique_lock lock(race->mutex);
  for (size_t offset = 0; offset < network_.managers.size() && !race->is_decided(); ++offset) {
    const size_t index = (first_index + offset) % network_.managers.size();
    ++race->pending_count;
    start_attempt(index, race);
    race->changed.wait_for(lock, hedge_delay, is_settled);
  }
  race->changed.wait(lock, is_settled);
  return *race->best;
}

void ApiClient::start_attempt(size_t index, const std::shared_ptr<Race>& race) {
  const std::lock_guard lock(mutex_);
  std::thread([this, index, race, entry = pending_targets_.insert(race->request.target)] {
    run_attempt(index, *race);
    const std::lock_guard attempt_lock(mutex_);
    pending_targets_.erase(entry);
  }).detach();
}

void ApiClient::run_attempt(size_t index, Race& race) {
  std::optional<Exchange> exchange = send_to_replica(index, race.request, kRequestTimeout);
  const std::lock_guard lock(race.mutex);
  if (!race.best || (!race.is_decided() && exchange->status != 0)) {
    race.best.swap(exchange);
    if (race.is_decided()) preferred_index_ = index;
  }
  if (exchange) record_attempt(race.request, *exchange);
  --race.pending_count;
  race.changed.notify_one();
}

void ApiClient::record_attempt(const HttpRequest& request, const Exchange& exchange) const {
  history_.append("attempt",
                  exchange.describe({{"method", request.method}, {"path", request.target}}));
}

}  // namespace bifrost::lab
