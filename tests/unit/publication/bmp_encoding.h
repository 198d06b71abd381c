// Builds the BMP messages of a router.
#pragma once

#include <boost/algorithm/hex.hpp>

#include "dataplane/bgp_communities.h"
#include "publication/bmp_message.h"

namespace bifrost {

inline constexpr uint8_t kPostPolicy = 0x40;

inline std::string decode_hex(std::string text) {
  std::erase(text, ' ');
  return boost::algorithm::unhex(text);
}

inline std::string add_length(const std::string& bytes, size_t length_size) {
  return encode_bgp_integer(bytes.size(), length_size) + bytes;
}

inline std::string encode_bgp(uint8_t type, const std::string& body) {
  return std::string(16, '\xff') + encode_bgp_integer(19 + body.size(), 2) + char(type) + body;
}

inline std::string encode_bmp(BmpMessageType type, const std::string& payload, uint8_t peer = 1,
                              uint8_t flags = kPostPolicy, uint8_t peer_type = 0) {
  const std::string body = std::string{char(peer_type), char(flags)} + std::string(23, 0) +
                           char(peer) + std::string(16, 0) + payload;
  return "\x03" + encode_bgp_integer(6 + body.size(), 4) + char(type) + body;
}

// The arguments are hexadecimal.
inline std::string encode_update(const char* withdrawn, const std::string& attributes,
                                 const char* nlri) {
  return encode_bgp(2, add_length(decode_hex(withdrawn), 2) +
                           add_length(decode_hex(attributes), 2) + decode_hex(nlri));
}

inline const std::string kPathFrom65001 = "40020a 0202 0000fc00 0000fde9";
inline const std::string kPathFrom65002 = "400206 0201 0000fdea";

}  // namespace bifrost
