#include "bench/alternatives/af_xdp_receiver.h"

#include <bpf/bpf.h>

#include <thread>

#include "bench/benchmark.h"
#include "bench/xdp_generator.h"
#include "bench/xdp_socket.h"
#include "packet/packet_parser.h"

namespace bifrost::bench {
namespace {

class AfXdpReceiver final : public CaptureReceiver {
 public:
  void add_socket(std::unique_ptr<XdpSocket> socket) {
    threads_.emplace_back([this, socket = std::move(socket)](const std::stop_token& stop_token) {
      PacketBatch batch;
      std::array<ByteSpan, PacketBatch::kCapacity> frames;
      const auto parse_frames = [&](std::span<const ByteSpan> received) {
        batch.clear();
        parse_packets(received, LinkType::kEthernet, batch);
      };
      for (Duration previous{}; !stop_token.stop_requested(); std::this_thread::sleep_for(1ms)) {
        while (const size_t count = socket->receive_batch(frames, parse_frames))
          frame_count_ += count;
        const Duration cpu_time = read_thread_cpu_time();
        cpu_time_ns_ += (cpu_time - std::exchange(previous, cpu_time)).count();
      }
    });
  }

  Result<Duration> read_cpu_time() const override { return Duration(cpu_time_ns_); }
  Result<std::optional<FrameCounts>> read_frame_counts() const override {
    return FrameCounts{frame_count_};
  }

 private:
  std::atomic<int64_t> cpu_time_ns_ = 0;
  std::atomic<uint64_t> frame_count_ = 0;
  std::vector<std::jthread> threads_;
};

}  // namespace

Result<std::unique_ptr<CaptureReceiver>> start_af_xdp_receiver(const std::string& interface_name,
                                                               uint32_t queue_count) {
  const FileDescriptor sockets(bpf_map_create(BPF_MAP_TYPE_XSKMAP, "sockets", sizeof(int),
                                              sizeof(int), queue_count, nullptr));
  // return bpf_redirect_map(&sockets, context->rx_queue_index, XDP_DROP);
  const auto instructions = std::to_array<bpf_insn>({
      {BPF_LDX | BPF_MEM | BPF_W, BPF_REG_2, BPF_REG_1, offsetof(xdp_md, rx_queue_index)},
      {BPF_LD | BPF_IMM | BPF_DW, BPF_REG_1, BPF_PSEUDO_MAP_FD, 0, sockets.get()},
      {},
      {BPF_ALU64 | BPF_MOV | BPF_K, BPF_REG_3, 0, 0, XDP_DROP},
      {.code = BPF_JMP | BPF_CALL, .imm = BPF_FUNC_redirect_map},
      {.code = BPF_JMP | BPF_EXIT},
  });
  BIFROST_TRY(attach_xdp_instructions(interface_name, instructions));
  auto receiver = std::make_unique<AfXdpReceiver>();
  for (uint32_t index = 0; index < queue_count; ++index) {
    BIFROST_ASSIGN(auto socket, XdpSocket::open(interface_name, index, false));
    const int descriptor = socket->get_descriptor();
    if (bpf_map_update_elem(sockets.get(), &index, &descriptor, BPF_ANY) != 0)
      return make_system_error("register", "an AF_XDP socket");
    receiver->add_socket(std::move(socket));
  }
  return receiver;
}

}  // namespace bifrost::bench
