#include "bench/clients/packet_sources.h"

#include "capture/pcap_decoder.h"
#include "common/files.h"
#include "packet/frame_format.h"
#include "packet/packet_builder.h"

namespace bifrost::bench {
namespace {

constexpr size_t kMaxTemplateCount = 4096;

PacketSpec make_datagram(const ClientAddress& client, const Population& population,
                         Random& random) {
  return {.source = client.address,
          .destination = population.get_plan().victim,
          .protocol = kProtocolUdp,
          .ttl = client.ttl,
          .identification = static_cast<uint16_t>(random()),
          .source_port = static_cast<uint16_t>(1024 + random() % 64000),
          .payload_prefix = random()};
}

}  // namespace

Result<> FloodSource::load_capture() {
  if (cell_.headers != FloodHeaders::kCapture) return {};
  BIFROST_ASSIGN(const std::string content, read_file(cell_.capture_file));
  PcapDecoder decoder;
  ByteSpan input = to_byte_span(content);
  for (ByteSpan bytes;;) {
    BIFROST_ASSIGN(const size_t count, decoder.decode_frames(input, {&bytes, 1}));
    if (count == 0) break;
    if (find_link_type(decoder.get_link_type()) != LinkType::kEthernet ||
        !parse_packet(bytes, LinkType::kEthernet) ||
        load_big_u16(&bytes[12]) != frame_format::kEtherTypeIpv4) {
      continue;
    }
    EditableFrame& frame = templates_.emplace_back(std::string(to_string_view(bytes)));
    frame.restore_length();
    frame.set_destination(population_.get_plan().victim);
  }
  if (!templates_.empty()) return {};
  return make_input_error("{} has no untagged IPv4 Ethernet frame", cell_.capture_file.native());
}

void FloodSource::add_template(const EditableFrame& syn) {
  if (cell_.headers == FloodHeaders::kCapture) return;
  if (templates_.size() < kMaxTemplateCount) return templates_.push_back(syn);
  templates_[random_() % kMaxTemplateCount] = syn;
}

EditableFrame FloodSource::build_syn() {
  EditableFrame frame =
      cell_.headers == FloodHeaders::kFixed || templates_.empty()
          ? EditableFrame(build_frame({.source = population_.get_plan().victim,
                                       .destination = population_.get_plan().victim,
                                       .ttl = 243,
                                       .tcp_window = 512}))
          : templates_[random_() % templates_.size()];
  frame.randomize_syn(random_());
  switch (cell_.sources) {
    case FloodSources::kRandom:
      frame.set_source(population_.draw_public_address());
      break;
    case FloodSources::kInternal:
      frame.set_source(population_.draw_internal_address());
      break;
    case FloodSources::kClientPrefixes:
      frame.set_source(population_.draw_returning_client().address);
      break;
    case FloodSources::kClientAddresses:
      break;
  }
  return frame;
}

EditableFrame FloodSource::build_next_frame(TimePoint now) {
  if (cell_.headers == FloodHeaders::kCapture) {
    EditableFrame frame = templates_[frame_count_ % templates_.size()];
    frame.advance_identifiers(frame_count_++ / templates_.size());
    return frame;
  }
  if (cell_.headers != FloodHeaders::kRepeated) return build_syn();
  // Alternating keeps the share of repetitions steady.
  if (++frame_count_ % 2 == 0 && !repetitions_.empty() && repetitions_.front().first <= now) {
    EditableFrame frame = std::move(repetitions_.front().second);
    repetitions_.pop_front();
    return frame;
  }
  if (frame_count_ % 2 == 0) return build_syn();
  return repetitions_.emplace_back(now + 1s, build_syn()).second;
}

EditableFrame build_quic_frame(Population& population, Random& random) {
  PacketSpec spec = make_datagram(population.draw_client(), population, random);
  spec.destination_port = 443;
  const std::array<uint64_t, 4> sizes = {1200 + random() % 151, 25 + random() % 40,
                                         25 + random() % 40, 60 + random() % 1290};
  spec.payload_size = sizes[random() % sizes.size()];
  return EditableFrame(build_frame(spec));
}

EditableFrame build_dns_frame(Population& population, Random& random) {
  const bool is_response = random() % 2 == 0;
  PacketSpec spec =
      make_datagram(is_response ? population.draw_returning_client() : population.draw_client(),
                    population, random);
  spec.destination_port = 53;
  if (is_response) std::swap(spec.source_port, spec.destination_port);
  // One response in 20 is large, as with DNSSEC.
  spec.payload_size =
      is_response ? 45 + random() % (random() % 20 == 0 ? 1187 : 250) : 28 + random() % 50;
  return EditableFrame(build_frame(spec));
}

}  // namespace bifrost::bench
