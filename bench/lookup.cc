// Times DigestStore::look_up() over 8 s of sealed buckets and a nearly full open one.
#include "bench/lookup.h"

#include <map>
#include <random>

#include "bench/counting_file_system.h"
#include "bench/ingest_traffic.h"
#include "digest/digest_store.h"
#include "packet/destination_slot.h"
#include "tests/support/simulated_loop.h"

namespace bifrost::bench {
namespace {

constexpr Direction kLookupDirection = wire::DIRECTION_IN;
constexpr int kSecondCount = 9;

class LookupFixture {
 public:
  explicit LookupFixture(PacketRate rate)
      : loop_(random_()),
        store_(DigestStore::open(loop_, std::make_shared<CountingFileSystem>(),
                                 {.link_rate = rate, .max_inline_seal_packet_count = SIZE_MAX})
                   .value()) {
    TrafficGenerator traffic({rate}, random_());
    DigestWriter& writer = store_->add_writer(kLookupDirection);
    for (int second = 0; second < kSecondCount; ++second) {
      store_->rotate_bucket(kLookupDirection, loop_.now());
      for (size_t pass = 0; pass < traffic.get_passes_per_second(); ++pass) {
        visit_parsed_batches(traffic.generate_pass(), [&](auto inputs) { writer.append(inputs); });
        for (size_t index = 0; index < 36'000 / traffic.get_passes_per_second(); ++index) {
          recorded_.push_back({traffic.sample_packet(), loop_.now()});
        }
        loop_.run_for(Duration(1s) / traffic.get_passes_per_second());
      }
    }
    // The busiest destination stands for the victim.
    std::map<IpAddress, size_t> counts;
    for (const Sample& sample : recorded_) ++counts[sample.input.get_destination()];
    const IpAddress victim =
        std::ranges::max_element(counts, {}, [](const auto& entry) { return entry.second; })->first;
    std::erase_if(recorded_,
                  [&](const Sample& sample) { return sample.input.get_destination() != victim; });
    unseen_address_ = find_unseen_address();
  }

  bool has_unseen_address() const { return unseen_address_.has_value(); }

  // Returns microseconds per lookup. If the probe saw the destination, it saw every second sample.
  Result<double> time_lookups(size_t sample_count, bool is_destination_seen) {
    std::vector<double> times_us;
    for (int repeat = 0; repeat < 21; ++repeat) {
      // One clock reading costs about as much as a small lookup.
      std::vector<wire::SampleBatch> batches(sample_count == 1 || !is_destination_seen ? 50 : 1);
      std::vector<SampleBatchView> views;
      for (wire::SampleBatch& batch : batches) {
        batch = make_batch(sample_count, is_destination_seen);
        views.push_back(SampleBatchView::create(batch).value());
      }
      std::vector<DigestLookupResult> results(views.size());
      const Duration cpu_time = measure_cpu_time([&] {
        for (size_t index = 0; index < views.size(); ++index) {
          results[index] = store_->look_up(kLookupDirection, views[index], {loop_.now()});
        }
      });
      times_us.push_back(to_seconds(cpu_time) * 1e6 / views.size());
      for (const DigestLookupResult& result : results) {
        BIFROST_TRY(check_result(result, sample_count, is_destination_seen));
      }
    }
    return round_for_report(get_median(times_us));
  }

 private:
  wire::SampleBatch make_batch(size_t sample_count, bool is_destination_seen) {
    std::vector<Sample> samples(sample_count);
    for (size_t index = 0; index < sample_count; ++index) {
      Sample& sample = samples[index] = recorded_[random_() % recorded_.size()];
      if (index % 2 != 0) make_absent(sample.input, random_());
      if (!is_destination_seen) {
        store_big_u32(&sample.input.bytes[DigestInput::kIpv4DestinationOffset],
                      unseen_address_.value());
      }
    }
    return encode_sample_batch(samples, loop_.now(), kSecondCount * 1s, kSecondCount * 1s);
  }

  // Returns nullopt if the buckets have every destination slot.
  std::optional<uint32_t> find_unseen_address() const {
    std::vector<bool> is_seen(kDestinationSlotCount);
    for (const auto& bucket :
         store_->get_destinations(kLookupDirection, {}, loop_.now(), std::nullopt)) {
      for (const uint32_t slot : bucket.slots) is_seen[slot] = true;
    }
    if (std::ranges::all_of(is_seen, std::identity())) return std::nullopt;
    uint32_t address = 0;
    while (is_seen[hash_destination(address)]) ++address;
    return address;
  }

  static Result<> check_result(const DigestLookupResult& result, size_t sample_count,
                               bool is_destination_seen) {
    std::vector<bool> is_matched(sample_count);
    for (const BucketResult& bucket : result.buckets) {
      for (const uint32_t index : bucket.matched_indexes) is_matched[index] = true;
    }
    for (size_t index = 0; index < sample_count; index += 2) {
      if (is_matched[index] != is_destination_seen) {
        return make_error(ErrorCode::kCorrupt, "wrong answer for sample {}", index);
      }
    }
    return {};
  }

  std::mt19937_64 random_{std::random_device()()};
  SimulatedLoop loop_;
  std::unique_ptr<DigestStore> store_;
  std::vector<Sample> recorded_;
  std::optional<uint32_t> unseen_address_;
};

Result<Report> run_lookup() {
  Report report;
  for (const auto& [name, pps] : {std::pair("50k", 5e4), {"2m", 2e6}, {"45m", 45e6}}) {
    LookupFixture fixture({pps});
    Report& entry = report[name];
    BIFROST_ASSIGN(entry["one_sample_us"], fixture.time_lookups(1, true));
    BIFROST_ASSIGN(entry["100_samples_us"], fixture.time_lookups(100, true));
    BIFROST_ASSIGN(entry["5000_samples_us"], fixture.time_lookups(5000, true));
    if (!fixture.has_unseen_address()) continue;
    BIFROST_ASSIGN(entry["5000_samples_unseen_destination_us"], fixture.time_lookups(5000, false));
  }
  return report;
}

}  // namespace

void add_lookup_benchmark(CLI::App& app) {
  add_benchmark(app, "lookup", "Time that one probe takes to search 9 s of buckets", run_lookup);
}

}  // namespace bifrost::bench
