#include "bench/history.h"

#include <malloc.h>

#include <CLI/CLI.hpp>
#include <random>

#include "lease/lease.h"
#include "manager/manager.h"
#include "rpc/tls_transport.h"
#include "store/sqlite_storage.h"
#include "tests/support/temporary_directory.h"
#include "tests/support/test_roster.h"

namespace bifrost::bench {
namespace {

constexpr Asn kHistoryAsn{64512};
constexpr size_t kIncidentsPerWriter = 700;
constexpr int kHostedLeasesPerIncident = 3;
constexpr Duration kHistoryTimeout = 5min;

struct HistoryOptions {
  size_t incident_count = 36'500;
  int entry_count = 10;
};

std::string make_incident_id(uint64_t index) {
  return fmt::format("{:016x}", index * 0x9e3779b97f4a7c15);
}

// The values are random, so that the archive compresses them no better than real ones.
std::string make_final_findings(int entry_count, std::mt19937_64& random) {
  std::uniform_real_distribution<> fraction;
  wire::IncidentFindings findings;
  for (int index = 0; index < entry_count; ++index) {
    const auto fill_link = [&](auto* link) {
      link->set_asn(kHistoryAsn.value + random() % 1000);
      link->set_link(fmt::format("external-{}", random() % 16));
      link->set_match_count(random() % 4096);
      link->set_false_match_bound(1e-30 * fraction(random));
      link->set_offered_pps(1e5 * fraction(random));
    };
    fill_link(findings.add_ingress());
    for (int hop = 0; hop < 4; ++hop) fill_link(findings.add_path());
  }
  return findings.SerializeAsString();
}

// Adds one of the member's own incidents, and the leases that it hosts for another member's.
void add_incident_events(size_t index, int entry_count, std::mt19937_64& random,
                         std::vector<wire::Event>& events) {
  const auto add_change = [&] {
    wire::IncidentEvent* change = events.emplace_back().mutable_incident();
    change->set_incident_id(make_incident_id(index));
    return change;
  };
  wire::Limit limit;
  const Prefix victim = *parse_prefix(fmt::format("198.18.{}.{}", random() % 4, random() % 256));
  *limit.mutable_filter() = to_wire(TrafficFilter{victim, wire::VECTOR_UDP});
  *add_change()->mutable_opened()->mutable_filter() = limit.filter();
  add_change()->mutable_profile()->set_peak_pps(1e6);
  add_change()->mutable_closed()->set_findings(make_final_findings(entry_count, random));
  for (int link = 0; link < kHostedLeasesPerIncident; ++link) {
    limit.set_link(fmt::format("customer-{}", link));
    limit.set_rate_pps(std::uniform_real_distribution<>(100, 1000)(random));
    const Lease lease = *create_lease(Asn{64513}, make_incident_id(~index), limit);
    *events.emplace_back().mutable_lease()->add_leases() = to_wire(lease, wire::LEASE_STATE_ACTIVE);
    wire::LeaseEvent& ending = *events.emplace_back().mutable_lease();
    ending.set_action(wire::LEASE_ACTION_ENDED);
    *ending.add_leases() =
        to_wire(lease, wire::LEASE_STATE_WITHDRAWN, "withdrawn by the requester");
  }
}

Result<> write_history(const std::filesystem::path& path, const HistoryOptions& options,
                       Report& report) {
  BIFROST_ASSIGN(const auto storage, open_sqlite_storage(path));
  std::mt19937_64 random(std::random_device{}());
  uint64_t logical_time = 0;
  for (size_t begin = 0; begin < options.incident_count; begin += kIncidentsPerWriter) {
    std::vector<wire::Event> events;
    const size_t end = std::min(begin + kIncidentsPerWriter, options.incident_count);
    for (size_t index = begin; index < end; ++index) {
      add_incident_events(index, options.entry_count, random, events);
    }
    for (uint64_t sequence = 0; wire::Event & event : events) {
      event.set_writer_id(end);
      event.set_sequence(++sequence);
      event.set_logical_time(++logical_time);
      event.set_unix_ms(static_cast<int64_t>(logical_time * 100'000 + random() % 100'000));
      event.set_actor("detector");
    }
    for (std::span rest(events); !rest.empty();) {
      const auto batch = rest.first(std::min<size_t>(rest.size(), 512));
      BIFROST_TRY(storage->write(batch));
      rest = rest.subspan(batch.size());
    }
  }
  report["event_count"] = logical_time;
  return {};
}

// Two managers on one loop, each with its own database, connected over TLS on loopback.
class ReplicaPair {
 public:
  std::filesystem::path get_path(size_t index) const {
    return directory_.get_path() / fmt::format("{}.sqlite", index);
  }

  Result<> start_replica(size_t index) {
    Replica& replica = replicas_[index];
    const NodeId node{kHistoryAsn, Role::kManager, std::to_string(index)};
    BIFROST_ASSIGN(const CertifiedKey key, issue_certificate(ca_, node, loop_.wall_now()));
    BIFROST_ASSIGN(replica.transport,
                   TlsTransport::create(loop_, {"127.0.0.1", 0}, {{ca_.certificate}, key}));
    BIFROST_ASSIGN(replica.storage, open_sqlite_storage(get_path(index)));
    replica.manager.emplace(
        ManagerEnvironment{loop_, *replica.transport, roster_, signer_, *replica.storage},
        std::vector<Link>(), Policy());
    return replica.manager->start();
  }

  // Call before the loop has run.
  void stop_replica(size_t index) {
    replicas_[index].manager.reset();
    replicas_[index].storage.reset();
    replicas_[index].transport.reset();
  }

  // Returns when the empty replica has the close of the incident `last_id`.
  Result<> copy_history(const std::string& last_id) {
    BIFROST_TRY(start_replica(1));
    for (size_t index = 0; index < 2; ++index) {
      const TlsTransport& peer = *replicas_[1 - index].transport;
      replicas_[index].transport->set_peers({{peer.get_local_node(), peer.get_listen_endpoint()}});
    }
    return run_until([&] {
      const auto incident = replicas_[1].manager->get_incidents().get_incident(last_id);
      return incident && !incident->is_open();
    });
  }

  // Searches the whole log for the oldest incident, and stores an event meanwhile.
  Result<> measure_search(Report& report) {
    ReplicatedLog& log = replicas_[0].manager->get_log();
    const auto record_time = [this, &report, start_time = loop_.now()](const char* name) {
      report[name] = round_for_report(to_seconds(loop_.now() - start_time));
    };
    log.read_backward(
        {}, 100,
        [id = make_incident_id(0)](const auto& event) {
          return event.incident().incident_id() == id;
        },
        [record_time](const auto& events) {
          if (events && events->size() == 3) record_time("audit_search_s");
        });
    log.append({}, [record_time](const Result<int>& copy_count) {
      if (copy_count) record_time("append_during_search_s");
    });
    return run_until([&] {
      return report.contains("audit_search_s") && report.contains("append_during_search_s");
    });
  }

 private:
  struct Replica {
    std::unique_ptr<TlsTransport> transport;
    std::unique_ptr<EventStorage> storage;
    std::optional<Manager> manager;
  };

  Result<> run_until(const std::function<bool()>& is_done) {
    for (const TimePoint deadline = loop_.now() + kHistoryTimeout; !is_done();) {
      if (loop_.now() > deadline) {
        return make_error(ErrorCode::kTimeout, "no correct result in {} s",
                          to_seconds(kHistoryTimeout));
      }
      const Timer timer = loop_.schedule(50ms, [this] { loop_.stop(); });
      loop_.run();
    }
    return {};
  }

  TemporaryDirectory directory_;
  AsioLoop loop_;
  const CertifiedKey ca_ = create_ca(kHistoryAsn, loop_.wall_now());
  RosterHolder roster_{make_test_roster({make_test_member(kHistoryAsn, {"198.18.0.0/22"}, {}, 2)})};
  FakeSigner signer_{kHistoryAsn};
  std::array<Replica, 2> replicas_;
};

Result<Report> measure_history(const HistoryOptions& options) {
  const SystemClock clock;
  Report report;
  ReplicaPair pair;
  BIFROST_TRY(write_history(pair.get_path(0), options, report));
  report["database_bytes"] = std::filesystem::file_size(pair.get_path(0));
  uint64_t total_bytes = 0;
  for (const auto& entry :
       std::filesystem::recursive_directory_iterator(pair.get_path(0).parent_path())) {
    if (entry.is_regular_file()) total_bytes += entry.file_size();
  }
  report["total_bytes"] = total_bytes;

  // The first start builds the checkpoint from the whole log.
  TimePoint start_time = clock.now();
  BIFROST_TRY(pair.start_replica(0));
  report["first_start_s"] = round_for_report(to_seconds(clock.now() - start_time));
  pair.stop_replica(0);

  const size_t initial_heap_bytes = mallinfo2().uordblks;
  start_time = clock.now();
  BIFROST_TRY(pair.start_replica(0));
  report["start_s"] = round_for_report(to_seconds(clock.now() - start_time));
  report["heap_bytes"] = mallinfo2().uordblks - initial_heap_bytes;
  BIFROST_TRY(pair.measure_search(report));

  start_time = clock.now();
  BIFROST_TRY(pair.copy_history(make_incident_id(options.incident_count - 1)));
  report["catch_up_s"] = round_for_report(to_seconds(clock.now() - start_time));
  return report;
}

}  // namespace

void add_history_benchmark(CLI::App& app) {
  const auto options = std::make_shared<HistoryOptions>();
  CLI::App& command =
      add_benchmark(app, "history", "A manager's start, memory and catch-up with a long event log",
                    [options] { return measure_history(*options); });
  command.add_option("--incidents", options->incident_count, "Closed incidents in the log")
      ->check(CLI::PositiveNumber);
  command.add_option("--entries", options->entry_count, "Entries of each incident")
      ->check(CLI::Range(1, 1000));
}

}  // namespace bifrost::bench
