#include "flow/flow_decoder.h"

#include <algorithm>
#include <boost/container_hash/hash.hpp>

#include "capture/sflow.h"

namespace bifrost {
namespace {

constexpr uint16_t kMinDataSetId = 256;
constexpr uint16_t kEnterpriseBit = 0x8000;
constexpr uint16_t kNetflowInterfaceScope = 2;
constexpr uint16_t kIngressInterface = 10;

Result<uint16_t> take_u16(ByteSpan& bytes) {
  if (bytes.size() < 2) return make_input_error("a template is truncated");
  return load_big_u16(std::exchange(bytes, bytes.subspan(2)).data());
}

Result<IpfixField> take_field(ByteSpan& bytes, bool is_ipfix) {
  IpfixField field;
  BIFROST_ASSIGN(field.element_id, take_u16(bytes));
  BIFROST_ASSIGN(field.length, take_u16(bytes));
  if (is_ipfix && (field.element_id & kEnterpriseBit) != 0) {
    BIFROST_TRY(take_u16(bytes));  // The enterprise number has two such parts.
    BIFROST_TRY(take_u16(bytes));
    field.element_id = 0;
  }
  return field;
}

// RFC 3954, sections 5.2 and 6.1, and RFC 7011, section 3.4.
Result<> read_templates(ByteSpan bytes, bool is_ipfix, bool is_options, IpfixSession& session) {
  while (bytes.size() >= 4) {
    const uint16_t id = *take_u16(bytes);
    size_t field_count = *take_u16(bytes);
    // It is padding or a withdrawal, which does not apply over UDP.
    if (id == 0 || (is_ipfix && field_count == 0)) continue;
    size_t netflow_scope_count = 0;
    if (is_options) {
      BIFROST_ASSIGN(const size_t option_size, take_u16(bytes));
      // NetFlow states the sizes of the scope fields and of the others.
      if (!is_ipfix) {
        netflow_scope_count = field_count / 4;
        field_count = netflow_scope_count + option_size / 4;
      }
    }
    std::vector<IpfixField> fields;
    while (fields.size() < field_count) {
      BIFROST_ASSIGN(IpfixField field, take_field(bytes, is_ipfix));
      if (fields.size() < netflow_scope_count)
        field.element_id = field.element_id == kNetflowInterfaceScope ? kIngressInterface : 0;
      fields.push_back(field);
    }
    BIFROST_TRY(session.add_template(id, fields, is_options));
  }
  return {};
}

Duration get_flow_duration(const IpfixRecord& record) {
  constexpr double kMaxDurationS = 0x1p31 / 1000;  // A longer difference of uptimes is negative.
  const IpfixValues& values = record.values;
  // The differences are unsigned, because the uptime and NTP's time wrap around.
  for (const double duration_s :
       {double(values.end_ms - values.start_ms) * 1e-3,
        double(values.end_ntp_time - values.start_ntp_time) * 0x1p-32,
        record.has_element(kFlowStartSysUpTime) && record.has_element(kFlowEndSysUpTime)
            ? (values.end_uptime_ms - values.start_uptime_ms) * 1e-3
            : 0,
        (double(values.start_age_us) - values.end_age_us) * 1e-6, values.duration_ms * 1e-3,
        values.duration_us * 1e-6, double(values.end_s - values.start_s)}) {
    if (duration_s > 0 && duration_s < kMaxDurationS) return 1us * std::llround(duration_s * 1e6);
  }
  return {};
}

bool has_total_counts(const IpfixRecord& record) {
  return !record.has_element(kPacketDeltaCount);
}

bool has_absolute_times(const IpfixValues& values) {
  return (values.start_ms | values.start_ntp_time | values.start_uptime_ms | values.start_s |
          values.end_ms | values.end_ntp_time | values.end_uptime_ms | values.end_s) != 0;
}

FlowIdentity build_flow_identity(const IpfixRecord& record, const SessionKey& key) {
  const IpfixValues& values = record.values;
  return {boost::hash_value(std::tie(
              key.version, key.domain_id, key.source_port, values.input_ifindex, values.direction,
              values.ipv4_source, values.ipv4_destination, values.ipv6_source,
              values.ipv6_destination, values.protocol, values.source_port, values.destination_port,
              values.start_ms, values.start_ntp_time, values.start_uptime_ms, values.start_s)),
          has_total_counts(record)};
}

// Returns the name of an element without which `record` hides a flood or gives a wrong rule.
std::string_view find_missing_element(const IpfixRecord& record) {
  const IpfixValues& values = record.values;
  const bool has_address = values.ipv4_destination != 0 ||
                           values.ipv6_destination != decltype(values.ipv6_destination){};
  if (record.section_type || !has_address) return {};
  if (!record.has_element(kPacketDeltaCount) && !record.has_element(kPacketTotalCount))
    return "packetDeltaCount";
  if (!record.has_element(has_total_counts(record) ? kOctetTotalCount : kOctetDeltaCount))
    return has_total_counts(record) ? "octetTotalCount" : "octetDeltaCount";
  if (!record.has_element(kProtocolIdentifier)) return "protocolIdentifier";
  if (values.protocol == kProtocolTcp && !record.has_element(kTcpControlBits))
    return "tcpControlBits";
  return {};
}

FlowRecord::Content build_flow_summary(const IpfixRecord& record) {
  const IpfixValues& values = record.values;
  const bool is_total = has_total_counts(record);
  FlowSummary flow{.protocol = values.protocol,
                   .source_port = values.source_port,
                   .destination_port = values.destination_port,
                   .tcp_flags = uint8_t(values.tcp_flags),
                   .packet_count = is_total ? values.total_packet_count : values.packet_count,
                   .byte_count = is_total ? values.total_byte_count : values.byte_count,
                   .duration = get_flow_duration(record),
                   .has_ports = record.has_element(kSourceTransportPort) ||
                                record.has_element(kDestinationTransportPort)};
  if (values.ipv4_destination != 0) {
    store_big_u32(flow.source.bytes.data(), values.ipv4_source);
    store_big_u32(flow.destination.bytes.data(), values.ipv4_destination);
  } else if (values.ipv6_destination != decltype(values.ipv6_destination){}) {
    flow.source = {.is_ipv6 = true, .bytes = values.ipv6_source};
    flow.destination = {.is_ipv6 = true, .bytes = values.ipv6_destination};
  } else {
    return SkipReason::kNotIp;
  }
  if (is_total && !record.has_element(kPacketTotalCount)) return SkipReason::kMalformed;
  return flow;
}

}  // namespace

Result<FlowDatagram> FlowDecoder::decode_datagram(ByteSpan datagram, uint16_t source_port,
                                                  TimePoint now) {
  const uint16_t version = datagram.size() < 2 ? kSflowVersion : load_big_u16(datagram.data());
  if (version == kSflowVersion) return parse_sflow_datagram(datagram);
  if (version == kNetflowVersion || version == kIpfixVersion)
    return decode_message(datagram, {.version = version, .source_port = source_port}, now);
  return make_input_error("NetFlow version {} is not supported; export sFlow 5, NetFlow 9 or IPFIX",
                          version);
}

FlowDecoder::Domain& FlowDecoder::select_domain(const SessionKey& key, TimePoint now) {
  if (domains_.size() == kMaxDomainCount && !domains_.contains(key)) {
    domains_.erase(std::ranges::min_element(
        domains_, {}, [](const auto& element) { return element.second.use_index; }));
  }
  const auto [element, is_new] = domains_.try_emplace(key);
  Domain& domain = element->second;
  if (is_new) domain.timers.start_time = now;
  domain.use_index = ++use_count_;
  return domain;
}

// RFC 3954 scopes a NetFlow template to the address, so that of another source port applies too.
// That of IPFIX applies if its port is no exporting process with records of its own.
FlowDecoder::Domain* FlowDecoder::find_template_domain(const SessionKey& key,
                                                       uint16_t template_id) {
  if (Domain& own = domains_.at(key); own.session.has_template(template_id)) return &own;
  Domain* latest = nullptr;
  for (auto& [other, domain] : domains_) {
    if (other.version == key.version && other.domain_id == key.domain_id &&
        domain.session.has_template(template_id) &&
        (key.version == kNetflowVersion || !domain.has_data_records) &&
        (latest == nullptr || domain.use_index > latest->use_index)) {
      latest = &domain;
    }
  }
  if (latest != nullptr) latest->use_index = ++use_count_;
  return latest;
}

Result<FlowDatagram> FlowDecoder::decode_message(ByteSpan datagram, SessionKey key, TimePoint now) {
  const bool is_ipfix = key.version == kIpfixVersion;
  const size_t header_size = is_ipfix ? 16 : 20;
  if (datagram.size() < header_size ||
      (is_ipfix && load_big_u16(&datagram[2]) != datagram.size())) {
    return make_input_error("the header of version {} does not fit a datagram of {} bytes",
                            key.version, datagram.size());
  }
  FlowDatagram output{.domain_id = load_big_u32(&datagram[header_size - 4]),
                      .sequence_number = load_big_u32(&datagram[header_size - 8])};
  key.domain_id = output.domain_id;
  Domain& domain = select_domain(key, now);
  sampling_rates_.begin_datagram(key.source_port, key.domain_id, now);
  const uint16_t template_set_id = is_ipfix ? 2 : 0;
  uint32_t record_count = 0;
  const auto add_record = [&](const IpfixRecord& record) {
    ++record_count;
    if (record.is_option) return sampling_rates_.add_options(record);
    domain.has_data_records = true;
    output.records.push_back(build_record(record, key, domain.timers, now));
    if (output.missing_element.empty()) output.missing_element = find_missing_element(record);
  };
  for (ByteSpan rest = datagram.subspan(header_size); rest.size() >= 4;) {
    const uint16_t id = load_big_u16(rest.data());
    const size_t size = load_big_u16(&rest[2]);
    if (id == 0 && size == 0) break;  // Padding.
    if (size < 4 || size > rest.size()) {
      return make_input_error("set {} of {} bytes does not fit the {} bytes that remain", id, size,
                              rest.size());
    }
    const ByteSpan set = std::exchange(rest, rest.subspan(size)).first(size);
    if (id == template_set_id || id == template_set_id + 1) {
      BIFROST_TRY(read_templates(set.subspan(4), is_ipfix, id != template_set_id, domain.session));
    } else if (id < kMinDataSetId || size == 4) {
      continue;
    } else if (Domain* owner = find_template_domain(key, id)) {
      BIFROST_TRY(owner->session.decode_set(set, add_record));
    } else {
      ++output.undecoded_set_count;
    }
  }
  // IPFIX numbers the records, and NetFlow the datagrams.
  if (!is_ipfix || output.undecoded_set_count == 0)
    output.next_sequence_number = output.sequence_number + (is_ipfix ? record_count : 1);
  return output;
}

FlowRecord FlowDecoder::build_record(const IpfixRecord& record, const SessionKey& key,
                                     DomainTimers& timers, TimePoint now) {
  FlowRecord output{record.section_type ? parse_sampled_header(record.section, *record.section_type)
                                        : build_flow_summary(record),
                    record.values.input_ifindex, sampling_rates_.resolve_rate(record),
                    record.values.direction == 1};
  // With only relative times, a flow's next record cannot be told from the first of a new flow.
  auto* flow = std::get_if<FlowSummary>(&output.content);
  if (flow != nullptr && (flow->duration == 0s || has_absolute_times(record.values)))
    history_.reduce_to_interval(build_flow_identity(record, key), now, timers, *flow);
  return output;
}

}  // namespace bifrost
