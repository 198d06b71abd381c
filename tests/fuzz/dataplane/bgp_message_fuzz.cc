#include <cstdlib>

#include "dataplane/bgp_message.h"

extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  using namespace bifrost;
  const std::string_view input = to_string_view({data, size});
  const auto message = parse_bgp_message(input);
  if (message && *message && (*message)->size > size) std::abort();
  if (message && *message && (*message)->type == BgpMessageType::kNotification &&
      parse_bgp_notification((*message)->body).description.find('\n') != std::string::npos) {
    std::abort();
  }
  if (const auto open = parse_bgp_open(input)) {
    const std::string encoded = encode_bgp_open(*open);
    if (open->hold_time == 0s ||
        parse_bgp_open(parse_bgp_message(encoded).value()->body) != *open) {
      std::abort();
    }
  }
  if (parse_community(input).value_or("1234").size() != 4 ||
      parse_route_target(input).value_or("12345678").size() != 8 ||
      parse_large_community(input).value_or("123456789012").size() != 12 ||
      parse_interface_set(input).value_or(InterfaceSet{}).group_id >= 1 << 14) {
    std::abort();
  }
  return 0;
}
