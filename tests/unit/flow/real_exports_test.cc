// Compares the records of routers' exports with tshark's dissection. The captures are not in the
// repository.
#include <gtest/gtest.h>

#include <boost/algorithm/string.hpp>
#include <cstdio>
#include <ranges>

#include "capture/pcap_decoder.h"
#include "common/files.h"
#include "flow/flow_decoder.h"

namespace bifrost {
namespace {

using FieldValues = std::map<std::string, std::string>;  // Each is a list, with commas.

std::vector<std::string> read_tshark_fields(const std::filesystem::path& path, size_t frame_number,
                                            bool is_sflow, const FieldValues& fields) {
  const std::string command = fmt::format(
      "tshark -n -r '{}' -d udp.port==1-65535,{} -Y frame.number=={} -T fields -e {} 2>/dev/null",
      path.string(), is_sflow ? "sflow" : "cflow", frame_number,
      fmt::join(fields | std::views::keys, " -e "));
  FILE* output = popen(command.c_str(), "r");
  std::array<char, 16384> line{};
  EXPECT_NE(fgets(line.data(), line.size(), output), nullptr) << command;
  pclose(output);
  std::vector<std::string> values;
  boost::split(values, std::string(line.data()), boost::is_any_of("\t\n"));
  return values;
}

FieldValues list_decoded_fields(const FlowDatagram& datagram, bool is_sflow) {
  FieldValues fields;
  const auto add = [&](const std::string& field, const auto& value) {
    fields[field] +=
        fmt::format("{}{}", fields.contains(field) && !fields[field].empty() ? "," : "", value);
  };
  for (const FlowRecord& record : datagram.records) {
    add(is_sflow ? "sflow.flow_sample.input_interface_value" : "cflow.inputint",
        record.input_ifindex);
    if (is_sflow) add("sflow.flow_sample.sampling_rate", record.sampling_rate);
    if (const auto* header = std::get_if<SampledHeader>(&record.content)) {
      const bool is_ipv6 = header->input.is_ipv6();
      add(is_ipv6 ? "ipv6.src" : "ip.src", header->input.get_source());
      add(is_ipv6 ? "ipv6.dst" : "ip.dst", header->input.get_destination());
      add(is_ipv6 ? "ipv6.hlim" : "ip.ttl", header->ttl);
      continue;
    }
    const auto& flow = std::get<FlowSummary>(record.content);
    add(flow.source.is_ipv6 ? "cflow.srcaddrv6" : "cflow.srcaddr", flow.source);
    add(flow.source.is_ipv6 ? "cflow.dstaddrv6" : "cflow.dstaddr", flow.destination);
    add("cflow.protocol", flow.protocol);
    add("cflow.srcport", flow.source_port);
    add("cflow.dstport", flow.destination_port);
    add("cflow.tcpflags", fmt::format("{:#04x}", flow.tcp_flags));
    add("cflow.packets", flow.packet_count);
    add("cflow.octets", flow.byte_count);
  }
  return fields;
}

TEST(RealExports, EveryRecordEqualsTheDissectionOfTshark) {
  const char* configured_directory = std::getenv("BIFROST_CAPTURE_DIRECTORY");
  const auto directory =
      std::filesystem::path(configured_directory ? configured_directory : "../shared/captures") /
      "flows";
  if (!std::filesystem::exists(directory)) GTEST_SKIP() << directory << " does not exist";
  // The rates that each file's options state for its records' samplers. 0: it has no options.
  const std::map<std::string, std::set<uint32_t>> expected_rates = {
      {"data-sflow-expanded-sample.pcap", {1000}},
      {"iosxe-ipfix-sampling.pcap", {1000}},
      {"juniper-cpid.pcap", {0}},
      {"multiplesamplingrates.pcap", {2000, 4000}}};
  for (const auto& [name, expected] : expected_rates) {
    SCOPED_TRACE(name);
    const std::string file = read_file(directory / name).value();
    ByteSpan input = to_byte_span(file);
    PcapDecoder pcap;
    FlowDecoder decoder;
    std::set<uint32_t> rates;
    ByteSpan frame;
    for (size_t number = 1; pcap.decode_frames(input, {&frame, 1}) == 1U; ++number) {
      const ParsedPacket packet =
          parse_packet(frame, find_link_type(pcap.get_link_type()).value()).value();
      const ByteSpan payload =
          packet.upper_layer.first(packet.input.get_upper_layer_length()).subspan(8);
      const FlowDatagram datagram = decoder.decode_datagram(payload).value();
      EXPECT_EQ(datagram.undecoded_set_count, 0);
      for (const FlowRecord& record : datagram.records) rates.insert(record.sampling_rate);
      const bool is_sflow = load_big_u16(payload.data()) == 0;
      const FieldValues fields = list_decoded_fields(datagram, is_sflow);
      if (fields.empty()) continue;
      const auto columns = read_tshark_fields(directory / name, number, is_sflow, fields);
      for (size_t column = 0; const auto& [field, values] : fields) {
        const std::string& dissected = columns.at(column++);
        // The datagram's own IP header precedes the sampled one.
        EXPECT_TRUE(dissected == values ||
                    (field.starts_with("ip") && dissected.ends_with("," + values)))
            << field << ": " << values << " differs from " << dissected;
      }
    }
    EXPECT_EQ(rates, expected);
  }
}

}  // namespace
}  // namespace bifrost
