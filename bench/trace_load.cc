#include "bench/trace_load.h"

#include <spdlog/spdlog.h>

#include <mutex>
#include <random>

#include "common/files.h"
#include "http/http_client.h"

namespace bifrost::bench {
namespace {

class LoadRunner {
 public:
  LoadRunner(const TraceTraffic& traffic, const lab::Json& cluster, const TraceLoad& load)
      : traffic_(traffic), load_(load) {
    for (const lab::Json& network : cluster["networks"]) {
      for (const lab::Json& manager : network["managers"]) {
        const std::string token = read_file(manager["token_file"].get<std::string>()).value();
        managers_[{network["asn"]}].push_back(
            {{manager["api_url"], token.substr(0, token.find('\n'))}});
      }
    }
  }

  TraceLoadResult run_clients() {
    std::vector<std::jthread> threads(load_.client_count);
    for (auto& thread : threads) thread = std::jthread([this] { run_client(); });
    threads.clear();
    result_.elapsed_s = to_seconds(std::max(clock_.now() - start_time_, load_.duration));
    return result_;
  }

 private:
  struct ManagerClients {
    HttpClientOptions options;
    std::vector<std::unique_ptr<HttpClient>> idle;
  };

  void run_client() {
    lab::Random random(std::random_device{}());
    while (true) {
      TimePoint send_time = clock_.now();
      if (load_.requests_per_s) {
        const double scheduled_s = scheduled_count_++ / *load_.requests_per_s;
        send_time = std::max(send_time, start_time_ + from_seconds(scheduled_s));
      }
      if (send_time >= start_time_ + load_.duration) return;
      std::this_thread::sleep_until(send_time);
      send_request(random);
    }
  }

  std::unique_ptr<HttpClient> acquire_client(ManagerClients& manager) {
    const std::scoped_lock lock(mutex_);
    if (manager.idle.empty()) return HttpClient::create(manager.options).value();
    auto client = std::move(manager.idle.back());
    manager.idle.pop_back();
    return client;
  }

  void send_request(lab::Random& random) {
    const size_t flood_index = load_.uses_one_manager ? 0 : traffic_.draw_flood(random);
    auto& replicas = managers_.at(traffic_.get_victim(flood_index));
    auto& manager = replicas[load_.uses_one_manager ? 0 : random.draw_index(replicas.size())];
    const PacketRange range = traffic_.draw_range(flood_index, load_.packets_per_request, random);
    const HttpRequest request{"POST", load_.target, traffic_.build_capture(range)};

    auto client = acquire_client(manager);
    const TimePoint send_time = clock_.now();
    const Result<HttpResponse> response = client->send(request);
    const Duration latency = clock_.now() - send_time;
    const int status = response ? response->status : 0;
    const auto tally = status == 200 ? traffic_.check_result(range, response->body) : TraceTally{};

    const std::scoped_lock lock(mutex_);
    manager.idle.push_back(std::move(client));
    ++result_.request_count;
    result_.complete_count += tally.complete_count;
    result_.full_path_count += tally.full_path_count;
    result_.wrong_count += tally.wrong_count;
    result_.false_match_count += tally.false_match_count;
    if (status == 200) {
      result_.latencies_s.push_back(to_seconds(latency));
    } else if (status == 503) {
      ++result_.busy_count;
    } else if (result_.error_count++ == 0) {
      spdlog::error("trace failed: {}", response ? response->body : response.error().message);
    }
  }

  const TraceTraffic& traffic_;
  const TraceLoad& load_;
  const SystemClock clock_{};
  const TimePoint start_time_ = clock_.now();
  std::atomic<uint64_t> scheduled_count_ = 0;
  std::mutex mutex_;  // Guards the idle clients and `result_`.
  std::map<Asn, std::vector<ManagerClients>> managers_;
  TraceLoadResult result_;
};

}  // namespace

TraceLoadResult run_trace_load(const TraceTraffic& traffic, const lab::Json& cluster,
                               const TraceLoad& load) {
  return LoadRunner(traffic, cluster, load).run_clients();
}

}  // namespace bifrost::bench
