// Four members with the production managers, probes and enforcers on a simulated loop:
//
//   a-victim -- a -- b -- c        Each member x has two manager replicas and the external links
//               |                  x-edge and x-edge2. The member links are a-b, b-c and a-d.
//               d                  Managers of a and c are neighbors too.
//
// Routers mirror each packet to the probe and then apply the rules. See incident_traffic.h.
#pragma once

#include <gmock/gmock.h>

#include "enforcer/enforcer_service.h"
#include "manager/manager.h"
#include "probe/probe_service.h"
#include "tests/support/memory_data_plane.h"
#include "tests/support/memory_event_storage.h"
#include "tests/support/simulated_network.h"
#include "tests/support/test_roster.h"
#include "tests/unit/incident/incident_traffic.h"
#include "tests/unit/incident/process_loop.h"

namespace bifrost {

class IncidentTest : public testing::Test {
 protected:
  using Names = std::set<std::string>;
  using Path = IncidentTraffic::Path;
  using Flow = IncidentTraffic::Flow;
  using AnswerEditor = std::function<void(wire::QueryAnswer& answer, size_t sample_count)>;
  using QueryEditor = std::function<void(wire::Query& query)>;

  inline static const Path kFromB = {"b-edge", "a-b", "a-victim"};
  inline static const Path kFromC = {"c-edge", "b-c", "a-b", "a-victim"};
  inline static const Path kFromD = {"d-edge", "a-d", "a-victim"};
  inline static const Path kFromD2 = {"d-edge2", "a-d", "a-victim"};
  inline static const Path kFromCViaD = {"c-edge", "c-edge2", "d-edge", "a-d", "a-victim"};

  static Asn get_asn(char member) { return Asn{64512U + member - 'a'}; }
  static Alert make_alert(std::string_view destination = "198.18.0.1");
  template <typename Entries>
  static Names get_links(const Entries& entries) {
    Names links;
    for (const auto& entry : entries) links.insert(entry.link());
    return links;
  }

  // Set the alliance's properties first. Runs for 8 s, in which the probes learn the earlier flows.
  void start_alliance();
  void start_manager(char member, int index);
  void kill_manager(char member, int index);
  void start_managers(char member);
  void kill_managers(char member);
  Manager& get_manager(char member, int index = 0);
  RosterHolder& get_roster_holder(const NodeId& node) { return *managers_.at(node)->roster; }
  ProcessLoop& get_manager_loop(char member, int index);
  // `end` is "LINK@MEMBER". A probe always starts with an empty disk.
  void start_probe(const std::string& end);
  void kill_probe(const std::string& end);
  // The enforcer still passes the registers on between disconnected replicas.
  void connect_replicas(bool is_connected);
  void disconnect_from_enforcer(int index);
  // Cuts replica 1 from the other one and from the enforcer.
  void partition_replicas();
  // Cuts a replica of member a from every node, or connects it again.
  void isolate_replica(int index, bool is_isolated);
  // Alters and signs again each answer of `member` to a query. `query_editor` alters the queries
  // that it receives, which requires that it relays none.
  void edit_answers(char member, const AnswerEditor& editor, const QueryEditor& query_editor = {});

  // SYNs from random sources, with the clients' headers. They complete no handshake.
  Flow& add_flow(const Path& path, double pps, std::string_view destination = "198.18.0.1");
  // Clients that complete their handshakes and retransmit unanswered SYNs.
  Flow& add_clients(const Path& path, double pps, std::string_view destination = "198.18.0.1");
  void run_for(Duration duration) { loop_.run_for(duration); }
  // Runs, and returns the packets that were delivered meanwhile.
  SampleSet capture_delivered(Duration duration);
  double measure_delivered_pps(const Flow& flow, Duration duration);
  // Runs, and returns the fraction of the connections that completed within their timeout.
  double measure_success_fraction(const Flow& clients, Duration duration);
  // Runs, and checks every 100 ms that exactly `links` are limited.
  void expect_limits_throughout(const Names& links, Duration duration);

  // These use a replica of member a, and run until the reply.
  IncidentService& get_service(int index = 0);
  Result<IncidentChange> wait_for_change(
      const std::function<void(IncidentService::ChangeCallback)>& start);
  Result<IncidentChange> submit_alert(const Alert& alert, int index = 0);
  Result<IncidentChange> close_incident(int index = 0);
  void set_tolerated_pps(double pps, int index = 0);
  // Applies to the inbound direction of the edge link `link`.
  void override_link(const std::string& link, LinkOverride::Mode mode,
                     std::optional<double> rate_pps = {});
  // Lets the flows run for 3 s, submits `alert` and sets `id_`.
  void open_incident(const Alert& alert = make_alert());
  IncidentView get_view(int index = 0) { return get_service(index).get_incident(id_).value(); }
  Names get_named_links(int index = 0) { return get_links(get_view(index).findings.ingress()); }

  // Act on the only lease at `member`, as its operator. revoke_lease() returns the lease's id.
  std::string revoke_lease(char member);
  void approve_lease(char member, const std::string& lease_id);

  std::vector<Rule> get_rules();
  Names get_limited_links();
  // Throws unless `link` has exactly one rule.
  Rule get_rule(const std::string& link);

  SimulatedLoop loop_;
  SimulatedNetwork network_{loop_};
  IncidentTraffic traffic_{loop_};
  Names unprobed_ends_;
  Names sampled_ends_;
  Names ixp_ends_;
  std::function<void(char member, int index)> on_manager_start_;  // Before Manager::start().
  std::function<void(char member, std::vector<Link>& links)> edit_links_;
  bool has_second_victim_link_ = false;
  bool has_third_edge_at_d_ = false;
  std::vector<std::string> prefixes_of_d_;
  int victim_manager_count_ = 2;       // In the roster. A test starts those beyond the second.
  uint32_t offline_member_count_ = 0;  // Further members of the roster, which never run.
  std::map<char, Policy> policies_;
  std::map<char, DataPlaneTraits> data_plane_traits_;  // By default, all rule features.
  DetectorOptions detector_options_{.is_enabled = false};
  PacketRate min_rate_{1};
  size_t max_rules_ = 200;
  std::map<NodeId, MemoryEventStorage> disks_;
  std::map<std::string, std::shared_ptr<FileSystem>> rate_disks_;  // By "LINK@MEMBER"; optional.
  std::string id_;

 private:
  struct ManagerProcess {
    FakeSigner signer;
    ProcessLoop loop;
    std::optional<RosterHolder> roster;
    std::optional<Manager> manager;
  };
  struct ProbeProcess {
    ProcessLoop loop;
    std::unique_ptr<DigestStore> store;
    std::optional<ProbeService> service;
    PacketSink* sink = nullptr;
  };
  struct Router {
    MemoryDataPlane data_plane;
    std::optional<EnforcerService> enforcer;
    std::optional<RegisterReplica> registers;
  };

  std::vector<Link> build_links(char member) const;
  void add_node(const NodeId& node);
  void disconnect_node(const NodeId& node);
  // With SPDLOG_LEVEL=debug, logs the rules and verdicts every simulated second.
  void log_state(int second);

  std::shared_ptr<const Roster> roster_;
  std::set<NodeId> nodes_;
  std::map<char, std::unique_ptr<Router>> routers_;
  std::map<std::string, std::unique_ptr<ProbeProcess>> probes_;
  std::map<NodeId, std::unique_ptr<ManagerProcess>> managers_;
};

}  // namespace bifrost
