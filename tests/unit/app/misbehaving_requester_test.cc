// A scripted requester against a member's production delegation, order, probe and enforcer code.
#include "common/protocol_limits.h"
#include "enforcer/enforcer_service.h"
#include "evidence/false_match_bound.h"
#include "lease/order_service.h"
#include "manager/probe_pool.h"
#include "tests/support/memory_data_plane.h"
#include "tests/support/memory_event_log.h"
#include "tests/support/memory_register_store.h"
#include "tests/support/test_roster.h"
#include "tests/unit/probe/probe_fixture.h"
#include "trace/delegation_service.h"

namespace bifrost {
namespace {

class MisbehavingRequesterTest : public ProbeTest {
 protected:
  // Replaces the fixture's scripted manager, so look_up() no longer works.
  void start_manager() {
    Transport& transport = network_.get_transport(manager_);
    const Link link{{probe_.name}, wire::LINK_KIND_EXTERNAL, {}, Endpoint{}, "0"};
    probes_.emplace(loop_, transport, roster_, std::vector{link});
    orders_.emplace(loop_, transport, log_, registers_, roster_, *probes_, Policy());
    ingress_.set_handler(wire::Request::kOrder,
                         std::bind_front(&OrderService::handle_order, &*orders_));
    network_.disconnect(manager_, probe_);
    for (const NodeId& node : {probe_, enforcer_node_, requester_node_}) {
      network_.connect(manager_, node);
    }
    loop_.run_for(200ms);  // The first evaluation is available 104 ms after the start.
  }

  // Returns nullopt if the member gave no answer.
  std::optional<wire::LeaseStatus> send_order(const std::vector<Sample>& samples) {
    const TrafficFilter filter = make_filter(kVictim);
    wire::Request request;
    wire::Order& order = *request.mutable_order();
    order.set_incident_id("first");
    order.set_target_asn(manager_.asn.value);
    order.set_nonce(orders_->build_report(requester_node_.asn, filter.destination).nonce());
    wire::LimitOrder& entry = *order.add_limits();
    entry.mutable_limit()->set_link(probe_.name);
    *entry.mutable_limit()->mutable_filter() = to_wire(filter);
    entry.mutable_limit()->set_rate_pps(5000);
    entry.set_lifetime_ms(60'000);
    *entry.mutable_evidence() = encode_sample_batch(samples, loop_.now(), 500ms, 0s);
    std::optional<wire::LeaseStatus> status;
    requester_.send_request(
        request, {.targets = {manager_.asn}, .reference = {loop_.now()}},
        [&](Asn, wire::Answer& answer) { status = answer.order().leases().at(0); }, nullptr);
    loop_.run_for(4s);
    return status;
  }

  const NodeId requester_node_{Asn{64513}, Role::kManager, "0"};
  const NodeId enforcer_node_{manager_.asn, Role::kEnforcer, "0"};
  RosterHolder roster_{
      make_test_roster({make_test_member(manager_.asn, {}),
                        make_test_member(requester_node_.asn, {"198.18.0.0/16"}, {manager_.asn})})};
  FakeSigner requester_signer_{requester_node_.asn};
  FakeSigner ingress_signer_{manager_.asn};
  DelegationService requester_{loop_, network_.get_transport(requester_node_), roster_,
                               requester_signer_};
  DelegationService ingress_{loop_, network_.get_transport(manager_), roster_, ingress_signer_};
  MemoryEventLog log_{loop_};
  MemoryDataPlane router_{loop_};
  EnforcerService enforcer_{loop_, network_.get_transport(enforcer_node_), router_, 10};
  std::optional<ProbePool> probes_;
  MemoryRegisterStore registers_{loop_};
  std::optional<OrderService> orders_;
};

TEST_F(MisbehavingRequesterTest, ResubmittedFalseMatchesPlaceNoLimit) {
  record_packets({syn_flow_.spec, 0, kIn}, 2000);
  const TimePoint sample_time = loop_.now();
  loop_.run_for(2s);
  std::vector<Sample> false_matches;
  while (false_matches.size() < 20) {
    std::vector<Sample> unsent = generate_packets(syn_flow_, kMaxSamplesPerQuery);
    for (Sample& sample : unsent) sample.time = sample_time;
    const wire::DirectionResult result = look_up(unsent, kIn);
    ASSERT_LT(loop_.now() - sample_time, kRetentionWindow);
    for (const wire::BucketMatches& bucket : result.matches()) {
      const auto indexes = decode_index_set(bucket.samples(), unsent.size()).value();
      for (const uint32_t index : indexes) false_matches.push_back(unsent[index]);
    }
  }
  // A tally of only the order's own trials would confirm the link.
  ASSERT_TRUE(EvidenceTest().is_confirmed(false_matches.size(), false_matches.size() * 0x1p-14));

  start_manager();
  const wire::LeaseStatus status = send_order(false_matches).value();
  EXPECT_EQ(status.match_count(), false_matches.size());
  EXPECT_EQ(status.refusal(), wire::REFUSAL_INSUFFICIENT_EVIDENCE);
  EXPECT_TRUE(router_.get_rules().empty());
}

TEST_F(MisbehavingRequesterTest, RepeatedSamplesAndSamplesOutsideTheFilterDoNotCount) {
  start_manager();
  const Sample sample = record_packets({syn_flow_.spec, 0, kIn}, 1).at(0);
  EXPECT_EQ(send_order(std::vector(10'000, sample)).value().match_count(), 1);
  const auto udp_samples = record_packets({make_spec(kVictim, wire::VECTOR_UDP), 0, kIn}, 100);
  EXPECT_EQ(send_order(udp_samples).value().match_count(), 0);
  EXPECT_TRUE(router_.get_rules().empty());
}

TEST_F(MisbehavingRequesterTest, OrderAlteredInTransitPlacesNoLimit) {
  start_manager();
  const std::vector<Sample> samples = record_packets({syn_flow_.spec, 0, kIn}, 100);
  network_.set_interceptor([](const NodeId&, const NodeId&, wire::Envelope& message) {
    if (!message.has_delegation()) return true;
    std::string& payload = *message.mutable_delegation()->mutable_request()->mutable_payload();
    wire::Request request;
    request.ParseFromString(payload);
    request.mutable_order()->mutable_limits(0)->mutable_limit()->set_rate_pps(1);
    payload = request.SerializeAsString();
    return true;
  });
  EXPECT_FALSE(send_order(samples).has_value());
  EXPECT_TRUE(router_.get_rules().empty());

  network_.set_interceptor(nullptr);
  EXPECT_EQ(send_order(samples).value().state(), wire::LEASE_STATE_ACTIVE);
}

}  // namespace
}  // namespace bifrost
