#include "incident/sampling/connected_hosts.h"

#include <cmath>
#include <ranges>
#include <set>

#include "common/protocol_limits.h"
#include "incident/sampling/victim_monitor.h"

namespace bifrost {
namespace {

constexpr size_t kMinHostSampleCount = 8;
// Hosts of similar rates do not replace each other, because each new list restarts its count.
constexpr double kMinEvictionRateRatio = 2;
// Probes count only a list that fits into a filter, so slower hosts do not extend it beyond that.
constexpr double kMinTransferPps = 100;
// Successive samples of a connection are this close in both numbers. Random ones are in 0.1%.
constexpr uint32_t kMaxSequenceStep = 1U << 26;
// A probe samples a foreign destination only from the first request on.
constexpr Duration kReplySamplingDelay = 50ms;
constexpr Duration kReplySamplingLifetime = 25s;
constexpr Duration kReplyCheckDuration = 300ms;
constexpr Duration kReplyRequestTimeout = 1s;  // A probe waits for its mirror's delay.
constexpr Duration kReplyCheckInterval = 10s;
constexpr size_t kMaxReplySampleCount = 1024;
constexpr size_t kMinCheckedSampleCount = 4;
// Receive offloads merge up to 45 segments, which get one acknowledgment.
constexpr double kMaxPacketsPerReply = 64;
// The receiver of a UDP transfer acknowledges at most every second packet.
constexpr double kMaxTransferReplyRatio = 0.5;
constexpr double kReplyRatioDeviations = 3;

bool continues_tcp_stream(const DigestInput& earlier, const DigestInput& later) {
  constexpr std::array<size_t, 2> kNumberOffsets = {DigestInput::kUpperLayerOffset + 4,
                                                    DigestInput::kUpperLayerOffset + 8};
  bool has_advanced = false;
  for (const size_t offset : kNumberOffsets) {
    const uint32_t step = load_big_u32(&later.bytes[offset]) - load_big_u32(&earlier.bytes[offset]);
    if (std::min(step, -step) > kMaxSequenceStep) return false;
    has_advanced |= step != 0;
  }
  return has_advanced;
}

// By UDP destination port: the hosts that send to it.
using PortSources = std::map<uint16_t, std::set<IpAddress>>;

PortSources list_port_sources(std::span<const ObservedPacket> packets) {
  PortSources sources;
  for (const ObservedPacket& packet : packets) {
    const std::optional<uint16_t> port = packet.input.get_destination_port();
    if (port && matches_vector(packet.input, wire::VECTOR_UDP))
      sources[*port].insert(packet.input.get_source());
  }
  return sources;
}

// Returns the vector of a packet that may belong to a connection. A UDP service also answers a
// flood, so only the victim's own clients count.
std::optional<Vector> find_connection_vector(const DigestInput& input,
                                             const PortSources& normal_sources) {
  if (matches_vector(input, wire::VECTOR_TCP_ACK)) return wire::VECTOR_TCP_ACK;
  if (!matches_vector(input, wire::VECTOR_UDP) || input.is_fragment() ||
      matches_vector(input, wire::VECTOR_DNS_RESPONSE) ||
      input.get_destination_port() < kMinClientPort ||
      input.get_destination_port() <= input.get_source_port()) {
    return std::nullopt;
  }
  const auto sources = normal_sources.find(*input.get_destination_port());
  const bool is_service_port = sources != normal_sources.end() &&
                               sources->second.size() > sources->second.count(input.get_source());
  return is_service_port ? std::nullopt : std::optional(wire::VECTOR_UDP);
}

}  // namespace

bool ConnectedHostTracker::resembles_connections(Vector vector, std::vector<HostPacket> packets) {
  std::ranges::stable_sort(packets, {}, [](const HostPacket& packet) {
    return std::pair(packet.ports, packet.sample->time);
  });
  size_t continuation_count = 0;
  std::set<DigestInput> inputs{packets[0].sample->input};
  for (size_t index = 1; index < packets.size(); ++index) {
    const DigestInput& input = packets[index].sample->input;
    if (inputs.insert(input).second && packets[index - 1].ports == packets[index].ports &&
        (vector == wire::VECTOR_UDP ||
         continues_tcp_stream(packets[index - 1].sample->input, input))) {
      ++continuation_count;
    }
  }
  return 2 * continuation_count > packets.size();
}

void ConnectedHostTracker::add_samples(const WeightedSamples& samples, const Prefix& destination,
                                       std::span<const ObservedPacket> normal_packets,
                                       bool is_current) {
  const TimePoint now = loop_.now();
  // The links' peaks and the history include a host's packets for this long.
  const TimePoint expiry_time = now - kRetentionWindow - kEvidenceWindow;
  std::erase_if(hosts_, [&](const auto& each) { return each.second.sample_time < expiry_time; });
  std::erase_if(service_ports_, [&](const auto& each) { return each.second < expiry_time; });
  const PortSources normal_sources = list_port_sources(normal_packets);
  PacketsByHost packets_by_host;
  for (size_t index = 0; index < samples.samples.size(); ++index) {
    const Sample& sample = samples.samples[index];
    const DigestInput& input = sample.input;
    const auto vector = find_connection_vector(input, normal_sources);
    if (!vector) continue;
    const Ports ports{*input.get_source_port(), *input.get_destination_port()};
    if (*vector == wire::VECTOR_UDP && service_ports_.contains(ports.second)) {
      service_ports_[ports.second] = now;
    } else {
      packets_by_host[{*vector, input.get_source()}].push_back(
          {&sample, ports, samples.details[index].weight});
    }
  }
  find_shared_ports(packets_by_host);
  for (auto& [key, host] : hosts_) {
    const auto packets = packets_by_host.find(key);
    if (packets != packets_by_host.end()) {
      const double age_s = to_seconds(now - std::exchange(host.sample_time, now));
      host.pps = std::max(measure_pps(packets->second, samples),
                          host.pps * std::exp(-age_s / to_seconds(kEvidenceWindow)));
      host.port = packets->second.back().ports.second;
    }
  }
  add_hosts(packets_by_host, samples, is_current);
  for (auto& [key, host] : hosts_) {
    if (!is_current) break;
    const auto packets = packets_by_host.find(key);
    if (packets != packets_by_host.end()) add_packets(key, packets->second, destination);
    if (host.check && host.check->is_done) conclude_check(key.first, host);
  }
  std::erase_if(hosts_, [&](const auto& each) {
    return each.first.first == wire::VECTOR_UDP && service_ports_.contains(each.second.port);
  });
}

// A client's socket has one peer, so a UDP port with streams from several hosts is a service.
void ConnectedHostTracker::find_shared_ports(const PacketsByHost& packets_by_host) {
  std::set<uint16_t> used_ports;
  for (const auto& [key, packets] : packets_by_host) {
    if (key.first != wire::VECTOR_UDP) continue;
    std::map<uint16_t, size_t> sample_counts;
    for (const HostPacket& packet : packets) {
      const uint16_t port = packet.ports.second;
      if (++sample_counts[port] == kMinCheckedSampleCount && !used_ports.insert(port).second)
        service_ports_[port] = loop_.now();
    }
  }
}

void ConnectedHostTracker::add_hosts(const PacketsByHost& packets_by_host,
                                     const WeightedSamples& samples, bool is_current) {
  const SentRequests& requests = samples.requests;
  const TimePoint now = loop_.now();
  std::vector<std::pair<size_t, HostKey>> new_hosts;
  for (const auto& [key, packets] : packets_by_host) {
    const auto& [vector, address] = key;
    // Only replies tell UDP connections from floods, and those of the past are not recorded.
    if (hosts_.contains(key) || packets.size() < kMinHostSampleCount ||
        (!is_current && vector == wire::VECTOR_UDP)) {
      continue;
    }
    // The victim's own connections may be too short to form streams.
    const auto syns = requests.find({wire::VECTOR_TCP_SYN_ACK, address});
    if ((vector == wire::VECTOR_TCP_ACK && syns != requests.end() && syns->second.count > 0) ||
        resembles_connections(vector, packets)) {
      new_hosts.emplace_back(packets.size(), key);
    }
  }
  std::ranges::sort(new_hosts, std::greater{});
  for (const HostKey& key : new_hosts | std::views::values) {
    const std::vector<HostPacket>& packets = packets_by_host.at(key);
    const double pps = measure_pps(packets, samples);
    const size_t max_count =
        pps >= kMinTransferPps ? kMaxHostCount : HeaderPattern::kMaxSourceCount;
    if (hosts_.size() >= HeaderPattern::kMaxSourceCount && !evict_host(pps) &&
        hosts_.size() >= max_count)
      return;
    hosts_[key] = {.is_connected = refutation_time_ < now - kRetentionWindow,
                   .sample_time = now,
                   .pps = pps,
                   .port = packets.back().ports.second};
  }
}

double ConnectedHostTracker::measure_pps(std::span<const HostPacket> packets,
                                         const WeightedSamples& samples) {
  if (samples.duration == 0s) return 0;
  double count = 0;
  for (const HostPacket& packet : packets) count += packet.weight;
  return count / to_seconds(samples.duration);
}

// A host yields if it has no samples in the evidence window, or else if it is much slower.
bool ConnectedHostTracker::evict_host(double pps) {
  auto host = std::ranges::min_element(hosts_, {},
                                       [](const auto& each) { return each.second.sample_time; });
  if (host->second.sample_time >= loop_.now() - kEvidenceWindow) {
    host = std::ranges::min_element(hosts_, {}, [](const auto& each) { return each.second.pps; });
    if (pps <= kMinEvictionRateRatio * host->second.pps ||
        (host->second.pps >= kMinTransferPps && hosts_.size() < kMaxHostCount)) {
      return false;
    }
  }
  hosts_.erase(host);
  return true;
}

void ConnectedHostTracker::add_packets(const HostKey& key, std::span<const HostPacket> packets,
                                       const Prefix& destination) {
  Host& host = hosts_.at(key);
  if (!host.check) {
    if (host.decision_time > loop_.now() - kReplyCheckInterval) return;
    start_check(key, destination);
  }
  for (const HostPacket& packet : packets) {
    if (packet.sample->time < host.check->start || packet.sample->time > host.check->end) continue;
    ++host.check->sample_count;
    host.check->received_counts[packet.ports] += packet.weight;
  }
}

// A short check can fall between two pulses. The probes then still sample the replies, so that the
// next check also covers the packets that start it.
void ConnectedHostTracker::start_check(const HostKey& key, const Prefix& destination) {
  Host& host = hosts_.at(key);
  const TimePoint now = loop_.now();
  host.check = std::make_unique<ReplyCheck>();
  ReplyCheck& check = *host.check;
  check.start = now + kReplySamplingDelay;
  check.end = check.start + kReplyCheckDuration;
  if (host.inconclusive_time > now - kReplySamplingLifetime)
    check.start = std::max(host.inconclusive_time, now - kMaxSampledDuration);
  request_replies(key, 0, [](const Result<wire::SampleResponse>& /*response*/) {});
  check.timer = loop_.schedule(check.end - loop_.now(), [this, key, destination, &check] {
    check.pending_count = std::ranges::count_if(
        probes_.get_links(), [](const Link& link) { return link.probe.has_value(); });
    request_replies(key, kMaxReplySampleCount,
                    check.guard.wrap_callback(std::bind_front(&ConnectedHostTracker::add_replies,
                                                              this, key, destination)));
  });
}

// A check that lacks one of the directions decides nothing, and the next samples start another.
void ConnectedHostTracker::conclude_check(Vector vector, Host& host) {
  ReplyCheck& check = *host.check;
  if (check.has_response && check.sample_count >= kMinCheckedSampleCount) {
    double received_count = 0;
    double answered_count = 0;
    host.answered_ports.clear();
    for (const double count : check.received_counts | std::views::values) received_count += count;
    for (const auto& [ports, count] : check.received_counts) {
      answered_count += std::min(count, kMaxPacketsPerReply * check.reply_counts[ports]);
      if (count <= kMaxPacketsPerReply * check.reply_counts[ports])
        host.answered_ports.push_back(ports);
      const double sample_count = static_cast<double>(check.sample_count) * count / received_count;
      const double max_count = count * (1 + kReplyRatioDeviations / std::sqrt(sample_count));
      if (vector == wire::VECTOR_UDP && ports.second < kMinEphemeralPort &&
          check.reply_counts[ports] > kMaxTransferReplyRatio * max_count) {
        service_ports_[ports.second] = loop_.now();
      }
    }
    host.is_connected = 2 * answered_count >= received_count;
    host.decision_time = loop_.now();
    if (!host.is_connected) refutation_time_ = loop_.now();
  } else if (check.has_response) {
    host.inconclusive_time = check.end;
  }
  host.check.reset();
}

// The victim's packets enter on its customer link, and leave on any other.
void ConnectedHostTracker::request_replies(
    const HostKey& key, size_t max_count,
    const std::function<void(Result<wire::SampleResponse>)>& on_response) {
  const auto& [vector, address] = key;
  const ReplyCheck& check = *hosts_.at(key).check;
  wire::SampleRequest request;
  *request.mutable_filter() = to_wire(TrafficFilter{{address, address.get_bit_count()}, vector});
  request.set_after_ns(std::min(check.start, loop_.now()).time_since_epoch().count());
  request.set_before_ns(check.end.time_since_epoch().count());
  request.set_min_count(max_count);
  request.set_max_count(max_count);
  request.set_is_passive(true);
  request.set_timeout_ms(to_milliseconds(kReplyRequestTimeout));
  for (const Link& link : probes_.get_links()) {
    if (!link.probe) continue;
    request.set_direction(link.kind == wire::LINK_KIND_CUSTOMER ? wire::DIRECTION_IN
                                                                : wire::DIRECTION_OUT);
    probes_.request_samples(link.id, request, kReplyRequestTimeout + kMaxPathDelay, on_response);
  }
}

void ConnectedHostTracker::add_replies(const HostKey& key, const Prefix& destination,
                                       const Result<wire::SampleResponse>& response) {
  ReplyCheck& check = *hosts_.at(key).check;
  if (response) {
    if (const auto batch = SampleBatchView::create(response->samples())) {
      check.has_response = true;
      for (size_t index = 0; index < batch->size(); ++index) {
        const DigestInput input = batch->get_input(index);
        if (!destination.contains(input.get_source()) || !input.get_source_port()) continue;
        check.reply_counts[{*input.get_destination_port(), *input.get_source_port()}] +=
            std::max(1.0, static_cast<double>(response->offered_count()) /
                              static_cast<double>(batch->size()));
      }
    }
  }
  check.is_done = --check.pending_count == 0;
  if (check.is_done && (hosts_.at(key).is_connected || !check.reply_counts.empty())) on_replies_();
}

ConnectedHosts ConnectedHostTracker::list_hosts() const {
  ConnectedHosts connected;
  for (const auto& [key, host] : hosts_) {
    const auto& [vector, address] = key;
    if (!host.is_connected) continue;
    connected[vector].hosts.push_back({address, address.get_bit_count()});
    for (const Ports& ports : host.answered_ports)
      connected[vector].answered_keys.emplace(address, ports.first, ports.second);
  }
  return connected;
}

}  // namespace bifrost
