// A ProbePool and two probes with the links "lag" (on both) and "single" (on the first).
#include <gmock/gmock.h>

#include "app/snapshot_database.h"
#include "common/files.h"
#include "digest/segment_store.h"
#include "manager/probe_pool.h"
#include "packet/packet_builder.h"
#include "probe/link_multiplexer.h"
#include "probe/probe_service.h"
#include "tests/support/memory_file_system.h"
#include "tests/support/simulated_network.h"
#include "tests/support/temporary_directory.h"
#include "tests/support/test_roster.h"

namespace bifrost {
namespace {

class MultiLinkProbeTest : public testing::Test {
 protected:
  static constexpr Asn kLocalAsn{1};
  static constexpr Direction kInbound = wire::DIRECTION_IN;

  struct HostedLink {
    std::unique_ptr<DigestStore> store;
    std::unique_ptr<ProbeService> service;
    PacketSink* sink = nullptr;
  };
  struct Probe {
    NodeId node;
    std::unique_ptr<LinkMultiplexer> multiplexer;
    std::shared_ptr<SegmentStore> segments;
    std::map<std::string, HostedLink> links;
  };

  MultiLinkProbeTest() {
    for (size_t index = 0; index < probes_.size(); ++index) {
      Probe& probe = probes_[index];
      probe.node = {kLocalAsn, Role::kProbe, index == 0 ? "first" : "second"};
      probe.multiplexer = std::make_unique<LinkMultiplexer>(network_.get_transport(probe.node));
      probe.segments = SegmentStore::open(loop_, std::make_shared<MemoryFileSystem>(), "").value();
      add_link(probe, "lag");
      network_.connect(manager_, probe.node);
    }
    add_link(probes_[0], "single");
    loop_.run_for(10s);
  }

  void add_link(Probe& probe, const std::string& id) {
    HostedLink& link = probe.links[id];
    link.store = DigestStore::open(loop_, probe.segments, id, {});
    link.service = std::make_unique<ProbeService>(loop_, probe.multiplexer->add_link({id}),
                                                  *link.store, ProbeOptions{.link = {id}});
    link.sink = &link.service->add_recorder(kDirections);
    link.service->get_recorders().add_drain_handler([&] { link.sink->mark_drained(loop_.now()); });
    probe.multiplexer->start_link({id}, *link.service);
  }

  // The source port is 1 + the index of the probe.
  std::vector<Sample> make_packets(size_t count, size_t probe_index = 0) {
    std::vector<Sample> samples;
    samples.reserve(count);
    for (size_t index = 0; index < count; ++index) {
      samples.push_back({build_digest_input({.source = filter_.destination.address,
                                             .destination = filter_.destination.address,
                                             .source_port = uint16_t(1 + probe_index),
                                             .tcp_sequence = ++packet_number_}),
                         loop_.now()});
    }
    return samples;
  }

  std::vector<Sample> record_packets(size_t probe_index, std::vector<Sample> samples,
                                     const std::string& link = "lag") {
    PacketBatch batch;
    for (const Sample& sample : samples) {
      batch.ttls[batch.packet_count] = 60;
      batch.inputs[batch.packet_count++] = sample.input;
    }
    probes_[probe_index].links.at(link).sink->record_packets(kInbound, batch);
    return samples;
  }

  // 3,000 packets/s at the first probe, and 1,000 at the second.
  void record_unequal_traffic(Duration duration) {
    for (Duration elapsed{}; elapsed < duration; elapsed += 10ms) {
      loop_.run_for(10ms);
      record_packets(0, make_packets(30, 0));
      record_packets(1, make_packets(10, 1));
    }
  }

  template <typename Request, typename Response>
  Result<Response> call_link(void (ProbePool::*method)(const LinkId&, Request, Duration,
                                                       ProbeClient::Callback<Response>),
                             const Request& request, const std::string& link = "lag") {
    std::optional<Result<Response>> result;
    (pool_.*method)({link}, request, 2s,
                    [&](Result<Response> value) { result = std::move(value); });
    while (!result) loop_.run_for(1ms);
    return *result;
  }

  template <typename Request>
  Request make_request(std::span<const Sample> samples) {
    Request request;
    *request.mutable_reference() = to_wire(TimeEstimate{loop_.now()});
    *request.mutable_samples() = encode_sample_batch(samples, loop_.now(), 500ms, 0s);
    return request;
  }

  Result<wire::DirectionResult> look_up(std::span<const Sample> samples,
                                        const std::string& link = "lag") {
    auto request = make_request<wire::LookupRequest>(samples);
    request.set_timeout_ms(500);
    *request.mutable_watch()->mutable_filter() = to_wire(filter_);
    BIFROST_ASSIGN(const auto response, call_link(&ProbePool::request_lookup, request, link));
    const auto result =
        std::ranges::find(response.results(), kInbound, &wire::DirectionResult::direction);
    return result == response.results().end() ? wire::DirectionResult() : *result;
  }

  // Returns one letter per sample: s for seen, u for unknown and n for not seen.
  std::string get_answers(std::span<const Sample> samples, const std::string& link = "lag") {
    const wire::DirectionResult result = look_up(samples, link).value();
    std::string answers(samples.size(), 'n');
    const auto set_answers = [&](const wire::IndexSet& message, char letter) {
      const auto indexes = decode_index_set(message, samples.size());
      for (const uint32_t index : indexes.value()) answers[index] = letter;
    };
    for (const wire::BucketMatches& bucket : result.matches()) set_answers(bucket.samples(), 's');
    set_answers(result.unknown(), 'u');
    return answers;
  }

  wire::EvidenceResponse request_evidence(std::span<const Sample> samples) {
    auto request = make_request<wire::EvidenceRequest>(samples);
    *request.mutable_filter() = to_wire(filter_);
    return call_link(&ProbePool::request_evidence, request).value();
  }

  wire::SampleResponse request_samples(uint32_t min_count, uint32_t max_count) {
    wire::SampleRequest request;
    *request.mutable_filter() = to_wire(filter_);
    request.set_after_ns((loop_.now() - 2s).time_since_epoch().count());
    request.set_min_count(min_count);
    request.set_max_count(max_count);
    request.set_timeout_ms(1000);
    request.set_max_profile_count(100);
    return call_link(&ProbePool::request_samples, request).value();
  }

  SimulatedLoop loop_;
  SimulatedNetwork network_{loop_};
  const NodeId manager_{kLocalAsn, Role::kManager, "0"};
  const TrafficFilter filter_{parse_prefix("10.0.0.1/32").value(), wire::VECTOR_TCP_SYN};
  RosterHolder roster_{make_test_roster({make_test_member(kLocalAsn, {"10.0.0.0/8"})})};
  const std::vector<Link> links_ = {
      {.id = {"lag"}, .probe = Endpoint{}, .probe_names = {"first", "second"}},
      {.id = {"single"}, .probe = Endpoint{}, .probe_names = {"first"}}};
  ProbePool pool_{loop_, network_.get_transport(manager_), roster_, links_};
  std::array<Probe, 2> probes_;
  uint32_t packet_number_ = 0;
};

TEST_F(MultiLinkProbeTest, AnyProbesMatchIsTheLinksAndNotSeenNeedsAll) {
  const std::vector<Sample> samples = make_packets(4);
  record_packets(0, {samples[0]});
  record_packets(1, {samples[1]});
  record_packets(0, {samples[2]}, "single");
  EXPECT_EQ(get_answers(samples), "ssnn");
  EXPECT_EQ(get_answers(samples, "single"), "nnsn");

  network_.disconnect(manager_, probes_[1].node);
  EXPECT_EQ(get_answers(samples), "suuu");
  EXPECT_EQ(look_up(samples)->gaps(0).lost_fraction(), 0.5);
  EXPECT_FALSE(pool_.is_available({"lag"}));
  EXPECT_THAT(pool_.get_probes()[0].disconnected_probe_names, testing::ElementsAre("second"));
  EXPECT_FALSE(call_link(&ProbePool::request_summary, wire::SummaryRequest()));
  EXPECT_EQ(get_answers(samples, "single"), "nnsn");
}

TEST_F(MultiLinkProbeTest, FrozenProbeMakesOnlyTheOtherSamplesUnknown) {
  const std::vector<Sample> samples = make_packets(2);
  record_packets(0, {samples[0]});
  network_.set_interceptor([&](const NodeId& sender, const NodeId&, wire::Envelope&) {
    return sender != probes_[1].node;
  });
  EXPECT_EQ(get_answers(samples), "su");
}

TEST_F(MultiLinkProbeTest, RatesAddUpAndTheRemainingProbesStandForAFailedOne) {
  ASSERT_TRUE(look_up({}));
  record_unequal_traffic(3s);
  wire::RateReport rates = look_up({})->rates();
  EXPECT_NEAR(rates.offered_pps(), 4000, 100);
  EXPECT_NEAR(rates.mean_ttl(), 60, 0.01);
  EXPECT_NEAR(rates.ceiling_pps(), kCeilingMarginPps, 1);
  EXPECT_EQ(rates.lost_fraction(), 0);
  network_.disconnect(manager_, probes_[1].node);
  rates = look_up({})->rates();
  EXPECT_NEAR(rates.offered_pps(), 6000, 150);
  EXPECT_EQ(rates.lost_fraction(), 0.5);
  EXPECT_EQ(rates.missing_probe_count(), 1);
  EXPECT_EQ(request_samples(0, 10).rates().missing_probe_count(), 1);
}

TEST_F(MultiLinkProbeTest, RemainingProbesAnswerFlowAndAckLookups) {
  const wire::SampleBatch samples = encode_sample_batch(make_packets(1), loop_.now(), 0s, 0s);
  wire::SampleRequest flow_request;
  *flow_request.mutable_flow_lookup()->mutable_samples() = samples;
  wire::SampleRequest ack_request;
  *ack_request.mutable_awaited_acks()->mutable_syns() = samples;
  ack_request.mutable_awaited_acks()->add_ack_numbers(1);
  network_.disconnect(manager_, probes_[1].node);
  EXPECT_TRUE(call_link(&ProbePool::request_samples, ack_request));
  const auto response = call_link(&ProbePool::request_samples, flow_request);
  ASSERT_TRUE(response);
  EXPECT_EQ(response->flow_matches_size(), 2);
  EXPECT_EQ(response->rates().missing_probe_count(), 1);
}

TEST_F(MultiLinkProbeTest, EvidenceWithoutAMatchIsUnavailableWhileAProbeIsDown) {
  const std::vector<Sample> samples = record_packets(0, make_packets(5));
  auto request = make_request<wire::EvidenceRequest>(record_packets(1, make_packets(5)));
  *request.mutable_filter() = to_wire(filter_);
  network_.disconnect(manager_, probes_[1].node);
  EXPECT_EQ(request_evidence(samples).match_count(), 5);
  EXPECT_FALSE(call_link(&ProbePool::request_evidence, request));
  request.clear_samples();  // A poll of an IXP port's peers.
  EXPECT_FALSE(call_link(&ProbePool::request_evidence, request));
}

TEST_F(MultiLinkProbeTest, SamplesAreUniformOverTheProbes) {
  record_unequal_traffic(3s);
  const wire::SampleResponse response = request_samples(0, 400);
  const std::vector<DigestInput> inputs = SampleBatchView::create(response.samples())->get_inputs();
  EXPECT_NEAR(inputs.size(), 400, 5);
  EXPECT_NEAR(std::ranges::count(inputs, 1, &DigestInput::get_source_port), 300, 10);
  EXPECT_EQ(response.ttls(), std::string(inputs.size(), 60));
  EXPECT_NEAR(response.offered_count(), 7800, 300);
  EXPECT_EQ(response.profile().ceilings_pps_size(), wire::Vector_ARRAYSIZE);
}

TEST_F(MultiLinkProbeTest, IdleProbeDoesNotDelaySamples) {
  loop_.post_after(100ms, [&] { record_packets(1, make_packets(100)); });
  const TimePoint start = loop_.now();
  EXPECT_EQ(request_samples(50, 100).samples().ages_ms_size(), 100);
  EXPECT_LT(loop_.now() - start, 400ms);
}

TEST_F(MultiLinkProbeTest, EvidenceCountsEachSampleOnceAndEveryProbesTrials) {
  const std::vector<Sample> samples = make_packets(30);
  record_packets(0, {samples.begin(), samples.begin() + 20});
  record_packets(1, {samples.begin() + 10, samples.begin() + 25});
  const wire::EvidenceResponse response = request_evidence(samples);
  EXPECT_EQ(response.match_count(), 25);
  EXPECT_DOUBLE_EQ(response.expected_false_matches(), 2 * 30 * kFalseMatchRate);
}

TEST_F(MultiLinkProbeTest, LookupCountsTheTrialsOfAProbeWithoutAMatch) {
  const std::vector<Sample> samples = record_packets(0, make_packets(30));
  std::vector<Sample> other_packets = make_packets(1);
  other_packets[0].input.bytes[DigestInput::kProtocolOffset] = kProtocolUdp;
  record_packets(1, other_packets);
  const wire::DirectionResult result = look_up(samples).value();
  EXPECT_DOUBLE_EQ(result.expected_false_matches(), 2 * 30 * kFalseMatchRate);
  EXPECT_DOUBLE_EQ(result.window_expected_false_matches(), 2 * 30 * kFalseMatchRate);
}

TEST_F(MultiLinkProbeTest, LinkThatTheProbeLacksIsUnavailableUntilItIsAdded) {
  std::vector<Link> links = links_;
  links.push_back({.id = {"new"}, .probe = Endpoint{}, .probe_names = {"second"}});
  pool_.set_links(links);
  EXPECT_EQ(look_up({}, "new").error().code, ErrorCode::kUnavailable);
  EXPECT_THAT(pool_.get_probes()[2].status.input_errors(0), testing::HasSubstr("has no link new"));
  add_link(probes_[1], "new");
  loop_.run_for(1s);
  EXPECT_EQ(get_answers(record_packets(1, make_packets(1), "new"), "new"), "s");
}

TEST_F(MultiLinkProbeTest, RemovalOfALinkFailsOnlyItsPendingCalls) {
  loop_.post_after(1ms, [&] { pool_.set_links({links_[1]}); });
  EXPECT_EQ(look_up(make_packets(1)).error().code, ErrorCode::kUnavailable);
  loop_.post_after(1ms, [&] { pool_.set_links(links_); });
  EXPECT_EQ(get_answers(make_packets(1), "single"), "n");
}

TEST_F(MultiLinkProbeTest, ManagerOfRevision1GetsNoMessageAboutOtherLinks) {
  network_.set_protocol_revision(manager_, probes_[0].node, 1);
  add_link(probes_[0], "first");
  std::set<std::string> links;
  network_.set_interceptor([&](const NodeId& sender, const NodeId&, wire::Envelope& message) {
    if (sender == probes_[0].node) links.insert(message.link());
    return true;
  });
  loop_.run_for(3s);
  EXPECT_THAT(links, testing::ElementsAre(""));
}

TEST(SnapshotDatabaseTest, KeepsEachLinksFilesAndReplacesACorruptDatabase) {
  const TemporaryDirectory directory;
  const std::filesystem::path path = directory.get_path() / "rates.sqlite";
  const auto open_link = [&](const char* link) {
    return SnapshotDatabase::open(path).value()->open_file_system({link});
  };
  const std::string content("\0\xff binary", 9);
  for (const char* link : {"a", "b"}) {
    const auto files = open_link(link);
    const auto file = files->open_for_append("1.ceilings", 0).value();
    ASSERT_TRUE(file->append(to_byte_span(link + content)) && file->sync());
  }
  ASSERT_TRUE(open_link("a")->remove_file("1.ceilings"));
  EXPECT_TRUE(open_link("a")->list_files().value().empty());
  std::vector<uint8_t> bytes(open_link("b")->list_files().value().at(0).size);
  ASSERT_TRUE(open_link("b")->read_range("1.ceilings", 0, bytes));
  EXPECT_EQ(to_string_view(bytes), "b" + content);

  ASSERT_TRUE(write_file_atomically(path, std::string(8192, 'x')));
  EXPECT_TRUE(open_link("b")->list_files().value().empty());
}

TEST(SnapshotDatabaseTest, SyncedCommitsSurviveTheLossOfTheWal) {
  const TemporaryDirectory directory;
  const std::filesystem::path path = directory.get_path() / "rates.sqlite";
  const auto database = SnapshotDatabase::open(path).value();
  const auto count_files_without_wal = [&](const char* copy_name) {
    const std::filesystem::path copy_path = directory.get_path() / copy_name;
    std::filesystem::copy_file(path, copy_path);
    return SnapshotDatabase::open(copy_path).value()->open_file_system({"a"})->list_files()->size();
  };
  const auto files = database->open_file_system({"a"});
  const auto file = files->open_for_append("1.profiles", 0).value();
  ASSERT_TRUE(file->append(to_byte_span(std::string("profile"))) && file->sync());
  EXPECT_EQ(count_files_without_wal("unsynced.sqlite"), 0);
  ASSERT_TRUE(database->sync_commits());
  EXPECT_EQ(count_files_without_wal("synced.sqlite"), 1);
}

TEST_F(MultiLinkProbeTest, LinksOfOneProbeShareALookupMessage) {
  add_link(probes_[0], "further");
  std::vector<Link> links;
  for (const char* id : {"single", "further"}) {
    links.push_back({.id = {id}, .probe = Endpoint{}, .probe_names = {"first"}});
  }
  pool_.set_links(links);
  loop_.run_for(2s);
  std::vector<Sample> samples = record_packets(0, make_packets(2), "single");
  std::ranges::copy(record_packets(0, make_packets(3), "further"), std::back_inserter(samples));
  auto request = make_request<wire::LookupRequest>(samples);
  request.set_timeout_ms(500);
  int message_count = 0;
  network_.set_interceptor([&](const NodeId&, const NodeId&, wire::Envelope& message) {
    message_count += message.has_lookup_request() ? 1 : 0;
    return true;
  });
  std::map<std::string, std::vector<uint32_t>> matches;
  std::vector<std::pair<LinkId, ProbeClient::Callback<wire::LookupResponse>>> calls;
  calls.reserve(links.size());
  for (const Link& link : links) {
    calls.emplace_back(link.id, [&, id = link.id.value](Result<wire::LookupResponse> response) {
      matches[id] = decode_index_set(response.value().results(0).matches(0).samples(), 5).value();
    });
  }
  pool_.request_lookups(calls, request, 1s);
  loop_.run_for(1s);
  EXPECT_EQ(message_count, 1);
  EXPECT_THAT(matches["single"], testing::ElementsAre(0, 1));
  EXPECT_THAT(matches["further"], testing::ElementsAre(2, 3, 4));
}

TEST_F(MultiLinkProbeTest, LinksOfOneProbeShareTheLookupBudget) {
  add_link(probes_[0], "further");
  pool_.set_links({links_[1], {.id = {"further"}, .probe = Endpoint{}, .probe_names = {"first"}}});
  loop_.run_for(2s);
  auto request = make_request<wire::LookupRequest>(make_packets(kMaxSamplesPerQuery));
  *request.mutable_watch()->mutable_filter() = to_wire(filter_);
  size_t sent_byte_count = 0;
  for (int index = 0; index < 400 && call_link(&ProbePool::request_lookup, request, "single");
       ++index)
    sent_byte_count += request.ByteSizeLong();
  EXPECT_GT(sent_byte_count, LookupBudget::kMaxWindowBytes);
  EXPECT_LE(sent_byte_count, 2 * LookupBudget::kMaxWindowBytes);
  EXPECT_EQ(call_link(&ProbePool::request_lookup, request, "further").error().code,
            ErrorCode::kBusy);
}

// The timeout allows for one round trip, and the calls need three.
TEST_F(MultiLinkProbeTest, BurstOfSampleRequestsWaitsInTheManagerWithoutTimingOut) {
  constexpr size_t kCallCount = 3 * SampleCallQueue::kMaxRunningCallCount;
  wire::SampleRequest request;
  *request.mutable_filter() = to_wire(filter_);
  const TimePoint start = loop_.now();
  ASSERT_TRUE(call_link(&ProbePool::request_samples, request, "single"));
  const Duration timeout = loop_.now() - start + 1ms;
  size_t sent_count = 0;
  size_t answered_count = 0;
  size_t max_running_count = 0;
  network_.set_interceptor([&](const NodeId&, const NodeId&, wire::Envelope& message) {
    sent_count += message.has_sample_request() ? 1 : 0;
    max_running_count = std::max(max_running_count, sent_count - answered_count);
    return true;
  });
  for (size_t index = 0; index < kCallCount; ++index) {
    pool_.request_samples({"single"}, request, timeout,
                          [&](const auto& response) { answered_count += response ? 1 : 0; });
  }
  loop_.run_for(1s);
  EXPECT_EQ(answered_count, kCallCount);
  EXPECT_LE(max_running_count, SampleCallQueue::kMaxRunningCallCount + 1);
}

}  // namespace
}  // namespace bifrost
