#include "bench/ingest_pipeline.h"

#include <set>

#include "bench/benchmark.h"
#include "bench/counting_file_system.h"
#include "capture/frame_dispatcher.h"
#include "common/protocol_limits.h"
#include "packet/packet_builder.h"
#include "probe/probe_service.h"
#include "tests/support/simulated_network.h"

namespace bifrost::bench {
namespace {

constexpr Direction kDirection = wire::DIRECTION_OUT;
constexpr uint64_t kFalseMatchTrialCount = 20'000'000;
// More than the filters of that many passes.
constexpr size_t kWarmedSize = 16 << 20;
constexpr size_t kPassesPerWarming = 800;

class ProbePipeline {
 public:
  ProbePipeline(const TrafficProfile& profile, const PipelineOptions& options, uint64_t seed)
      : loop_(seed),
        store_(DigestStore::open(loop_, disk_,
                                 {.link_rate = profile.rate,
                                  .max_inline_seal_packet_count = SIZE_MAX,
                                  .hash_implementation = options.hash_implementation})
                   .value()),
        service_(loop_, network_.get_transport(probe_), *store_, {}),
        sink_(service_.get_recorders().add_recorder(kDirections)),
        dispatcher_(
            "bench",
            {.direction_rule = DirectionRule::kOutbound,
             .tunnel = profile.tunnel.has_value() ? std::optional(TunnelOptions{*profile.tunnel})
                                                  : std::nullopt},
            sink_) {
    service_.get_recorders().add_drain_handler([this] { sink_.mark_drained(loop_.now()); });
    configure_role(options.role, TrafficGenerator::get_victim(profile.mix == FrameMix::kIpv6));
  }

  // Returns the CPU time until every packet is acknowledged.
  Duration record_traffic(TrafficGenerator& traffic, bool warms_free_pages) {
    Duration cpu_time{};
    for (size_t pass = 0; pass < traffic.get_pass_count(); ++pass) {
      if (warms_free_pages && pass % kPassesPerWarming == 0) warm_free_pages(kWarmedSize);
      const std::span<const ByteSpan> frames = traffic.generate_pass();
      if (pass % 5 == 4) samples_.push_back({traffic.sample_packet(), loop_.now()});
      const bool has_answer = answers_syns_ && pass % 4 == 0;
      if (has_answer) build_answer(traffic.sample_packet());
      cpu_time += measure_cpu_time([&] {
        if (has_answer) sink_.record_packets(wire::DIRECTION_IN, answer_batch_);
        dispatcher_.dispatch_frames(frames, LinkType::kEthernet);
        dispatcher_.flush(loop_.now(), loop_.now());
        loop_.run_for(Duration(1s) / traffic.get_passes_per_second());
      });
    }
    return cpu_time + measure_cpu_time([this] {
             while (store_->get_sealed_through() <= samples_.back().time) loop_.run_for(250ms);
           });
  }

  Result<> check_samples() {
    // A lookup holds one address family.
    const bool is_ipv6 = samples_.back().input.is_ipv6();
    std::erase_if(samples_, [&](const Sample& sample) {
      return sample.input.is_ipv6() != is_ipv6 || sample.time < loop_.now() - kRetentionWindow;
    });
    std::set<uint32_t> found_indexes;
    for (const BucketResult& bucket : look_up_samples(0s)) {
      found_indexes.insert(bucket.matched_indexes.begin(), bucket.matched_indexes.end());
    }
    const size_t gap_count =
        store_->get_gaps(kDirection, samples_.front().time, loop_.now()).size();
    if (found_indexes.size() == samples_.size() && gap_count == 0) return {};
    return make_error(ErrorCode::kCorrupt, "found {} of {} recorded packets, with {} gaps",
                      found_indexes.size(), samples_.size(), gap_count);
  }

  // The absent packets keep their destinations, and only trials that reach a filter count.
  double measure_false_match_rate() {
    uint64_t number = 0;
    uint64_t trial_count = 0;
    uint64_t match_count = 0;
    while (trial_count < kFalseMatchTrialCount) {
      for (Sample& sample : samples_) make_absent(sample.input, number++);
      for (const BucketResult& bucket : look_up_samples(kBucketLifetime)) {
        trial_count += bucket.trial_count;
        match_count += bucket.matched_indexes.size();
      }
    }
    return static_cast<double>(match_count) / static_cast<double>(trial_count);
  }

  uint64_t get_stored_size() const { return disk_->get_written_size(); }

 private:
  void configure_role(ProbeRole role, const IpAddress& victim) {
    const wire::Prefix network = to_wire(make_prefix(victim, victim.is_ipv6 ? 48 : 22));
    network_.connect(manager_, probe_);
    wire::Envelope message;
    *message.mutable_probe_setup()->add_protected_prefixes() = network;
    const wire::Prefix own_prefix =
        to_wire(*parse_prefix(role == ProbeRole::kHosting ? "0.0.0.0/1" : "192.0.2.0/24"));
    *message.mutable_probe_setup()->add_protected_prefixes() = own_prefix;
    *message.mutable_probe_setup()->add_own_prefixes() =
        role == ProbeRole::kVictim ? network : own_prefix;
    message.mutable_probe_setup()->set_protected_space_id(1);
    answers_syns_ = role == ProbeRole::kVictim || role == ProbeRole::kHosting;
    network_.get_transport(manager_).send(probe_, message);
    if (role == ProbeRole::kWatching || role == ProbeRole::kVictim) {
      *message.mutable_lookup_request()->mutable_watch()->mutable_filter() =
          to_wire(TrafficFilter{{victim, victim.get_bit_count()}, wire::VECTOR_TCP_SYN});
      network_.get_transport(manager_).send(probe_, message);
    }
    loop_.run_for(2s);
  }

  void build_answer(const DigestInput& syn) {
    answer_batch_.packet_count = 1;
    answer_batch_.inputs[0] = build_digest_input(
        {.source = syn.get_destination(),
         .destination = syn.get_source(),
         .source_port = *syn.get_destination_port(),
         .destination_port = *syn.get_source_port(),
         .tcp_acknowledgment = load_big_u32(&syn.bytes[DigestInput::kUpperLayerOffset + 4]) + 1,
         .tcp_flags = kTcpFlagSyn | kTcpFlagAck});
  }

  std::vector<BucketResult> look_up_samples(Duration window) const {
    const wire::SampleBatch batch = encode_sample_batch(samples_, loop_.now(), window, window);
    return store_->look_up(kDirection, SampleBatchView::create(batch).value(), {loop_.now()})
        .buckets;
  }

  const NodeId manager_{{64512}, Role::kManager, "0"};
  const NodeId probe_{{64512}, Role::kProbe, "link"};
  SimulatedLoop loop_;
  SimulatedNetwork network_{loop_};
  std::shared_ptr<CountingFileSystem> disk_ = std::make_shared<CountingFileSystem>();
  std::unique_ptr<DigestStore> store_;
  ProbeService service_;
  PacketSink& sink_;
  FrameDispatcher dispatcher_;
  std::vector<Sample> samples_;
  bool answers_syns_ = false;
  PacketBatch answer_batch_;
};

}  // namespace

Result<IngestResult> run_probe_pipeline(const TrafficProfile& profile,
                                        const PipelineOptions& options, uint64_t seed) {
  TrafficGenerator traffic(profile, seed);
  ProbePipeline pipeline(profile, options, seed);
  const Duration cpu_time = pipeline.record_traffic(traffic, options.warms_free_pages);
  BIFROST_TRY(pipeline.check_samples());
  const double packet_count = profile.rate.pps * to_seconds(profile.duration);
  return IngestResult{packet_count / to_seconds(cpu_time) / 1e6,
                      8.0 * pipeline.get_stored_size() / packet_count,
                      pipeline.measure_false_match_rate()};
}

}  // namespace bifrost::bench
