#include "app/probe_inputs.h"

#include <poll.h>
#include <pthread.h>

#include "capture/interface_offloads.h"
#include "capture/sockets.h"
#include "common/recent_warnings.h"

namespace bifrost {
namespace {

// A lookup waits up to this long for a capture thread to confirm that its input is empty.
constexpr int kDrainIntervalMs = 4;

Result<std::vector<std::unique_ptr<CaptureInput>>> create_inputs(
    const InputConfig& config, const std::filesystem::path& data_directory, const Clock& clock,
    std::span<PacketSink* const> sinks) {
  if (const auto* options = std::get_if<AfPacketOptions>(&config.source)) {
    return create_af_packet_inputs(*options, clock, sinks);
  }
  auto stream = std::get<PcapStreamConfig>(config.source);
  stream.stream_count_path = data_directory / (to_string(stream.listen) + ".streams");
  BIFROST_ASSIGN(FileDescriptor socket, bind_socket(stream.listen, SOCK_STREAM));
  return create_pcap_stream_inputs(std::move(socket), stream, clock, sinks);
}

void run_capture_thread(const std::stop_token& stop_token, CaptureInput* input) {
  pthread_setname_np(pthread_self(), "capture");
  pollfd descriptor{.fd = input->get_descriptor(), .events = POLLIN};
  while (!stop_token.stop_requested()) {
    poll(&descriptor, 1, kDrainIntervalMs);
    input->drain();
  }
}

}  // namespace

void add_input_problems(const std::vector<InputConfig>& inputs, wire::ProbeStatus& status) {
  for (const InputConfig& input : inputs) {
    const auto* options = std::get_if<AfPacketOptions>(&input.source);
    if (options == nullptr) continue;
    const auto offloads = list_merging_offloads(
        options->interface_name, options->frames.direction_rule == DirectionRule::kHost);
    if (!offloads) {
      status.add_input_warnings(offloads.error().message);
    } else if (!offloads->empty()) {
      status.add_input_errors(fmt::format(
          "offloads of {0} merge packets, which causes coverage gaps; run `ethtool -K {0} {1} off`",
          options->interface_name, fmt::join(*offloads, " off ")));
    }
  }
  for (std::string& warning : list_recent_warnings()) status.add_input_warnings(std::move(warning));
}

Result<> ProbeInputs::start_input(const InputConfig& config) {
  std::vector<Direction> directions;
  for (const Direction direction : kDirections) {
    if (config.get_frame_options().has_direction(direction)) directions.push_back(direction);
  }
  std::vector<PacketSink*> sinks(std::max<size_t>(config.thread_count, 1));
  for (PacketSink*& sink : sinks) sink = &recorders_.add_recorder(directions);

  BIFROST_ASSIGN(auto inputs, create_inputs(config, data_directory_, loop_, sinks));
  for (std::unique_ptr<CaptureInput>& created : inputs) {
    CaptureInput* input = inputs_.emplace_back(std::move(created)).get();
    if (config.thread_count > 0) {
      threads_.emplace_back(run_capture_thread, input);
      continue;
    }
    const auto drain = [input] { input->drain(); };
    recorders_.add_drain_handler(drain);
    descriptor_watches_.push_back(loop_.watch_descriptor(input->get_descriptor(), drain));
  }
  return {};
}

}  // namespace bifrost
