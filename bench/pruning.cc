// Counts the incidents for which a manager skips a probe whose link carried nothing toward the
// victim. The summaries go from a real digest store through the wire format to the manager's index.
#include "bench/pruning.h"

#include <cmath>
#include <random>

#include "bench/counting_file_system.h"
#include "common/protocol_limits.h"
#include "digest/protected_space.h"
#include "packet/traffic_filter.h"
#include "probe/search_answers.h"
#include "tests/support/simulated_loop.h"
#include "trace/destination_index.h"

namespace bifrost::bench {
namespace {

constexpr uint64_t kProtectedSpaceId = 1;
// The victims are in these random prefixes, which are 0.4% of IPv4.
constexpr int kProtectedPrefixCount = 1000;
constexpr int kProtectedPrefixLength = 18;

// Each direction has `host_count` destinations with Zipf popularity, which are spread evenly over
// `network_count` IPv4 /16s, and two packets per destination and second.
struct LinkModel {
  uint32_t host_count = 0;
  uint32_t network_count = 0;
};

class PruningFixture {
 public:
  explicit PruningFixture(const LinkModel& model)
      : loop_(random_()),
        store_(DigestStore::open(loop_, std::make_shared<CountingFileSystem>(),
                                 {.link_rate = {2.0 * model.host_count},
                                  .max_inline_seal_packet_count = SIZE_MAX})
                   .value()) {
    for (int index = 0; index < kProtectedPrefixCount; ++index) {
      IpAddress address;
      store_big_u32(address.bytes.data(), random_());
      protected_prefixes_.push_back(make_prefix(address, kProtectedPrefixLength));
    }
    store_->set_protected_space(
        std::make_shared<ProtectedSpace>(kProtectedSpaceId, protected_prefixes_));
    const std::array writers = {&store_->add_writer(kDirections[0]),
                                &store_->add_writer(kDirections[1])};
    const std::array hosts = {draw_hosts(model), draw_hosts(model)};
    for (int second = 0; second < kEvidenceWindow / 1s; ++second) {
      for (const Direction direction : kDirections) {
        store_->rotate_bucket(direction, loop_.now());
        record_packets(hosts[direction], *writers[direction]);
      }
      loop_.run_for(1s);
    }
    std::ranges::sort(destinations_);
  }

  wire::SummaryResponse build_summary(uint64_t protected_space_id) const {
    wire::SampleBatch batch;
    batch.set_window_before_ms(to_milliseconds(kEvidenceWindow));
    return encode_summary({SampleBatchView::create(batch).value(),
                           {loop_.now()},
                           {{kDirections[0]}, {kDirections[1]}}},
                          *store_, protected_space_id);
  }

  // Returns the fraction by prefix length, or null where every prefix had traffic.
  Result<Report> measure_skipped_fractions(const wire::SummaryResponse& summary) {
    DestinationIndex index;
    index.add_summary(summary, loop_.now() - kEvidenceWindow, loop_.now());
    Report report;
    for (const int length : {32, 24, 20, kProtectedPrefixLength}) {
      double absent_count = 0;
      double skipped_count = 0;
      for (int trial = 0; trial < 10'000; ++trial) {
        IpAddress address = protected_prefixes_[random_() % kProtectedPrefixCount].address;
        store_big_u32(address.bytes.data(),
                      get_address_bits(address) | uint32_t(random_()) >> kProtectedPrefixLength);
        const Prefix victim = make_prefix(address, length);
        const bool is_absent = !has_traffic(victim);
        const bool is_skipped = is_excluded(index, victim);
        if (is_skipped && !is_absent) {
          return make_error(ErrorCode::kCorrupt, "skipped a link with traffic to {}", victim);
        }
        absent_count += is_absent ? 1 : 0;
        skipped_count += is_skipped ? 1 : 0;
      }
      Report& fraction = report[std::to_string(length)];
      if (absent_count > 0) fraction = round_for_report(skipped_count / absent_count);
    }
    return Result<Report>(tl::in_place, std::move(report));
  }

 private:
  std::vector<uint32_t> draw_hosts(const LinkModel& model) {
    const uint32_t first_network = random_();
    std::vector<uint32_t> hosts(model.host_count);
    for (uint32_t& host : hosts) {
      host = (first_network + random_() % model.network_count) << 16 | random_() % 65536;
    }
    return hosts;
  }

  // The rank is log-uniform, which is Zipf's law with exponent 1.
  void record_packets(std::span<const uint32_t> hosts, DigestWriter& writer) {
    for (size_t index = 0; index < 2 * hosts.size(); ++index) {
      const auto rank = size_t(std::pow(hosts.size(), std::uniform_real_distribution<>()(random_)));
      DigestInput input{{4}};
      store_big_u32(&input.bytes[DigestInput::kIpv4DestinationOffset], hosts[rank - 1]);
      writer.append({&input, 1});
      destinations_.push_back(hosts[rank - 1]);
    }
  }

  bool has_traffic(const Prefix& victim) const {
    const uint32_t first = load_big_u32(victim.address.bytes.data());
    const auto next = std::ranges::lower_bound(destinations_, first);
    return next != destinations_.end() && (*next - first) >> (32 - victim.length) == 0;
  }

  bool is_excluded(const DestinationIndex& index, const Prefix& victim) const {
    wire::Query query;
    *query.mutable_watch()->mutable_filter() = to_wire(TrafficFilter{victim});
    QueryScope scope = get_query_scope(query, {loop_.now()}).value();
    scope.traffic_start = loop_.now() - kEvidenceWindow;
    return index.check_scope(scope) == DestinationIndex::Verdict::kAbsent;
  }

  std::mt19937 random_{std::random_device()()};
  SimulatedLoop loop_;
  std::unique_ptr<DigestStore> store_;
  std::vector<Prefix> protected_prefixes_;
  std::vector<uint32_t> destinations_;  // Of every packet.
};

Result<Report> run_pruning() {
  Report report;
  for (const LinkModel model : {LinkModel{1'000, 1'000},
                                {10'000, 3'000},
                                {100'000, 3'000},
                                {1'000'000, 3'000},
                                {1'000'000, 15'000},
                                {1'000'000, 65'536}}) {
    PruningFixture fixture(model);
    wire::SummaryResponse summary = fixture.build_summary(kProtectedSpaceId);
    Report& entry =
        report[fmt::format("{}_hosts_in_{}_networks", model.host_count, model.network_count)];
    entry["summary_bytes"] = summary.ByteSizeLong();
    BIFROST_ASSIGN(entry["skipped"], fixture.measure_skipped_fractions(summary));
    summary = fixture.build_summary(0);
    entry["summary_bytes_of_all_destinations"] = summary.ByteSizeLong();
    BIFROST_ASSIGN(entry["skipped_with_all_destinations"],
                   fixture.measure_skipped_fractions(summary));
    for (wire::BucketSummary& bucket : *summary.mutable_buckets()) bucket.clear_network_slots();
    BIFROST_ASSIGN(entry["skipped_without_networks"], fixture.measure_skipped_fractions(summary));
  }
  return report;
}

}  // namespace

void add_pruning_benchmark(CLI::App& app) {
  add_benchmark(app, "pruning",
                "Share of incidents that skip a probe with no traffic to the victim", run_pruning);
}

}  // namespace bifrost::bench
