// One manager replica: the state machines, connected to each other. It does no I/O of its own, so
// the daemon and the simulation run the same code.
#pragma once

#include <vector>

#include "flow/flow_collector.h"
#include "incident/incident_service.h"
#include "lease/order_service.h"
#include "manager/circuit_checker.h"
#include "manager/count_publisher.h"
#include "manager/limit_request_handler.h"
#include "manager/link_sampler.h"
#include "manager/probe_pool.h"
#include "manager/query_responder.h"
#include "manager/trace_service.h"
#include "reflection/source_responder.h"
#include "store/register_replica.h"
#include "store/replicated_log.h"
#include "trace/delegation_service.h"
#include "trace/surveying_requester.h"

namespace bifrost {

class PublicationService;

// Each of these outlives the Manager, which lives as long as `loop` runs.
struct ManagerEnvironment {
  EventLoop& loop;
  Transport& transport;
  RosterHolder& roster;
  Signer& signer;
  EventStorage& storage;
};

class Manager {
 public:
  Manager(const ManagerEnvironment& environment, std::vector<Link> links, Policy policy);

  // Loads the stored registers, and then the stored events. Call once, before the loop runs.
  Result<> start();

  // Call at most once. `file_system` may be null.
  FlowCollector& start_flow_collector(FlowConfig config, DetectorOptions detector,
                                      std::shared_ptr<FileSystem> file_system);
  // Offers the sFlow samples that are addressed to this member's prefixes to its incidents.
  void add_flow_samples(SampleSet samples);

  EventLoop& get_loop() const { return environment_.loop; }
  Transport& get_transport() const { return environment_.transport; }
  std::shared_ptr<const Roster> get_roster() const { return environment_.roster.get(); }
  ReplicatedLog& get_log() { return log_; }
  RegisterReplica& get_registers() { return registers_; }
  ProbePool& get_probes() { return probes_; }
  OrderService& get_orders() { return orders_; }
  const CaptureClock& get_capture_clock() const { return capture_clock_; }
  TraceService& get_traces() { return traces_; }
  IncidentService& get_incidents() { return incidents_; }
  DriverEnvironment get_driver_environment() {
    return {get_loop(), environment_.roster, requester_, probes_,
            get_transport().get_local_node().asn};
  }
  Requester& get_requester() { return requester_; }
  // Only the daemon sets them, because they do their own I/O.
  void set_publications(PublicationService& publications) { publications_ = &publications; }
  Result<PublicationService*> get_publications() const {
    if (publications_ != nullptr) return publications_;
    return make_error(ErrorCode::kNotFound, "this manager has no publications");
  }

 private:
  void handle_query(const IncomingRequest& request, ReplyFunction reply);
  void handle_order(const IncomingRequest& request, ReplyFunction reply);
  void update_replicas();
  void handle_flood_alert(const LinkId& link, const wire::FloodAlert& message);

  const ManagerEnvironment environment_;
  RegisterReplica registers_;
  ReplicatedLog log_;
  std::optional<FlowCollector> flows_;
  ProbePool probes_;
  DelegationService delegation_;
  CircuitChecker circuit_checker_{delegation_};
  SurveyingRequester requester_;
  OrderService orders_;
  LimitRequestHandler limit_requests_;
  QueryResponder responder_;
  CountPublisher publisher_{environment_.loop, environment_.transport, requester_, probes_,
                            responder_};
  LinkSampler link_sampler_;
  SourceResponder sources_{get_loop(), probes_, environment_.roster,
                           get_transport().get_local_node().asn,
                           [this](Asn requester, const Prefix& source) {
                             return orders_.build_report(requester, source).shares_samples();
                           }};
  CaptureClock capture_clock_;
  TraceService traces_;
  IncidentService incidents_;
  PublicationService* publications_ = nullptr;
};

}  // namespace bifrost
