// Edits Ethernet frames without VLAN tags or IPv6 extension headers.
#pragma once

#include <string>

#include "common/address.h"

namespace bifrost::bench {

class EditableFrame {
 public:
  explicit EditableFrame(std::string bytes) : bytes_(std::move(bytes)) {}

  bool is_ipv6() const;
  bool is_syn() const;
  IpAddress get_source() const;
  IpAddress get_destination() const;

  void set_source(const IpAddress& address);
  void set_destination(const IpAddress& address);
  // Makes a SYN that of another connection: sets its port, sequence number, IPv4 identification and
  // timestamp from `random_bits`.
  void randomize_syn(uint64_t random_bits);
  // Offsets the IPv4 identification and a TCP sequence number, so that a replayed packet is new.
  void advance_identifiers(uint32_t step_count);
  // Pads an IPv4 packet that a capture truncated.
  void restore_length();

  // Sets the DSCP, the checksums and the MAC addresses, and returns the bytes to send.
  const std::string& finish_frame(uint8_t dscp);

 private:
  uint8_t* get_bytes(size_t offset) { return reinterpret_cast<uint8_t*>(&bytes_[offset]); }
  size_t get_source_offset() const;
  size_t get_upper_layer_offset() const;
  // 0 if the packet holds no whole upper layer.
  uint8_t get_unfragmented_protocol() const;
  IpAddress read_address(size_t offset) const;

  std::string bytes_;
};

}  // namespace bifrost::bench
