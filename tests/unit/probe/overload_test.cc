// The real ring reader and ProbeService, with a capture thread that gets too little CPU time.
#include <gtest/gtest.h>

#include <deque>

#include "capture/ring_input.h"
#include "tests/unit/probe/probe_fixture.h"

namespace bifrost {
namespace {

constexpr Duration kBlockDuration = 4ms;
constexpr uint16_t kClientWindow = 1;

struct Overload {
  double factor = 1;  // Offered packets per recorded one.
  Duration pause{};   // The thread runs for an instant after each.
  Duration round_trip_time{};
};

void PrintTo(const Overload& overload, std::ostream* stream) {  // NOLINT(*-identifier-naming)
  *stream << overload.factor << "x/" << to_milliseconds(overload.pause) << "ms/"
          << to_milliseconds(overload.round_trip_time) << "ms";
}

// A ring that gets one block per kBlockDuration. `dispatch_block` supplies the frames of those that
// are read.
class SimulatedRing final : public FrameRing, public RingSource {
 public:
  static constexpr size_t kCapacity = 1024;

  struct Callbacks {
    std::function<uint32_t(int64_t number)> count_frames;
    std::function<void(int64_t number, FrameDispatcher&)> dispatch_block;
    std::function<void()> on_interface_check;
  };

  SimulatedRing(const Clock& clock, Callbacks callbacks)
      : clock_(clock), callbacks_(std::move(callbacks)), next_number_(get_open_number()) {}

  std::optional<uint32_t> consume_block(FrameDispatcher& dispatcher) override {
    if (count_ready_blocks() == 0) return std::nullopt;
    callbacks_.dispatch_block(numbers_.front(), dispatcher);
    return skip_block();
  }
  bool consume_open_block(FrameDispatcher& /*dispatcher*/) override { return false; }
  size_t count_ready_blocks() const override {
    for (; next_number_ < get_open_number(); ++next_number_) {
      statistics_.packet_count += callbacks_.count_frames(next_number_);
      if (numbers_.size() < kCapacity) {
        numbers_.push_back(next_number_);
      } else {
        statistics_.drop_count += callbacks_.count_frames(next_number_);
      }
    }
    return numbers_.size();
  }
  uint32_t skip_block() override {
    const int64_t number = numbers_.front();
    numbers_.pop_front();
    return callbacks_.count_frames(number);
  }
  Statistics take_statistics() override { return std::exchange(statistics_, {}); }

  std::vector<FrameRing*> list_rings() override { return {this}; }
  bool take_carrier_loss() override { return false; }
  Result<> check_interface() override {
    callbacks_.on_interface_check();
    return {};
  }

 private:
  int64_t get_open_number() const { return clock_.now().time_since_epoch() / kBlockDuration; }

  const Clock& clock_;
  Callbacks callbacks_;
  mutable int64_t next_number_;
  mutable std::deque<int64_t> numbers_;
  mutable Statistics statistics_;
};

// Each block has one client's handshake, and from `flood_start_` on answered SYNs of a flood.
class OverloadTest : public ProbeTest, public testing::WithParamInterface<Overload> {
 protected:
  static constexpr uint32_t kFloodSynsPerBlock = 120;
  static constexpr double kClientPps = 1s / kBlockDuration;
  static constexpr double kFloodPps = kFloodSynsPerBlock * kClientPps;

  struct Outcomes {
    double client_complete_count = 0;
    double client_incomplete_count = 0;
    double flood_incomplete_count = 0;
  };

  void SetUp() override {
    ProbeTest::SetUp();
    const auto open_ring = [this](const FileDescriptor&) -> Result<std::unique_ptr<RingSource>> {
      return std::make_unique<SimulatedRing>(
          loop_, SimulatedRing::Callbacks{
                     [this](int64_t number) { return 3 + 2 * count_flood_syns(number); },
                     std::bind_front(&OverloadTest::dispatch_block, this),
                     [this] { on_interface_check_(); }});
    };
    input_ = create_ring_input(
                 "ring", {.direction_rule = DirectionRule::kHost, .offloads = OffloadState::kOff},
                 open_ring, loop_, service_->add_recorder(kDirections), 1)
                 .value();
    run_reader(6s);
    flood_start_ = loop_.now().time_since_epoch() / kBlockDuration;
  }

  uint32_t count_flood_syns(int64_t number) const {
    return number >= flood_start_ ? kFloodSynsPerBlock : 0;
  }

  // The index 0 is the client's.
  static PacketSpec make_block_syn(int64_t number, uint32_t index) {
    PacketSpec syn = make_spec(kVictim);
    store_big_u32(syn.source.bytes.data(), 0x64000000 + uint32_t(number) * 256 + index);
    if (index == 0) syn.tcp_window = kClientWindow;
    return syn;
  }

  void dispatch_block(int64_t number, FrameDispatcher& dispatcher) {
    // The event loop runs while the thread waits for the CPU time that this block takes.
    if (number >= flood_start_) {
      for (cpu_credit_ -= GetParam().factor * kBlockDuration; cpu_credit_ < 0s;
           cpu_credit_ += GetParam().pause) {
        loop_.run_for(GetParam().pause);
      }
    }
    const auto dispatch_packet = [&](const PacketSpec& spec, bool is_outbound) {
      const std::string frame = build_frame(spec);
      const FlaggedFrame flagged{to_byte_span(frame), {.is_sent_by_host = is_outbound}};
      dispatcher.dispatch_frames({&flagged, 1}, LinkType::kEthernet);
    };
    for (uint32_t index = 0; index <= count_flood_syns(number); ++index) {
      const PacketSpec syn = make_block_syn(number, index);
      dispatch_packet(syn, true);
      dispatch_packet(make_answer(build_digest_input(syn), 1000), false);
    }
    const PacketSpec earlier_syn =
        make_block_syn(number - GetParam().round_trip_time / kBlockDuration, 0);
    dispatch_packet(make_ack(make_answer(build_digest_input(earlier_syn), 1000)), true);
  }

  void run_reader(Duration duration) {
    for (const TimePoint end = loop_.now() + duration; loop_.now() < end;) {
      const TimePoint start = loop_.now();
      input_->drain();
      if (loop_.now() == start) loop_.run_for(kBlockDuration);
    }
  }

  wire::SampleResponse request_samples(Duration max_age) {
    return call_sampler(make_sample_request(make_filter("198.18.0.1/32"), max_age));
  }

  static Outcomes count_outcomes(const wire::HandshakeReport& report) {
    const SampleBatchView syns = SampleBatchView::create(report.samples()).value();
    const std::vector<uint32_t> completed =
        decode_index_set(report.completed(), syns.size()).value();
    Outcomes outcomes{double(completed.size())};
    for (uint32_t index = 0; index < syns.size(); ++index) {
      if (std::ranges::binary_search(completed, index)) continue;
      ++(syns.get_input(index).get_tcp_window() == kClientWindow ? outcomes.client_incomplete_count
                                                                 : outcomes.flood_incomplete_count);
    }
    return outcomes;
  }

  std::unique_ptr<CaptureInput> input_;
  std::function<void()> on_interface_check_ = [] {};
  int64_t flood_start_ = INT64_MAX;
  std::chrono::duration<double> cpu_credit_{};
};

// A link is a flood if over 20% of its handshakes fail, by 3 standard deviations.
TEST_P(OverloadTest, FloodOutweighsTheClientsFromBeforeIt) {
  run_reader(4s);
  const Outcomes outcomes = count_outcomes(request_samples(6s).handshakes());
  const double count = outcomes.flood_incomplete_count + outcomes.client_complete_count;
  EXPECT_GE(outcomes.flood_incomplete_count, 10);
  EXPECT_GT(outcomes.flood_incomplete_count, 0.2 * count + 3 * std::sqrt(0.16 * count));
}

TEST_P(OverloadTest, LostAcksDoNotFailTheClients) {
  run_reader(20s);
  const Outcomes outcomes = count_outcomes(request_samples(18s).handshakes());
  EXPECT_GT(outcomes.client_complete_count, 0);
  EXPECT_LE(outcomes.client_incomplete_count, 0.2 * outcomes.client_complete_count + 1);
}

TEST_P(OverloadTest, RateOutlastsASecondWithoutAnyRead) {
  run_reader(2s);
  request_samples(1s);
  run_reader(3s);
  loop_.run_for(1s);
  EXPECT_NEAR(request_samples(1s).rates().offered_pps() / (kFloodPps + kClientPps), 1, 0.1);
}

TEST_P(OverloadTest, RateOutlastsSeveralSecondsWithoutAnyRead) {
  run_reader(2s);
  request_samples(1s);
  run_reader(3s);
  loop_.run_for(4s);
  EXPECT_NEAR(request_samples(1s).rates().offered_pps() / (kFloodPps + kClientPps), 1, 0.1);
}

TEST_P(OverloadTest, RatesIncludeTheSkippedPackets) {
  run_reader(2s);
  request_samples(1s);  // Starts a watch.
  for (int count = 0; count < 20; ++count) {
    run_reader(500ms);
    const wire::RateReport rates = request_samples(1s).rates();
    EXPECT_NEAR(rates.offered_pps() / (kFloodPps + kClientPps), 1, 0.1) << count;
    EXPECT_LT(rates.peak_pps() / (kFloodPps + kClientPps), 1.1) << count;
  }
}

TEST_P(OverloadTest, RatesAreRightWhileTheReaderPausesWithinADrain) {
  run_reader(2s);
  request_samples(1s);
  run_reader(2s);
  int drain_count = 0;
  on_interface_check_ = [&] {
    if (++drain_count % 8 != 0) return;
    for (int count = 0; count < 2; ++count) {
      loop_.run_for(150ms);
      EXPECT_NEAR(request_samples(1s).rates().offered_pps() / (kFloodPps + kClientPps), 1, 0.1);
    }
  };
  run_reader(15s);
}

TEST_P(OverloadTest, RatesAreRightAfterASecondWithoutAnyRead) {
  run_reader(2s);
  request_samples(1s);
  run_reader(3s);
  loop_.run_for(1500ms);
  for (int count = 0; count < 8; ++count) {
    run_reader(250ms);
    EXPECT_NEAR(request_samples(1s).rates().offered_pps() / (kFloodPps + kClientPps), 1, 0.1)
        << count;
  }
}

INSTANTIATE_TEST_SUITE_P(Factors, OverloadTest,
                         testing::Values(Overload{2, 1ms, 40ms}, Overload{4, 60ms, 0ms},
                                         Overload{4, 250ms, 40ms}, Overload{10, 1ms, 0ms},
                                         Overload{10, 60ms, 0ms}, Overload{10, 60ms, 40ms}));

}  // namespace
}  // namespace bifrost
