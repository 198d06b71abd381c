// Compares the batch parsers of every instruction set with parse_packet().
#pragma once

#include <algorithm>

#include "packet/packet_parser.h"

namespace bifrost {

// Passes `call_size` frames to each parse_packets() call. Requires at most one batch of frames.
inline bool is_batch_equal_to_single_packets(std::span<const ByteSpan> frames, LinkType link_type,
                                             size_t call_size = PacketBatch::kCapacity) {
  static PacketBatch expected;
  static PacketBatch actual;
  expected.clear();
  for (const ByteSpan frame : frames) {
    const auto packet = parse_packet(frame, link_type);
    if (!packet) {
      ++expected.skip_counts[static_cast<size_t>(packet.error())];
      continue;
    }
    expected.max_upper_layer_length =
        std::max(expected.max_upper_layer_length, packet->input.get_upper_layer_length());
    expected.inputs[expected.packet_count] = packet->input;
    if (is_icmp_error(packet->input))
      expected.quoted_flows[expected.packet_count] =
          find_quoted_flow(packet->input, packet->upper_layer);
    expected.ttls[expected.packet_count++] = packet->ttl;
  }
  return std::ranges::all_of(
      list_supported_instruction_sets(), [&](InstructionSet instruction_set) {
        actual.clear();
        // A parser must overwrite every byte.
        for (size_t index = 0; index < expected.packet_count; ++index) {
          actual.inputs[index].bytes.fill(0xa5);
          actual.ttls[index] = ~expected.ttls[index];
          actual.quoted_flows[index] = is_icmp_error(expected.inputs[index])
                                           ? ~expected.quoted_flows[index]
                                           : expected.quoted_flows[index];
        }
        for (size_t start = 0; start < frames.size(); start += call_size) {
          parse_packets(frames.subspan(start, std::min(call_size, frames.size() - start)),
                        link_type, actual, instruction_set);
        }
        return std::ranges::equal(actual.get_inputs(), expected.get_inputs()) &&
               std::memcmp(&actual.ttls, &expected.ttls, expected.packet_count) == 0 &&
               std::ranges::equal(std::span(actual.quoted_flows).first(expected.packet_count),
                                  std::span(expected.quoted_flows).first(expected.packet_count)) &&
               actual.skip_counts == expected.skip_counts &&
               actual.max_upper_layer_length == expected.max_upper_layer_length;
      });
}

}  // namespace bifrost
