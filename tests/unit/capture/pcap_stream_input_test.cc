#include "capture/pcap_stream_input.h"

#include <arpa/inet.h>
#include <gmock/gmock.h>
#include <linux/sockios.h>
#include <sys/ioctl.h>

#include "capture/backlog_tracker.h"
#include "capture/mirror_delay_tracker.h"
#include "capture/sockets.h"
#include "tests/support/counter_watcher.h"
#include "tests/support/simulated_loop.h"
#include "tests/support/temporary_directory.h"
#include "tests/unit/capture/capture_builders.h"

namespace bifrost {
namespace {

using testing::IsEmpty;

// Uses loopback sockets and a simulated clock.
class PcapStreamInputTest : public testing::Test {
 protected:
  void SetUp() override { open_inputs({}); }

  void open_inputs(const PcapStreamOptions& options) {
    FileDescriptor socket = bind_socket({"127.0.0.1", 0}, SOCK_STREAM).value();
    port_ = get_local_endpoint(socket).port;
    const std::array<PacketSink*, 2> sinks = {&sink_, &sink_};
    inputs_ = create_pcap_stream_inputs(std::move(socket), options, clock_, sinks).value();
  }

  FileDescriptor open_stream(const std::string& bytes) const {
    FileDescriptor client(socket(AF_INET, SOCK_STREAM, 0));
    const sockaddr_in address{AF_INET, htons(port_), {htonl(INADDR_LOOPBACK)}};
    EXPECT_EQ(connect(client.get(), reinterpret_cast<const sockaddr*>(&address), sizeof(address)),
              0);
    send_bytes(client, bytes);
    return client;
  }

  static void send_bytes(const FileDescriptor& client, const std::string& bytes) {
    EXPECT_EQ(send(client.get(), bytes.data(), bytes.size(), MSG_NOSIGNAL), bytes.size());
  }

  void drain_until(const std::function<bool()>& condition) {
    clock_.run_for(10ms);
    const TimePoint deadline = SystemClock().now() + 30s;
    do {
      for (const auto& input : inputs_) input->drain();
      ASSERT_LT(SystemClock().now(), deadline);
    } while (!condition());
  }

  void drain_packets(size_t total_count) {
    drain_until([&] { return packets_.size() == total_count; });
  }

  // Ends the stream and drains until the input has closed it.
  void close_stream(const FileDescriptor& client) {
    shutdown(client.get(), SHUT_WR);
    char byte = 0;
    drain_until([&] { return recv(client.get(), &byte, 1, MSG_DONTWAIT) == 0 || errno != EAGAIN; });
  }

  bool is_covered() {
    drain_until([] { return true; });
    gaps_.clear();
    drain_until([] { return true; });
    return gaps_.empty() && sink_.drained_through == clock_.now();
  }

  SimulatedLoop clock_;
  RecordingSink sink_;
  std::vector<DigestInput>& packets_ = sink_.packets[wire::DIRECTION_IN];
  std::vector<CoverageGap>& gaps_ = sink_.gaps[wire::DIRECTION_IN];
  uint16_t port_ = 0;
  std::vector<std::unique_ptr<CaptureInput>> inputs_;
};

TEST_F(PcapStreamInputTest, IsCoveredOnlyWhileAStreamHasSentItsHeader) {
  const FileDescriptor client = open_stream("");
  EXPECT_FALSE(is_covered());
  const std::string file = build_pcap_file(2);
  send_bytes(client, file.substr(0, file.size() - 30));
  drain_packets(1);
  send_bytes(client, file.substr(file.size() - 30));
  drain_packets(2);
  EXPECT_EQ(packets_[1], build_digest_input(make_syn(1)));
  EXPECT_TRUE(is_covered());
  close_stream(client);
  EXPECT_FALSE(is_covered());
}

TEST_F(PcapStreamInputTest, LossesThatPcapngReportsAreGaps) {
  const std::string frame = build_frame(make_syn(1));
  PcapngBuilder builder;
  builder.add_section(true);
  builder.add_interface(1);
  const FileDescriptor client = open_stream("");
  const auto send_with_packet = [&](uint64_t time_us, const std::string& options = "") {
    gaps_.clear();
    builder.add_packet(0, time_us, frame, options);
    send_bytes(client, std::exchange(builder.file, {}));
    drain_packets(packets_.size() + 1);
  };
  const auto add_statistics = [&](uint64_t time_us, size_t system_drop_total) {
    builder.add_block(5, builder.encode({0, 0, time_us}) +
                             builder.encode_option(7, builder.encode({0, system_drop_total})));
  };
  const auto is_one_gap = [&](Duration duration, double lost_fraction) {
    return testing::ElementsAre(CoverageGap{wire::GAP_REASON_CAPTURE_DROPS,
                                            clock_.now() - 10ms - duration, clock_.now(),
                                            lost_fraction});
  };
  add_statistics(1'000'000, 0);
  send_with_packet(1'000'000);

  send_with_packet(3'000'000, builder.encode_option(4, builder.encode({0, 3})));
  EXPECT_THAT(gaps_, is_one_gap(2s, 0.75));

  add_statistics(6'000'000, 3);
  send_with_packet(6'000'000);
  EXPECT_THAT(gaps_, is_one_gap(5s, 0.5));

  add_statistics(7'000'000, 3);
  send_with_packet(7'000'000, builder.encode_option(4, builder.encode({0, 0})));
  EXPECT_THAT(gaps_, IsEmpty());

  builder.add_packet(0, 7'000'000, frame, builder.encode_option(2, builder.encode({1 << 11})));
  send_with_packet(7'000'000);
  EXPECT_THAT(gaps_, is_one_gap(0s, 0.5));
}

TEST_F(PcapStreamInputTest, BufferedBytesAreRecordedInOrderAndDelayTheProgress) {
  constexpr size_t kPacketCount = 30'000;  // Two drains' worth, which the kernel's buffer holds.
  const std::string header = build_pcap_file(0);
  const std::string records = build_pcap_file(kPacketCount).substr(header.size());
  for (const size_t ring_bytes : {512 << 10, 8 << 20}) {  // The first one fills.
    for (const bool ends_early : {false, true}) {
      packets_.clear();
      open_inputs({.ring_bytes = ring_bytes});
      const FileDescriptor client = open_stream(header);
      ASSERT_TRUE(is_covered());
      send_bytes(client, records);
      const TimePoint deadline = SystemClock().now() + 30s;
      for (int unsent_count = 1; unsent_count > 0; ioctl(client.get(), SIOCOUTQ, &unsent_count))
        ASSERT_LT(SystemClock().now(), deadline);
      clock_.run_for(10ms);
      const auto reader = std::ranges::find_if(inputs_, [&](const auto& input) {
        input->drain();
        return !packets_.empty();
      });
      ASSERT_NE(reader, inputs_.end());
      EXPECT_LT(packets_.size(), kPacketCount);
      EXPECT_LT(sink_.drained_through, clock_.now());
      if (ends_early) {
        close_stream(client);
      } else {
        drain_packets(kPacketCount);
        EXPECT_THAT(gaps_, IsEmpty());
        EXPECT_TRUE(is_covered());
      }
      ASSERT_EQ(packets_.size(), kPacketCount);
      for (size_t index = 0; index < kPacketCount; ++index)
        ASSERT_EQ(packets_[index], build_digest_input(make_syn(index)));
    }
  }
}

TEST_F(PcapStreamInputTest, ExtraStreamsCauseNoGap) {
  const FileDescriptor feed = open_stream(build_pcap_file(1));
  drain_packets(1);
  ASSERT_TRUE(is_covered());
  close_stream(open_stream(build_pcap_file(500)));
  close_stream(open_stream("GET / HTTP/1.1\r\n\r\n"));
  EXPECT_EQ(packets_.size(), 501);
  EXPECT_THAT(gaps_, IsEmpty());
}

TEST_F(PcapStreamInputTest, CorruptStreamKeepsItsEarlierPacketsAndCausesAShortGap) {
  const FileDescriptor feed = open_stream(build_pcap_file(1));
  drain_packets(1);
  for (const size_t garbage_size : {5, 100}) {
    ASSERT_TRUE(is_covered());
    close_stream(open_stream(build_pcap_file(3) + std::string(garbage_size, '\xff')));
    EXPECT_EQ(gaps_.size(), 1);
  }
  EXPECT_EQ(packets_.size(), 7);
  EXPECT_TRUE(is_covered());
}

TEST_F(PcapStreamInputTest, EndOfOneLastingStreamIsAGapUntilItIsReplaced) {
  const FileDescriptor feed = open_stream(build_pcap_file(1));
  FileDescriptor second_feed = open_stream(build_pcap_file(1));
  drain_packets(2);
  clock_.run_for(1min);
  for (const std::string& remainder : {std::string(), std::string(5, '\xff')}) {
    ASSERT_TRUE(is_covered());
    send_bytes(second_feed, remainder);
    close_stream(second_feed);
    clock_.run_for(1min);
    EXPECT_FALSE(is_covered());
    second_feed = open_stream(build_pcap_file(1));
    drain_packets(packets_.size() + 1);
  }
  EXPECT_TRUE(is_covered());
}

TEST_F(PcapStreamInputTest, RestartedInputExpectsItsEarlierStreams) {
  const TemporaryDirectory directory;
  const PcapStreamOptions options{.stream_count_path = directory.get_path() / "streams"};
  const auto restart_with_streams = [&](size_t count) {
    inputs_.clear();
    open_inputs(options);
    std::vector<FileDescriptor> feeds(count);
    for (FileDescriptor& feed : feeds) feed = open_stream(build_pcap_file(1));
    drain_packets(packets_.size() + count);
    clock_.run_for(1min);
    return is_covered();
  };
  EXPECT_TRUE(restart_with_streams(2));
  EXPECT_TRUE(restart_with_streams(2));
  EXPECT_FALSE(restart_with_streams(1));
  EXPECT_TRUE(restart_with_streams(1));
}

TEST_F(PcapStreamInputTest, FailedWriteOfTheStreamCountIsRepeated) {
  const TemporaryDirectory directory;
  const std::filesystem::path path = directory.get_path() / "missing" / "streams";
  inputs_.clear();
  open_inputs({.stream_count_path = path});
  const std::array feeds = {open_stream(build_pcap_file(1)), open_stream(build_pcap_file(1))};
  drain_packets(2);
  const auto drain_for_minutes = [&] {
    for (int minute = 0; minute < 20; ++minute) {
      clock_.run_for(1min);
      ASSERT_TRUE(is_covered());
    }
  };
  drain_for_minutes();
  std::filesystem::create_directory(path.parent_path());
  drain_for_minutes();
  inputs_.clear();
  EXPECT_EQ(read_file(path).value_or(""), "2");
}

TEST_F(PcapStreamInputTest, StreamThatIsReplacedBeforeItEndsCausesNoGap) {
  const FileDescriptor feed = open_stream(build_pcap_file(1));
  drain_packets(1);
  clock_.run_for(1min);
  const FileDescriptor successor = open_stream(build_pcap_file(1));
  drain_packets(2);
  close_stream(feed);
  EXPECT_TRUE(is_covered());
}

TEST_F(PcapStreamInputTest, LatePacketsAreAGapFromWhenTheyWereDue) {
  const FileDescriptor feed = open_stream(build_pcap_file(0));
  const auto send_packets = [&](const std::vector<TimePoint>& capture_times) {
    std::string records;
    for (const TimePoint time : capture_times) {
      append_pcap_record(records, to_byte_span(build_frame(make_syn(1))),
                         WallTime(time.time_since_epoch() + 1000h));
    }
    send_bytes(feed, records);
    drain_packets(packets_.size() + capture_times.size());
  };
  send_packets({clock_.now()});
  ASSERT_TRUE(is_covered());

  const TimePoint unread_time = clock_.now();
  clock_.run_for(8s);  // Only the reader is late.
  send_packets({unread_time});
  EXPECT_THAT(gaps_, IsEmpty());

  const TimePoint held_time = clock_.now();
  clock_.run_for(8s);
  ASSERT_TRUE(is_covered());
  send_packets({held_time, clock_.now()});
  ASSERT_EQ(gaps_.size(), 1);
  EXPECT_LT(std::chrono::abs(gaps_[0].start - held_time), 50ms);
  EXPECT_EQ(gaps_[0].end, clock_.now());
  gaps_.clear();
  send_packets({clock_.now()});
  EXPECT_THAT(gaps_, IsEmpty());
}

TEST(MirrorDelayTracker, DelayIsReportedForAsLongAsItLasts) {
  MirrorDelayTracker tracker;
  for (Duration time{}; time < 10min; time += 1s) {
    const TimePoint arrival_time(time + (time < 1min ? 0s : 8s));
    const FrameTimes times{WallTime(time), WallTime(time), arrival_time, arrival_time,
                           WallTime(arrival_time.time_since_epoch())};
    ASSERT_EQ(tracker.add_frames(times, 300ms).has_value(), time >= 1min);
  }
}

// Returns whether the frames are late a minute after the sender's clock lost 1 s at chrony's
// default rate. `initial_offset` is its lead over the probe's clock before that.
bool is_late_after_slew(Duration initial_offset, Duration latency = 0s) {
  MirrorDelayTracker tracker;
  bool is_late = false;
  for (Duration time{}; time < 2min; time += 100ms) {
    const WallTime capture_time(time + initial_offset - latency -
                                std::clamp<Duration>((time - 48s) / 12, 0s, 1s));
    const FrameTimes times{capture_time, capture_time, TimePoint(time), TimePoint(time),
                           WallTime(time)};
    is_late = tracker.add_frames(times, 300ms).has_value();
  }
  return is_late;
}

TEST(MirrorDelayTracker, CorrectionOfTheSendersClockIsNoLastingDelay) {
  EXPECT_FALSE(is_late_after_slew(1s));
  EXPECT_FALSE(is_late_after_slew(1s, 70ms));
}

// The frames equal those of a correct clock and a delay that grows to 1 s, which must be a gap.
TEST(MirrorDelayTracker, SlewAwayFromTheProbesClockIsADelay) {
  EXPECT_TRUE(is_late_after_slew(0s));
}

TEST(MirrorDelayTracker, SlowlyGrowingDelayKeepsItsReference) {
  MirrorDelayTracker tracker;
  bool is_late = false;
  for (Duration time{}; time <= 17s; time += 100ms) {
    const WallTime capture_time(time - time / 50);
    is_late = tracker
                  .add_frames({capture_time, capture_time, TimePoint(time), TimePoint(time),
                               WallTime(time)},
                              300ms)
                  .has_value();
  }
  EXPECT_TRUE(is_late);
}

TEST(MirrorDelayTracker, ClockDriftAndReplaysAreNoDelay) {
  // Each maps the arrival time to a capture time.
  const std::vector<std::function<Duration(Duration)>> clocks = {
      [](Duration time) { return time - time / 2000; }, [](Duration time) { return 3 * time; },
      [](Duration) { return 0s; }, [](Duration time) { return time % 5s; }};
  for (const auto& get_capture_time : clocks) {
    MirrorDelayTracker tracker;
    for (Duration time{}; time < 1h; time += 1s) {
      const WallTime capture_time(get_capture_time(time));
      ASSERT_FALSE(
          tracker.add_frames({capture_time, capture_time, TimePoint(time), TimePoint(time)}, 50ms));
    }
  }
}

TEST_F(PcapStreamInputTest, StreamInAnUnreadableFormatCausesAGap) {
  const FileDescriptor feed = open_stream(build_pcap_file(1));
  drain_packets(1);
  ASSERT_TRUE(is_covered());
  close_stream(open_stream("\x1f\x8b\x08 compressed packets"));
  EXPECT_EQ(gaps_.size(), 1);
}

TEST_F(PcapStreamInputTest, IdleConnectionsDoNotExcludeAStream) {
  const FileDescriptor feed = open_stream(build_pcap_file(1));
  std::vector<FileDescriptor> idle_clients(200);
  for (FileDescriptor& client : idle_clients) {
    client = open_stream("");
    drain_packets(1);
  }
  const FileDescriptor late_feed = open_stream(build_pcap_file(5));
  drain_packets(6);
  send_bytes(feed, build_pcap_file(1).substr(build_pcap_file(0).size()));
  drain_packets(7);
  EXPECT_TRUE(is_covered());
}

TEST_F(PcapStreamInputTest, RefusedStreamIsAGapUntilASlotIsFree) {
  const CounterWatcher refused_streams("probe_refused_streams_total");
  std::vector<FileDescriptor> feeds(128);
  for (FileDescriptor& feed : feeds) {
    feed = open_stream(build_pcap_file(1));
    drain_packets(packets_.size() + 1);
  }
  ASSERT_TRUE(is_covered());
  const FileDescriptor refused = open_stream(build_pcap_file(0));
  drain_until([&] { return refused_streams.get_increase() == 1; });
  clock_.run_for(1min);
  EXPECT_FALSE(is_covered());
  close_stream(feeds.front());
  feeds.front() = open_stream(build_pcap_file(1));
  drain_packets(packets_.size() + 1);
  EXPECT_TRUE(is_covered());
}

constexpr TimePoint kStart{1h};
constexpr size_t kSenderBufferBytes = 1 << 20;

std::optional<CoverageGap> record_read(BacklogTracker& tracker, Duration time, size_t byte_count,
                                       bool was_full = true) {
  return tracker.record_reads({kStart + time, kStart + time, byte_count, was_full});
}

TEST(BacklogTracker, LongPauseThatTheReceiveBufferAbsorbsIsNoGap) {
  BacklogTracker tracker(kStart, kSenderBufferBytes);
  EXPECT_FALSE(record_read(tracker, 30s, 2 * kSenderBufferBytes, false));
  EXPECT_EQ(tracker.get_drained_through(), kStart + 30s);
}

TEST(BacklogTracker, ReaderThatNeverEmptiesTheSocketStillAdvances) {
  BacklogTracker tracker(kStart, kSenderBufferBytes);
  for (TimePoint time = kStart; time < kStart + 10s; time += 10ms) {
    ASSERT_FALSE(tracker.record_reads({time, time, 1'000'000, false, 2'000'000}));
    ASSERT_GE(tracker.get_drained_through(), time - 50ms);
    ASSERT_LE(tracker.get_drained_through(), std::max(kStart, time - 20ms));
  }
}

TEST(BacklogTracker, LateReaderWaitsForTheSenderToResume) {
  BacklogTracker tracker(kStart, kSenderBufferBytes);
  EXPECT_FALSE(record_read(tracker, 2s, 100'000));
  EXPECT_EQ(tracker.get_drained_through(), kStart);
  EXPECT_FALSE(record_read(tracker, 2100ms, 500'000));
  EXPECT_EQ(tracker.get_drained_through(), kStart + 2100ms);
}

TEST(BacklogTracker, BacklogBeyondTheSendersBufferIsAGapFromItsStart) {
  BacklogTracker tracker(kStart, kSenderBufferBytes);
  EXPECT_FALSE(record_read(tracker, 1s, 100'000));
  EXPECT_EQ(record_read(tracker, 1001ms, kSenderBufferBytes),
            (CoverageGap{wire::GAP_REASON_STALLED, kStart, kStart + 1001ms}));
  EXPECT_TRUE(record_read(tracker, 1100ms, 0));
  EXPECT_FALSE(record_read(tracker, 1200ms, 0));
}

TEST(BacklogTracker, LongBlockIsAGapButAPromptBurstIsNot) {
  BacklogTracker tracker(kStart, kSenderBufferBytes);
  EXPECT_FALSE(record_read(tracker, 20ms, 4 * kSenderBufferBytes));
  EXPECT_TRUE(record_read(tracker, 6s, 100'000));
}

TEST_F(PcapStreamInputTest, AcceptsOnlyListedSenders) {
  const CounterWatcher refused_streams("probe_refused_streams_total");
  open_inputs({.senders = {*parse_prefix("127.0.0.2")}});
  const FileDescriptor refused = open_stream(build_pcap_file(1));
  char byte = 0;
  drain_until([&] { return recv(refused.get(), &byte, 1, MSG_DONTWAIT) == 0 || errno != EAGAIN; });
  EXPECT_FALSE(is_covered());

  open_inputs({.senders = {*parse_prefix("127.0.0.1")}});
  const FileDescriptor accepted = open_stream(build_pcap_file(1));
  drain_until([&] { return is_covered(); });
  EXPECT_EQ(refused_streams.get_increase(), 1);
}

}  // namespace
}  // namespace bifrost
