#include "bench/lists.h"

#include <pthread.h>

#include <CLI/CLI.hpp>
#include <random>
#include <thread>

#include "api/api_config.h"
#include "api/api_server.h"
#include "common/files.h"
#include "lease/lease.h"
#include "manager/manager.h"
#include "rpc/tls_transport.h"
#include "store/sqlite_storage.h"
#include "tests/support/temporary_directory.h"
#include "tests/support/test_roster.h"

namespace bifrost::bench {
namespace {

constexpr Asn kListsAsn{64512};
constexpr int kListedCustomerCount = 256;  // Each has a /30.
constexpr Duration kListedIncidentInterval = 15min;
constexpr int kSnapshotsPerIncident = 4;
constexpr int kListRequestCount = 15;

struct ListsOptions {
  size_t incident_count = 10'000;
  int entry_count = 10;
};

struct StoredIncident {
  std::string id;
  int customer_index = 0;
  WallTime time;
};

Prefix make_customer_prefix(int customer_index, int length) {
  return *parse_prefix(
      fmt::format("198.18.{}.{}/{}", customer_index / 64, customer_index % 64 * 4, length));
}

// Each entry has a path of four links, a limit and three transitions. The chart is full.
wire::IncidentEvent::Closed make_listed_findings(const StoredIncident& incident, int entry_count,
                                                 std::mt19937_64& random) {
  std::uniform_real_distribution<> rate(1e3, 1e6);
  const int64_t start_ms = to_unix_ms(incident.time);
  const Prefix victim = make_customer_prefix(incident.customer_index, 32);
  wire::IncidentEvent::Closed snapshot;
  wire::TargetTimeline& timeline = *snapshot.add_timelines();
  *timeline.mutable_destination() = to_wire(victim);
  timeline.mutable_volumes()->set_measured_s(600);
  wire::IncidentFindings findings;
  findings.set_round_count(20);
  for (int index = 0; index < entry_count; ++index) {
    const auto fill_link = [&](auto* link) {
      link->set_asn(kListsAsn.value + 1 + random() % 40);
      link->set_link(fmt::format("external-{}", index));
      link->set_match_count(random() % 4096);
      link->set_offered_pps(rate(random));
      return link;
    };
    const auto* entry = fill_link(findings.add_ingress());
    for (int hop = 0; hop < 4; ++hop) fill_link(findings.add_path());
    wire::Limit limit;
    limit.set_link(entry->link());
    limit.set_rate_pps(rate(random));
    *limit.mutable_filter() = to_wire(TrafficFilter{victim, wire::VECTOR_UDP});
    wire::IncidentFindings::Lease& lease = *findings.add_limits();
    lease.set_asn(entry->asn());
    *lease.mutable_status() =
        to_wire(*create_lease(kListsAsn, incident.id, limit), wire::LEASE_STATE_WITHDRAWN);
    lease.mutable_status()->set_dropped_packet_count(random() % 1'000'000);
    *findings.add_limit_history() = lease;
    for (const auto state :
         {TimelineTransition::STATE_ENTRY_NAMED, TimelineTransition::STATE_LIMIT_PLACED,
          TimelineTransition::STATE_LIMIT_ENDED}) {
      TimelineTransition& transition = *timeline.add_transitions();
      transition.set_state(state);
      transition.set_unix_ms(start_ms + int64_t{10'000} * state);
      transition.set_asn(entry->asn());
      *transition.mutable_limit() = limit;
    }
  }
  for (int64_t index = 0; index < int64_t{kThinnedRatePointCount}; ++index) {
    auto& point = *snapshot.add_rate_history();
    point.set_unix_ms(start_ms + 5000 * index);
    point.set_offered_pps(static_cast<float>(rate(random)));
  }
  snapshot.set_findings(findings.SerializeAsString());
  return snapshot;
}

// An incident lasts 10 minutes. The customers' shares follow Zipf's law.
Result<std::vector<StoredIncident>> write_listed_incidents(EventStorage& storage, WallTime now,
                                                           const ListsOptions& options) {
  std::mt19937_64 random(std::random_device{}());
  std::discrete_distribution<> customer(kListedCustomerCount, 0.5, kListedCustomerCount + 0.5,
                                        [](double rank) { return 1 / rank; });
  std::vector<StoredIncident> incidents;
  std::vector<wire::Event> events;
  uint64_t sequence = 0;
  for (auto remaining_count = int64_t(options.incident_count); remaining_count > 0;) {
    const StoredIncident& incident =
        incidents.emplace_back(fmt::format("{:016x}", random()), customer(random),
                               now - kListedIncidentInterval * remaining_count--);
    const auto add_change = [&](Duration offset) {
      wire::Event& event = events.emplace_back();
      event.set_writer_id(1);
      event.set_sequence(++sequence);
      event.set_unix_ms(to_unix_ms(incident.time + offset));
      event.set_logical_time(event.unix_ms());
      event.set_actor("operator");
      event.mutable_incident()->set_incident_id(incident.id);
      return event.mutable_incident();
    };
    *add_change(0s)->mutable_opened()->mutable_filter() =
        to_wire(TrafficFilter{make_customer_prefix(incident.customer_index, 32), wire::VECTOR_UDP});
    add_change(30s)->set_tolerated_pps(1000);
    const auto snapshot = make_listed_findings(incident, options.entry_count, random);
    for (int index = 1; index <= kSnapshotsPerIncident; ++index)
      *add_change(2min * index)->mutable_snapshot() = snapshot;
    *add_change(10min)->mutable_closed() = snapshot;
    if (events.size() >= 512 || remaining_count == 0)
      BIFROST_TRY(storage.write(std::exchange(events, {})));
  }
  return incidents;
}

struct ListRequest {
  std::string name;
  std::string target;
  size_t expected_count = 0;  // Of the incidents or events.
  std::string token = "member";
};

std::vector<ListRequest> plan_list_requests(const std::vector<StoredIncident>& incidents,
                                            const ListsOptions& options) {
  const auto count_listed = [&](int customer_index) {
    return std::min<size_t>(
        kMaxListedClosedIncidents,
        std::ranges::count(incidents, customer_index, &StoredIncident::customer_index));
  };
  const int rare_index = kListedCustomerCount - 1;
  const StoredIncident& old = incidents[incidents.size() / 10];
  const std::string day = fmt::format("since={}&until={}", to_unix_seconds(old.time - 1min),
                                      to_unix_seconds(old.time + 24h - 1min));
  const size_t event_count = 3 + 3 * options.entry_count;
  return {{"list", "/v1/incidents", kMaxListedClosedIncidents},
          {"list_open", "/v1/incidents?state=open", 0},
          {"list_old_day", "/v1/incidents?" + day, 24h / kListedIncidentInterval},
          {"list_destination",
           "/v1/incidents?destination=" + to_string(make_customer_prefix(rare_index, 30)),
           count_listed(rare_index)},
          {"list_frequent_customer", "/v1/incidents", count_listed(0), "frequent"},
          {"list_rare_customer", "/v1/incidents", count_listed(rare_index), "rare"},
          {"timeline_recent", "/v1/incidents/" + incidents.back().id + "/timeline", event_count},
          {"timeline_old", "/v1/incidents/" + old.id + "/timeline", event_count},
          {"audit_old_day", "/v1/audit?limit=1000&" + day, 3 * (24h / kListedIncidentInterval)}};
}

double read_cpu_clock_ms(clockid_t clock) {
  timespec time{};
  clock_gettime(clock, &time);
  return 1e3 * double(time.tv_sec) + double(time.tv_nsec) / 1e6;
}

Result<Report> measure_list_request(const ListRequest& request, const Endpoint& endpoint,
                                    clockid_t loop_clock) {
  BIFROST_ASSIGN(const auto client,
                 HttpClient::create({to_string(endpoint), request.token + "-0123456789abcdef"}));
  std::vector<double> times_ms;
  const double start_cpu_ms = read_cpu_clock_ms(loop_clock);
  size_t byte_count = 0;
  for (int index = 0; index < kListRequestCount; ++index) {
    const TimePoint start_time = SystemClock().now();
    BIFROST_ASSIGN(const HttpResponse response, client->send({"GET", request.target}));
    times_ms.push_back(1e3 * to_seconds(SystemClock().now() - start_time));
    const Json body = Json::parse(response.body);
    const size_t count = get_field(body, "incidents").size() + get_field(body, "events").size() +
                         get_field(body, "records").size();
    if (response.status != 200 || count != request.expected_count) {
      return make_error(ErrorCode::kCorrupt, "{} returned status {} and {} elements; expected {}",
                        request.target, response.status, count, request.expected_count);
    }
    byte_count = response.body.size();
  }
  std::ranges::sort(times_ms);
  const double cpu_ms = (read_cpu_clock_ms(loop_clock) - start_cpu_ms) / kListRequestCount;
  return Report{{"median_ms", round_for_report(times_ms[times_ms.size() / 2])},
                {"max_ms", round_for_report(times_ms.back())},
                {"loop_cpu_ms", round_for_report(cpu_ms)},
                {"bytes", byte_count}};
}

Result<ApiConfig> write_list_tokens(const std::filesystem::path& directory) {
  ApiConfig config{.listen = {"127.0.0.1", 0}};
  const auto create_scope = [](int index) {
    return make_scope({{make_customer_prefix(index, 30)}});
  };
  for (const Principal& token :
       {Principal{"member"},
        {.name = "frequent", .scope = create_scope(0)},
        {.name = "rare", .scope = create_scope(kListedCustomerCount - 1)}}) {
    config.tokens.push_back({token, directory / token.name});
    BIFROST_TRY(write_file_atomically(directory / token.name, token.name + "-0123456789abcdef"));
  }
  return config;
}

Result<Report> measure_lists(const ListsOptions& options) {
  const TemporaryDirectory directory;
  AsioLoop loop;
  BIFROST_ASSIGN(const auto storage, open_sqlite_storage(directory.get_path() / "events.sqlite"));
  BIFROST_ASSIGN(const auto incidents, write_listed_incidents(*storage, loop.wall_now(), options));
  const CertifiedKey ca = create_ca(kListsAsn, loop.wall_now());
  BIFROST_ASSIGN(const CertifiedKey key,
                 issue_certificate(ca, {kListsAsn, Role::kManager, "0"}, loop.wall_now()));
  BIFROST_ASSIGN(const auto transport,
                 TlsTransport::create(loop, {"127.0.0.1", 0}, {{ca.certificate}, key}));
  RosterHolder roster{make_test_roster({make_test_member(kListsAsn, {"198.18.0.0/22"}, {}, 1)})};
  FakeSigner signer{kListsAsn};
  Manager manager({loop, *transport, roster, signer, *storage}, {}, {});
  BIFROST_ASSIGN(const ApiConfig config, write_list_tokens(directory.get_path()));
  BIFROST_ASSIGN(const auto api, ApiServer::start(config, loop, manager, roster, signer));
  BIFROST_TRY(manager.start());

  clockid_t loop_clock{};
  pthread_getcpuclockid(pthread_self(), &loop_clock);
  const auto measure_requests = [&]() -> Result<Report> {
    // The start's writes end meanwhile.
    std::this_thread::sleep_for(3s);
    Report report;
    for (const ListRequest& request : plan_list_requests(incidents, options)) {
      BIFROST_ASSIGN(report[request.name],
                     measure_list_request(request, api->get_endpoint(), loop_clock));
    }
    return report;
  };
  Result<Report> report;
  std::thread client([&] {
    report = measure_requests();
    loop.post([&] { loop.stop(); });
  });
  loop.run();
  client.join();
  return report;
}

}  // namespace

void add_lists_benchmark(CLI::App& app) {
  const auto options = std::make_shared<ListsOptions>();
  CLI::App& command =
      add_benchmark(app, "lists", "The API's lists and timelines with many stored incidents",
                    [options] { return measure_lists(*options); });
  command.add_option("--incidents", options->incident_count, "Closed incidents in the log")
      ->check(CLI::Range(500, 10'000));
  command.add_option("--entries", options->entry_count, "Entries of each incident")
      ->check(CLI::Range(1, 300));
}

}  // namespace bifrost::bench
