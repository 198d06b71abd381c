// Strict parsing of JSON request bodies, and the formatting of JSON responses.
#pragma once

#include <initializer_list>
#include <nlohmann/json.hpp>
#include <optional>

#include "common/bit_rate.h"
#include "common/clock.h"
#include "common/result.h"

namespace bifrost {

using Json = nlohmann::json;

inline constexpr int kMaxJsonDepth = 16;

// Rejects malformed text, nesting beyond kMaxJsonDepth, repeated fields and non-objects.
Result<Json> parse_json_object(std::string_view text);

Result<> reject_unknown_fields(const Json& object, std::initializer_list<std::string_view> names);

// Returns null for an absent field.
const Json& get_field(const Json& object, const std::string& name);

// These return nullopt for a field that is absent or null.
Result<std::optional<PacketRate>> read_rate_field(const Json& object, const std::string& name);
template <typename T>
Result<std::optional<T>> read_text_field(const Json& object, const std::string& name,
                                         Result<T> (*parse)(std::string_view)) {
  const Json& field = get_field(object, name);
  if (field.is_null()) return std::nullopt;
  if (!field.is_string()) return make_input_error("{} must be a string", name);
  const Result<T> value = parse(field.get_ref<const std::string&>());
  if (!value) return make_input_error("{}: {}", name, value.error().message);
  return *value;
}

// Returns ASCII text that ends in a newline. Invalid UTF-8 in a string is replaced.
std::string serialize_json(const Json& value, int indent = -1);

// These return null for an absent value.
inline Json to_unix_json(std::optional<WallTime> time) {
  return time ? Json(to_unix_seconds(*time)) : Json();
}
inline Json to_pps_json(std::optional<PacketRate> rate) {
  return rate ? Json(rate->pps) : Json();
}
inline Json to_bps_json(std::optional<BitRate> rate) {
  return rate ? Json(rate->bps) : Json();
}
// Returns null if packets were counted without their bits, as by a node before revision 2.
inline Json to_bps_json(double bps, double pps) {
  if (pps == 0) return 0.0;
  return bps > 0 ? Json(bps) : Json();
}

}  // namespace bifrost
