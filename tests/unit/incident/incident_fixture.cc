#include "tests/unit/incident/incident_fixture.h"

#include <spdlog/cfg/env.h>
#include <spdlog/spdlog.h>

#include "tests/support/memory_file_system.h"

namespace bifrost {
namespace {

constexpr std::string_view kMembers = "abcd";

NodeId make_node(char member, Role role, const std::string& name) {
  return {Asn{64512U + member - 'a'}, role, name};
}

NodeId make_probe_node(const std::string& end) {
  return make_node(end.back(), Role::kProbe, end.substr(0, end.size() - 2));
}

bool are_peers(const Roster& roster, const NodeId& left, const NodeId& right) {
  const int manager_count = (left.role == Role::kManager) + (right.role == Role::kManager);
  if (left.asn == right.asn) return manager_count > 0;
  return manager_count == 2 &&
         std::ranges::count(roster.find_member(left.asn)->neighbors, right.asn) > 0;
}

}  // namespace

Alert IncidentTest::make_alert(std::string_view destination) {
  return {.filter = {parse_prefix(destination).value(), wire::VECTOR_TCP_SYN}, .actor = "test"};
}

void IncidentTest::start_alliance() {
  spdlog::set_level(spdlog::level::off);
  spdlog::cfg::load_env_levels();
  std::vector<Member> members = {
      make_test_member(get_asn('a'), {"198.18.0.0/20", "2001:db8::/32"},
                       {get_asn('b'), get_asn('c'), get_asn('d')}, victim_manager_count_),
      make_test_member(get_asn('b'), {"198.19.0.0/24"}, {get_asn('c')}, 2),
      make_test_member(get_asn('c'), {}, {}, 2),
      make_test_member(get_asn('d'), prefixes_of_d_, {}, 2)};
  for (uint32_t asn = 1; asn <= offline_member_count_; ++asn) {
    members.push_back(make_test_member(Asn{asn}, {}, {get_asn('d')}, 1));
  }
  roster_ = make_test_roster(std::move(members));
  for (const char member : kMembers) {
    policies_[member].defaults.min_rate = min_rate_;
    const NodeId node = make_node(member, Role::kEnforcer, "0");
    Router& router = *(routers_[member] = std::make_unique<Router>(MemoryDataPlane(loop_)));
    if (data_plane_traits_.contains(member)) router.data_plane.traits = data_plane_traits_[member];
    traffic_.add_router(member, router.data_plane);
    router.enforcer.emplace(loop_, network_.get_transport(node), router.data_plane, max_rules_);
    EXPECT_TRUE(
        router.registers.emplace(loop_, network_.get_transport(node), disks_[node]).start());
    add_node(node);
    for (const Link& link : build_links(member)) {
      if (link.probe) start_probe(link.id.value + '@' + member);
    }
    start_managers(member);
  }
  traffic_.start_flows();
  if (spdlog::should_log(spdlog::level::debug)) log_state(0);
  run_for(8s);
}

void IncidentTest::log_state(int second) {
  loop_.post_after(1s, [this, second] { log_state(second + 1); });
  for (const Rule& rule : get_rules()) {
    spdlog::debug("{} s: rule on {}: {}, {} pps of {}", second, rule.match.link, rule.match.filter,
                  rule.rate.pps, get_total_rate(rule.rate, rule.classes).pps);
  }
  const auto manager = managers_.lower_bound(make_node('a', Role::kManager, "0"));
  const auto view = manager->second->manager->get_incidents().get_incident(id_);
  if (!view) return;
  const wire::IncidentFindings& findings = view->findings;
  for (const auto& lease : findings.limits()) {
    spdlog::debug("{} s: the flood on {} was {} ms ago", second, lease.status().limit().link(),
                  lease.flood_age_ms());
  }
  for (const auto* entries : {&findings.ingress(), &findings.reentries(), &findings.boundaries(),
                              &findings.minor_entries(), &findings.undecided_entries()}) {
    for (const auto& entry : *entries) {
      spdlog::debug("{} s: round {}: {} is {} ({}), {} matches, {:.0f} pps, ceiling {:.0f}", second,
                    findings.round_count(), entry.link(), to_string(entry.verdict()),
                    to_string(entry.reason()), entry.match_count(), entry.offered_pps(),
                    entry.ceiling_pps());
    }
  }
}

std::vector<Link> IncidentTest::build_links(char member) const {
  std::vector<Link> links = {{LinkId{member + std::string("-edge")}},
                             {LinkId{member + std::string("-edge2")}}};
  if (member == 'd' && has_third_edge_at_d_) links.push_back({LinkId{"d-edge3"}});
  if (member == 'a') links.push_back({LinkId{"a-victim"}, wire::LINK_KIND_CUSTOMER});
  if (member == 'a' && has_second_victim_link_) {
    links.push_back({LinkId{"a-victim2"}, wire::LINK_KIND_CUSTOMER});
  }
  for (const std::string_view name : kMemberLinks) {
    if (name.front() != member && name.back() != member) continue;
    links.push_back(
        {LinkId{std::string(name)}, wire::LINK_KIND_MEMBER, get_asn(get_far_member(name, member))});
  }
  for (Link& link : links) {
    link.enforcer_name = "0";
    if (ixp_ends_.contains(link.id.value + '@' + member)) link.kind = wire::LINK_KIND_IXP;
    link.is_sampled = sampled_ends_.contains(link.id.value + '@' + member);
    if (!unprobed_ends_.contains(link.id.value + '@' + member)) link.probe.emplace();
  }
  if (edit_links_) edit_links_(member, links);
  return links;
}

void IncidentTest::add_node(const NodeId& node) {
  for (const NodeId& other : nodes_) {
    if (!are_peers(*roster_, node, other)) continue;
    network_.connect(node, other, node.asn == other.asn ? 2ms : 20ms);
  }
  nodes_.insert(node);
}

void IncidentTest::disconnect_node(const NodeId& node) {
  nodes_.erase(node);
  for (const NodeId& other : nodes_) {
    if (network_.get_transport(node).get_peer_status(other)) network_.disconnect(node, other);
  }
}

void IncidentTest::start_manager(char member, int index) {
  const NodeId node = make_node(member, Role::kManager, std::to_string(index));
  auto& process = managers_[node] = std::make_unique<ManagerProcess>(FakeSigner(node.asn), loop_);
  process->manager.emplace(
      ManagerEnvironment{process->loop, network_.get_transport(node),
                         process->roster.emplace(roster_), process->signer, disks_[node]},
      build_links(member), policies_[member]);
  if (on_manager_start_) on_manager_start_(member, index);
  ASSERT_TRUE(process->manager->start());
  add_node(node);
}

void IncidentTest::kill_manager(char member, int index) {
  const NodeId node = make_node(member, Role::kManager, std::to_string(index));
  disconnect_node(node);
  managers_.erase(node);
  network_.remove_node(node);
}

void IncidentTest::start_managers(char member) {
  for (const int index : {0, 1}) start_manager(member, index);
}

void IncidentTest::kill_managers(char member) {
  for (const int index : {0, 1}) kill_manager(member, index);
}

Manager& IncidentTest::get_manager(char member, int index) {
  return *managers_.at(make_node(member, Role::kManager, std::to_string(index)))->manager;
}

ProcessLoop& IncidentTest::get_manager_loop(char member, int index) {
  return managers_.at(make_node(member, Role::kManager, std::to_string(index)))->loop;
}

void IncidentTest::start_probe(const std::string& end) {
  const NodeId node = make_probe_node(end);
  ProbeProcess& probe = *(probes_[end] = std::make_unique<ProbeProcess>(loop_));
  probe.store = DigestStore::open(probe.loop, std::make_shared<MemoryFileSystem>(),
                                  {.boot_id = "boot", .max_inline_seal_packet_count = SIZE_MAX})
                    .value();
  probe.service.emplace(
      probe.loop, network_.get_transport(node), *probe.store,
      ProbeOptions{.detector = detector_options_, .rate_file_system = rate_disks_[end]});
  RecorderGroup& recorders = probe.service->get_recorders();
  probe.sink = &recorders.add_recorder(kDirections);
  traffic_.set_mirror(end, probe.sink);
  recorders.add_drain_handler([&probe] { probe.sink->mark_drained(probe.loop.now()); });
  add_node(node);
}

void IncidentTest::kill_probe(const std::string& end) {
  disconnect_node(make_probe_node(end));
  traffic_.set_mirror(end, nullptr);
  probes_.erase(end);
  network_.remove_node(make_probe_node(end));
}

void IncidentTest::connect_replicas(bool is_connected) {
  const NodeId first = make_node('a', Role::kManager, "0");
  const NodeId second = make_node('a', Role::kManager, "1");
  is_connected ? network_.connect(first, second) : network_.disconnect(first, second);
}

void IncidentTest::disconnect_from_enforcer(int index) {
  const NodeId manager = make_node('a', Role::kManager, std::to_string(index));
  const NodeId enforcer = make_node('a', Role::kEnforcer, "0");
  if (network_.get_transport(enforcer).get_peer_status(manager))
    network_.disconnect(manager, enforcer);
}

void IncidentTest::partition_replicas() {
  connect_replicas(false);
  disconnect_from_enforcer(1);
}

void IncidentTest::isolate_replica(int index, bool is_isolated) {
  const NodeId node = make_node('a', Role::kManager, std::to_string(index));
  is_isolated ? disconnect_node(node) : add_node(node);
}

void IncidentTest::edit_answers(char member, const AnswerEditor& editor,
                                const QueryEditor& query_editor) {
  network_.set_interceptor([asn = get_asn(member), editor, query_editor, sample_count = size_t{0},
                            original_hashes = std::map<std::string, std::string>()](
                               const NodeId& sender, const NodeId& receiver,
                               wire::Envelope& envelope) mutable {
    if (wire::Request request; receiver.asn == asn && envelope.has_delegation() &&
                               request.ParseFromString(envelope.delegation().request().payload()) &&
                               request.has_query()) {
      sample_count = request.query().samples().ages_ms_size();
      wire::Signed& message = *envelope.mutable_delegation()->mutable_request();
      const std::string original_hash = hash_request(message);
      if (query_editor) {
        query_editor(*request.mutable_query());
        message = FakeSigner(Asn{message.signer_asn()})
                      .sign(SignatureDomain::kRequest, request.SerializeAsString());
        original_hashes[hash_request(message)] = original_hash;
      }
    }
    if (sender.asn != asn || !envelope.has_delegation_reply()) return true;
    for (wire::Signed& message : *envelope.mutable_delegation_reply()->mutable_answers()) {
      wire::Answer answer;
      answer.ParseFromString(message.payload());
      if (message.signer_asn() != asn.value || !answer.has_query()) continue;
      editor(*answer.mutable_query(), sample_count);
      if (const auto hash = original_hashes.find(answer.request_hash());
          hash != original_hashes.end()) {
        answer.set_request_hash(hash->second);
      }
      message = FakeSigner(asn).sign(SignatureDomain::kAnswer, answer.SerializeAsString());
    }
    return true;
  });
}

IncidentTest::Flow& IncidentTest::add_flow(const Path& path, double pps,
                                           std::string_view destination) {
  return traffic_.add_flow(path, pps, parse_prefix(destination).value());
}

IncidentTest::Flow& IncidentTest::add_clients(const Path& path, double pps,
                                              std::string_view destination) {
  Flow& clients = add_flow(path, pps, destination);
  clients.spec.is_attack = false;
  clients.spec.retransmits = true;
  clients.spec.source_pool.emplace();
  return clients;
}

SampleSet IncidentTest::capture_delivered(Duration duration) {
  traffic_.capture.emplace();
  run_for(duration);
  return *std::exchange(traffic_.capture, std::nullopt);
}

double IncidentTest::measure_delivered_pps(const Flow& flow, Duration duration) {
  const size_t initial_count = flow.delivered_count;
  run_for(duration);
  return (flow.delivered_count - initial_count) / to_seconds(duration);
}

double IncidentTest::measure_success_fraction(const Flow& clients, Duration duration) {
  run_for(from_seconds(lab::kConnectTimeoutSeconds));
  const lab::ConnectionCounts initial = clients.connections;
  run_for(duration);
  return static_cast<double>(clients.connections.completed - initial.completed) /
         static_cast<double>(clients.connections.total - initial.total);
}

void IncidentTest::expect_limits_throughout(const Names& links, Duration duration) {
  for (Duration elapsed{}; elapsed < duration; elapsed += 100ms) {
    ASSERT_EQ(get_limited_links(), links) << "after " << to_seconds(elapsed) << " s";
    run_for(100ms);
  }
}

IncidentService& IncidentTest::get_service(int index) {
  return get_manager('a', index).get_incidents();
}

Result<IncidentChange> IncidentTest::wait_for_change(
    const std::function<void(IncidentService::ChangeCallback)>& start) {
  const auto result = std::make_shared<std::optional<Result<IncidentChange>>>();
  start([result](Result<IncidentChange> change) { *result = std::move(change); });
  for (const TimePoint deadline = loop_.now() + 10s; !*result && loop_.now() < deadline;) {
    run_for(1ms);
  }
  return result->value();
}

Result<IncidentChange> IncidentTest::submit_alert(const Alert& alert, int index) {
  return wait_for_change(
      [&](auto on_done) { get_service(index).submit_alert(alert, std::move(on_done)); });
}

Result<IncidentChange> IncidentTest::close_incident(int index) {
  return wait_for_change(
      [&](auto on_done) { get_service(index).close_incident(id_, "test", std::move(on_done)); });
}

void IncidentTest::set_tolerated_pps(double pps, int index) {
  ASSERT_TRUE(wait_for_change([&](auto on_done) {
    get_service(index).set_tolerated_rate(id_, {pps}, "test", std::move(on_done));
  }));
}

void IncidentTest::override_link(const std::string& link, LinkOverride::Mode mode,
                                 std::optional<double> rate_pps) {
  LinkOverride choice;
  choice.set_asn(get_asn(link.front()).value);
  choice.set_link(link);
  choice.set_mode(mode);
  if (rate_pps) choice.set_rate_pps(*rate_pps);
  ASSERT_TRUE(wait_for_change([&](auto on_done) {
    get_service().set_link_override(id_, choice, "test", std::move(on_done));
  }));
}

void IncidentTest::open_incident(const Alert& alert) {
  run_for(3s);
  id_ = submit_alert(alert).value().incident.id;
}

std::string IncidentTest::revoke_lease(char member) {
  OrderService& orders = get_manager(member).get_orders();
  std::string lease_id = orders.list_leases().at(0).lease_id();
  orders.get_decisions().revoke_lease(lease_id, "test",
                                      [](const auto& outcome) { EXPECT_TRUE(outcome); });
  run_for(100ms);
  return lease_id;
}

void IncidentTest::approve_lease(char member, const std::string& lease_id) {
  OrderService& orders = get_manager(member).get_orders();
  ApprovalCondition condition;
  for (const wire::LeaseStatus& lease : orders.list_ended_leases()) {
    if (lease.lease_id() == lease_id) condition.revocation_id = lease.revocation_id();
  }
  orders.get_decisions().approve_lease(lease_id, condition, "test",
                                       [](const auto& outcome) { EXPECT_TRUE(outcome); });
  run_for(100ms);
}

std::vector<Rule> IncidentTest::get_rules() {
  std::vector<Rule> rules;
  for (auto& [member, router] : routers_) {
    for (const auto& [match, rule] : router->data_plane.get_rules()) rules.push_back(rule);
  }
  return rules;
}

IncidentTest::Names IncidentTest::get_limited_links() {
  Names links;
  for (const Rule& rule : get_rules()) links.insert(rule.match.link.value);
  return links;
}

Rule IncidentTest::get_rule(const std::string& link) {
  std::vector<Rule> rules = get_rules();
  std::erase_if(rules, [&](const Rule& rule) { return rule.match.link.value != link; });
  if (rules.size() != 1) {
    throw std::runtime_error(fmt::format("link {} has {} rules, not 1", link, rules.size()));
  }
  return rules.front();
}

}  // namespace bifrost
