// The templates of one observation domain, and the decoding of its data records by libfixbuf.
//
// libfixbuf trusts a template. One without a length makes it loop, each unknown element grows its
// information model, and it reads a set's first record without a bounds check. It therefore gets
// only checked templates, in which every element that Bifrost does not read is padding.
#pragma once

#include <bitset>
#include <functional>
#include <map>
#include <memory>
#include <vector>

#include "common/result.h"
#include "packet/packet_parser.h"

struct fBuf_st;

namespace bifrost {

// The IANA elements whose presence matters.
enum IpfixElement : uint16_t {
  kOctetDeltaCount = 1,
  kPacketDeltaCount = 2,
  kProtocolIdentifier = 4,
  kTcpControlBits = 6,
  kSourceTransportPort = 7,
  kDestinationTransportPort = 11,
  kFlowEndSysUpTime = 21,
  kFlowStartSysUpTime = 22,
  kOctetTotalCount = 85,
  kPacketTotalCount = 86,
  kSelectorId = 302,  // Or samplerId.
  kSamplingPacketSpace = 306,
  kSamplingTimeSpace = 308,
};
using IpfixElements = std::bitset<512>;  // By identifier. Bifrost reads no higher one.

struct IpfixField {
  uint16_t element_id = 0;  // IANA's. 0 for a vendor's element.
  uint16_t length = 0;      // 65535 if it varies.
};

// An element that the template lacks is 0 or empty.
struct IpfixValues {
  uint64_t byte_count;
  uint64_t packet_count;
  uint64_t total_byte_count;
  uint64_t total_packet_count;
  uint64_t sampler_id;
  double sampling_probability;
  uint64_t start_ntp_time;  // In units of 2^-32 s.
  uint64_t end_ntp_time;
  uint64_t start_ms;
  uint64_t end_ms;
  uint32_t start_uptime_ms;
  uint32_t end_uptime_ms;
  uint32_t start_s;
  uint32_t end_s;
  uint32_t start_age_us;  // Before the export time.
  uint32_t end_age_us;
  uint32_t duration_ms;
  uint32_t duration_us;
  uint32_t input_ifindex;
  uint32_t sampling_interval;
  uint32_t selected_count;  // Of each `selected_count + skipped_count` packets.
  uint32_t skipped_count;
  uint32_t selected_us;  // Of each `selected_us + skipped_us` microseconds.
  uint32_t skipped_us;
  uint32_t sample_size;  // Of each `population_size` packets.
  uint32_t population_size;
  uint32_t ipv4_source;
  uint32_t ipv4_destination;
  std::array<uint8_t, 16> ipv6_source;
  std::array<uint8_t, 16> ipv6_destination;
  uint16_t source_port;
  uint16_t destination_port;
  uint16_t tcp_flags;
  uint16_t section_size;  // The rest of a section is padding.
  uint8_t protocol;
  uint8_t direction;  // 1: egress.
  std::array<uint8_t, 6> padding;
};

struct IpfixRecord {
  const IpfixValues& values;
  bool is_option = false;
  std::optional<LinkType> section_type;  // Present if the template has a part of a packet.
  ByteSpan section;
  const IpfixElements& elements;  // Those of the template.

  bool has_element(IpfixElement id) const { return elements[id]; }
};

class IpfixSession {
 public:
  static constexpr size_t kMaxTemplateCount = 64;
  static constexpr size_t kMaxFieldCount = 256;

  IpfixSession();

  // Replaces the template `id`. At kMaxTemplateCount, the least recently used one is removed.
  Result<> add_template(uint16_t id, std::span<const IpfixField> fields, bool is_options);
  bool has_template(uint16_t id) const { return templates_.contains(id); }
  // `set` includes its header, and requires has_template(). Any other bytes are safe input.
  Result<> decode_set(ByteSpan set, const std::function<void(const IpfixRecord&)>& on_record);

 private:
  struct Template {
    size_t min_record_size = 0;
    bool is_options = false;
    bool has_float32 = false;  // As its samplingProbability.
    IpfixElements elements;
    std::optional<LinkType> section_type;
    size_t fixed_section_size = 0;
    uint64_t use_index = 0;
  };

  std::unique_ptr<fBuf_st, void (*)(fBuf_st*)> buffer_;
  std::map<uint16_t, Template> templates_;
  uint64_t use_count_ = 0;
  uint32_t record_count_ = 0;
};

}  // namespace bifrost
