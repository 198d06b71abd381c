#include "api/override_request.h"

#include <fmt/format.h>

#include <array>

#include "common/enum_names.h"
#include "common/identifiers.h"
#include "common/text.h"
#include "lease/rule.h"

namespace bifrost {
namespace {

using OverrideMode = wire::IncidentEvent::LinkOverride::Mode;

// Indexed by OverrideMode.
constexpr std::array<std::string_view, 4> kOverrideModeNames = {"automatic", "ordered", "pinned",
                                                                "lifted"};

Result<OverrideMode> parse_override_mode(std::string_view text) {
  const auto* name = std::ranges::find(kOverrideModeNames, normalize_text(text));
  if (name != kOverrideModeNames.end()) {
    return static_cast<OverrideMode>(name - kOverrideModeNames.begin());
  }
  return make_input_error("invalid value {}: expected one of {}", quote_text(text),
                          fmt::join(kOverrideModeNames, ", "));
}

Result<std::string> parse_link_name(std::string_view text) {
  BIFROST_TRY(validate_name(text));
  return std::string(text);
}

Result<std::optional<BitRate>> read_bit_rate(const Json& field) {
  if (field.is_null()) return std::nullopt;
  const BitRate rate{field.is_number() ? field.get<double>() : -1};
  if (rate >= kMinRuleBitRate && rate <= kMaxRuleBitRate) return rate;
  return make_input_error("rate_bps must be a number from {:g} to {:g}", kMinRuleBitRate.bps,
                          kMaxRuleBitRate.bps);
}

}  // namespace

Result<wire::IncidentEvent::LinkOverride> parse_override_request(std::string_view body) {
  BIFROST_ASSIGN(Json object, parse_json_object(body));
  BIFROST_TRY(reject_unknown_fields(
      object, {"asn", "link", "direction", "mode", "rate_pps", "rate_bps", "requests"}));
  if (Json& asn = object["asn"]; asn.is_number_integer()) asn = asn.dump();
  BIFROST_ASSIGN(const auto asn, read_text_field(object, "asn", parse_asn));
  BIFROST_ASSIGN(const auto link, read_text_field(object, "link", parse_link_name));
  BIFROST_ASSIGN(const auto direction, read_text_field(object, "direction", parse_direction));
  BIFROST_ASSIGN(const auto mode, read_text_field(object, "mode", parse_override_mode));
  BIFROST_ASSIGN(const auto rate, read_rate_field(object, "rate_pps"));
  BIFROST_ASSIGN(const auto bit_rate, read_bit_rate(object["rate_bps"]));
  if (!asn || !link || !mode) return make_input_error("asn, link and mode are required");

  wire::IncidentEvent::LinkOverride choice;
  choice.set_asn(asn->value);
  choice.set_link(*link);
  choice.set_direction(direction.value_or(wire::DIRECTION_IN));
  choice.set_mode(*mode);
  const Json& requests = object["requests"];
  if (!requests.is_null() && !requests.is_boolean())
    return make_input_error("requests must be true or false");
  choice.set_selects_requests(requests == true);
  if (choice.selects_requests() && bit_rate) return make_input_error("requests excludes rate_bps");
  if (!rate && !bit_rate) return choice;
  if (*mode != choice.MODE_ORDERED && *mode != choice.MODE_PINNED) {
    return make_input_error("{} needs the mode ordered or pinned", rate ? "rate_pps" : "rate_bps");
  }
  if (rate && rate->pps == 0) return make_input_error("rate_pps must be greater than 0");
  if (rate) choice.set_rate_pps(rate->pps);
  if (bit_rate) choice.set_rate_bps(bit_rate->bps);
  return choice;
}

Json convert_override(const wire::IncidentEvent::LinkOverride& choice) {
  const size_t mode = choice.mode();
  Json json = {{"asn", choice.asn()},
               {"link", choice.link()},
               {"direction", to_string(choice.direction())},
               {"mode", mode < kOverrideModeNames.size() ? kOverrideModeNames[mode] : "unknown"},
               {"rate_pps", choice.has_rate_pps() ? Json(choice.rate_pps()) : Json()}};
  if (choice.has_rate_bps()) json["rate_bps"] = choice.rate_bps();
  if (choice.selects_requests()) json["requests"] = true;
  return json;
}

}  // namespace bifrost
