#include "lease/lease_annotation.h"

#include <sodium.h>

#include <array>
#include <bit>

#include "common/protocol_limits.h"
#include "common/text.h"

namespace bifrost {
namespace {

// An annotation is "INCIDENT_ID BASE64URL". These are the offsets of the big-endian fields in the
// decoded second part, whose first byte is the version. Version 2 adds the class rates, and
// version 3 the bit rate. A pattern needs the version that came with its newest condition, because
// an older release would restore the rule without that condition.
constexpr uint8_t kPlainVersion = 1;
constexpr uint8_t kClassifiedVersion = 2;
constexpr uint8_t kExtendedVersion = 3;
constexpr size_t kPlacementOffset = 1;
constexpr size_t kRequesterOffset = 2;
constexpr size_t kRateOffset = 6;
constexpr size_t kExpiryOffset = 14;
constexpr size_t kMatchCountOffset = 18;
constexpr size_t kRequiredCountOffset = 22;
constexpr size_t kBoundOffset = 26;
constexpr size_t kVerifiedRateOffset = 34;
constexpr size_t kRetransmittedRateOffset = 38;
constexpr size_t kBitRateOffset = 42;
using Fields = std::array<uint8_t, 46>;

constexpr int kBase64Variant = sodium_base64_VARIANT_URLSAFE_NO_PADDING;

size_t get_fields_size(const Fields& fields) {
  if (fields[0] == kExtendedVersion) return fields.size();
  return fields[0] == kClassifiedVersion ? kBitRateOffset : kVerifiedRateOffset;
}

uint8_t select_version(const Lease& lease) {
  const RuleFeatures features = get_required_features(lease);
  if ((features & ~kRevision1RuleFeatures) != 0 || is_source_keyed(lease.match.filter))
    return kExtendedVersion;
  return features != 0 ? kClassifiedVersion : kPlainVersion;
}

void store_float(uint8_t* field, double value) {
  store_big_u32(field, std::bit_cast<uint32_t>(static_cast<float>(value)));
}

double load_float(const uint8_t* field) {
  return std::bit_cast<float>(load_big_u32(field));
}

}  // namespace

std::string format_annotation(const AnnotatedLease& annotated) {
  const Lease& lease = annotated.lease;
  Fields fields{select_version(lease)};
  fields[kPlacementOffset] = lease.placement;
  store_big_u32(&fields[kRequesterOffset], lease.requester.value);
  store_big_u64(&fields[kRateOffset], std::bit_cast<uint64_t>(lease.rate.pps));
  store_big_u32(&fields[kExpiryOffset],
                std::chrono::floor<std::chrono::milliseconds>(annotated.expiry_offset).count());
  store_big_u32(&fields[kMatchCountOffset], lease.evidence.match_count);
  store_big_u32(&fields[kRequiredCountOffset], lease.evidence.required_match_count);
  store_big_u64(&fields[kBoundOffset], std::bit_cast<uint64_t>(lease.evidence.false_match_bound));
  if (lease.classes) {
    store_float(&fields[kVerifiedRateOffset], lease.classes->verified_rate.pps);
    store_float(&fields[kRetransmittedRateOffset], lease.classes->retransmitted_rate.pps);
  }
  if (lease.bit_rate) store_float(&fields[kBitRateOffset], lease.bit_rate->bps);
  std::array<char, sodium_base64_ENCODED_LEN(sizeof(Fields), kBase64Variant)> text{};
  sodium_bin2base64(text.data(), text.size(), fields.data(), get_fields_size(fields),
                    kBase64Variant);
  return fmt::format("{} {}", lease.incident_id, text.data());
}

Result<AnnotatedLease> parse_annotation(std::string_view annotation, const RuleMatch& match) {
  const size_t separator = annotation.find(' ');
  const std::string_view text =
      separator == annotation.npos ? "" : annotation.substr(separator + 1);
  Fields fields{};
  size_t size = 0;
  if (sodium_base642bin(fields.data(), fields.size(), text.data(), text.size(), nullptr, &size,
                        nullptr, kBase64Variant) != 0 ||
      size != get_fields_size(fields) || fields[0] < kPlainVersion ||
      fields[0] > kExtendedVersion) {
    return make_input_error("malformed annotation {}", quote_text(annotation));
  }
  const Lease unchecked{.requester = Asn{load_big_u32(&fields[kRequesterOffset])},
                        .incident_id = std::string(annotation.substr(0, separator)),
                        .match = match,
                        .rate = {std::bit_cast<double>(load_big_u64(&fields[kRateOffset]))},
                        .placement = static_cast<wire::Placement>(fields[kPlacementOffset]),
                        .evidence = {load_big_u32(&fields[kMatchCountOffset]),
                                     load_big_u32(&fields[kRequiredCountOffset]),
                                     std::bit_cast<double>(load_big_u64(&fields[kBoundOffset]))},
                        .classes = ClientClasses{{load_float(&fields[kRetransmittedRateOffset])},
                                                 {load_float(&fields[kVerifiedRateOffset])}},
                        .bit_rate = BitRate{load_float(&fields[kBitRateOffset])}};
  const std::chrono::milliseconds offset(
      static_cast<int32_t>(load_big_u32(&fields[kExpiryOffset])));
  if (std::chrono::abs(offset) > kMaxRuleLifetime) {
    return make_input_error("expiry offset of {} ms is out of range", offset.count());
  }
  BIFROST_ASSIGN(Lease lease, from_wire(to_wire(unchecked, {})));
  return AnnotatedLease{std::move(lease), offset};
}

}  // namespace bifrost
