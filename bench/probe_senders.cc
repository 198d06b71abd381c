#include "bench/probe_senders.h"

#include <arpa/inet.h>
#include <linux/if_packet.h>
#include <net/if.h>
#include <sys/ioctl.h>

#include <random>

#include "bench/benchmark.h"
#include "capture/sockets.h"
#include "common/protocol_limits.h"
#include "packet/packet_builder.h"

namespace bifrost::bench {
namespace {

constexpr size_t kChunkPacketCount = 896;  // Their records fill one loopback TCP segment.
constexpr size_t kRecordHeaderSize = 16;
constexpr size_t kFrameSize = 60;
constexpr size_t kSequenceOffset = 38;

// Packets that are sent repeatedly, each time with new TCP sequence numbers.
class Chunk {
 public:
  explicit Chunk(size_t thread_index) {
    std::mt19937 random(thread_index);
    for (size_t index = 0; index < kChunkPacketCount; ++index) {
      PacketSpec spec{.destination = kProbeVictim, .source_port = uint16_t(1024 + thread_index)};
      store_big_u32(spec.source.bytes.data(), random());
      if (random() % 10 == 0) {
        const uint16_t host = random();
        store_big_u16(&spec.destination.bytes[2], host >> random() % 16);
      }
      std::string frame = build_frame(spec);
      frame.resize(kFrameSize);
      append_pcap_record(records_, to_byte_span(frame), {});
    }
    for (size_t index = 0; index < kChunkPacketCount; ++index) {
      vectors_[index] = {get_frame(index), kFrameSize};
      messages_[index] = {{.msg_iov = &vectors_[index], .msg_iovlen = 1}};
    }
  }

  void set_sequences(uint32_t first) {
    for (size_t index = 0; index < kChunkPacketCount; ++index) {
      store_big_u32(get_frame(index) + kSequenceOffset, first + index);
    }
  }
  bool send_records(int socket) const {
    return send(socket, records_.data(), records_.size(), MSG_NOSIGNAL) == std::ssize(records_);
  }
  bool send_frames(int socket) {
    return sendmmsg(socket, messages_.data(), kChunkPacketCount, 0) == kChunkPacketCount;
  }
  // Sends variants of the frame at `index`.
  bool generate_frames(const XdpGenerator& generator, size_t index, uint32_t sequence) {
    store_big_u32(get_frame(index) + kSequenceOffset, sequence);
    return generator.send_frames({get_frame(index), kFrameSize}, kChunkPacketCount);
  }
  DigestInput get_input(size_t index) {
    return parse_packet({get_frame(index), kFrameSize}, LinkType::kEthernet)->input;
  }

 private:
  uint8_t* get_frame(size_t index) {
    return reinterpret_cast<uint8_t*>(
        &records_[index * (kRecordHeaderSize + kFrameSize) + kRecordHeaderSize]);
  }

  std::string records_;
  std::array<iovec, kChunkPacketCount> vectors_;
  std::array<mmsghdr, kChunkPacketCount> messages_;
};

Result<FileDescriptor> open_stream(const Endpoint& feed) {
  FileDescriptor stream(socket(AF_INET, SOCK_STREAM | SOCK_CLOEXEC, 0));
  BIFROST_TRY(set_socket_option(stream, SOL_SOCKET, SO_SNDTIMEO, "SO_SNDTIMEO", timeval{10, 0}));
  const sockaddr_in address{AF_INET, htons(feed.port), {htonl(INADDR_LOOPBACK)}};
  std::string header;
  append_pcap_header(header);
  if (connect(stream.get(), reinterpret_cast<const sockaddr*>(&address), sizeof(address)) != 0 ||
      send(stream.get(), header.data(), header.size(), MSG_NOSIGNAL) < 0) {
    return make_system_error("connect to", to_string(feed));
  }
  return stream;
}

Result<FileDescriptor> open_packet_socket() {
  FileDescriptor sender(socket(AF_PACKET, SOCK_RAW | SOCK_CLOEXEC, 0));
  const sockaddr_ll address{.sll_family = AF_PACKET, .sll_ifindex = int(if_nametoindex("lo"))};
  if (bind(sender.get(), reinterpret_cast<const sockaddr*>(&address), sizeof(address)) != 0) {
    return make_system_error("bind a packet socket to", "lo");
  }
  // The probe then sees each frame only on reception, as on a mirror port.
  BIFROST_TRY(set_socket_option(sender, SOL_PACKET, PACKET_QDISC_BYPASS, "PACKET_QDISC_BYPASS", 1));
  return sender;
}

}  // namespace

Result<> ProbeSenders::start_threads(const std::optional<Endpoint>& feed, size_t thread_count,
                                     PacketRate rate, TimePoint start, TimePoint end) {
  for (size_t index = 0; index < thread_count; ++index) {
    BIFROST_ASSIGN(sockets_.emplace_back(), feed ? open_stream(*feed) : open_packet_socket());
    threads_.emplace_back(&ProbeSenders::send_packets, this, sockets_.back().get(),
                          feed.has_value(), index, rate * (1.0 / double(thread_count)), start, end);
  }
  return {};
}

void ProbeSenders::send_packets(int socket, bool is_stream, size_t thread_index, PacketRate rate,
                                TimePoint start, TimePoint end) {
  const SystemClock clock;
  Chunk chunk(thread_index);
  const std::vector<int> cpus = list_thread_cpus();
  if (generator_) set_thread_cpus({&cpus[thread_index % cpus.size()], 1});
  for (uint64_t chunk_count = 0;; ++chunk_count) {
    const uint64_t sent_count = chunk_count * kChunkPacketCount;
    const TimePoint due_time = start + from_seconds(double(sent_count) / rate.pps);
    const size_t sampled_index = chunk_count % kChunkPacketCount;
    if (!generator_) chunk.set_sequences(sent_count);
    std::this_thread::sleep_until(due_time);
    if (clock.now() >= end) break;
    const bool is_sent = generator_  ? chunk.generate_frames(*generator_, sampled_index, sent_count)
                         : is_stream ? chunk.send_records(socket)
                                     : chunk.send_frames(socket);
    if (!is_sent) break;

    const std::lock_guard lock(mutex_);
    const TimePoint now = clock.now();
    totals_.packet_count += kChunkPacketCount;
    totals_.max_lag = std::max(totals_.max_lag, now - due_time);
    if (sent_packets_.empty() || now - sent_packets_.back().time >= 1ms) {
      sent_packets_.push_back({chunk.get_input(sampled_index), now});
    }
  }
  const std::lock_guard lock(mutex_);
  totals_.cpu_time += read_thread_cpu_time();
}

std::optional<Sample> ProbeSenders::choose_sent_packet(uint64_t random) const {
  const std::lock_guard lock(mutex_);
  const std::span<const Sample> retained(
      std::ranges::lower_bound(sent_packets_, SystemClock().now() - kRetentionWindow, {},
                               &Sample::time),
      sent_packets_.end());
  if (retained.empty()) return std::nullopt;
  return retained[random % retained.size()];
}

SenderTotals ProbeSenders::join_threads() {
  threads_.clear();
  return totals_;
}

Result<> enter_isolated_network() {
  if (unshare(CLONE_NEWNET) != 0) {
    return make_system_error("create", "a network namespace, which needs CAP_SYS_ADMIN");
  }
  const FileDescriptor control(socket(AF_INET, SOCK_DGRAM | SOCK_CLOEXEC, 0));
  ifreq request{{"lo"}};
  request.ifr_flags = IFF_UP;
  if (ioctl(control.get(), SIOCSIFFLAGS, &request) != 0) return make_system_error("enable", "lo");
  return {};
}

}  // namespace bifrost::bench
