#include "tests/simulation/clients.h"

#include <regex>

#include "lab/router/captures.h"

namespace bifrost::simulation {
namespace {

using lab::Exchange;

constexpr Duration kChangeTimeout = 3s;
constexpr int kChangeAttemptCount = 120;
constexpr Duration kTraceTimeout = 15s;
constexpr Duration kRetryDelay = 250ms;
constexpr Duration kMaxCopyDelay = 30s;
constexpr Duration kPollInterval = 1s;
constexpr Duration kUploadInterval = 500ms;

}  // namespace

Clients::Clients(World& world, Alliance& alliance)
    : world_(world),
      alliance_(alliance),
      scenario_(world.scenario),
      alerts_(scenario_.alerts.size()),
      trace_packets_(scenario_.traces.size()) {
  for (size_t index = 0; index < scenario_.alerts.size(); ++index) {
    world_.run_at(scenario_.alerts[index].at_s, [this, index] { send_alert(index); });
  }
  for (size_t index = 0; index < scenario_.actions.size(); ++index) {
    world_.run_at(scenario_.actions[index].at_s, [this, index] { run_action(index); });
  }
  for (size_t index = 0; index < scenario_.traces.size(); ++index) {
    world_.run_at(scenario_.traces[index].at_s, [this, index] { send_trace(index); });
  }
  for (size_t index = 0; index < scenario_.query_loads.size(); ++index) schedule_query_load(index);
  for (const lab::FaultSpec& fault : scenario_.faults) schedule_fault(fault);
}

void Clients::capture_packet(const lab::Packet& packet) {
  for (size_t index = 0; index < scenario_.traces.size(); ++index) {
    const lab::TraceSpec& trace = scenario_.traces[index];
    if (packet.flow_index == trace.flow_index && packet.sent_s >= trace.sent_s &&
        std::ssize(trace_packets_[index]) < trace.packet_count) {
      trace_packets_[index].push_back(packet);
    }
  }
  for (size_t index = 0; index < scenario_.alerts.size(); ++index) {
    const lab::AlertSpec& alert = scenario_.alerts[index];
    if (alert.samples && packet.delivered_s >= alert.samples->start_s &&
        packet.delivered_s < alert.samples->stop_s &&
        alert.destination.contains(packet.spec.destination)) {
      alerts_[index].samples.push_back(packet);
    }
  }
}

size_t Clients::draw_replica_number(std::string_view client, size_t index) {
  return world_.get_random_stream(fmt::format("{} {}", client, index))();
}

void Clients::send_request(Asn asn, size_t replica_number, const HttpRequest& request,
                           Duration timeout, const ExchangeHandler& on_done) {
  const NodeId node{asn, Role::kManager,
                    std::to_string(replica_number % scenario_.get_network(asn).manager_count)};
  ++pending_request_count_;
  const auto finish = [this, node, on_done, request_s = world_.get_time_s(),
                       is_finished = std::make_shared<bool>()](const HttpResponse& response) {
    if (std::exchange(*is_finished, true)) return;
    --pending_request_count_;
    const bool has_response = response.status != 0;
    on_done({.manager = node,
             .request_s = request_s,
             .response_s = world_.get_time_s(),
             .status = response.status,
             .body_size_bytes = has_response ? response.body.size() : 0,
             .body = has_response ? Json::parse(response.body) : Json::object(),
             .error = has_response ? "" : response.body,
             .retry_after = std::string(get_header(response.headers, "Retry-After"))});
  };
  ManagerProcess* manager = alliance_.find_manager(node);
  if (manager == nullptr) return world_.loop.post([finish] { finish({0, "connection refused"}); });
  manager->handle_request(request, finish);
  world_.loop.post_after(timeout, [finish] { finish({0, "timeout"}); });
}

void Clients::send_with_failover(Asn asn, size_t replica_number, const HttpRequest& request,
                                 Duration timeout, int attempt_count,
                                 const ExchangeHandler& on_done) {
  send_request(asn, replica_number, request, timeout, [=, this](const Exchange& exchange) {
    if (attempt_count == 1 || (exchange.status != 0 && exchange.status != 503))
      return on_done(exchange);
    world_.record_event("attempt",
                        exchange.describe({{"method", request.method}, {"path", request.target}}));
    follow_unstored_alerts(request, exchange);
    ++pending_request_count_;
    world_.loop.post_after(kRetryDelay, [=, this] {
      --pending_request_count_;
      send_with_failover(asn, replica_number + 1, request, timeout, attempt_count - 1, on_done);
    });
  });
}

void Clients::send_change(Asn asn, std::string_view client, size_t index,
                          const HttpRequest& request, const ExchangeHandler& on_done) {
  const size_t replica_number = draw_replica_number(client, index);
  if (world_.get_random_stream(fmt::format("{} {} version", client, index))() % 2 == 0) {
    return send_with_failover(asn, replica_number, request, kChangeTimeout, kChangeAttemptCount,
                              on_done);
  }
  send_versioned_change(asn, replica_number, request, kChangeAttemptCount, on_done);
}

void Clients::send_versioned_change(Asn asn, size_t replica_number, HttpRequest request,
                                    int attempt_count, const ExchangeHandler& on_done) {
  const auto send_late_copy = [this, asn](const HttpRequest& copy) {
    lab::Random& random = world_.get_random_stream("late copies");
    world_.loop.post_after(
        draw_duration(random, 0s, kMaxCopyDelay), [=, this, copy_replica_number = random()] {
          send_request(asn, copy_replica_number, copy, kChangeTimeout, [](const Exchange&) {});
        });
  };
  const auto handle_version = [=, this](const Exchange& read) mutable {
    if (read.is_success()) {
      request.headers["If-Match"] = read.body.at("etag");
      return send_with_failover(asn, replica_number, request, kChangeTimeout, attempt_count,
                                [=](const Exchange& exchange) {
                                  if (exchange.is_success()) send_late_copy(request);
                                  on_done(exchange);
                                });
    }
    if (attempt_count == 1) return on_done(read);
    ++pending_request_count_;
    world_.loop.post_after(kRetryDelay, [=, this] {
      --pending_request_count_;
      send_versioned_change(asn, replica_number + 1, request, attempt_count - 1, on_done);
    });
  };
  const bool is_alert = request.target == "/v1/incidents";
  send_request(asn, replica_number,
               {"GET", is_alert ? "/v1/version?consistency=local" : "/v1/version"}, kChangeTimeout,
               handle_version);
}

void Clients::send_alert(size_t index) {
  const lab::AlertSpec& alert = scenario_.alerts[index];
  const auto handle_response = [this, index, &alert](const Exchange& exchange) {
    world_.record_event("alert",
                        exchange.describe({{"alert", alert.id}, {"request", alert.request_body}}),
                        alert.at_s);
    if (!exchange.is_success()) return;
    follow_incident(index, exchange.body.value("id", ""));
    if (alert.samples) upload_samples(index);
    for (const lab::OverrideSpec& choice : alert.overrides) {
      world_.run_at(choice.at_s, [this, index, &choice] { send_override(index, choice); });
    }
    if (alert.close_s) world_.run_at(*alert.close_s, [this, index] { close_incident(index); });
  };
  send_change(alert.asn, "alert", index, {"POST", "/v1/incidents", alert.request_body.dump()},
              handle_response);
}

// A replica that cannot store an alert still handles it, and its error names the incident.
void Clients::follow_unstored_alerts(const HttpRequest& request, const Exchange& exchange) {
  static const std::regex kPattern(R"(^incident (\w+) is being handled)");
  const std::string message = exchange.body.value(Json::json_pointer("/error/message"), "");
  std::smatch match;
  if (!std::regex_search(message, match, kPattern)) return;
  for (size_t index = 0; index < alerts_.size(); ++index) {
    const lab::AlertSpec& alert = scenario_.alerts[index];
    if (alerts_[index].incident_path.empty() && alert.at_s <= world_.get_time_s() &&
        alert.request_body.dump() == request.body) {
      follow_incident(index, match[1]);
    }
  }
}

void Clients::follow_incident(size_t index, const std::string& id) {
  if (std::exchange(alerts_[index].incident_path, "/v1/incidents/" + id).empty())
    poll_incident(index);
}

// Asks every replica, which exposes one that serves an old state.
void Clients::poll_incident(size_t index) {
  if (world_.get_time_s() > scenario_.duration_s) return;
  world_.loop.post_after(kPollInterval, [this, index] { poll_incident(index); });
  const lab::AlertSpec& alert = scenario_.alerts[index];
  const auto handle_response = [this, &alert, &state = alerts_[index]](Exchange exchange) {
    if (exchange.is_success() && lab::update_summary(state.summary, exchange.body)) {
      world_.record_event("incident", exchange.describe({{"alert", alert.id}}));
    }
    world_.record_event("read", lab::describe_read(alert, std::move(exchange)));
  };
  for (int replica = 0; replica < scenario_.get_network(alert.asn).manager_count; ++replica) {
    send_request(alert.asn, replica, {"GET", alerts_[index].incident_path}, kChangeTimeout,
                 handle_response);
  }
}

void Clients::upload_samples(size_t index) {
  const lab::AlertSpec& alert = scenario_.alerts[index];
  if (world_.get_time_s() < alert.samples->stop_s) {
    world_.loop.post_after(kUploadInterval, [this, index] { upload_samples(index); });
  }
  std::vector<lab::Packet> packets;
  std::ranges::sample(std::exchange(alerts_[index].samples, {}), std::back_inserter(packets),
                      std::llround(alert.samples->per_s * to_seconds(kUploadInterval)),
                      world_.get_random_stream(fmt::format("samples {}", index)));
  if (packets.empty()) return;
  send_request(
      alert.asn, draw_replica_number("upload", index),
      {"POST", alerts_[index].incident_path + "/samples",
       lab::format_pcap(packets, world_.start_time)},
      kChangeTimeout, [this, &alert, packet_count = packets.size()](const Exchange& exchange) {
        world_.record_event(
            "samples", exchange.describe({{"alert", alert.id}, {"packet_count", packet_count}}));
      });
}

void Clients::send_override(size_t index, const lab::OverrideSpec& choice) {
  const lab::AlertSpec& alert = scenario_.alerts[index];
  const Json body = lab::encode_override(choice);
  send_change(alert.asn, "override", index,
              {"POST", alerts_[index].incident_path + "/overrides", body.dump()},
              [this, &alert, body, sent_s = world_.get_time_s()](const Exchange& exchange) {
                world_.record_event("override",
                                    exchange.describe({{"alert", alert.id}, {"request", body}}),
                                    sent_s);
              });
}

void Clients::close_incident(size_t index) {
  const lab::AlertSpec& alert = scenario_.alerts[index];
  send_change(alert.asn, "close", index, {"DELETE", alerts_[index].incident_path},
              [this, &alert](const Exchange& exchange) {
                world_.record_event("close", exchange.describe({{"alert", alert.id}}));
              });
}

void Clients::run_action(size_t index) {
  const auto send = [this, index](const HttpRequest& request, const ExchangeHandler& on_done) {
    send_with_failover(scenario_.actions[index].asn, draw_replica_number("action", index), request,
                       kChangeTimeout, kChangeAttemptCount, on_done);
  };
  send({"GET", "/v1/leases"}, [this, index, send](const Exchange& listing) {
    for (const lab::LeaseRequest& change :
         lab::list_lease_requests(scenario_, index, listing.body)) {
      send(change.request, [this, fields = change.event_fields](const Exchange& exchange) {
        world_.record_event("action", exchange.describe(fields));
      });
    }
  });
}

void Clients::send_trace(size_t index) {
  const Asn asn = scenario_.traces[index].asn;
  const std::vector<lab::Packet>& packets = trace_packets_[index];
  send_with_failover(
      asn, draw_replica_number("trace", index),
      {"POST", "/v1/traces", lab::format_pcap(packets, world_.start_time)}, kTraceTimeout,
      scenario_.get_network(asn).manager_count,
      [this, fields = lab::describe_trace(scenario_, index, packets)](const Exchange& exchange) {
        world_.record_event("trace", exchange.describe(fields));
      });
}

void Clients::schedule_query_load(size_t index) {
  const lab::QueryLoadSpec& load = scenario_.query_loads[index];
  const auto send_query = [this, index, &load] {
    send_request(load.asn, draw_replica_number("query", index),
                 {"POST", "/v1/traces",
                  lab::build_query_capture(scenario_, index, world_.loop.wall_now(),
                                           world_.get_random_stream("query packets"))},
                 kTraceTimeout, [this, index](const Exchange& exchange) {
                   world_.record_event("query", lab::describe_query(scenario_, index, exchange));
                 });
  };
  const double interval_s = load.packets_per_request / load.packets_per_s;
  int request_count = 0;
  for (; load.start_s + request_count * interval_s < load.stop_s; ++request_count) {
    world_.run_at(load.start_s + request_count * interval_s, send_query);
  }
  world_.record_event("query_load",
                      {{"load", index},
                       {"asn", load.asn.value},
                       {"scheduled_count", request_count},
                       {"sent_count", request_count}},
                      load.stop_s);
}

void Clients::schedule_fault(const lab::FaultSpec& fault) {
  const auto schedule_step = [&](double time_s, lab::FaultPhase phase, auto apply) {
    world_.run_at(time_s, [this, &fault, phase, apply] {
      Json fields = lab::describe_fault_step(fault, phase);
      fields["completed_s"] = world_.get_time_s();
      world_.record_event("fault", std::move(fields));
      (alliance_.*apply)(fault);
    });
  };
  if (fault.action == lab::FaultAction::kRestoreOldDisk) {
    schedule_step(fault.snapshot_s, lab::FaultPhase::kSnapshot, &Alliance::take_snapshots);
  }
  if (lab::needs_seal_event(fault)) {
    world_.run_at(fault.at_s - 1e-6, [this, &fault] { record_seal(fault.nodes[0]); });
  }
  schedule_step(fault.at_s, lab::FaultPhase::kBegin, &Alliance::begin_fault);
  if (fault.until_s) schedule_step(*fault.until_s, lab::FaultPhase::kEnd, &Alliance::end_fault);
}

void Clients::record_seal(const NodeId& probe) {
  send_request(probe.asn, draw_replica_number("seal", probe.asn.value), {"GET", "/v1/probes"}, 1ns,
               [this, &probe](const Exchange& exchange) {
                 const WallTime start_time =
                     world_.start_time + alliance_.get_clock(exchange.manager).wall_offset;
                 if (auto fields = lab::describe_seal(probe, exchange.body, start_time)) {
                   world_.record_event("seal", std::move(*fields));
                 }
               });
}

}  // namespace bifrost::simulation
