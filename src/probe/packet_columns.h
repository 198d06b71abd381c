// The fields by which a probe selects packets, with one array per field. A batch is transposed
// once, and each test then takes a few vector instructions for 32 packets.
#pragma once

#include "probe/input_selection.h"
#include "probe/ipv4_range_set.h"

namespace bifrost {

// One value per input of a batch. The values beyond its last input are undefined.
template <typename Value>
using PacketColumn = std::array<Value, PacketBatch::kCapacity>;

class ByteSet {
 public:
  void insert(uint8_t value) { bits_[value / 8] |= 1 << value % 8; }
  bool contains(uint8_t value) const { return (bits_[value / 8] >> value % 8 & 1) != 0; }
  size_t size() const {
    size_t count = 0;
    for (const uint8_t byte : bits_) count += std::popcount(byte);
    return count;
  }
  const std::array<uint8_t, 32>& get_bits() const { return bits_; }

 private:
  std::array<uint8_t, 32> bits_{};
};

// Contains a /24 or /48 if both of its last two bytes occur in some subnet that was inserted.
struct SubnetFilter {
  ByteSet high_bytes;
  ByteSet low_bytes;
};

// A multiply-shift hash of an IPv4 client's address and the ports, both read as little-endian.
struct FlowHash {
  uint64_t mask = 0;
  uint64_t multiplier = 1;  // Odd.

  uint32_t get_rank(uint32_t client, uint32_t ports) const {
    return uint32_t((((uint64_t{client} << 32 | ports) ^ mask) * multiplier) >> 32);
  }
};

class PacketColumns {
 public:
  struct Fields {
    PacketColumn<uint8_t> subnet_high_bytes;  // Of the destination.
    PacketColumn<uint8_t> subnet_low_bytes;
    PacketColumn<uint8_t> source_high_bytes;  // The same of the source.
    PacketColumn<uint8_t> source_low_bytes;
    PacketColumn<uint8_t> partitions;  // See get_sample_partition().
    PacketColumn<uint8_t> tcp_flags;   // The byte at their offset, whatever the protocol.
    PacketColumn<uint32_t> sources;    // These two as in FlowHash.
    PacketColumn<uint32_t> ports;
    InputBits ipv6_inputs;
  };

  explicit PacketColumns(const PacketBatch& batch,
                         InstructionSet instruction_set = detect_instruction_set());

  uint8_t get_partition(size_t index) const { return fields_.partitions[index]; }

  InputBits select_destinations(const SubnetFilter& filter) const;
  InputBits select_sources(const SubnetFilter& filter) const;
  InputBits select_ipv4_sources(const Ipv4RangeSet& addresses) const;
  InputBits select_ipv6() const { return intersect_inputs(fields_.ipv6_inputs, all_inputs_.words); }
  // The inputs whose SYN, RST and ACK flags equal `flags`, and some of other protocols.
  InputBits select_handshake_flags(uint8_t flags) const;
  // The inputs whose value is at most the maximum of their partition.
  InputBits select_by_partition(const PacketColumn<uint8_t>& values,
                                const std::array<uint8_t, 256>& max_values) const;
  // The inputs whose rank, with the source as the client, is at most `max_rank`.
  InputBits select_flows(FlowHash hash, uint32_t max_rank) const;

 private:
  InputBits select_matching(const auto& predicate) const;

  alignas(64) Fields fields_;
  InputSet all_inputs_;
  InstructionSet instruction_set_;
};

inline constexpr uint8_t kHandshakeFlags = kTcpFlagSyn | kTcpFlagRst | kTcpFlagAck;

}  // namespace bifrost
