#include "api/alert_request.h"

#include "api/json.h"
#include "common/decimal_text.h"
#include "common/text.h"

namespace bifrost {
namespace {

Result<std::optional<uint16_t>> read_uint16_field(const Json& object, const std::string& name) {
  const Json& field = get_field(object, name);
  if (field.is_null()) return std::nullopt;
  const double value = field.is_number() ? field.get<double>() : -1;
  if (!(value >= 0 && value <= UINT16_MAX && value == std::floor(value))) {
    return make_input_error("{} must be an integer from 0 to 65535", name);
  }
  return static_cast<uint16_t>(value);
}

Result<std::optional<BitRate>> read_bit_rate_field(const Json& object, const std::string& name) {
  constexpr double kMaxBitRateBps = 1e16;
  const Json& field = get_field(object, name);
  if (field.is_null()) return std::nullopt;
  const double bps = field.is_number() ? field.get<double>() : -1;
  if (!(bps >= 0 && bps <= kMaxBitRateBps))
    return make_input_error("{} must be a number from 0 to {:g}", name, kMaxBitRateBps);
  return BitRate{bps};
}

Result<Alert> read_alert(const Json& object) {
  BIFROST_TRY(reject_unknown_fields(
      object, {"destination", "vector", "source_port", "destination_port", "upper_layer_length",
               "observed_pps", "observed_bps", "tolerated_pps"}));
  BIFROST_ASSIGN(const auto destination, read_text_field(object, "destination", parse_prefix));
  if (!destination) return make_input_error("destination is required");
  BIFROST_ASSIGN(const auto vector, read_text_field(object, "vector", parse_vector));

  Alert alert{.filter = {*destination, vector.value_or(wire::VECTOR_ANY)},
              .infers_vector = !vector};
  BIFROST_ASSIGN(alert.filter.source_port, read_uint16_field(object, "source_port"));
  BIFROST_ASSIGN(alert.filter.destination_port, read_uint16_field(object, "destination_port"));
  BIFROST_ASSIGN(alert.filter.upper_layer_length, read_uint16_field(object, "upper_layer_length"));
  BIFROST_ASSIGN(alert.observed_rate, read_rate_field(object, "observed_pps"));
  BIFROST_ASSIGN(alert.observed_bit_rate, read_bit_rate_field(object, "observed_bps"));
  BIFROST_ASSIGN(alert.tolerated_rate, read_rate_field(object, "tolerated_pps"));
  BIFROST_TRY(validate_filter(alert.filter));
  return alert;
}

// Labels and annotations are always strings, and templates often leave whitespace around them.
Json convert_label_value(const Json& value) {
  if (!value.is_string()) return value;
  const std::string text = normalize_text(value.get_ref<const std::string&>());
  if (text.empty()) return nullptr;  // In Prometheus, an empty value is the same as none.
  const Result<std::string> number = normalize_decimal(text, NumberType::kReal);
  return number ? Json::parse(*number) : Json(text);
}

// Alertmanager does not repeat a refused notification, so only the destination is essential. Each
// other field is kept if the alert stays valid with it.
Result<AlertmanagerAlert> read_alertmanager_alert(const Json& element) {
  Json object = Json::object();
  Result<Alert> alert = read_alert(object);
  std::vector<std::string> ignored_fields;
  for (const char* name : {"destination", "vector", "source_port", "destination_port",
                           "observed_pps", "observed_bps", "tolerated_pps"}) {
    for (const char* source : {"labels", "annotations"}) {
      const Json value = convert_label_value(get_field(get_field(element, source), name));
      if (value.is_null() || object.contains(name)) continue;
      object[name] = value;
      Result<Alert> extended_alert = read_alert(object);
      if (!extended_alert) {
        object.erase(name);
        ignored_fields.push_back(fmt::format(
            "{}.{} = {} ({})", source, name,
            quote_text(value.is_string() ? value.get<std::string>() : serialize_json(value)),
            extended_alert.error().message));
      }
      if (extended_alert || !alert) alert = std::move(extended_alert);
    }
    BIFROST_TRY(alert);
  }
  alert->is_from_webhook = true;
  return AlertmanagerAlert{std::move(*alert), std::move(ignored_fields)};
}

}  // namespace

Result<Alert> parse_alert_request(std::string_view body) {
  return parse_json_object(body).and_then(read_alert);
}

Result<std::optional<PacketRate>> parse_tolerated_rate_request(std::string_view body) {
  BIFROST_ASSIGN(const Json object, parse_json_object(body));
  BIFROST_TRY(reject_unknown_fields(object, {"tolerated_pps"}));
  if (get_field(object, "tolerated_pps") == "automatic") return std::nullopt;
  auto rate = read_rate_field(object, "tolerated_pps");
  if (!rate) return make_input_error("{}, or \"automatic\"", rate.error().message);
  if (!*rate) return make_input_error("tolerated_pps is required");
  return rate;
}

Result<std::vector<Result<AlertmanagerAlert>>> parse_alertmanager_notification(
    std::string_view body) {
  BIFROST_ASSIGN(const Json object, parse_json_object(body));
  const Json& elements = get_field(object, "alerts");
  if (!elements.is_array()) return make_input_error("alerts must be an array");
  std::vector<Result<AlertmanagerAlert>> alerts;
  for (const Json& element : elements) {
    if (get_field(element, "status") == "firing")
      alerts.push_back(read_alertmanager_alert(element));
  }
  return alerts;
}

}  // namespace bifrost
