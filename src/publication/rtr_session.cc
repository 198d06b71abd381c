#include "publication/rtr_session.h"

#include "packet/byte_order.h"

namespace bifrost {
namespace {

enum RtrPduType : uint8_t {
  kRtrSerialNotify = 0,
  kRtrSerialQuery = 1,
  kRtrResetQuery = 2,
  kRtrCacheResponse = 3,
  kRtrIpv4Prefix = 4,
  kRtrIpv6Prefix = 6,
  kRtrEndOfData = 7,
  kRtrCacheReset = 8,
  kRtrRouterKey = 9,
  kRtrErrorReport = 10,
};

constexpr size_t kRtrHeaderSize = 8;
constexpr size_t kMaxRtrPduSize = 65'535;
constexpr uint16_t kRtrNoDataAvailable = 2;

}  // namespace

std::string RtrSession::start_query() {
  state_ = State::kQueried;
  is_query_due_ = false;
  std::array<uint8_t, 12> pdu{version_, serial_number_ ? kRtrSerialQuery : kRtrResetQuery};
  const size_t size = serial_number_ ? pdu.size() : kRtrHeaderSize;
  store_big_u16(&pdu[2], serial_number_ ? session_id_ : 0);
  store_big_u32(&pdu[4], size);
  store_big_u32(&pdu[8], serial_number_.value_or(0));
  return std::string(to_string_view(pdu).substr(0, size));
}

Result<size_t> RtrSession::consume_input(std::string_view input) {
  size_t offset = 0;
  while (input.size() - offset >= kRtrHeaderSize) {
    const size_t size = load_big_u32(to_byte_span(input).data() + offset + 4);
    if (size < kRtrHeaderSize || size > kMaxRtrPduSize)
      return make_input_error("a PDU has the invalid length {}", size);
    if (input.size() - offset < size) break;
    BIFROST_TRY(handle_pdu(input.substr(offset, size)));
    offset += size;
  }
  return offset;
}

Result<> RtrSession::handle_pdu(std::string_view pdu) {
  const uint8_t version = pdu[0];
  const uint8_t type = pdu[1];
  const uint16_t field = load_big_u16(to_byte_span(pdu).data() + 2);
  const std::string_view body = pdu.substr(kRtrHeaderSize);
  if (type == kRtrErrorReport) {
    if (field == kRtrNoDataAvailable) return make_input_error("it has no data");
    return make_input_error("it reported the error code {}", field);
  }
  if (type == kRtrSerialNotify) {  // It may precede the negotiation, with any version.
    is_query_due_ = true;
    return {};
  }
  if (!std::exchange(has_agreed_version_, true)) version_ = std::min(version_, version);
  if (version != version_)
    return make_input_error("a PDU has version {} instead of {}", version, version_);

  if (state_ == State::kQueried && type == kRtrCacheResponse) {
    if (serial_number_ && field != session_id_)
      return make_input_error("its session ID changed from {} to {}", session_id_, field);
    session_id_ = field;
    transfer_ = {.is_whole_table = !serial_number_};
    state_ = State::kTransferring;
  } else if (state_ == State::kQueried && type == kRtrCacheReset && serial_number_) {
    serial_number_.reset();
    is_query_due_ = true;
    state_ = State::kIdle;
  } else if (state_ == State::kTransferring && (type == kRtrIpv4Prefix || type == kRtrIpv6Prefix)) {
    return add_prefix(body, type == kRtrIpv6Prefix);
  } else if (state_ == State::kTransferring && type == kRtrEndOfData && field == session_id_ &&
             body.size() >= 4) {
    serial_number_ = load_big_u32(to_byte_span(body).data());
    complete_transfer_ = std::exchange(transfer_, {});
    state_ = State::kIdle;
  } else if (state_ != State::kTransferring || type != kRtrRouterKey) {
    return make_input_error("a PDU of type {} and length {} is unexpected", type, pdu.size());
  }
  return {};
}

// `body` has the flags, the length, the maximum length, a zero, the address and the ASN.
Result<> RtrSession::add_prefix(std::string_view body, bool is_ipv6) {
  IpAddress address{.is_ipv6 = is_ipv6};
  const ByteSpan bytes = to_byte_span(body);
  const size_t address_size = address.get_bytes().size();
  if (bytes.size() != 8 + address_size)
    return make_input_error("a prefix PDU has length {}", kRtrHeaderSize + bytes.size());
  const int length = bytes[1];
  const int max_length = bytes[2];
  if (length > max_length || max_length > address.get_bit_count())
    return make_input_error("a prefix has length {} and maximum length {}", length, max_length);
  if (transfer_.changes.size() == kMaxRoaCount)
    return make_input_error("a transfer has over {} records", kMaxRoaCount);
  std::ranges::copy(bytes.subspan(4, address_size), address.bytes.begin());
  transfer_.changes.push_back({Asn{load_big_u32(&bytes[4 + address_size])},
                               {make_prefix(address, length), max_length},
                               (bytes[0] & 1) != 0});
  return {};
}

}  // namespace bifrost
