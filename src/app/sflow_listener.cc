#include "app/sflow_listener.h"

#include <spdlog/spdlog.h>

#include "capture/sflow.h"
#include "capture/sockets.h"
#include "common/metrics.h"
#include "common/recent_warnings.h"

namespace bifrost {
namespace {

constexpr int kMaxDatagramsPerWakeup = 64;
constexpr int kReceiveBufferBytes = 4 << 20;  // The kernel limits it to net.core.rmem_max.
constexpr Duration kDeliveryInterval = 20ms;
constexpr size_t kMaxPendingSampleCount = 16384;
// Above it, a flood of 1 Mpps gives under 100 samples in one evidence window.
constexpr uint32_t kMaxUsefulSamplingRate = 100'000;

void count_sample(const std::string& outcome) {
  get_counter("sflow_samples_total", "Packet headers in sFlow datagrams.", {{"outcome", outcome}})
      .Increment();
}

void warn_about_header(const Endpoint& agent, SkipReason reason) {
  if (!is_coverage_loss(reason)) return;
  record_warning(
      "sflow_" + to_string(reason),
      fmt::format("sFlow agent {} sends packet headers that cannot be traced ({}){}", agent.host,
                  to_string(reason),
                  reason == SkipReason::kTruncated
                      ? "; they must reach 16 bytes past the IP headers, so set its header size to "
                        "128 bytes or more"
                      : ""));
}

}  // namespace

std::optional<SflowConfig> read_sflow_config(const TomlTable& root) {
  if (!root.contains("sflow")) return std::nullopt;
  const TomlTable table = root.get_table("sflow");
  SflowConfig config{table.get("listen", parse_endpoint), table.get_list("agents", parse_prefix)};
  if (config.agents.empty()) {
    table.reject_value("agents", "list the addresses or prefixes from which sFlow is accepted");
  }
  return config;
}

Result<> SflowListener::start_listening(const SflowConfig& config) {
  agents_ = config.agents;
  BIFROST_ASSIGN(socket_, bind_socket(config.listen, SOCK_DGRAM));
  BIFROST_TRY(set_socket_option(socket_, SOL_SOCKET, SO_RCVBUF, "SO_RCVBUF", kReceiveBufferBytes));
  descriptor_watch_ = loop_.watch_descriptor(socket_.get(), [this] { receive_datagrams(); });
  spdlog::info("receiving sFlow on {}", get_local_endpoint(socket_));
  return {};
}

void SflowListener::receive_datagrams() {
  std::array<uint8_t, 1 << 16> buffer;
  for (int i = 0; i < kMaxDatagramsPerWakeup; ++i) {
    sockaddr_storage address{};
    socklen_t address_size = sizeof(address);
    const ssize_t size = recvfrom(socket_.get(), buffer.data(), buffer.size(), 0,
                                  reinterpret_cast<sockaddr*>(&address), &address_size);
    if (size < 0) return;
    const Endpoint sender = to_endpoint(address);
    const Result<> result = add_datagram(sender, {buffer.data(), size_t(size)});
    if (result) continue;
    get_counter("sflow_rejected_datagrams_total",
                "Malformed datagrams, and those of unknown agents.")
        .Increment();
    record_warning("sflow_rejected", fmt::format("rejected an sFlow datagram from {}: {}", sender,
                                                 result.error().message));
  }
}

Result<> SflowListener::add_datagram(const Endpoint& sender, ByteSpan datagram) {
  BIFROST_ASSIGN(const IpAddress address, parse_peer_address(sender.host));
  if (std::ranges::none_of(agents_, [&](const Prefix& agent) { return agent.contains(address); })) {
    return make_error(ErrorCode::kForbidden, "its address is not in sflow.agents");
  }
  BIFROST_ASSIGN(const FlowDatagram decoded, parse_sflow_datagram(datagram));
  const bool is_delivery_scheduled = !pending_samples_.empty();
  for (const FlowRecord& sample : decoded.records) {
    if (sample.sampling_rate > kMaxUsefulSamplingRate) {
      record_warning(
          "sflow_sampling_rate",
          fmt::format("sFlow agent {} samples 1 in {} packets, too few to trace a flood; "
                      "set its sampling rate to {} or less",
                      sender.host, sample.sampling_rate, kMaxUsefulSamplingRate));
    }
    if (const auto* reason = std::get_if<SkipReason>(&sample.content)) {
      count_sample(to_string(*reason));
      warn_about_header(sender, *reason);
    } else if (pending_samples_.size() == kMaxPendingSampleCount) {
      count_sample("overflow");
      record_warning("sflow_overflow",
                     fmt::format("dropping sFlow samples: {} are pending", kMaxPendingSampleCount));
    } else {
      count_sample("accepted");
      pending_samples_.push_back({std::get<SampledHeader>(sample.content).input, loop_.now()});
    }
  }
  if (is_delivery_scheduled || pending_samples_.empty()) return {};
  delivery_timer_ = loop_.schedule(kDeliveryInterval, [this] {
    on_samples_({.samples = std::exchange(pending_samples_, {}), .error_before = kMaxSflowDelay});
  });
  return {};
}

}  // namespace bifrost
