#include "evidence/entries.h"

#include <gtest/gtest.h>

#include <ctime>

#include "evidence/path_reconstruction.h"
#include "tests/unit/evidence/test_rounds.h"

namespace bifrost {
namespace {

class EntriesTest : public testing::Test {
 protected:
  // Every sample matches in every bucket of `bucket_ids`. Returns the confirmed match count, or 0.
  uint32_t add_round(const std::vector<uint32_t>& packet_numbers,
                     const std::vector<uint32_t>& bucket_ids, Duration time = {}) {
    wire::QueryAnswer answer;
    wire::DirectionResult& result = add_edge_link(answer, "edge");
    result.set_window_expected_false_matches(probe_expected_count_);
    for (const uint32_t id : bucket_ids)
      add_matches(result, id, make_range(0, packet_numbers.size()));
    const auto round = make_round(packet_numbers, TimePoint(time));
    round->set_roster_member_count(roster_member_count_);
    round->add_answer(Asn{2}, answer);
    window_.add_round(round);
    const std::vector<ConfirmedEntry> entries = get_entries();
    return entries.empty() ? 0 : entries[0].confirmation.match_count;
  }

  // Adds a round in which 20 repeated packets leave a member that has unprobed edge links.
  void add_repeated_departures(uint32_t first_packet_number, bool has_arrivals) {
    wire::QueryAnswer answer;
    answer.set_has_unprobed_edge_links(true);
    if (has_arrivals) add_matches(add_edge_link(answer, "transit"), 1, make_range(0, 20));
    wire::DirectionResult& outbound = add_edge_link(answer, "outbound");
    outbound.set_direction(wire::DIRECTION_OUT);
    for (const uint32_t bucket_id : {1, 2}) add_matches(outbound, bucket_id, make_range(0, 20));
    const auto round = make_round(make_range(first_packet_number, 20));
    round->add_answer(Asn{1}, answer);
    window_.add_round(round);
    answer_second_lookups(answer);
  }

  // All 100 samples leave a member with unprobed edge links on one link. Copies of 40 leave on the
  // outbound link, and `arrival_count` of those have an inbound match.
  void add_copies(size_t arrival_count) {
    wire::QueryAnswer answer;
    answer.set_has_unprobed_edge_links(true);
    add_matches(add_edge_link(answer, "transit"), 1, make_range(0, arrival_count));
    for (const auto& [name, count] : {std::pair("outbound", 40U), {"other", 100U}}) {
      wire::DirectionResult& result = add_member_link(answer, name, Asn{2});
      result.set_direction(wire::DIRECTION_OUT);
      add_matches(result, 1, make_range(0, count));
    }
    const auto round =
        std::make_shared<RoundResult>(Asn{2}, make_round(make_range(0, 100))->get_samples());
    round->add_answer(Asn{1}, answer);
    window_.add_round(round);
  }

  // 200 samples, `interval` apart, leave a member with unprobed edge links. Of those,
  // `arrival_count` have an inbound match.
  wire::QueryAnswer add_departures(Duration interval, size_t arrival_count) {
    WeightedSamples samples{.duration = 3s};
    for (uint32_t number = 0; number < 200; ++number)
      samples.add_sample(make_sample(number, TimePoint(number * interval)));
    wire::QueryAnswer answer;
    answer.set_has_unprobed_edge_links(true);
    add_matches(add_edge_link(answer, "transit"), 1, make_range(0, arrival_count));
    wire::DirectionResult& outbound = add_edge_link(answer, "outbound");
    outbound.set_direction(wire::DIRECTION_OUT);
    add_matches(outbound, 1, make_range(0, 200));
    const auto round = std::make_shared<RoundResult>(Asn{1}, std::move(samples));
    round->add_answer(Asn{1}, answer);
    window_ = {};
    window_.add_round(round);
    return answer;
  }

  void answer_second_lookups(const wire::QueryAnswer& answer) {
    while (window_.awaits_second_lookup()) {
      const auto lookup = std::make_shared<RoundResult>(Asn{1}, window_.start_second_lookup());
      lookup->add_answer(Asn{1}, answer);
      window_.add_round(lookup);
    }
  }

  size_t count_outbound_samples() const {
    size_t sample_count = 0;
    for (const EvidenceWindow::Round& round : window_.get_rounds()) {
      const auto found = round.attributions.find({{Asn{1}, {"outbound"}, wire::DIRECTION_OUT}});
      if (found != round.attributions.end()) sample_count += found->second.samples.size();
    }
    return sample_count;
  }

  std::vector<ConfirmedEntry> get_entries() const { return find_entries(window_, {}).entries; }

  EvidenceWindow window_;
  double probe_expected_count_ = 0.01;
  size_t roster_member_count_ = 2;
};

TEST_F(EntriesTest, AccumulatesWithinEvidenceWindow) {
  EXPECT_EQ(add_round(make_range(0, 15), {1, 2}), 0);
  EXPECT_EQ(add_round(make_range(100, 5), {9}, 9s), 20);
  EXPECT_EQ(add_round(make_range(200, 5), {11}, 11s), 0);
}

TEST_F(EntriesTest, ResubmittedSampleCountsOnce) {
  EXPECT_EQ(add_round(std::vector<uint32_t>(10'000, 7), {1}), 0);
  for (int round = 0; round < 20; ++round) EXPECT_EQ(add_round(make_range(0, 15), {1}), 0);
}

TEST_F(EntriesTest, IdenticalPacketsCountOncePerBucket) {
  EXPECT_EQ(add_round(std::vector<uint32_t>(18, 7), make_range(0, 25)), 18);
  EXPECT_EQ(add_round(std::vector<uint32_t>(100, 7), make_range(20, 10)), 30);
}

TEST_F(EntriesTest, OtherRequestersTrialsRaiseThreshold) {
  probe_expected_count_ = 20;
  EXPECT_EQ(add_round(make_range(0, 40), {1}), 0);
  EXPECT_EQ(add_round(make_range(40, 60), {1}), 100);
}

TEST_F(EntriesTest, RepeatedPacketThatArrivesInAnotherRoundIsTransit) {
  add_repeated_departures(0, false);
  add_repeated_departures(100, true);
  EXPECT_EQ(count_outbound_samples(), 20);
  add_repeated_departures(5, true);
  EXPECT_EQ(count_outbound_samples(), 5);
}

TEST_F(EntriesTest, CopiesWithoutInboundMatchAreTransitIfManyOthersHaveOne) {
  add_copies(20);
  EXPECT_EQ(count_outbound_samples(), 0);
  window_ = {};
  add_copies(0);
  EXPECT_EQ(count_outbound_samples(), 40);
}

TEST_F(EntriesTest, BacklogOlderThanEvidenceWindowLeavesWithNextRound) {
  add_round(make_range(0, 20), {1});
  WeightedSamples backlog = make_round(make_range(100, 100), TimePoint(1s))->get_samples();
  backlog.error_before = 60s;
  window_.add_round(std::make_shared<RoundResult>(Asn{1}, std::move(backlog)));
  EXPECT_EQ(window_.get_rounds().size(), 2);
  EXPECT_EQ(add_round(make_range(20, 20), {2}, 2s), 40);
  EXPECT_EQ(get_entries().at(0).sample_fraction, 1);
}

TEST_F(EntriesTest, BacklogDoesNotInflateDeliveredRate) {
  WeightedSamples samples = make_round(make_range(0, 100))->get_samples();
  samples.error_before = 9500ms;
  wire::QueryAnswer answer;
  add_matches(add_edge_link(answer, "edge"), 1, make_range(0, 100));
  const auto round = std::make_shared<RoundResult>(Asn{1}, std::move(samples));
  round->add_answer(Asn{2}, answer);
  window_.add_round(round);
  EXPECT_EQ(get_entries().at(0).delivered_pps, 10);
}

TEST_F(EntriesTest, OutboundLinkHasOnlyTheRateOfItsOwnSamples) {
  wire::QueryAnswer answer;
  answer.set_has_unprobed_edge_links(true);
  wire::DirectionResult& transit = add_edge_link(answer, "transit");
  add_matches(transit, 1, make_range(0, 900));
  transit.mutable_rates()->set_offered_pps(950);
  wire::DirectionResult& outbound = add_edge_link(answer, "outbound");
  outbound.set_direction(wire::DIRECTION_OUT);
  outbound.mutable_rates()->set_offered_pps(1000);
  add_matches(outbound, 1, make_range(0, 1000));
  const auto round = make_round(make_range(0, 1000));
  round->add_answer(Asn{1}, answer);
  window_.add_round(round);
  answer_second_lookups(answer);
  const TrafficGroup group{.filter = {parse_prefix("0.0.0.0/0").value()}};
  const FoundEntries found = find_entries(window_, std::span(&group, 1));
  const ConfirmedEntry& entry = found.entries.at(0);
  EXPECT_EQ(entry.key.link.id.value, "outbound");
  EXPECT_EQ(entry.delivered_pps, 100);
  EXPECT_EQ(entry.max_own_pps, 0);
  EXPECT_NEAR(found.own_fractions.at({entry.key.link, group.filter}), 0.1, 1e-9);

  // After a limit upstream, the inbound count falls before the outbound one.
  for (const double transit_pps : {950, 10}) {
    transit.mutable_rates()->set_offered_pps(transit_pps);
    const auto later_round = make_round(make_range(0, 1000));
    later_round->add_answer(Asn{1}, answer);
    window_.add_round(later_round);
    answer_second_lookups(answer);
  }
  EXPECT_EQ(find_entries(window_, {}).entries.at(0).max_own_pps, 50);
}

TEST(RoundResultTest, BoundsTheTrialsOfAnAnswerWithManyLinks) {
  const std::vector<uint32_t> indexes = make_range(0, 4096);
  wire::QueryAnswer answer;
  for (int link_index = 0; link_index < 256; ++link_index) {
    wire::DirectionResult& result = add_edge_link(answer, std::to_string(link_index));
    for (int bucket_id = 0; bucket_id < 16; ++bucket_id) add_matches(result, bucket_id, indexes);
  }
  const auto round = make_round(indexes);
  round->add_answer(Asn{2}, answer);
  const LinkObservation& link = *round->find_link({Asn{2}, {"255"}, wire::DIRECTION_IN});
  EXPECT_EQ(link.matched_samples, indexes);
  EXPECT_EQ(link.matched_trials.size(), (1 << 21) / 256);
}

// Each of `link_count` edge links of member 2 matches all 256 samples.
std::shared_ptr<RoundResult> make_fully_matched_round(int link_count) {
  const std::vector<uint32_t> indexes = make_range(0, 256);
  wire::QueryAnswer answer;
  for (int index = 0; index < link_count; ++index)
    add_matches(add_edge_link(answer, std::to_string(index)), 1, indexes);
  const auto round = make_round(indexes);
  round->add_answer(Asn{2}, answer);
  return round;
}

TEST(EvidenceMemoryTest, WindowDropsRoundsWithLargeAnswers) {
  for (const int link_count : {50, 3000}) {
    EvidenceWindow window;
    for (int count = 0; count < 3; ++count) window.add_round(make_fully_matched_round(link_count));
    EXPECT_EQ(window.get_rounds().size(), link_count == 50 ? 3 : 2);
  }
}

TEST(EvidenceMemoryTest, EntriesOfOneMemberCopyABoundedNumberOfSamples) {
  const auto round = make_fully_matched_round(2048);
  wire::QueryAnswer answer;
  add_matches(add_edge_link(answer, "edge"), 1, make_range(0, 256));
  round->add_answer(Asn{3}, answer);
  EvidenceWindow window;
  window.add_round(round);
  const std::vector<TrafficGroup> groups = {{.filter = {parse_prefix("0.0.0.0/0").value()}}};
  const FoundEntries found = find_entries(window, groups);
  ASSERT_EQ(found.entries.size(), 2049);
  EXPECT_EQ(found.entries.front().confirmation.match_count, 256);
  EXPECT_EQ(found.entries.front().groups.at(0).samples.samples.size(), 128);
  EXPECT_EQ(found.entries.back().groups.at(0).samples.samples.size(), 256);
}

// Returns the CPU time for one member's `answer`.
double measure_attribution_time(const wire::QueryAnswer& answer, size_t sample_count) {
  const auto round = make_round(make_range(0, sample_count));
  round->add_answer(Asn{2}, answer);
  const std::clock_t start = std::clock();
  EXPECT_FALSE(attribute_samples(*round).attributions.empty());
  return double(std::clock() - start) / CLOCKS_PER_SEC;
}

double measure_time_of_edge_links(size_t link_count, size_t sample_count) {
  wire::QueryAnswer answer;
  for (size_t index = 0; index < link_count; ++index) {
    add_matches(add_edge_link(answer, std::to_string(index)), 1, make_range(0, sample_count));
  }
  return measure_attribution_time(answer, sample_count);
}

// Each link has its own silent peer. No two samples get the same answers.
double measure_time_of_member_links(uint32_t link_count) {
  constexpr uint32_t kSampleCount = 32;
  wire::QueryAnswer answer;
  for (uint32_t index = 0; index < link_count; ++index) {
    wire::LinkResult& link = *answer.add_links();
    link.set_link(std::to_string(index));
    link.set_kind(wire::LINK_KIND_MEMBER);
    link.set_peer_asn(100 + index);
    *link.add_results()->mutable_unknown() =
        encode_index_set(make_range(0, 1 + index % kSampleCount));
  }
  wire::DirectionResult& exit = add_edge_link(answer, "exit");
  exit.set_direction(wire::DIRECTION_OUT);
  add_matches(exit, 1, make_range(0, kSampleCount));
  return measure_attribution_time(answer, kSampleCount);
}

// Both answers have the same number of matches.
TEST(RoundResultTest, AttributionTimeIsNotQuadraticInTheLinkCount) {
  EXPECT_LT(measure_time_of_edge_links(4096, 128), 8 * measure_time_of_edge_links(32, 16384));
}

TEST(RoundResultTest, AttributionTimeIsNotQuadraticInThePeerCount) {
  EXPECT_LT(measure_time_of_member_links(8192), 6 * 64 * measure_time_of_member_links(128));
}

// A true pulse of 80 ms gives the same samples as a mirror's backlog.
TEST_F(EntriesTest, ShortPulseOfUnprobedEntryBesideTransitIsFound) {
  const wire::QueryAnswer answer = add_departures(-400us, 50);  // The newest are in transit.
  ASSERT_EQ(get_entries().size(), 1);
  answer_second_lookups(answer);
  EXPECT_EQ(get_entries().size(), 2);
}

TEST_F(EntriesTest, BacklogOfAMirrorIsNoUnprobedEntry) {
  const wire::QueryAnswer answer_with_all_arrivals = add_departures(0s, 200);
  add_departures(0s, 50);
  EXPECT_EQ(get_entries().size(), 1);
  ASSERT_TRUE(window_.awaits_second_lookup());
  answer_second_lookups(answer_with_all_arrivals);
  EXPECT_EQ(get_entries().size(), 1);
  add_departures(10ms, 50);
  EXPECT_EQ(get_entries().size(), 2);
  add_departures(0s, 0);
  EXPECT_EQ(get_entries().at(0).key.link.id.value, "outbound");
}

TEST_F(EntriesTest, LargerAllianceNeedsMoreMatches) {
  probe_expected_count_ = 1;
  EXPECT_EQ(add_round(make_range(0, 20), {1}), 20);
  roster_member_count_ = 5000;
  EXPECT_EQ(add_round(make_range(20, 2), {1}), 0);
  EXPECT_EQ(add_round(make_range(22, 1), {1}), 23);
}

}  // namespace
}  // namespace bifrost
