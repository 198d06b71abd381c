// Describes a NOTIFICATION with the names in IANA's registry of BGP error codes and subcodes.
#include <map>

#include "common/text.h"
#include "dataplane/bgp_message.h"

namespace bifrost {
namespace {

constexpr uint8_t kCease = 6;
constexpr uint8_t kAdministrativeShutdown = 2;
constexpr uint8_t kAdministrativeReset = 4;

// Subcode 0 names the error code. Returns "" for an unknown pair.
std::string_view get_error_name(uint8_t code, uint8_t subcode) {
  static const std::map<std::pair<int, int>, std::string_view> names = {
      {{1, 0}, "message header error"},
      {{1, 1}, "connection not synchronized"},
      {{1, 2}, "bad message length"},
      {{1, 3}, "bad message type"},
      {{2, 0}, "OPEN message error"},
      {{2, 1}, "unsupported version number"},
      {{2, 2}, "bad peer AS; check local_asn"},
      {{2, 3}, "bad BGP identifier; check router_id"},
      {{2, 4}, "unsupported optional parameter"},
      {{2, 6}, "unacceptable hold time; the router's minimum must allow hold_time_s"},
      {{2, 7}, "unsupported capability; enable a FlowSpec address family for this peer"},
      {{2, 11}, "role mismatch"},
      {{3, 0}, "UPDATE message error"},
      {{3, 1}, "malformed attribute list"},
      {{3, 2}, "unrecognized well-known attribute"},
      {{3, 3}, "missing well-known attribute"},
      {{3, 4}, "attribute flags error"},
      {{3, 5}, "attribute length error"},
      {{3, 6}, "invalid ORIGIN attribute"},
      {{3, 8}, "invalid NEXT_HOP attribute"},
      {{3, 9}, "optional attribute error"},
      {{3, 10}, "invalid network field"},
      {{3, 11}, "malformed AS_PATH"},
      {{4, 0}, "hold timer expired"},
      {{5, 0}, "finite state machine error"},
      {{5, 1}, "unexpected message in state OpenSent"},
      {{5, 2}, "unexpected message in state OpenConfirm"},
      {{5, 3}, "unexpected message in state Established"},
      {{6, 0}, "cease"},
      {{6, 1}, "maximum number of prefixes reached; lower max_rules"},
      {{6, 2}, "administrative shutdown"},
      {{6, 3}, "peer de-configured"},
      {{6, 4}, "administrative reset"},
      {{6, 5}, "connection rejected"},
      {{6, 6}, "other configuration change"},
      {{6, 7}, "connection collision resolution"},
      {{6, 8}, "out of resources"},
      {{6, 9}, "hard reset"},
      {{6, 10}, "BFD down"},
      {{7, 0}, "ROUTE-REFRESH message error"},
      {{7, 1}, "invalid message length"},
      {{8, 0}, "send hold timer expired"}};
  const auto entry = names.find({code, subcode});
  return entry == names.end() ? "" : entry->second;
}

}  // namespace

BgpNotification parse_bgp_notification(std::string_view body) {
  const ByteSpan bytes = to_byte_span(body);
  BgpNotification notification{bytes[0], bytes[1], "", std::string(body.substr(2))};
  const std::string_view kind = get_error_name(notification.code, 0);
  const std::string_view cause = get_error_name(notification.code, notification.subcode);
  std::string& text = notification.description;
  text = fmt::format("the router sent notification {}/{}", notification.code, notification.subcode);
  if (!kind.empty()) text += fmt::format(", {}", kind);
  if (!cause.empty() && cause != kind) text += fmt::format(": {}", cause);
  // RFC 9003: a length octet and the operator's message.
  if (notification.code == kCease && bytes.size() > 3 &&
      (notification.subcode == kAdministrativeShutdown ||
       notification.subcode == kAdministrativeReset)) {
    text += " " + quote_text(body.substr(3, bytes[2]));
  }
  return notification;
}

}  // namespace bifrost
