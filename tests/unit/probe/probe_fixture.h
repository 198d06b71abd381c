// A ProbeService on a simulated loop and an in-memory disk, with one manager and synthetic flows.
#pragma once

#include <gtest/gtest.h>

#include <list>
#include <set>

#include "packet/packet_builder.h"
#include "probe/probe_service.h"
#include "tests/support/memory_file_system.h"
#include "tests/support/simulated_network.h"

namespace bifrost {

inline TrafficFilter make_filter(std::string_view destination,
                                 Vector vector = wire::VECTOR_TCP_SYN) {
  return {parse_prefix(destination).value(), vector};
}

inline PacketSpec make_spec(std::string_view destination, Vector vector = wire::VECTOR_TCP_SYN) {
  PacketSpec spec{.destination = parse_address(destination).value()};
  spec.source = spec.destination;
  apply_vector(vector, spec);
  return spec;
}

class ProbeTest : public testing::Test {
 protected:
  static constexpr std::string_view kVictim = "198.18.0.1";
  static constexpr Direction kIn = wire::DIRECTION_IN;
  static constexpr Direction kOut = wire::DIRECTION_OUT;

  struct Flow {
    PacketSpec spec;
    double pps = 0;
    Direction direction = kOut;
    uint32_t host_count = 1;  // Destinations, consecutive from that of `spec`.
    bool has_identical_packets = false;
    bool has_random_ports = false;
    uint32_t source_count = 1;   // That of `spec`, and others that are scattered.
    double answered_share = 0;   // Of the SYNs. Each then has a random source port.
    double completed_share = 0;  // Of the answered SYNs.
    Duration ack_delay = 40ms;
    double due_packet_count = 0;
  };

  void SetUp() override { start_probe(); }

  // Also restarts the probe after a crash.
  void start_probe(Duration downtime = 0s, Duration connection_delay = 0s) {
    network_.disconnect(manager_, probe_);
    service_.reset();
    store_.reset();
    loop_.run_for(downtime);
    probe_.name += "x";  // A transport's connection handlers cannot be removed.
    store_ = DigestStore::open(loop_, disk_, store_options_).value();
    service_.emplace(loop_, network_.get_transport(probe_), *store_, options_);
    sink_ = &service_->get_recorders().add_recorder(kDirections);
    last_drain_time_ = loop_.now();
    service_->get_recorders().add_drain_handler([this] { drain_flows(); });
    using wire::Envelope;
    for (const auto type :
         {Envelope::kLookupResponse, Envelope::kSampleResponse, Envelope::kEvidenceResponse,
          Envelope::kSummaryResponse, Envelope::kProbeStatus, Envelope::kFloodAlert}) {
      network_.get_transport(manager_).set_handler(
          type,
          [this, type](const NodeId&, Envelope& message) { received_[type].push_back(message); });
    }
    loop_.run_for(connection_delay);
    network_.connect(manager_, probe_);
    loop_.run_for(10ms);
    Envelope message;
    for (const auto* text : {"198.18.0.0/16", "2001:db8::/32"}) {
      const wire::Prefix prefix = to_wire(parse_prefix(text).value());
      *message.mutable_probe_setup()->add_own_prefixes() = prefix;
      *message.mutable_probe_setup()->add_protected_prefixes() = prefix;
    }
    send_message(message);
    loop_.run_for(2s);
  }

  // Call before start_probe().
  Flow& add_initial_flow(const Flow& flow) { return flows_.emplace_back(flow); }

  Flow& add_flow(const Flow& flow) {
    drain_flows();
    return flows_.emplace_back(flow);
  }

  void drain_flows() {
    if (is_input_stalled_) return;
    const double elapsed_s = to_seconds(loop_.now() - std::exchange(last_drain_time_, loop_.now()));
    for (Flow& flow : flows_) {
      flow.due_packet_count += flow.pps * elapsed_s;
      const auto count = size_t(flow.due_packet_count);
      flow.due_packet_count -= double(count);
      answer_syns(flow, record_packets(flow, count));
    }
    for (; !due_acks_.empty() && due_acks_.begin()->first <= loop_.now();
         due_acks_.erase(due_acks_.begin())) {
      record_samples(due_acks_.begin()->second.first, due_acks_.begin()->second.second);
    }
    sink_->mark_drained(loop_.now() - input_lag_);
  }

  // Reports that the input has lost `factor` - 1 times the `recorded_pps` of each direction.
  void run_overloaded(Duration duration, double recorded_pps, double factor) {
    constexpr Duration kInterval = 20ms;
    for (Duration elapsed{}; elapsed < duration; elapsed += kInterval) {
      loop_.run_for(kInterval);
      drain_flows();
      for (const Direction direction : kDirections) {
        sink_->report_lost_packets(direction, (factor - 1) * recorded_pps * to_seconds(kInterval));
        sink_->report_gap(direction, {wire::GAP_REASON_CAPTURE_DROPS, loop_.now() - kInterval,
                                      loop_.now(), 1 - 1 / factor});
      }
    }
  }

  // Returns the SYN-ACK for `syn`.
  static PacketSpec make_answer(const DigestInput& syn, uint32_t sequence) {
    return {.source = syn.get_destination(),
            .destination = syn.get_source(),
            .source_port = *syn.get_destination_port(),
            .destination_port = *syn.get_source_port(),
            .tcp_sequence = sequence,
            .tcp_acknowledgment = load_big_u32(&syn.bytes[DigestInput::kUpperLayerOffset + 4]) + 1,
            .tcp_flags = kTcpFlagSyn | kTcpFlagAck};
  }

  // Returns the ACK for the SYN-ACK `answer`.
  static PacketSpec make_ack(const PacketSpec& answer) {
    PacketSpec ack = make_answer(build_digest_input(answer), answer.tcp_acknowledgment);
    ack.tcp_flags = kTcpFlagAck;
    return ack;
  }

  void answer_syns(const Flow& flow, std::span<const Sample> syns) {
    if (flow.answered_share == 0) return;
    const auto is_drawn = [&](double share) {
      return loop_.generate_random() % 10'000 < share * 1e4;
    };
    std::vector<Sample> answers;
    std::vector<Sample> acks;
    for (const Sample& syn : syns) {
      if (!is_drawn(flow.answered_share)) continue;
      const PacketSpec answer = make_answer(syn.input, loop_.generate_random());
      answers.push_back({build_digest_input(answer)});
      if (is_drawn(flow.completed_share)) acks.push_back({build_digest_input(make_ack(answer))});
    }
    record_samples(answers, flow.direction == kOut ? kIn : kOut);
    due_acks_.emplace(loop_.now() + flow.ack_delay, std::pair(std::move(acks), flow.direction));
  }

  std::vector<Sample> generate_packets(const Flow& flow, size_t count) {
    std::vector<Sample> samples;
    for (size_t i = 0; i < count; ++i) {
      PacketSpec spec = flow.spec;
      if (!flow.has_identical_packets) spec.tcp_sequence = spec.identification = ++packet_number_;
      if (flow.has_random_ports || flow.answered_share > 0)
        spec.source_port = loop_.generate_random();
      uint8_t* host = &spec.destination.bytes[spec.destination.get_bytes().size() - 4];
      store_big_u32(host, load_big_u32(host) + loop_.generate_random() % flow.host_count);
      uint8_t* source = &spec.source.bytes[spec.destination.get_bytes().size() - 4];
      store_big_u32(source,
                    load_big_u32(source) + packet_number_ % flow.source_count * 2654435761U);
      samples.push_back({build_digest_input(spec), loop_.now()});
    }
    return samples;
  }

  void record_samples(std::span<const Sample> samples, Direction direction) {
    PacketBatch batch;
    batch.ttls.fill(60);
    for (const Sample& sample : samples) {
      batch.inputs[batch.packet_count++] = sample.input;
      if (batch.get_free_count() > 0 && &sample != &samples.back()) continue;
      sink_->record_packets(direction, batch);
      batch.clear();
    }
  }

  std::vector<Sample> record_packets(const Flow& flow, size_t count) {
    std::vector<Sample> samples = generate_packets(flow, count);
    record_samples(samples, flow.direction);
    return samples;
  }

  void send_message(const wire::Envelope& message) {
    ASSERT_TRUE(network_.get_transport(manager_).send(probe_, message));
  }

  wire::Envelope call_probe(const wire::Envelope& request, wire::Envelope::BodyCase response_type) {
    std::vector<wire::Envelope>& responses = received_[response_type];
    responses.clear();
    send_message(request);
    for (int i = 0; i < 20'000 && responses.empty(); ++i) loop_.run_for(1ms);
    return responses.at(0);
  }

  wire::Envelope build_lookup(std::span<const Sample> samples) {
    wire::Envelope message;
    wire::LookupRequest& request = *message.mutable_lookup_request();
    *request.mutable_reference() = to_wire(TimeEstimate{loop_.now()});
    *request.mutable_samples() = encode_sample_batch(samples, loop_.now(), 500ms, 0s);
    request.set_timeout_ms(500);
    return message;
  }

  // Returns the result of `direction`, which is empty if the response omits it.
  wire::DirectionResult look_up(std::span<const Sample> samples, Direction direction = kOut,
                                const std::optional<TrafficFilter>& filter = {}) {
    wire::Envelope message = build_lookup(samples);
    if (filter) {
      wire::Watch& watch = *message.mutable_lookup_request()->mutable_watch();
      *watch.mutable_filter() = to_wire(*filter);
    }
    const wire::LookupResponse response =
        call_probe(message, wire::Envelope::kLookupResponse).lookup_response();
    EXPECT_FALSE(response.is_busy());
    for (const wire::DirectionResult& result : response.results()) {
      if (result.direction() == direction) return result;
    }
    return {};
  }

  wire::RateReport watch_rates(const TrafficFilter& filter) {
    return look_up({}, kOut, filter).rates();
  }

  wire::SampleRequest make_sample_request(const TrafficFilter& filter, Duration max_age,
                                          Direction direction = kOut) {
    wire::SampleRequest request;
    *request.mutable_filter() = to_wire(filter);
    request.set_direction(direction);
    request.set_after_ns((loop_.now() - max_age).time_since_epoch().count());
    request.set_max_count(4096);
    request.set_max_handshake_count(4096);
    request.set_max_profile_count(512);
    request.set_max_verified_source_count(16);
    return request;
  }

  wire::SampleResponse call_sampler(const wire::SampleRequest& request) {
    wire::Envelope message;
    *message.mutable_sample_request() = request;
    return call_probe(message, wire::Envelope::kSampleResponse).sample_response();
  }

  static size_t count_matches(const wire::DirectionResult& result) {
    std::set<uint32_t> matched;
    for (const wire::BucketMatches& bucket : result.matches()) {
      const std::vector<uint32_t> indexes = decode_index_set(bucket.samples(), 1 << 14).value();
      matched.insert(indexes.begin(), indexes.end());
    }
    return matched.size();
  }

  static size_t count_unknown(const wire::DirectionResult& result) {
    return decode_index_set(result.unknown(), 1 << 14).value().size();
  }

  SimulatedLoop loop_;
  SimulatedNetwork network_{loop_};
  const NodeId manager_{Asn{64512}, Role::kManager, "0"};
  NodeId probe_{Asn{64512}, Role::kProbe, "a-victim"};
  std::shared_ptr<MemoryFileSystem> disk_ = std::make_shared<MemoryFileSystem>();
  // A SimulatedLoop accepts no posts from a sealing thread.
  DigestStoreOptions store_options_{.boot_id = "boot", .max_inline_seal_packet_count = SIZE_MAX};
  std::shared_ptr<MemoryFileSystem> rate_disk_ = std::make_shared<MemoryFileSystem>();
  ProbeOptions options_{.rate_file_system = rate_disk_};
  std::unique_ptr<DigestStore> store_;
  std::optional<ProbeService> service_;
  PacketSink* sink_ = nullptr;
  Duration input_lag_{};
  bool is_input_stalled_ = false;
  std::map<wire::Envelope::BodyCase, std::vector<wire::Envelope>> received_;
  const Flow syn_flow_{make_spec(kVictim)};

 private:
  std::list<Flow> flows_;
  std::multimap<TimePoint, std::pair<std::vector<Sample>, Direction>> due_acks_;
  TimePoint last_drain_time_;
  uint32_t packet_number_ = 0;
};

}  // namespace bifrost
