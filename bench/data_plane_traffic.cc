#include "bench/data_plane_traffic.h"

#include <bpf/libbpf.h>
#include <net/if.h>
#include <sched.h>
#include <sys/socket.h>

#include <barrier>
#include <random>
#include <thread>

#include "bench/bpf/syn_generator.h"
#include "bench/clients/frames.h"
#include "packet/packet_builder.h"
#include "xdp/bpf_objects.h"

namespace bifrost::bench {
namespace {

constexpr size_t kSendBatchSize = 256;

constexpr std::pair<std::string_view, std::string_view> kGeneratorObjects[] = {
#include "syn_generator.inc"
};

// Sends one turn, and returns the time of its system calls.
using TurnSender = std::function<Duration(std::mt19937_64& random)>;

Duration send_frames(const FileDescriptor& socket, const SynStream& stream,
                     std::mt19937_64& random) {
  IpAddress source = get_destination(stream.is_ipv6, 0);
  const EditableFrame syn(build_frame({source, source}));
  std::vector<std::string> frames(kSendBatchSize);
  std::array<iovec, kSendBatchSize> vectors{};
  std::array<mmsghdr, kSendBatchSize> messages{};
  Duration time{};
  for (size_t batch = 0; batch < get_turn_size(SynPath::kVeth) / kSendBatchSize; ++batch) {
    for (size_t index = 0; index < kSendBatchSize; ++index) {
      EditableFrame frame = syn;
      store_big_u32(&source.bytes[stream.is_ipv6 ? 2 : 0], random());
      frame.set_source(source);
      frame.set_destination(get_destination(
          stream.is_ipv6,
          stream.first_destination_index + static_cast<int>(random() % stream.destination_count)));
      frame.randomize_syn(random());
      frames[index] = frame.finish_frame(0);
      if (stream.is_for_another_host) ++frames[index][5];
      vectors[index] = {frames[index].data(), frames[index].size()};
      messages[index].msg_hdr = {.msg_iov = &vectors[index], .msg_iovlen = 1};
    }
    const TimePoint start_time = SystemClock().now();
    sendmmsg(socket.get(), messages.data(), kSendBatchSize, 0);
    time += SystemClock().now() - start_time;
  }
  return time;
}

Result<TurnSender> create_veth_sender(const SynStream& stream) {
  BIFROST_ASSIGN(FileDescriptor socket, stream.network->open_packet_socket("edge-peer"));
  return [socket = std::make_shared<FileDescriptor>(std::move(socket)),
          stream](std::mt19937_64& random) { return send_frames(*socket, stream, random); };
}

Result<TurnSender> create_loop_sender(const SynStream& stream) {
  const NetworkNamespace::Scope scope(*stream.network);
  const uint32_t interface_index = if_nametoindex("edge");
  uint32_t program_id = 0;
  bpf_xdp_query_id(static_cast<int>(interface_index), 0, &program_id);
  const FileDescriptor program(bpf_prog_get_fd_by_id(program_id));
  BIFROST_ASSIGN(const auto object, open_bpf_object(kGeneratorObjects[0].second));
  const auto write_map = [&](const char* name, const auto& value) {
    const uint32_t index = 0;
    return bpf_map_update_elem(bpf_object__find_map_fd_by_name(object.get(), name), &index, &value,
                               BPF_ANY) == 0;
  };
  const SynGenerator generator{static_cast<uint32_t>(stream.first_destination_index),
                               static_cast<uint32_t>(stream.destination_count), stream.is_ipv6};
  if (bpf_object__load(object.get()) != 0 || !write_map("target", program.get()) ||
      !write_map(".bss", generator)) {
    return make_system_error("load", "the SYN generator");
  }
  return [=](std::mt19937_64& random) {
    const NetworkNamespace::Scope turn_scope(*stream.network);
    const IpAddress address = get_destination(stream.is_ipv6, 0);
    PacketSpec syn{address, address};
    syn.tcp_sequence = random();
    syn.tcp_acknowledgment = random();
    const std::string frame = build_frame(syn);
    const xdp_md context{.data_end = static_cast<uint32_t>(frame.size()),
                         .ingress_ifindex = interface_index};
    BpfOptions<bpf_test_run_opts> options;
    options.data_in = frame.data();
    options.data_size_in = frame.size();
    options.ctx_in = &context;
    options.ctx_size_in = sizeof(context);
    options.repeat = static_cast<int>(get_turn_size(SynPath::kLoop));
    bpf_prog_test_run_opts(bpf_program__fd(bpf_object__next_program(object.get(), nullptr)),
                           &options);
    // The kernel's own time omits the grace periods around a run.
    return Duration(options.duration) * options.repeat;
  };
}

}  // namespace

IpAddress get_destination(bool is_ipv6, int index) {
  static const std::array bases = {*parse_address("10.0.0.1"), *parse_address("2001:db8::1")};
  IpAddress address = bases[is_ipv6 ? 1 : 0];
  store_big_u16(&address.bytes[address.get_bytes().size() - 3], get_destination_network(index));
  return address;
}

Result<TurnTimes> send_turns(SynPath path, std::span<const SynStream> streams,
                             std::span<const int> cpus, Duration duration) {
  std::vector<std::vector<TurnSender>> senders(cpus.size());
  for (std::vector<TurnSender>& own_senders : senders) {
    for (const SynStream& stream : streams) {
      BIFROST_ASSIGN(own_senders.emplace_back(), path == SynPath::kVeth
                                                     ? create_veth_sender(stream)
                                                     : create_loop_sender(stream));
    }
  }
  std::vector<TurnTimes> times(cpus.size(), TurnTimes(streams.size()));
  const TimePoint end_time = SystemClock().now() + duration;
  bool is_finished = false;
  std::barrier turn_end(std::ssize(cpus),
                        [&]() noexcept { is_finished = SystemClock().now() >= end_time; });
  const auto run_sender = [&](size_t sender) {
    cpu_set_t cpu{};
    CPU_SET(cpus[sender], &cpu);
    sched_setaffinity(0, sizeof(cpu), &cpu);
    std::mt19937_64 random(std::random_device{}());
    do {
      for (size_t index = 0; index < streams.size(); ++index) {
        const Duration time = senders[sender][index](random);
        times[sender][index].push_back(static_cast<double>(time.count()) / get_turn_size(path));
        turn_end.arrive_and_wait();
      }
    } while (!is_finished);
  };
  std::vector<std::jthread> threads;
  threads.reserve(cpus.size());
  for (size_t sender = 0; sender < cpus.size(); ++sender) threads.emplace_back(run_sender, sender);
  threads.clear();
  TurnTimes merged(streams.size());
  for (const TurnTimes& own_times : times) {
    for (size_t index = 0; index < streams.size(); ++index) {
      std::ranges::copy(own_times[index], std::back_inserter(merged[index]));
    }
  }
  return merged;
}

}  // namespace bifrost::bench
