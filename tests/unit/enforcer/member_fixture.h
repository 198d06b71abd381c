// An ingress member with two manager replicas, one enforcer and scripted probes.
#pragma once

#include <gtest/gtest.h>
#include <spdlog/spdlog.h>

#include "common/protocol_limits.h"
#include "enforcer/enforcer_service.h"
#include "lease/order_service.h"
#include "packet/packet_builder.h"
#include "packet/sample_batch.h"
#include "tests/support/memory_data_plane.h"
#include "tests/support/memory_event_log.h"
#include "tests/support/memory_register_store.h"
#include "tests/support/simulated_network.h"
#include "tests/support/test_roster.h"

namespace bifrost {

class ScriptedProbes final : public ProbeClient {
 public:
  explicit ScriptedProbes(EventLoop& loop) : loop_(loop) {}

  const std::vector<Link>& get_links() const override { return links; }
  void request_lookup(const LinkId& link, wire::LookupRequest, Duration,
                      Callback<wire::LookupResponse> on_done) override {
    send_response(lookup_responses[link.value], on_done);
  }
  void request_samples(const LinkId&, wire::SampleRequest, Duration,
                       Callback<wire::SampleResponse>) override {
    ADD_FAILURE() << "an order must not draw samples";
  }
  // Every sample matches.
  void request_evidence(const LinkId&, wire::EvidenceRequest request, Duration,
                        Callback<wire::EvidenceResponse> on_done) override {
    ++evaluation_count;
    wire::EvidenceResponse response;
    response.set_match_count(request.samples().ages_ms_size());
    response.set_expected_false_matches(expected_false_matches);
    response.mutable_peer_rates()->Add(peer_rates.begin(), peer_rates.end());
    send_response(response, on_done);
  }

  std::vector<Link> links = {{{"edge"}, wire::LINK_KIND_EXTERNAL, {}, Endpoint{}, "0"},
                             {{"customer"}, wire::LINK_KIND_CUSTOMER, {}, Endpoint{}, "0"},
                             {{"transit"}, wire::LINK_KIND_MEMBER, Asn{1}, Endpoint{}, "0"}};
  std::map<std::string, wire::LookupResponse> lookup_responses;  // By link.
  double expected_false_matches = 0.01;
  std::vector<wire::PeerRate> peer_rates;
  bool is_down = false;
  int evaluation_count = 0;

 private:
  template <typename Response>
  void send_response(const Response& response, const Callback<Response>& on_done) {
    const Result<Response> result =
        is_down ? make_error(ErrorCode::kUnavailable, "probe down") : Result<Response>(response);
    loop_.post([=] { on_done(result); });
  }

  EventLoop& loop_;
};

class MemberFixture : public testing::Test {
 protected:
  static constexpr Asn kVictim{1};
  static constexpr Asn kIngress{2};
  static constexpr Asn kOtherVictim{3};  // Shares the victim's IPv4 prefix.
  static constexpr Duration kSettleTime = 50ms;

  struct Replica {
    NodeId node;
    MemoryEventLog log;
    std::unique_ptr<OrderService> service;
    std::unique_ptr<MemoryRegisterStore> registers;
  };

  // The registers start empty, as after an upgrade, and are not replicated.
  void start_service(Replica& replica, MemoryEventLog& log) {
    replica.service.reset();
    replica.registers = std::make_unique<MemoryRegisterStore>(loop_);
    replica.service =
        std::make_unique<OrderService>(loop_, network_.get_transport(replica.node), log,
                                       *replica.registers, roster_, probes_, policy_);
  }

  // By default, waits until the evaluation budgets are full.
  void start_member(Duration manager_uptime = 3min) {
    spdlog::set_level(spdlog::level::off);
    for (Replica& replica : replicas_) start_service(replica, replica.log);
    loop_.run_for(manager_uptime);
    start_enforcer();
  }

  void start_enforcer(const std::vector<size_t>& reachable_replicas = {0, 1}) {
    enforcer_.emplace(loop_, network_.get_transport(enforcer_node_), router_, max_rules_);
    enforcer_->attach_decision_storage(
        stored_decisions_, [this](const auto& decisions, WriteMode mode, const auto& on_done) {
          if (!is_enforcer_disk_full_) {
            if (mode == WriteMode::kReplace) stored_decisions_.emplace();
            stored_decisions_.value().MergeFrom(decisions);
            written_decision_count_ += decisions.decisions_size();
          }
          write_timer_ = loop_.schedule(1ms, std::bind_front(on_done, !is_enforcer_disk_full_));
        });
    enforcer_->attach_counter_storage(
        stored_counters_, [this](const auto& counters, WriteMode mode, const auto& on_done) {
          if (mode == WriteMode::kReplace) stored_counters_.Clear();
          stored_counters_.MergeFrom(counters);
          written_counter_count_ += counters.counters_size();
          counter_write_timer_ = loop_.schedule(0ms, std::bind_front(on_done, true));
        });
    for (const size_t index : reachable_replicas) {
      network_.connect(replicas_[index].node, enforcer_node_);
    }
    loop_.run_for(kSettleTime);
  }

  void kill_enforcer() {
    for (Replica& replica : replicas_) network_.disconnect(replica.node, enforcer_node_);
    counter_write_timer_.cancel();
    router_.detach_enforcer();
    write_timer_.cancel();
    enforcer_.reset();
    network_.remove_node(enforcer_node_);
  }

  // The new process has `log`, of which it replays `stored_events`, and is not connected.
  void restart_manager(size_t index, MemoryEventLog& log,
                       const std::vector<wire::Event>& stored_events) {
    Replica& replica = replicas_[index];
    network_.disconnect(replica.node, enforcer_node_);
    network_.remove_node(replica.node);
    start_service(replica, log);
    log.replay(stored_events);
  }

  // Drops the messages of replica `index` without ending its connection.
  void isolate_manager(size_t index) {
    network_.set_interceptor([node = replicas_[index].node](auto& sender, auto& receiver, auto&) {
      return sender != node && receiver != node;
    });
  }

  void reconnect_manager(size_t index) {
    network_.set_interceptor(nullptr);
    network_.disconnect(replicas_[index].node, enforcer_node_);
    network_.connect(replicas_[index].node, enforcer_node_);
    loop_.run_for(kSettleTime);
  }

  OrderService& get_service() { return *replicas_[replica_index_].service; }

  wire::EnforcementReport get_report() {
    return get_service().build_report(requester_, *parse_prefix("198.18.0.0/22"));
  }

  // Has a fresh nonce and one limit.
  wire::Order make_order(const std::string& destination = "198.18.0.1", int sample_count = 100) {
    wire::Order order;
    order.set_incident_id(incident_id_);
    order.set_target_asn(kIngress.value);
    order.set_nonce(get_report().nonce());
    const TrafficFilter filter{*parse_prefix(destination), wire::VECTOR_TCP_SYN};
    wire::LimitOrder& entry = *order.add_limits();
    entry.mutable_limit()->set_link("edge");
    *entry.mutable_limit()->mutable_filter() = to_wire(filter);
    entry.mutable_limit()->set_rate_pps(500);
    entry.set_lifetime_ms(to_milliseconds(kDefaultLeaseLifetime));
    const Sample sample{build_digest_input({.destination = filter.destination.address}),
                        loop_.now()};
    *entry.mutable_evidence() =
        encode_sample_batch(std::vector(sample_count, sample), loop_.now(), 1s, 1s);
    return order;
  }

  wire::Order make_renewal() { return make_order("198.18.0.1", 0); }

  wire::Order make_withdrawal(const wire::LeaseStatus& lease) {
    wire::Order order = make_renewal();
    order.clear_limits();
    order.add_withdrawn_lease_ids(lease.lease_id());
    return order;
  }

  wire::Order make_close() const {
    wire::Order order;
    order.set_incident_id(incident_id_);
    order.set_close_incident(true);
    return order;
  }

  static wire::Limit& get_limit(wire::Order& order) {
    return *order.mutable_limits(0)->mutable_limit();
  }

  template <typename Value, typename Start>
  Value wait_for_result(Start start) {
    std::optional<Value> result;
    start([&](Value value) { result = std::move(value); });
    for (const TimePoint deadline = loop_.now() + 5s; !result && loop_.now() < deadline;) {
      loop_.run_for(1ms);
    }
    return result.value();
  }

  wire::Answer send_order(const wire::Order& order) {
    const auto request = std::make_shared<wire::Request>();
    *request->mutable_order() = order;
    return wait_for_result<wire::Answer>([&](auto reply) {
      get_service().handle_order({requester_, request, {loop_.now()}, loop_.now() + 3s}, reply);
    });
  }

  // Returns the first status of the answer.
  wire::LeaseStatus place_order(const wire::Order& order) {
    return send_order(order).order().leases().at(0);
  }

  // An unconfirmed decision is kUnavailable, as in the API.
  template <typename Start>
  Result<DecisionOutcome> wait_for_decision(Start start) {
    Result<DecisionOutcome> outcome = wait_for_result<Result<DecisionOutcome>>(start);
    if (!outcome || !outcome->storage_error) return outcome;
    return make_error(ErrorCode::kUnavailable, "{}", *outcome->storage_error);
  }

  Result<DecisionOutcome> approve_lease(const wire::LeaseStatus& lease,
                                        std::optional<wire::LeaseState> expected_state = {},
                                        std::optional<uint64_t> revocation_id = {}) {
    return wait_for_decision([&](auto on_done) {
      get_service().get_decisions().approve_lease(lease.lease_id(), {expected_state, revocation_id},
                                                  "noc", on_done, version_);
    });
  }

  Result<DecisionOutcome> revoke_lease(const wire::LeaseStatus& lease) {
    return wait_for_decision([&](auto on_done) {
      get_service().get_decisions().revoke_lease(lease.lease_id(), "noc", on_done, version_);
    });
  }

  Result<DecisionOutcome> revoke_all_leases() {
    return wait_for_decision([&](auto on_done) {
      get_service().get_decisions().revoke_all_leases("noc", on_done, version_);
    });
  }

  // Returns the live leases, and whether the list is complete.
  std::pair<std::vector<wire::LeaseStatus>, bool> fetch_leases() {
    return wait_for_result<std::pair<std::vector<wire::LeaseStatus>, bool>>([&](auto on_done) {
      get_service().fetch_leases(
          [=](auto leases, bool is_complete) { on_done({std::move(leases), is_complete}); });
    });
  }

  size_t count_rules() { return router_.get_rules().size(); }

  Rule get_only_rule() {
    EXPECT_EQ(count_rules(), 1);
    return count_rules() == 0 ? Rule() : router_.get_rules().begin()->second;
  }

  SimulatedLoop loop_;
  SimulatedNetwork network_{loop_};
  ScriptedProbes probes_{loop_};
  MemoryDataPlane router_{loop_};
  RosterHolder roster_{
      make_test_roster({make_test_member(kVictim, {"198.18.0.0/22", "2001:db8::/32"}),
                        make_test_member(kIngress, {"198.18.4.0/22"}, {}, 2),
                        make_test_member(kOtherVictim, {"198.18.0.0/22"})})};
  Policy policy_;
  size_t max_rules_ = 10;
  NodeId enforcer_node_{kIngress, Role::kEnforcer, "0"};
  std::optional<EnforcerService> enforcer_;
  std::optional<wire::StoredDecisions> stored_decisions_;
  wire::StoredDropCounters stored_counters_;
  bool is_enforcer_disk_full_ = false;
  Timer write_timer_;
  Timer counter_write_timer_;
  int written_decision_count_ = 0;
  int written_counter_count_ = 0;
  std::array<Replica, 2> replicas_ = {{{{kIngress, Role::kManager, "0"}, MemoryEventLog(loop_)},
                                       {{kIngress, Role::kManager, "1"}, MemoryEventLog(loop_)}}};
  // These apply to the following orders and decisions.
  size_t replica_index_ = 0;
  std::optional<Version> version_;
  Asn requester_ = kVictim;
  std::string incident_id_ = "first";
};

}  // namespace bifrost
