#include "app/probe_input.h"

#include <fmt/ranges.h>
#include <sys/socket.h>

#include <ranges>

#include "capture/interface_offloads.h"
#include "capture/sockets.h"

namespace bifrost {
namespace {

// Each link of an input drains it at every tick.
constexpr Duration kMinSharedDrainInterval = 1ms;
constexpr Duration kOffloadCheckInterval = 500ms;

Result<std::vector<std::unique_ptr<CaptureInput>>> create_readers(
    const InputConfig& config, const std::filesystem::path& data_directory, const Clock& clock,
    std::span<PacketSink* const> sinks) {
  if (const auto* options = std::get_if<AfPacketOptions>(&config.source)) {
    return create_af_packet_inputs(*options, clock, sinks);
  }
  if (const auto* options = std::get_if<XdpInputOptions>(&config.source)) {
    return create_xdp_inputs(*options, clock, sinks);
  }
  auto stream = std::get<PcapStreamConfig>(config.source);
  stream.stream_count_path = data_directory / (to_string(stream.listen) + ".streams");
  BIFROST_ASSIGN(FileDescriptor socket, bind_socket(stream.listen, SOCK_STREAM));
  return create_pcap_stream_inputs(std::move(socket), stream, clock, sinks);
}

wire::ProbeStatus check_offloads(const AfPacketOptions& options) {
  wire::ProbeStatus status;
  const auto offloads = list_merging_offloads(
      options.interface_name, options.frames.direction_rule == DirectionRule::kHost);
  if (!offloads) {
    status.add_input_warnings(offloads.error().message);
  } else if (!offloads->empty()) {
    status.add_input_errors(fmt::format(
        "offloads of {0} merge packets, which causes coverage gaps; run `ethtool -K {0} {1} off`",
        options.interface_name, fmt::join(*offloads, " off ")));
  }
  return status;
}

}  // namespace

ProbeInput::ProbeInput(AsioLoop& loop, InputConfig config)
    : loop_(loop),
      config_(std::move(config)),
      splitters_(std::max<size_t>(config_.thread_count, 1)) {}

std::vector<Direction> ProbeInput::list_directions(const LinkIdentifiers& identifiers) const {
  const FrameOptions& options = config_.get_frame_options();
  std::vector<Direction> directions;
  for (const Direction direction : kDirections) {
    if (options.direction_rule == DirectionRule::kLink
            ? std::ranges::count(identifiers | std::views::values, direction) > 0
            : options.has_direction(direction)) {
      directions.push_back(direction);
    }
  }
  return directions;
}

void ProbeInput::set_links(const std::map<LinkId, CarriedLink>& links) {
  std::erase_if(recorders_, [&](const auto& entry) {
    const auto& [id, recorders] = entry;
    const auto link = links.find(id);
    if (link != links.end() && list_directions(link->second.identifiers) == recorders.directions) {
      return false;
    }
    for (PacketSink* sink : recorders.sinks)
      recorders.service->get_recorders().remove_recorder(*sink);
    return true;
  });
  std::vector<LinkRoutes> routes(splitters_.size());
  for (const auto& [id, link] : links) {
    Recorders& recorders =
        recorders_.try_emplace(id, link.service, list_directions(link.identifiers)).first->second;
    while (recorders.sinks.size() < splitters_.size()) {
      recorders.sinks.push_back(&link.service->add_recorder(recorders.directions));
    }
    for (size_t index = 0; index < routes.size(); ++index) {
      for (const auto& [identifier, direction] : link.identifiers) {
        routes[index][identifier] = {recorders.sinks[index], direction};
      }
    }
  }
  for (size_t index = 0; index < routes.size(); ++index) {
    splitters_[index].set_routes(std::move(routes[index]));
  }
}

std::vector<PacketSink*> ProbeInput::list_sinks() {
  if (!config_.is_split()) return recorders_.begin()->second.sinks;
  std::vector<PacketSink*> sinks;
  sinks.reserve(splitters_.size());
  for (LinkSplitter& splitter : splitters_) sinks.push_back(&splitter);
  return sinks;
}

Result<> ProbeInput::open_readers(const std::filesystem::path& data_directory) {
  BIFROST_ASSIGN(auto readers, create_readers(config_, data_directory, loop_, list_sinks()));
  // A reader's own gap begins when it is created.
  drain_time_ = std::min(drain_time_, loop_.now() - kMinSharedDrainInterval);
  drain();
  readers_ = std::move(readers);
  if (config_.thread_count > 0) return {};
  CaptureInput& reader = *readers_.front();
  descriptor_watch_ =
      loop_.watch_descriptor(reader.get_descriptor(), [&reader] { reader.drain(); });
  return {};
}

std::vector<std::unique_ptr<CaptureInput>> ProbeInput::take_readers() {
  descriptor_watch_.cancel();
  for (const auto& reader : readers_) reader->drain();
  return std::exchange(readers_, {});
}

std::vector<CaptureInput*> ProbeInput::list_threaded_readers() const {
  std::vector<CaptureInput*> readers;
  for (const auto& reader : readers_) {
    if (config_.thread_count > 0) readers.push_back(reader.get());
  }
  return readers;
}

void ProbeInput::drain() {
  const TimePoint now = loop_.now();
  if (recorders_.size() > 1 && now - drain_time_ < kMinSharedDrainInterval) return;
  if (!has_readers()) {
    for (PacketSink* sink : list_sinks()) {
      for (const Direction direction : kDirections) {
        sink->report_gap(direction, {wire::GAP_REASON_INPUT_DISCONNECTED, drain_time_, now});
      }
      sink->mark_drained(now);
    }
    drain_time_ = now;
  } else if (config_.thread_count == 0) {
    readers_.front()->drain();
    drain_time_ = loop_.now();
  }
}

void ProbeInput::add_problems(wire::ProbeStatus& status) {
  const auto* options = std::get_if<AfPacketOptions>(&config_.source);
  // XDP precedes GRO, but a router sends what GRO has merged on another interface.
  if (config_.get_frame_options().direction_rule == DirectionRule::kHost && options == nullptr)
    options = &std::get<XdpInputOptions>(config_.source);
  if (options != nullptr && problem_time_ < loop_.now() - kOffloadCheckInterval) {
    problems_ = check_offloads(*options);
    problem_time_ = loop_.now();
  }
  status.MergeFrom(problems_);
}

}  // namespace bifrost
