#include "common/mac_address.h"

#include <fmt/format.h>

#include <charconv>

#include "common/text.h"

namespace bifrost {

Result<MacAddress> parse_mac_address(std::string_view text) {
  std::string digits = normalize_text(text);
  std::erase_if(digits, [](char c) { return c == ':' || c == '-' || c == '.'; });
  uint64_t value = 0;
  const char* end = digits.data() + digits.size();
  if (digits.size() != 12 || std::from_chars(digits.data(), end, value, 16).ptr != end) {
    return make_input_error("{} is not a MAC address", quote_text(text));
  }
  return decode_mac_address(value);
}

std::string format_mac_address(const MacAddress& address) {
  return fmt::format("{:02x}", fmt::join(address, ":"));
}

}  // namespace bifrost
