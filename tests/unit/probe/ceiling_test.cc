#include <gtest/gtest-spi.h>
#include <gtest/gtest.h>
#include <rapidcheck/gtest.h>

#include "common/files.h"
#include "proto/rate_archive.pb.h"
#include "tests/support/counter_watcher.h"
#include "tests/unit/probe/probe_fixture.h"

namespace bifrost {
namespace {

class CeilingTest : public ProbeTest {
 protected:
  void SetUp() override {}

  // Starts a watch. Returns -1 if the ceiling is unknown.
  double query_ceiling(std::string_view destination, Vector vector = wire::VECTOR_TCP_SYN) {
    const wire::RateReport rates =
        call_sampler(make_sample_request(make_filter(destination, vector), 0s)).rates();
    return rates.has_ceiling_pps() ? rates.ceiling_pps() : -1;
  }

  // Starts the probe with `flow`, and runs for 5 s in all.
  Flow& learn_flow(const Flow& flow) {
    Flow& added = add_initial_flow(flow);
    start_probe();
    loop_.run_for(2990ms);
    return added;
  }
};

TEST_F(CeilingTest, IsKnownAfterFiveSecondsPerVectorAndPrefix) {
  add_initial_flow({make_spec("198.18.1.0"), 400, kOut, 512});
  add_initial_flow({make_spec("2001:db8:7::", wire::VECTOR_UDP), 300, kOut, 1 << 20});
  learn_flow({make_spec(kVictim), 100});
  EXPECT_NEAR(query_ceiling(kVictim), 220, 4);
  EXPECT_EQ(query_ceiling(kVictim, wire::VECTOR_UDP), 20);
  EXPECT_EQ(query_ceiling("198.18.9.9"), 20);
  EXPECT_NEAR(query_ceiling("198.18.0.0/25"), 220, 4);
  EXPECT_NEAR(query_ceiling("198.18.1.0/24"), 450, 50);
  EXPECT_NEAR(query_ceiling("198.18.0.0/22"), 1020, 6);
  EXPECT_NEAR(query_ceiling("2001:db8:7::/48", wire::VECTOR_UDP), 620, 4);
  EXPECT_NEAR(query_ceiling("2001:db8:7::/64", wire::VECTOR_ANY), 620, 4);
  EXPECT_EQ(query_ceiling("198.19.0.1"), -1);
}

// Each of its 256 /64s without an entry adds a negligible rate.
TEST_F(CeilingTest, KnownIssueIdleIpv6PrefixBesideABusyHostHasAHighCeiling) {
  learn_flow({make_spec("2001:db8:7:ff00::1", wire::VECTOR_UDP), 2000});
  const double ceiling_pps = query_ceiling("2001:db8:7::/56", wire::VECTOR_UDP);
  EXPECT_NONFATAL_FAILURE(EXPECT_LT(ceiling_pps, 100), "ceiling_pps");
}

TEST_F(CeilingTest, CoversARiseInTheFifthSecondInEveryTickPhase) {
  for (int run = 0; run < 10; ++run) {
    rate_disk_->files.clear();
    Flow& flow = add_initial_flow({make_spec("198.18.0.9"), 5, kIn});
    start_probe();
    loop_.run_for(2190ms);
    drain_flows();
    flow.pps = 200;
    loop_.run_for(15s);
    flow.pps = 0;
    const auto request = make_sample_request(make_filter("198.18.0.9"), 0s, kIn);
    EXPECT_GT(call_sampler(request).rates().ceiling_pps(), 200);
  }
}

TEST_F(CeilingTest, CoversARiseInTheFifthSecondAtAnAlertInTheSixth) {
  Flow& flow = add_initial_flow({make_spec("198.18.0.9"), 5, kIn});
  start_probe();
  loop_.run_for(2190ms);
  drain_flows();
  flow.pps = 200;
  loop_.run_for(1200ms);
  const auto request = make_sample_request(make_filter("198.18.0.9"), 0s, kIn);
  EXPECT_GT(call_sampler(request).rates().ceiling_pps(), 200);
}

TEST_F(CeilingTest, Ipv6NetworkHasItsOwnWithinABusySite) {
  add_initial_flow({make_spec("2001:db8:7:1::"), 3000, kOut, 1 << 20});
  learn_flow({make_spec("2001:db8:7:102::"), 100, kOut, 1 << 20});
  for (int run = 0; run < 2; ++run) {
    EXPECT_NEAR(query_ceiling("2001:db8:7:102::/64"), 220, 4);
    EXPECT_NEAR(query_ceiling("2001:db8:7:102::/80"), 220, 4);
    EXPECT_NEAR(query_ceiling("2001:db8:7:100::/60"), 280, 4);
    EXPECT_EQ(query_ceiling("2001:db8:7:3::/64"), 20);
    EXPECT_NEAR(query_ceiling("2001:db8:7::/48"), 6220, 20);
    start_probe();
  }
}

TEST_F(CeilingTest, FloodOfTenTimesThePeakExceedsItForTenMinutes) {
  for (const double pps : {5, 100}) {
    rate_disk_->files.clear();
    Flow& flow = learn_flow({make_spec(kVictim), pps});
    drain_flows();
    flow.pps *= 10;
    loop_.run_for(10min);
    const double ceiling = query_ceiling(kVictim);
    EXPECT_GT(ceiling, 7 * pps);
    EXPECT_LT(ceiling, 10 * pps);
    flow.pps = 0;
  }
}

TEST_F(CeilingTest, CoversASuddenRiseToFourTimesThePeakEvenAcrossACrash) {
  Flow& flow = learn_flow({make_spec(kVictim), 100});
  for (const bool crashes : {false, true}) {
    loop_.run_for(30s);
    drain_flows();
    flow.pps = 400;
    loop_.run_for(2s);
    flow.pps = 100;
    crashes ? start_probe() : loop_.run_for(9s);
    EXPECT_NEAR(query_ceiling(kVictim), 460, 10);
    rate_disk_->files.clear();
    start_probe();
  }
}

TEST_F(CeilingTest, IncidentAndTheSecondsBeforeItDoNotRaiseIt) {
  Flow& flow = learn_flow({make_spec(kVictim), 50});
  loop_.run_for(230s);
  flow.pps = 600;
  loop_.run_for(7s);
  for (int minute = 0; minute < 10; ++minute) {
    ASSERT_NEAR(query_ceiling(kVictim), 120, 3);
    loop_.run_for(1min);
  }
  flow.pps = 50;
  loop_.run_for(5min);
  EXPECT_NEAR(query_ceiling(kVictim), 120, 3);
  EXPECT_NEAR(query_ceiling("198.18.0.0/16"), 120, 3);
}

TEST_F(CeilingTest, IncidentDoesNotPreventARaiseOfAnotherProtocol) {
  Flow& clients = add_initial_flow({make_spec(kVictim, wire::VECTOR_UDP), 100});
  Flow& syns = learn_flow({make_spec(kVictim), 50});
  loop_.run_for(10s);
  drain_flows();
  syns.pps = 1000;
  clients.pps = 200;
  for (int index = 1; index <= 12; ++index) {
    query_ceiling(kVictim);
    query_ceiling("198.18.9." + std::to_string(index));  // Changes the set of watches.
    loop_.run_for(1s);
  }
  EXPECT_NEAR(query_ceiling(kVictim), 120, 3);
  EXPECT_NEAR(query_ceiling(kVictim, wire::VECTOR_UDP), 420, 10);
  clients.pps = 3000;
  loop_.run_for(12s);
  EXPECT_NEAR(query_ceiling(kVictim, wire::VECTOR_UDP), 420, 10);
  EXPECT_NEAR(query_ceiling(kVictim, wire::VECTOR_ANY), 320, 6);
}

TEST_F(CeilingTest, RiseSoonAfterAnIncidentOfItsProtocolIsLearned) {
  Flow& clients = learn_flow({make_spec(kVictim), 100});
  loop_.run_for(10s);
  query_ceiling(kVictim);
  loop_.run_for(30s);
  drain_flows();
  clients.pps = 330;
  loop_.run_for(30s);
  EXPECT_GT(query_ceiling(kVictim), clients.pps);
}

TEST_F(CeilingTest, PulsesAreNotLearnedWhileTheVictimsManagersAreAway) {
  Flow& flow = learn_flow({make_spec(kVictim), 100});
  loop_.run_for(10s);
  for (const bool is_queried : {true, false}) {
    drain_flows();
    flow.pps = 180;
    loop_.run_for(3s);
    if (is_queried) query_ceiling(kVictim);
    drain_flows();
    flow.pps = 100;
    loop_.run_for(40s);
  }
  EXPECT_NEAR(query_ceiling(kVictim), 220, 4);
}

TEST_F(CeilingTest, StaysUnknownWhileAnIncidentPredatesIt) {
  Flow& flow = add_initial_flow({make_spec(kVictim), 400});
  start_probe();
  EXPECT_EQ(query_ceiling(kVictim), -1);
  loop_.run_for(20s);
  EXPECT_EQ(query_ceiling(kVictim), -1);
  EXPECT_EQ(query_ceiling("198.18.0.2"), 20);
  flow.pps = 10;
  loop_.run_for(TrafficMonitor::kWatchLifetime + 12s);
  EXPECT_NEAR(query_ceiling(kVictim), 40, 3);
  EXPECT_NEAR(query_ceiling("198.18.0.0/24"), 40, 3);
}

TEST_F(CeilingTest, SkipsGapsAndStalls) {
  learn_flow({make_spec(kVictim), 100});
  for (int index = 0; index < 60; ++index) {
    is_input_stalled_ = true;
    loop_.run_for(5s);
    is_input_stalled_ = false;
    loop_.run_for(5s);
  }
  EXPECT_NEAR(query_ceiling(kVictim), 220, 4);
}

TEST_F(CeilingTest, SurvivesARestartAndADamagedFile) {
  Flow& flow = learn_flow({make_spec(kVictim), 10});
  flow.pps = 400;
  loop_.run_for(3min + 20s);
  const double ceiling = query_ceiling(kVictim);
  rate_disk_->lose_power();
  start_probe(500ms);
  EXPECT_EQ(query_ceiling(kVictim), ceiling);

  const CounterWatcher damaged_files("digest_degraded_total", {{"cause", "damaged_rates"}});
  rate_disk_->files.at(list_snapshots(*rate_disk_, kCeilingFormat).back().name).content[30] ^= 1;
  start_probe();
  EXPECT_NEAR(query_ceiling(kVictim), ceiling * 0.95, ceiling * 0.05);
  EXPECT_EQ(damaged_files.get_increase(), 1);
}

TEST_F(CeilingTest, OldDiskMustCoverTheCurrentTrafficFirst) {
  Flow& flow = learn_flow({make_spec(kVictim), 10});
  flow.pps = 400;
  start_probe(2h);
  loop_.run_for(3s);
  EXPECT_NEAR(query_ceiling(kVictim), 820, 5);
}

TEST_F(CeilingTest, IsWrittenAgainAfterAFullDisk) {
  const CounterWatcher failed_writes("digest_degraded_total", {{"cause", "rate_write_failed"}});
  rate_disk_->free_bytes = 10;
  learn_flow({make_spec(kVictim), 100});
  loop_.run_for(30s);
  rate_disk_->free_bytes = SIZE_MAX;
  loop_.run_for(15s);
  start_probe();
  EXPECT_NEAR(query_ceiling(kVictim), 220, 4);
  EXPECT_GT(failed_writes.get_increase(), 0);
}

// rates-0.2.0/ must never be regenerated. A probe of release 0.2.0 wrote it on a link with 500 pps.
// Release 0.3.0 has the same format.
TEST_F(CeilingTest, IsConvertedFromTheRatesOfRelease020) {
  constexpr int64_t kRestartUnixMs = 1'799'402'920'000;
  loop_.step_wall_clock(from_unix_ms(kRestartUnixMs) - loop_.wall_now());
  for (const auto& entry : std::filesystem::directory_iterator("tests/unit/probe/rates-0.2.0")) {
    rate_disk_->files[entry.path().filename()].content = read_file(entry.path()).value();
  }
  for (int start_count = 0; start_count < 2; ++start_count) {
    start_probe();
    const wire::SampleRequest request = make_sample_request(make_filter(kVictim), 0s, kIn);
    EXPECT_NEAR(call_sampler(request).rates().ceiling_pps(), 1020, 20);
    EXPECT_TRUE(list_snapshots(*rate_disk_, kLegacyRateFormat).empty());
  }
}

TEST_F(CeilingTest, ConvertedCeilingCoversAHostThatTheStoredSampleOmitted) {
  wire::StoredRates rates;
  rates.set_write_unix_ms(to_unix_ms(loop_.wall_now()));
  wire::StoredRates::Slice& slice = *rates.add_slices();
  slice.set_duration_ms(10'000);
  const AddressKey first_host = to_address_range(*parse_prefix("198.18.1.0")).first;
  for (uint64_t host = 0; host < 256; ++host) {
    wire::StoredRates::Entry& entry = *slice.add_entries();
    entry.set_destination_low(uint64_t(first_host) + host);
    entry.set_packet_count(8000);
    entry.set_vector_mask(1 << wire::VECTOR_ANY | 1 << wire::VECTOR_UDP);
  }
  SnapshotFile file(loop_, rate_disk_, kLegacyRateFormat);
  file.start_write(rates);
  loop_.run_for(1s);
  start_probe();
  const auto request = make_sample_request(make_filter(kVictim, wire::VECTOR_UDP), 0s, kIn);
  EXPECT_GT(call_sampler(request).rates().ceiling_pps(), 2 * 800);
}

TEST_F(CeilingTest, IdleProbeRarelyWrites) {
  start_probe();
  loop_.run_for(25min);
  EXPECT_EQ(rate_disk_->sync_count, 3);  // One stores the own prefixes.
}

class CeilingTableTest : public testing::Test {
 protected:
  static constexpr AddressKey kFirstHost = kIpv4KeyBase | 0x0a000000;

  CeilingTableTest() { set_prefixes({"10.0.0.0/8"}); }

  void set_prefixes(std::initializer_list<std::string_view> texts) {
    std::vector<AddressRange> ranges;
    for (const auto text : texts) ranges.push_back(to_address_range(*parse_prefix(text)));
    table_.set_protected_prefixes(make_prefix_set(ranges));
  }

  // `rates` maps offsets from kFirstHost to packets/s.
  void add_seconds(const std::map<uint32_t, float>& rates, int count,
                   size_t max_entry_count = 1 << 20) {
    for (int index = 0; index < count; ++index) {
      std::vector<RateEntry> entries;
      entries.reserve(rates.size());
      for (const auto& [offset, pps] : rates) {
        entries.push_back(
            {.destination = kFirstHost + offset, .packet_count = pps, .vector_mask = 1});
      }
      RateSample sample(std::move(entries), 1);
      sample.compact(max_entry_count, nullptr, random_);
      table_.add_second(sample, 1s, now_ += 1s);
      table_.apply_due_raises(now_);
    }
  }

  double get_ceiling(uint32_t offset, int length = 32) const {
    const auto ceilings =
        table_.find_ceilings(make_prefix(to_address(kFirstHost + offset), length));
    return ceilings ? ceilings->front() : -1;
  }

  CeilingTable table_;
  TimePoint now_;
  SamplingRandom random_{1};
};

TEST_F(CeilingTableTest, HalvesInTwoHoursDownToTheMargin) {
  add_seconds({{1, 90}}, 120);
  add_seconds({}, 2 * 3600 + 60);
  EXPECT_NEAR(get_ceiling(1), 100, 1);
  add_seconds({}, 5 * 3600);
  EXPECT_EQ(get_ceiling(1), kCeilingMarginPps);
  EXPECT_EQ(table_.get_entry_count(), 0);
}

TEST_F(CeilingTableTest, FrequentNewPrefixesDoNotPostponeTheLearningOfEarlierOnes) {
  add_seconds({{1, 90}}, 3);
  set_prefixes({"10.0.0.0/8", "11.0.0.0/24"});
  add_seconds({{1, 90}, {1 << 24, 40}}, 2);
  EXPECT_EQ(get_ceiling(1), 200);
  EXPECT_EQ(get_ceiling(1 << 24), -1);
  set_prefixes({"10.0.0.0/8", "11.0.0.0/24", "12.0.0.0/24"});
  add_seconds({{1 << 24, 40}}, 4);
  EXPECT_EQ(get_ceiling(1 << 24), 100);
}

TEST_F(CeilingTableTest, NegligibleHostsHaveNoEntryButCountTowardTheirPrefixes) {
  std::map<uint32_t, float> rates;
  for (uint32_t host = 0; host < 128; ++host) rates[host] = 2;
  add_seconds(rates, 4);
  EXPECT_EQ(table_.get_entry_count(), 2);
  EXPECT_EQ(get_ceiling(1), 20);
  EXPECT_EQ(get_ceiling(0, 26), 276);
  EXPECT_EQ(get_ceiling(0, 24), 532);
}

TEST_F(CeilingTableTest, StoredTableWithoutNetworkEntriesKeepsTheCeilingOfTheSite) {
  wire::StoredCeilings::Table message = table_.encode();
  message.clear_has_network_entries();
  message.clear_unlearned_ranges();
  for (const auto& [text, pps] : {std::pair("2001:db8:7::/48", 900.0F), {"2001:db8:7:1::1", 300}}) {
    wire::StoredCeilings::Entry& entry = *message.add_entries();
    entry.set_range(encode_address_range(to_address_range(*parse_prefix(text))));
    entry.mutable_ceilings_pps()->Resize(wire::Vector_ARRAYSIZE, pps);
  }
  const auto prefixes = make_prefix_set({to_address_range(*parse_prefix("2001:db8::/32"))});
  table_ = CeilingTable::decode(message, prefixes).value();
  EXPECT_EQ(table_.find_ceilings(*parse_prefix("2001:db8:7:1::/64")).value().front(), 900);
  EXPECT_EQ(table_.find_ceilings(*parse_prefix("2001:db8:7:1::1")).value().front(), 300);
}

TEST_F(CeilingTableTest, LearnsAPrefixThatJoinsLater) {
  add_seconds({{1, 90}}, 10);
  set_prefixes({"10.0.0.0/8", "11.0.0.0/24"});
  EXPECT_EQ(get_ceiling(1 << 24), -1);
  add_seconds({{1, 9000}, {1 << 24, 500}}, 4);
  EXPECT_EQ(get_ceiling(1 << 24), 1020);
  EXPECT_EQ(get_ceiling(1), 200);
}

TEST_F(CeilingTableTest, WithdrawnPrefixKeepsItsCeilingsWhileItIsWatched) {
  const std::vector filters{TrafficFilter{*parse_prefix("10.0.0.1/32")}};
  const auto republish_prefix = [&] {
    set_prefixes({"11.0.0.0/24"});
    add_seconds({{1, 9000}}, 20);
    set_prefixes({"10.0.0.0/8", "11.0.0.0/24"});
  };
  add_seconds({{1, 90}}, 10);
  table_.set_watched_filters(filters);
  republish_prefix();
  EXPECT_EQ(get_ceiling(1), 200);

  set_prefixes({"11.0.0.0/24"});
  table_.set_watched_filters({});
  table_.set_watched_filters(filters);
  republish_prefix();
  EXPECT_EQ(get_ceiling(1), -1);
  republish_prefix();
  EXPECT_EQ(get_ceiling(1), -1);
}

TEST_F(CeilingTableTest, OverlappingPrefixKeepsTheLearnedCeilings) {
  add_seconds({{1, 90}, {257, 50}}, 10);
  set_prefixes({"10.0.0.0/8", "10.0.0.0/24", "10.0.0.0/23"});
  EXPECT_EQ(get_ceiling(1), 200);
  EXPECT_EQ(get_ceiling(0, 23), 300);
  set_prefixes({"10.0.0.0/7"});
  EXPECT_EQ(get_ceiling(1), 200);
  EXPECT_EQ(get_ceiling(1 << 24), -1);
  add_seconds({{1, 5000}, {1 << 24, 500}}, 4);
  EXPECT_EQ(get_ceiling(1), 200);
  EXPECT_EQ(get_ceiling(1 << 24), 1020);
}

TEST_F(CeilingTableTest, WiderPrefixIsLearnedWhileAnEarlierHostIsWatched) {
  set_prefixes({"10.0.0.0/24"});
  add_seconds({{1, 90}}, 10);
  table_.set_watched_filters(std::vector{TrafficFilter{*parse_prefix("10.0.0.1/32")}});
  set_prefixes({"10.0.0.0/22"});
  add_seconds({{1, 9000}, {513, 500}}, 10);
  EXPECT_EQ(get_ceiling(1), 200);
  EXPECT_EQ(get_ceiling(513), 1020);
  EXPECT_NEAR(get_ceiling(0, 22), 1200, 20);
}

TEST_F(CeilingTableTest, FloodOnManyHostsEvictsNoLearnedCeiling) {
  const CounterWatcher evictions("probe_evicted_ceilings_total");
  add_seconds({{1, 90}}, 5);
  std::map<uint32_t, float> rates;
  for (uint32_t host = 2; host < 40'000; ++host) rates[host] = 1000;
  add_seconds(rates, 2);
  EXPECT_GT(evictions.get_increase(), 0);
  EXPECT_LE(table_.get_entry_count(), CeilingTable::kMaxEntryCount);
  EXPECT_EQ(get_ceiling(1), 200);
  EXPECT_EQ(get_ceiling(2), 20);
}

TEST_F(CeilingTableTest, NeitherSamplingNorEvictionLowersACeiling) {
  std::map<uint32_t, float> rates;
  for (uint32_t rank = 1; rank <= 30'000; ++rank) rates[rank * 7919 % 100'003] = 1e5F / float(rank);
  for (const size_t max_entry_count : {1024, 30'000}) {
    table_ = {};
    set_prefixes({"10.0.0.0/8"});
    add_seconds(rates, 4, max_entry_count);
    for (const int length : {32, 28, 24, 22, 8}) {
      std::map<uint32_t, double> sums;
      for (const auto& [offset, pps] : rates) sums[offset >> (32 - length) << (32 - length)] += pps;
      for (const auto& [offset, pps] : sums) ASSERT_GE(get_ceiling(offset, length), 2 * pps);
    }
  }
}

RC_GTEST_FIXTURE_PROP(CeilingTableTest, ObeysTheSlewLimits, (const std::vector<uint16_t>& rates)) {
  add_seconds({{1, 50}}, 60);
  int minute_count = 0;
  for (const uint16_t pps : rates) {
    const double previous = get_ceiling(1);
    add_seconds({{1, pps}}, 60);
    RC_ASSERT(get_ceiling(1) <= 2.25 * 120 * std::exp2(minute_count++ / 10.0));
    RC_ASSERT(get_ceiling(1) >= previous * std::exp2(-1.001 / 120));
    RC_ASSERT(get_ceiling(1) >= std::min<double>(2 * pps, 100));
  }
}

}  // namespace
}  // namespace bifrost
