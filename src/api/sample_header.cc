#include "api/sample_header.h"

#include <fmt/format.h>

#include "packet/digest_input.h"

namespace bifrost {
namespace {

Json convert_header(const DigestInput& input) {
  Json json = {{"source", to_string(input.get_source())},
               {"destination", to_string(input.get_destination())},
               {"protocol", input.get_protocol()},
               {"upper_layer_length", input.get_upper_layer_length()}};
  const auto add_field = [&](const char* name, const auto& value) {
    if (value) json[name] = *value;
  };
  add_field("source_port", input.get_source_port());
  add_field("destination_port", input.get_destination_port());
  add_field("tcp_flags", input.get_tcp_flags());
  add_field("tcp_window", input.get_tcp_window());
  return json;
}

}  // namespace

Json convert_sample_headers(const google::protobuf::RepeatedPtrField<std::string>& inputs) {
  Json headers = Json::array();
  for (const std::string& bytes : inputs) {
    if (bytes.empty() || bytes.size() != DigestInput::get_size(bytes.front() == 6)) continue;
    DigestInput input;
    std::ranges::copy(bytes, input.bytes.begin());
    headers.push_back(convert_header(input));
  }
  return headers;
}

Section describe_sample_headers(const Json& headers) {
  Section section{.title = "Sample headers (the sources may be forged)",
                  .column_names = {"Source", "Port", "Destination", "Port", "Protocol", "Length",
                                   "TCP flags", "Window"}};
  for (const Json& header : headers) {
    const auto get_number = [&](const char* name) {
      return header.contains(name) ? header.at(name).dump() : "-";
    };
    const std::string flags =
        header.contains("tcp_flags") ? fmt::format("{:#04x}", header.value("tcp_flags", 0)) : "-";
    section.rows.push_back({header.at("source"), get_number("source_port"),
                            header.at("destination"), get_number("destination_port"),
                            get_number("protocol"), get_number("upper_layer_length"), flags,
                            get_number("tcp_window")});
  }
  return section;
}

}  // namespace bifrost
