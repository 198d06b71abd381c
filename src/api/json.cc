#include "api/json.h"

#include <fmt/format.h>

#include <set>

#include "common/text.h"

namespace bifrost {
namespace {

constexpr double kMaxRatePps = 1e12;

// Finds the first problem of a document without building it.
class JsonValidator final : public Json::json_sax_t {
 public:
  bool null() override { return true; }
  bool boolean(bool) override { return true; }
  bool number_integer(number_integer_t) override { return true; }
  bool number_unsigned(number_unsigned_t) override { return true; }
  bool number_float(number_float_t, const string_t&) override { return true; }
  bool string(string_t&) override { return true; }
  bool binary(binary_t&) override { return true; }
  bool start_object(size_t) override { return enter_scope(); }
  bool start_array(size_t) override { return enter_scope(); }
  bool end_object() override { return leave_scope(); }
  bool end_array() override { return leave_scope(); }

  bool key(string_t& name) override {
    if (scope_keys_.back().insert(name).second) return true;
    problem_ = fmt::format("repeats the field {}", quote_text(name));
    return false;
  }

  bool parse_error(size_t offset, const std::string& token, const Json::exception&) override {
    problem_ = fmt::format("is not valid JSON at byte {}, near {}", offset, quote_text(token));
    return false;
  }

  const std::string& get_problem() const { return problem_; }

 private:
  bool enter_scope() {
    scope_keys_.emplace_back();
    if (scope_keys_.size() <= kMaxJsonDepth) return true;
    problem_ = fmt::format("is nested more than {} levels deep", kMaxJsonDepth);
    return false;
  }

  bool leave_scope() {
    scope_keys_.pop_back();
    return true;
  }

  std::vector<std::set<std::string>> scope_keys_;
  std::string problem_;
};

}  // namespace

Result<Json> parse_json_object(std::string_view text) {
  if (text.empty()) return make_input_error("the request body is empty; expected a JSON object");
  if (JsonValidator validator; !Json::sax_parse(text, &validator)) {
    return make_input_error("the request body {}", validator.get_problem());
  }
  Json value = Json::parse(text, nullptr, false);
  if (!value.is_object()) {
    return make_input_error("the request body is a JSON {}; expected an object", value.type_name());
  }
  return value;
}

Result<> reject_unknown_fields(const Json& object, std::initializer_list<std::string_view> names) {
  for (const auto& [name, value] : object.items()) {
    if (std::ranges::count(names, name) == 0) {
      return make_input_error("unknown field {}; expected {}", quote_text(name),
                              fmt::join(names, ", "));
    }
  }
  return {};
}

const Json& get_field(const Json& object, const std::string& name) {
  static const Json kNull;
  const auto field = object.find(name);
  return field == object.end() ? kNull : *field;
}

Result<std::optional<PacketRate>> read_rate_field(const Json& object, const std::string& name) {
  const Json& field = get_field(object, name);
  if (field.is_null()) return std::nullopt;
  const double pps = field.is_number() ? field.get<double>() : -1;
  if (!(pps >= 0 && pps <= kMaxRatePps)) {
    return make_input_error("{} must be a number from 0 to {:g}", name, kMaxRatePps);
  }
  return PacketRate{pps};
}

std::string serialize_json(const Json& value, int indent) {
  return value.dump(indent, ' ', true, Json::error_handler_t::replace) + "\n";
}

}  // namespace bifrost
