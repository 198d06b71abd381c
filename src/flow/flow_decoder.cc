#include "flow/flow_decoder.h"

#include <algorithm>

#include "capture/sflow.h"

namespace bifrost {
namespace {

constexpr uint16_t kNetflowVersion = 9;
constexpr uint16_t kIpfixVersion = 10;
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

// Returns 0 if `values` state none.
uint32_t get_sampling_rate(const IpfixValues& values) {
  if (values.sampling_interval > 0) return values.sampling_interval;
  if (values.selected_count > 0) return 1 + values.skipped_count / values.selected_count;
  return values.sample_size > 0 ? values.population_size / values.sample_size : 0;
}

Duration get_flow_duration(const IpfixValues& values) {
  constexpr uint64_t kMaxDurationMs = 86'400'000;
  // The uptime wraps around, and so does its difference.
  for (const uint64_t duration_ms :
       {values.end_ms - values.start_ms, uint64_t{values.end_uptime_ms - values.start_uptime_ms},
        uint64_t{values.end_s - values.start_s} * 1000}) {
    if (duration_ms > 0 && duration_ms <= kMaxDurationMs) return 1ms * int64_t(duration_ms);
  }
  return {};
}

FlowRecord::Content build_flow_summary(const IpfixRecord& record) {
  const IpfixValues& values = record.values;
  FlowSummary flow{.protocol = values.protocol,
                   .source_port = values.source_port,
                   .destination_port = values.destination_port,
                   .tcp_flags = uint8_t(values.tcp_flags),
                   .packet_count = values.packet_count,
                   .byte_count = values.byte_count,
                   .duration = get_flow_duration(values),
                   .has_ports = record.has_ports};
  if (values.ipv4_destination != 0) {
    store_big_u32(flow.source.bytes.data(), values.ipv4_source);
    store_big_u32(flow.destination.bytes.data(), values.ipv4_destination);
  } else if (values.ipv6_destination != decltype(values.ipv6_destination){}) {
    flow.source = {.is_ipv6 = true, .bytes = values.ipv6_source};
    flow.destination = {.is_ipv6 = true, .bytes = values.ipv6_destination};
  } else {
    return SkipReason::kNotIp;
  }
  if (flow.packet_count == 0) return SkipReason::kMalformed;
  return flow;
}

}  // namespace

Result<FlowDatagram> FlowDecoder::decode_datagram(ByteSpan datagram) {
  // The version of sFlow has 32 bits.
  const uint16_t version = datagram.size() < 2 ? 0 : load_big_u16(datagram.data());
  if (version == 0) return parse_sflow_datagram(datagram);
  if (version == kNetflowVersion || version == kIpfixVersion)
    return decode_message(datagram, version);
  return make_input_error("NetFlow version {} is not supported; export sFlow 5, NetFlow 9 or IPFIX",
                          version);
}

IpfixSession& FlowDecoder::select_session(uint16_t version, uint32_t domain_id) {
  if (domains_.size() == kMaxDomainCount && !domains_.contains({version, domain_id})) {
    domains_.erase(std::ranges::min_element(
        domains_, {}, [](const auto& element) { return element.second.use_index; }));
  }
  Domain& domain = domains_[{version, domain_id}];
  domain.use_index = ++use_count_;
  return domain.session;
}

Result<FlowDatagram> FlowDecoder::decode_message(ByteSpan datagram, uint16_t version) {
  const bool is_ipfix = version == kIpfixVersion;
  const size_t header_size = is_ipfix ? 16 : 20;
  if (datagram.size() < header_size ||
      (is_ipfix && load_big_u16(&datagram[2]) != datagram.size())) {
    return make_input_error("the header of version {} does not fit a datagram of {} bytes", version,
                            datagram.size());
  }
  FlowDatagram output{.domain_id = load_big_u32(&datagram[header_size - 4]),
                      .sequence_number = load_big_u32(&datagram[header_size - 8])};
  IpfixSession& session = select_session(version, output.domain_id);
  const uint16_t template_set_id = is_ipfix ? 2 : 0;
  uint32_t record_count = 0;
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
      BIFROST_TRY(read_templates(set.subspan(4), is_ipfix, id != template_set_id, session));
    } else if (session.has_template(id) && size > 4) {
      BIFROST_TRY(session.decode_set(set, [&](const IpfixRecord& record) {
        ++record_count;
        add_record(record, output);
      }));
    } else if (id >= kMinDataSetId && size > 4) {
      ++output.undecoded_set_count;
    }
  }
  // IPFIX numbers the records, and NetFlow the datagrams.
  if (!is_ipfix || output.undecoded_set_count == 0)
    output.next_sequence_number = output.sequence_number + (is_ipfix ? record_count : 1);
  return output;
}

void FlowDecoder::add_record(const IpfixRecord& record, FlowDatagram& output) {
  const IpfixValues& values = record.values;
  if (record.is_option) return store_sampling_rate(values, output.domain_id);
  output.records.push_back(
      {record.section_type ? parse_sampled_header(record.section, *record.section_type)
                           : build_flow_summary(record),
       values.input_ifindex, find_sampling_rate(values, output.domain_id), values.direction == 1});
}

void FlowDecoder::store_sampling_rate(const IpfixValues& values, uint32_t domain_id) {
  const uint32_t rate = get_sampling_rate(values);
  if (rate == 0) return;
  // The exporter repeats the rates that it still uses.
  if (sampling_rates_.size() >= kMaxSamplingRateCount) sampling_rates_.clear();
  for (const std::optional<uint32_t> domain : {std::optional(domain_id), {}}) {
    if (values.sampler_id != 0)
      sampling_rates_[{domain, RateScope::kSampler, values.sampler_id}] = rate;
    if (values.input_ifindex != 0) {
      sampling_rates_[{domain, RateScope::kInterface, values.input_ifindex}] = rate;
    } else {
      // A sampler's rate applies to the records that name none, but not to those of another.
      sampling_rates_[{domain, values.sampler_id != 0 ? RateScope::kSampler : RateScope::kAll, 0}] =
          rate;
    }
  }
}

uint32_t FlowDecoder::find_sampling_rate(const IpfixValues& values, uint32_t domain_id) const {
  if (const uint32_t rate = get_sampling_rate(values); rate > 0) return rate;
  for (const auto& [scope, id] : {std::pair(RateScope::kSampler, values.sampler_id),
                                  {RateScope::kInterface, values.input_ifindex},
                                  {RateScope::kAll, 0}}) {
    for (const std::optional<uint32_t> domain : {std::optional(domain_id), {}}) {
      const auto rate = sampling_rates_.find({domain, scope, id});
      if (rate != sampling_rates_.end()) return rate->second;
    }
  }
  return 0;
}

}  // namespace bifrost
