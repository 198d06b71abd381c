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
constexpr Duration kSilenceTimeout = ExportActivity::kSilenceTimeout;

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

uint32_t get_input_ifindex(const FlowRecord& record, const ExporterConfig& config) {
  return record.input_ifindex != 0 ? record.input_ifindex : config.default_ifindex;
}

// True if the router itself has sent the packet.
bool is_own_ifindex(uint32_t ifindex) {
  return ifindex == 0 || ifindex == kSflowInternalIfindex;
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

void check_sequence(const IpAddress& address, const FlowDatagram& datagram, bool is_duplicate,
                    const SessionKey& key, ExportSessions& sessions) {
  ExportSession& session = sessions.at(key);
  const uint32_t gap =
      datagram.sequence_number - session.next_sequence_number.value_or(datagram.sequence_number);
  if (is_duplicate && gap >= kMaxSequenceGap) return;
  // One sequence may run through several source ports.
  const auto precedes_datagram = [&](const ExportSessions::value_type& other) {
    return other.first.version == key.version && other.first.domain_id == key.domain_id &&
           other.second.next_sequence_number == datagram.sequence_number;
  };
  const bool has_loss =
      gap > 0 && gap < kMaxSequenceGap && std::ranges::none_of(sessions, precedes_datagram);
  session.next_sequence_number = datagram.next_sequence_number;
  if (!has_loss) return;
  get_counter("flow_sequence_gaps_total", "Times that flow datagrams were lost or reordered.")
      .Increment();
  record_warning("flow_loss",
                 fmt::format("datagrams of flow exporter {} are lost, so its rates are too "
                             "low; check the path, and net.core.rmem_max on this host",
                             address));
}

// True if `datagram` shows that its session reports the packets that enter the router. Until the
// templates and rates have arrived, the absence of records shows nothing.
bool is_usable(const FlowDatagram& datagram, bool is_sflow, const ExporterConfig& config) {
  if (datagram.undecoded_set_count > 0) return false;
  if (datagram.records.empty()) return is_sflow;
  bool has_usable_record = false;
  for (const FlowRecord& record : datagram.records) {
    if (const auto* reason = std::get_if<SkipReason>(&record.content)) {
      has_usable_record |= is_sflow && !is_coverage_loss(*reason);
      continue;
    }
    const uint32_t ifindex = get_input_ifindex(record, config);
    if (!config.links.contains(ifindex)) {
      has_usable_record |= !is_own_ifindex(ifindex);
    } else if (!record.is_egress) {
      if (record.sampling_rate == 0 && config.sampling_rate == 0) return false;
      has_usable_record = true;
    }
  }
  return has_usable_record;
}

std::optional<Duration> find_min_flow_duration(const FlowDatagram& datagram) {
  std::optional<Duration> duration;
  for (const FlowRecord& record : datagram.records) {
    if (const auto* flow = std::get_if<FlowSummary>(&record.content))
      duration = std::min(flow->duration, duration.value_or(Duration::max()));
  }
  return duration;
}

}  // namespace

void FlowReceiver::set_config(const FlowConfig& config) {
  agents_ = config.agents;
  config_time_ = clock_.now();
  link_exporters_.clear();
  std::erase_if(exporters_,
                [&](const auto& element) { return !config.exporters.contains(element.first); });
  for (const auto& [address, exporter_config] : config.exporters) {
    const auto [element, is_new] = exporters_.try_emplace(address);
    Exporter& exporter = element->second;
    if (is_new) exporter.add_time = config_time_;
    exporter.config = exporter_config;
    auto previous_links = std::exchange(exporter.links, {});
    for (const LinkId& link : exporter_config.links | std::views::values) {
      link_exporters_[link] = &exporter;
      exporter.links.insert(previous_links.extract(link));
      exporter.links.try_emplace(link, config_time_);
    }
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
  const uint16_t version = bytes.size() < 2 ? kSflowVersion : load_big_u16(bytes.data());
  const bool is_sflow = version == kSflowVersion;
  Exporter agent;  // A prefix has too many addresses to keep state for each.
  const auto listed = exporters_.find(address);
  const auto is_sender = [&](const Prefix& prefix) { return prefix.contains(address); };
  if (listed == exporters_.end() && (!is_sflow || std::ranges::none_of(agents_, is_sender))) {
    return make_error(ErrorCode::kForbidden, "its address is not the exporter of a link{}",
                      is_sflow ? ", and not in sflow.agents" : "");
  }
  Exporter& exporter = listed == exporters_.end() ? agent : listed->second;
  const TimePoint now = clock_.now();
  BIFROST_ASSIGN(const FlowDatagram datagram,
                 exporter.decoder.decode_datagram(bytes, sender.port, now));
  const SessionKey key{version, datagram.domain_id, sender.port};
  ExportSession& session = select_session(exporter, key);
  const bool is_duplicate =
      !datagram.records.empty() && !exporter.duplicates.add_datagram(bytes, now);
  check_sequence(address, datagram, is_duplicate, key, exporter.sessions);
  if (datagram.undecoded_set_count > 0) exporter.undecoded_time = now;
  if (is_usable(datagram, is_sflow, exporter.config)) {
    exporter.has_been_live = true;
    if (!is_live(exporter)) exporter.live_start = now;
    session.activity.record_datagram(now, find_min_flow_duration(datagram));
  }
  if (is_duplicate) {
    count_datagram("duplicate");
    return {};
  }
  if (!datagram.missing_element.empty()) {
    record_warning("flow_missing_element",
                   fmt::format("the records of flow exporter {} lack {}, so floods are missed or "
                               "get wrong rules; add it to the exporter's template",
                               address, datagram.missing_element));
  }
  std::map<std::string_view, double> counts;
  for (const FlowRecord& record : datagram.records)
    ++counts[add_record(address, exporter, key, record)];
  for (const auto& [outcome, count] : counts) count_records(is_sflow, outcome, count);
  count_datagram(datagram.undecoded_set_count > 0 ? "no_template" : "accepted");
  return {};
}

ExportSession& FlowReceiver::select_session(Exporter& exporter, const SessionKey& key) const {
  ExportSessions& sessions = exporter.sessions;
  if (sessions.size() == FlowDecoder::kMaxDomainCount && !sessions.contains(key)) {
    sessions.erase(std::ranges::min_element(
        sessions, {}, [](const auto& element) { return element.second.receipt_time; }));
  }
  ExportSession& session = sessions.try_emplace(key, ExportSession{clock_.now()}).first->second;
  session.receipt_time = clock_.now();
  return session;
}

bool FlowReceiver::is_live(const Exporter& exporter) const {
  return std::ranges::any_of(exporter.sessions | std::views::values, [&](const auto& session) {
    return session.activity.is_live(clock_.now());
  });
}

// The wait ends, because a broken exporter must not stop the others' detector.
bool FlowReceiver::is_starting(const Exporter& exporter) const {
  constexpr Duration kMaxTemplateDelay = 65s;
  constexpr Duration kMaxUndecodedInterval = 2s;
  const TimePoint now = clock_.now();
  const Duration timeout = exporter.sessions.empty() ? kSilenceTimeout : kMaxTemplateDelay;
  return !exporter.links.empty() && now < exporter.add_time + timeout &&
         (!exporter.has_been_live || exporter.undecoded_time > now - kMaxUndecodedInterval);
}

std::string_view FlowReceiver::add_record(const IpAddress& address, Exporter& exporter,
                                          const SessionKey& key, FlowRecord record) const {
  const ExporterConfig& config = exporter.config;
  if (record.sampling_rate == 0) record.sampling_rate = config.sampling_rate;
  record.input_ifindex = get_input_ifindex(record, config);
  const auto link = config.links.find(record.input_ifindex);
  if (const auto* reason = std::get_if<SkipReason>(&record.content)) {
    warn_about_header(address, *reason);
    if (link != config.links.end() && (key.version != kSflowVersion || is_coverage_loss(*reason)))
      exporter.links.at(link->second).reject_record();
    return get_name(*reason);
  }
  if (record.sampling_rate > kMaxUsefulSamplingRate) {
    record_warning("flow_sampling_rate",
                   fmt::format("flow exporter {} samples 1 in {} packets, too few to trace a "
                               "flood; set its sampling rate to {} or less",
                               address, record.sampling_rate, kMaxUsefulSamplingRate));
  }
  if (link == config.links.end()) {
    const auto* header = std::get_if<SampledHeader>(&record.content);
    if (header != nullptr && !callbacks_.on_other_header(*header)) return "overflow";
    if (config.links.empty() || config.ignored_ifindexes.contains(record.input_ifindex))
      return header != nullptr ? "accepted" : "ignored";
    if (is_own_ifindex(record.input_ifindex)) return kNoInterface;
    record_warning("flow_unmapped",
                   fmt::format("flow exporter {} reports packets from ifIndex {}; add it to the "
                               "ifindexes of a link, or to the exporter's ignored_ifindexes",
                               address, record.input_ifindex));
    return "unmapped_interface";
  }
  return add_link_record(exporter, key, link->second, record);
}

std::string_view FlowReceiver::add_link_record(Exporter& exporter, const SessionKey& key,
                                               const LinkId& link, FlowRecord& record) const {
  LinkCoverage& coverage = exporter.links.at(link);
  // An egress packet may also have been sampled on its input interface.
  if (record.is_egress || record.sampling_rate == 0) {
    coverage.reject_record();
    return record.is_egress ? "egress" : kNoSamplingRate;
  }
  if (!coverage.accept_record(key, record, clock_.now())) return "redundant";
  if (auto* flow = std::get_if<FlowSummary>(&record.content)) {
    flow->expiry_period = exporter.sessions.at(key).activity.get_expiry_period();
    exporter.max_flow_duration =
        std::clamp(flow->duration, exporter.max_flow_duration, FlowStore::kMaxFlowDuration);
  }
  callbacks_.on_link_record(link, record);
  return "accepted";
}

void set_silent_exporter_gauge(size_t exporter_count) {
  get_gauge("flow_silent_exporters", "Exporters of links that send nothing usable.")
      .Set(double(exporter_count));
}

void FlowReceiver::check_links() {
  std::vector<LinkId> links;
  for (Exporter& exporter : exporters_ | std::views::values) {
    for (auto& [link, coverage] : exporter.links) {
      coverage.update_sessions(exporter.sessions, clock_.now());
      if ((!coverage.find_start_time() || coverage.has_silent_session()) && is_live(exporter))
        links.push_back(link);
    }
  }
  if (std::exchange(uncovered_links_, links) == links) return;
  if (links.empty()) return clear_warning("flow_uncovered");
  set_warning(
      "flow_uncovered",
      fmt::format("a flow exporter sends nothing usable for link {}, or for a part of it, so its "
                  "rates are unknown or too low; a process or line card has stopped, or the "
                  "records are of egress, or lack a sampling rate, a packet count or addresses",
                  fmt::join(links, ", ")));
}

void FlowReceiver::check_exporters() {
  check_links();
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
          "NetFlow and IPFIX also a packet count, a "
          "template and an announced or configured sampling_rate (1 if the router does not sample)",
          fmt::join(addresses, ", "), kSilenceTimeout / 1s));
}

std::optional<CoveredInterval> FlowReceiver::find_covered_interval(const LinkId& link) const {
  const auto found = link_exporters_.find(link);
  if (found == link_exporters_.end() || !is_live(*found->second)) return std::nullopt;
  const Exporter& exporter = *found->second;
  const LinkCoverage& coverage = exporter.links.at(link);
  const std::optional<TimePoint> link_start = coverage.find_start_time();
  if (!link_start) return std::nullopt;
  const TimePoint now = clock_.now();
  const TimePoint start = std::max(*link_start, exporter.live_start);
  // The other sessions can show a flood, but never a whole retention window without one.
  const TimePoint settled_time =
      std::max(start + exporter.max_flow_duration,
               coverage.has_silent_session() ? now - kEvidenceWindow : start);
  return CoveredInterval{start,
                         std::clamp(coverage.find_covered_time(exporter.sessions).value_or(now),
                                    std::max(start, now - kSilenceTimeout), now),
                         settled_time};
}

std::optional<CoveredInterval> FlowReceiver::find_covered_interval() const {
  std::optional<CoveredInterval> total;
  for (const LinkId& link : link_exporters_ | std::views::keys) {
    const std::optional<CoveredInterval> interval = find_covered_interval(link);
    if (!interval) continue;
    if (!total) total = interval;
    total = {std::min(total->start, interval->start), std::max(total->end, interval->end),
             std::min(total->settled_time, interval->settled_time)};
  }
  return total;
}

bool FlowReceiver::is_settled() const {
  return std::ranges::none_of(exporters_ | std::views::values, [&](const Exporter& exporter) {
    return is_starting(exporter) ||
           (is_live(exporter) && clock_.now() < exporter.live_start + exporter.max_flow_duration);
  });
}

}  // namespace bifrost
