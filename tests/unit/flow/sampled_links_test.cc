// Incidents whose entries are sampled links, in the alliance of incident_fixture.h.
#include <gtest/gtest-spi.h>

#include "tests/support/flow_export.h"
#include "tests/support/memory_file_system.h"
#include "tests/unit/incident/incident_fixture.h"

namespace bifrost {
namespace {

using testing::IsEmpty;

// Samples the inbound packets of one link as a router does.
class SimulatedExporter final : public PacketSink {
 public:
  SimulatedExporter(uint32_t ifindex, std::function<void(const std::string&)> send)
      : ifindex_(ifindex), send_(std::move(send)), random_(ifindex) {}

  void record_packets(Direction direction, const PacketBatch& batch) override {
    if (direction != wire::DIRECTION_IN || !is_running) return;
    std::vector<std::string> headers;
    std::string flows;
    for (size_t index = 0; index < batch.packet_count; ++index) {
      if (random_() % sampling_rate != 0) continue;
      const DigestInput& input = batch.inputs[index];
      const std::string bytes(to_string_view(input.get_bytes()));
      headers.push_back(encode_integers({0x4500, input.get_packet_size()}, 2) + bytes.substr(4, 4) +
                        encode_integers({batch.ttls[index], input.get_protocol(), 0, 0}, 1) +
                        bytes.substr(8));
      PacketSpec packet{.source = input.get_source(),
                        .destination = input.get_destination(),
                        .protocol = input.get_protocol(),
                        .source_port = input.get_source_port().value_or(0),
                        .destination_port = input.get_destination_port().value_or(0),
                        .tcp_flags = input.get_tcp_flags().value_or(0)};
      packet.payload_size = input.get_packet_size() - get_packet_size(packet);
      flows += encode_flow(packet, 1, ifindex_);
    }
    send_(exports_flows
              ? encode_netflow(encode_set(0, encode_flow_template()) + encode_set(256, flows))
              : encode_sflow_headers(headers, ifindex_, sampling_rate));
  }
  void report_gap(Direction /*direction*/, const CoverageGap& /*gap*/) override {}
  void mark_drained(TimePoint /*time*/) override {}

  uint32_t sampling_rate = 20;
  bool exports_flows = false;
  bool is_running = true;

 private:
  uint32_t ifindex_;
  std::function<void(const std::string&)> send_;
  std::mt19937 random_;
};

class SampledLinkTest : public IncidentTest {
 protected:
  inline static const Path kFromA = {"a-edge", "a-victim"};
  inline static const Path kFromA2 = {"a-edge2", "a-victim"};

  SampledLinkTest() {
    on_manager_start_ = [this](char member, int index) {
      if (!configs_.contains(member)) return;
      auto& disk = flow_disks_.try_emplace({member, index}, std::make_shared<MemoryFileSystem>())
                       .first->second;
      collectors_[{member, index}] =
          &get_manager(member, index).start_flow_collector(configs_[member], flow_detector_, disk);
    };
  }

  // The link's member then has no probe at all.
  SimulatedExporter& add_sampled_link(const std::string& link, bool exports_flows = false) {
    const char member = link.front();
    for (const std::string name : {"-edge", "-edge2", "-victim"})
      unprobed_ends_.insert(member + name + '@' + member);
    for (const std::string_view name : kMemberLinks)
      unprobed_ends_.insert(fmt::format("{}@{}", name, member));
    sampled_ends_.insert(link + '@' + member);
    const auto ifindex = uint32_t(exporters_.size() + 1);
    SimulatedExporter& exporter =
        exporters_.emplace_back(ifindex, [this, member](const std::string& bytes) {
          for (const auto& [replica, collector] : collectors_) {
            if (replica.first == member && traffic_.random() % 100 >= lost_percentage_)
              collector->add_datagram({"192.0.2.1", 1}, to_byte_span(bytes));
          }
        });
    exporter.exports_flows = exports_flows;
    ExporterConfig& config = configs_[member].exporters[*parse_address("192.0.2.1")];
    config.links[ifindex] = LinkId{link};
    config.sampling_rate = exporter.sampling_rate;
    traffic_.set_mirror(link + '@' + member, &exporter);
    return exporter;
  }
  void stop_manager(char member, int index) {
    collectors_.erase({member, index});
    kill_manager(member, index);
  }
  void opt_in(char member) {
    policies_[member].defaults.sampled_link_mode = wire::POLICY_MODE_AUTOMATIC;
  }
  // Starts with clients on `path`, and returns its flood once the incident is 3 s old.
  Flow& start_flood(const Path& path) {
    traffic_.are_answers_visible = true;
    clients_ = &add_clients(path, 50);
    start_alliance();
    Flow& flood = add_flow(path, 3000);
    flood.spec.headers.tcp_window = 512;
    open_incident();
    run_for(3s);
    return flood;
  }

  std::map<char, FlowConfig> configs_;
  DetectorOptions flow_detector_{.is_enabled = false};
  std::list<SimulatedExporter> exporters_;
  std::map<std::pair<char, int>, FlowCollector*> collectors_;
  std::map<std::pair<char, int>, std::shared_ptr<FileSystem>> flow_disks_;
  uint32_t lost_percentage_ = 0;
  Flow* clients_ = nullptr;
};

TEST_F(SampledLinkTest, NamesAnEntryOfOneMillionPacketsPerSecondWithinThreeSeconds) {
  add_sampled_link("d-edge").sampling_rate = 2000;
  add_clients(kFromD, 50);
  start_alliance();
  const TimePoint start = loop_.now();
  add_flow(kFromD, 1e6);
  id_ = submit_alert(make_alert()).value().incident.id;
  while (get_named_links().empty() && loop_.now() < start + 3s) run_for(20ms);
  ASSERT_EQ(get_named_links(), Names{"d-edge"});
  RecordProperty("naming_ms", int(to_milliseconds(loop_.now() - start)));
  EXPECT_EQ(get_view().findings.ingress(0).evidence_grade(), wire::EVIDENCE_GRADE_SAMPLED);
  EXPECT_LT(get_view().findings.ingress(0).false_match_bound(), 1e-20);
}

TEST_F(SampledLinkTest, LimitAwaitsApprovalUnlessTheMemberOptsIn) {
  add_sampled_link("d-edge");
  const Flow& flood = start_flood(kFromD);
  const wire::LeaseStatus lease = get_manager('d').get_orders().list_leases().at(0);
  EXPECT_EQ(lease.state(), wire::LEASE_STATE_AWAITING_APPROVAL);
  expect_limits_throughout({}, 5s);
  approve_lease('d', lease.lease_id());
  run_for(1s);
  EXPECT_LT(measure_delivered_pps(flood, 2s), 30);
  EXPECT_GT(measure_success_fraction(*clients_, 3s), 0.99);
}

TEST_F(SampledLinkTest, HeadersWithoutFlowLabelsAreDiscarded) {
  add_sampled_link("d-edge");
  opt_in('d');
  traffic_.are_answers_visible = true;
  add_clients(kFromD, 50);
  start_alliance();
  Flow& flood = add_flow(kFromD, 3000);
  flood.spec.vector = wire::VECTOR_UDP;
  flood.spec.source_port = 123;
  int lookup_count = 0;
  // The first lookup is that of the victim's own samples.
  network_.set_interceptor([&](const NodeId&, const NodeId&, wire::Envelope& message) {
    return !message.sample_request().has_flow_lookup() || ++lookup_count != 2;
  });
  open_incident({.filter = {make_alert().filter.destination, wire::VECTOR_UDP}});
  run_for(5s);
  network_.set_interceptor({});
  ASSERT_GT(lookup_count, 2);
  EXPECT_EQ(get_limited_links(), Names{"d-edge"});
}

TEST_F(SampledLinkTest, SharesOfSampledAndProbedEntriesAreThoseOfTheirRates) {
  add_sampled_link("d-edge");
  opt_in('d');
  start_alliance();
  add_flow(kFromD, 3000);
  add_flow(kFromC, 1000);
  open_incident();
  for (const Duration delay : {2s, 20s}) {
    run_for(delay);
    const wire::IncidentFindings findings = get_view().findings;
    ASSERT_EQ(get_links(findings.ingress()), (Names{"d-edge", "c-edge"}));
    EXPECT_NEAR(findings.ingress(0).share(), 0.75, 0.08);
    EXPECT_NEAR(findings.ingress(0).offered_pps(), 3000, 750);
    EXPECT_NEAR(findings.ingress(1).share(), 0.25, 0.08);
    EXPECT_EQ(findings.ingress(1).evidence_grade(), wire::EVIDENCE_GRADE_DIGEST);
  }
}

TEST_F(SampledLinkTest, SharesHaveOneTotalWhileAnExporterIsDead) {
  SimulatedExporter& exporter = add_sampled_link("d-edge");
  add_sampled_link("b-edge");
  opt_in('d');
  opt_in('b');
  start_alliance();
  add_flow(kFromD, 3000);
  add_flow(kFromB, 2000);
  add_flow({"a-edge", "a-victim"}, 1000);
  open_incident();
  run_for(5s);
  exporter.is_running = false;
  for (int second = 1; second <= 90; ++second) {
    run_for(1s);
    const wire::IncidentFindings findings = get_view().findings;
    ASSERT_EQ(get_links(findings.ingress()), (Names{"d-edge", "b-edge", "a-edge"}));
    const std::map<std::string, double> expected_shares = {
        {"d-edge", 3. / 6}, {"b-edge", 2. / 6}, {"a-edge", 1. / 6}};
    double sum = 0;
    for (const auto& entry : findings.ingress()) {
      sum += entry.share();
      ASSERT_NEAR(entry.share(), expected_shares.at(entry.link()), 0.1) << second << " s";
    }
    ASSERT_LE(sum, 1.000001) << second << " s";
  }
}

TEST_F(SampledLinkTest, FloodCountsOnceAtASampledLinkAndItsMembersOutboundLink) {
  add_sampled_link("d-edge");
  unprobed_ends_.erase("a-d@d");
  start_flood(kFromD);
  run_for(5s);
  const wire::IncidentFindings findings = get_view().findings;
  ASSERT_EQ(get_links(findings.ingress()), (Names{"d-edge", "a-d"}));
  EXPECT_EQ(findings.ingress(0).link(), "d-edge");
  EXPECT_GT(findings.ingress(0).share(), 0.8);
  EXPECT_LE(findings.ingress(0).share() + findings.ingress(1).share(), 1.000001);
}

TEST_F(SampledLinkTest, CountsRenewTheLimitAndEndItAfterTheFlood) {
  add_sampled_link("d-edge");
  opt_in('d');
  Flow& flood = start_flood(kFromD);
  expect_limits_throughout({"d-edge"}, 140s);
  flood.pps = 0;
  expect_limits_throughout({"d-edge"}, 60s);
  run_for(12s);
  EXPECT_THAT(get_limited_links(), IsEmpty());
}

TEST_F(SampledLinkTest, LimitOutlastsLossAndRestartsOfExporterAndManagers) {
  SimulatedExporter& exporter = add_sampled_link("d-edge");
  opt_in('d');
  lost_percentage_ = 30;
  start_flood(kFromD);
  exporter.is_running = false;
  expect_limits_throughout({"d-edge"}, 90s);
  EXPECT_TRUE(get_view().findings.ingress(0).is_offered_unknown());
  exporter.is_running = true;
  stop_manager('d', 0);
  expect_limits_throughout({"d-edge"}, 10s);
  start_manager('d', 0);
  stop_manager('d', 1);
  kill_manager('a', 0);
  expect_limits_throughout({"d-edge"}, 80s);
  EXPECT_EQ(get_view(1).findings.ingress(0).evidence_grade(), wire::EVIDENCE_GRADE_SAMPLED);
  EXPECT_GT(get_view(1).findings.ingress(0).share(), 0.6);
}

TEST_F(SampledLinkTest, SparesTheClientsOfAnotherSampledLinkAndACrowd) {
  add_sampled_link("d-edge");
  add_sampled_link("d-edge2");
  opt_in('d');
  traffic_.are_answers_visible = true;
  Flow& clients = add_clients(kFromD2, 100);
  start_alliance();
  clients.pps = 2000;
  open_incident();
  expect_limits_throughout({}, 10s);
  clients.pps = 300;
  run_for(15s);
  add_flow(kFromD, 5000);  // With the clients' headers.
  run_for(6s);
  expect_limits_throughout({"d-edge"}, 10s);
}

TEST_F(SampledLinkTest, HeadersThatNeverReachedTheVictimNameNothing) {
  add_sampled_link("d-edge");
  opt_in('d');
  add_flow({"d-edge", "d-edge2"}, 3000).spec.headers.tcp_window = 512;
  start_flood(kFromC);
  expect_limits_throughout({"c-edge"}, 10s);
  EXPECT_EQ(get_named_links(), Names{"c-edge"});
  EXPECT_THAT(get_view().findings.undecided_entries(), IsEmpty());
}

TEST_F(SampledLinkTest, AnswerHasNoLookupResultAndOnlyHeadersOfTheWatch) {
  add_sampled_link("d-edge");
  add_flow({"d-edge", "a-d", "a-b", "b-edge"}, 3000, "198.19.0.1");
  int header_count = 0;
  edit_answers('d', [&](wire::QueryAnswer& answer, size_t /*sample_count*/) {
    EXPECT_TRUE(answer.links().empty() && answer.has_unprobed_edge_links());
    for (const wire::FlowLinkResult& link : answer.flow_links()) {
      for (const DigestInput& input : SampleBatchView::create(link.headers())->get_inputs()) {
        EXPECT_EQ(to_string(input.get_destination()), "198.18.0.1");
        ++header_count;
      }
    }
  });
  start_flood(kFromD);
  EXPECT_GT(header_count, 100);
}

TEST_F(SampledLinkTest, MemberThatSharesNoSamplesIsNotNamed) {
  add_sampled_link("d-edge");
  policies_['d'].defaults.share_samples = false;
  start_flood(kFromD);
  EXPECT_THAT(get_named_links(), IsEmpty());
}

TEST_F(SampledLinkTest, OwnSampledLinkIsLimitedInPlaceOfTheVictimsProbedLink) {
  add_sampled_link("a-edge");
  unprobed_ends_.erase("a-victim@a");
  opt_in('a');
  Flow& flood = start_flood(kFromA);
  expect_limits_throughout({"a-edge"}, 80s);
  flood.pps = 0;
  expect_limits_throughout({"a-edge"}, 60s);
  run_for(12s);
  expect_limits_throughout({}, 10s);
  EXPECT_EQ(get_named_links(), Names{"a-edge"});
  EXPECT_GT(get_view().findings.ingress(0).share(), 0.9);
}

TEST_F(SampledLinkTest, OutboundLimitLastsUntilTheSampledLinksIsApproved) {
  add_sampled_link("d-edge");
  unprobed_ends_.erase("a-d@d");
  start_flood(kFromD);
  expect_limits_throughout({"a-d"}, 10s);
  for (const wire::LeaseStatus& lease : get_manager('d').get_orders().list_leases()) {
    if (lease.limit().link() == "d-edge") approve_lease('d', lease.lease_id());
  }
  run_for(3s);
  expect_limits_throughout({"d-edge"}, 30s);
}

TEST_F(SampledLinkTest, NewDriverLimitsNoOutboundLinkBehindALimitedSampledLink) {
  add_sampled_link("d-edge");
  unprobed_ends_.erase("a-d@d");
  opt_in('d');
  add_clients(kFromD, 50);
  start_alliance();
  Flow& flood = add_flow(kFromD, 3000);
  flood.spec.vector = wire::VECTOR_UDP;
  flood.spec.source_port = 123;
  open_incident({.filter = {make_alert().filter.destination, wire::VECTOR_UDP}});
  run_for(10s);
  kill_manager('a', 0);
  expect_limits_throughout({"d-edge"}, 40s);
  EXPECT_EQ(get_links(get_view(1).findings.ingress()), Names{"d-edge"});
}

TEST_F(SampledLinkTest, FloodThatMovesBehindARouterWideRuleIsNamedAndStaysLimited) {
  add_sampled_link("d-edge");
  add_sampled_link("d-edge2");
  data_plane_traits_['d'] = {.is_router_wide = true, .features = kAllRuleFeatures};
  opt_in('d');
  Path other_path = kFromD;
  other_path.front() = "d-edge2";
  add_clients(other_path, 500);
  Flow& flood = start_flood(kFromD);
  run_for(20s);
  ASSERT_EQ(get_named_links(), Names{"d-edge"});
  flood.pps = 0;
  Flow& moved_flood = add_flow(other_path, 20'000);
  moved_flood.spec.headers.tcp_window = 512;
  run_for(10s);
  EXPECT_EQ(get_named_links(), (Names{"d-edge", "d-edge2"}));
  for (int step = 0; step < 80; ++step) {
    run_for(1s);
    ASSERT_FALSE(get_rules().empty()) << "step " << step;
  }
  EXPECT_NEAR(get_view().findings.offered_pps(), 20'000, 4000);
  moved_flood.pps = 0;
  run_for(80s);
  EXPECT_THAT(get_rules(), IsEmpty());
}

// As behind another victim's rule or a full link, 0.6% of the link's flood reaches the victim.
TEST_F(SampledLinkTest, KnownIssueLinkWhoseFloodIsMostlyDroppedIsNotNamed) {
  add_sampled_link("d-edge");
  add_flow({"d-edge", "d-edge2"}, 8000).spec.headers.tcp_window = 512;
  start_alliance();
  add_flow(kFromD, 50).spec.headers.tcp_window = 512;
  open_incident();
  run_for(20s);
  const Names names = get_named_links();
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(names, Names{"d-edge"}), "names");
}

TEST_F(SampledLinkTest, RevokedLimitBehindAnOutboundLimitReturnsWithItsApproval) {
  add_sampled_link("d-edge");
  unprobed_ends_.erase("a-d@d");
  opt_in('d');
  Flow& flood = start_flood(kFromD);
  const std::string lease_id = revoke_lease('d');
  run_for(10s);
  expect_limits_throughout({"a-d"}, 90s);
  const auto get_sampled_state = [&] {
    const IncidentView view = get_view();
    const auto& entries = view.findings.ingress();
    const auto entry = std::ranges::find(entries, "d-edge", &wire::IncidentFindings::Entry::link);
    return entry == entries.end() ? wire::LIMIT_STATE_UNSPECIFIED : entry->limit_state();
  };
  EXPECT_EQ(get_sampled_state(), wire::LIMIT_STATE_UNLIMITED);
  approve_lease('d', lease_id);
  run_for(10s);
  expect_limits_throughout({"d-edge"}, 30s);

  revoke_lease('d');
  run_for(10s);
  flood.pps = 0;
  run_for(80s);
  EXPECT_EQ(get_sampled_state(), wire::LIMIT_STATE_NO_FLOOD);
  approve_lease('d', lease_id);
  expect_limits_throughout({}, 10s);
}

TEST_F(SampledLinkTest, OutboundLimitCoversTheFloodOfAnUnprobedLink) {
  add_sampled_link("d-edge");
  unprobed_ends_.erase("a-d@d");
  opt_in('d');
  start_flood(kFromD);
  Flow& unprobed = add_flow(kFromD2, 1000);
  unprobed.spec.headers.tcp_window = 512;
  run_for(8s);
  expect_limits_throughout({"d-edge", "a-d"}, 20s);
  unprobed.pps = 0;
  expect_limits_throughout({"d-edge", "a-d"}, 45s);
}

TEST_F(SampledLinkTest, LimitedSampledLinkNeedsNoFallback) {
  add_sampled_link("d-edge");
  opt_in('d');
  policies_['a'].defaults.allow_fallback = true;
  start_flood(kFromD);
  expect_limits_throughout({"d-edge"}, 30s);
  EXPECT_THAT(get_view().findings.boundaries(), IsEmpty());
}

TEST_F(SampledLinkTest, SampledIxpPortIsNotNamedForAnotherMembersFlood) {
  add_sampled_link("d-edge");
  opt_in('d');
  ixp_ends_ = {"c-edge2@c", "d-edge@d"};
  policies_['b'].defaults.mode = wire::POLICY_MODE_MANUAL;
  start_alliance();
  add_flow(kFromCViaD, 3000);
  // Once c-edge is limited, nearly all of the victim's samples are of this flood.
  add_flow(kFromB, 6000);
  open_incident();
  run_for(3s);
  expect_limits_throughout({"c-edge"}, 30s);
  EXPECT_EQ(get_named_links(), (Names{"b-edge", "c-edge"}));
}

class MemberWithoutProbesTest : public SampledLinkTest, public testing::WithParamInterface<bool> {};

TEST_P(MemberWithoutProbesTest, GetsAnAlertASuspectAndARuleThatEndsWithTheFlood) {
  flow_detector_ = {.default_threshold = {2000}};
  add_sampled_link("a-edge", GetParam());
  add_sampled_link("a-edge2", GetParam());
  opt_in('a');
  clients_ = &add_clients(kFromA2, 100);
  start_alliance();
  run_for(10s);
  Flow& flood = add_flow(kFromA, 6000);
  run_for(12s);
  id_ = get_service().list_incidents().at(0).id;
  const wire::IncidentFindings findings = get_view().findings;
  EXPECT_THAT(findings.ingress(), IsEmpty());
  ASSERT_EQ(get_links(findings.undecided_entries()), Names{"a-edge"});
  EXPECT_EQ(findings.undecided_entries(0).evidence_grade(), wire::EVIDENCE_GRADE_FLOW);
  EXPECT_NEAR(findings.undecided_entries(0).offered_pps(), 6000, 1200);
  EXPECT_EQ(get_links(findings.minor_entries()), Names{"a-edge2"});
  ASSERT_EQ(findings.proposals_size(), 1);
  EXPECT_EQ(findings.proposals(0).reason(), wire::PROPOSAL_REASON_SUSPECT);
  EXPECT_THAT(get_limited_links(), IsEmpty());

  override_link("a-edge", LinkOverride::MODE_ORDERED);
  run_for(1s);
  EXPECT_LT(measure_delivered_pps(flood, 2s), 2000);
  expect_limits_throughout({"a-edge"}, 80s);
  flood.pps = 0;
  run_for(75s);
  EXPECT_THAT(get_limited_links(), IsEmpty());

  stop_manager('a', 0);
  run_for(15s);
  const wire::IncidentFindings::Entry suspect = get_view(1).findings.undecided_entries().at(0);
  EXPECT_EQ(suspect.link(), "a-edge");
  EXPECT_TRUE(suspect.has_flood_ended());
  EXPECT_GT(suspect.share(), 0.9);
}

class OrderedSampledLimitTest : public SampledLinkTest {
 protected:
  void SetUp() override {
    flow_detector_ = {.default_threshold = {2000}};
    add_sampled_link("a-edge");
    clients_ = &add_clients(kFromA, 100);
    start_alliance();
    run_for(10s);
    flood_ = &add_flow(kFromA, 6000);
    run_for(12s);
    id_ = get_service().list_incidents().at(0).id;
    override_link("a-edge", LinkOverride::MODE_ORDERED);
    run_for(5s);
  }

  Flow* flood_ = nullptr;
};

TEST_F(OrderedSampledLimitTest, OutlastsARestartUntilTheFloodsRecordsAreDue) {
  stop_manager('a', 0);
  stop_manager('a', 1);
  flood_->pps = 0;  // As if the router's active timeout held its records.
  start_manager('a', 0);
  start_manager('a', 1);
  expect_limits_throughout({"a-edge"}, 50s);
  run_for(40s);
  EXPECT_THAT(get_limited_links(), IsEmpty());
}

TEST_F(OrderedSampledLimitTest, KeepsItsRateThroughAFailover) {
  run_for(30s);
  const auto get_rate_pps = [&] {
    return get_manager('a', 1).get_orders().list_leases().at(0).limit().rate_pps();
  };
  const double rate_pps = get_rate_pps();
  stop_manager('a', 0);
  expect_limits_throughout({"a-edge"}, 30s);
  EXPECT_LT(get_rate_pps(), 2 * rate_pps);
}

TEST_F(OrderedSampledLimitTest, PassedPacketsCountAsDelivered) {
  run_for(10s);
  const double passed_pps = get_manager('a').get_orders().list_leases().at(0).limit().rate_pps();
  const wire::IncidentFindings findings = get_view().findings;
  EXPECT_NEAR(findings.delivered_pps(), passed_pps, 0.3 * passed_pps + 100);
  EXPECT_GT(findings.delivered_pps(), 0.7 * passed_pps);
  EXPECT_NEAR(findings.offered_pps(), 6100, 1200);
}

INSTANTIATE_TEST_SUITE_P(HeadersAndFlows, MemberWithoutProbesTest, testing::Bool());

}  // namespace
}  // namespace bifrost
