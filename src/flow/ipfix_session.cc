#include "flow/ipfix_session.h"

#include <fixbuf/public.h>

#include <algorithm>
#include <bit>

namespace bifrost {
namespace {

constexpr uint16_t kInternalTemplateId = 256;
constexpr size_t kMessageHeaderSize = 16;
constexpr size_t kSetHeaderSize = 4;
constexpr size_t kMaxRecordSize = 16384;
constexpr uint16_t kSourceMacAddress = 56;
constexpr uint16_t kPaddingOctets = 210;
constexpr uint16_t kSamplingProbability = 311;
constexpr uint16_t kIpHeaderPacketSection = 313;
constexpr uint16_t kDataLinkFrameSection = 315;

// libfixbuf cannot convert between fixed and variable lengths, so each has an element of its own.
struct InternalRecord {
  fbVarfield_t variable_section;
  IpfixValues values;
  std::array<uint8_t, 256> fixed_section;
};

struct ValueElement {
  uint16_t id = 0;
  uint16_t size = 0;
  uint16_t alias_id = id;  // An element with the same use.
};

// In the order of IpfixValues.
constexpr auto kValueElements = std::to_array<ValueElement>({
    {1, 8},         // octetDeltaCount
    {2, 8},         // packetDeltaCount
    {85, 8},        // octetTotalCount
    {86, 8},        // packetTotalCount
    {302, 8, 48},   // selectorId, samplerId
    {311, 8},       // samplingProbability
    {154, 8, 156},  // flowStartMicroseconds, flowStartNanoseconds
    {155, 8, 157},  // flowEndMicroseconds, flowEndNanoseconds
    {152, 8},       // flowStartMilliseconds
    {153, 8},       // flowEndMilliseconds
    {22, 4},        // flowStartSysUpTime
    {21, 4},        // flowEndSysUpTime
    {150, 4},       // flowStartSeconds
    {151, 4},       // flowEndSeconds
    {158, 4},       // flowStartDeltaMicroseconds
    {159, 4},       // flowEndDeltaMicroseconds
    {161, 4},       // flowDurationMilliseconds
    {162, 4},       // flowDurationMicroseconds
    {10, 4},        // ingressInterface
    {34, 4, 50},    // samplingInterval, samplerRandomInterval
    {305, 4},       // samplingPacketInterval
    {306, 4},       // samplingPacketSpace
    {307, 4},       // samplingTimeInterval
    {308, 4},       // samplingTimeSpace
    {309, 4},       // samplingSize
    {310, 4},       // samplingPopulation
    {8, 4},         // sourceIPv4Address
    {12, 4},        // destinationIPv4Address
    {27, 16},       // sourceIPv6Address
    {28, 16},       // destinationIPv6Address
    {7, 2},         // sourceTransportPort
    {11, 2},        // destinationTransportPort
    {6, 2},         // tcpControlBits
    {410, 2},       // sectionExportedOctets
    {4, 1},         // protocolIdentifier
    {61, 1},        // flowDirection
});

constexpr size_t sum_internal_element_sizes() {
  size_t size =
      sizeof(fbVarfield_t) + sizeof(IpfixValues::padding) + sizeof(InternalRecord::fixed_section);
  for (const ValueElement& element : kValueElements) size += element.size;
  return size;
}
static_assert(sum_internal_element_sizes() == sizeof(InternalRecord), "it must have no padding");

fbInfoModel_t* get_information_model() {
  static fbInfoModel_t* const model = fbInfoModelAlloc();
  return model;
}

// The element is in the model, so this cannot fail.
void append_element(fbTemplate_t* output, uint16_t id, uint16_t length) {
  fbInfoElement_t element{};
  element.num = id;
  element.len = length;
  g_autoptr(GError) error = nullptr;
  fbTemplateAppend(output, &element, &error);
}

uint16_t select_element_id(const IpfixField& field) {
  const auto element = std::ranges::find_if(kValueElements, [&](const ValueElement& each) {
    return field.element_id == each.id || field.element_id == each.alias_id;
  });
  if (element == kValueElements.end()) return kPaddingOctets;
  const fbInfoElement_t* definition =
      fbInfoModelGetElementByID(get_information_model(), element->id, 0);
  // Only an integer or a float64 may be sent with fewer bytes (RFC 7011, section 6.2).
  const bool is_integer = definition->type >= FB_UINT_8 && definition->type <= FB_UINT_64;
  const bool fits = field.length == element->size ||
                    (is_integer && field.length > 0 && field.length < element->size) ||
                    (definition->type == FB_FLOAT_64 && field.length == sizeof(float));
  return fits ? element->id : kPaddingOctets;
}

}  // namespace

IpfixSession::IpfixSession()
    : buffer_(fBufAllocForCollection(fbSessionAlloc(get_information_model()), nullptr), fBufFree) {
  fbTemplate_t* internal = fbTemplateAlloc(get_information_model());
  append_element(internal, kDataLinkFrameSection, FB_IE_VARLEN);
  for (const ValueElement& element : kValueElements)
    append_element(internal, element.id, element.size);
  // No template keeps this element. An unread one, of any length, would map to kPaddingOctets.
  append_element(internal, kSourceMacAddress, sizeof(IpfixValues::padding));
  append_element(internal, kIpHeaderPacketSection, sizeof(InternalRecord::fixed_section));
  g_autoptr(GError) error = nullptr;
  fbSessionAddTemplate(fBufGetSession(buffer_.get()), TRUE, kInternalTemplateId, internal, &error);
  fBufSetInternalTemplate(buffer_.get(), kInternalTemplateId, &error);
  fBufSetAutomaticMode(buffer_.get(), FALSE);
}

Result<> IpfixSession::add_template(uint16_t id, std::span<const IpfixField> fields,
                                    bool is_options) {
  Template added{.is_options = is_options, .use_index = ++use_count_};
  for (const IpfixField& field : fields)
    added.min_record_size += field.length == FB_IE_VARLEN ? 1 : field.length;
  // A record with fewer bytes than fields would cost more time than its size allows.
  if (id < FB_TID_MIN_DATA || fields.empty() || fields.size() > kMaxFieldCount ||
      added.min_record_size < fields.size() || added.min_record_size > kMaxRecordSize) {
    return make_input_error("template {} with {} fields and records of {} bytes is invalid", id,
                            fields.size(), added.min_record_size);
  }
  fbTemplate_t* external = fbTemplateAlloc(get_information_model());
  for (const IpfixField& field : fields) {
    const bool is_frame = field.element_id == kDataLinkFrameSection;
    if ((!is_frame && field.element_id != kIpHeaderPacketSection) || added.section_type) {
      const uint16_t element_id = select_element_id(field);
      added.elements.set(element_id);
      if (element_id == kSamplingProbability) added.has_float32 = field.length == sizeof(float);
      append_element(external, element_id, field.length);
      continue;
    }
    added.section_type = is_frame ? LinkType::kEthernet : LinkType::kRawIp;
    const bool is_fixed = field.length != FB_IE_VARLEN;
    if (is_fixed)
      added.fixed_section_size =
          std::min<size_t>(field.length, sizeof(InternalRecord::fixed_section));
    append_element(external, is_fixed ? kIpHeaderPacketSection : kDataLinkFrameSection,
                   field.length);
  }
  fbSession_t* session = fBufGetSession(buffer_.get());
  g_autoptr(GError) error = nullptr;
  if (templates_.size() == kMaxTemplateCount && !has_template(id)) {
    const auto unused = std::ranges::min_element(
        templates_, {}, [](const auto& element) { return element.second.use_index; });
    fbSessionRemoveTemplate(session, FALSE, unused->first, &error);
    templates_.erase(unused);
  }
  fbSessionAddTemplate(session, FALSE, id, external, &error);
  templates_[id] = added;
  return {};
}

Result<> IpfixSession::decode_set(ByteSpan set,
                                  const std::function<void(const IpfixRecord&)>& on_record) {
  const uint16_t id = load_big_u16(set.data());
  Template& used = templates_.at(id);
  used.use_index = ++use_count_;
  const size_t size = kMessageHeaderSize + set.size();
  if (set.size() < kSetHeaderSize + used.min_record_size || size > UINT16_MAX) {
    return make_input_error("a set of {} bytes does not fit template {}", set.size(), id);
  }
  // libfixbuf reads a length byte before it checks that the set has one.
  std::vector<uint8_t> message(size + 1);
  store_big_u16(message.data(), 10);
  store_big_u16(&message[2], size);
  store_big_u32(&message[8], record_count_);
  std::ranges::copy(set, &message[kMessageHeaderSize]);
  fBufSetBuffer(buffer_.get(), message.data(), size);
  g_autoptr(GError) error = nullptr;
  InternalRecord record{};
  size_t record_size = sizeof(record);
  if (fBufNextMessage(buffer_.get(), &error) != 0) {
    while (fBufNext(buffer_.get(), reinterpret_cast<uint8_t*>(&record), &record_size, &error) !=
           0) {
      ++record_count_;
      ByteSpan section = used.fixed_section_size > 0
                             ? ByteSpan(record.fixed_section).first(used.fixed_section_size)
                             : ByteSpan(record.variable_section.buf, record.variable_section.len);
      if (record.values.section_size > 0)
        section = section.first(std::min<size_t>(section.size(), record.values.section_size));
      // libfixbuf widens a float32 as if it were an integer.
      if (double& probability = record.values.sampling_probability; used.has_float32)
        probability = std::bit_cast<float>(uint32_t(std::bit_cast<uint64_t>(probability)));
      on_record({record.values, used.is_options, used.section_type, section, used.elements});
    }
  }
  if (g_error_matches(error, FB_ERROR_DOMAIN, FB_ERROR_EOM) != 0) return {};
  return make_input_error("a record of template {} is invalid: {}", id, error->message);
}

}  // namespace bifrost
