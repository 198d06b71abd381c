#include "flow/flow_receiver.h"

#include <ranges>

#include "capture/sflow.h"
#include "common/metrics.h"
#include "common/recent_warnings.h"
#include "flow/flow_store.h"

namespace bifrost {
namespace {

// Above it, a flood of 1 Mpps gives under 100 samples in one evidence window.
constexpr uint32_t kMaxUsefulSamplingRate = 100'000;
// A larger step of a sequence number is a restart of the exporter.
constexpr uint32_t kMaxSequenceGap = 1 << 16;
constexpr uint32_t kSflowInternalIfindex = 0x3fffffff;
constexpr std::string_view kNoInterface = "no_interface";
constexpr std::string_view kNoSamplingRate = "no_sampling_rate";

void count_datagram(const std::string& outcome) {
  get_counter("flow_datagrams_total", "sFlow, NetFlow and IPFIX datagrams.", {{"outcome", outcome}})
      .Increment();
}

void count_records(bool is_sflow, std::string_view outcome, double count) {
  get_counter(is_sflow ? "sflow_samples_total" : "flow_records_total",
              is_sflow ? "Packet headers in sFlow datagrams." : "NetFlow and IPFIX data records.",
              {{"outcome", std::string(outcome)}})
      .Increment(count);
}

void warn_about_header(const IpAddress& address, SkipReason reason) {
  if (!is_coverage_loss(reason)) return;
  record_warning(
      "flow_" + to_string(reason),
      fmt::format("flow exporter {} sends packet headers that cannot be traced ({}){}", address,
                  to_string(reason),
                  reason == SkipReason::kTruncated
                      ? "; they must reach 16 bytes past the IP headers, so set its header size to "
                        "128 bytes or more"
                      : ""));
}

}  // namespace

void FlowReceiver::set_config(const FlowConfig& config) {
  agents_ = config.agents;
  config_time_ = clock_.now();
  link_exporters_.clear();
  std::erase_if(exporters_,
                [&](const auto& element) { return !config.exporters.contains(element.first); });
  for (const auto& [address, exporter_config] : config.exporters) {
    Exporter& exporter = exporters_[address];
    exporter.config = exporter_config;
    for (const LinkId& link : exporter_config.links | std::views::values)
      link_exporters_[link] = &exporter;
  }
}

void FlowReceiver::add_datagram(const Endpoint& sender, ByteSpan datagram) {
  const Result<> result = decode_datagram(sender, datagram);
  if (result) return;
  const std::string outcome =
      result.error().code == ErrorCode::kForbidden ? "unknown_exporter" : "malformed";
  count_datagram(outcome);
  get_counter("sflow_rejected_datagrams_total", "Malformed datagrams, and those of unknown agents.")
      .Increment();
  record_warning("flow_" + outcome, fmt::format("rejected a flow datagram from {}: {}", sender,
                                                result.error().message));
}

Result<> FlowReceiver::decode_datagram(const Endpoint& sender, ByteSpan bytes) {
  BIFROST_ASSIGN(const IpAddress address, parse_peer_address(sender.host));
  const uint16_t version = bytes.size() < 2 ? 0 : load_big_u16(bytes.data());  // 0 for sFlow.
  Exporter agent;  // A prefix has too many addresses to keep state for each.
  const auto listed = exporters_.find(address);
  const auto is_sender = [&](const Prefix& prefix) { return prefix.contains(address); };
  if (listed == exporters_.end() && (version != 0 || std::ranges::none_of(agents_, is_sender))) {
    return make_error(ErrorCode::kForbidden, "its address is not the exporter of a link{}",
                      version == 0 ? ", and not in sflow.agents" : "");
  }
  Exporter& exporter = listed == exporters_.end() ? agent : listed->second;
  BIFROST_ASSIGN(const FlowDatagram datagram, exporter.decoder.decode_datagram(bytes));
  check_sequence(address, exporter, version, datagram);
  std::map<std::string_view, double> counts;
  for (const FlowRecord& record : datagram.records) ++counts[add_record(address, exporter, record)];
  for (const auto& [outcome, count] : counts) count_records(version == 0, outcome, count);
  count_datagram(datagram.undecoded_set_count > 0 ? "no_template" : "accepted");
  // Until its templates and rates have arrived, the absence of records shows nothing.
  const bool is_usable = counts.empty() ? version == 0 : counts.size() > counts.count(kNoInterface);
  if (is_usable && datagram.undecoded_set_count == 0 && !counts.contains(kNoSamplingRate)) {
    if (!is_live(exporter)) exporter.live_start = clock_.now();
    exporter.last_time = clock_.now();
  }
  return {};
}

void FlowReceiver::check_sequence(const IpAddress& address, Exporter& exporter, uint16_t version,
                                  const FlowDatagram& datagram) {
  auto& numbers = exporter.next_sequence_numbers;
  if (const auto expected = numbers.extract({version, datagram.domain_id})) {
    const uint32_t gap = datagram.sequence_number - expected.mapped();
    if (gap > 0 && gap < kMaxSequenceGap) {
      get_counter("flow_sequence_gaps_total", "Times that flow datagrams were lost or reordered.")
          .Increment();
      record_warning("flow_loss",
                     fmt::format("datagrams of flow exporter {} are lost, so its rates are too "
                                 "low; check the path, and net.core.rmem_max on this host",
                                 address));
    }
  }
  if (datagram.next_sequence_number && numbers.size() < FlowDecoder::kMaxDomainCount)
    numbers[{version, datagram.domain_id}] = *datagram.next_sequence_number;
}

std::string_view FlowReceiver::add_record(const IpAddress& address, Exporter& exporter,
                                          FlowRecord record) const {
  if (const auto* reason = std::get_if<SkipReason>(&record.content)) {
    warn_about_header(address, *reason);
    return get_name(*reason);
  }
  const ExporterConfig& config = exporter.config;
  if (record.sampling_rate == 0) record.sampling_rate = config.sampling_rate;
  if (record.input_ifindex == 0) record.input_ifindex = config.default_ifindex;
  if (record.sampling_rate > kMaxUsefulSamplingRate) {
    record_warning("flow_sampling_rate",
                   fmt::format("flow exporter {} samples 1 in {} packets, too few to trace a "
                               "flood; set its sampling rate to {} or less",
                               address, record.sampling_rate, kMaxUsefulSamplingRate));
  }
  const auto link = config.links.find(record.input_ifindex);
  if (link == config.links.end()) {
    const auto* header = std::get_if<SampledHeader>(&record.content);
    if (header != nullptr && !callbacks_.on_other_header(*header)) return "overflow";
    if (config.links.empty() || config.ignored_ifindexes.contains(record.input_ifindex))
      return header != nullptr ? "accepted" : "ignored";
    // The router itself has sent the packet.
    if (record.input_ifindex == 0 || record.input_ifindex == kSflowInternalIfindex)
      return kNoInterface;
    record_warning("flow_unmapped",
                   fmt::format("flow exporter {} reports packets from ifIndex {}; add it to the "
                               "ifindexes of a link, or to the exporter's ignored_ifindexes",
                               address, record.input_ifindex));
    return "unmapped_interface";
  }
  // The packet may also have been sampled on its input interface.
  if (record.is_egress) return "egress";
  if (record.sampling_rate == 0) return kNoSamplingRate;
  if (const auto* flow = std::get_if<FlowSummary>(&record.content)) {
    exporter.max_flow_duration =
        std::clamp(flow->duration, exporter.max_flow_duration, FlowStore::kMaxFlowDuration);
  }
  callbacks_.on_link_record(link->second, record);
  return "accepted";
}

void set_silent_exporter_gauge(size_t exporter_count) {
  get_gauge("flow_silent_exporters", "Exporters of links that send nothing usable.")
      .Set(double(exporter_count));
}

void FlowReceiver::check_exporters() {
  if (clock_.now() < config_time_ + kSilenceTimeout) return;
  std::vector<IpAddress> addresses;
  for (const auto& [address, exporter] : exporters_) {
    if (!exporter.config.links.empty() && !is_live(exporter)) addresses.push_back(address);
  }
  if (std::exchange(silent_addresses_, addresses) == addresses) return;
  set_silent_exporter_gauge(addresses.size());
  if (addresses.empty()) return clear_warning("flow_silent");
  set_warning(
      "flow_silent",
      fmt::format(
          "flow exporter {} has sent nothing usable for {} s, so the rates of its links are "
          "unknown; records need an input interface or a configured default_ifindex, and those of "
          "NetFlow and IPFIX also a "
          "template and an announced or configured sampling_rate (1 if the router does not sample)",
          fmt::join(addresses, ", "), kSilenceTimeout / 1s));
}

std::optional<TimePoint> FlowReceiver::find_live_start(const LinkId& link) const {
  const auto exporter = link_exporters_.find(link);
  if (exporter == link_exporters_.end() || !is_live(*exporter->second)) return std::nullopt;
  return exporter->second->live_start;
}

std::optional<TimePoint> FlowReceiver::find_live_start() const {
  std::optional<TimePoint> start;
  for (const Exporter& exporter : exporters_ | std::views::values) {
    if (!exporter.config.links.empty() && is_live(exporter))
      start = std::min(start.value_or(TimePoint::max()), exporter.live_start);
  }
  return start;
}

bool FlowReceiver::is_settled() const {
  return std::ranges::none_of(exporters_ | std::views::values, [&](const Exporter& exporter) {
    return is_live(exporter) && clock_.now() < exporter.live_start + exporter.max_flow_duration;
  });
}

}  // namespace bifrost
